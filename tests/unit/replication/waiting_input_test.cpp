// The input that waits at a tracker while it is paused.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

class WaitingInputTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.limits.timeouts.fill(1s);
    cluster.start_all();
    tracker_id = cluster.get_primary() == 1 ? 2 : 1;
    tracker = &cluster.get_node(tracker_id);
  }
  void submit_flow(TestNode& node) { node.replica.submit_inserts({&entry, 1}, InsertKind::kConfirmed, cluster.now); }
  void establish_session() {
    submit_flow(*tracker);
    ASSERT_TRUE(cluster.run_until([&] { return has_session() && tracker->table.find(entry.key).has_value(); }));
  }
  bool has_session() { return cluster.get_node(0).table.find(entry.key).has_value(); }
  bool wait_for_session(Duration timeout) {
    return cluster.run_until([&] { return has_session(); }, timeout);
  }
  bool wait_for_expiry(Duration timeout) {
    return cluster.run_until([&] { return !has_session(); }, timeout);
  }
  void observe_packet(uint8_t outdated_classes) {
    ObserverMode mode = tracker->lease.get_observer_mode(cluster.now);
    mode.outdated_classes = outdated_classes;
    SessionHit hit;
    tracker->table.observe({&entry.key, 1}, mode, {&hit, 1});
    EXPECT_TRUE(hit);
  }
  /// Pauses the tracker until the session has expired, and returns whether its resume revives it. Without
  /// `outdated_classes`, no packet has waited.
  bool is_revived_by_resume(std::optional<uint8_t> outdated_classes) {
    establish_session();
    auto paused = cluster.nodes.extract(tracker_id);
    EXPECT_TRUE(wait_for_expiry(10s));
    cluster.run_for(5s);
    if (outdated_classes) observe_packet(*outdated_classes);
    cluster.nodes.insert(std::move(paused));
    return wait_for_session(3s);
  }

  TestCluster cluster{3, 3};
  NodeId tracker_id = 0;
  TestNode* tracker = nullptr;
  /// Its timeout class is 0.
  SessionEntry entry{{Address::from_ipv4(1), Address::from_ipv4(2)}, {.proof = ProofLevel::kStrong}};
};

TEST_F(WaitingInputTest, PauseWithoutAPacketRevivesNoSession) { EXPECT_FALSE(is_revived_by_resume(std::nullopt)); }

TEST_F(WaitingInputTest, PacketThatWaitedAtAPausedNodeRevivesNoSession) { EXPECT_FALSE(is_revived_by_resume(0b01)); }

TEST_F(WaitingInputTest, PacketWithinTheTimeoutOfItsClassRestoresTheSession) {
  EXPECT_TRUE(is_revived_by_resume(0b10));
}

TEST_F(WaitingInputTest, HitAtANodeWithoutALinkToThePrimaryRevivesNoSession) {
  tracker = &cluster.get_node(3);
  cluster.run_for(1s);
  submit_flow(cluster.get_node(tracker_id));
  ASSERT_TRUE(wait_for_session(1s));
  cluster.cut_link(3, cluster.get_primary());
  cluster.run_for(2s);
  observe_packet(0);
  ASSERT_TRUE(wait_for_expiry(10s));
  cluster.run_for(5s);
  cluster.cut_links.clear();
  EXPECT_FALSE(wait_for_session(3s));
}

class LastTickTest : public WaitingInputTest {
 protected:
  /// A filter forwards a packet after its report for the session's last tick. Returns for how long another filter then
  /// lacks the session.
  Duration measure_gap(Duration report_age) {
    ++entry.key.remote_port;
    tracker = &cluster.get_node(tracker_id);
    establish_session();
    tracker = &cluster.get_node(5);
    const Tick active_until = cluster.get_node(0).table.find(entry.key).value().entry.value.active_until;
    EXPECT_TRUE(cluster.run_until([&] { return tracker->table.get_clock().horizons[0] + 1 == active_until; }));
    // The tick waits for this filter alone.
    cluster.get_node(3).are_workers_running = false;
    cluster.run_for(275ms + report_age);
    observe_packet(0);
    cluster.get_node(3).are_workers_running = true;
    Duration gap{};
    for (int step = 0; step < 300; ++step) {
      cluster.run_for(1ms);
      const auto session = cluster.get_node(4).table.find(entry.key);
      if (!session || !session->is_live) gap += 1ms;
    }
    return gap;
  }
};

TEST_F(LastTickTest, PacketAfterTheReportRestoresItsSessionWithinOneCommit) {
  for (const Duration report_age : {10ms, 40ms, 70ms}) EXPECT_LE(measure_gap(report_age), 10ms);
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_F(LastTickTest, PacketAfterTheReportKeepsItsSessionOnEveryNode) {
  const Duration gap = measure_gap(40ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(gap, Duration{}), "gap");
}

// The tracker is no member when its worker takes a packet, and is paused before the look-up.
TEST_F(WaitingInputTest, PauseInTheMiddleOfABatchRevivesNoSession) {
  establish_session();
  for (const auto& [id, node] : cluster.nodes) cluster.cut_link(id, tracker_id);
  cluster.run_for(1500ms);
  const ObserverMode mode = tracker->lease.get_observer_mode(cluster.now);
  ASSERT_TRUE(mode.mark_all);
  auto paused = cluster.nodes.extract(tracker_id);
  cluster.cut_links.clear();
  ASSERT_TRUE(wait_for_expiry(10s));
  cluster.run_for(5s);
  SessionHit hit;
  tracker->table.observe({&entry.key, 1}, mode, {&hit, 1});
  ASSERT_TRUE(hit);
  cluster.nodes.insert(std::move(paused));
  EXPECT_FALSE(wait_for_session(3s));
}

TEST_F(WaitingInputTest, OutdatedPacketRefreshesASessionThatAHoldHasKept) {
  for (const NodeId voter : {0, 1, 2}) cluster.get_node(voter).routing = {.may_have_stale_session = false};
  establish_session();
  auto paused = cluster.nodes.extract(tracker_id);
  ASSERT_FALSE(wait_for_expiry(10s));
  observe_packet(0b01);
  cluster.nodes.insert(std::move(paused));
  EXPECT_FALSE(wait_for_expiry(1s));
}

TEST_F(WaitingInputTest, FlowThatIsConfirmedUnderTheRulesFromBeforeAPauseRevivesNoSession) {
  auto paused = cluster.nodes.extract(tracker_id);
  const auto edit_rules = [](Replica& replica, RequestId id, Instant now) {
    replica.edit_rules(id, std::make_shared<const Bytes>(1, 1), now);
  };
  ASSERT_EQ(cluster.run_request(0, edit_rules).outcome, RequestOutcome::kSucceeded);
  submit_flow(cluster.get_node(0));
  ASSERT_TRUE(wait_for_session(1s));
  ASSERT_TRUE(wait_for_expiry(10s));

  tracker->can_load_rules = false;
  cluster.nodes.insert(std::move(paused));
  cluster.run_for(200ms);
  ASSERT_LE(cluster.get_node(0).table.get_clock().tick - tracker->table.get_clock().tick, 1);
  submit_flow(*tracker);
  EXPECT_FALSE(wait_for_session(2s));
  submit_flow(*tracker);
  EXPECT_TRUE(wait_for_session(250ms));
}

}  // namespace
}  // namespace seawall::replication
