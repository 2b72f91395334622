#pragma once

#include <algorithm>
#include <cstdint>

#include "packet/packet.h"

namespace seawall {

inline constexpr int kVlanTagCountMax = 2;
inline constexpr int kExtensionHeaderCountMax = 8;

enum class ParseResult : uint8_t {
  kOk,
  kNotIp,               ///< A well-formed frame of another EtherType, such as ARP. No Packet member is valid.
  kMalformed,           ///< No Packet member is valid.
  kMalformedTransport,  ///< Only the addresses, `ip_header`, `ip_length` and `ttl` are valid.
};

/// Whether the buffer may end before the IP packet does. A mirror copy may; a packet to forward may not.
enum class Truncation : uint8_t { kRefuse, kAllow };

template <typename Word>
[[gnu::always_inline]] inline Word load_unaligned(const uint8_t* bytes) {
  Word word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

namespace packet_detail {

/// Sets the payload from `header_size` and `declared_size`, which both count from the transport header.
[[gnu::always_inline]] inline void set_payload(Packet& packet, size_t header_size, size_t declared_size,
                                               size_t captured_size) {
  const size_t present_size = std::min(declared_size, captured_size);
  const size_t payload_offset = std::min(header_size, present_size);
  packet.payload = packet.transport_header + payload_offset;
  packet.payload_length = static_cast<uint16_t>(declared_size - header_size);
  packet.captured_payload_length = static_cast<uint16_t>(present_size - payload_offset);
}

/// Parses the transport header at `offset` from the IP header. `captured_size` is at most `packet.ip_length`.
[[gnu::always_inline]] inline ParseResult parse_transport(size_t offset, size_t captured_size, Packet& packet) {
  if (offset > captured_size) [[unlikely]] {
    return ParseResult::kMalformedTransport;
  }
  const uint8_t* header = packet.ip_header + offset;
  size_t declared_size = packet.ip_length - offset;
  captured_size -= offset;
  packet.transport_header = header;
  if (!packet.has_ports()) [[unlikely]] {
    const size_t header_size = packet.is_icmp() ? kIcmpHeaderSize : 0;
    if (captured_size < header_size) return ParseResult::kMalformedTransport;
    packet.source_port = packet.destination_port = 0;
    packet.tcp_flags = 0;
    set_payload(packet, header_size, declared_size, captured_size);
    return ParseResult::kOk;
  }
  size_t header_size = kUdpHeaderSize;
  if (packet.protocol == kProtocolTcp) {
    if (captured_size < kTcpHeaderSize) return ParseResult::kMalformedTransport;
    header_size = size_t{header[12]} >> 4 << 2;
    if (header_size < kTcpHeaderSize || header_size > declared_size) return ParseResult::kMalformedTransport;
    packet.tcp_flags = header[13];
  } else {
    if (captured_size < kUdpHeaderSize) return ParseResult::kMalformedTransport;
    const size_t udp_length = load_big_endian_16(header + 4);
    if (udp_length != declared_size) [[unlikely]] {
      if (udp_length < kUdpHeaderSize || (udp_length > declared_size && packet.fragment == Fragment::kNone)) {
        return ParseResult::kMalformedTransport;
      }
      declared_size = std::min(declared_size, udp_length);
    }
    packet.tcp_flags = 0;
  }
  packet.source_port = load_big_endian_16(header);
  packet.destination_port = load_big_endian_16(header + 2);
  set_payload(packet, header_size, declared_size, captured_size);
  return ParseResult::kOk;
}

/// Parses the IPv4 header. Sets `offset` to that of the transport header.
[[gnu::always_inline]] inline ParseResult parse_ipv4_header(ByteView bytes, Packet& packet, size_t& offset) {
  const uint8_t* header = bytes.data();
  if (bytes.size() < kIpv4HeaderSize || header[0] >> 4 != 4) return ParseResult::kMalformed;
  offset = size_t{header[0] & 0x0fU} << 2;
  packet.ip_length = load_big_endian_16(header + 2);
  if (offset < kIpv4HeaderSize || offset > packet.ip_length) return ParseResult::kMalformed;
  packet.ip_header = header;
  packet.source = Address::from_ipv4(load_big_endian_32(header + 12));
  packet.destination = Address::from_ipv4(load_big_endian_32(header + 16));
  packet.ttl = header[8];
  packet.protocol = header[9];
  packet.fragment = Fragment::kNone;
  const uint32_t fragment_field = load_big_endian_16(header + 6) & 0x3fffU;
  if (fragment_field != 0) [[unlikely]] {
    const uint32_t fragment_offset = (fragment_field & 0x1fffU) * 8;
    packet.fragment = fragment_offset == 0 ? Fragment::kFirst : Fragment::kLater;
    // A fragment at byte 8 would overwrite the TCP flags that the first fragment showed (RFC 1858).
    const bool overwrites_tcp_header = fragment_offset == 8 && packet.protocol == kProtocolTcp;
    if (overwrites_tcp_header || fragment_offset + packet.ip_length > 0xffff) return ParseResult::kMalformedTransport;
  }
  return ParseResult::kOk;
}

/// Returns false if `options` of an IPv4 header hold a source route or an invalid length.
bool are_ipv4_options_acceptable(ByteView options);

inline bool is_extension_header(uint8_t protocol) {
  return protocol == kProtocolHopByHop || protocol == kProtocolRouting || protocol == kProtocolFragment ||
         protocol == kProtocolDestinationOptions;
}

/// The start of an IPv6 header chain's remainder, and what the preceding headers said.
struct HeaderChain {
  size_t offset;
  uint8_t protocol;
  Fragment fragment;
};

/// Advances `chain` past the extension headers of the IPv6 packet that starts with `captured`.
ParseResult skip_extension_headers(ByteView captured, HeaderChain& chain);

/// Parses the IPv6 header and its extension headers. Sets `offset` to that of the transport header.
[[gnu::always_inline]] inline ParseResult parse_ipv6_header(ByteView bytes, Packet& packet, size_t& offset) {
  const uint8_t* header = bytes.data();
  if (bytes.size() < kIpv6HeaderSize || header[0] >> 4 != 6) return ParseResult::kMalformed;
  packet.source = Address::load_ipv6(header + 8);
  packet.destination = Address::load_ipv6(header + 24);
  // An IPv4-mapped address would otherwise match the sessions and rules of the IPv4 address.
  if (packet.destination.is_ipv4()) return ParseResult::kMalformed;
  packet.ip_header = header;
  packet.ip_length = kIpv6HeaderSize + load_big_endian_16(header + 4);
  packet.protocol = header[6];
  packet.ttl = header[7];
  packet.fragment = Fragment::kNone;
  offset = kIpv6HeaderSize;
  if (packet.source.is_ipv4()) return ParseResult::kMalformedTransport;  // The destination's mode still applies.
  if (packet.has_ports()) return ParseResult::kOk;
  HeaderChain chain{offset, packet.protocol, Fragment::kNone};  // Copies, so that the originals can stay in registers.
  const ParseResult result =
      skip_extension_headers(bytes.first(std::min<size_t>(bytes.size(), packet.ip_length)), chain);
  offset = chain.offset;
  packet.protocol = chain.protocol;
  packet.fragment = chain.fragment;
  return result;
}

[[gnu::always_inline]] inline ParseResult parse_ip_version(bool is_ipv4, ByteView bytes, Packet& packet,
                                                           Truncation truncation) {
  size_t offset = 0;
  const ParseResult result =
      is_ipv4 ? parse_ipv4_header(bytes, packet, offset) : parse_ipv6_header(bytes, packet, offset);
  if (result != ParseResult::kOk) [[unlikely]] {
    return result;
  }
  if (truncation == Truncation::kRefuse && packet.ip_length > bytes.size()) return ParseResult::kMalformed;
  if (is_ipv4 && offset > kIpv4HeaderSize && offset <= bytes.size() &&
      !are_ipv4_options_acceptable(bytes.first(offset).subspan(kIpv4HeaderSize))) [[unlikely]] {
    return ParseResult::kMalformedTransport;
  }
  return parse_transport(offset, std::min<size_t>(bytes.size(), packet.ip_length), packet);
}

/// The out-of-line part of parse_datagram.
ParseResult parse_unusual_datagram(ByteView bytes, Packet& packet, Truncation truncation);

}  // namespace packet_detail

// No parser reads outside `bytes` or verifies a checksum. Bytes after the IP packet are link padding and are ignored.

/// Parses an Ethernet frame with up to kVlanTagCountMax VLAN tags.
inline ParseResult parse_frame(ByteView bytes, Packet& packet, Truncation truncation = Truncation::kRefuse) {
  size_t offset = kEthernetHeaderSize;
  if (bytes.size() < offset) return ParseResult::kMalformed;
  uint16_t ether_type = load_big_endian_16(&bytes[offset - 2]);
  while (ether_type != kEtherTypeIpv4 && ether_type != kEtherTypeIpv6) [[unlikely]] {
    if (ether_type != kEtherTypeVlan && ether_type != kEtherTypeServiceVlan) return ParseResult::kNotIp;
    offset += kVlanTagSize;
    if (offset > std::min(bytes.size(), kEthernetHeaderSize + kVlanTagCountMax * kVlanTagSize)) {
      return ParseResult::kMalformed;
    }
    ether_type = load_big_endian_16(&bytes[offset - 2]);
  }
  return packet_detail::parse_ip_version(ether_type == kEtherTypeIpv4, bytes.subspan(offset), packet, truncation);
}

/// Parses any VXLAN datagram, like parse_datagram without its fast paths.
inline ParseResult parse_any_datagram(ByteView bytes, Packet& packet, Truncation truncation = Truncation::kRefuse) {
  if (bytes.size() < kVxlanHeaderSize || (bytes[0] & kVxlanValidFlag) == 0) return ParseResult::kMalformed;
  return parse_frame(bytes.subspan(kVxlanHeaderSize), packet, truncation);
}

/// The offset of the IP header in a VXLAN datagram without VLAN tags.
inline constexpr size_t kPlainIpOffset = kVxlanHeaderSize + kEthernetHeaderSize;

namespace packet_detail {

/// Returns whether the VXLAN datagram has no VLAN tag, an IP header of the family without options, and 8 more bytes.
template <bool IsIpv4>
[[gnu::always_inline]] inline bool has_plain_headers(ByteView bytes) {
  constexpr size_t kSizeMin = kPlainIpOffset + (IsIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize) + kUdpHeaderSize;
  if (bytes.size() < kSizeMin || (bytes[0] & kVxlanValidFlag) == 0) return false;
  // The constants are swapped instead of the packet's words.
  constexpr uint32_t kTypeMask = __builtin_bswap32(IsIpv4 ? 0xffff'ff00 : 0xffff'f000);
  constexpr uint32_t kType =
      __builtin_bswap32(IsIpv4 ? uint32_t{kEtherTypeIpv4} << 16 | 0x4500 : uint32_t{kEtherTypeIpv6} << 16 | 0x6000);
  return (load_unaligned<uint32_t>(&bytes[kPlainIpOffset - 2]) & kTypeMask) == kType;
}

}  // namespace packet_detail

/// Parses the common VXLAN datagram of one family in fewer instructions: TCP or UDP with whole headers, and no VLAN
/// tag, IP option, extension header or fragment. Returns false for any other, which may yet be valid.
///
/// It calls `visit(packet)`, compiled for each protocol. The compiler omits the members that `visit` does not read.
template <bool IsIpv4, typename Visit>
[[gnu::always_inline]] inline bool visit_plain_datagram(ByteView bytes, Truncation truncation, Visit visit) {
  constexpr size_t kIpHeaderSize = IsIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize;
  constexpr size_t kTransportOffset = kPlainIpOffset + kIpHeaderSize;
  if (!packet_detail::has_plain_headers<IsIpv4>(bytes)) return false;
  const uint8_t* ip_header = &bytes[kPlainIpOffset];
  const uint8_t* header = ip_header + kIpHeaderSize;
  if (IsIpv4 && (load_unaligned<uint16_t>(ip_header + 6) & __builtin_bswap16(0x3fff)) != 0) return false;
  const uint64_t addresses = __builtin_bswap64(load_unaligned<uint64_t>(ip_header + 12));
  const Address source = IsIpv4 ? Address::from_ipv4(addresses >> 32) : Address::load_ipv6(ip_header + 8);
  const Address destination =
      IsIpv4 ? Address::from_ipv4(static_cast<uint32_t>(addresses)) : Address::load_ipv6(ip_header + 24);
  // An IPv6 address whose first half is zero may be IPv4-mapped.
  if (!IsIpv4 && (source.high == 0 || destination.high == 0)) return false;

  // These sizes count from the transport header.
  const ptrdiff_t declared_size =
      IsIpv4 ? load_big_endian_16(ip_header + 2) - ptrdiff_t{kIpHeaderSize} : load_big_endian_16(ip_header + 4);
  ptrdiff_t captured_size = declared_size;
  if (const auto present_size = static_cast<ptrdiff_t>(bytes.size() - kTransportOffset);
      truncation == Truncation::kAllow) {
    captured_size = std::min(declared_size, present_size);
  } else if (declared_size > present_size) {
    return false;
  }
  const auto visit_packet = [&](uint8_t protocol, ptrdiff_t header_size,
                                uint8_t tcp_flags) __attribute__((always_inline)) {
    const uint32_t ports = load_big_endian_32(header);
    visit(Packet{.source = source,
                 .destination = destination,
                 .ip_header = ip_header,
                 .transport_header = header,
                 .payload = header + header_size,
                 .ip_length = static_cast<uint32_t>(kIpHeaderSize + declared_size),
                 .payload_length = static_cast<uint16_t>(declared_size - header_size),
                 .captured_payload_length = static_cast<uint16_t>(captured_size - header_size),
                 .source_port = static_cast<uint16_t>(ports >> 16),
                 .destination_port = static_cast<uint16_t>(ports),
                 .protocol = protocol,
                 .ttl = ip_header[IsIpv4 ? 8 : 7],
                 .tcp_flags = tcp_flags,
                 .fragment = Fragment::kNone});
  };
  const uint8_t protocol = ip_header[IsIpv4 ? 9 : 6];
  if (protocol == kProtocolUdp) {
    if (declared_size < ptrdiff_t{kUdpHeaderSize} || load_big_endian_16(header + 4) != declared_size) return false;
    visit_packet(kProtocolUdp, kUdpHeaderSize, 0);
    return true;
  }
  if (protocol != kProtocolTcp || captured_size < ptrdiff_t{kTcpHeaderSize}) return false;
  const ptrdiff_t header_size = header[12] >> 4 << 2;
  if (header_size < ptrdiff_t{kTcpHeaderSize} || header_size > captured_size) return false;
  visit_packet(kProtocolTcp, header_size, header[13]);
  return true;
}

/// The same, but it stores the packet.
template <bool IsIpv4>
[[gnu::always_inline]] inline bool parse_plain_datagram(ByteView bytes, Packet& packet, Truncation truncation) {
  return visit_plain_datagram<IsIpv4>(bytes, truncation,
                                      [&](const Packet& parsed) __attribute__((always_inline)) { packet = parsed; });
}

/// Like visit_plain_datagram, for the fragment of a flood: untruncated UDP in IPv4. `visit` is compiled for first and
/// for later fragments.
template <typename Visit>
[[gnu::always_inline]] inline bool visit_plain_fragment(ByteView bytes, Visit visit) {
  if (!packet_detail::has_plain_headers<true>(bytes)) return false;
  const uint8_t* ip_header = &bytes[kPlainIpOffset];
  const uint8_t* header = ip_header + kIpv4HeaderSize;
  const uint32_t ip_length = load_big_endian_16(ip_header + 2);
  const uint32_t fragment_field = load_big_endian_16(ip_header + 6) & 0x3fffU;
  const uint32_t fragment_offset = (fragment_field & 0x1fffU) * 8;
  if (fragment_field == 0 || ip_header[9] != kProtocolUdp || ip_length < kIpv4HeaderSize + kUdpHeaderSize ||
      ip_length > bytes.size() - kPlainIpOffset || fragment_offset + ip_length > 0xffff) {
    return false;
  }
  const auto visit_packet = [&](Fragment fragment, size_t header_size, uint32_t ports) __attribute__((always_inline)) {
    const auto payload_length = static_cast<uint16_t>(ip_length - kIpv4HeaderSize - header_size);
    visit(Packet{.source = Address::from_ipv4(load_big_endian_32(ip_header + 12)),
                 .destination = Address::from_ipv4(load_big_endian_32(ip_header + 16)),
                 .ip_header = ip_header,
                 .transport_header = header,
                 .payload = header + header_size,
                 .ip_length = ip_length,
                 .payload_length = payload_length,
                 .captured_payload_length = payload_length,
                 .source_port = static_cast<uint16_t>(ports >> 16),
                 .destination_port = static_cast<uint16_t>(ports),
                 .protocol = kProtocolUdp,
                 .ttl = ip_header[8],
                 .tcp_flags = 0,
                 .fragment = fragment});
  };
  if (fragment_offset != 0) {
    visit_packet(Fragment::kLater, 0, 0);
    return true;
  }
  if (load_big_endian_16(header + 4) < ip_length - kIpv4HeaderSize) return false;
  visit_packet(Fragment::kFirst, kUdpHeaderSize, load_big_endian_32(header));
  return true;
}

/// Parses the payload of a VXLAN datagram: the VXLAN header and a frame. Any VNI is accepted.
[[gnu::always_inline]] inline ParseResult parse_datagram(ByteView bytes, Packet& packet,
                                                         Truncation truncation = Truncation::kRefuse) {
  if (parse_plain_datagram<true>(bytes, packet, truncation) || parse_plain_datagram<false>(bytes, packet, truncation))
      [[likely]] {
    return ParseResult::kOk;
  }
  return packet_detail::parse_unusual_datagram(bytes, packet, truncation);
}

/// Parses the packet that the ICMP error `error` quotes. Sets only the addresses, `protocol`, `fragment` and the
/// ports of `quoted`. Returns false if the quotation is malformed or of the other address family.
bool parse_quoted_packet(const Packet& error, Packet& quoted);

}  // namespace seawall
