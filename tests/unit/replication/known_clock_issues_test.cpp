// Each test shows a known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

TEST(KnownClockIssues, FilterWhoseClockStoppedIsNotReadyWithAnOldTable) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(filter.lease.get_health(stopped_time), Health::kReady), "stopped_time");
}

}  // namespace
}  // namespace seawall::replication
