// Each test shows a known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

TEST(KnownCrashLoopIssues, CrashLoopLetsANearlyFullTableExpire) {
  TestCluster cluster{3, 3};
  cluster.start_all();
  ASSERT_EQ(cluster.insert_sessions(500, ProofLevel::kStrong), 500);
  ASSERT_EQ(cluster.insert_sessions(480, ProofLevel::kStrong), 480);
  cluster.start_node(3);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(3).get_status().health == Health::kReady; }));
  for (int crash_index = 0; crash_index < 6; ++crash_index) {
    cluster.start_node(3);
    cluster.run_for(4s);
  }
  const auto session_count = cluster.get_node(4).get_status().counts.total;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(session_count, 900), "session_count");
}

}  // namespace
}  // namespace seawall::replication
