// Each test shows a known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

/// Returns the bytes of one snapshot from the only donor, whose parts are delayed once by `stall_duration`.
uint64_t measure_snapshot_bytes(Duration stall_duration) {
  TestCluster cluster{3, 1};
  cluster.options.max_sessions = 1'000'000;
  cluster.start_all();
  cluster.link_delay = 5ms;
  for (const NodeId id : {1, 2}) cluster.kill_node(id);
  TestNode& donor = cluster.get_node(0);
  const uint64_t initial_bytes = donor.get_status().counters.bulk_bytes_sent;
  const TestNode& filter = cluster.start_node(3);
  EXPECT_TRUE(cluster.run_until([&] { return filter.get_status().snapshot_fraction > 0; }));
  donor.bulk_resume_time = cluster.now + stall_duration;
  EXPECT_TRUE(cluster.run_until([&] { return filter.get_status().is_verified; }, stall_duration + 3s));
  return donor.get_status().counters.bulk_bytes_sent - initial_bytes;
}

TEST(KnownSnapshotIssues, DelayedPartsAreNotSentAgain) {
  const uint64_t snapshot_bytes = measure_snapshot_bytes(0s);
  EXPECT_EQ(measure_snapshot_bytes(300ms), snapshot_bytes);
  const uint64_t bytes_after_stall = measure_snapshot_bytes(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(bytes_after_stall, snapshot_bytes * 3 / 2), "bytes_after_stall");
}

}  // namespace
}  // namespace seawall::replication
