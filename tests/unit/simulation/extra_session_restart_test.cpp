#include <gtest/gtest.h>

#include "tests/simulation/scenario_generator.h"
#include "tests/simulation/simulation.h"

namespace seawall::simulation {
namespace {

/// The last tracker is further behind than the filter's retained log, so the filter's first restart makes session 0 an
/// extra session.
TEST(ExtraSessionRestart, SecondWarmRestartKeepsTheExtraSessions) {
  constexpr size_t kStaleTracker = 2;
  constexpr size_t kHolder = 3;
  Scenario scenario = make_site(1, 3, 2);
  scenario.retains_memory = true;
  scenario.rule_push_interval = 1h;
  scenario.sessions.assign(1, {.start = 2500ms, .interval_min = 150ms, .interval_max = 400ms});
  scenario.faults = {{FaultKind::kPartition, 2s, 36100ms, make_mask(kStaleTracker)},
                     {FaultKind::kKill, 38s, 10s, make_mask(0) | make_mask(1) | make_mask(4)},
                     {FaultKind::kKill, 38s, 300ms, make_mask(kHolder)},
                     {FaultKind::kKill, 43s, 300ms, make_mask(kHolder)}};
  Simulation simulation(scenario);
  World& world = simulation.get_world();
  bool was_extra_session = false;
  bool has_session = false;
  world.schedule_call(42s, [&] {
    was_extra_session = world.nodes.at(kHolder).has_session(0) && !world.nodes.at(kStaleTracker).has_session(0);
  });
  world.schedule_call(47s, [&] { has_session = world.nodes.at(kHolder).has_session(0); });
  simulation.run_scenario();
  ASSERT_TRUE(was_extra_session);
  EXPECT_TRUE(has_session);
}

/// The holder is killed in the reload that follows its first restart.
TEST(ExtraSessionRestart, CrashDuringAReloadKeepsTheSessionsOfTheOnlyHolder) {
  constexpr size_t kStaleTracker = 2;
  constexpr size_t kHolder = 3;
  Scenario scenario = make_site(1, 3, 2);
  scenario.retains_memory = true;
  scenario.rule_push_interval = 1h;
  scenario.sessions.assign(1, {.start = 2500ms, .interval_min = 150ms, .interval_max = 400ms});
  scenario.faults = {
      {FaultKind::kPartition, 2s, 36100ms, make_mask(kStaleTracker)},
      {FaultKind::kKill, 38s, 10s, make_mask(0) | make_mask(1) | make_mask(4)},
      {FaultKind::kKill, 38s, 300ms, make_mask(kHolder)},
      {.start = 39500ms, .duration = 300ms, .nodes = make_mask(kHolder), .trigger = Trigger::kSnapshotStart}};
  Simulation simulation(scenario);
  World& world = simulation.get_world();
  const Node& holder = world.nodes.at(kHolder);
  bool was_only_holder = false;
  bool serves_after_crash = false;
  bool has_session = false;
  world.schedule_call(
      39500ms, [&] { was_only_holder = holder.has_session(0) && !world.nodes.at(kStaleTracker).has_session(0); });
  world.schedule_call(47s, [&] {
    serves_after_crash = holder.get_incarnation() == 3 && holder.has_served();
    has_session = holder.has_session(0);
  });
  simulation.run_scenario();
  ASSERT_TRUE(was_only_holder);
  ASSERT_TRUE(serves_after_crash);
  EXPECT_TRUE(has_session);
}

/// The holder is down while the majority expires session 0. With `meets_stale_tracker`, the tracker that has
/// missed all of this verifies the holder's table first.
void expect_no_revival(bool meets_stale_tracker) {
  constexpr size_t kStaleTracker = 2;
  constexpr size_t kHolder = 3;
  Scenario scenario = make_site(1, 3, 2);
  scenario.retains_memory = true;
  scenario.rule_push_interval = 1h;
  scenario.sessions.assign(1, {.start = 2500ms, .stop = 42s, .interval_min = 150ms, .interval_max = 400ms});
  scenario.faults = {
      {FaultKind::kPartition, 2s, 36100ms, make_mask(kStaleTracker)},
      {FaultKind::kPartition, 38s, meets_stale_tracker ? 46s : 6s, make_mask(kStaleTracker) | make_mask(kHolder)},
      {FaultKind::kKill, 38s, 300ms, make_mask(kHolder)},
      {FaultKind::kKill, 43s, 37s, make_mask(kHolder)}};
  scenario.steady_duration = 10s;
  Simulation simulation(scenario);
  World& world = simulation.get_world();
  world.schedule_call(42s, [&] { EXPECT_TRUE(world.nodes.at(kHolder).has_session(0)); });
  world.schedule_call(83s, [&] { EXPECT_EQ(world.nodes.at(kHolder).has_session(0), meets_stale_tracker); });
  size_t absent_count = 0;
  for (Duration time = 79s; time < 89s; time += 1s) {
    world.schedule_call(time, [&] { absent_count += world.nodes.at(0).has_session(0) ? 0 : 1; });
  }
  EXPECT_FALSE(has_violation(simulation.run_scenario().findings));
  EXPECT_EQ(absent_count, 10);
}

TEST(ExtraSessionRestart, SessionThatExpiredDuringTheRestartDoesNotReturn) { expect_no_revival(false); }

TEST(ExtraSessionRestart, SessionThatExpiredBeyondAPartitionDoesNotReturn) { expect_no_revival(true); }

}  // namespace
}  // namespace seawall::simulation
