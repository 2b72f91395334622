// Voters with busy workers send fewer batches.

#include <gtest/gtest.h>

#include "replication/model/timing.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kVoterCount = 3;
constexpr uint32_t kMillisecondCount = 200;

/// Returns the number of batches that carry one join per voter and millisecond.
uint64_t count_batches(TestCluster& cluster, bool is_busy, uint32_t server) {
  for (NodeId id = 0; id < kVoterCount; ++id) cluster.get_node(id).replica.set_worker_busy(is_busy);
  TestNode& filter = cluster.get_node(kVoterCount);
  const uint64_t first_index = filter.get_status().version.index;
  const uint64_t expected_session_count = filter.table.get_counts().total + uint64_t{kVoterCount} * kMillisecondCount;
  for (uint32_t millisecond = 0; millisecond < kMillisecondCount; ++millisecond) {
    for (NodeId id = 0; id < kVoterCount; ++id) {
      const SessionEntry entry{{Address::from_ipv4(millisecond), Address::from_ipv4(server), id},
                               {.proof = ProofLevel::kStrong}};
      cluster.get_node(id).replica.submit_inserts({&entry, 1}, InsertKind::kConfirmed, cluster.now);
    }
    cluster.run_for(1ms);
  }
  cluster.run_for(3 * kBusyBatchInterval);
  EXPECT_EQ(filter.table.get_counts().total, expected_session_count);
  return filter.get_status().version.index - first_index;
}

TEST(BatchIntervalTest, FollowsTheLoadOfTheWorkers) {
  TestCluster cluster(kVoterCount, 1);
  cluster.options.max_sessions = 10'000;
  cluster.start_all();
  constexpr uint64_t kBusyBatchCount = kMillisecondCount * 1ms / kBusyBatchInterval;
  EXPECT_NEAR(count_batches(cluster, true, 1), kBusyBatchCount, 5);
  EXPECT_GT(count_batches(cluster, false, 2), 3 * kBusyBatchCount);
}

}  // namespace
}  // namespace seawall::replication
