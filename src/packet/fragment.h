#pragma once

#include <cstdint>

#include "packet/packet.h"

namespace seawall {

/// The fields that the fragments of one IP datagram share (RFC 791; RFC 8200, section 4.5).
struct DatagramKey {
  Address source;
  Address destination;
  uint32_t identification = 0;  ///< For IPv4, the upper half is the protocol.

  bool operator==(const DatagramKey&) const = default;
};

/// The part of a datagram's fragmented data that one fragment carries.
struct FragmentRange {
  uint16_t offset = 0;
  uint16_t size = 0;
  bool is_last = false;

  uint32_t get_end() const { return uint32_t{offset} + size; }
  bool operator==(const FragmentRange&) const = default;
};

struct FragmentHeader {
  DatagramKey key;
  FragmentRange range;

  bool operator==(const FragmentHeader&) const = default;
};

/// `packet` must be a fragment that the parser has accepted, so that its headers are within bounds.
inline FragmentHeader read_fragment_header(const Packet& packet) {
  const auto get_size = [&](size_t header_size) { return static_cast<uint16_t>(packet.ip_length - header_size); };
  const uint8_t* header = packet.ip_header;
  if (packet.is_ipv4()) {
    const uint16_t field = load_big_endian_16(header + 6);
    return {{packet.source, packet.destination, uint32_t{packet.protocol} << 16 | load_big_endian_16(header + 4)},
            {static_cast<uint16_t>(field << 3), get_size(size_t{header[0] & 0x0fU} * 4), (field & 0x2000) == 0}};
  }
  size_t offset = kIpv6HeaderSize;
  for (uint8_t type = header[6]; type != kProtocolFragment; offset += (size_t{header[offset + 1]} + 1) * 8) {
    type = header[offset];
  }
  const uint16_t field = load_big_endian_16(header + offset + 2);
  return {{packet.source, packet.destination, load_big_endian_32(header + offset + 4)},
          {static_cast<uint16_t>(field & ~7U), get_size(offset + 8), (field & 1) == 0}};
}

}  // namespace seawall
