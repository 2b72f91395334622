// What retained memory contributes after the loss of a quorum, on 3 voters and 4 filters.
#include <gtest/gtest.h>

#include "tests/simulation/scenario_generator.h"
#include "tests/simulation/simulation.h"

namespace seawall::simulation {
namespace {

constexpr size_t kMissingFilter = 6;
constexpr uint64_t kSeedCount = 5;

/// Records whether another filter becomes ready after a recovery, while kMissingFilter is still missing.
struct RecoveryRecorder final : Observer {
  explicit RecoveryRecorder(const World& simulated_world) : world(simulated_world) {}

  void on_event(const Node& node, const replication::Event& event) override {
    const Node& missing = world.nodes.at(kMissingFilter);
    if (world.get_time() < 1s || (missing.is_alive() && missing.get_stall_end() <= world.get_time())) return;
    has_view |= event.kind == replication::EventKind::kViewStarted && event.value == 1;
    has_recovered |= has_view && node.is_filter() && event.kind == replication::EventKind::kHealthChanged &&
                     static_cast<replication::Health>(event.value) == replication::Health::kReady;
  }

  const World& world;
  bool has_view = false;
  bool has_recovered = false;
};

/// Voter 0 is the first primary.
bool recovers_without_filter(uint64_t seed, std::vector<Fault> faults) {
  Scenario scenario = make_site(seed, 3, 4);
  scenario.faults = std::move(faults);
  Random random(seed);
  complete_scenario(scenario, random);
  scenario.retains_memory = true;
  scenario.rule_push_interval = 1h;
  Simulation simulation(scenario);
  RecoveryRecorder recorder(simulation.get_world());
  simulation.get_world().add_observer(recorder);
  const Findings findings = simulation.run_scenario().findings;
  EXPECT_FALSE(has_violation(findings)) << findings.begin()->second;
  return recorder.has_recovered;
}

/// Voter 2 is cut off, and all other nodes but a paused filter then restart. `first` and `second` end voters 0 and 1.
std::vector<Fault> make_last_holder_faults(FaultKind first, FaultKind second) {
  return {{FaultKind::kPartition, 1s, 1s, make_mask(2)},
          {first, 2s, 300ms, make_mask(0)},
          {second, 2s, 300ms, make_mask(1)},
          {FaultKind::kPowerLoss, 2s, 300ms, make_mask(3) | make_mask(4) | make_mask(5)},
          {FaultKind::kPause, 2s, 5s, make_mask(kMissingFilter)}};
}

TEST(WarmRecovery, TwoRestartedVotersRecoverWithoutADeadFilter) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    EXPECT_TRUE(recovers_without_filter(seed, {{FaultKind::kKill, 1s, 10s, make_mask(kMissingFilter)},
                                               {FaultKind::kKill, 6s, 300ms, make_mask(0) | make_mask(1)}}));
  }
}

TEST(WarmRecovery, VoterThatStoppedCleanlyRecoversWithoutADeadFilter) {
  const auto recovers_after = [](FaultKind backup_stop) {
    return recovers_without_filter(1, {{FaultKind::kKill, 1s, 10s, make_mask(5) | make_mask(kMissingFilter)},
                                       {backup_stop, 6s, 300ms, make_mask(1)},
                                       {FaultKind::kKill, 6100ms, 300ms, make_mask(0)}});
  };
  EXPECT_TRUE(recovers_after(FaultKind::kKill));
  EXPECT_TRUE(recovers_after(FaultKind::kRollingRestart));
}

TEST(WarmRecovery, RetainedMemorySuppliesWhatTheIntactVoterMissed) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    EXPECT_TRUE(recovers_without_filter(seed, make_last_holder_faults(FaultKind::kKill, FaultKind::kKill)));
  }
}

TEST(WarmRecovery, OneColdVoterMakesTheRecoveryWait) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    EXPECT_FALSE(recovers_without_filter(seed, make_last_holder_faults(FaultKind::kKill, FaultKind::kPowerLoss)));
    EXPECT_FALSE(recovers_without_filter(seed, make_last_holder_faults(FaultKind::kPowerLoss, FaultKind::kKill)));
  }
}

TEST(WarmRecovery, RestartedFilterGivesTheLastTrackerTheBatchesThatItMissed) {
  constexpr size_t kAheadFilter = 3;
  const NodeMask stale_nodes = make_mask(2) | make_mask(6);
  Scenario scenario = make_site(1, 3, 4);
  scenario.retains_memory = true;
  scenario.rule_push_interval = 1h;
  scenario.sessions.assign(1, {.start = 2300ms, .interval_min = 150ms, .interval_max = 400ms});
  scenario.faults = {{FaultKind::kPartition, 2s, 800ms, stale_nodes},
                     {FaultKind::kKill, 2700ms, 8s, scenario.get_nodes() & ~(stale_nodes | make_mask(kAheadFilter))},
                     {FaultKind::kKill, 2700ms, 300ms, make_mask(kAheadFilter)}};
  Simulation simulation(scenario);
  World& world = simulation.get_world();
  bool has_checked = false;
  world.schedule_call(8s, [&] {
    has_checked = !world.nodes.at(0).is_alive();
    for (const size_t id : {2, 3, 6}) EXPECT_TRUE(world.nodes.at(id).has_session(0)) << id;
  });
  const Findings findings = simulation.run_scenario().findings;
  EXPECT_FALSE(has_violation(findings)) << findings.begin()->second;
  EXPECT_TRUE(has_checked);
}

}  // namespace
}  // namespace seawall::simulation
