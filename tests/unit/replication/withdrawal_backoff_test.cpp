#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kFilter = 3;
constexpr size_t kFilterCount = 4;

/// A router follows each node's lease, and a node has its entry of `backlog_ages` while that router uses it.
class WithdrawalBackoffTest : public testing::Test {
 protected:
  WithdrawalBackoffTest() {
    cluster.start_all();
    run_for(1s);
  }

  bool is_ready(NodeId id) { return cluster.get_node(id).lease.get_health(cluster.now) == Health::kReady; }

  void run_step() {
    size_t ready_count = 0;
    for (const auto& [id, node] : cluster.nodes) {
      node->routing = disconnected_nodes.test(id) ? kUnrouted : routing;
      if (!is_ready(id)) node->routing.ready_routers = 0;
      node->replica.set_backlog_age(is_ready(id) ? backlog_ages[id] : 0ms, cluster.now);
      ready_count += id >= kFilter && is_ready(id) ? 1 : 0;
    }
    ready_filter_count_min = std::min(ready_filter_count_min, ready_count);
    cluster.run_for(1ms);
  }
  void run_for(Duration duration) {
    for (const Instant end = cluster.now + duration; cluster.now < end;) run_step();
  }
  Duration measure_time_until(NodeId id, bool is_ready_expected) {
    const Instant start = cluster.now;
    while (is_ready(id) != is_ready_expected && cluster.now < start + 40s) run_step();
    return cluster.now - start;
  }
  /// Ends the BFD sessions of `nodes` for 70 ms, and returns how much later the first of them is ready.
  Duration interrupt_router_link(std::initializer_list<NodeId> nodes) {
    run_for(200ms);
    for (const NodeId id : nodes) disconnected_nodes.set(id);
    run_for(70ms);
    disconnected_nodes.reset();
    return measure_time_until(*nodes.begin(), true);
  }

  TestCluster cluster{3, kFilterCount};
  std::map<NodeId, Duration> backlog_ages;
  Routing routing = kRouted;
  NodeSet disconnected_nodes;
  size_t ready_filter_count_min = kFilterCount;
};

TEST_F(WithdrawalBackoffTest, SlowFilterWithdrawsAndItsBackoffDoublesUpToTheLimit) {
  backlog_ages[kFilter] = 100ms;
  for (const Duration expected : {500ms, 1000ms, 2000ms, 4000ms, 8000ms, 16000ms, 32000ms, 32000ms}) {
    EXPECT_LE(measure_time_until(kFilter, false), 45ms);
    EXPECT_EQ(cluster.get_node(kFilter).lease.get_health(cluster.now), Health::kDegraded);
    EXPECT_TRUE(cluster.get_node(kFilter).get_status().unready_reason.starts_with("could not keep up"));
    EXPECT_NEAR(measure_time_until(kFilter, true) / 1ms, expected / 1ms, 5);
  }
  backlog_ages.clear();
  run_for(11s);
  backlog_ages[kFilter] = 100ms;
  measure_time_until(kFilter, false);
  EXPECT_NEAR(measure_time_until(kFilter, true) / 1ms, 500, 5);
}

TEST_F(WithdrawalBackoffTest, SlowFilterStaysOutUntilItsQueueHasDrained) {
  backlog_ages[kFilter] = 100ms;
  measure_time_until(kFilter, false);
  // A starved worker reports less often than the replication thread evaluates.
  for (Duration age = 100ms; age < 1s; age += 50ms) {
    cluster.get_node(kFilter).replica.set_backlog_age(age, cluster.now);
    run_for(50ms);
    ASSERT_FALSE(is_ready(kFilter)) << age / 1ms;
  }
  EXPECT_LE(measure_time_until(kFilter, true), 120ms);
}

TEST_F(WithdrawalBackoffTest, FilterThatKeepsUpBySheddingStaysInUse) {
  backlog_ages[kFilter] = 99ms;
  run_for(2s);
  EXPECT_EQ(ready_filter_count_min, kFilterCount);
}

TEST_F(WithdrawalBackoffTest, NoFilterWithdrawsWhenAllAreOverloaded) {
  for (NodeId id = kFilter; id < kFilter + kFilterCount; ++id) {
    backlog_ages[id] = 100ms;
    run_for(3ms);
  }
  run_for(2s);
  EXPECT_EQ(ready_filter_count_min, kFilterCount);
}

TEST_F(WithdrawalBackoffTest, OverloadThatMovesToTheNextFilterCausesNoCascade) {
  for (NodeId id = kFilter; id < kFilter + kFilterCount; ++id) {
    backlog_ages[id] = 100ms;
    run_for(100ms);
  }
  run_for(2s);
  EXPECT_EQ(ready_filter_count_min, kFilterCount - 1);
}

TEST_F(WithdrawalBackoffTest, SlowFilterReturnsWhenAnotherFails) {
  backlog_ages[kFilter] = 100ms;
  measure_time_until(kFilter, false);
  cluster.kill_node(kFilter + 1);
  cluster.kill_node(kFilter + 2);
  EXPECT_LE(measure_time_until(kFilter, true), 150ms);
  EXPECT_EQ(measure_time_until(kFilter, false), 40s);
}

TEST_F(WithdrawalBackoffTest, FlappingNodeOfEitherRoleWaitsFromItsSecondWithdrawal) {
  for (const NodeId id : {kFilter, NodeId{2}}) {
    EXPECT_EQ(interrupt_router_link({id}), 0ms);
    for (const Duration expected : {500ms, 1000ms, 2000ms}) {
      EXPECT_NEAR((70ms + interrupt_router_link({id})) / 1ms, expected / 1ms, 5);
    }
  }
}

// A known issue of the README: BFD is up again before the replication thread learns of the withdrawal.
TEST_F(WithdrawalBackoffTest, FilterThatStallsRepeatedlyWaits) {
  for (int stall_index = 0; stall_index < 3; ++stall_index) {
    measure_time_until(kFilter, true);
    run_for(500ms);
    auto paused = cluster.nodes.extract(kFilter);
    cluster.run_for(200ms);
    cluster.nodes.insert(std::move(paused));
    cluster.run_for(50ms);
  }
  const Duration backoff = measure_time_until(kFilter, true);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(backoff, 500ms), "backoff");
}

TEST_F(WithdrawalBackoffTest, RuleChangesDoNotProlongABackoff) {
  backlog_ages[kFilter] = 100ms;
  measure_time_until(kFilter, false);
  backlog_ages.clear();
  for (uint8_t edit = 1; edit <= 3; ++edit) {
    cluster.start_request(0, [edit](Replica& replica, RequestId id, Instant now) {
      replica.edit_rules(id, std::make_shared<const Bytes>(1, edit), now);
    });
    run_for(200ms);
  }
  EXPECT_EQ(cluster.get_node(kFilter).running_rules.id.version, 4);
  EXPECT_TRUE(is_ready(kFilter));
}

TEST_F(WithdrawalBackoffTest, FailureThatAllFiltersShareHoldsNone) {
  for (int count = 0; count < 4; ++count) {
    interrupt_router_link({3, 4, 5, 6});
    EXPECT_TRUE(cluster.are_all_ready());
  }
}

TEST_F(WithdrawalBackoffTest, StarvedTrackerGivesUpItsMirrorAndItsFlows) {
  constexpr NodeId kTracker = 2;
  backlog_ages[kTracker] = 200ms;
  run_for(1s);
  ASSERT_TRUE(is_ready(kTracker));
  backlog_ages[kTracker] = 300ms;
  EXPECT_LE(measure_time_until(kTracker, false), 45ms);
  run_for(100ms);
  EXPECT_EQ(cluster.get_node(0).lease.usable_trackers, NodeSet().set(0).set(1));
  EXPECT_NEAR(measure_time_until(kTracker, true) / 1ms, 400, 5);
}

TEST_F(WithdrawalBackoffTest, NoTrackerWithdrawsWhenAnotherHasABacklogToo) {
  backlog_ages = {{1, 30ms}, {2, 2s}};
  EXPECT_EQ(measure_time_until(2, false), 40s);
}

TEST_F(WithdrawalBackoffTest, TrackerKeepsAMirrorThatNoOtherWouldReceive) {
  routing.fixed_mirror_trackers = NodeSet().set(2);
  backlog_ages[2] = 2s;
  EXPECT_EQ(measure_time_until(2, false), 40s);
}

}  // namespace
}  // namespace seawall::replication
