#include <gtest/gtest.h>

#include "replication/model/timing.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kFilter = 3;
constexpr std::array<NodeId, 3> kOtherFilters{4, 5, 6};

class OverloadedFilterTest : public testing::Test {
 protected:
  TestNode& start_cluster() {
    cluster.options.max_sessions = 200'000;
    cluster.keeps_images = false;
    cluster.start_all();
    cluster.run_for(1s);
    return cluster.get_node(kFilter);
  }

  /// Every message to kFilter waits in one queue, as when its replication thread is too slow.
  void delay_input(Duration delay) {
    cluster.get_extra_delay = [delay](NodeId /*source*/, NodeId target) { return target == kFilter ? delay : 0ms; };
  }

  void kill_other_filters() {
    for (const NodeId id : kOtherFilters) cluster.kill_node(id);
  }

  /// Inserts sessions, and plays the router, until kFilter's `is_serving` is `expected` or `timeout` has passed.
  [[nodiscard]] bool wait_for_serving(bool expected, Duration timeout, size_t sessions_per_step = 1) {
    for (const Instant deadline = cluster.now + timeout; cluster.now < deadline;) {
      filter.routing = filter.lease.is_serving ? kRouted : kUnrouted;
      const bool is_query_answered =
          forwards_queries && filter.lease.is_displaced && cluster.nodes.contains(kOtherFilters[0]);
      filter.routing.routers_with_other_filter = is_query_answered ? 1 : 0;
      cluster.insert_sessions(sessions_per_step, ProofLevel::kStrong);
      if (filter.lease.is_serving == expected) return true;
    }
    return false;
  }

  bool forwards_queries = true;
  TestCluster cluster{3, 4};
  TestNode& filter = start_cluster();
};

TEST_F(OverloadedFilterTest, StaysOutWhileItsInputIsLate) {
  delay_input(2s);
  ASSERT_TRUE(wait_for_serving(false, 2s + kResponseTimeout + kDiscoveryTime));
  EXPECT_FALSE(wait_for_serving(true, 3s));
  delay_input(0s);
  EXPECT_TRUE(wait_for_serving(true, 3s));
}

TEST_F(OverloadedFilterTest, StaysOutWhileItAppliesTheLogTooSlowly) {
  filter.received_bytes_per_second = 50'000;
  ASSERT_TRUE(wait_for_serving(false, 2s, 1000));
  EXPECT_FALSE(wait_for_serving(true, 3s, 1000));
}

TEST_F(OverloadedFilterTest, WithdrawsIfOnlyVotersAnswerInTime) {
  for (const NodeId id : kOtherFilters) cluster.cut_link(kFilter, id);
  filter.drops_batches = true;
  ASSERT_TRUE(wait_for_serving(false, kResponseTimeout + kDiscoveryTime));
  EXPECT_FALSE(wait_for_serving(true, 2s));
  filter.drops_batches = false;
  EXPECT_TRUE(wait_for_serving(true, 1s));
}

TEST_F(OverloadedFilterTest, ReturnsWhenTheOtherFiltersDie) {
  delay_input(2s);
  ASSERT_TRUE(wait_for_serving(false, 3s));
  ASSERT_FALSE(wait_for_serving(true, 1s));
  kill_other_filters();
  EXPECT_TRUE(wait_for_serving(true, kPeerTimeout));
  EXPECT_FALSE(wait_for_serving(false, 3s));
}

class SharedSlowLinkTest : public OverloadedFilterTest, public testing::WithParamInterface<NodeId> {
 protected:
  /// The input of kFilter and of one other node is late, except that from each other.
  void delay_shared_input(Duration delay) {
    cluster.get_extra_delay = [delay](NodeId source, NodeId target) {
      const auto is_behind_link = [](NodeId node) { return node == kFilter || node == GetParam(); };
      return is_behind_link(target) && !is_behind_link(source) ? delay : 0ms;
    };
  }
};

TEST_P(SharedSlowLinkTest, FilterStaysOutAlthoughAnEquallyLateNodeAnswersInTime) {
  forwards_queries = false;
  delay_shared_input(1s);
  ASSERT_TRUE(wait_for_serving(false, 4s));
  EXPECT_FALSE(wait_for_serving(true, 3s));
}

TEST_P(SharedSlowLinkTest, FilterReturnsWithoutAQuorumOnceTheLinkRecovers) {
  delay_shared_input(1s);
  ASSERT_TRUE(wait_for_serving(false, 4s));
  cluster.kill_node(1);
  cluster.kill_node(GetParam() == 2 ? 0 : 2);
  cluster.run_for(1s);
  delay_shared_input(0s);
  EXPECT_TRUE(wait_for_serving(true, 3s, 0));
}

INSTANTIATE_TEST_SUITE_P(VoterAndFilter, SharedSlowLinkTest, testing::Values(2, kOtherFilters[1]));

TEST_F(OverloadedFilterTest, StaysInUseWithoutAReplacement) {
  kill_other_filters();
  delay_input(300ms);
  EXPECT_FALSE(wait_for_serving(false, 3s));
}

TEST_F(OverloadedFilterTest, StaysInUseIfLateRepliesNameFiltersThatHaveDied) {
  delay_input(2s);
  ASSERT_FALSE(wait_for_serving(false, 1s));
  kill_other_filters();
  EXPECT_FALSE(wait_for_serving(false, 4s));
}

TEST_F(OverloadedFilterTest, StaysInUseWhileItLacksNoSession) {
  delay_input(2s);
  EXPECT_FALSE(wait_for_serving(false, 5s, 0));
}

TEST_F(OverloadedFilterTest, StaysOutOnSlowLinksWithoutQueriesAndWithoutAReadyFilter) {
  forwards_queries = false;
  filter.received_bytes_per_second = 50'000;
  ASSERT_TRUE(wait_for_serving(false, 2s, 500));
  ASSERT_FALSE(wait_for_serving(true, 8s, 500));
  for (const NodeId backup : {1, 2}) cluster.kill_node(backup);
  EXPECT_FALSE(wait_for_serving(true, 3s, 0));
}

TEST_F(OverloadedFilterTest, ReturnsOnSlowLinksWithoutQueriesWhenTheOtherFiltersDie) {
  forwards_queries = false;
  filter.received_bytes_per_second = 50'000;
  ASSERT_TRUE(wait_for_serving(false, 2s, 500));
  ASSERT_FALSE(wait_for_serving(true, 8s, 500));
  kill_other_filters();
  EXPECT_TRUE(wait_for_serving(true, kDiscoveryTime, 0));
}

TEST_F(OverloadedFilterTest, RarelyChangesItsUpstreamWhileEveryLinkIsSlow) {
  filter.received_bytes_per_second = 50'000;
  ASSERT_TRUE(wait_for_serving(false, 2s, 500));
  ASSERT_FALSE(wait_for_serving(true, 1s, 500));
  const uint64_t change_count = filter.get_status().counters.upstream_changes;
  ASSERT_FALSE(wait_for_serving(true, 6s, 500));
  EXPECT_LE(filter.get_status().counters.upstream_changes - change_count, 3);
}

TEST_F(OverloadedFilterTest, LeavesTheOnlyUpstreamThatStaysSlow) {
  filter.received_bytes_per_second = 50'000;
  ASSERT_TRUE(wait_for_serving(false, 2s, 500));
  ASSERT_FALSE(wait_for_serving(true, 2s, 500));
  filter.received_bytes_per_second = 0;
  cluster.get_extra_delay = [upstream = filter.get_status().upstream](NodeId source, NodeId target) {
    return source == upstream && target == kFilter ? 150ms : 0ms;
  };
  for (int step = 0; step < 200; ++step) cluster.insert_sessions(1, ProofLevel::kStrong);
  EXPECT_EQ(filter.lease.get_health(cluster.now), Health::kReady);
}

TEST_F(OverloadedFilterTest, StaysOutWithoutQueriesWhileEveryReplyIsLate) {
  forwards_queries = false;
  delay_input(150ms);
  filter.drops_batches = true;
  ASSERT_TRUE(wait_for_serving(false, 1500ms));
  EXPECT_FALSE(wait_for_serving(true, 3s));
  kill_other_filters();
  EXPECT_TRUE(wait_for_serving(true, 600ms));
}

TEST_F(OverloadedFilterTest, StaysOutWithoutQueriesWhileLateRepliesHideItsLag) {
  forwards_queries = false;
  delay_input(1s);
  ASSERT_TRUE(wait_for_serving(false, 3s));
  for (const NodeId backup : {1, 2}) cluster.kill_node(backup);
  EXPECT_FALSE(wait_for_serving(true, 4s));
}

TEST_F(OverloadedFilterTest, StaysOutWithoutQueriesIfItsFastestVoterBrieflyHearsNoFilter) {
  forwards_queries = false;
  Instant stall_end = kNever;
  cluster.get_extra_delay = [&](NodeId source, NodeId target) -> Duration {
    if (target == kFilter) return source == 1 ? 500ms : 1s;
    return target == 1 && cluster.now < stall_end ? stall_end - cluster.now + (source == kFilter ? 0ms : 10ms) : 0ms;
  };
  ASSERT_TRUE(wait_for_serving(false, 3s));
  ASSERT_FALSE(wait_for_serving(true, 1s));
  stall_end = cluster.now + 300ms;
  EXPECT_FALSE(wait_for_serving(true, 3s));
}

TEST_F(OverloadedFilterTest, StaysOutWithoutQueriesIfItsFastestVoterIsCutOffFromTheOtherFilters) {
  forwards_queries = false;
  cluster.get_extra_delay = [](NodeId source, NodeId target) -> Duration {
    if (target != kFilter) return 0ms;
    return source == 1 ? 500ms : 1s;
  };
  for (const NodeId id : kOtherFilters) cluster.cut_link(1, id);
  ASSERT_TRUE(wait_for_serving(false, 4s));
  EXPECT_FALSE(wait_for_serving(true, 3s));
}

TEST_F(OverloadedFilterTest, StaysOutWithoutQueriesIfANewStreamDelaysTheRepliesOfTheOnlyOtherFilter) {
  forwards_queries = false;
  for (const NodeId id : {5, 6}) cluster.kill_node(id);
  Duration filter_delay{};
  cluster.get_extra_delay = [&](NodeId source, NodeId target) -> Duration {
    if (target != kFilter) return 0ms;
    return source < kFilter ? 500ms : filter_delay;
  };
  filter.drops_batches = true;
  ASSERT_TRUE(wait_for_serving(false, 2s));
  ASSERT_FALSE(wait_for_serving(true, 1s));
  ASSERT_TRUE(cluster.run_until([this] { return filter.get_status().upstream == kOtherFilters[0]; }));
  filter_delay = 1s;
  EXPECT_FALSE(wait_for_serving(true, 3s));
}

TEST_F(OverloadedFilterTest, WithdrawsForALateFilterThatAVoterNamesAsInUse) {
  forwards_queries = false;
  cluster.get_extra_delay = [](NodeId source, NodeId target) {
    return source > kFilter && target == kFilter ? 150ms : 0ms;
  };
  for (const NodeId id : kOtherFilters) cluster.get_node(id).routing.ready_routers = 0;
  filter.drops_batches = true;
  ASSERT_TRUE(wait_for_serving(false, 1s));
  EXPECT_FALSE(wait_for_serving(true, 2s));
}

TEST(LargeOverloadedSiteTest, FilterWithTheHighestIdPollsOtherFiltersBeforeTrackers) {
  constexpr NodeId kLastFilter = 21;
  TestCluster cluster(3, kLastFilter - 2);
  for (NodeId id = 3; id < 8; ++id) cluster.options.roster.nodes[id].kind = NodeKind::kNonVotingTracker;
  cluster.start_all();
  cluster.run_for(1s);
  // No router has a `ready` session, as when an overload has ended every filter's lease.
  for (NodeId id = 8; id <= kLastFilter; ++id) cluster.get_node(id).routing.ready_routers = 0;
  TestNode& filter = cluster.get_node(kLastFilter);
  filter.drops_batches = true;
  for (int step = 0; step < 20; ++step) cluster.insert_sessions(1, ProofLevel::kStrong);
  EXPECT_FALSE(filter.lease.is_serving);
}

}  // namespace
}  // namespace seawall::replication
