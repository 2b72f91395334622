#include "replication/core/peer_table.h"

#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

class PeerTableTest : public testing::Test {
 protected:
  void record_filter(NodeId filter, Health health, const Routing& routing) {
    peers.record_summary(filter, {.incarnation = 1, .health = health, .routing = routing});
  }

  /// A single step would be a stall of this node.
  void run_for(Duration duration) {
    for (const Instant end = clock.get_now() + duration; clock.get_now() < end;)
      clock.advance_to(clock.get_now() + 1ms);
  }

  /// The peer's clock is an hour ahead.
  void record_poll(Duration delay) { peers.record_poll(3, {.send_time = clock.get_now() + 1h - delay}); }

  Clock clock{Instant(1h)};
  PeerTable peers{clock, 0, TestCluster(3, 4).options.roster};
};

TEST_F(PeerTableTest, FiltersInUseAreThoseThatARouterMaySendTo) {
  record_filter(3, Health::kReady, kRouted);
  record_filter(4, Health::kDegraded, kRouted);
  record_filter(5, Health::kDown, kRouted);
  record_filter(6, Health::kReady, kUnrouted);
  EXPECT_EQ(peers.find_used_filters(kPeerTimeout), NodeSet().set(3).set(4));
}

TEST_F(PeerTableTest, LateFilterIsInUseUntilTheCallersTimeout) {
  record_filter(3, Health::kDegraded, kRouted);
  run_for(2 * kPeerTimeout);
  EXPECT_TRUE(peers.find_used_filters(kPeerTimeout).none());
  EXPECT_EQ(peers.find_used_filters(kMemberLease), NodeSet().set(3));
  run_for(kMemberLease);
  EXPECT_TRUE(peers.find_used_filters(kMemberLease).none());
}

TEST_F(PeerTableTest, OwnStallIsNoSilenceOfAPeerUnlessItIsLong) {
  record_filter(3, Health::kReady, kRouted);
  clock.advance_to(clock.get_now() + 300ms);
  run_for(kPeerTimeout - 1ms);
  EXPECT_TRUE(peers.is_reachable(3));
  run_for(1ms);
  EXPECT_FALSE(peers.is_reachable(3));

  record_filter(3, Health::kReady, kRouted);
  clock.advance_to(clock.get_now() + kMemberLease);
  EXPECT_FALSE(peers.is_reachable(3));
}

TEST_F(PeerTableTest, PollAfterASilenceIsTimelyOnlyIfItsSendTimeRulesOutADelay) {
  record_poll(0ms);
  run_for(300ms);
  for (const Duration delay : {280ms, 200ms, 100ms}) {
    record_poll(delay);
    EXPECT_FALSE(peers.has_timely_polls(3)) << delay / 1ms;
  }
  record_poll(0ms);
  EXPECT_TRUE(peers.has_timely_polls(3));
}

TEST_F(PeerTableTest, PollAfterALongSilenceIsNotTimelyBecauseClocksDrift) {
  record_poll(0ms);
  run_for(1s);
  record_poll(0ms);
  EXPECT_FALSE(peers.has_timely_polls(3));
}

}  // namespace
}  // namespace seawall::replication
