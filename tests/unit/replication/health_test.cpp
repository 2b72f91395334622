#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "replication/model/timing.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kFilter = 3;
constexpr NodeId kOtherFilter = 4;

class HealthTest : public testing::Test {
 protected:
  HealthTest() {
    cluster.start_all();
    cluster.run_for(1s);
    primary = cluster.get_primary();
  }

  [[nodiscard]] NodeId get_backup(int index) const { return static_cast<NodeId>((primary + 1 + index) % 3); }
  Status get_primary_status() { return cluster.get_node(primary).get_status(); }
  void edit_rules() {
    cluster.run_request(primary, [](Replica& replica, RequestId request, Instant now) {
      replica.edit_rules(request, std::make_shared<const Bytes>(1, 77), now);
    });
  }
  void cut_off_node(NodeId id) {
    for (const auto& [peer, node] : cluster.nodes) cluster.cut_link(id, peer);
  }

  TestCluster cluster{3, 2};
  NodeId primary = 0;
};

TEST_F(HealthTest, TrackerWithAStalledWorkerOwnsNoFlows) {
  const auto is_owner = [this] { return cluster.get_node(get_backup(1)).lease.usable_trackers.test(get_backup(0)); };
  cluster.get_node(get_backup(0)).replica.set_worker_stalled(true);
  EXPECT_TRUE(cluster.run_until([&] { return !is_owner(); }, 100ms));
  cluster.get_node(get_backup(0)).replica.set_worker_stalled(false);
  EXPECT_TRUE(cluster.run_until(is_owner, 100ms));
}

TEST_F(HealthTest, FilterWithAStalledWorkerStopsTheTicksOnlyOnce) {
  cluster.get_node(kFilter).are_workers_running = false;
  cluster.get_node(kFilter).replica.set_worker_stalled(true);
  cluster.run_for(kProgressTimeout + 1s);
  const Tick first_tick = get_primary_status().tick;
  cluster.run_for(20 * kLocalTickDuration);
  EXPECT_GE(get_primary_status().tick - first_tick, 18);

  cluster.get_node(kFilter).are_workers_running = true;
  cluster.get_node(kFilter).replica.set_worker_stalled(false);
  EXPECT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
}

TEST_F(HealthTest, BackupsThatCannotHearEachOtherOwnNoFlows) {
  cluster.cut_link(get_backup(0), get_backup(1));
  cluster.run_for(1s);
  for (const NodeId tracker : {0, 1, 2}) {
    EXPECT_EQ(cluster.get_node(tracker).lease.usable_trackers, NodeSet().set(primary));
  }
  cluster.cut_links.clear();
  cluster.run_for(200ms);
  for (const NodeId tracker : {0, 1, 2}) EXPECT_EQ(cluster.get_node(tracker).lease.usable_trackers.count(), 3);
}

TEST(NonVotingTrackerTest, TrackersThatCannotHearEachOtherOwnNoFlows) {
  TestCluster cluster{3, 4};
  for (const NodeId id : {3, 4}) cluster.options.roster.nodes.at(id).kind = NodeKind::kNonVotingTracker;
  cluster.start_all();
  const auto get_owners = [&](NodeId id) { return cluster.get_node(id).lease.usable_trackers; };
  EXPECT_FALSE(cluster.run_until([&] { return get_owners(0) != 0b11111; }, 2s));
  cluster.cut_link(3, 4);
  cluster.run_for(1s);
  for (const NodeId tracker : {0, 1, 2, 3, 4}) EXPECT_EQ(get_owners(tracker), 0b00111);
  cluster.cut_links.clear();
  cluster.run_for(200ms);
  for (const NodeId tracker : {0, 1, 2, 3, 4}) EXPECT_EQ(get_owners(tracker), 0b11111);
}

TEST(FlowOwnerTest, PrimaryAndATrackerThatCannotHearEachOtherOwnNoFlows) {
  for (const NodeId offset : {1, 2, 3}) {
    SCOPED_TRACE(offset);
    TestCluster cluster{3, 3};
    cluster.options.roster.nodes.at(3).kind = NodeKind::kNonVotingTracker;
    cluster.start_all();
    cluster.run_for(1s);
    const NodeId primary = cluster.get_primary();
    const auto cut_tracker = static_cast<NodeId>((primary + offset) % 4);
    const auto have_owners = [&](const NodeSet& owners) {
      const auto has_owners = [&](NodeId id) { return cluster.get_node(id).lease.usable_trackers == owners; };
      return std::ranges::all_of(std::array<NodeId, 4>{0, 1, 2, 3}, has_owners);
    };
    const auto is_ready = [&] { return cluster.get_node(cut_tracker).get_status().health == Health::kReady; };
    cluster.cut_link(primary, cut_tracker);
    cluster.run_for(600ms);
    // The mirror reaches `cut_tracker` for as long as it is ready.
    ASSERT_TRUE(is_ready());
    const NodeSet connected_trackers = NodeSet(0b1111).reset(primary).reset(cut_tracker);
    ASSERT_TRUE(cluster.run_until([&] { return !is_ready() || !have_owners(connected_trackers); }));
    EXPECT_FALSE(is_ready());
    cluster.run_for(200ms);
    EXPECT_EQ(cluster.get_node(primary).lease.usable_trackers, NodeSet(0b1111).reset(cut_tracker));
    cluster.cut_links.clear();
    EXPECT_TRUE(cluster.run_until([&] { return have_owners(0b1111); }, 1s));
  }
}

TEST(FlowOwnerTest, TrackersAgreeOnOwnersWhileTwoAreCutOffFromThePrimary) {
  for (const NodeId offset : {1, 4}) {
    SCOPED_TRACE(offset);
    TestCluster cluster{3, 4};
    for (const NodeId id : {3, 4}) cluster.options.roster.nodes.at(id).kind = NodeKind::kNonVotingTracker;
    cluster.start_all();
    cluster.run_for(1s);
    const NodeId primary = cluster.get_primary();
    const NodeId cut_tracker = offset == 4 ? offset : static_cast<NodeId>((primary + offset) % 3);
    cluster.cut_link(primary, 3);
    cluster.cut_link(primary, cut_tracker);
    cluster.run_for(600ms);
    for (const NodeId tracker : {0, 1, 2, 3, 4}) {
      EXPECT_EQ(cluster.get_node(tracker).lease.usable_trackers,
                NodeSet(0b11111).reset(primary).reset(3).reset(cut_tracker));
    }
  }
}

TEST_F(HealthTest, FailedBackupDoesNotDisplaceThePrimaryAsAnOwner) {
  cut_off_node(get_backup(0));
  EXPECT_FALSE(cluster.run_until([this] { return !cluster.get_node(primary).lease.usable_trackers.test(primary); }));
}

TEST_F(HealthTest, ReturningTrackerDisplacesNoOwner) {
  cluster.kill_node(get_backup(0));
  cluster.run_for(1s);
  cluster.start_node(get_backup(0));
  const auto is_displaced = [this] { return !cluster.get_node(primary).lease.usable_trackers.test(get_backup(1)); };
  EXPECT_FALSE(cluster.run_until(is_displaced, 2s));
  EXPECT_EQ(cluster.get_node(primary).lease.usable_trackers.count(), 3);
}

TEST_F(HealthTest, DrainedFilterEndsItsHoldWhenItReturns) {
  const auto drain = [](Replica& replica, RequestId request, Instant now) { replica.start_drain(request, false, now); };
  ASSERT_EQ(cluster.run_request(kFilter, drain).outcome, RequestOutcome::kSucceeded);
  cut_off_node(kFilter);
  ASSERT_TRUE(cluster.run_until([this] { return get_primary_status().hold_remaining > 0s; }));
  cluster.cut_links.clear();
  EXPECT_TRUE(cluster.run_until([this] { return get_primary_status().hold_remaining == 0s; }, 1500ms));
}

TEST_F(HealthTest, DrainedFilterIsNeededAfterACrashOfTheLastOtherOneButNotAfterItsForcedStop) {
  const auto drain_node = [this](NodeId id, bool is_forced) {
    cluster.run_request(id, [is_forced](Replica& replica, RequestId request, Instant now) {
      replica.start_drain(request, is_forced, now);
    });
    cluster.run_for(100ms);
  };
  const auto is_needed = [this] { return cluster.get_node(kFilter).replica.have_replacements_failed(); };
  drain_node(kFilter, false);
  drain_node(kOtherFilter, true);
  cluster.run_request(kOtherFilter, &Replica::finish_drain);
  cluster.kill_node(kOtherFilter);
  EXPECT_FALSE(cluster.run_until(is_needed));
  cluster.start_node(kOtherFilter);
  EXPECT_FALSE(cluster.run_until(is_needed));
  cluster.kill_node(kOtherFilter);
  EXPECT_TRUE(cluster.run_until(is_needed, 500ms));
}

/// kFilter cannot compile the active rule set, and has withdrawn for kOtherFilter.
class DisplacedFilterTest : public HealthTest {
 protected:
  void SetUp() override {
    filter.can_load_rules = false;
    edit_rules();
    ASSERT_TRUE(cluster.run_until([&] { return !filter.lease.is_serving; }));
    end_bfd_session();
    ASSERT_FALSE(cluster.run_until([&] { return filter.lease.is_serving; }, 1s));
  }
  void end_bfd_session() {
    filter.routing = kUnrouted;
    failure_time = cluster.now;
  }
  void expect_return_within(Duration timeout) {
    const auto is_usable = [&] {
      return filter.lease.is_serving && filter.lease.is_accurate_after(failure_time, cluster.now);
    };
    EXPECT_TRUE(cluster.run_until(is_usable, timeout));
    EXPECT_FALSE(cluster.run_until([&] { return !is_usable(); }, 1s));
    filter.routing = kRouted;
  }

  TestNode& filter = cluster.get_node(kFilter);
  Instant failure_time;
};

TEST_F(DisplacedFilterTest, ReturnsWhenTheOtherFilterDies) {
  cluster.kill_node(kOtherFilter);
  expect_return_within(kPeerTimeout + 2 * kPollInterval);
}

TEST_F(DisplacedFilterTest, ReturnsWhenTheOtherFilterLosesItsRouter) {
  cluster.get_node(kOtherFilter).routing = kUnrouted;
  expect_return_within(kPeerTimeout + 2 * kPollInterval);
  cluster.get_node(kOtherFilter).routing = kRouted;
  EXPECT_TRUE(cluster.run_until([&] { return !filter.lease.is_serving; }, kPeerTimeout));
}

TEST_F(HealthTest, DisplacedFilterReturnsWhenTheOtherFilterLosesOneOfTwoRouters) {
  const auto set_sessions = [this](NodeId id, RouterSet routers) {
    cluster.get_node(id).routing = {
        .listed_routers = 0b11, .ready_routers = routers, .usable_routers = routers, .may_have_stale_session = false};
  };
  for (const auto& [id, node] : cluster.nodes) set_sessions(id, 0b11);
  TestNode& filter = cluster.get_node(kFilter);
  filter.can_load_rules = false;
  edit_rules();
  ASSERT_TRUE(cluster.run_until([&] { return !filter.lease.is_serving; }));
  set_sessions(kFilter, 0);
  for (const NodeId tracker : {0, 1, 2}) set_sessions(tracker, 0b01);
  set_sessions(kOtherFilter, 0b01);
  EXPECT_FALSE(cluster.run_until([&] { return filter.lease.is_serving; }, 1s)) << "the second router is off";

  for (const NodeId tracker : {0, 1, 2}) set_sessions(tracker, 0b11);
  EXPECT_TRUE(cluster.run_until([&] { return filter.lease.is_serving; }, 200ms));
  set_sessions(kFilter, 0b11);
  EXPECT_FALSE(cluster.run_until([&] { return !filter.lease.is_serving; }, 1s));
  set_sessions(kOtherFilter, 0b11);
  EXPECT_TRUE(cluster.run_until([&] { return !filter.lease.is_serving; }, 200ms));
}

TEST_F(DisplacedFilterTest, StaysOutWhileTheRouterUsesACutOffFilter) {
  cut_off_node(kOtherFilter);
  const auto is_serving_after_query = [&] {
    const bool is_answered = filter.lease.is_displaced && cluster.nodes.contains(kOtherFilter) &&
                             cluster.get_node(kOtherFilter).lease.is_serving;
    filter.routing.routers_with_other_filter = is_answered ? 1 : 0;
    return filter.lease.is_serving;
  };
  EXPECT_FALSE(cluster.run_until(is_serving_after_query, 1s));
  EXPECT_TRUE(cluster.get_node(kOtherFilter).lease.is_serving);
  cluster.kill_node(kOtherFilter);
  EXPECT_TRUE(cluster.run_until(is_serving_after_query, kPollInterval));
}

TEST_F(DisplacedFilterTest, WithdrawsAgainOnceTheRouterUsesACutOffFilter) {
  cut_off_node(kOtherFilter);
  expect_return_within(kPeerTimeout + 2 * kPollInterval);
  ASSERT_TRUE(filter.lease.is_displaced);
  filter.routing.routers_with_other_filter = 1;
  EXPECT_TRUE(cluster.run_until([&] { return !filter.lease.is_serving; }, kPollInterval));
}

/// A router that forwards no query gives this filter the same inputs as when the other one dies.
TEST_F(DisplacedFilterTest, ReturnsBesideACutOffFilterAndWithdrawsOnceItHearsIt) {
  cut_off_node(kOtherFilter);
  expect_return_within(kPeerTimeout + 2 * kPollInterval);
  EXPECT_TRUE(cluster.get_node(kOtherFilter).lease.is_serving);
  cluster.cut_links.clear();
  EXPECT_TRUE(cluster.run_until([&] { return !filter.lease.is_serving; }, kRuleSwapGrace + kPeerTimeout));
}

TEST_F(HealthTest, OnlyFilterReturnsAfterABfdFailureAlthoughItIsBehind) {
  cluster.kill_node(kOtherFilter);
  TestNode& filter = cluster.get_node(kFilter);
  filter.can_load_rules = false;
  edit_rules();
  cluster.run_for(1s);
  filter.routing = kUnrouted;
  ASSERT_TRUE(cluster.run_until([&] { return !filter.lease.is_serving; }));
  EXPECT_TRUE(cluster.run_until([&] { return filter.lease.is_serving; }, 600ms));
}

TEST_F(HealthTest, NoQuorumIsReportedWhileTooFewFiltersPermitInserts) {
  TestCluster site{3, 3};
  site.start_all();
  for (const int id : {(site.get_primary() + 1) % 3, 3, 4}) site.kill_node(static_cast<NodeId>(id));
  site.run_for(2s);
  EXPECT_EQ(site.insert_sessions(1, ProofLevel::kStrong), 0);
  EXPECT_EQ(site.get_node(5).get_status().health, Health::kReady);
  EXPECT_FALSE(site.get_node(5).get_status().has_tracker_quorum);
}

TEST_F(HealthTest, InsertsWaitWhileADeclaredRouterMayUseOnlyACutOffFilter) {
  const auto set_sessions = [this](NodeId id, RouterSet routers) {
    cluster.get_node(id).routing = {
        .listed_routers = 0b11, .ready_routers = routers, .usable_routers = routers, .may_have_stale_session = false};
  };
  for (const auto& [id, node] : cluster.nodes) set_sessions(id, id == kOtherFilter ? 0b01 : 0b11);
  cluster.run_for(100ms);
  cut_off_node(kFilter);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 0);

  for (const NodeId tracker : {0, 1, 2}) set_sessions(tracker, 0b01);
  cluster.run_for(4s);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 0) << "only the cut-off filter may reach the router";

  cluster.get_node(kOtherFilter).routing.retired_routers = 0b10;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
}

TEST(LinkMtuTest, OnlyAnMtuThatIsInsufficientForTheNodeItselfEndsReadiness) {
  TestCluster cluster(3, 2);
  cluster.start_all();
  for (const NodeId voter : {0, 1, 2}) cluster.get_node(voter).routing.link_mtu = 1570;
  for (const NodeId filter : {3, 4}) cluster.get_node(filter).routing.link_mtu = 1550;
  cluster.get_node(4).routing.is_link_mtu_insufficient = true;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_node(3).lease.get_health(cluster.now), Health::kReady);
  EXPECT_EQ(cluster.get_node(4).lease.get_health(cluster.now), Health::kDegraded);
}

}  // namespace
}  // namespace seawall::replication
