// Flows that are past their handshake and have neither a session nor a hint.

#include <gtest/gtest-spi.h>

#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

PacketSpec make_data_segment(const Address& source) {
  PacketSpec segment = make_tcp(source, 1024, kTcpAck);
  segment.payload = to_byte_view("game data");
  return segment;
}

TEST(RunningTcp, GetsThePacketsOfAnAdoptionForOneToken) {
  TestFilter test;
  int admitted_count = 0;
  for (uint32_t number = 0; number < 300; ++number) {
    const Address source = make_spoofed_address(number);
    if (!test.is_forwarded(make_data_segment(source))) continue;
    ++admitted_count;
    for (int count = 0; count < 4; ++count) {
      ASSERT_EQ(test.get_reason(make_tcp(source, 1024, kTcpAck)), Reason::kProvisional);
    }
  }
  EXPECT_GE(admitted_count, 60);
}

TEST(RunningTcp, ForgedDataGetsAtMostFourMorePacketsPerToken) {
  TestFilter test;
  auto counts = test.send_traffic(15'000, 20s,
                                  [](uint32_t number) { return make_data_segment(make_spoofed_address(number % 50)); });
  EXPECT_LE(counts[Reason::kOutOfState], 200 * 21);
  EXPECT_LE(counts[Reason::kProvisional], 4 * counts[Reason::kOutOfState]);
}

TEST(RunningTcp, ContinuesWithoutAQuorum) {
  TestFilter test;
  test.context.has_quorum = false;
  auto counts = test.send_traffic(
      2000, 30s, [](uint32_t number) { return make_tcp(make_spoofed_address(number % 50), 1024, kTcpAck); });
  EXPECT_EQ(counts[Reason::kOutOfState], 50);
  EXPECT_EQ(counts[Reason::kProvisional], 60'000 - 50);
}

TEST(RunningTcp, AdmitsNoSynOfItsFlow) {
  for (const bool has_quorum : {true, false}) {
    TestFilter test("[limits.default]\nflows_per_second = 0");
    test.context.has_quorum = has_quorum;
    EXPECT_EQ(test.get_reason(make_data_segment(kPlayer)), Reason::kOutOfState);
    EXPECT_EQ(test.get_reason(make_tcp(kPlayer, 1024, kTcpSyn)), Reason::kFlowBudget);
  }
}

TEST(RunningTcp, RetransmissionToAClosedEphemeralPortOutranksAFlood) {
  TestFilter test;
  const auto make_flood_packet = [](uint32_t number) {
    return make_tcp(make_spoofed_address(number), 1024, kTcpAck, kServer, 32768 + number % 20'000);
  };
  int flood_count = test.send_traffic(10'000, 2s, make_flood_packet)[Reason::kOutOfState];
  int stalled_count = 0;
  for (uint32_t index = 0; index < 20; ++index) {
    const PacketSpec segment = make_tcp(make_spoofed_address(1'000'000 + index), 3306, kTcpAck, kServer, 40000);
    if (test.is_forwarded(segment)) continue;
    flood_count += test.send_traffic(10'000, 401ms, make_flood_packet)[Reason::kOutOfState];
    stalled_count += test.is_forwarded(segment) ? 0 : 1;
  }
  EXPECT_EQ(stalled_count, 0);
  EXPECT_LE(flood_count, 200 * 11);
}

// Each flow of the flood has the packets of the next test, so this limits the fixes of that issue.
TEST(RunningTcp, RepeatingFloodReachesNoClosedLowPort) {
  TestFilter test;
  const auto make_flood_packet = [](uint32_t number) {
    PacketSpec segment = make_data_segment(make_spoofed_address(number % 5000));
    segment.destination_port = 3306;
    return segment;
  };
  EXPECT_EQ(test.send_traffic(10'000, 10s, make_flood_packet)[Reason::kClosedPort], 100'000);
}

// A documented limit: once the session has expired, such a segment equals one of that flood.
TEST(RunningTcp, RemoteResumesAConnectionAtAClosedLowPortOnlyAfterTheServerHasSent) {
  TestFilter test;
  PacketSpec segment = make_data_segment(kPlayer);
  segment.destination_port = 20000;
  const auto get_retransmission = [&](uint32_t) { return segment; };
  EXPECT_EQ(test.send_traffic(1, 5s, get_retransmission)[Reason::kClosedPort], 5);
  test.state.add_hints(std::array{Hint{TestFilter::make_key(segment), HintKind::kExpectedReply}}, test.context.now);
  EXPECT_EQ(test.get_reason(segment), Reason::kExpectedReply);
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(RunningTcp, RemoteResumesAConnectionAtAClosedLowPort) {
  TestFilter test;
  PacketSpec segment = make_data_segment(kPlayer);
  segment.destination_port = 20000;
  test.add_session(segment);
  ExpiryClock clock{Tick{1100 + 4 * 7200}};
  clock.horizons.fill(clock.tick);
  test.table.set_clock(clock);
  const int dropped_count = test.send_traffic(1, 5s, [&](uint32_t) { return segment; })[Reason::kClosedPort];
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(dropped_count, 5), "dropped_count");
}

TEST(RunningTcp, KeepaliveAfterTwoIdleHoursGoesBeforeAFlood) {
  for (const uint16_t server_port : {kGamePort, uint16_t{40000}}) {
    TestFilter test;
    const PacketSpec keepalive = make_tcp(kPlayer, 3306, kTcpAck, kServer, server_port);
    test.add_session(keepalive);
    ExpiryClock clock{Tick{1100 + 4 * 7200}};
    clock.horizons.fill(clock.tick);
    test.table.set_clock(clock);
    const auto make_flood_packet = [&](uint32_t number) {
      return make_tcp(make_spoofed_address(number), 1024, kTcpAck, kServer, server_port);
    };
    for (int probe = 0; probe < 3; ++probe, test.context.now += 75s) {
      test.send_traffic(50'000, 1002ms, make_flood_packet);
      EXPECT_EQ(test.get_reason(keepalive), Reason::kOutOfState) << server_port;
    }
  }
}

TEST(RunningUdp, EndsWhenAPushAdmitsNoFlows) {
  TestFilter test;
  const PacketSpec packet = make_udp(kPlayer, 1024);
  EXPECT_EQ(test.send_traffic(50, 1s, [&](uint32_t) { return packet; })[Reason::kProvisional], 49);
  test.push_rules("[limits.default]\nflows_per_second = 0");
  EXPECT_EQ(test.get_reason(packet), Reason::kFlowBudget);
}

TEST(RunningUdp, NeedsATcpSessionOnceAPushRequiresIt) {
  const std::string rules =
      "[[server]]\naddress = '203.0.113.10'\nservices = ['tcp/27015', 'udp/27015:game']\n"
      "[profiles.game]\nexchange = true\n";
  TestFilter test(rules);
  const PacketSpec packet = make_udp(kPlayer, 1024);
  EXPECT_EQ(test.send_traffic(50, 1s, [&](uint32_t) { return packet; })[Reason::kProvisional], 49);
  test.push_rules(rules + "requires = 'tcp_session'");
  EXPECT_EQ(test.get_reason(packet), Reason::kPrerequisite);
  test.add_session(make_tcp(kPlayer, 1024, kTcpAck));
  EXPECT_TRUE(test.is_forwarded(packet));
}

TEST(RunningUdp, KeepsItsVerifiedRankInAFlood) {
  TestFilter test;
  test.add_session(make_udp(kPlayer, 5000));
  const auto make_flood_packet = [](uint32_t number) {
    return make_udp(make_spoofed_address(number % 11 == 0 ? number : number % 400), 1024);
  };
  test.send_traffic(44'000, 3s, make_flood_packet);
  ASSERT_EQ(test.get_reason(make_udp(kPlayer, 5001)), Reason::kAdmittedVerified);
  int lost_count = 0;
  for (int count = 0; count < 500; ++count) {
    test.send_traffic(44'000, 20ms, make_flood_packet);
    lost_count += test.is_forwarded(make_udp(kPlayer, 5001)) ? 0 : 1;
  }
  EXPECT_EQ(lost_count, 0);
}

TEST(RunningUdp, OneSourceKeepsTheVerifiedRankForFiveFlowsAtMost) {
  constexpr uint16_t kFlowCount = 20;
  TestFilter test;
  const auto locate_flow = [&](uint16_t port) {
    return test.state.flow_cache.locate_flow(test.state.hash_flow(TestFilter::make_key(make_udp(kPlayer, port))));
  };
  for (uint16_t index = 0; index < kFlowCount; ++index) {
    locate_flow(5000 + index).insert_entry({.rank = Rank::kVerified}, FlowCache::to_time(test.context.now));
    test.context.now += 250ms;
  }
  test.send_traffic(100, 30s, [](uint32_t number) { return make_udp(kPlayer, 5000 + number % kFlowCount); });
  int verified_count = 0;
  for (uint16_t index = 0; index < kFlowCount; ++index) {
    const auto entry = locate_flow(5000 + index).touch_entry(FlowCache::to_time(test.context.now));
    ASSERT_TRUE(entry);
    verified_count += entry->rank == Rank::kVerified ? 1 : 0;
  }
  EXPECT_GE(verified_count, 1);
  EXPECT_LE(verified_count, 5);
}

}  // namespace
}  // namespace seawall::filter
