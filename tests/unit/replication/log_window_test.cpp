#include <gtest/gtest.h>

#include "session/entry_codec.h"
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

TEST_F(LogWindowTest, FilterReportsASteadyHighRateTwiceAsOften) {
  uint32_t remote_index = 0;
  const auto count_polls = [&](size_t sessions_per_millisecond, Duration duration) {
    const size_t initial_count = cluster.get_node(kLastFilter).sent_poll_count;
    for (const Instant end = cluster.now + duration; cluster.now < end; cluster.run_for(1ms)) {
      std::vector<SessionEntry> entries(sessions_per_millisecond);
      for (SessionEntry& entry : entries) {
        entry = {{Address::from_ipv4(++remote_index), Address::from_ipv4(0)}, {.proof = ProofLevel::kStrong}};
      }
      cluster.get_node(0).replica.submit_inserts(entries, InsertKind::kConfirmed, cluster.now);
    }
    return cluster.get_node(kLastFilter).sent_poll_count - initial_count;
  };
  const size_t idle_count = count_polls(0, 100ms);
  count_polls(600, 150ms);
  const size_t busy_count = count_polls(600, 100ms);
  EXPECT_GE(busy_count, 2 * idle_count);
  EXPECT_LE(busy_count, 3 * idle_count);
}

TEST(FastLogWindowTest, BacklogUsesHalfOfTheLinkDespiteSlowFeedback) {
  constexpr size_t kSessionsPerSecond = 1'000'000;
  TestCluster cluster{3, 2};
  cluster.options.max_sessions = 1'000'000;
  cluster.keeps_images = false;
  cluster.start_all();
  for (const NodeId filter : {3, 4}) {
    cluster.get_node(filter).received_bytes_per_second = kSessionsPerSecond * kIpv4EntrySize;
    cluster.get_node(filter).send_delay = 25ms;
  }
  cluster.run_for(1s);
  uint32_t remote_index = 0;
  for (NodeId tracker = 0; tracker < 3; ++tracker) {
    std::vector<SessionEntry> entries(250'000);
    for (SessionEntry& entry : entries) {
      entry = {{Address::from_ipv4(++remote_index), Address::from_ipv4(0)}, {.proof = ProofLevel::kStrong}};
    }
    cluster.get_node(tracker).replica.submit_inserts(entries, InsertKind::kConfirmed, cluster.now);
  }
  const auto count_sessions = [&] { return cluster.get_node(3).table.get_counts().total; };
  ASSERT_TRUE(cluster.run_until([&] { return count_sessions() >= 200'000; }));
  const uint64_t initial_count = count_sessions();
  EXPECT_FALSE(cluster.run_until([&] { return !cluster.are_all_ready(); }, 400ms));
  EXPECT_GE(count_sessions() - initial_count, kSessionsPerSecond / 2 * 400 / 1000);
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
