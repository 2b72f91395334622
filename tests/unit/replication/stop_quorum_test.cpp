#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

void start_drain(Replica& replica, RequestId id, Instant now) { replica.start_drain(id, false, now); }
void start_stop(Replica& replica, RequestId id, Instant now) { replica.start_stop(id, false, now); }

class StopQuorumTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.limits.timeouts.fill(10s);
    cluster.start_all();
    cluster.run_for(1s);
  }
  bool request_stop(NodeId id) { return cluster.run_request(id, start_stop).outcome == RequestOutcome::kSucceeded; }

  /// Voters 0 to 2, filters 3 to 5.
  TestCluster cluster{3, 3};
};

TEST_F(StopQuorumTest, GrantedDrainsKeepTheInsertQuorum) {
  for (const NodeId id : {3, 4, 2}) {
    if (!request_stop(id)) continue;
    cluster.run_request(id, &Replica::finish_drain);
    cluster.kill_node(id);
  }
  cluster.run_for(1s);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  ASSERT_EQ(cluster.nodes.size(), 4);
  cluster.start_node(3);
  EXPECT_TRUE(request_stop(2));
}

TEST_F(StopQuorumTest, TwoOfThreeConcurrentStopsOfDrainedNodesAreGranted) {
  for (const NodeId id : {3, 4, 2}) ASSERT_EQ(cluster.run_request(id, start_drain).outcome, RequestOutcome::kSucceeded);
  cluster.run_for(1s);
  std::vector<RequestId> requests;
  for (const NodeId id : {3, 4, 2}) requests.push_back(cluster.start_request(id, start_stop));
  const auto is_granted = [&](RequestId id) {
    return cluster.wait_for_result(id).outcome == RequestOutcome::kSucceeded;
  };
  EXPECT_EQ(std::ranges::count_if(requests, is_granted), 2);
}

TEST_F(StopQuorumTest, GrantedStopCountsAtTheNextPrimaryUntilItIsCancelled) {
  ASSERT_TRUE(request_stop(3));
  ASSERT_TRUE(request_stop(cluster.get_primary()));
  EXPECT_THAT(cluster.run_request(4, start_stop).message,
              testing::HasSubstr("2 of 3 voters and 1 of 3 filters, too few"));
  cluster.get_node(3).replica.cancel_drain(cluster.now);
  EXPECT_TRUE(request_stop(4));
}

/// A known issue of the README.
TEST_F(StopQuorumTest, GrantedStopsKeepTheActivationQuorum) {
  cluster.nodes.clear();
  cluster.options.roster = TestCluster(3, 2).options.roster;
  cluster.start_all();
  for (const NodeId id : {3, 2}) {
    if (!request_stop(id)) continue;
    cluster.run_request(id, &Replica::finish_drain);
    cluster.kill_node(id);
  }
  const RequestResult result = cluster.run_request(0, [](Replica& replica, RequestId id, Instant now) {
    replica.edit_rules(id, std::make_shared<const Bytes>(1, 1), now);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.outcome, RequestOutcome::kSucceeded), "result.outcome");
}

}  // namespace
}  // namespace seawall::replication
