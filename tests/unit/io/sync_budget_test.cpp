#include "io/disk/sync_budget.h"

#include <gtest/gtest.h>

namespace seawall {
namespace {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

constexpr size_t kMebibyte = size_t{1} << 20;

/// Syncs as much as the budget allows, up to `offered_bytes` each time.
void run_syncs(SyncBudget& budget, int sync_count, size_t offered_bytes, size_t bytes_per_second, Duration latency) {
  for (int index = 0; index < sync_count; ++index) {
    const size_t byte_count = std::min(offered_bytes, budget.get_bytes());
    budget.record_sync(byte_count, latency + Duration(1s) * byte_count / bytes_per_second);
  }
}

TEST(SyncBudget, OneSlowSyncLimitsTheNextToAQuarterOfASecond) {
  SyncBudget budget;
  run_syncs(budget, 1, 8 * kMebibyte, 4 * kMebibyte, 0ms);
  EXPECT_EQ(budget.get_bytes(), kMebibyte);
  run_syncs(budget, 20, 8 * kMebibyte, 4 * kMebibyte, 0ms);
  EXPECT_EQ(budget.get_bytes(), kMebibyte);
}

TEST(SyncBudget, DiskWithALongLatencyRegainsItsThroughput) {
  SyncBudget budget;
  run_syncs(budget, 12, 8 * kMebibyte, 1000 * kMebibyte, 1s);
  EXPECT_GE(budget.get_bytes(), 8 * kMebibyte);
  EXPECT_GT(budget.get_sync_timeout(), 1s);
}

TEST(SyncBudget, RecoversAfterAStall) {
  SyncBudget budget;
  budget.record_sync(kMebibyte, 10s);
  EXPECT_EQ(budget.get_bytes(), SyncBudget::kBytesMin);
  run_syncs(budget, 8, 8 * kMebibyte, 200 * kMebibyte, 5ms);
  EXPECT_GE(budget.get_bytes(), 8 * kMebibyte);
}

TEST(SyncBudget, SmallSyncsDoNotLowerIt) {
  SyncBudget budget;
  run_syncs(budget, 5, 1000, kMebibyte, 2s);
  EXPECT_EQ(budget.get_bytes(), SyncBudget::kBytesMax);
}

}  // namespace
}  // namespace seawall
