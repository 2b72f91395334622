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

/// For a known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
void expect_known_late_expiry(const Scenario& scenario) {
  Findings findings = Simulation(scenario).run_scenario().findings;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(findings.contains(Finding::kLateExpiry)), "kLateExpiry");
  findings.erase(Finding::kLateExpiry);
  EXPECT_FALSE(has_violation(findings)) << format_scenario(scenario);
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

TEST(Campaign, SeedsWithDeferredImagesHaveNoViolation) {
  const CampaignResult result = run_campaign({.first_seed = 30'001,
                                              .seed_count = 300,
                                              .thread_count = std::max(1U, std::thread::hardware_concurrency()),
                                              .is_extended = true,
                                              .defers_images = true});
  EXPECT_EQ(result.violating_run_count, 0) << format_campaign(result);
}

TEST(Campaign, SeedsWithVariantsHaveNoViolation) {
  const CampaignResult result = run_campaign({.first_seed = 20'001,
                                              .seed_count = 280,
                                              .thread_count = std::max(1U, std::thread::hardware_concurrency()),
                                              .is_extended = true,
                                              .has_variants = true});
  EXPECT_EQ(result.violating_run_count, 0) << format_campaign(result);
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

// The idle timeout is 1 s. A site loads its tables after a partition, or after a power loss.
TEST(Campaign, HoldOfASiteDoesNotIncludeItsLoad) {
  expect_no_violation(make_campaign_scenario({.has_sites = true}, 3'501'599), "partition {1,5,6}");
  expect_no_violation(make_campaign_scenario({.has_sites = true}, 3'502'520), "power-loss {0,3,4}");
}

// Every voter dies 4 ms after a commit, which only the filters at another site, 60 ms away, have received.
TEST(Campaign, FilterFetchesTheLastSessionFromADistantSiteInTime) {
  expect_no_violation(make_campaign_scenario({.has_sites = true}, 3'602'303), "power-loss {0,1,2}");
}

// While the voters restart, tracker 7 takes the log from filter 5, which then prefers that tracker again.
TEST(Campaign, TrackerAndFilterDoNotStreamFromEachOther) {
  expect_no_violation(make_campaign_scenario({.has_sites = true}, 4'300'038), "kill {0,1,2}");
}

// The source of a recovery loses power and its newest batches while the candidate fetches them.
TEST(Campaign, RecoveryDoesNotWaitForASourceThatHasRestarted) {
  expect_no_violation(extend_scenario(generate_scenario(410'751), true), "power-loss {0} start=5136");
}

// Lossy links delay the repeated request of a filter whose grant was lost.
TEST(Campaign, LapsedGrantOfAStopIsDecidedAgain) {
  expect_no_violation(extend_scenario(generate_scenario(420'209), true), "lossy-links {0,1,5,6} start=5627");
}

// One of two voters loses its disk, and the other's image has a corrupted entry.
TEST(Campaign, SiteWhoseLastImageIsCorruptedIsRestored) {
  expect_no_violation(extend_scenario(generate_scenario(3'703'516), true), "corrupt-table {1} start=6059");
}

// Filter 4 loses many messages from voters 0 and 1, and prefers them to voter 2, which trails them but has the session.
TEST(Campaign, FilterWithLossyUpstreamsTakesASessionFromASlowerVoter) {
  expect_no_violation(extend_scenario(generate_scenario(401'299), true), "lossy-links {2,3,4} start=4189");
}

// The idle timeout is 1 s, and no filter is ready for 1.6 s after a power loss, so the hold starts that much later.
TEST(Campaign, SessionExpiresWithinItsBoundFromTheEndOfASlowRestartOfTheSite) {
  expect_no_violation(extend_scenario(generate_scenario(427'854), true), "power-loss {0,1,2,3,4,5,6}");
}

TEST(Campaign, SessionExpiresWithinItsBoundAfterASlowRestartOfTheSite) {
  Scenario scenario = extend_scenario(generate_scenario(427'854), true);
  scenario.excuses_load_duration = false;
  expect_known_late_expiry(scenario);
}

// A damaged entry of the primary causes two recoveries in a row. The idle timeout is 1 s.
TEST(Campaign, SessionExpiresWithinItsBoundAfterTwoRecoveries) {
  expect_known_late_expiry(make_campaign_scenario({.is_extended = true}, 8'502'878));
}

// A site fails twice with a full table. Its first filter to join announces it, and the others are on probation.
TEST(Campaign, SessionExpiresWithinItsBoundAfterAProbationOfASite) {
  expect_no_violation(make_campaign_scenario({.has_sites = true}, 3'604'386), "pressure=1");
  expect_no_violation(make_campaign_scenario({.is_extended = true, .has_sites = true, .has_variants = true}, 8'100'337),
                      "power-loss {0,3,4} start=14074");
}

// Every other node has restarted and has no BFD session yet, so the site looks like one with static routes.
TEST(Campaign, InsertsWaitForACutOffFilterAfterARestartOfAllOtherNodes) {
  const CampaignOptions options{.pattern = "power-loss-with-missing-filter", .is_extended = true, .has_variants = true};
  expect_no_violation(make_campaign_scenario(options, 53'000'229), "stop {0,1,2,6} start=5645");
}

// The voter has queued flows when it is paused, and names no version by which the primary could date them.
TEST(Campaign, LoadingVoterWhoseClockStoodStillRevivesNoSession) {
  expect_no_violation(make_campaign_scenario({.is_extended = true, .has_variants = true}, 7'290'465),
                      "pause-with-clock {1} start=5374");
}

// A site reports its last hits only after it has loaded its tables, 1.5 s after its return.
TEST(Campaign, SessionExpiresWithinItsBoundAfterASlowReturnOfASite) {
  expect_no_violation(make_campaign_scenario({.has_sites = true}, 3'500'213), "stall-links {0,3,4}");
  expect_no_violation(make_campaign_scenario({.has_sites = true}, 3'503'772), "partition {0,3,4}");
  expect_no_violation(make_campaign_scenario({.has_sites = true}, 3'601'934), "partition {0,3,4}");
  expect_no_violation(make_campaign_scenario({.has_sites = true}, 3'605'397), "one-way {2,7,8,11}");
}

// The filters' links stall for 104 ms while they ask to stop.
TEST(Campaign, GrantOfAStopOutlastsAStallOfItsLink) {
  expect_no_violation(extend_scenario(generate_scenario(449'685), true), "stall-links {3,4,5} start=13362");
}

// An entry of a voter is corrupted just after it has caught up by seven ticks, which changed no digest.
TEST(Campaign, CorruptedVoterThatCatchesUpNamesNoWrongVersion) {
  expect_no_violation(extend_scenario(generate_scenario(440'309), true), "corrupt-table {0} start=5257");
}

// Jitter on the links between sites makes the log congested, and a sixteenth of a chunk is less than one entry.
TEST(Campaign, CongestedLogWithSmallChunksEstablishesInTime) {
  expect_no_violation(make_campaign_scenario({.is_extended = true, .has_sites = true}, 5568), "chunk=128");
}

// Two pushes lengthen and shorten a timeout within a second before the whole site loses power.
TEST(Campaign, LongerTimeoutSurvivesAPowerLoss) {
  expect_no_violation(generate_scenario(4491), "power-loss {0,1,2,3} start=3264");
}

// Filter 4 serves one router throughout, and returns to the other while that one uses only a loading filter.
TEST(Campaign, LoadingFilterHasTimeToNoticeAReplacementAtItsRouter) {
  expect_no_violation(extend_scenario(generate_scenario(3'303'456), true), "cut-router {2,3,4} start=12399");
}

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

// Filter 3 verifies its table in the one tick by which a corruption has extended a session there.
TEST(Campaign, OnlyACorruptedEntryIsRevivedAfterADivergence) {
  expect_no_violation(extend_scenario(generate_scenario(4'000'427), true), "corrupt-table {3} start=6811");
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
