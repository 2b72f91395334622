// A drained node that is killed can leave no activation quorum. The results of requests must name that cause.

#include <gmock/gmock.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

using testing::HasSubstr;

void drain_and_kill_node(TestCluster& cluster, NodeId id) {
  const RequestResult result = cluster.run_request(
      id, [](Replica& replica, RequestId request, Instant now) { replica.start_drain(request, false, now); });
  EXPECT_EQ(result.outcome, RequestOutcome::kSucceeded);
  cluster.run_request(id, &Replica::finish_drain);
  cluster.kill_node(id);
  cluster.run_for(2s);
}

RequestResult run_edit(TestCluster& cluster, NodeId id) {
  return cluster.run_request(id, [](Replica& replica, RequestId request, Instant now) {
    replica.edit_rules(request, std::make_shared<const Bytes>(1, 1), now);
  });
}

TEST(QuorumMessage, RefusedStopNamesTheRemainingNodes) {
  TestCluster cluster(3, 4);
  cluster.start_all();
  for (const NodeId id : {2, 3}) drain_and_kill_node(cluster, id);
  const RequestResult result =
      cluster.run_request(4, [](Replica& replica, RequestId id, Instant now) { replica.start_stop(id, false, now); });
  EXPECT_EQ(result.outcome, RequestOutcome::kRefused);
  EXPECT_THAT(result.message, HasSubstr("2 of 3 voters and 2 of 4 filters, too few to change the rules"));
}

TEST(QuorumMessage, FailedEditNamesTheStoppedNodes) {
  for (const bool stops_primary : {false, true}) {
    SCOPED_TRACE(stops_primary);
    TestCluster cluster(3, 2);
    cluster.start_all();
    const auto voter = static_cast<NodeId>((cluster.get_primary() + (stops_primary ? 0 : 1)) % 3);
    drain_and_kill_node(cluster, 3);
    drain_and_kill_node(cluster, voter);
    const std::string remedy = "or most filters, to store it; start or reconnect node-" + std::to_string(voter);
    EXPECT_THAT(run_edit(cluster, cluster.get_primary()).message, HasSubstr(remedy + ", node-3, or check"));
    EXPECT_THAT(run_edit(cluster, 4).message, HasSubstr(remedy + ", or check"));
    cluster.start_node(3);
    EXPECT_EQ(run_edit(cluster, 4).outcome, RequestOutcome::kSucceeded);
  }
}

TEST(QuorumMessage, EditThatANewPrimaryCannotAcceptNamesTheMissingNodes) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  drain_and_kill_node(cluster, 3);
  cluster.kill_node(cluster.get_primary());
  cluster.run_for(2s);
  EXPECT_THAT(run_edit(cluster, cluster.get_primary()).message,
              testing::AllOf(HasSubstr("the primary has not accepted"), HasSubstr("may still take effect"),
                             HasSubstr("node-3, or check")));
}

TEST(QuorumMessage, DrainedNodesThatStillRunCountForBothQuorums) {
  TestCluster cluster(3, 3);
  cluster.start_all();
  const auto start_drain = [](Replica& replica, RequestId id, Instant now) { replica.start_drain(id, false, now); };
  for (const NodeId id : {3, 4, 0}) ASSERT_EQ(cluster.run_request(id, start_drain).outcome, RequestOutcome::kSucceeded);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  EXPECT_EQ(run_edit(cluster, 5).outcome, RequestOutcome::kSucceeded);
}

}  // namespace
}  // namespace seawall::replication
