#include "tests/simulation/campaign.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <thread>

#include "tests/simulation/scenario_generator.h"
#include "tests/simulation/simulation.h"

namespace seawall::simulation {
namespace {

std::string record_trace(uint64_t seed) {
  const Scenario scenario = generate_scenario(seed);
  std::string trace;
  Simulation simulation(scenario, &trace);
  simulation.get_world().trace_messages();
  simulation.run_scenario();
  return trace;
}

/// `fault` is one that the seed's bug needs. It shows that a change of the generator has not replaced the scenario.
void expect_no_violation(const Scenario& scenario, const std::string& fault) {
  const std::string description = format_scenario(scenario);
  ASSERT_NE(description.find(fault), std::string::npos) << description;
  EXPECT_FALSE(has_violation(Simulation(scenario).run_scenario().findings)) << description;
}

/// For a seed that was found while the simulator had between 24 and 48 fault patterns.
void expect_no_violation_with_earlier_patterns(uint64_t seed) {
  std::string previous_pattern;
  for (size_t pattern_count = 24; pattern_count <= 48; ++pattern_count) {
    const Scenario scenario = generate_scenario(seed, {}, pattern_count);
    if (std::exchange(previous_pattern, scenario.pattern) == scenario.pattern) continue;
    EXPECT_FALSE(has_violation(Simulation(scenario).run_scenario().findings)) << format_scenario(scenario);
  }
}

TEST(Campaign, ThousandSeedsHaveNoViolation) {
  const CampaignResult result = run_campaign(
      {.first_seed = 1, .seed_count = 1000, .thread_count = std::max(1U, std::thread::hardware_concurrency())});
  EXPECT_EQ(result.violating_run_count, 0) << format_campaign(result);
  EXPECT_GT(result.establishment_count, 40'000);
}

// With these, each fault pattern of commit 1fad856 gets as many seeds as it had among that release's thousand.
TEST(Campaign, FurtherSeedsHaveNoViolation) {
  const CampaignResult result = run_campaign(
      {.first_seed = 1601, .seed_count = 2200, .thread_count = std::max(1U, std::thread::hardware_concurrency())});
  EXPECT_EQ(result.violating_run_count, 0) << format_campaign(result);
}

TEST(Campaign, SeedsWithTwoRoutersAndRestoresHaveNoViolation) {
  const CampaignResult result = run_campaign({.first_seed = 10'001,
                                              .seed_count = 500,
                                              .thread_count = std::max(1U, std::thread::hardware_concurrency()),
                                              .is_extended = true});
  EXPECT_EQ(result.violating_run_count, 0) << format_campaign(result);
  EXPECT_GT(result.restore_count, 10);
  EXPECT_LT(result.invalid_run_count, 100);
}

TEST(Campaign, InsertsWaitForASecondRouterThatUsesOnlyACutOffFilter) {
  const Scenario scenario = extend_scenario(generate_scenario(3517), true);
  const Findings findings = Simulation(scenario).run_scenario().findings;
  EXPECT_FALSE(has_violation(findings)) << format_scenario(scenario);
}

TEST(Campaign, SitesKeepThePromises) {
  const CampaignResult result = run_campaign(
      {.seed_count = 60, .thread_count = std::max(1U, std::thread::hardware_concurrency()), .has_sites = true});
  EXPECT_EQ(result.violating_run_count, 0) << format_campaign(result);
  EXPECT_LT(result.invalid_run_count, 30);
}

// The source of a recovery loses power and its newest batches while the candidate fetches them.
TEST(Campaign, RecoveryDoesNotWaitForASourceThatHasRestarted) {
  expect_no_violation(extend_scenario(generate_scenario(410'751), true), "power-loss {0} start=5136");
}

// Lossy links delay the repeated request of a filter whose grant was lost.
TEST(Campaign, LapsedGrantOfAStopIsDecidedAgain) {
  expect_no_violation(extend_scenario(generate_scenario(420'209), true), "lossy-links {0,1,5,6} start=5627");
}

/// Marks `seed` as expected to fail: a known issue of the README.
void expect_known_violation(uint64_t seed) {
  const Findings findings = Simulation(extend_scenario(generate_scenario(seed), true)).run_scenario().findings;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_violation(findings)), "has_violation");
}

// Filter 4 loses many messages from voters 0 and 1, and prefers them to voter 2, which trails them but has the session.
TEST(Campaign, FilterWithLossyUpstreamsTakesASessionFromASlowerVoter) { expect_known_violation(401'299); }

// The idle timeout is 1 s, and no filter is ready for 1.6 s after a power loss, so the hold starts that much later.
TEST(Campaign, SessionExpiresWithinItsBoundAfterASlowRestartOfTheSite) { expect_known_violation(427'854); }

// The filters' links stall for 104 ms while they ask to stop, and the primary keeps a grant for only 100 ms.
TEST(Campaign, GrantOfAStopOutlastsAStallOfItsLink) { expect_known_violation(449'685); }

// An entry of a lagging voter is corrupted, and that voter names a later version 2 ms afterwards.
TEST(Campaign, CorruptedVoterThatCatchesUpNamesNoWrongVersion) { expect_known_violation(440'309); }

TEST(Campaign, OutdatedVolumeThatReturnsFirstLosesNoSessionAcrossRestarts) {
  for (const uint64_t seed : {11'855, 11'893, 13'154})
    expect_no_violation(extend_scenario(generate_scenario(seed), true), "hide-volume {2}");
}

TEST(Campaign, LongPauseOfThePrimaryRevivesNoSession) {
  expect_no_violation(extend_scenario(generate_scenario(16'098), true), "pause-with-clock {2} start=3864");
}

TEST(Campaign, SuccessivePrimariesDoNotBothGrantTheirOwnStop) {
  expect_no_violation(extend_scenario(generate_scenario(9753), true), "stop {0,1,2,3,4,5,6} start=2789");
}

// Only the router whose session is up notices the pause.
TEST(Campaign, FilterWhoseClockStoppedCatchesUpBeforeAnotherRouterUsesIt) {
  expect_no_violation(extend_scenario(generate_scenario(2445), true), "pause-with-clock {5}");
}

// The pause is as long as the detection time, so that only one of the two routers notices it.
TEST(Campaign, ClockStopIsALimitAtTheRouterThatMissesIt) {
  expect_no_violation(extend_scenario(generate_scenario(306'939), true), "pause-with-clock {5}");
}

// The primary has never heard a cut-off filter's session with the router that later uses only that filter.
TEST(Campaign, InsertsWaitForACutOffFilterAtARouterThatItHasNotReported) {
  expect_no_violation(extend_scenario(generate_scenario(101'224), true), "cut-router {1,3,4} start=4554");
  expect_no_violation(extend_scenario(generate_scenario(101'973), true), "cut-router {1,2,3,5} start=12184");
}

// Filter 6 diverges when it resumes, and then reads the batches of 12 s before its snapshot starts.
TEST(Campaign, NodesWhoseClocksStoppedReviveNoSession) {
  expect_no_violation(generate_scenario(51'010'839), "pause-with-clock {1,5,6}");
}

// A recovery makes voter 2 a member while it reloads its table.
TEST(Campaign, ReloadingVoterDelaysNoExpiryAfterARecovery) {
  expect_no_violation(generate_scenario(7'421'057), "partition {2} start=4797 duration=11429");
}

// The mirror sends every packet of one flow to the primary, from 1 ms before it fails until before the router notices.
TEST(Campaign, OnlyAFlowThatNoSurvivingTrackerSawWaitsAfterThePrimaryLosesPower) {
  const Scenario scenario = generate_scenario(52'000'895);
  expect_no_violation(scenario, "power-loss {}+primary");
  EXPECT_TRUE(Simulation(scenario).run_scenario().findings.contains(Finding::kLimitSoleMirrorCopy));
}

// Voter 0 gets the newest inserts beside a snapshot that includes them, and is then paused with its clock.
TEST(Campaign, VoterWhoseClockStoppedRevivesNoSession) {
  expect_no_violation(generate_scenario(91'004'452), "pause-with-clock {0}");
}

// The primary's clock rate is 200%, and a ready filter receives the activation before the rule set's content.
TEST(Campaign, PushOnAFastPrimaryOutlastsTheRuleSwapGrace) {
  const CampaignResult result = run_campaign({.first_seed = 97'740, .seed_count = 1, .thread_count = 1});
  EXPECT_EQ(result.violating_run_count, 0) << format_campaign(result);
}

// A weak refresh gets the same stamp in two ticks, because the timeouts change between them.
TEST(Campaign, RefreshIsNoDuplicateOfAnEarlierTick) {
  const CampaignResult result = run_campaign({.first_seed = 306'059, .seed_count = 1, .thread_count = 1});
  EXPECT_EQ(result.violating_run_count, 0) << format_campaign(result);
  expect_no_violation_with_earlier_patterns(306'059);
}

// Two drains are cancelled during a partition, while the only ready filter has no router.
TEST(Campaign, FilterThatHasLeftHoldsExpiryWhenRoutersMayUseIt) {
  const CampaignResult result = run_campaign({.first_seed = 303'562, .seed_count = 1, .thread_count = 1});
  EXPECT_EQ(result.violating_run_count, 0) << format_campaign(result);
  expect_no_violation_with_earlier_patterns(303'562);
}

TEST(Campaign, LoadingFilterStaysOutWhileAnotherMayBeServing) {
  expect_no_violation(generate_scenario(7587), "cut-router {3,4,5} start=3875 duration=160");
  expect_no_violation(generate_scenario(7618), "stall-links {0,4,5,6} start=13586 duration=584");
  expect_no_violation(generate_scenario(11'867), "pause {3,4,5,6} start=11917 duration=2794");
}

TEST(Campaign, InsertFromBeforeAClockStopRevivesNoSession) {
  expect_no_violation(generate_scenario(10'165), "pause-with-clock {2} start=4829 duration=12944");
  expect_no_violation(generate_scenario(101'764), "pause-with-clock {0} start=4065 duration=11425");
}

// A stalled link delivers old batches to voter 0 after its snapshot has started.
TEST(Campaign, BatchFromBeforeASnapshotRevivesNoSession) {
  expect_no_violation(generate_scenario(302'149), "stall-links {0} start=1073 duration=5034");
}

// Voter 2 submits inserts during a snapshot load, and its links deliver them 12 s later.
TEST(Campaign, StalledInsertOfALoadingNodeRevivesNoSession) {
  expect_no_violation(generate_scenario(406'187), "stall-links {0,1,3,4,5} start=7719 duration=12645");
}

// One voter fails permanently. The primary returns from a network partition and first hears a restarted filter.
TEST(Campaign, ReturningVoterStaysIntactBesideARestartedFilter) {
  expect_no_violation(generate_scenario(1'311'189), "kill {4} start=6302 duration=167");
}

// One voter is lost or has left, another fails permanently, and one of the two filters restarts.
TEST(Campaign, TwoIntactVotersRecoverBesideARestartedFilter) {
  expect_no_violation(generate_scenario(404'883), "kill {3} start=4405 duration=408");
  expect_no_violation(generate_scenario(409'368), "kill {4} start=5051 duration=511");
}

// The only voter that keeps its disk is paused from 13 ms after an insert until the site loses power.
TEST(Campaign, PausedVoterSyncsNoSession) {
  expect_no_violation(generate_scenario(402'603), "pause {}+primary start=1844 duration=7487");
}

// The links of filter 4 stall for 12 s during a snapshot load.
TEST(Campaign, StalledSnapshotRequestsDelayNoExpiry) {
  expect_no_violation(generate_scenario(509'182), "stall-links {3,4,5} start=1014 duration=12195");
}

// Filter 4 is in use while it loads a snapshot, and its donor is cut off.
TEST(Campaign, LoadingFilterGetsNewSessionsWithoutItsDonor) {
  expect_no_violation(generate_scenario(73'122'446), "partition {2} start=1010");
}

TEST(Campaign, SeedsReplayMessageForMessage) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const std::string trace = record_trace(seed);
    std::string repeated;
    // Another thread has another heap, which changes the iteration order of hash tables.
    std::thread([&] { repeated = record_trace(seed); }).join();
    EXPECT_GT(trace.size(), 100'000);
    EXPECT_TRUE(trace == repeated) << "seed " << seed;
  }
}

}  // namespace
}  // namespace seawall::simulation
