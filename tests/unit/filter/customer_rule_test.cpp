#include <fmt/format.h>

#include "filter/sampling/sample.h"
#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

constexpr uint16_t kNeighbourPort = 27016;
const Address kIpv6Server = parse_address("2001:db8::10");
const Address kStranger = parse_address("192.0.2.9");

/// Returns a dual-stack server that has `rules` and kGamePort, and a neighbour at its IPv4 address.
std::string make_customer_tables(const std::string& rules) {
  return fmt::format(R"(
    [[protected]]
    prefix = '2001:db8::/64'
    [[server]]
    address = '2001:db8::10'
    name = 'own'
    services = 'udp/27015'
    [[server]]
    address = '203.0.113.10'
    name = 'own'
    services = ['udp/27015', 'tcp/27015']
    [[server]]
    address = '203.0.113.10'
    name = 'neighbour'
    services = 'udp/27016'
    [[customer]]
    server = 'own'
    assigned = '2027-01-01T00:00:00Z'
    rules_version = 1
    rules = '''[{}]'''
  )",
                     rules);
}

constexpr const char* kOnlyThePlayer = R"({"action": "deny", "source_not": "198.51.100.1"})";

TEST(CustomerRule, DropsOtherSourcesOnlyAtItsServer) {
  TestFilter test(make_customer_tables(kOnlyThePlayer));
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 5000)), Reason::kAdmitted);
  EXPECT_EQ(test.get_reason(make_udp(kStranger, 5000)), Reason::kCustomerRule);
  EXPECT_EQ(test.get_reason(make_tcp(kStranger, 5000, kTcpSyn)), Reason::kCustomerRule);
  EXPECT_EQ(test.get_reason(make_udp(parse_address("2001:db8:1::1"), 5000, kIpv6Server)), Reason::kCustomerRule);
  EXPECT_EQ(test.get_reason(make_udp(kStranger, 5000, kServer, kNeighbourPort)), Reason::kAdmitted);
}

TEST(CustomerRule, DroppedPacketsUseNoBudgetAndOthersKeepTheirs) {
  TestFilter test(make_customer_tables(kOnlyThePlayer));
  EXPECT_EQ(test.flood_udp(1s), (std::map<Reason, int>{{Reason::kCustomerRule, 50'000}}));
  EXPECT_EQ(test.get_reason(make_udp(kPlayer, 5000)), Reason::kAdmitted);

  test.push_rules(make_customer_tables(R"({"action": "deny", "source_not": "10.0.0.0/8"})"));
  EXPECT_GT(test.flood_udp(1s)[Reason::kFlowBudget], 45'000);
}

TEST(CustomerRule, OnlyABlockEndsASession) {
  for (const PacketSpec& packet :
       {make_udp(kStranger, 5000), make_udp(parse_address("2001:db8:1::1"), 5000, kIpv6Server)}) {
    TestFilter test(make_customer_tables(kOnlyThePlayer));
    test.add_session(packet);
    test.add_session(make_udp(kStranger, 5000, kServer, kNeighbourPort));
    EXPECT_EQ(test.get_reason(packet), Reason::kEstablished);
    test.push_rules(make_customer_tables(fmt::format(R"({}, {{"name": "ban", "action": "block", "source": "{}"}})",
                                                     kOnlyThePlayer, to_string(packet.source))));
    const Bytes datagram = build_datagram(packet);
    const NamedVerdict verdict = name_verdict(test.classify_datagram(datagram), test.context.rules,
                                              ByteView(datagram).subspan(kVxlanHeaderSize));
    EXPECT_EQ(fmt::format("{} {}", verdict.reason, verdict.rule), "customer_rule ban");
    EXPECT_EQ(test.get_reason(make_udp(kStranger, 5000, kServer, kNeighbourPort)), Reason::kEstablished);
  }
}

TEST(CustomerRule, DecidesEachPacketOfALargeBatch) {
  TestFilter test(make_customer_tables(R"({"action": "block", "source_port": "1-99"})"));
  std::vector<Bytes> buffers;
  std::vector<bool> expected_drops;
  for (uint32_t number = 0; number < 700; ++number) {
    const bool is_ipv6 = number % 5 == 0;
    const uint16_t port = is_ipv6 || number % 7 != 0 ? kGamePort : kNeighbourPort;
    const PacketSpec packet = make_udp(is_ipv6 ? Address{0x2400ULL << 48, number} : make_spoofed_address(number),
                                       number % 3 == 0 ? 99 : 5000, is_ipv6 ? kIpv6Server : kServer, port);
    if (number % 2 == 0) test.add_session(packet);
    buffers.push_back(build_datagram(packet));
    expected_drops.push_back(number % 3 == 0 && port == kGamePort);
  }
  std::vector<bool> drops;
  for (const Verdict verdict :
       test.filter.classify_batch(std::vector<ByteView>(buffers.begin(), buffers.end()), test.context))
    drops.push_back(verdict.reason == Reason::kCustomerRule);
  EXPECT_EQ(drops, expected_drops);
}

TEST(CustomerRule, RestrictsAnAllowRuleAndFollowsTheMode) {
  const std::string tables = make_customer_tables(R"({"action": "block", "payload": "64 61", "payload_offset": 5})");
  TestFilter test(tables + "[[rule]]\naction = 'allow'\nsource = '192.0.2.9'");
  PacketSpec packet = make_udp(kStranger, 5000);
  EXPECT_EQ(test.get_reason(packet), Reason::kCustomerRule);
  packet.payload = to_byte_view("game d");
  EXPECT_EQ(test.get_reason(packet), Reason::kAllowRule);

  test.add_session(make_udp(kPlayer, 5000));
  for (const Address& source : {kPlayer, kStranger}) {
    test.push_rules(tables + "[modes]\n'203.0.113.10' = 'observe'");
    EXPECT_EQ(test.classify_packet(make_udp(source, 5000)), (Verdict{Reason::kCustomerRule, true, 0}));
    test.push_rules(tables + "[modes]\n'203.0.113.10' = 'bypass'");
    EXPECT_TRUE(test.is_forwarded(make_udp(source, 5000)));
  }
}

TEST(CustomerRule, ThatDeniesSourcesSparesAnExpectedReply) {
  TestFilter test(make_customer_tables(kOnlyThePlayer));
  const PacketSpec reply = make_udp(kStranger, 27011);
  test.state.add_hints(std::array{Hint{TestFilter::make_key(reply), HintKind::kExpectedReply}}, test.context.now);
  EXPECT_EQ(test.get_reason(reply), Reason::kExpectedReply);
  test.push_rules(make_customer_tables(R"({"action": "block", "source_not": "198.51.100.1"})"));
  EXPECT_EQ(test.get_reason(reply), Reason::kCustomerRule);
}

}  // namespace
}  // namespace seawall::filter
