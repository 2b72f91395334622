#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kFilter = 3;
constexpr NodeId kTracker = 5;
constexpr auto kIdleTimeout = 10s;
constexpr auto kExpiryBound = 2 * kIdleTimeout + 2s;

/// Voters 0 to 2, filters 3 and 4, and a tracker without a vote. The table has one idle session.
class FixedMirrorTest : public testing::Test {
 protected:
  FixedMirrorTest() {
    cluster.options.roster.nodes.at(kTracker).kind = NodeKind::kNonVotingTracker;
    cluster.limits.timeouts.fill(kIdleTimeout);
    cluster.start_all();
    cluster.run_for(1s);
    EXPECT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  }

  bool wait_for_expiry(Duration timeout) {
    const auto has_expired = [this] {
      const auto session = cluster.get_node(4).table.find({Address::from_ipv4(1), Address::from_ipv4(0)});
      return !session || !session->is_live;
    };
    return cluster.run_until(has_expired, timeout);
  }
  /// Only the tracker's own cluster file has the tap.
  void connect_tap() {
    cluster.get_node(kTracker).routing.fixed_mirror_trackers = NodeSet().set(kTracker);
    cluster.run_for(100ms);
  }
  void end_tracker_bfd() {
    for (const NodeId id : {0, 1, 2, 5}) cluster.get_node(id).routing = kUnrouted;
  }
  /// Adds a router that has BFD only with the filters.
  void add_filter_router() {
    for (const NodeId id : {3, 4}) {
      Routing& routing = cluster.get_node(id).routing;
      routing.listed_routers = routing.ready_routers = routing.usable_routers = 0b11;
    }
    cluster.run_for(100ms);
  }
  void leave_membership(NodeId id) {
    ASSERT_EQ(cluster.run_request(id, &Replica::finish_drain).outcome, RequestOutcome::kSucceeded);
  }
  void stop_node(NodeId id) {
    leave_membership(id);
    cluster.kill_node(id);
  }
  void cut_off_tracker() {
    for (NodeId peer = 0; peer < kTracker; ++peer) cluster.cut_link(kTracker, peer);
  }
  bool is_expiry_held() { return cluster.get_node(4).get_status().hold_remaining > 0s; }

  TestCluster cluster{3, 3};
};

TEST_F(FixedMirrorTest, SessionExpiresAfterTheDeathOfATrackerWhoseMirrorHasMoved) {
  cluster.kill_node(kTracker);
  EXPECT_TRUE(wait_for_expiry(kExpiryBound));
}

TEST_F(FixedMirrorTest, StopOfATrackerWhoseMirrorHasMovedStartsNoHold) {
  stop_node(kTracker);
  EXPECT_FALSE(cluster.run_until([this] { return is_expiry_held(); }, 2s));
}

TEST_F(FixedMirrorTest, CutOffTrackerWithATapHoldsExpiryUntilItReturns) {
  connect_tap();
  cut_off_tracker();
  EXPECT_FALSE(wait_for_expiry(3 * kExpiryBound));
  cluster.cut_links.clear();
  EXPECT_FALSE(wait_for_expiry(kIdleTimeout));
  EXPECT_TRUE(wait_for_expiry(kExpiryBound - kIdleTimeout));
}

TEST_F(FixedMirrorTest, TapHoldsExpiryAfterARestartOfEachVoter) {
  connect_tap();
  cluster.kill_node(kTracker);
  for (const NodeId voter : {0, 1, 2}) {
    cluster.start_node(voter);
    ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
    cluster.run_for(500ms);
  }
  EXPECT_FALSE(wait_for_expiry(3 * kExpiryBound));
}

TEST_F(FixedMirrorTest, TrackerThatReturnedWithoutItsTapHoldsNoExpiry) {
  connect_tap();
  cluster.start_node(kTracker);
  ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
  cluster.kill_node(kTracker);
  EXPECT_TRUE(wait_for_expiry(kExpiryBound));
}

TEST_F(FixedMirrorTest, StoppedTrackerOfAStaticMirrorHoldsExpiryUntilItReturns) {
  end_tracker_bfd();
  stop_node(kTracker);
  EXPECT_FALSE(wait_for_expiry(3 * kExpiryBound));
  cluster.start_node(kTracker).routing = kUnrouted;
  EXPECT_FALSE(wait_for_expiry(kIdleTimeout));
  EXPECT_TRUE(wait_for_expiry(kExpiryBound - kIdleTimeout));
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_F(FixedMirrorTest, SessionExpiresAfterTheStopOfATrackerWhileNoTrackerHasBfd) {
  end_tracker_bfd();
  stop_node(kTracker);
  const bool has_expired = wait_for_expiry(kExpiryBound);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_expired), "has_expired");
}

TEST_F(FixedMirrorTest, RestartWithinOneTickStartsAHoldWithAStaticMirror) {
  end_tracker_bfd();
  const auto get_tick = [this] { return cluster.get_node(4).table.get_clock().tick; };
  ASSERT_TRUE(cluster.run_until([&, tick = get_tick()] { return get_tick() != tick; }));
  const Tick tick = get_tick();
  leave_membership(kTracker);
  cluster.get_node(kTracker).replica.cancel_drain(cluster.now);
  ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
  ASSERT_EQ(get_tick(), tick);
  EXPECT_TRUE(cluster.run_until([this] { return is_expiry_held(); }, 1s));
}

TEST_F(FixedMirrorTest, StopThatWaitsForNoRouterStartsAHold) {
  cluster.run_request(kTracker, &Replica::start_shutdown);
  stop_node(kTracker);
  EXPECT_TRUE(cluster.run_until([this] { return is_expiry_held(); }, 1s));
  EXPECT_TRUE(wait_for_expiry(kExpiryBound - 1s));
}

TEST_F(FixedMirrorTest, RouterThatOnlyTheMissingNodeListsHoldsExpiry) {
  Routing& routing = cluster.get_node(kFilter).routing;
  routing.listed_routers = routing.ready_routers = routing.usable_routers = 0b11;
  cluster.run_for(100ms);
  cluster.kill_node(kFilter);
  EXPECT_FALSE(wait_for_expiry(3 * kExpiryBound));
}

TEST_F(FixedMirrorTest, RouterThatOnlyFiltersListHoldsExpiryForACutOffTracker) {
  add_filter_router();
  cut_off_tracker();
  EXPECT_FALSE(wait_for_expiry(2 * kExpiryBound));
  cluster.cut_links.clear();
  EXPECT_TRUE(wait_for_expiry(kExpiryBound));
}

TEST_F(FixedMirrorTest, RouterThatOnlyFiltersListHoldsExpiryForAStoppedTracker) {
  add_filter_router();
  stop_node(kTracker);
  EXPECT_FALSE(wait_for_expiry(2 * kExpiryBound));
}

class EarlierPrimaryTest : public FixedMirrorTest {
 protected:
  EarlierPrimaryTest() {
    for (const NodeId voter : {0, 1, 2}) cluster.get_node(voter).has_wire_version_2 = true;
    cluster.run_for(100ms);
  }

  Tick get_tick() { return cluster.get_node(4).table.get_clock().tick; }
  bool wait_for_tick(Duration timeout) {
    return cluster.run_until([this, tick = get_tick()] { return get_tick() != tick; }, timeout);
  }
};

TEST_F(EarlierPrimaryTest, MembersStopTheTicksWhileATrackerOfAStaticMirrorIsDown) {
  end_tracker_bfd();
  cluster.kill_node(kTracker);
  cluster.run_for(5s);
  EXPECT_FALSE(wait_for_tick(kExpiryBound));
  EXPECT_TRUE(cluster.are_all_ready());
  EXPECT_EQ(cluster.insert_sessions(5, ProofLevel::kWeak), 5);
  cluster.start_node(kTracker);
  EXPECT_TRUE(wait_for_tick(2s));
}

TEST_F(EarlierPrimaryTest, MembersStopNoTickForATrackerWhoseMirrorHasMoved) {
  stop_node(kTracker);
  EXPECT_TRUE(wait_for_expiry(kExpiryBound));
}

TEST_F(EarlierPrimaryTest, TrackerWithATapExitsAsAMemberAndStartsAHold) {
  connect_tap();
  stop_node(kTracker);
  cluster.start_node(kTracker);
  EXPECT_TRUE(cluster.run_until([this] { return is_expiry_held(); }, 1s));
}

// The tracker leaves, as an earlier release does, because only the filters know of its tap. They learn of it
// afterwards, because the primary of this test would otherwise start the hold itself.
TEST_F(EarlierPrimaryTest, OneFilterStartsAHoldWhenATrackerWithATapReturnsWithTheEarlierRelease) {
  stop_node(kTracker);
  cluster.run_for(1s);
  std::vector<NodeId> lost_nodes;
  cluster.get_node(0).event_listener = [&](const Event& event) {
    if (event.kind == EventKind::kMemberLost) lost_nodes.push_back(event.node);
  };
  for (const NodeId filter : {3, 4}) cluster.get_node(filter).routing.fixed_mirror_trackers = NodeSet().set(kTracker);
  cluster.run_for(2s);
  ASSERT_FALSE(is_expiry_held());
  const Tick tick = get_tick();
  cluster.start_node(kTracker).has_wire_version_2 = true;
  cluster.get_node(3).send_delay = 5ms;
  const auto check_filter_until_hold = [this] {
    EXPECT_TRUE(cluster.get_node(3).lease.is_serving);
    return is_expiry_held();
  };
  ASSERT_TRUE(cluster.run_until(check_filter_until_hold, 1s));
  EXPECT_EQ(get_tick(), tick);
  EXPECT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }, 100ms));
  EXPECT_FALSE(wait_for_expiry(kIdleTimeout));
  EXPECT_TRUE(wait_for_expiry(kExpiryBound));
  EXPECT_EQ(lost_nodes, std::vector<NodeId>{3});
}

TEST_F(EarlierPrimaryTest, UpgradedVoterTakesOverAndStartsAHoldForATap) {
  const NodeId voter = (cluster.get_primary() + 1) % 3;
  cluster.get_node(voter).routing.fixed_mirror_trackers = NodeSet().set(voter);
  cluster.get_node(voter).has_wire_version_2 = false;
  EXPECT_TRUE(cluster.run_until([this] { return is_expiry_held(); }, 1s));
  EXPECT_EQ(cluster.get_primary(), voter);
}

TEST_F(EarlierPrimaryTest, UpgradedVoterStartsNoHoldIfEveryMirrorMoves) {
  const NodeId voter = (cluster.get_primary() + 1) % 3;
  cluster.get_node(voter).has_wire_version_2 = false;
  EXPECT_FALSE(cluster.run_until([this] { return is_expiry_held(); }, 2s));
  EXPECT_EQ(cluster.get_primary(), voter);
}

/// Two sites have a voter, two filters and a router each. The third location has only voter 2.
TEST(RouterlessVoterTest, ItsDeathHoldsExpiryOnlyOnceEvenIfThePrimaryNeverHeardIt) {
  TestCluster cluster{3, 4};
  const auto get_site = [](NodeId id) { return id == 2 ? 2 : id % 2; };
  for (RosterEntry& node : cluster.options.roster.nodes) {
    node.descriptor = R"({"site": "site-)" + std::to_string(get_site(node.id)) + R"("})";
  }
  const auto start_node = [&](NodeId id) {
    const RouterSet router = id == 2 ? 0 : RouterSet{1} << get_site(id);
    cluster.start_node(id).routing = {router, router, router, {}, false, std::nullopt, {1, 2}};
  };
  const auto expect_expiry = [&] {
    ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
    cluster.run_for(1s);
    ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
    cluster.kill_node(2);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.get_node(6).table.get_counts().total == 0; }, kExpiryBound));
  };
  cluster.limits.timeouts.fill(kIdleTimeout);
  for (NodeId id = 0; id < 7; ++id) start_node(id);
  expect_expiry();
  for (const NodeId voter : {0, 1}) {
    start_node(voter);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
    cluster.run_for(1s);
  }
  expect_expiry();
}

}  // namespace
}  // namespace seawall::replication
