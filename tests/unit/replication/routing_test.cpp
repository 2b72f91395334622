#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

class RoutingTest : public testing::Test {
 protected:
  RoutingTest() { cluster.start_all(); }

  /// Confirms `flow_count` flows every 50 ms, while only the `mirrored` trackers receive packets.
  void run_mirror(Duration duration, std::initializer_list<NodeId> mirrored, size_t flow_count = 2) {
    for (const Instant end = cluster.now + duration; cluster.now < end;) {
      for (const NodeId id : mirrored) cluster.get_node(id).replica.set_last_packet_time(cluster.now);
      cluster.insert_sessions(flow_count, ProofLevel::kStrong);
    }
  }
  bool is_withdrawn(NodeId id) { return cluster.get_node(id).lease.is_mirror_silent; }

  TestCluster cluster{3, 2};
};

TEST_F(RoutingTest, RestartedFilterIsNotDegradedWhileARouterHasItsPredecessor) {
  for (const NodeId voter : {0, 1}) cluster.kill_node(voter);
  cluster.start_node(4).routing = {.listed_routers = 1, .may_have_stale_session = true};
  cluster.run_for(900ms);
  EXPECT_EQ(cluster.get_node(4).get_status().health, Health::kDown);
  cluster.get_node(4).routing = kUnrouted;
  EXPECT_TRUE(cluster.run_until([this] { return cluster.get_node(4).get_status().health == Health::kDegraded; }));
}

TEST_F(RoutingTest, SilentTrackersStayReadyOnlyWhileAnotherHasAnUnspreadMirror) {
  for (int second = 0; second < 5; ++second) {
    cluster.get_node(1).replica.set_last_unspread_copy_time(cluster.now);
    run_mirror(1s, {1});
    ASSERT_FALSE(is_withdrawn(0) || is_withdrawn(2));
  }
  run_mirror(4s, {1});
  EXPECT_TRUE(is_withdrawn(0) && is_withdrawn(2));
}

TEST_F(RoutingTest, TrackerWithADeadMirrorLinkWithdrawsAndKeepsVoting) {
  run_mirror(1s, {0, 1, 2});
  run_mirror(1500ms, {0, 1});
  EXPECT_TRUE(is_withdrawn(2));
  EXPECT_FALSE(is_withdrawn(0) || is_withdrawn(1) || is_withdrawn(3));
  cluster.kill_node(1);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
}

TEST_F(RoutingTest, WithdrawnTrackerOffersItselfAgainAfterADoublingBackoff) {
  run_mirror(2s, {0, 1});
  for (const Duration backoff : {30s, 60s}) {
    ASSERT_TRUE(is_withdrawn(2));
    EXPECT_FALSE(cluster.run_until([this] { return !is_withdrawn(2); }, backoff - 2s));
    EXPECT_TRUE(cluster.run_until([this] { return !is_withdrawn(2); }, 2s));
    run_mirror(2s, {0, 1});
  }
  run_mirror(50ms, {2});
  EXPECT_FALSE(is_withdrawn(2));
}

TEST_F(RoutingTest, BurstOfJoinsBeforeASilenceWithdrawsNoTracker) {
  cluster.run_for(1s);
  run_mirror(1ms, {0, 1, 2}, 100);
  cluster.run_for(3s);
  EXPECT_FALSE(is_withdrawn(0) || is_withdrawn(1) || is_withdrawn(2));
}

TEST_F(RoutingTest, JoinsDuringAPauseOfATrackerAreNoEvidence) {
  constexpr NodeId kPaused = 2;
  run_mirror(2s, {0, 1, kPaused});
  for (uint32_t step = 0; step < 1000; ++step) {  // The messages for the paused tracker wait in its queue.
    cluster.now += 1ms;
    const SessionEntry entry{{.remote = Address::from_ipv4(1'000'000 + step), .server = Address::from_ipv4(2)},
                             {.proof = ProofLevel::kStrong}};
    for (const NodeId id : {0, 1}) cluster.get_node(id).replica.set_last_packet_time(cluster.now);
    cluster.get_node(0).replica.submit_inserts({&entry, 1}, InsertKind::kConfirmed, cluster.now);
    for (const NodeId id : {0, 1, 3, 4}) cluster.get_node(id).run_step(cluster.now);
  }
  cluster.run_for(2s);
  EXPECT_FALSE(is_withdrawn(kPaused));
}

TEST_F(RoutingTest, OneFlowThatIsConfirmedRepeatedlyIsNoEvidence) {
  const SessionEntry entry{{.remote = Address::from_ipv4(1), .server = Address::from_ipv4(2)},
                           {.proof = ProofLevel::kWeak}};
  for (int count = 0; count < 100; ++count) {
    cluster.get_node(0).replica.submit_inserts({&entry, 1}, InsertKind::kConfirmed, cluster.now);
    run_mirror(1ms, {0}, 0);
  }
  EXPECT_FALSE(is_withdrawn(1) || is_withdrawn(2));
}

TEST_F(RoutingTest, SilenceWithoutNewFlowsIsNoEvidence) {
  run_mirror(10s, {0}, 0);
  EXPECT_FALSE(is_withdrawn(2));
}

}  // namespace
}  // namespace seawall::replication
