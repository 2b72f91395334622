#pragma once

#include <array>
#include <cstdint>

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

}  // namespace seawall::rules
