#include <gmock/gmock.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kVoter = 2;
constexpr NodeId kFilter = 3;

class RejoinBackoffTest : public testing::Test {
 protected:
  /// `max_sessions` is 1,000.
  void start_cluster(size_t session_count = 980) {
    cluster.start_all();
    ASSERT_EQ(cluster.insert_sessions(500, ProofLevel::kStrong), 500);
    ASSERT_EQ(cluster.insert_sessions(session_count - 500, ProofLevel::kStrong), session_count - 500);
  }
  bool wait_until_ready(NodeId id, Duration timeout = 2s) {
    return cluster.run_until([&] { return cluster.get_node(id).get_status().health == Health::kReady; }, timeout);
  }
  void crash_twice(NodeId id) {
    cluster.start_node(id);
    ASSERT_TRUE(wait_until_ready(id));
    cluster.start_node(id);
  }

  TestCluster cluster{3, 3};
};

TEST_F(RejoinBackoffTest, CrashLoopLetsANearlyFullTableExpire) {
  start_cluster();
  cluster.run_for(3s);  // The sessions become due for expiry just after the first hold.
  cluster.start_node(kFilter);
  ASSERT_TRUE(wait_until_ready(kFilter, 5s));
  for (int crash_index = 0; crash_index < 6; ++crash_index) {
    cluster.start_node(kFilter);
    cluster.run_for(4s);
  }
  EXPECT_LT(cluster.get_node(4).get_status().counts.total, 900);
}

TEST_F(RejoinBackoffTest, NodeThatStaysUpAfterTwoLossesJoinsLongBeforeTheHoldEnds) {
  start_cluster();
  crash_twice(kFilter);
  const TestNode& filter = cluster.get_node(kFilter);
  cluster.run_for(4s);
  EXPECT_THAT(filter.get_status().unready_reason, testing::HasSubstr("probation"));
  EXPECT_EQ(filter.get_status().health, Health::kDegraded);
  cluster.run_for(2s);
  EXPECT_EQ(filter.get_status().health, Health::kReady);
  EXPECT_GT(filter.get_status().hold_remaining, 4s);
}

TEST_F(RejoinBackoffTest, DoublesAndEndsWithTheHold) {
  start_cluster();
  crash_twice(kVoter);
  // The third backoff would last 20 s, but the hold ends after 12.7 s.
  for (const Duration duration : {5s, 10s, 12s}) {
    EXPECT_FALSE(wait_until_ready(kVoter, duration));
    ASSERT_TRUE(wait_until_ready(kVoter));
    cluster.start_node(kVoter);
  }
}

TEST_F(RejoinBackoffTest, DoesNotApplyBelow95Percent) {
  start_cluster(949);
  crash_twice(kFilter);
  EXPECT_TRUE(wait_until_ready(kFilter));
}

TEST_F(RejoinBackoffTest, DoesNotApplyAfterAPauseOrAGracefulStop) {
  cluster.limits.timeouts.fill(60s);
  start_cluster();
  crash_twice(kFilter);
  ASSERT_TRUE(wait_until_ready(kFilter, 6s));
  auto paused = cluster.nodes.extract(kFilter);
  cluster.run_for(4s);
  cluster.nodes.insert(std::move(paused));
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.are_all_ready());
  ASSERT_EQ(cluster.run_request(kFilter, &Replica::finish_drain).outcome, RequestOutcome::kSucceeded);
  cluster.start_node(kFilter);
  EXPECT_TRUE(wait_until_ready(kFilter));
}

TEST_F(RejoinBackoffTest, EndsWhenFewerThanHalfOfTheRoleAreReady) {
  for (const auto& [waiting, failing] : {std::pair<NodeId, NodeId>{kFilter, 4}, {kVoter, 0}, {kVoter, 1}}) {
    start_cluster();
    crash_twice(waiting);
    ASSERT_FALSE(wait_until_ready(waiting));
    cluster.kill_node(failing);
    EXPECT_TRUE(wait_until_ready(waiting, 600ms)) << cluster.get_node(waiting).get_status().unready_reason;
    cluster.nodes.clear();
  }
}

TEST_F(RejoinBackoffTest, EndsAtAVoterWhenTooFewFiltersCouldReadmitIt) {
  start_cluster();
  crash_twice(kVoter);
  ASSERT_FALSE(wait_until_ready(kVoter));
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong, 1), 1);
  for (const NodeId filter : {3, 4}) cluster.kill_node(filter);
  EXPECT_TRUE(wait_until_ready(kVoter, 500ms));
}

TEST_F(RejoinBackoffTest, EndsWhileARouterWithoutBfdRestartsTheHold) {
  start_cluster();
  for (const NodeId filter : {4, 5}) cluster.get_node(filter).routing.listed_routers = 0b11;
  crash_twice(kFilter);
  EXPECT_TRUE(wait_until_ready(kFilter));
}

}  // namespace
}  // namespace seawall::replication
