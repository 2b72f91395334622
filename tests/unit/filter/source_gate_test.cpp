#include "rules/formats/codec.h"
#include "rules/formats/formatter.h"
#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

constexpr uint16_t kPort = 25565;
const std::string kServers =
    "[[server]]\naddress = '203.0.113.10'\nservices = ['tcp/25565:minecraft', 'tcp/27015', 'udp/27015']\n"
    "[[protected]]\nprefix = '2001:db8:5ea::/64'\nservices = ['tcp/25565:minecraft']\n";

PacketSpec make_syn(const Address& source, uint16_t source_port, const Address& server = kServer) {
  return make_tcp(source, source_port, kTcpSyn, server, kPort);
}

void add_notice(TestFilter& test, const Address& source, SourceEvent event, const Address& server = kServer) {
  test.state.source_gate.add_notices(std::array{SourceNotice{{source, server, kPort, kPort, Transport::kTcp}, event}},
                                     test.context.now);
}

TEST(SourceGate, RefusesOnlyNewFlowsOfThatSourceAndService) {
  TestFilter test(kServers);
  test.add_session(make_syn(kPlayer, 1));
  EXPECT_EQ(test.get_reason(make_syn(kPlayer, 2)), Reason::kAdmitted);
  add_notice(test, kPlayer, SourceEvent::kBlocked);
  EXPECT_EQ(test.get_reason(make_tcp(kPlayer, 1, kTcpAck, kServer, kPort)), Reason::kEstablished);
  EXPECT_EQ(test.get_reason(make_tcp(kPlayer, 2, kTcpAck, kServer, kPort)), Reason::kProvisional);
  EXPECT_EQ(test.get_reason(make_syn(kPlayer, 3)), Reason::kSourceBlocked);
  EXPECT_EQ(test.get_reason(make_tcp(kPlayer, 3, kTcpSyn)), Reason::kAdmitted);
  EXPECT_EQ(test.get_reason(make_syn(make_spoofed_address(1), 3)), Reason::kAdmitted);
  add_notice(test, kPlayer, SourceEvent::kAtConnectionLimit);
  EXPECT_EQ(test.get_reason(make_syn(kPlayer, 3)), Reason::kSourceConnections);
  add_notice(test, kPlayer, SourceEvent::kReleased);
  EXPECT_EQ(test.get_reason(make_syn(kPlayer, 3)), Reason::kAdmitted);
}

TEST(SourceGate, ReportsTheFlowsOfAPausedSourceAtABoundedRate) {
  TestFilter test(kServers);
  SourceGate& gate = test.state.source_gate;
  add_notice(test, kPlayer, SourceEvent::kPaused);
  EXPECT_EQ(test.get_reason(make_syn(kPlayer, 3)), Reason::kSourceBurst);
  const SourceNotice expected{{kPlayer, kServer, 3, kPort, Transport::kTcp}, SourceEvent::kFlowRefused};
  EXPECT_EQ(gate.take_refused_flows(), std::vector{expected});
  test.send_traffic(10'000, 100ms, [](uint32_t number) { return make_syn(kPlayer, 1024 + number); });
  EXPECT_NEAR(gate.take_refused_flows().size(), 47, 5);
  test.context.now += 750ms;
  EXPECT_EQ(test.get_reason(make_syn(kPlayer, 3)), Reason::kAdmitted) << "the pause was not renewed";
  add_notice(test, kPlayer, SourceEvent::kBlocked);
  test.context.now += 1s;
  EXPECT_EQ(test.get_reason(make_syn(kPlayer, 4)), Reason::kSourceBlocked);
  EXPECT_TRUE(gate.take_refused_flows().empty());
}

TEST(SourceGate, RefusesAWholeIpv6PrefixUntilTheNoticesEnd) {
  TestFilter test(kServers);
  const Address server = parse_address("2001:db8:5ea::10");
  add_notice(test, parse_address("2001:db8:c::"), SourceEvent::kBlocked, server);
  test.context.now += 6s;
  EXPECT_EQ(test.get_reason(make_syn(parse_address("2001:db8:c::77"), 1, server)), Reason::kSourceBlocked);
  EXPECT_EQ(test.get_reason(make_syn(parse_address("2001:db8:c:1::77"), 1, server)), Reason::kAdmitted);
  test.context.now += 2s;
  EXPECT_EQ(test.get_reason(make_syn(parse_address("2001:db8:c::77"), 1, server)), Reason::kAdmitted);
}

TEST(SourceGate, SparesAnExemptSourceButKeepsItsBudgets) {
  TestFilter test(kServers + "[[rule]]\naction = 'exempt'\nsource = '198.51.100.1'");
  add_notice(test, kPlayer, SourceEvent::kBlocked);
  const auto send_syns = [&](Duration duration) {
    return test.send_traffic(50'000, duration, [](uint32_t number) { return make_syn(kPlayer, 1024 + number); });
  };
  EXPECT_EQ(send_syns(4ms)[Reason::kAdmitted], 200);
  EXPECT_LT(send_syns(1s)[Reason::kAdmitted], 2000);
}

TEST(SourceGate, PausesABurstUntilTheTrackersHaveCountedIt) {
  TestFilter test(kServers);
  test.context.filters_in_use = 3;
  auto counts = test.send_traffic(10'000, 10ms, [](uint32_t number) { return make_syn(kPlayer, 1024 + number); });
  EXPECT_EQ(counts[Reason::kAdmitted], 3);
  EXPECT_EQ(counts[Reason::kSourceBurst], 97);
}

TEST(SourceGate, SpoofedSynsCostAPlayerAtMostOneRetry) {
  TestFilter test(kServers);
  const auto spoof_player = [&](Duration duration) {
    test.send_traffic(500, duration, [](uint32_t number) { return make_syn(kPlayer, 1024 + number); });
  };
  int retry_count = 0;
  for (uint16_t port = 1; port <= 100; ++port) {
    spoof_player(330ms);
    if (test.is_forwarded(make_syn(kPlayer, port))) continue;
    spoof_player(1s);
    ASSERT_TRUE(test.is_forwarded(make_syn(kPlayer, port))) << port;
    ++retry_count;
  }
  EXPECT_LE(retry_count, 8);
}

TEST(SourceLimits, NeedRuleFormat3OnlyWhereAFileStatesThem) {
  for (const std::string text :
       {"", "[limits.default]\nsource_max_connections = 3", "[[rule]]\naction = 'exempt'\nsource = '192.0.2.1'",
        "[[rule]]\naction = 'rate_limit'\npackets_per_second = 9\nper = 'source'",
        "[profiles.own]\nexchange = true\nsource_flows_per_minute = 7"}) {
    const TestFilter test(kServers + text);
    const rules::Spec& spec = test.context.rules->get_spec();
    EXPECT_EQ(rules::find_format3_feature(spec).has_value(), !text.empty()) << text;
    EXPECT_EQ(rules::decode(rules::encode(spec)), spec) << text;
    EXPECT_EQ(rules::parse_rules(rules::format_rules(spec), "rules.toml"), spec) << text;
  }
}

TEST(SourceRates, GiveEachSourceOfARuleItsOwnRateBesideASpoofedFlood) {
  TestFilter test("[[rule]]\naction = 'allow'\nprotocol = 'udp'\npackets_per_second = 100\nper = 'source'");
  std::array<int, 3> counts{};
  for (uint32_t number = 0; number < 600'000; ++number, test.context.now += 5us) {
    counts[0] += int{test.is_forwarded(make_udp(make_spoofed_address(number), 1))};
    if (number % 100 == 0) counts[1] += int{test.is_forwarded(make_udp(kPlayer, number / 100))};
    if (number % 2500 == 0) counts[2] += int{test.is_forwarded(make_udp(parse_address("198.51.100.2"), 1))};
  }
  EXPECT_EQ(counts[0], 600'000);
  EXPECT_NEAR(counts[1], 100 * 3.5, 2);
  EXPECT_EQ(counts[2], 240);
}

}  // namespace
}  // namespace seawall::filter
