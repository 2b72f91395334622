#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

void cut_links_between(TestCluster& cluster, const std::vector<NodeId>& first, const std::vector<NodeId>& second) {
  for (const NodeId source : first) {
    for (const NodeId target : second) cluster.cut_link(source, target);
  }
}

bool wait_until_ready(TestCluster& cluster, NodeId node, Duration timeout) {
  return cluster.run_until([&] { return cluster.get_node(node).get_status().health == Health::kReady; }, timeout);
}

TEST(RecoverySource, PrimaryWithAnUnacknowledgedRosterChangeAwaitsTheThirdVoter) {
  TestCluster cluster{3, 3};
  cluster.limits.timeouts.fill(60s);
  cluster.start_all();
  ASSERT_EQ(cluster.get_primary(), 0);
  cut_links_between(cluster, {2, 5}, {0, 1, 3, 4});
  cut_links_between(cluster, {4, 5}, {1, 2, 3});
  cluster.run_for(4s);

  // Voter 1 applies the removal of filter 5, and readmits voter 2 beside one of the two remaining filters.
  cluster.cut_link(0, 3);
  cluster.cut_links.insert({1, 0});
  cluster.start_request(0, [](Replica& replica, RequestId id, Instant now) { replica.remove_node(id, 5, now); });
  cluster.run_for(20ms);
  cluster.cut_links.clear();
  cut_links_between(cluster, {0, 4, 5}, {1, 2, 3});
  ASSERT_TRUE(wait_until_ready(cluster, 2, 5s));
  cluster.run_for(1s);

  cluster.start_node(1);
  cluster.cut_links.clear();
  cut_links_between(cluster, {0, 1, 4, 5}, {2, 3});
  const bool overlooks_view = wait_until_ready(cluster, 4, 5s);
  EXPECT_FALSE(overlooks_view);
  cluster.cut_links.clear();
  EXPECT_TRUE(wait_until_ready(cluster, 4, 5s));
}

}  // namespace
}  // namespace seawall::replication
