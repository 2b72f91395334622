#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

class RemovalTest : public testing::Test {
 protected:
  RemovalTest() { cluster.start_all(); }

  void remove_paused_node(NodeId id) {
    auto paused = cluster.nodes.extract(id);
    cluster.run_for(1s);
    const auto remove = [id](Replica& replica, RequestId request, Instant now) {
      replica.remove_node(request, id, now);
    };
    EXPECT_EQ(cluster.run_request(0, remove).outcome, RequestOutcome::kSucceeded);
    cluster.run_for(100ms);
    cluster.nodes.insert(std::move(paused));
  }
  void put_node(const RosterEntry& node) {
    const auto put = [&](Replica& replica, RequestId request, Instant now) { replica.put_node(request, node, now); };
    EXPECT_EQ(cluster.run_request(0, put).outcome, RequestOutcome::kSucceeded);
  }
  void expect_removed(NodeId id) {
    cluster.run_for(2s);
    const Status status = cluster.get_node(id).get_status();
    EXPECT_EQ(status.health, Health::kDown);
    EXPECT_THAT(status.unready_reason, testing::HasSubstr("removed from the cluster"));
  }

  /// Voters 0 to 2, filters 3 to 5.
  TestCluster cluster{3, 3};
};

TEST_F(RemovalTest, NodeThatWasRemovedWhilePausedIsDownUntilItIsAddedAgain) {
  remove_paused_node(5);
  expect_removed(5);
  put_node(cluster.options.roster.nodes[5]);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
}

TEST_F(RemovalTest, RemovedProcessDoesNotJoinAsTheNodeThatReusesItsId) {
  remove_paused_node(5);
  put_node({5, NodeKind::kNonVotingTracker, "another"});
  expect_removed(5);
  EXPECT_FALSE(cluster.get_node(0).get_status().nodes.back().is_member);
}

TEST_F(RemovalTest, VoterThatStartsAsANonVotingTrackerStaysDown) {
  cluster.options.roster.nodes[2].kind = NodeKind::kNonVotingTracker;
  cluster.start_node(2);
  expect_removed(2);
}

TEST_F(RemovalTest, VoterThatTheQuorumNeedsKeepsItsAddress) {
  cluster.nodes.erase(2);
  cluster.run_for(1s);
  RosterEntry voter = cluster.options.roster.nodes[1];
  voter.descriptor = R"({"peer_address": "192.0.2.9:1"})";
  const auto put = [&](Replica& replica, RequestId request, Instant now) { replica.put_node(request, voter, now); };
  EXPECT_EQ(cluster.run_request(0, put).outcome, RequestOutcome::kRefused);
  EXPECT_EQ(cluster.run_request(voter.id, put).outcome, RequestOutcome::kSucceeded);
}

}  // namespace
}  // namespace seawall::replication
