#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kDrainedFilter = 3;
constexpr NodeId kReplacement = 4;

/// A site with two routers, in which one of two filters is drained.
class ReplacementMonitorTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.start_all();
    set_sessions({0, 1, 2, kDrainedFilter, kReplacement}, 0b11);
    cluster.run_for(1s);
    const auto drain = [](Replica& replica, RequestId request, Instant now) {
      replica.start_drain(request, false, now);
    };
    ASSERT_EQ(cluster.run_request(kDrainedFilter, drain).outcome, RequestOutcome::kSucceeded);
    set_sessions({kDrainedFilter}, 0);
    ASSERT_FALSE(wait_for_return(1s));
  }
  void set_sessions(std::initializer_list<NodeId> nodes, RouterSet routers) {
    for (const NodeId id : nodes) {
      cluster.get_node(id).routing = {
          .listed_routers = 0b11, .ready_routers = routers, .usable_routers = routers, .may_have_stale_session = false};
    }
  }
  void cut_drained_filter_from(std::initializer_list<NodeId> nodes) {
    for (const NodeId id : nodes) cluster.cut_link(kDrainedFilter, id);
  }
  bool wait_for_return(Duration timeout) {
    const Replica& replica = cluster.get_node(kDrainedFilter).replica;
    return cluster.run_until([&] { return replica.have_replacements_failed(); }, timeout);
  }
  /// Waits for the state that the drained filter's BFD sessions may signal.
  bool wait_for_health(Health expected, Duration timeout) {
    TestNode& filter = cluster.get_node(kDrainedFilter);
    const auto has_health = [&] {
      filter.replica.update_standby();
      return filter.lease.get_health(cluster.now) == expected &&
             (expected != Health::kDegraded || filter.lease.is_accurate_after(Instant::min(), cluster.now));
    };
    return cluster.run_until(has_health, timeout);
  }

  TestCluster cluster{3, 2};
};

TEST_F(ReplacementMonitorTest, ReturnsWhenTheReplacementLosesOneRouter) {
  set_sessions({kReplacement}, 0b01);
  EXPECT_TRUE(wait_for_return(500ms));
}

TEST_F(ReplacementMonitorTest, ReportsAMissingReplacementBeforeItCountsAsFailed) {
  const Replica& replica = cluster.get_node(kDrainedFilter).replica;
  EXPECT_FALSE(replica.are_replacements_missing());
  set_sessions({kReplacement}, 0b01);
  EXPECT_TRUE(cluster.run_until([&] { return replica.are_replacements_missing(); }, 100ms));
  EXPECT_FALSE(replica.have_replacements_failed());
  set_sessions({kReplacement}, 0b11);
  EXPECT_TRUE(cluster.run_until([&] { return !replica.are_replacements_missing(); }, 100ms));
}

TEST_F(ReplacementMonitorTest, ReturnsWhenTheReplacementLosesEveryRouter) {
  set_sessions({kReplacement}, 0);
  EXPECT_TRUE(wait_for_return(500ms));
}

TEST_F(ReplacementMonitorTest, ReturnsWhenAReplacementThatIsNoMemberDies) {
  cluster.cut_link(kReplacement, cluster.get_primary());
  EXPECT_FALSE(wait_for_return(5s));
  cluster.kill_node(kReplacement);
  EXPECT_TRUE(wait_for_return(500ms));
}

TEST_F(ReplacementMonitorTest, ReturnsWithoutTheVotersWhenTheReplacementDies) {
  cut_drained_filter_from({0, 1, 2});
  EXPECT_FALSE(wait_for_return(1s));
  cluster.kill_node(kReplacement);
  EXPECT_TRUE(wait_for_return(500ms));
}

TEST_F(ReplacementMonitorTest, ReturnsWhenTheReplacementShutsDown) {
  cluster.run_request(kReplacement, &Replica::start_shutdown);
  cluster.run_for(100ms);
  cluster.run_request(kReplacement, &Replica::finish_drain);
  cluster.kill_node(kReplacement);
  EXPECT_TRUE(wait_for_return(500ms));
}

TEST_F(ReplacementMonitorTest, StaysDrainedWhenTheReplacementShutsDownAfterAForcedDrain) {
  cluster.run_request(
      kReplacement, [](Replica& replica, RequestId request, Instant now) { replica.start_drain(request, true, now); });
  cluster.run_request(kReplacement, &Replica::start_shutdown);
  cluster.run_request(kReplacement, &Replica::finish_drain);
  EXPECT_FALSE(wait_for_return(100ms));
  cluster.kill_node(kReplacement);
  EXPECT_FALSE(wait_for_return(1s));
}

TEST_F(ReplacementMonitorTest, StaysDrainedWhenItsOwnLinkFails) {
  cut_drained_filter_from({0, 1, 2, kReplacement});
  EXPECT_FALSE(wait_for_return(5s));
  cluster.cut_links.clear();
  EXPECT_FALSE(wait_for_return(1s));
}

/// The filter cannot tell this from the failure of its own link, so it returns without ending the drain.
TEST_F(ReplacementMonitorTest, ReturnsAfterItLostEveryNodeAtOnceAndTheReplacementDied) {
  cut_drained_filter_from({0, 1, 2, kReplacement});
  cluster.kill_node(kReplacement);
  EXPECT_TRUE(wait_for_health(Health::kDegraded, 500ms));
  EXPECT_FALSE(wait_for_health(Health::kDown, 5s));
  cluster.cut_links.clear();
  EXPECT_FALSE(wait_for_health(Health::kDown, 500ms));
  EXPECT_TRUE(wait_for_return(0ms));
}

TEST_F(ReplacementMonitorTest, StandbyEndsWhenItsOwnLinkReturns) {
  EXPECT_FALSE(wait_for_health(Health::kDegraded, 1s));
  cut_drained_filter_from({0, 1, 2, kReplacement});
  ASSERT_TRUE(wait_for_health(Health::kDegraded, 500ms));
  cluster.cut_links.clear();
  EXPECT_FALSE(wait_for_health(Health::kReady, 200ms));
  EXPECT_TRUE(wait_for_health(Health::kDown, 0ms));
  EXPECT_FALSE(wait_for_return(1s));
}

TEST_F(ReplacementMonitorTest, StaysDrainedDuringAShortOutageOfEveryRouter) {
  set_sessions({0, 1, 2, kReplacement}, 0);
  EXPECT_FALSE(wait_for_return(2s));
  set_sessions({0, 1, 2}, 0b11);
  EXPECT_FALSE(wait_for_return(2s));
  set_sessions({kReplacement}, 0b11);
  EXPECT_FALSE(wait_for_return(20ms));
  set_sessions({kReplacement}, 0b01);
  EXPECT_TRUE(wait_for_return(500ms));
}

TEST_F(ReplacementMonitorTest, ReturnsAfterALongOutageOfEveryRouter) {
  set_sessions({0, 1, 2, kReplacement}, 0);
  EXPECT_TRUE(wait_for_return(11s));
}

TEST_F(ReplacementMonitorTest, StaysDrainedWhileOneRouterIsOffAndReturnsIfThatComesBackWithoutAFilter) {
  set_sessions({0, 1, 2, kReplacement}, 0b01);
  EXPECT_FALSE(wait_for_return(15s));
  set_sessions({0, 1, 2}, 0b11);
  EXPECT_TRUE(wait_for_return(4s));
}

TEST_F(ReplacementMonitorTest, ReturnsWhenTheReplacementDiesDuringARouterOutage) {
  set_sessions({0, 1, 2, kReplacement}, 0);
  cluster.kill_node(kReplacement);
  EXPECT_TRUE(wait_for_return(500ms));
}

}  // namespace
}  // namespace seawall::replication
