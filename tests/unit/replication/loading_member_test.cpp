// A recovery makes a voter a member before it has loaded the table.

#include <gtest/gtest.h>

#include "replication/model/timing.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

TEST(LoadingMember, LoadingThirdVoterDoesNotStopTheTicksAfterARecovery) {
  TestCluster cluster{3, 2};
  cluster.start_all();
  ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  for (const NodeId voter : {1, 2}) cluster.kill_node(voter);
  cluster.run_for(100ms);
  cluster.start_node(1);
  cluster.start_node(2).replica.set_table_writable(false);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(1).get_status().health == Health::kReady; }));
  const Tick first_tick = cluster.get_node(0).get_status().tick;
  cluster.run_for(8 * kLocalTickDuration);
  const int32_t tick_count = cluster.get_node(0).get_status().tick - first_tick;
  EXPECT_GE(tick_count, 4);
  EXPECT_LE(tick_count, 8);
}

TEST(LoadingMember, NothingExpiresWhileARouterWithoutBfdMayUseIt) {
  TestCluster cluster{3, 2};
  cluster.limits.timeouts.fill(1s);
  cluster.start_all();
  ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  cluster.start_node(1);
  cluster.start_node(2).replica.set_table_writable(false);
  for (const NodeId voter : {0, 1, 2}) cluster.get_node(voter).routing = kUnrouted;
  const auto has_expired = [&] { return cluster.get_node(0).table.get_counts().total == 0; };
  EXPECT_FALSE(cluster.run_until(has_expired, 10s));
  cluster.get_node(2).replica.set_table_writable(true);
  EXPECT_TRUE(cluster.run_until(has_expired, 4s));
}

}  // namespace
}  // namespace seawall::replication
