// Faults that destroy every copy of some state, and the limits of docs/promises.md that they reach.
#include <gtest/gtest.h>

#include "tests/simulation/scenario_generator.h"
#include "tests/simulation/simulation.h"

namespace seawall::simulation {
namespace {

/// Voters 0 to 2, filters 3 and 4.
constexpr NodeMask kAllNodes{0b11111};

/// Returns true if `fault` causes a `finding` whose description contains `text`, with any of the first seeds.
bool detect_finding(Fault fault, Finding finding, std::string_view text) {
  constexpr uint64_t kSeedCount = 100;
  for (fault.seed = 1; fault.seed <= kSeedCount; ++fault.seed) {
    Scenario scenario = make_site(fault.seed, 3, 2);
    scenario.faults = {fault};
    Random random(fault.seed);
    complete_scenario(scenario, random);
    const Findings findings = Simulation(scenario).run_scenario().findings;
    EXPECT_FALSE(has_violation(findings)) << format_scenario(scenario);
    if (findings.contains(finding) && findings.at(finding).find(text) != std::string::npos) return true;
  }
  return false;
}

// Every other loss is a violation, and the checker excuses only sessions that no voter has had the time to sync.
TEST(StateLoss, PowerLossOfTheWholeSiteLosesOnlyUnsyncedSessions) {
  EXPECT_TRUE(detect_finding({FaultKind::kPowerLoss, 2s, 300ms, kAllNodes}, Finding::kLimitStateLost, "lacks session"));
}

TEST(StateLoss, NoOlderRulesRunAfterEveryCopyIsLost) {
  const Fault fault{
      .kind = FaultKind::kPowerLoss, .start = 6s, .duration = 300ms, .nodes = kAllNodes, .disk = DiskState::kEmpty};
  EXPECT_FALSE(detect_finding(fault, Finding::kLimitStateLost, "version"));
}

// Voter 6 is added and keeps running, while all other nodes restart from disks whose roster lacks it.
TEST(StateLoss, OldDisksAwaitAVoterThatWasAddedLater) {
  const Scenario scenario = generate_scenario(502'490);
  ASSERT_NE(format_scenario(scenario).find("add-node {6} start=8900"), std::string::npos);
  const Findings findings = Simulation(scenario).run_scenario().findings;
  const bool is_lost = findings.contains(Finding::kSessionMissing) || findings.contains(Finding::kRuleRollback);
  EXPECT_FALSE(is_lost);
  EXPECT_FALSE(has_violation(findings));
}

// A bit flips in the table of voter 1, while all other nodes are off. They return with old disks.
TEST(StateLoss, DamagedOnlyHolderKeepsItsIntactSessions) {
  const Scenario scenario = generate_scenario(910'082);
  ASSERT_NE(format_scenario(scenario).find("flip-bits {1} start=3318"), std::string::npos);
  EXPECT_FALSE(Simulation(scenario).run_scenario().findings.contains(Finding::kEarlyExpiry));
}

}  // namespace
}  // namespace seawall::simulation
