#include <gmock/gmock.h>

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
  /// Ends the process if its stop is granted.
  bool try_stop(NodeId id) {
    if (!request_stop(id)) return false;
    cluster.run_request(id, &Replica::finish_drain);
    cluster.kill_node(id);
    return true;
  }
  RequestResult remove_node(NodeId id) {
    return cluster.run_request(
        0, [id](Replica& replica, RequestId request, Instant now) { replica.remove_node(request, id, now); });
  }
  RequestResult add_filter(NodeId id) {
    const RosterEntry entry = *TestCluster(3, id - 2).options.roster.find_node(id);
    return cluster.run_request(
        0, [&](Replica& replica, RequestId request, Instant now) { replica.put_node(request, entry, now); });
  }
  void restart_with_filters(size_t filter_count) {
    cluster.nodes.clear();
    cluster.options.roster = TestCluster(3, filter_count).options.roster;
    SetUp();
  }
  /// Both quorums then need each of the filters 3 to 5.
  void stop_a_voter_and_two_of_five_filters() {
    restart_with_filters(5);
    for (const NodeId id : {2, 6, 7}) ASSERT_TRUE(try_stop(id));
    ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  }

  /// Voters 0 to 2, filters 3 to 5.
  TestCluster cluster{3, 3};
};

TEST_F(StopQuorumTest, GrantedDrainsKeepTheInsertQuorum) {
  for (const NodeId id : {3, 4, 2}) try_stop(id);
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

TEST_F(StopQuorumTest, UnreportedGrantCountsUntilItsRequestHasTimedOut) {
  ASSERT_TRUE(try_stop(2));
  cluster.run_for(1s);
  const RequestId request = cluster.start_request(3, start_stop);
  cluster.get_node(3).replica.cancel_drain(cluster.now);
  ASSERT_EQ(cluster.wait_for_result(request).message, "the drain was cancelled");
  EXPECT_FALSE(request_stop(4));
  cluster.run_for(7s);
  EXPECT_TRUE(request_stop(4));
}

TEST_F(StopQuorumTest, GrantedStopsKeepTheActivationQuorum) {
  restart_with_filters(2);
  for (const NodeId id : {3, 2}) try_stop(id);
  const RequestResult result = cluster.run_request(0, [](Replica& replica, RequestId id, Instant now) {
    replica.edit_rules(id, std::make_shared<const Bytes>(1, 1), now);
  });
  EXPECT_EQ(result.outcome, RequestOutcome::kSucceeded);
}

TEST_F(StopQuorumTest, StopThatBeginsDuringAFilterRestartKeepsTheInsertQuorum) {
  stop_a_voter_and_two_of_five_filters();
  cluster.kill_node(4);
  try_stop(5);
  cluster.start_node(4);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
}

TEST_F(StopQuorumTest, RefusedStopStaysRefusedWhileAnotherFilterRestarts) {
  stop_a_voter_and_two_of_five_filters();
  ASSERT_FALSE(try_stop(5));
  cluster.kill_node(4);
  EXPECT_FALSE(try_stop(5));
  cluster.start_node(4);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
}

TEST_F(StopQuorumTest, RefusedStopIsGrantedOnceTheQuorumExistsWithoutTheNode) {
  stop_a_voter_and_two_of_five_filters();
  ASSERT_FALSE(try_stop(5));
  cluster.start_node(6);
  cluster.run_for(3s);
  EXPECT_TRUE(try_stop(5));
}

TEST_F(StopQuorumTest, ProcessThatHasNeverBeenCurrentStopsWithoutAQuorum) {
  stop_a_voter_and_two_of_five_filters();
  cluster.kill_node(4);
  cluster.options.max_sessions = 1;  // Below the cluster's, so the node does not load the table.
  cluster.start_node(6);
  cluster.run_for(1s);
  EXPECT_TRUE(request_stop(6));
}

TEST_F(StopQuorumTest, BypassedFilterWithoutATableNeedsAGrant) {
  cluster.nodes.clear();
  cluster.start_node(3).routing.is_bypassed = true;
  cluster.start_node(4);
  cluster.run_for(1s);
  EXPECT_FALSE(request_stop(3));
  EXPECT_TRUE(request_stop(4));
}

TEST_F(StopQuorumTest, RemovalNeedsTheQuorumOfTheRosterWithoutTheNode) {
  const auto start_removal = [](Replica& replica, RequestId id, Instant now) { replica.start_removal(id, false, now); };
  for (const NodeId id : {2, 5}) cluster.kill_node(id);
  cluster.run_for(1s);
  EXPECT_THAT(cluster.run_request(4, start_removal).message, testing::HasSubstr("2 of 3 voters and 1 of 2 filters"));
  ASSERT_EQ(remove_node(5).outcome, RequestOutcome::kSucceeded);
  EXPECT_FALSE(request_stop(4));
  EXPECT_EQ(cluster.run_request(4, start_removal).outcome, RequestOutcome::kSucceeded);
}

TEST_F(StopQuorumTest, AdditionNeedsTheActivationQuorumOfTheLargerRoster) {
  for (const NodeId id : {2, 5}) cluster.kill_node(id);
  cluster.run_for(1s);
  EXPECT_THAT(add_filter(6).message, testing::HasSubstr("2 of 4 filters running, too few to change the rules"));
  ASSERT_EQ(remove_node(5).outcome, RequestOutcome::kSucceeded);
  EXPECT_EQ(add_filter(6).outcome, RequestOutcome::kSucceeded);
}

TEST_F(StopQuorumTest, AdditionNeedsTheInsertQuorumOfTheLargerRoster) {
  restart_with_filters(4);
  for (const NodeId id : {2, 5, 6}) cluster.kill_node(id);
  cluster.run_for(1s);
  EXPECT_THAT(add_filter(7).message, testing::HasSubstr("2 of 5 filters running, too few to establish sessions"));
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
}

TEST_F(StopQuorumTest, DrainedFilterThatTheQuorumNeedsIsNotRemoved) {
  for (const NodeId id : {2, 5}) cluster.kill_node(id);
  cluster.run_for(1s);
  ASSERT_EQ(cluster.run_request(4, start_drain).outcome, RequestOutcome::kSucceeded);
  cluster.run_for(100ms);
  EXPECT_THAT(remove_node(4).message, testing::HasSubstr("too few to change the rules"));
}

}  // namespace
}  // namespace seawall::replication
