// engine (router, players, probes) --> model filters --> engine (servers) --> mirror --> model tracker

#include "lab/traffic/engine.h"

#include <gmock/gmock.h>

#include "lab/traffic/model/validation.h"
#include "lab/traffic/results/summary.h"
#include "lab/traffic/site/server_load.h"
#include "model_cluster.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;

void wait_until(const std::function<bool()>& condition) {
  for (const auto deadline = std::chrono::steady_clock::now() + 60s; !condition(); std::this_thread::sleep_for(10ms)) {
    if (std::chrono::steady_clock::now() > deadline) throw Error("the condition did not hold within 60 s");
  }
}

TrafficSettings make_settings(uint64_t sessions_per_class) {
  TrafficSettings settings{.duration = 1s, .thread_count = 2};
  settings.population.ramp_joins_per_second = 5000;
  const SessionClass base{.session_count = sessions_per_class,
                          .ipv6_fraction = 0.3,
                          .inbound = {0.5, 300},
                          .outbound = {0.5, 900},
                          .arrivals_per_second = 20,
                          .departures_per_second = 20,
                          .close = Close::kFin};
  for (const auto& [handshake, initiator] : {std::pair{Handshake::kUdpEcho, Initiator::kClient},
                                             {Handshake::kUdp, Initiator::kServer},
                                             {Handshake::kTcp, Initiator::kClient},
                                             {Handshake::kTcp, Initiator::kServer}}) {
    SessionClass& session_class = settings.population.classes.emplace_back(base);
    session_class.handshake = handshake;
    session_class.initiator = initiator;
    session_class.sessions_per_address = settings.population.classes.size();
  }
  return settings;
}

/// Opens the sessions, pushes a second rule set, restarts a filter, and runs until sessions have been probed when idle.
TrafficResults run_engine(const TrafficSettings& settings, ModelDefects defects, unsigned missing_interval = 0) {
  ModelCluster cluster(defects);
  Engine engine(settings, cluster.get_config());
  Checker& checker = engine.get_checker();
  wait_until([&] { return engine.is_node_ready(0) && engine.get_progress().ready_filter_count == 2; });
  for (const uint16_t version : {1, 2}) {
    const PushId push = checker.begin_rule_push(version, 1000 + version);
    cluster.push_rules(1000 + version);
    checker.end_rule_push(push, PushOutcome::kAccepted);
  }
  engine.begin_ramp();
  wait_until([&] { return engine.is_ramp_complete(); });

  const FaultId fault = checker.begin_fault({FaultKind::kDrain, {ModelCluster::kRejoiningFilter}});
  cluster.stop_filter();
  wait_until([&] { return !engine.is_node_ready(ModelCluster::kRejoiningFilter); });
  engine.begin_timeline();
  const auto wait_for_joins = [&](uint64_t count) {
    count += engine.get_progress().join_success_count;
    wait_until([&] { return engine.get_progress().join_success_count >= count; });
  };
  wait_for_joins(10);
  checker.end_fault(fault);
  cluster.rejoin_filter(missing_interval);
  wait_until([&] { return engine.is_node_ready(ModelCluster::kRejoiningFilter); });
  wait_for_joins(180);
  return engine.finish();
}

TEST(EngineTest, ACorrectClusterPassesWithSamplesForEveryCheck) {
  TrafficSettings settings = make_settings(300);
  for (unsigned kind = 0; kind <= static_cast<unsigned>(AttackKind::kQuery); ++kind) {
    settings.attacks.push_back({.kind = static_cast<AttackKind>(kind),
                                .handshake = kind % 2 == 0 ? Handshake::kTcp : Handshake::kUdpEcho,
                                .packets_per_second = 200,
                                .ipv6_fraction = 0.5,
                                .sources = static_cast<AttackSources>((kind + 3) % 4),
                                .servers = {50}});
  }
  settings.mirror.impairments = {{.duplicate_fraction = 0.2}};
  const TrafficResults results = run_engine(settings, {});
  for (const CheckResult& check : results.findings.checks) {
    EXPECT_THAT(check.examples, testing::IsEmpty());
    EXPECT_GT(check.sample_count, 0);
  }
  EXPECT_GE(results.session_count, 1200);
  EXPECT_GT(results.challenge_count, 0);
  EXPECT_GT(results.half_open_answered_per_second, 0);
  EXPECT_GT(results.propagation_ms.sample_count, 0);
  EXPECT_GT(results.joins.untargeted.attempt_count, 0);
  EXPECT_EQ(results.joins.untargeted.success_count, results.joins.untargeted.attempt_count);
  EXPECT_EQ(results.sessions_disconnected, 0);
}

TEST(EngineTest, ProbesAloneFindAFilterThatLacksOneSessionInAThousand) {
  const TrafficResults results = run_engine(make_settings(1500), {}, 1000);
  EXPECT_GT(results.findings[Promise::kP2].violation_count, 0);
  EXPECT_GT(results.sessions_disconnected, 0);
  EXPECT_EQ(results.established_packets_dropped, 0) << "admission hides the defect from players";
}

TEST(EngineTest, FindsHalfOpenSessionsDuplicatesAndOldRules) {
  const Findings findings =
      run_engine(make_settings(10),
                 {.establishes_half_open_flows = true, .duplicates_packets = true, .ignores_rule_pushes = true})
          .findings;
  EXPECT_GT(findings[Promise::kP1].violation_count, 0);
  EXPECT_GT(findings[Promise::kP3].violation_count, 0);
  EXPECT_GT(findings[Promise::kP7].violation_count, 0);
  EXPECT_EQ(findings[Promise::kP6].violation_count, 0);
}

TEST(EngineTest, FindsLateJoinsDuringTheRampAndNamesTheLateFilter) {
  const ModelCluster cluster({.replication_delay = 600ms});
  Engine engine(make_settings(50), cluster.get_config());
  wait_until([&] { return engine.is_node_ready(0) && engine.get_progress().ready_filter_count == 2; });
  engine.begin_ramp();
  wait_until([&] { return engine.is_ramp_complete() && engine.get_progress().violation_count > 0; });
  const TrafficResults results = engine.finish();
  EXPECT_THAT(results.findings[Promise::kP1].examples,
              testing::Contains(testing::HasSubstr("250 ms after its handshake")));
  EXPECT_GE(results.findings[Promise::kP4].sample_count, 200);
  ASSERT_THAT(results.slow_joins, testing::Not(testing::IsEmpty()));
  const SlowJoin& slowest = results.slow_joins.front();
  EXPECT_THAT(slowest.late_filters,
              testing::ElementsAre(testing::Pair(ModelCluster::kRejoiningFilter, slowest.last_filter)));
  EXPECT_GT(slowest.last_filter, 500ms);
  EXPECT_GT(results.findings.late_sessions.count, 0);
  EXPECT_GT(results.propagation_ms.max, 500);
}

TEST(EngineTest, OnlyAFloodNearTheBudgetOrFlowsAboveTheQuotaArePressureAtAServer) {
  TrafficSettings settings = make_settings(10);
  settings.attacks = {{.packets_per_second = 1000, .servers = {0, 10}},
                      {.packets_per_second = 1000, .servers = {9, 1}}};
  settings.checker.server_limits = {{.max_sessions = 2}};
  settings = prepare_settings(settings);
  const FlowSpace flows(settings);
  const AttackPlan attacks(settings, flows);
  ServerLoad load(settings, attacks, make_loopback_cluster(3, 4, 20'000));
  const auto make_flow = [](uint32_t server) { return Flow{.server = server, .server_port = 25565, .is_tcp = true}; };
  const Interval join{Instant(10s), Instant(11s)};
  const auto add_joins = [&](uint32_t server, int count, Instant time) {
    for (; count > 0; --count) load.count_join({.server = server}, time);
  };
  EXPECT_TRUE(load.is_flooded(make_flow(9), {}, join, Instant(0s)));
  EXPECT_FALSE(load.is_flooded(make_flow(9), {}, join, Instant(20s)));
  EXPECT_FALSE(load.is_flooded({.server = 9, .server_port = 27015}, {}, join, Instant(0s))) << "another service";
  add_joins(8, 300, join.begin);
  EXPECT_FALSE(load.is_flooded(make_flow(8), {}, join, Instant(0s)));
  add_joins(8, 100, join.begin);
  EXPECT_TRUE(load.is_flooded(make_flow(8), {}, join, Instant(0s)));
  add_joins(50, 900, join.begin);
  EXPECT_FALSE(load.is_flooded(make_flow(50), {}, join, Instant(0s)));
  EXPECT_TRUE(load.is_flooded(make_flow(50), load.count_join({.server = 50}, join.begin), join, Instant(0s)));
  for (const bool is_above_quota : {false, false, true}) {
    add_joins(0, 1, join.begin);
    EXPECT_EQ(load.get_join_limits({}, 1s).may_exceed_quota, is_above_quota);
  }
}

TEST(EngineTest, FindsALeak) {
  EXPECT_GT(run_engine(make_settings(10), {.leaks_probes = true}).findings[Promise::kP6].violation_count, 0);
}

TEST(EngineTest, ARunWithoutSamplesBelowItsRateOrWithAnUndecidedCheckIsInvalid) {
  TrafficSettings settings = make_settings(10);
  settings.attacks = {{.packets_per_second = 1e6}};
  const ModelCluster cluster;
  Engine engine(settings, cluster.get_config());
  EXPECT_THAT(engine.finish().invalid_reasons, testing::Contains("the check of P5 had no samples"));

  const TrafficSettings prepared = prepare_settings(settings);
  const FlowSpace flows(prepared);
  Statistics statistics;
  statistics.attack_flow_counts[0] = 940'000;
  statistics.skipped_times = {{3, 300ms}, {20, 300ms}, {24, 300ms}};
  statistics.findings.add_timing_violation(Promise::kP1, /*is_near_stall=*/true, [] { return "late"; });
  const auto reasons = summarize_run(prepared, AttackPlan(prepared, flows), statistics, 1s).invalid_reasons;
  EXPECT_THAT(reasons, testing::Contains(testing::HasSubstr("94.0% of the requested rate of attack phase 1")));
  EXPECT_THAT(reasons, testing::Contains(testing::HasSubstr("in the 5 s from 20 s")));
  EXPECT_THAT(reasons, testing::Contains(testing::HasSubstr("1 checks failed within 1 s of a machine stall")));
}

}  // namespace
}  // namespace seawall::lab
