// Compound faults that each broke a promise in commit 1fad856, on 3 voters and 4 filters.
#include <gtest/gtest.h>

#include <thread>

#include "tests/simulation/campaign.h"
#include "tests/simulation/scenario_generator.h"
#include "tests/simulation/simulation.h"

namespace seawall::simulation {
namespace {

/// No limit on lost state applies to a pattern that a tracker survives.
void expect_promises_kept(const std::string& pattern, bool has_surviving_tracker = true) {
  constexpr uint64_t kSeedCount = 30;
  const CampaignResult result = run_campaign({.seed_count = kSeedCount,
                                              .pattern = pattern,
                                              .thread_count = std::max(1U, std::thread::hardware_concurrency())});
  SCOPED_TRACE(format_campaign(result));
  EXPECT_EQ(result.violating_run_count, 0);
  EXPECT_EQ(result.run_count - result.invalid_run_count, kSeedCount);
  for (const Finding limit : {Finding::kLimitStateLost, Finding::kExceptionForcedRecovery}) {
    EXPECT_FALSE(has_surviving_tracker && result.seeds.contains(limit)) << to_string(limit);
  }
}

TEST(CompoundFault, RestartedFilterTakesNoTrafficWithoutRules) { expect_promises_kept("restart-beside-survivors"); }
TEST(CompoundFault, FilterCatchesUpFromOtherFilters) { expect_promises_kept("filter-behind-filters"); }
TEST(CompoundFault, NothingIsEstablishedWhileAllFiltersAreCutOff) { expect_promises_kept("isolated-filters"); }
TEST(CompoundFault, FiltersMissNothingWhenLinksReturnOneByOne) { expect_promises_kept("staggered-heal"); }
TEST(CompoundFault, SessionsPassAlongAChainOfFilters) { expect_promises_kept("filter-chain"); }
TEST(CompoundFault, OneWayCutsHideNoReachableSession) { expect_promises_kept("one-way-cuts"); }
TEST(CompoundFault, ResumedFilterCatchesUpBeforeItIsUsed) { expect_promises_kept("resume-without-quorum"); }
TEST(CompoundFault, EmptyTrackerIsNoWitnessOfTheRuleVersion) {
  expect_promises_kept("empty-rule-witnesses", /*has_surviving_tracker=*/false);
}
TEST(CompoundFault, OldDisksAreNoQuorum) { expect_promises_kept("paused-survivors"); }
TEST(CompoundFault, OldDisksAndAnOutdatedFilterAreNoQuorum) { expect_promises_kept("outdated-witness"); }
TEST(CompoundFault, RecoveryWaitsForAVoterThatMayHoldMore) { expect_promises_kept("isolated-holder"); }
TEST(CompoundFault, OutdatedVoterLeadsNoRecovery) { expect_promises_kept("alternating-pairs"); }
TEST(CompoundFault, FenceRevealsAnEarlierRecovery) { expect_promises_kept("hidden-recovery"); }
TEST(CompoundFault, LostVoterCommitsNothing) { expect_promises_kept("returning-voter"); }
TEST(CompoundFault, MinorityAcceptsNoRuleSet) { expect_promises_kept("restart-in-minority"); }
TEST(CompoundFault, FilterWithdrawsDuringASlowCatchUp) { expect_promises_kept("slow-catch-up"); }
TEST(CompoundFault, LastFiltersLoadInPlace) { expect_promises_kept("all-filters-behind"); }
TEST(CompoundFault, CatchUpFitsAfterAFullTableHasTurnedOver) { expect_promises_kept("table-turnover"); }
TEST(CompoundFault, LongAbsenceRevivesNoSession) { expect_promises_kept("long-absence"); }
TEST(CompoundFault, DamagedEntriesDoNotSpread) { expect_promises_kept("bit-flips"); }
TEST(CompoundFault, RecoveryWaitsForAFilterThatMayBeTheLastHolder) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    Scenario scenario = generate_scenario(seed, "last-holder");
    // Only a session that is still on its way to the filter has no surviving holder. It takes up to three links.
    scenario.lost_session_age_max = 3 * scenario.link_delay_max;
    const RunResult result = Simulation(scenario).run_scenario();
    SCOPED_TRACE(format_scenario(scenario));
    EXPECT_FALSE(has_violation(result.findings));
    EXPECT_TRUE(result.ineffective_faults.empty());
    EXPECT_FALSE(result.findings.contains(Finding::kExceptionForcedRecovery));
  }
}
TEST(CompoundFault, NoFilterIsReadyAfterAPowerLossWhileOneIsMissing) {
  expect_promises_kept("power-loss-with-missing-filter", /*has_surviving_tracker=*/false);
}
TEST(CompoundFault, RecoveryWaitsForTheOnlyImageToBeRead) {
  expect_promises_kept("slow-image-read", /*has_surviving_tracker=*/false);
}
TEST(CompoundFault, DivergedFilterGetsTheLastInsertsBeforeItsSnapshot) { expect_promises_kept("last-filter-diverges"); }
TEST(CompoundFault, FilterNeverReturnsFromAnAcceptedRuleSet) { expect_promises_kept("restart-after-accepted-rules"); }
TEST(CompoundFault, StalledFilterDoesNotReturnToUse) { expect_promises_kept("stalled-return"); }
TEST(CompoundFault, SessionsExpireOnTimeAfterEveryTableHasDiverged) {
  expect_promises_kept("all-tables-diverged", /*has_surviving_tracker=*/false);
}

struct EventCounter final : Observer {
  void on_event(const Node& node, const replication::Event& event) override {
    if (!node.is_filter() || !node.has_served()) return;
    snapshot_count += event.kind == replication::EventKind::kSnapshotStarted ? 1 : 0;
    withdrawal_count += event.kind == replication::EventKind::kHealthChanged && event.value == 0 ? 1 : 0;
  }
  int snapshot_count = 0;
  int withdrawal_count = 0;
};

TEST(CompoundFault, VotersStreamTheirLogAfterAWarmStart) {
  Scenario scenario = make_site(1, 3, 4);
  scenario.retains_memory = true;
  scenario.faults = {{FaultKind::kPartition, 2s, 2s, make_mask(3)},
                     {FaultKind::kKill, 3s, 100ms, scenario.get_nodes() & ~make_mask(3)}};
  Random random(1);
  complete_scenario(scenario, random);
  Simulation simulation(scenario);
  EventCounter counter;
  simulation.get_world().add_observer(counter);
  EXPECT_FALSE(has_violation(simulation.run_scenario().findings));
  EXPECT_EQ(counter.snapshot_count, 0);
}

TEST(CompoundFault, CutOffFiltersGetTheMissedSessionsBeforeTheirSnapshots) {
  Scenario scenario = make_site(1, 3, 4);
  scenario.ring_bytes = 16384;
  scenario.bulk_message_duration = 100ms;
  scenario.rule_push_interval = 1h;
  scenario.sessions.assign(kSessionCount - kProbeCount, {.interval_min = 150ms, .interval_max = 400ms});
  scenario.sessions.back().start = 2020ms;
  scenario.faults = {{FaultKind::kPartition, 2s, 30s, scenario.get_nodes(replication::NodeKind::kFilter)}};
  Simulation simulation(scenario);
  EventCounter counter;
  simulation.get_world().add_observer(counter);
  const Findings findings = simulation.run_scenario().findings;
  EXPECT_FALSE(has_violation(findings)) << findings.begin()->second;
  EXPECT_TRUE(findings.contains(Finding::kLimitNoHolderReachable));
  EXPECT_FALSE(findings.contains(Finding::kLimitStillLoading));
  EXPECT_EQ(counter.snapshot_count, 4);
  EXPECT_EQ(counter.withdrawal_count, 0);
}

TEST(CompoundFault, DelayedPollsOfALostNodeRestartNoHold) {
  Scenario scenario = make_site(1, 3, 1);
  scenario.nodes[1].clock_rate_percent = 90;
  scenario.link_delay_max = 6ms;
  scenario.timeouts = {1s, 1s};
  scenario.detection_time = 900ms;
  scenario.sessions.assign(kSessionCount - kProbeCount,
                           {.stop = 12500ms, .interval_min = 150ms, .interval_max = 400ms});
  scenario.faults = {{FaultKind::kStallLinks, 1s, 12s, make_mask(2)}, {FaultKind::kKill, 2s, kForever, make_mask(2)}};
  const Findings findings = Simulation(scenario).run_scenario().findings;
  EXPECT_FALSE(has_violation(findings)) << findings.begin()->second;
}

TEST(CompoundFault, FilterThatStartedWithoutAQuorumIsNotReadyBelowAnAcceptedRuleSet) {
  Scenario scenario = make_site(1, 3, 3);
  scenario.rule_push_interval = 300ms;
  const NodeMask stale = make_mask(2) | make_mask(3) | make_mask(4);
  scenario.faults = {{FaultKind::kFullDisk, 1s, 7s, stale},
                     {FaultKind::kPartition, 1s, 3500ms, stale},
                     {FaultKind::kKill, 2s, 100ms, make_mask(5)},
                     {.start = 4500ms, .duration = 100ms, .nodes = make_mask(5), .disk = DiskState::kEmpty},
                     {FaultKind::kPartition, 4500ms, 1s, stale | make_mask(5)}};
  const Findings findings = Simulation(scenario).run_scenario().findings;
  EXPECT_FALSE(has_violation(findings)) << findings.begin()->second;
  EXPECT_TRUE(findings.contains(Finding::kLimitOlderRules));
}

TEST(CompoundFault, DelayedRepliesOfADeadFilterDisplaceNoOther) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Scenario scenario = make_site(seed, 3, 2);
    scenario.faults = {{FaultKind::kPartition, 1s, 2s, make_mask(4)},
                       {FaultKind::kKill, 2900ms, 3s, scenario.get_nodes(replication::NodeKind::kVoter)},
                       {FaultKind::kSlowLinks, 3s, 3s, make_mask(4)},
                       {FaultKind::kKill, 3700ms, 2s, make_mask(3)}};
    Random random(seed);
    complete_scenario(scenario, random);
    const Findings findings = Simulation(scenario).run_scenario().findings;
    EXPECT_FALSE(has_violation(findings)) << findings.begin()->second;
  }
}

TEST(CompoundFault, FaultWithoutEffectIsReported) {
  Scenario scenario = make_site(1, 3, 4);
  // Filters exchange no messages while the voters answer.
  scenario.faults = {{.kind = FaultKind::kPartition,
                      .start = 1s,
                      .duration = 1s,
                      .nodes = make_mask(3),
                      .peers = make_mask(4),
                      .seed = 1},
                     {.kind = FaultKind::kPartition, .start = 1s, .duration = 1s, .nodes = make_mask(5), .seed = 2}};
  const RunResult result = Simulation(scenario).run_scenario();
  ASSERT_EQ(result.ineffective_faults.size(), 1);
  EXPECT_EQ(result.ineffective_faults[0].seed, 1);
}

}  // namespace
}  // namespace seawall::simulation
