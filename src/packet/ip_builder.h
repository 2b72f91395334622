#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "packet/checksum.h"
#include "packet/wire.h"

namespace seawall {

/// An IP packet to build. TCP, UDP and ICMP get their header; for any other protocol, and for a fragment with a
/// non-zero offset, `payload` follows the IP header directly.
struct PacketSpec {
  Address source;
  Address destination;
  uint8_t protocol = kProtocolUdp;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint8_t tcp_flags = 0;
  uint32_t tcp_sequence = 0;
  uint32_t tcp_acknowledgement = 0;
  uint16_t tcp_window = 0xffff;
  uint8_t icmp_type = 0;
  uint8_t icmp_code = 0;
  uint8_t ttl = 64;
  uint16_t identification = 0;
  uint16_t fragment_offset = 0;  ///< In bytes; a multiple of 8.
  bool has_more_fragments = false;
  ByteView payload;
  /// False leaves the transport checksum zero, which saves a pass over the payload.
  bool has_transport_checksum = true;
};

namespace packet_detail {

inline constexpr size_t kFragmentHeaderSize = 8;

inline bool is_fragment(const PacketSpec& spec) { return spec.fragment_offset != 0 || spec.has_more_fragments; }

inline size_t get_ip_header_size(const PacketSpec& spec) {
  if (spec.destination.is_ipv4()) return kIpv4HeaderSize;
  return kIpv6HeaderSize + (is_fragment(spec) ? kFragmentHeaderSize : 0);
}

inline size_t get_transport_header_size(const PacketSpec& spec) {
  if (spec.fragment_offset != 0) return 0;
  if (spec.protocol == kProtocolTcp) return kTcpHeaderSize;
  if (spec.protocol == kProtocolUdp) return kUdpHeaderSize;
  return spec.protocol == kProtocolIcmp || spec.protocol == kProtocolIcmpv6 ? kIcmpHeaderSize : 0;
}

// The sums of the IPv4 and TCP headers come from `spec`, because wide loads of freshly stored fields would stall.

inline void write_ipv4_header(const PacketSpec& spec, std::span<uint8_t> packet) {
  const uint32_t length_word = 0x4500'0000 | static_cast<uint16_t>(packet.size());
  const uint32_t fragment_word =
      uint32_t{spec.identification} << 16 | (spec.has_more_fragments ? 0x2000 : 0) | spec.fragment_offset / 8;
  const uint32_t protocol_word = uint32_t{spec.ttl} << 24 | uint32_t{spec.protocol} << 16;
  const uint32_t source = spec.source.to_ipv4();
  const uint32_t destination = spec.destination.to_ipv4();
  const uint16_t checksum = ~fold_sum(uint64_t{length_word} + fragment_word + protocol_word + source + destination);
  store_big_endian_32(packet.data(), length_word);
  store_big_endian_32(&packet[4], fragment_word);
  store_big_endian_32(&packet[8], protocol_word | checksum);
  store_big_endian_32(&packet[12], source);
  store_big_endian_32(&packet[16], destination);
}

inline void write_ipv6_header(const PacketSpec& spec, std::span<uint8_t> packet) {
  store_big_endian_32(packet.data(), 0x6000'0000);
  store_big_endian_16(&packet[4], static_cast<uint16_t>(packet.size() - kIpv6HeaderSize));
  packet[6] = is_fragment(spec) ? kProtocolFragment : spec.protocol;
  packet[7] = spec.ttl;
  spec.source.store_ipv6(&packet[8]);
  spec.destination.store_ipv6(&packet[24]);
  if (!is_fragment(spec)) return;
  store_big_endian_16(&packet[kIpv6HeaderSize], spec.protocol << 8);
  store_big_endian_16(&packet[kIpv6HeaderSize + 2], spec.fragment_offset | (spec.has_more_fragments ? 1 : 0));
  store_big_endian_32(&packet[kIpv6HeaderSize + 4], spec.identification);
}

/// Returns the offset of the checksum field in `segment`.
inline size_t write_transport_header(const PacketSpec& spec, std::span<uint8_t> segment) {
  std::fill_n(segment.data(), kUdpHeaderSize, 0);
  if (spec.protocol != kProtocolTcp && spec.protocol != kProtocolUdp) {
    segment[0] = spec.icmp_type;
    segment[1] = spec.icmp_code;
    return 2;
  }
  store_big_endian_16(segment.data(), spec.source_port);
  store_big_endian_16(&segment[2], spec.destination_port);
  if (spec.protocol == kProtocolUdp) {
    store_big_endian_16(&segment[4], static_cast<uint16_t>(segment.size()));
    return 6;
  }
  store_big_endian_32(&segment[4], spec.tcp_sequence);
  store_big_endian_32(&segment[8], spec.tcp_acknowledgement);
  segment[12] = kTcpHeaderSize / 4 << 4;
  segment[13] = spec.tcp_flags;
  store_big_endian_16(&segment[14], spec.tcp_window);
  store_big_endian_32(&segment[16], 0);
  return 16;
}

inline uint16_t compute_segment_checksum(const PacketSpec& spec, ByteView segment) {
  if (spec.protocol == kProtocolIcmp) return compute_checksum(segment);
  if (spec.protocol == kProtocolTcp) {
    const uint64_t header_sum = uint64_t{spec.tcp_sequence} + spec.tcp_acknowledgement + spec.source_port +
                                spec.destination_port + (kTcpHeaderSize / 4 << 12) + spec.tcp_flags + spec.tcp_window;
    return ~fold_sum(sum_address(spec.source) + sum_address(spec.destination) + kProtocolTcp + segment.size() +
                     header_sum + sum_bytes(segment.last(spec.payload.size())));
  }
  const uint16_t checksum = compute_transport_checksum(spec.source, spec.destination, spec.protocol, segment);
  // In UDP a zero means that there is no checksum (RFC 768).
  return checksum == 0 && spec.protocol == kProtocolUdp ? 0xffff : checksum;
}

}  // namespace packet_detail

inline size_t get_ip_packet_size(const PacketSpec& spec) {
  return packet_detail::get_ip_header_size(spec) + packet_detail::get_transport_header_size(spec) + spec.payload.size();
}

/// Returns the number of bytes written. `output` must be large enough. It is inline, so that the constants of a
/// caller's `spec` fold.
inline size_t write_ip_packet(const PacketSpec& spec, std::span<uint8_t> output) {
  const size_t size = get_ip_packet_size(spec);
  SEAWALL_ASSERT(size <= output.size() && size <= 0xffff);
  const std::span<uint8_t> packet = output.first(size);
  const size_t payload_offset = size - spec.payload.size();
  std::ranges::copy(spec.payload, packet.data() + payload_offset);
  if (spec.destination.is_ipv4()) {
    packet_detail::write_ipv4_header(spec, packet);
  } else {
    packet_detail::write_ipv6_header(spec, packet);
  }
  if (packet_detail::get_transport_header_size(spec) == 0) return size;
  const std::span<uint8_t> segment = packet.subspan(packet_detail::get_ip_header_size(spec));
  const size_t checksum_offset = packet_detail::write_transport_header(spec, segment);
  if (spec.has_transport_checksum) {
    store_big_endian_16(&segment[checksum_offset], packet_detail::compute_segment_checksum(spec, segment));
  }
  return size;
}

}  // namespace seawall
