// Each test shows a known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

TEST(KnownStopIssues, StopThatBeginsDuringAFilterRestartKeepsTheInsertQuorum) {
  TestCluster cluster{3, 5};  // Voters 0 to 2, filters 3 to 7.
  cluster.limits.timeouts.fill(10s);
  cluster.start_all();
  cluster.run_for(1s);
  const auto try_stop = [&](NodeId node) {
    const auto start_stop = [](Replica& replica, RequestId id, Instant now) { replica.start_stop(id, false, now); };
    if (cluster.run_request(node, start_stop).outcome != RequestOutcome::kSucceeded) return false;
    cluster.run_request(node, &Replica::finish_drain);
    cluster.kill_node(node);
    return true;
  };
  for (const NodeId node : {2, 6, 7}) ASSERT_TRUE(try_stop(node));
  ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);

  cluster.kill_node(4);
  try_stop(5);
  cluster.start_node(4);
  cluster.run_for(3s);
  const size_t inserted_count = cluster.insert_sessions(1, ProofLevel::kStrong);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(inserted_count, 1), "inserted_count");
}

}  // namespace
}  // namespace seawall::replication
