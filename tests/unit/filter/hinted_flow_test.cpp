#include <gtest/gtest-spi.h>

#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

void add_hint(TestFilter& test, const PacketSpec& packet, HintKind kind) {
  test.state.add_hints(std::array{Hint{TestFilter::make_key(packet), kind}}, test.context.now);
}

TEST(ExpectedReply, PassesAtAnyPortForFiveSecondsDespiteADeniedSourceButNoOtherRule) {
  for (const PacketSpec& reply : {make_udp(kPlayer, 123, kServer, 123), make_udp(kPlayer, 53, kServer, 40000),
                                  make_tcp(kPlayer, 443, kTcpSyn | kTcpAck, kServer, 20000)}) {
    const std::string limits = "[limits.default]\nreply_packets_per_second = 0\nsyn_ack_packets_per_second = 0";
    TestFilter test(limits);
    EXPECT_FALSE(test.is_forwarded(reply));
    add_hint(test, reply, HintKind::kExpectedReply);
    test.context.now += 5s;
    EXPECT_EQ(test.get_reason(reply), Reason::kExpectedReply);
    test.push_rules("[[rule]]\naction = 'deny'\nsource = '198.51.100.1'");
    EXPECT_EQ(test.get_reason(reply), Reason::kExpectedReply);
    EXPECT_EQ(test.get_reason(make_udp(kPlayer, 5000)), Reason::kDenyRule) << "another flow of the address";
    test.push_rules("[[rule]]\naction = 'deny'\nsource = '198.51.100.1'\n[[rule]]\naction = 'deny'\nttl = 64");
    EXPECT_EQ(test.classify_packet(reply), (Verdict{.reason = Reason::kDenyRule, .rule_index = 1}));
    test.push_rules("[[rule]]\naction = 'block'\nsource = '198.51.100.1'");
    EXPECT_EQ(test.get_reason(reply), Reason::kBlockRule);
    test.context.now += 250ms;
    test.push_rules("[[rule]]\naction = 'deny'\nsource = '198.51.100.1'");
    EXPECT_EQ(test.get_reason(reply), Reason::kDenyRule);
    test.push_rules(limits);
    EXPECT_FALSE(test.is_forwarded(reply));
  }
}

TEST(ExpectedReply, OfARecentlyContactedAddressGoesBeforeAFloodWithoutItsHint) {
  for (const uint16_t server_port : {kGamePort, uint16_t{40000}}) {
    TestFilter test;
    add_hint(test, make_udp(kPlayer, 53, kServer, 50000), HintKind::kExpectedReply);
    const auto is_forwarded_in_flood = [&] {
      test.send_traffic(50'000, 2s, [&](uint32_t number) {
        return make_udp(make_spoofed_address(number), 53, kServer, server_port);
      });
      return test.is_forwarded(make_udp(kPlayer, 53, kServer, server_port));
    };
    test.context.now += 14min;
    EXPECT_TRUE(is_forwarded_in_flood()) << server_port;
    test.context.now += 2min;
    EXPECT_FALSE(is_forwarded_in_flood()) << server_port;
  }
}

TEST(ExpectedReply, IsIgnoredByTheFilterThatAdmittedTheCauseOfTheServersPacket) {
  TestFilter test;
  const PacketSpec join = make_udp(kPlayer, 5000);
  PacketSpec query = make_udp(kPlayer, 5001);
  query.payload = to_byte_view("\xff\xff\xff\xffTSource Engine Query");
  for (const auto& [packet, reason] : {std::pair{join, Reason::kProvisional}, {query, Reason::kQuery}}) {
    ASSERT_TRUE(test.is_forwarded(packet));
    test.context.now += 500ms;
    add_hint(test, packet, HintKind::kExpectedReply);
    EXPECT_EQ(test.get_reason(packet), reason);
  }
  EXPECT_TRUE(test.state.contacted_pairs.is_empty(FlowCache::to_time(test.context.now)));
}

// A known issue of the README, whose hint ExpectedReply.FollowsNoAnswerWhoseCauseTheMirrorLost shows.
// EXPECT_NONFATAL_FAILURE marks the checks that are expected to fail.
TEST(ExpectedReply, OfAnAnswerWhoseCauseTheMirrorLostIsIgnoredByEveryFilter) {
  TestFilter admitting_filter;
  TestFilter other_filter;
  const PacketSpec spoofed_packet = make_udp(kPlayer, 5000);
  ASSERT_TRUE(admitting_filter.is_forwarded(spoofed_packet));
  const auto passes_deny_rule = [&](TestFilter& test) {
    add_hint(test, spoofed_packet, HintKind::kExpectedReply);
    test.push_rules("[[rule]]\naction = 'deny'\nsource = '198.51.100.1'");
    return test.is_forwarded(spoofed_packet);
  };
  EXPECT_FALSE(passes_deny_rule(admitting_filter));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(passes_deny_rule(other_filter)), "passes_deny_rule");

  const auto outranks_flood = [](TestFilter& test) {
    test.push_rules("");
    test.context.now += 14min;
    test.flood_udp(2s);
    return test.is_forwarded(make_udp(kPlayer, 5001));
  };
  EXPECT_FALSE(outranks_flood(admitting_filter));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(outranks_flood(other_filter)), "outranks_flood");
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(ExpectedReply, ThatOvertakesItsHintPassesInABurstOfLookUps) {
  const auto count_dropped_replies = [](Duration hint_delay) {
    TestFilter test;
    test.context.filters_in_use = 3;
    int dropped_count = 0;
    for (uint16_t port = 40'000; port < 40'100; ++port, test.context.now += 1ms) {
      const PacketSpec reply = make_udp(kPlayer, 53, kServer, port);
      if (hint_delay == 0ms) add_hint(test, reply, HintKind::kExpectedReply);
      dropped_count += test.is_forwarded(reply) ? 0 : 1;
      test.context.now += hint_delay;
      add_hint(test, reply, HintKind::kExpectedReply);
    }
    return dropped_count;
  };
  EXPECT_EQ(count_dropped_replies(0ms), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_dropped_replies(1ms), 0), "count_dropped_replies");
}

TEST(OtherHints, DoNotOverrideADenyRule) {
  TestFilter test("[[rule]]\naction = 'deny'\nsource = '198.51.100.1'");
  add_hint(test, make_udp(kPlayer, 53), HintKind::kExpectedReply);
  for (const HintKind kind : {HintKind::kProvisionalFlow, HintKind::kActiveFlow}) {
    add_hint(test, make_udp(kPlayer, 5000), kind);
    EXPECT_EQ(test.get_reason(make_udp(kPlayer, 5000)), Reason::kDenyRule);
  }
}

TEST(SynAck, ThatOvertakesItsHintPassesAtAnyPortDuringAUdpFlood) {
  TestFilter test;
  test.send_traffic(50'000, 1s,
                    [](uint32_t number) { return make_udp(make_spoofed_address(number), 1024, kServer, number); });
  for (const uint16_t port : {1000, 20000, 27015, 40000}) {
    EXPECT_EQ(test.get_reason(make_tcp(kPlayer, 443, kTcpSyn | kTcpAck, kServer, port)), Reason::kReply);
  }
}

TEST(HintedFlows, StayWithinTheirBudgets) {
  struct Case {
    const char* limit;
    HintKind kind;
    Reason within;
    Reason above;
  };
  for (const Case& test_case :
       {Case{"[limits.default]\nexpected_reply_packets", HintKind::kExpectedReply, Reason::kExpectedReply,
             Reason::kExpectedReplyBudget},
        Case{"[site]\npackets", HintKind::kExpectedReply, Reason::kExpectedReply, Reason::kSiteBudget},
        Case{"[limits.default]\nactive_packets", HintKind::kActiveFlow, Reason::kActiveFlow, Reason::kActiveFlowBudget},
        Case{"[site]\nactive_packets", HintKind::kActiveFlow, Reason::kActiveFlow, Reason::kSiteBudget}}) {
    SCOPED_TRACE(test_case.limit);
    TestFilter test(std::string(test_case.limit) + "_per_second = 300");
    add_hint(test, make_udp(kPlayer, 1), test_case.kind);
    auto counts = test.send_traffic(5000, 4s, [](uint32_t) { return make_udp(kPlayer, 1); });
    EXPECT_GE(counts[test_case.within], 300 * 4);
    EXPECT_LE(counts[test_case.within], 300 * 5);
    EXPECT_EQ(counts[test_case.within] + counts[test_case.above], 20'000);
  }
}

TEST(ActiveFlow, NeedsNoRenewalAndNoSiteBudgetWithoutAQuorum) {
  TestFilter test("[site]\nactive_packets_per_second = 1");
  test.context.has_quorum = false;
  const PacketSpec packet = make_udp(kPlayer, 1, kServer, 80);
  add_hint(test, packet, HintKind::kActiveFlow);
  EXPECT_EQ(test.send_traffic(100, 60s, [&](uint32_t) { return packet; })[Reason::kActiveFlow], 6000);
  test.context.has_quorum = true;
  test.send_traffic(100, 16s, [&](uint32_t) { return packet; });
  EXPECT_EQ(test.get_reason(packet), Reason::kClosedPort);
}

TEST(ActiveFlow, OfAPlayerLosesNothingToFloodsOfOtherActiveFlows) {
  TestFilter test("[limits.default]\nactive_packets_per_second = 5000");
  add_hint(test, make_udp(kPlayer, 1), HintKind::kActiveFlow);
  add_hint(test, make_udp(kPlayer, 1), HintKind::kProvisionalFlow);
  const auto make_packet = [](uint32_t number) { return make_udp(make_spoofed_address(number % 5), 1); };
  for (uint32_t number = 0; number < 5; ++number) add_hint(test, make_packet(number), HintKind::kActiveFlow);
  EXPECT_GT(test.send_traffic(50'000, 1s, make_packet)[Reason::kActiveFlowBudget], 40'000);
  for (int round = 0; round < 100; ++round) {
    test.send_traffic(50'000, 20ms, make_packet);
    ASSERT_EQ(test.get_reason(make_udp(kPlayer, 1)), Reason::kActiveFlow);
  }
}

TEST(ActiveFlows, ShareTheLimitOnWeakTrafficAndThenThatOfProvisionalFlows) {
  for (const uint32_t session_count : {0, 25, 50}) {
    SCOPED_TRACE(session_count);
    // The guaranteed rates of 50 sessions fill the limit.
    TestFilter test("[limits.default]\nweak_packets_per_second = 10000\npackets_per_second = 1000");
    const auto make_packet = [](uint32_t number) { return make_udp(make_spoofed_address(number % 100), 1); };
    for (uint32_t number = 0; number < 100; ++number) {
      if (number < session_count) test.add_session(make_packet(number), ProofLevel::kWeak);
      add_hint(test, make_packet(number), HintKind::kActiveFlow);
    }
    add_hint(test, make_udp(kPlayer, 1), HintKind::kActiveFlow);
    test.send_traffic(50'000, 4s, make_packet);
    int forwarded_count = 0;
    for (int round = 0; round < 200; ++round) {
      auto counts = test.send_traffic(50'000, 20ms, make_packet);
      forwarded_count += counts[Reason::kEstablished] + counts[Reason::kActiveFlow] + 1;
      ASSERT_EQ(test.get_reason(make_udp(kPlayer, 1)), Reason::kActiveFlow);
    }
    EXPECT_NEAR(forwarded_count, 4 * 11'000, 440);
  }
}

TEST(ActiveFlow, OfAnAddressWithAStrongSessionLosesNothingToForgedFlowsAtAPlayersRate) {
  TestFilter test("[limits.default]\nweak_packets_per_second = 10000\npackets_per_second = 1000");
  test.add_session(make_tcp(kPlayer, 1, kTcpAck, parse_address("203.0.113.11")));
  add_hint(test, make_udp(kPlayer, 1), HintKind::kActiveFlow);
  const auto make_packet = [](uint32_t number) { return make_udp(make_spoofed_address(number % 1000), 1); };
  for (uint32_t number = 0; number < 1000; ++number) add_hint(test, make_packet(number), HintKind::kActiveFlow);
  EXPECT_GT(test.send_traffic(50'000, 1s, make_packet)[Reason::kActiveFlowBudget], 30'000);
  for (int round = 0; round < 100; ++round) {
    test.send_traffic(50'000, 20ms, make_packet);
    ASSERT_EQ(test.get_reason(make_udp(kPlayer, 1)), Reason::kActiveFlow);
  }
}

TEST(NewFlows, ContinueAtAnotherFilter) {
  TestFilter draining;
  TestFilter other("[limits.default]\nout_of_state_packets_per_second = 0");
  ASSERT_EQ(draining.get_reason(make_tcp(kPlayer, 1, kTcpSyn)), Reason::kAdmitted);
  EXPECT_EQ(other.get_reason(make_tcp(kPlayer, 1, kTcpAck)), Reason::kOutOfStateBudget);
  other.state.add_hints(draining.filter.get_new_flows(), other.context.now);
  EXPECT_EQ(other.get_reason(make_tcp(kPlayer, 1, kTcpAck)), Reason::kProvisional);
  ASSERT_EQ(draining.get_reason(make_tcp(kPlayer, 1, kTcpAck)), Reason::kProvisional);
  EXPECT_TRUE(draining.filter.get_new_flows().empty());
}

}  // namespace
}  // namespace seawall::filter
