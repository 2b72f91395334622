// The behaviour at limits of docs/promises.md.

#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

TEST(PromiseLimit, FilterWithAnEmptyDiskIsOnlyDegradedOnOlderRulesUntilItReachesAHolder) {
  constexpr NodeId kRestartedFilter = 3;
  constexpr NodeId kStaleFilter = 6;
  TestCluster cluster{3, 4};
  const auto push_rules = [&](uint64_t version) {
    return cluster.run_request(kRestartedFilter, [&](Replica& replica, RequestId id, Instant now) {
      replica.push_rules(id, {.version = version, .content = std::make_shared<const Bytes>(version)}, now);
    });
  };
  cluster.start_all();
  ASSERT_EQ(push_rules(2).outcome, RequestOutcome::kSucceeded);
  const NodeId primary = cluster.get_primary();
  const NodeId stale_tracker = (primary + 1) % 3;
  const std::array<NodeId, 4> holders{primary, static_cast<NodeId>((primary + 2) % 3), 4, 5};
  for (const NodeId stale_node : {stale_tracker, kStaleFilter}) {
    cluster.cut_link(stale_node, kRestartedFilter);
    for (const NodeId holder : holders) cluster.cut_link(stale_node, holder);
  }
  ASSERT_EQ(push_rules(3).outcome, RequestOutcome::kSucceeded);
  ASSERT_EQ(cluster.get_node(kRestartedFilter).get_status().running_rule_version, 3);

  cluster.cut_links.clear();
  for (const NodeId node : {stale_tracker, kStaleFilter, kRestartedFilter}) {
    for (const NodeId holder : holders) cluster.cut_link(node, holder);
  }
  const TestNode& filter = cluster.start_node(kRestartedFilter);
  ASSERT_TRUE(cluster.run_until([&] { return filter.get_status().health != Health::kDown; }));
  EXPECT_FALSE(cluster.run_until([&] { return filter.get_status().health != Health::kDegraded; }));
  EXPECT_EQ(filter.get_status().running_rule_version, 2);

  cluster.cut_links.erase({kRestartedFilter, holders[2]});
  cluster.cut_links.erase({holders[2], kRestartedFilter});
  EXPECT_TRUE(cluster.run_until([&] { return filter.get_status().running_rule_version == 3; }, 500ms));
}

TEST(PromiseLimit, FilterWhoseClockStoppedIsReadyWithAnOldTableForAtMost120Ms) {
  constexpr NodeId kFilter = 3;
  TestCluster cluster{3, 3};
  cluster.start_all();
  const Instant stopped_time = cluster.now;
  const auto paused = cluster.nodes.extract(kFilter);
  cluster.run_for(1s);
  ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  cluster.run_for(1s);
  const TestNode& filter = *paused.mapped();
  ASSERT_EQ(filter.table.get_counts().total, 0);
  EXPECT_EQ(filter.lease.get_health(stopped_time), Health::kReady);
  EXPECT_NE(filter.lease.get_health(stopped_time + 120ms), Health::kReady);
}

}  // namespace
}  // namespace seawall::replication
