#include "bfd/session.h"

#include <gtest/gtest.h>

#include <vector>

namespace seawall::bfd {
namespace {

using namespace std::chrono_literals;

/// A node and a router on a link without delay.
class BfdSessionTest : public testing::Test {
 protected:
  BfdSessionTest() {
    node.set_enabled(true, now);
    router.set_enabled(true, now);
    run_for(100ms);
  }

  void exchange_packets() {
    for (bool is_active = true; is_active;) {
      is_active = false;
      while (const auto packet = node.take_due_packet(now)) {
        node_packets.emplace_back(now, *packet);
        if (is_node_heard) router.receive_packet(*packet, now);
        is_active = true;
      }
      while (const auto packet = router.take_due_packet(now)) {
        // A router such as BIRD answers a Poll at once but does not otherwise transmit on a state change.
        if (is_router_heard && (packet->final || !is_router_final_only)) node.receive_packet(*packet, now);
        is_active = true;
      }
    }
  }

  void run_for(Duration duration) {
    const Instant end = now + duration;
    while (now < end) {
      exchange_packets();
      now = std::min({end, node.get_next_deadline(), router.get_next_deadline()});
    }
    exchange_packets();
  }

  Instant now{100s};
  Session node{Timing{}, 1};
  Session router{Timing{}, 2};
  bool is_node_heard = true;
  bool is_router_heard = true;
  bool is_router_final_only = false;
  std::vector<std::pair<Instant, ControlPacket>> node_packets;
};

TEST_F(BfdSessionTest, DetectionTimeFollowsASlowerRouter) {
  router = Session({.interval = 300ms}, 3);
  router.set_enabled(true, now);
  run_for(2s);
  ASSERT_EQ(node.get_state(), State::kUp);
  EXPECT_EQ(node.get_peer_detection_time(), 900ms);
}

TEST_F(BfdSessionTest, EarlierSessionEndsWithAnAnswerOrAfterTheSlowestDetection) {
  node = Session({}, 3);
  is_node_heard = false;
  run_for(2900ms);
  EXPECT_FALSE(node.may_have_stale_peer(now)) << "the router has timed out and says Down";

  Session unanswered({}, 4);
  ASSERT_TRUE(unanswered.take_due_packet(now));
  EXPECT_TRUE(unanswered.may_have_stale_peer(now + 2999ms));
  EXPECT_FALSE(unanswered.may_have_stale_peer(now + 3s));
}

TEST_F(BfdSessionTest, StaysUpWithJitteredIntervalsAndNoPoll) {
  node_packets.clear();
  run_for(10s);
  ASSERT_GE(node_packets.size(), 500);
  for (size_t index = 1; index < node_packets.size(); ++index) {
    const auto& [time, packet] = node_packets[index];
    EXPECT_GE(time - node_packets[index - 1].first, 15ms);
    EXPECT_LE(time - node_packets[index - 1].first, 20ms);
    EXPECT_EQ(packet.state, State::kUp);
    EXPECT_FALSE(packet.poll);
  }
}

TEST_F(BfdSessionTest, RouterDetectsSilenceAfterThreeIntervals) {
  const Instant last_packet_time = node_packets.back().first;
  is_node_heard = false;
  run_for(last_packet_time + 59ms - now);
  EXPECT_EQ(router.get_state(), State::kUp);
  run_for(1ms);
  EXPECT_EQ(router.get_state(), State::kDown);
}

TEST_F(BfdSessionTest, StallDefersTheDetectionTimeoutWithinItsBounds) {
  struct Case {
    Duration stall_begin;  ///< All three are relative to the last packet.
    Duration stall_end;
    Duration expected_timeout;
  };
  for (const Case& entry : {Case{10ms, 70ms, 90ms}, Case{10ms, 110ms, 130ms}, Case{55ms, 58ms, 63ms},
                            Case{0ms, 35ms, 60ms}, Case{-50ms, 0ms, 60ms}}) {
    Session session = router;
    const Instant last_packet_time = node_packets.back().first;
    session.exclude_stall(last_packet_time + entry.stall_begin, last_packet_time + entry.stall_end);
    session.take_due_packet(last_packet_time + entry.expected_timeout - 1ms);
    EXPECT_EQ(session.get_state(), State::kUp);
    session.take_due_packet(last_packet_time + entry.expected_timeout);
    EXPECT_EQ(session.get_state(), State::kDown);
  }
}

TEST_F(BfdSessionTest, DeferralsOfRepeatedStallsDoNotAccumulate) {
  const Instant last_packet_time = node_packets.back().first;
  for (now = last_packet_time; now < last_packet_time + 70ms; now += 10ms) router.exclude_stall(now, now + 10ms);
  router.take_due_packet(now);
  EXPECT_EQ(router.get_state(), State::kDown);
}

TEST_F(BfdSessionTest, WithdrawalIsImmediateAndConfirmed) {
  is_router_final_only = true;
  node.set_enabled(false, now);
  EXPECT_FALSE(node.is_withdrawal_seen(now));
  exchange_packets();
  EXPECT_NE(router.get_state(), State::kUp);
  EXPECT_TRUE(node.is_withdrawal_seen(now));
}

TEST_F(BfdSessionTest, LostWithdrawalCountsOnlyAfterTheRouterTimesOut) {
  is_node_heard = false;
  node.set_enabled(false, now);
  for (int step = 0; step < 60; ++step) {
    run_for(1ms);
    EXPECT_FALSE(node.is_withdrawal_seen(now) && router.get_state() == State::kUp);
  }
  EXPECT_TRUE(node.is_withdrawal_seen(now));
}

TEST_F(BfdSessionTest, DisabledSessionSendsOnlyDownAtTheIdleRate) {
  node.set_enabled(false, now);
  run_for(1ms);
  node_packets.clear();
  run_for(30s);
  EXPECT_NE(router.get_state(), State::kUp);
  EXPECT_LE(node_packets.size(), 40);
  for (const auto& [time, packet] : node_packets) {
    EXPECT_EQ(packet.state, State::kDown);
    EXPECT_GE(packet.desired_min_tx_interval, 1s);
  }
}

TEST_F(BfdSessionTest, RecoveryDoesNotWaitForAPeriodicPacket) {
  is_router_final_only = true;
  for (const Duration outage : {Duration(1ms), Duration(500ms), Duration(10s)}) {
    node.set_enabled(false, now);
    run_for(outage);
    node.set_enabled(true, now);
    exchange_packets();
    EXPECT_EQ(router.get_state(), State::kUp);
    EXPECT_EQ(node.get_state(), State::kUp);
  }
}

TEST_F(BfdSessionTest, SessionReturnsWithinAnIntervalOrASixteenthOfALinkInterruption) {
  for (const Duration interruption : {70ms, 110ms, 300ms, 2000ms, 60'000ms}) {
    for (const auto& [is_uplink_working, is_downlink_working] :
         {std::pair{false, false}, {true, false}, {false, true}}) {
      is_node_heard = is_uplink_working;
      is_router_heard = is_downlink_working;
      run_for(interruption);
      ASSERT_NE(router.get_state(), State::kUp);
      is_node_heard = is_router_heard = is_router_final_only = true;
      run_for(std::clamp<Duration>(interruption / 16, 20ms, 1s));
      EXPECT_EQ(router.get_state(), State::kUp) << interruption.count() << is_uplink_working << is_downlink_working;
      is_router_final_only = false;
      run_for(100ms);
    }
  }
}

TEST_F(BfdSessionTest, UnansweredPollSlowsDownToTheIdleRate) {
  is_node_heard = is_router_heard = false;
  run_for(20s);
  node_packets.clear();
  run_for(30s);
  EXPECT_LE(node_packets.size(), 40);
}

TEST_F(BfdSessionTest, NodeThatNoLongerHearsTheRouterDoesNotBringItUp) {
  node.set_enabled(false, now);
  run_for(2s);
  is_router_heard = false;
  node.set_enabled(true, now);
  for (int step = 0; step < 400; ++step) {
    run_for(10ms);
    ASSERT_NE(router.get_state(), State::kUp);
  }
}

TEST_F(BfdSessionTest, RestartedNodeComesUpWithoutDelay) {
  is_router_final_only = true;
  node = Session(Timing{}, 3);
  run_for(1ms);
  node.set_enabled(true, now);
  exchange_packets();
  EXPECT_EQ(router.get_state(), State::kUp);
}

TEST_F(BfdSessionTest, IgnoresAPacketForAnotherSession) {
  node.receive_packet({.state = State::kDown, .detect_multiplier = 3, .my_discriminator = 2, .your_discriminator = 9},
                      now);
  EXPECT_EQ(node.get_state(), State::kUp);
}

TEST_F(BfdSessionTest, NeverSetsPollAndFinalTogether) {
  for (int cycle = 0; cycle < 10; ++cycle) {
    node.set_enabled(cycle % 2 == 1, now);
    run_for(30ms);
  }
  for (const auto& [time, packet] : node_packets) EXPECT_FALSE(packet.poll && packet.final);
}

TEST_F(BfdSessionTest, PeerThatHasTimedOutNoLongerLimitsTheTransmitRate) {
  for (const std::chrono::microseconds required_interval : {0s, 3600s}) {
    node = Session({}, 1);
    node.set_enabled(true, now);
    node.receive_packet({.state = State::kAdminDown,
                         .detect_multiplier = 3,
                         .my_discriminator = 2,
                         .desired_min_tx_interval = 1s,
                         .required_min_rx_interval = required_interval},
                        now);
    ASSERT_TRUE(node.take_due_packet(now));
    EXPECT_FALSE(node.take_due_packet(now + 2999ms));
    EXPECT_TRUE(node.take_due_packet(now + 3s)) << "a passive router would wait for this packet";
  }
}

}  // namespace
}  // namespace seawall::bfd
