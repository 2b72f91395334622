#pragma once

#include <array>
#include <cstdint>

#include "packet/wire.h"
#include "rules/lookup/server_map.h"

namespace seawall::rules {

/// The UDP ports of services that answer spoofed requests: echo, QOTD, chargen, DNS, TFTP, portmap, NTP, NetBIOS, SNMP,
/// CLDAP, SLP, RIP, IPMI, SQL Server, SSDP, Apple Remote Desktop, WS-Discovery, mDNS and memcached. All are below the
/// ephemeral ports, so a client has one only if a NAT assigns it.
inline constexpr auto kReflectorPorts = std::to_array<uint16_t>(
    {7, 17, 19, 53, 69, 111, 123, 137, 161, 389, 427, 520, 623, 1434, 1900, 3283, 3702, 5353, 11211});

inline bool is_reflector_port(uint16_t port) {
  static constexpr auto kBitmap = [] {
    std::array<uint8_t, (UINT16_MAX + 1) / 8> bitmap{};
    for (const uint16_t reflector_port : kReflectorPorts) bitmap[reflector_port / 8] |= 1 << reflector_port % 8;
    return bitmap;
  }();
  return (kBitmap[port / 8] >> port % 8 & 1) != 0;
}

/// A range as wide as a system's ephemeral ports also receives the replies to the server's own requests.
inline bool may_hold_client_sockets(const CompiledService& service) {
  constexpr int kEphemeralRangeWidthMin = 4096;
  return service.ports.last - service.ports.first >= kEphemeralRangeWidthMin;
}

/// Returns whether `payload` starts like a standard DNS query with one question (RFC 1035, section 4.1.1), in a flow
/// between `remote_port` 53 and a smaller range of ports. An outbound one counts as the server's own look-up.
inline bool is_dns_query_at_narrow_range(const CompiledService& service, uint16_t remote_port, ByteView payload) {
  constexpr uint16_t kDnsPort = 53;
  constexpr uint32_t kOptionalFlags = 0x0130'0000;  // RD, AD and CD.
  return remote_port == kDnsPort && service.ports.first != service.ports.last && !may_hold_client_sockets(service) &&
         payload.size() >= 10 && (load_big_endian_32(&payload[2]) & ~kOptionalFlags) == 1 &&
         load_big_endian_32(&payload[6]) == 0;
}

}  // namespace seawall::rules
