#include "lab/traffic/packets/frame.h"

#include <xxhash.h>

#include <array>

#include "lab/traffic/model/address_plan.h"
#include "lab/traffic/model/hashing.h"
#include "packet/builder.h"
#include "packet/parser.h"
#include "session/query_probe.h"

namespace seawall::lab {
namespace {

constexpr uint64_t kRemoteIpv6Prefix = 0x3fff'0000'0000'0000;
/// Spreads the 29 varying bits of Flow::remote over 3fff::/20, so that only two remote addresses share a /48.
constexpr unsigned kRemoteIpv6Shift = 15;
constexpr std::string_view kQueryText{"\xff\xff\xff\xffTSource Engine Query\0\0\0", kQueryTagOffset - kUdpHeaderSize};
constexpr std::string_view kQueryReplyText{"\xff\xff\xff\xffI\x11Simulated server\0map\0", kQueryText.size()};
/// Every TCP data segment ends this far into its stream, so either side knows what to acknowledge without state.
constexpr uint32_t kStreamEnd = 2048;

/// The VXLAN header with VNI 1, and the MAC addresses.
constexpr std::array<uint8_t, kDatagramIpOffset - 2> kLinkHeader{
    kVxlanValidFlag, 0, 0, 0, 0, 0, 1, 0, 2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1};

constexpr uint32_t to_word(std::string_view text) {
  uint32_t word = 0;
  for (const char character : text) word = word << 8 | static_cast<uint8_t>(character);
  return word;
}

// By Message.
constexpr std::array<uint32_t, 8> kPayloadPrefixes{
    to_word(kHelloPrefix), to_word(kChallengePrefix), to_word(kResponsePrefix), to_word(kDataPrefix),
    to_word(kProbePrefix), to_word(kDataPrefix),      to_word(kDataPrefix),     to_word(kBlockedPrefix)};
constexpr std::array<uint8_t, 8> kTcpFlags{kTcpSyn,           kTcpSyn | kTcpAck, kTcpAck, kTcpAck | kTcpPsh,
                                           kTcpAck | kTcpPsh, kTcpFin | kTcpAck, kTcpRst, kTcpAck | kTcpPsh};

/// Stores big-endian 32-bit words and sums them for the Internet checksum.
struct WordWriter {
  uint8_t* position;
  uint64_t sum = 0;

  void write(uint32_t word) {
    store_big_endian_32(position, word);
    position += sizeof(word);
    sum += word;
  }
  void write_double(uint64_t words) {
    write(static_cast<uint32_t>(words >> 32));
    write(static_cast<uint32_t>(words));
  }
};

/// Never returns 0, which UDP reserves; 0xffff is the same value in one's complement.
uint16_t finish_checksum(uint64_t sum) { return static_cast<uint16_t>(0xffff - sum % 0xffff); }

/// Returns the sum of the two addresses.
uint64_t write_ipv4_header(const Frame& frame, uint32_t ip_size, uint8_t* header) {
  const Defect defect = frame.defect;
  const uint32_t version = defect == Defect::kShortIpHeader ? 0x43 : defect == Defect::kWrongIpVersion ? 0x55 : 0x45;
  const uint32_t fragment = defect == Defect::kFirstFragment ? 0x2000 : defect == Defect::kLaterFragment ? 185 : 0x4000;
  WordWriter fields{header};
  fields.write(version << 24 | (defect == Defect::kExcessiveIpLength ? 9000 : ip_size));
  fields.write(static_cast<uint32_t>(frame.tag) << 16 | fragment);
  fields.write(64U << 24 | uint32_t{frame.flow.is_tcp ? kProtocolTcp : kProtocolUdp} << 16);
  const uint64_t remote = frame.flow.remote;
  const uint64_t server = get_server_address(frame.flow.server, false).to_ipv4();
  WordWriter addresses{fields.position};
  addresses.write_double(frame.direction == Direction::kInbound ? remote << 32 | server : server << 32 | remote);
  store_big_endian_16(header + 10, finish_checksum(fields.sum + addresses.sum));
  return addresses.sum;
}

uint64_t write_ipv6_header(const Frame& frame, uint32_t ip_size, uint8_t* header) {
  WordWriter fields{header};
  fields.write(6U << 28);
  fields.write(static_cast<uint32_t>(ip_size - kIpv6HeaderSize) << 16 |
               uint32_t{frame.flow.is_tcp ? kProtocolTcp : kProtocolUdp} << 8 | 64);
  Address source{kRemoteIpv6Prefix | uint64_t{frame.flow.remote ^ kFirstRemoteAddress} << kRemoteIpv6Shift,
                 mix_bits(frame.flow.remote)};
  Address destination = get_server_address(frame.flow.server, true);
  if (frame.direction == Direction::kOutbound) std::swap(source, destination);
  WordWriter addresses{fields.position};
  addresses.write_double(source.high);
  addresses.write_double(source.low);
  addresses.write_double(destination.high);
  addresses.write_double(destination.low);
  return addresses.sum;
}

/// Writes what follows the ports.
void write_tcp_fields(const Frame& frame, uint32_t segment_size, WordWriter& writer) {
  const bool is_inbound = frame.direction == Direction::kInbound;
  const Message message = frame.message;
  uint32_t sequence = get_initial_sequence_number(frame.flow, frame.direction);
  uint32_t acknowledgement =
      get_initial_sequence_number(frame.flow, is_inbound ? Direction::kOutbound : Direction::kInbound) + 1;
  if (message >= Message::kConfirm) ++sequence;
  if (message >= Message::kData) {
    sequence += kStreamEnd - (segment_size - kTcpHeaderSizeWithTag);
    acknowledgement += kStreamEnd;
  }
  const uint8_t flags = kTcpFlags[static_cast<size_t>(message)];
  const uint32_t header_words = frame.defect == Defect::kShortTransportHeader ? 2 : kTcpHeaderSizeWithTag / 4;
  if (message == Message::kReset && frame.number_error != 0) sequence += frame.number_error - kStreamEnd;
  writer.write(sequence);
  writer.write((flags & kTcpAck) != 0 ? acknowledgement + frame.number_error : 0);
  writer.write(header_words << 28 | uint32_t{flags} << 16 | 0xffff);
  writer.write(0);
  writer.write(0x0101'080a);  // Two NOP options, then the timestamp option's kind and length.
  writer.write_double(frame.tag);
  if (has_tcp_payload(message)) writer.write(kPayloadPrefixes[static_cast<size_t>(message)]);
}

void write_udp_fields(const Frame& frame, uint32_t segment_size, WordWriter& writer) {
  writer.write((frame.defect == Defect::kShortTransportHeader ? 4 : segment_size) << 16);
  if (frame.message == Message::kQuery) [[unlikely]] {
    const std::string_view text = frame.direction == Direction::kInbound ? kQueryText : kQueryReplyText;
    for (size_t offset = 0; offset < text.size(); offset += 4) writer.write(to_word(text.substr(offset, 4)));
    writer.write_double(frame.tag);
    return;
  }
  writer.write(kPayloadPrefixes[static_cast<size_t>(frame.message)]);
  writer.write_double(frame.tag);
  const bool has_token = frame.message == Message::kAccept || frame.message == Message::kConfirm;
  if (has_token) writer.write_double(frame.flow.secret + frame.number_error);
}

bool is_addressed_to_server(ByteView datagram) {
  constexpr size_t kDestinationOffset = kDatagramIpOffset + 16;
  return datagram.size() >= kDestinationOffset + sizeof(uint32_t) && datagram[kDatagramIpOffset] >> 4 == 4 &&
         kProtectedIpv4Prefix.contains(Address::from_ipv4(load_big_endian_32(&datagram[kDestinationOffset])));
}

}  // namespace

[[gnu::flatten]] void write_frame(const Frame& frame, uint8_t* datagram) {
  const Flow& flow = frame.flow;
  constexpr size_t kAlwaysWrittenSize = 48;
  std::memset(datagram + kAlwaysWrittenSize, 0, kFrameHeadSize - kAlwaysWrittenSize);
  std::memcpy(datagram, kLinkHeader.data(), kLinkHeader.size());
  store_big_endian_16(datagram + kLinkHeader.size(), flow.is_ipv6 ? kEtherTypeIpv6 : kEtherTypeIpv4);

  uint8_t* header = datagram + kDatagramIpOffset;
  const auto ip_size = static_cast<uint32_t>(get_ip_size(frame));
  const uint64_t address_sum =
      flow.is_ipv6 ? write_ipv6_header(frame, ip_size, header) : write_ipv4_header(frame, ip_size, header);

  uint8_t* segment = header + get_ip_header_size(flow.is_ipv6);
  const auto segment_size = static_cast<uint32_t>(ip_size - get_ip_header_size(flow.is_ipv6));
  WordWriter writer{segment, address_sum + segment_size + (flow.is_tcp ? kProtocolTcp : kProtocolUdp)};
  const uint32_t ports = uint32_t{flow.remote_port} << 16 | flow.server_port;
  writer.write(frame.direction == Direction::kInbound ? ports : std::rotl(ports, 16));
  if (flow.is_tcp) {
    write_tcp_fields(frame, segment_size, writer);
  } else {
    write_udp_fields(frame, segment_size, writer);
  }
  store_big_endian_16(segment + (flow.is_tcp ? 16 : 6), finish_checksum(writer.sum));
}

std::optional<uint64_t> read_tag(ByteView datagram) {
  if (datagram.size() < kDatagramIpOffset + kIpv6HeaderSize) return std::nullopt;
  const uint8_t* header = &datagram[kDatagramIpOffset];
  const bool is_ipv6 = load_big_endian_16(header - 2) == kEtherTypeIpv6;
  const bool is_tcp = header[is_ipv6 ? 6 : 9] == kProtocolTcp;
  // The payload of a filter's probe is no tag, although it may decode as one.
  const auto load_word = [&](size_t offset) { return __builtin_bswap64(load_unaligned<uint64_t>(header + offset)); };
  if (is_probe_address(is_ipv6 ? Address{load_word(8), load_word(16)} : Address::from_ipv4(load_word(12) >> 32))) {
    return std::nullopt;
  }
  const size_t segment_offset = kDatagramIpOffset + get_ip_header_size(is_ipv6);
  size_t offset = segment_offset + (is_tcp ? kTcpTagOffset : kUdpTagOffset);
  if (!is_tcp && datagram.size() > offset && datagram[segment_offset + kUdpHeaderSize] == 0xff) {
    offset = segment_offset + kQueryTagOffset;
  }
  if (datagram.size() < offset + sizeof(uint64_t)) return std::nullopt;
  return uint64_t{load_big_endian_32(&datagram[offset])} << 32 | load_big_endian_32(&datagram[offset + 4]);
}

ByteView get_ip_packet(ByteView datagram) {
  const ByteView packet = datagram.subspan(kDatagramIpOffset);
  const size_t size =
      packet[0] >> 4 == 6 ? kIpv6HeaderSize + load_big_endian_16(&packet[4]) : load_big_endian_16(&packet[2]);
  return packet.first(std::min(size, packet.size()));
}

uint32_t hash_ip_packet(ByteView datagram) {
  const ByteView packet = get_ip_packet(datagram);
  return static_cast<uint32_t>(XXH3_64bits(packet.data(), packet.size()));
}

std::optional<Challenge> read_challenge(ByteView datagram) {
  // Nearly every datagram is for a server, which its destination's first bytes show without parsing.
  if (is_addressed_to_server(datagram)) return std::nullopt;
  Packet packet{};
  if (parse_datagram(datagram, packet) != ParseResult::kOk || packet.protocol != kProtocolTcp || !packet.has_ports()) {
    return std::nullopt;
  }
  const bool is_ipv4 = packet.is_ipv4();
  if (!(is_ipv4 ? kProtectedIpv4Prefix : kProtectedIpv6Prefix).contains(packet.source)) return std::nullopt;
  const uint64_t remote = is_ipv4
                              ? packet.destination.to_ipv4()
                              : (packet.destination.high ^ kRemoteIpv6Prefix) >> kRemoteIpv6Shift | kFirstRemoteAddress;
  return Challenge{static_cast<uint32_t>(remote), packet.destination_port, packet.get_tcp_acknowledgement(),
                   static_cast<uint32_t>(packet.source.low - get_server_address(0, !is_ipv4).low), packet.source_port};
}

}  // namespace seawall::lab
