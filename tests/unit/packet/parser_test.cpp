#include "packet/parser.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "packet/builder.h"
#include "packet/checksum.h"

namespace seawall {
namespace {

constexpr size_t kIp = kDatagramIpOffset;

PacketSpec make_spec(bool is_ipv4, uint8_t protocol) {
  return {.source = parse_address(is_ipv4 ? "192.0.2.1" : "2001:db8:1::1"),
          .destination = parse_address(is_ipv4 ? "203.0.113.9" : "2001:db8:2::9"),
          .protocol = protocol,
          .source_port = 50000,
          .destination_port = 27015,
          .tcp_flags = kTcpSyn,
          .tcp_sequence = 0xfffffffe,
          .tcp_acknowledgement = 7,
          .payload = to_byte_view("hello")};
}

void insert_bytes(Bytes& datagram, size_t offset, const Bytes& bytes) {
  datagram.insert(datagram.begin() + static_cast<ptrdiff_t>(offset), bytes.begin(), bytes.end());
}

void increase_length(Bytes& datagram, size_t offset, int amount) {
  store_big_endian_16(&datagram[offset], load_big_endian_16(&datagram[offset]) + amount);
}

void add_vlan_tag(Bytes& datagram, uint8_t high, uint8_t low) { insert_bytes(datagram, kIp - 2, {high, low, 0, 5}); }

/// Returns an edit that inserts `options`, whose size is a multiple of 4, into an IPv4 header.
std::function<void(Bytes&)> add_ipv4_options(const Bytes& options) {
  return [options](Bytes& datagram) {
    insert_bytes(datagram, kIp + kIpv4HeaderSize, options);
    datagram[kIp] += options.size() / 4;
    increase_length(datagram, kIp + 2, static_cast<int>(options.size()));
  };
}

/// Inserts an 8-byte extension header before all others.
void add_extension_header(Bytes& datagram, uint8_t type, uint8_t byte_2 = 0, uint8_t byte_3 = 0) {
  insert_bytes(datagram, kIp + kIpv6HeaderSize, {datagram[kIp + 6], 0, byte_2, byte_3, 0, 0, 0, 0});
  datagram[kIp + 6] = type;
  increase_length(datagram, kIp + 4, 8);
}

struct Case {
  const char* description;
  bool is_ipv4;
  uint8_t protocol;
  std::function<void(Bytes&)> edit;
  ParseResult expected;
};

const std::vector<Case> kCases = {
    {"IPv4 UDP", true, kProtocolUdp, [](Bytes&) {}, ParseResult::kOk},
    {"IPv4 TCP", true, kProtocolTcp, [](Bytes&) {}, ParseResult::kOk},
    {"IPv6 UDP", false, kProtocolUdp, [](Bytes&) {}, ParseResult::kOk},
    {"IPv6 TCP", false, kProtocolTcp, [](Bytes&) {}, ParseResult::kOk},
    {"trailing padding", true, kProtocolTcp, [](Bytes& bytes) { bytes.resize(256, 0xff); }, ParseResult::kOk},
    {"VLAN", true, kProtocolUdp, [](Bytes& bytes) { add_vlan_tag(bytes, 0x81, 0); }, ParseResult::kOk},
    {"QinQ", false, kProtocolUdp,
     [](Bytes& bytes) {
       add_vlan_tag(bytes, 0x81, 0);
       add_vlan_tag(bytes, 0x88, 0xa8);
     },
     ParseResult::kOk},
    {"three tags", true, kProtocolUdp,
     [](Bytes& bytes) {
       for (int count = 0; count < 3; ++count) add_vlan_tag(bytes, 0x81, 0);
     },
     ParseResult::kMalformed},
    {"IPv4 options", true, kProtocolTcp, add_ipv4_options({1, 1, 1, 0}), ParseResult::kOk},
    {"131 as option data and as padding", true, kProtocolUdp,
     add_ipv4_options({7, 7, 8, 131, 0, 0, 1, 0, 131, 0, 0, 0}), ParseResult::kOk},
    {"loose source route", true, kProtocolUdp, add_ipv4_options({131, 7, 4, 192, 0, 2, 1, 0}),
     ParseResult::kMalformedTransport},
    {"strict source route after other options", true, kProtocolTcp,
     add_ipv4_options({148, 4, 0, 0, 1, 137, 7, 4, 192, 0, 2, 1}), ParseResult::kMalformedTransport},
    {"option length 1", true, kProtocolUdp, add_ipv4_options({7, 1, 1, 0}), ParseResult::kMalformedTransport},
    {"option past the header", true, kProtocolUdp, add_ipv4_options({7, 5, 4, 0}), ParseResult::kMalformedTransport},
    {"option without a length", true, kProtocolUdp, add_ipv4_options({1, 1, 1, 7}), ParseResult::kMalformedTransport},
    {"TCP options", true, kProtocolTcp,
     [](Bytes& bytes) {
       insert_bytes(bytes, kIp + 40, {2, 4, 5, 0xb4});
       bytes[kIp + 32] = 6 << 4;
       increase_length(bytes, kIp + 2, 4);
     },
     ParseResult::kOk},
    {"hop-by-hop, routing, atomic fragment and destination options", false, kProtocolUdp,
     [](Bytes& bytes) {
       for (const uint8_t type : {60, 44, 43, 0}) add_extension_header(bytes, type);
     },
     ParseResult::kOk},
    {"nine extension headers", false, kProtocolUdp,
     [](Bytes& bytes) {
       for (int count = 0; count < 9; ++count) add_extension_header(bytes, 60);
     },
     ParseResult::kMalformedTransport},
    {"hop-by-hop options second", false, kProtocolUdp,
     [](Bytes& bytes) {
       for (const uint8_t type : {0, 60}) add_extension_header(bytes, type);
     },
     ParseResult::kMalformedTransport},
    {"routing type 0", false, kProtocolUdp, [](Bytes& bytes) { add_extension_header(bytes, 43, 0, 1); },
     ParseResult::kMalformedTransport},
    {"segment routing with a segment left", false, kProtocolUdp,
     [](Bytes& bytes) { add_extension_header(bytes, 43, 4, 1); }, ParseResult::kMalformedTransport},
    {"a later fragment header inside a first fragment", false, kProtocolUdp,
     [](Bytes& bytes) {
       add_extension_header(bytes, 44, 1, 0);
       add_extension_header(bytes, 44, 0, 1);
     },
     ParseResult::kMalformedTransport},
    {"IPv4-mapped source", false, kProtocolUdp, [](Bytes& bytes) { Address::from_ipv4(1).store_ipv6(&bytes[kIp + 8]); },
     ParseResult::kMalformedTransport},
    {"IPv4-mapped destination", false, kProtocolUdp,
     [](Bytes& bytes) { Address::from_ipv4(1).store_ipv6(&bytes[kIp + 24]); }, ParseResult::kMalformed},
    {"no VXLAN flag", true, kProtocolUdp, [](Bytes& bytes) { bytes[0] = 0; }, ParseResult::kMalformed},
    {"ARP", true, kProtocolUdp, [](Bytes& bytes) { bytes[kIp - 1] = 6; }, ParseResult::kNotIp},
    {"version differs from the EtherType", true, kProtocolUdp, [](Bytes& bytes) { bytes[kIp] = 0x65; },
     ParseResult::kMalformed},
    {"IPv4 header length 16", true, kProtocolUdp, [](Bytes& bytes) { bytes[kIp] = 0x44; }, ParseResult::kMalformed},
    {"truncated payload", true, kProtocolUdp, [](Bytes& bytes) { bytes.pop_back(); }, ParseResult::kMalformed},
    {"UDP longer than its packet", true, kProtocolUdp, [](Bytes& bytes) { increase_length(bytes, kIp + 24, 1); },
     ParseResult::kMalformedTransport},
    {"TCP data offset 16", true, kProtocolTcp, [](Bytes& bytes) { bytes[kIp + 32] = 4 << 4; },
     ParseResult::kMalformedTransport},
    {"TCP data offset past the packet", true, kProtocolTcp, [](Bytes& bytes) { bytes[kIp + 32] = 15 << 4; },
     ParseResult::kMalformedTransport},
    {"TCP fragment at byte 8", true, kProtocolTcp, [](Bytes& bytes) { bytes[kIp + 7] = 1; },
     ParseResult::kMalformedTransport},
    {"fragment past 65,535 bytes", true, kProtocolUdp,
     [](Bytes& bytes) { store_big_endian_16(&bytes[kIp + 6], 0x1fff); }, ParseResult::kMalformedTransport},
};

Bytes build_case(const Case& test_case) {
  Bytes datagram = build_datagram(make_spec(test_case.is_ipv4, test_case.protocol));
  test_case.edit(datagram);
  return datagram;
}

TEST(Parser, ClassifiesEachDatagram) {
  for (const Case& test_case : kCases) {
    SCOPED_TRACE(test_case.description);
    const Bytes datagram = build_case(test_case);
    Packet packet{};
    EXPECT_EQ(parse_datagram(datagram, packet), test_case.expected);
    if (test_case.expected != ParseResult::kOk) continue;
    const PacketSpec spec = make_spec(test_case.is_ipv4, test_case.protocol);
    EXPECT_EQ(packet.source, spec.source);
    EXPECT_EQ(packet.destination, spec.destination);
    EXPECT_EQ(packet.protocol, spec.protocol);
    EXPECT_EQ(packet.source_port, 50000);
    EXPECT_EQ(packet.destination_port, 27015);
    EXPECT_EQ(packet.fragment, Fragment::kNone);
    EXPECT_EQ(to_string_view(packet.get_payload()), "hello");
  }
}

TEST(Parser, KeepsTheDeclaredLengthOfATruncatedCopy) {
  Bytes datagram = build_datagram(make_spec(true, kProtocolTcp));
  datagram.resize(datagram.size() - 3);
  Packet packet{};
  ASSERT_EQ(parse_datagram(datagram, packet, Truncation::kAllow), ParseResult::kOk);
  EXPECT_EQ(to_string_view(packet.get_payload()), "he");
  EXPECT_EQ(packet.get_tcp_segment_end(), 4U);  // It wraps: 0xfffffffe, the SYN and five bytes.
  EXPECT_EQ(packet.get_tcp_acknowledgement(), 7U);
}

TEST(Parser, ReadsPortsOnlyFromTheFirstFragment) {
  for (const bool is_ipv4 : {true, false}) {
    PacketSpec spec = make_spec(is_ipv4, kProtocolUdp);
    spec.has_more_fragments = true;
    Bytes datagram = build_datagram(spec);
    increase_length(datagram, datagram.size() - 9, 2000);
    Packet packet{};
    ASSERT_EQ(parse_datagram(datagram, packet), ParseResult::kOk);
    EXPECT_EQ(packet.fragment, Fragment::kFirst);
    EXPECT_EQ(packet.destination_port, 27015);

    spec.fragment_offset = 1480;
    datagram = build_datagram(spec);
    ASSERT_EQ(parse_datagram(datagram, packet), ParseResult::kOk);
    EXPECT_EQ(packet.fragment, Fragment::kLater);
    EXPECT_FALSE(packet.has_ports());
    EXPECT_EQ(packet.destination_port, 0);
  }
}

TEST(Parser, ReadsTheHeaderThatAnIcmpErrorQuotes) {
  for (const bool is_ipv4 : {true, false}) {
    Bytes quotation = build_ip_packet(make_spec(is_ipv4, kProtocolTcp));
    quotation.resize((is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize) + 8);
    PacketSpec spec = make_spec(is_ipv4, is_ipv4 ? kProtocolIcmp : kProtocolIcmpv6);
    spec.icmp_type = 3;
    spec.payload = quotation;
    const Bytes datagram = build_datagram(spec);
    Packet error{};
    Packet quoted{};
    ASSERT_EQ(parse_datagram(datagram, error), ParseResult::kOk);
    EXPECT_TRUE(error.is_icmp() && error.is_icmp_error());
    ASSERT_TRUE(parse_quoted_packet(error, quoted));
    EXPECT_EQ(quoted.source_port, 50000);
    error.captured_payload_length -= 5;
    EXPECT_FALSE(parse_quoted_packet(error, quoted));
  }
}

auto list_members(const Packet& packet) {
  return std::tie(packet.source, packet.destination, packet.ip_header, packet.transport_header, packet.payload,
                  packet.ip_length, packet.payload_length, packet.captured_payload_length, packet.source_port,
                  packet.destination_port, packet.protocol, packet.ttl, packet.tcp_flags, packet.fragment);
}

TEST(Parser, StaysInsideDamagedDatagramsAndItsFastPathAgrees) {
  std::mt19937 random(1);
  size_t parsed_count = 0;
  for (int round = 0; round < 400'000; ++round) {
    Bytes edited = build_case(kCases[random() % kCases.size()]);
    edited[random() % edited.size()] = static_cast<uint8_t>(random() >> (24 + random() % 8));
    const Bytes datagram(edited.data(), edited.data() + edited.size() - random() % 2 * (random() % edited.size()));
    Packet packet{};
    Packet expected{};
    const Truncation truncation = round % 2 == 0 ? Truncation::kAllow : Truncation::kRefuse;
    const ParseResult result = parse_datagram(datagram, packet, truncation);
    ASSERT_EQ(result, parse_any_datagram(datagram, expected, truncation));
    if (result != ParseResult::kOk) continue;
    ASSERT_TRUE(list_members(packet) == list_members(expected));
    ++parsed_count;
    ASSERT_LE(packet.payload + packet.captured_payload_length, datagram.data() + datagram.size());
    ASSERT_LE(packet.captured_payload_length, packet.payload_length);
  }
  EXPECT_GT(parsed_count, 10'000U);
}

TEST(Parser, FastPathForFragmentsAgreesAtEveryBoundary) {
  size_t visited_count = 0;
  for (const uint8_t protocol : {kProtocolUdp, kProtocolTcp}) {
    Bytes datagram = build_datagram(make_spec(true, protocol));
    datagram.resize(kIp + 48);
    for (const uint16_t field : {0x0000, 0x4000, 0x2000, 0x6000, 0x0001, 0x2001, 0x1ff9, 0x1ffa, 0x1ffb, 0x3fff}) {
      for (uint16_t ip_length = 0; ip_length <= 50; ++ip_length) {
        for (uint16_t udp_length = 0; udp_length <= 32; ++udp_length) {
          store_big_endian_16(&datagram[kIp + 2], ip_length);
          store_big_endian_16(&datagram[kIp + 6], field);
          store_big_endian_16(&datagram[kIp + kIpv4HeaderSize + 4], udp_length);
          visit_plain_fragment(datagram, [&](const Packet& packet) {
            Packet expected{};
            ASSERT_EQ(parse_any_datagram(datagram, expected), ParseResult::kOk);
            ASSERT_TRUE(list_members(packet) == list_members(expected));
            ++visited_count;
          });
        }
      }
    }
  }
  EXPECT_GT(visited_count, 3000U);
}

TEST(Checksum, MatchesTheExampleOfRfc1071) {
  EXPECT_EQ(compute_checksum(Bytes{0x00, 0x01, 0xf2, 0x03, 0xf4, 0xf5, 0xf6, 0xf7}), 0xffff - 0xddf2);
  EXPECT_EQ(compute_checksum(Bytes{0x12, 0x34, 0x56}), 0xffff - 0x6834);
}

TEST(Builder, WritesChecksumsThatVerifyOverAnExplicitPseudoHeader) {
  for (const bool is_ipv4 : {true, false}) {
    for (const uint8_t protocol : {kProtocolTcp, kProtocolUdp}) {
      const Bytes packet = build_ip_packet(make_spec(is_ipv4, protocol));
      const size_t header_size = is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize;
      // The addresses end the IP header, so they and the segment are contiguous.
      Bytes summed(packet.begin() + (is_ipv4 ? 12 : 8), packet.end());
      insert_bytes(summed, 0, {0, protocol, 0, static_cast<uint8_t>(packet.size() - header_size)});
      EXPECT_EQ(compute_checksum(summed), 0);
      EXPECT_TRUE(!is_ipv4 || compute_checksum({packet.data(), header_size}) == 0);
    }
  }
}

}  // namespace
}  // namespace seawall
