#include "lab/traffic/packets/frame.h"

#include <gtest/gtest.h>

#include "lab/traffic/model/address_plan.h"
#include "packet/builder.h"
#include "packet/checksum.h"
#include "packet/parser.h"
#include "session/query_probe.h"

namespace seawall::lab {
namespace {

constexpr Flow kFlow{.secret = 0x1234'5678'ffff'fffe, .remote = 0x2abc'def0, .server = 7, .remote_port = 40'000};

struct ParsedFrame {
  explicit ParsedFrame(const Frame& frame) {
    write_frame(frame, datagram.data());
    result = parse_datagram(datagram, packet);
  }

  Bytes datagram = Bytes(1452);
  Packet packet{};
  ParseResult result = ParseResult::kOk;
};

void expect_valid_frame(const Frame& frame) {
  const ParsedFrame parsed(frame);
  const Packet& packet = parsed.packet;
  ASSERT_EQ(parsed.result, ParseResult::kOk);
  const bool is_inbound = frame.direction == Direction::kInbound;
  EXPECT_EQ(is_inbound ? packet.destination : packet.source, get_server_address(7, frame.flow.is_ipv6));
  EXPECT_EQ(is_inbound ? packet.source_port : packet.destination_port, 40'000);
  EXPECT_EQ(packet.ip_length, get_ip_size(frame));
  EXPECT_EQ(read_tag(parsed.datagram), frame.tag);
  EXPECT_EQ(read_challenge(parsed.datagram).has_value(), frame.flow.is_tcp && !is_inbound);
  const ByteView segment(packet.transport_header, packet.ip_header + packet.ip_length);
  EXPECT_EQ(compute_transport_checksum(packet.source, packet.destination, packet.protocol, segment), 0);
  EXPECT_TRUE(frame.flow.is_ipv6 || compute_checksum({packet.ip_header, kIpv4HeaderSize}) == 0);
}

TEST(FrameTest, EveryVariantParsesWithValidChecksums) {
  for (unsigned variant = 0; variant < 16 * 7; ++variant) {
    Frame frame{kFlow, static_cast<Direction>(variant & 1), static_cast<Message>(variant / 16)};
    frame.flow.is_ipv6 = (variant & 2) != 0;
    frame.flow.is_tcp = (variant & 4) != 0;
    frame.requested_size = (variant & 8) != 0 ? 1001 : 0;
    frame.tag = 0x0123'4567'89ab'cdef * variant;
    SCOPED_TRACE(variant);
    expect_valid_frame(frame);
  }
}

TEST(FrameTest, QueryProbeOfAFilterHasNoTag) {
  const Bytes payload(33, 1);
  for (const Address& source : {kFirstIpv4ProbeAddress, kFirstIpv6ProbeAddress}) {
    PacketSpec probe{.source = source, .destination = get_server_address(7, !source.is_ipv4()), .payload = payload};
    EXPECT_EQ(read_tag(build_datagram(probe)), std::nullopt);
    probe.source.low += kProbeAddressCount;
    EXPECT_NE(read_tag(build_datagram(probe)), std::nullopt);
  }
}

TEST(FrameTest, TcpAcknowledgesTheEndOfThePeersSegment) {
  Flow flow = kFlow;
  flow.is_tcp = true;
  for (const auto& [sent, answer] : {std::pair{Message::kOpen, Message::kAccept},
                                     {Message::kAccept, Message::kConfirm},
                                     {Message::kData, Message::kData}}) {
    const ParsedFrame segment({flow, Direction::kOutbound, sent, 500});
    const ParsedFrame acknowledgement({flow, Direction::kInbound, answer, 90});
    EXPECT_EQ(acknowledgement.packet.get_tcp_acknowledgement(), segment.packet.get_tcp_segment_end());
  }
}

TEST(FrameTest, MalformedFramesDoNotParseButKeepTheirTag) {
  for (const Defect defect :
       {Defect::kShortIpHeader, Defect::kExcessiveIpLength, Defect::kWrongIpVersion, Defect::kShortTransportHeader}) {
    const ParsedFrame parsed({.flow = kFlow, .tag = 99, .defect = defect});
    EXPECT_NE(parsed.result, ParseResult::kOk);
    EXPECT_EQ(read_tag(parsed.datagram), 99);
  }
}

TEST(FrameTest, TheHashCoversTheIpPacketOnly) {
  ParsedFrame parsed({.flow = kFlow, .requested_size = 100});
  const uint32_t hash = hash_ip_packet(parsed.datagram);
  ++parsed.datagram[kVxlanHeaderSize];
  ++parsed.datagram[22 + 100];
  EXPECT_EQ(hash_ip_packet(parsed.datagram), hash);
  ++parsed.datagram[22 + 99];
  EXPECT_NE(hash_ip_packet(parsed.datagram), hash);
}

TEST(FrameTest, AQueryIsA2sInfoWithItsTagInThePadding) {
  for (const bool is_ipv6 : {false, true}) {
    Frame frame{.flow = kFlow, .message = Message::kQuery, .tag = 0x0123'4567'89ab'cdef};
    frame.flow.is_ipv6 = is_ipv6;
    expect_valid_frame(frame);
    EXPECT_TRUE(
        to_string_view(ParsedFrame(frame).packet.get_payload()).starts_with("\xff\xff\xff\xffTSource Engine Query"));
  }
}

TEST(FrameTest, AChallengeNamesItsFlowInBothFamilies) {
  for (const bool is_ipv6 : {false, true}) {
    Frame frame{kFlow, Direction::kOutbound, Message::kConfirm};
    frame.flow.is_ipv6 = is_ipv6;
    frame.flow.is_tcp = true;
    const Challenge challenge = read_challenge(ParsedFrame(frame).datagram).value();
    EXPECT_EQ(std::pair(challenge.remote, challenge.server), std::pair(kFlow.remote, kFlow.server));
  }
}

}  // namespace
}  // namespace seawall::lab
