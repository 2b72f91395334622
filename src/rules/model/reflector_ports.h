#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace seawall::rules {

/// The UDP ports of services that answer spoofed requests: echo, QOTD, chargen, DNS, TFTP, portmap, NTP, NetBIOS, SNMP,
/// CLDAP, SLP, RIP, IPMI, SQL Server, SSDP, Apple Remote Desktop, WS-Discovery, mDNS and memcached. All are below the
/// ephemeral ports, so a client has one only if a NAT assigns it.
inline constexpr auto kReflectorPorts = std::to_array<uint16_t>(
    {7, 17, 19, 53, 69, 111, 123, 137, 161, 389, 427, 520, 623, 1434, 1900, 3283, 3702, 5353, 11211});

inline bool is_reflector_port(uint16_t port) {
  // Most ports are above all of these, and then read the same word.
  constexpr unsigned kPortLimit = std::ranges::max(kReflectorPorts) + 1;
  static constexpr auto kBitmap = [] {
    std::array<uint64_t, kPortLimit / 64 + 1> bitmap{};
    for (const unsigned reflector_port : kReflectorPorts)
      bitmap[reflector_port / 64] |= uint64_t{1} << reflector_port % 64;
    return bitmap;
  }();
  const unsigned index = std::min<unsigned>(port, kPortLimit);
  return (kBitmap[index / 64] >> index % 64 & 1) != 0;
}

}  // namespace seawall::rules
