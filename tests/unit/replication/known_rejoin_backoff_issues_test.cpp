// Each test shows a known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

size_t count_inserts_after_two_failures(int crash_count) {
  TestCluster cluster{3, 2};
  cluster.limits.timeouts.fill(60s);
  cluster.start_all();
  EXPECT_EQ(cluster.insert_sessions(500, ProofLevel::kStrong), 500);
  EXPECT_EQ(cluster.insert_sessions(480, ProofLevel::kStrong), 480);
  for (int crash_index = 0; crash_index < crash_count; ++crash_index) {
    cluster.start_node(2);
    cluster.run_for(3s);
  }
  for (const NodeId id : {0, 4}) cluster.kill_node(id);
  cluster.run_for(10s);
  return cluster.insert_sessions(1, ProofLevel::kStrong, 1);
}

TEST(KnownRejoinBackoffIssues, WaitingVoterReplacesAVoterThatFailsWithAFilter) {
  EXPECT_EQ(count_inserts_after_two_failures(1), 1);
  const size_t inserted_count = count_inserts_after_two_failures(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(inserted_count, 1), "inserted_count");
}

}  // namespace
}  // namespace seawall::replication
