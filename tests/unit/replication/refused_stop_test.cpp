#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

/// A voter and two filters are stopped, so the insert quorum needs filter 5, whose stop has been refused.
class RefusedStopTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.limits.timeouts.fill(10s);
    cluster.start_all();
    cluster.run_for(1s);
    for (const NodeId node : {2, 6, 7}) ASSERT_TRUE(try_stop(node));
    ASSERT_FALSE(try_stop(5));
    ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  }
  RequestOutcome request_stop(NodeId node) {
    const auto start_stop = [](Replica& replica, RequestId id, Instant now) { replica.start_stop(id, false, now); };
    return cluster.run_request(node, start_stop).outcome;
  }
  bool try_stop(NodeId node) {
    if (request_stop(node) != RequestOutcome::kSucceeded) return false;
    cluster.run_request(node, &Replica::finish_drain);
    cluster.kill_node(node);
    return true;
  }

  TestCluster cluster{3, 5};  // Voters 0 to 2, filters 3 to 7.
};

TEST_F(RefusedStopTest, RefusedStopStaysRefusedWhileAnotherFilterRestarts) {
  cluster.kill_node(4);
  try_stop(5);
  cluster.start_node(4);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
}

TEST_F(RefusedStopTest, StaysRefusedWithoutAPrimary) {
  cluster.kill_node(cluster.get_primary());
  EXPECT_EQ(request_stop(5), RequestOutcome::kRefused);  // After kUnavailable, the host would decide by itself.
}

TEST_F(RefusedStopTest, IsGrantedOnceTheInsertQuorumExistsWithoutTheNode) {
  cluster.start_node(6);
  cluster.run_for(3s);
  EXPECT_TRUE(try_stop(5));
}

TEST_F(RefusedStopTest, NewStopIsGrantedIfTheInsertQuorumIsAlreadyLost) {
  cluster.get_node(5).replica.cancel_drain(cluster.now);
  cluster.kill_node(4);
  EXPECT_TRUE(try_stop(5));
}

}  // namespace
}  // namespace seawall::replication
