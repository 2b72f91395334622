#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

RequestId start_edit(TestCluster& cluster, NodeId node, uint8_t value) {
  return cluster.start_request(node, [value](Replica& replica, RequestId request, Instant now) {
    replica.edit_rules(request, std::make_shared<const Bytes>(1, value), now);
  });
}

RequestOutcome run_edit(TestCluster& cluster, NodeId node, uint8_t value) {
  return cluster.wait_for_result(start_edit(cluster, node, value)).outcome;
}

/// Edit 1 times out while its content is delayed by `stall_duration`, and edit 2 follows. Returns the last applied one.
int find_last_applied_edit(Duration stall_duration) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  cluster.get_node(3).bulk_resume_time = cluster.now + stall_duration;
  EXPECT_EQ(run_edit(cluster, 3, 1), RequestOutcome::kUnavailable);
  EXPECT_EQ(run_edit(cluster, 4, 2), RequestOutcome::kSucceeded);
  cluster.run_for(3s);
  return cluster.get_node(4).running_rules.content->back();
}

TEST(EditOrder, TimedOutEditDoesNotFollowTheNextSuccessfulOne) {
  EXPECT_EQ(find_last_applied_edit(26s), 2);
  EXPECT_EQ(find_last_applied_edit(25'050ms), 2);
  const int last_edit = find_last_applied_edit(25'200ms);  // A request times out after 25 s.
  EXPECT_EQ(last_edit, 2);
}

TEST(EditOrder, DelayedCopiesOfTheRequestReviveNoTimedOutEdit) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  TestNode& source = cluster.get_node(3);
  source.bulk_resume_time = cluster.now + 25'500ms;
  const RequestId first = start_edit(cluster, 3, 1);
  cluster.run_for(24'200ms);
  source.send_delay = 1200ms;
  EXPECT_EQ(cluster.wait_for_result(first).outcome, RequestOutcome::kUnavailable);
  EXPECT_EQ(run_edit(cluster, 4, 2), RequestOutcome::kSucceeded);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_node(4).running_rules.content->back(), 2);
}

TEST(EditOrder, PrimaryOfAnUnwitnessedViewDiscardsNoBatch) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  cluster.kill_node(cluster.get_primary());
  for (const NodeId voter : {0, 1, 2}) {
    for (const NodeId filter : {3, 4}) cluster.cut_link(voter, filter);
  }
  cluster.run_for(1s);
  const NodeId primary = cluster.get_primary();
  const RequestId request = start_edit(cluster, primary, 1);
  cluster.run_for(300ms);
  cluster.cut_links.clear();
  EXPECT_EQ(cluster.wait_for_result(request).outcome, RequestOutcome::kSucceeded);
  EXPECT_EQ(cluster.get_node(primary).edit_batch_count, 1);
}

TEST(EditOrder, FrequentBatchesDoNotStarveADistantSource) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  cluster.get_node(3).send_delay = 30ms;
  const RequestId distant = start_edit(cluster, 3, 1);
  for (int step = 0; step < 500; ++step, cluster.run_for(2ms)) start_edit(cluster, cluster.get_primary(), 0);
  ASSERT_TRUE(cluster.results.contains(distant));
  EXPECT_EQ(cluster.results.at(distant).outcome, RequestOutcome::kSucceeded);
}

}  // namespace
}  // namespace seawall::replication
