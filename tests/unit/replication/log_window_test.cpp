#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kLastFilter = 6;
constexpr size_t kBurstSessionCount = 100'000;  // 1.6 MB of log.
constexpr size_t kSlowBytesPerSecond = 1'000'000;

class LogWindowTest : public testing::Test {
 protected:
  LogWindowTest() {
    cluster.options.max_sessions = 2 * kBurstSessionCount;
    cluster.keeps_images = false;
    cluster.start_all();
    cluster.run_for(1s);
  }

  void slow_down_all_filters() {
    for (NodeId id = 3; id <= kLastFilter; ++id) cluster.get_node(id).received_bytes_per_second = kSlowBytesPerSecond;
  }
  uint64_t count_sessions(NodeId id) { return cluster.get_node(id).table.get_counts().total; }

  TestCluster cluster{3, 4};
};

TEST_F(LogWindowTest, BurstAboveTheRateOfTheFiltersWithdrawsNone) {
  slow_down_all_filters();
  cluster.insert_sessions(kBurstSessionCount, ProofLevel::kStrong);
  EXPECT_TRUE(cluster.run_until([&] { return !cluster.are_all_ready() || count_sessions(3) == kBurstSessionCount; }));
  EXPECT_TRUE(cluster.are_all_ready()) << count_sessions(3) << ' '
                                       << cluster.get_node(3).get_status().counters.upstream_changes;
}

TEST_F(LogWindowTest, OneSlowFilterDoesNotDelayTheOthers) {
  cluster.get_node(kLastFilter).received_bytes_per_second = kSlowBytesPerSecond;
  cluster.insert_sessions(kBurstSessionCount, ProofLevel::kStrong);
  EXPECT_TRUE(cluster.run_until([&] { return count_sessions(3) == kBurstSessionCount; }, 100ms));
}

TEST_F(LogWindowTest, JoinOvertakesAnImport) {
  slow_down_all_filters();
  cluster.insert_sessions(kBurstSessionCount, ProofLevel::kWeak, 0, InsertKind::kAdopted);
  cluster.run_for(300ms);
  cluster.insert_sessions(1, ProofLevel::kStrong);
  EXPECT_TRUE(cluster.run_until(
      [&] {
        return cluster.get_node(kLastFilter).table.get_counts().total >
               cluster.get_node(kLastFilter).table.get_counts().weak;
      },
      100ms));
  EXPECT_LT(count_sessions(kLastFilter), kBurstSessionCount / 2);
}

}  // namespace
}  // namespace seawall::replication
