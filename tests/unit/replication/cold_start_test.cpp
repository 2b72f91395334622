#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

TEST(ColdStartTest, TicksResumeBeforeARestartedFilterCanWriteItsTable) {
  TestCluster cluster{3, 2};
  cluster.start_all();
  ASSERT_EQ(cluster.insert_sessions(10, ProofLevel::kStrong), 10);
  cluster.kill_node(3);
  cluster.run_for(400ms);
  const Tick stalled_tick = cluster.get_node(0).table.get_clock().tick;

  TestNode& filter = cluster.start_node(3);
  filter.replica.set_table_writable(false);
  cluster.run_for(1s);
  EXPECT_GE(cluster.get_node(0).table.get_clock().tick - stalled_tick, 3);
  EXPECT_EQ(filter.get_status().counters.snapshots_started, 0);

  filter.replica.set_table_writable(true);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
  EXPECT_EQ(filter.get_status().counts.total, 10);
}

TEST(ColdStartTest, NewSiteOfLargeCapacityEstablishesSessionsAsSoonAsItIsReady) {
  TestCluster cluster{3, 1};
  cluster.options.max_sessions = 32'000'000;
  cluster.start_all();
  EXPECT_EQ(cluster.insert_sessions(10, ProofLevel::kStrong), 10);
  EXPECT_EQ(cluster.get_node(cluster.get_primary()).get_status().counters.refused_paused, 0);
}

}  // namespace
}  // namespace seawall::replication
