// A session neither expires before its timeout, nor returns without a packet.

#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr NodeId kFilter = 3;
constexpr Duration kExpiryBound = 2 * 4s + 2s;

class LifetimeTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.limits.timeouts.fill(4s);
    cluster.start_all();
    cluster.run_for(1s);
    ASSERT_EQ(cluster.insert_sessions(2, ProofLevel::kStrong), 2);
  }
  static SessionKey make_key(uint32_t remote) { return {Address::from_ipv4(remote), Address::from_ipv4(0)}; }
  bool has_session(uint32_t remote) { return cluster.get_node(5).table.find(make_key(remote)).has_value(); }
  bool wait_for_expiry(uint32_t remote) {
    return cluster.run_until([&] { return !has_session(remote); }, kExpiryBound);
  }
  void observe_packet(uint32_t remote) {
    TestNode& filter = cluster.get_node(kFilter);
    const SessionKey key = make_key(remote);
    SessionHit hit;
    filter.table.observe({&key, 1}, filter.lease.get_observer_mode(cluster.now), {&hit, 1});
    EXPECT_TRUE(hit);
  }
  void cut_off_filter() {
    for (const NodeId peer : {0, 1, 2, 4, 5}) cluster.cut_link(kFilter, peer);
  }
  void reconnect_filter() {
    cluster.cut_links.clear();
    ASSERT_TRUE(cluster.run_until([this] { return cluster.are_all_ready(); }));
    cluster.run_for(1s);
  }
  void set_progress(const ClassMoveProgress& progress) {
    for (const auto& [id, node] : cluster.nodes) node->class_move_progress = progress;
  }
  void push_rules(uint64_t version) {
    const auto push = [version](Replica& replica, RequestId id, Instant now) {
      replica.push_rules(id, {.version = version, .content = std::make_shared<const Bytes>(version)}, now);
    };
    ASSERT_EQ(cluster.run_request(kFilter, push).outcome, RequestOutcome::kSucceeded);
  }

  /// Voters 0 to 2, filters 3 to 5.
  TestCluster cluster{3, 3};
};

TEST_F(LifetimeTest, SessionSurvivesUntilTheScanAfterAPushReachesIt) {
  set_progress({1});
  const SessionTable& table = cluster.get_node(5).table;
  const Tick active_until = table.find(make_key(1)).value_or(StoredSession{}).entry.value.active_until;
  ASSERT_TRUE(cluster.run_until([&] { return active_until - table.get_clock().horizons[0] <= 2; }, 30s));
  push_rules(2);
  EXPECT_FALSE(wait_for_expiry(1));
  cluster.kill_node(cluster.get_primary());
  cluster.run_for(kExpiryBound);
  EXPECT_FALSE(wait_for_expiry(1));
  set_progress({2});
  EXPECT_TRUE(wait_for_expiry(1));
}

TEST_F(LifetimeTest, SessionThatIsInsertedAfterAScanSurvivesUntilTheNext) {
  set_progress({1, cluster.get_node(0).table.get_clock().tick});
  ASSERT_EQ(cluster.insert_sessions(1, ProofLevel::kStrong), 1);
  EXPECT_FALSE(wait_for_expiry(3));
  set_progress({1});
  EXPECT_TRUE(wait_for_expiry(3));
}

TEST_F(LifetimeTest, SessionsExpireWhileTheScanIsAlwaysOnePushBehind) {
  uint64_t version = 1;
  for (const Instant end = cluster.now + kExpiryBound - 1s; cluster.now < end; cluster.run_for(500ms)) {
    set_progress({version});
    push_rules(++version);
  }
  EXPECT_FALSE(has_session(1));
}

TEST_F(LifetimeTest, RecentHitAtACutOffFilterRevivesNoOtherSession) {
  cut_off_filter();
  cluster.run_for(2s);
  observe_packet(2);
  cluster.run_for(2 * kExpiryBound);
  ASSERT_FALSE(has_session(2));
  observe_packet(1);
  reconnect_filter();
  EXPECT_FALSE(has_session(2));
  EXPECT_TRUE(has_session(1));
}

TEST_F(LifetimeTest, HitAtACutOffFilterCountsForAWholeTimeout) {
  cut_off_filter();
  for (int packet_count = 0; packet_count < 6; ++packet_count) {
    observe_packet(1);
    cluster.run_for(3800ms);
  }
  ASSERT_FALSE(has_session(1));
  reconnect_filter();
  EXPECT_TRUE(has_session(1));
}

}  // namespace
}  // namespace seawall::replication
