#include <gtest/gtest.h>

#include "replication/model/timing.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kFilter = 3;

class HoldTest : public testing::Test {
 protected:
  void start_cluster(std::chrono::seconds timeout) {
    cluster.limits.timeouts.fill(timeout);
    cluster.start_all();
    cluster.run_for(1s);
    cluster.options.stored_rules = cluster.get_node(0).running_rules;
    expiry_bound = 2 * timeout + 2s;
    backup = (cluster.get_primary() + 1) % 3;
  }
  bool wait_for_expiry() {
    return cluster.run_until([this] { return cluster.get_node(5).table.get_counts().total == 0; }, expiry_bound);
  }

  /// Voters 0 to 2, filters 3 to 5.
  TestCluster cluster{3, 3};
  Duration expiry_bound{};
  NodeId backup = 0;
};

TEST_F(HoldTest, ShortTimeoutExpiresOnTimeAfterACrash) {
  for (const std::chrono::seconds timeout : {1s, 2s, 3s}) {
    start_cluster(timeout);
    ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
    cluster.kill_node(kFilter);
    const Instant crash_time = cluster.now;
    EXPECT_TRUE(wait_for_expiry()) << timeout.count();
    EXPECT_GT(cluster.now, crash_time + timeout + kMemberLease);
    cluster.nodes.clear();
  }
}

TEST_F(HoldTest, StopJustAfterTheReturnOfTheOnlyOtherFilterStartsNoHold) {
  cluster.options.roster = TestCluster(3, 2).options.roster;
  const Routing routed{.listed_routers = 1, .ready_routers = 1, .usable_routers = 1, .may_have_stale_session = false};
  const auto drain = [](Replica& replica, RequestId request, Instant now) { replica.start_drain(request, false, now); };
  for (Duration offset{}; offset < kLocalTickDuration; offset += 50ms) {
    start_cluster(3s);
    for (const auto& [id, node] : cluster.nodes) node->routing = id == 4 ? Routing{.listed_routers = 1} : routed;
    cluster.run_for(1s + offset);
    cluster.get_node(4).routing = routed;
    ASSERT_EQ(cluster.run_request(kFilter, drain).outcome, RequestOutcome::kSucceeded);
    cluster.run_for(250ms);
    ASSERT_EQ(cluster.run_request(kFilter, &Replica::finish_drain).outcome, RequestOutcome::kSucceeded);
    cluster.kill_node(kFilter);
    cluster.run_for(1s);
    EXPECT_EQ(cluster.get_node(0).get_status().hold_remaining, Duration{}) << offset.count();
    cluster.nodes.clear();
  }
}

/// No node has a session with the second router, which may therefore use a node that the others cannot reach.
class SilentRouterTest : public HoldTest {
 protected:
  static constexpr NodeId kTracker = 6;
  static constexpr NodeId kOtherTracker = 7;

  void SetUp() override {
    cluster.options.roster = TestCluster(3, 5).options.roster;
    for (const NodeId id : {kTracker, kOtherTracker}) {
      cluster.options.roster.nodes.at(id).kind = NodeKind::kNonVotingTracker;
    }
    start_cluster(4s);
    for (const auto& [id, node] : cluster.nodes) node->routing.listed_routers = 0b11;
    ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  }
  void leave_membership(NodeId id) {
    ASSERT_EQ(cluster.run_request(id, &Replica::finish_drain).outcome, RequestOutcome::kSucceeded);
  }
  void stop_node(NodeId id) {
    leave_membership(id);
    cluster.kill_node(id);
  }
  TestNode& start_node(NodeId id) {
    TestNode& node = cluster.start_node(id);
    node.routing.listed_routers = 0b11;
    return node;
  }
  void cut_off_tracker(std::optional<NodeId> reachable_node = std::nullopt) {
    for (const NodeId peer : {0, 1, 2, 3, 4, 5, 7}) {
      if (peer != reachable_node) cluster.cut_link(kTracker, peer);
    }
  }
  /// Restarts kTracker beside `backup` alone, and then cuts it off from that too.
  void return_through_backup() {
    cut_off_tracker(backup);
    const TestNode& tracker = start_node(kTracker);
    ASSERT_TRUE(cluster.run_until([&] { return tracker.lease.is_serving; }));
    cut_off_tracker();
  }
  void cut_off_filter(std::optional<NodeId> reachable_node = std::nullopt) {
    for (const auto& [peer, node] : cluster.nodes) {
      if (peer != reachable_node) cluster.cut_link(kFilter, peer);
    }
  }
  void return_filter_through_backup() {
    cut_off_filter(backup);
    const TestNode& filter = start_node(kFilter);
    ASSERT_TRUE(cluster.run_until([&] { return filter.lease.is_serving; }));
    cut_off_filter();
  }
  void expect_lasting_hold() {
    expiry_bound *= 3;
    EXPECT_FALSE(wait_for_expiry());
  }
};

/// A local bypass lets a filter serve without any node's reply, so the members cannot tell it from a stopped one.
TEST_F(SilentRouterTest, FilterThatRestartsWhileCutOffHoldsExpiry) {
  stop_node(kFilter);
  cut_off_filter();
  start_node(kFilter);
  expect_lasting_hold();
}

TEST_F(SilentRouterTest, FilterThatCancelsItsDrainWhileCutOffHoldsExpiry) {
  leave_membership(kFilter);
  cut_off_filter();
  cluster.get_node(kFilter).replica.cancel_drain(cluster.now);
  expect_lasting_hold();
}

TEST_F(SilentRouterTest, HoldOutlastsAStopOfTheOnlyWitnessOfAFilter) {
  stop_node(kFilter);
  return_filter_through_backup();
  stop_node(backup);
  expect_lasting_hold();
}

TEST_F(SilentRouterTest, HoldOutlastsACrashOfTheOnlyWitnessOfAFilter) {
  stop_node(kFilter);
  return_filter_through_backup();
  start_node(backup);
  expect_lasting_hold();
}

/// A limit of docs/promises.md: the members see the same as in FilterThatRestartsWhileCutOffHoldsExpiry.
TEST_F(SilentRouterTest, StoppedFilterHoldsExpiryUntilItReturns) {
  stop_node(kFilter);
  expect_lasting_hold();
  start_node(kFilter);
  EXPECT_TRUE(wait_for_expiry());
}

/// A router without BFD looks like one that is off, and keeps sending copies to a stopped tracker.
TEST_F(SilentRouterTest, StoppedTrackerHoldsExpiryUntilItReturns) {
  stop_node(kTracker);
  expect_lasting_hold();
  start_node(kTracker);
  EXPECT_TRUE(wait_for_expiry());
}

TEST_F(SilentRouterTest, SessionsExpireWithStoppedTrackersOnceTheRouterHasBfd) {
  for (const NodeId id : {kTracker, cluster.get_primary(), kOtherTracker}) stop_node(id);
  for (const auto& [id, node] : cluster.nodes) node->routing.ready_routers = node->routing.usable_routers = 0b11;
  EXPECT_TRUE(wait_for_expiry());
}

TEST_F(SilentRouterTest, TrackerThatReturnedThroughOneTrackerHoldsExpiryUntilItJoins) {
  stop_node(kTracker);
  return_through_backup();
  expect_lasting_hold();
  cluster.cut_links.clear();
  ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
  EXPECT_TRUE(wait_for_expiry());
}

TEST_F(SilentRouterTest, HoldOutlastsAStopOfTheOnlyWitnessOfAReturn) {
  stop_node(kTracker);
  return_through_backup();
  stop_node(backup);
  expect_lasting_hold();
}

TEST_F(SilentRouterTest, HoldOutlastsACrashOfTheOnlyWitnessOfAReturn) {
  stop_node(kTracker);
  return_through_backup();
  start_node(backup);
  expect_lasting_hold();
}

TEST_F(SilentRouterTest, TrackerThatReturnsThroughATrackerThatHasLeftHoldsExpiry) {
  stop_node(kTracker);
  leave_membership(backup);
  for (const NodeId peer : {0, 1, 2, 3, 4, 5, 7}) {
    if (peer != backup) cluster.cut_link(backup, peer);
  }
  cut_off_tracker(backup);
  start_node(kTracker);
  expect_lasting_hold();
}

TEST_F(SilentRouterTest, TrackerThatHasLeftResumesOnlyWithAWitness) {
  leave_membership(kTracker);
  cut_off_tracker();
  TestNode& tracker = cluster.get_node(kTracker);
  tracker.replica.cancel_drain(cluster.now);
  EXPECT_FALSE(cluster.run_until([&] { return tracker.lease.is_serving; }, 1s));
  cluster.cut_links.clear();
  cut_off_tracker(backup);
  ASSERT_TRUE(cluster.run_until([&] { return tracker.lease.is_serving; }, 1s));
  cut_off_tracker();
  expect_lasting_hold();
}

}  // namespace
}  // namespace seawall::replication
