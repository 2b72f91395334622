#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/address.h"
#include "lab/traffic/model/settings.h"

// The addresses inside the encapsulation, and what a rule set must say about them so that the checks hold:
//  1. Deny TCP and UDP packets whose payload starts with kProbePrefix. Only an established session passes them.
//  2. Deny UDP from kReflectionPorts, if CheckerSettings::is_reflection_denied.
//  3. Allow, without state, UDP to kRuleProbeAddress at the port that is the rule set's marker, and at kCommonMarker.
//  4. Admit flows to each server's ports within a budget.
//  5. Drop everything to kMixtureProbeAddress, if CheckerSettings::has_mixture_rules.
//  6. Block payloads that start with kBlockedPrefix, if CheckerSettings::block_probes_per_second is not 0.
// Remote addresses lie in 32.0.0.0/3 and 3fff::/20, so generated deny lists must stay outside them.
namespace seawall::lab {

inline constexpr uint32_t kServerCountMax = 130'000;
inline constexpr uint32_t kFirstRemoteAddress = 0x2000'0000;
inline constexpr Prefix kProtectedIpv4Prefix{Address::from_ipv4(0xc612'0000), 15};  // 198.18.0.0/15
inline constexpr Prefix kProtectedIpv6Prefix{{0x2001'0db8'0001'0000, 0}, 48};       // 2001:db8:1::/48
inline constexpr Address kRuleProbeAddress = Address::from_ipv4(0xc613'fffe);       // 198.19.255.254
inline constexpr Address kMixtureProbeAddress = Address::from_ipv4(0xc613'fffd);

/// Returns the remote address that only the rule set with `marker` names.
constexpr uint32_t get_marker_source(uint16_t marker) { return kFirstRemoteAddress + marker; }

/// Every server has an address of each family.
constexpr Address get_server_address(uint32_t server_index, bool is_ipv6) {
  return is_ipv6 ? Address{kProtectedIpv6Prefix.address.high, server_index + 1}
                 : Address::from_ipv4(kProtectedIpv4Prefix.address.to_ipv4() + server_index + 1);
}

/// Every server listens on TCP 25565, on UDP 27015 with the generic profile, and on UDP 28015 with an echo profile.
constexpr uint16_t get_server_port(Handshake handshake) {
  return handshake == Handshake::kTcp ? 25565 : handshake == Handshake::kUdpEcho ? 28015 : 27015;
}

constexpr bool is_service_port(bool is_tcp, uint16_t port) {
  return is_tcp ? port == get_server_port(Handshake::kTcp)
                : port == get_server_port(Handshake::kUdp) || port == get_server_port(Handshake::kUdpEcho);
}

inline constexpr uint16_t kDnsPort = 53;
/// Linux's default, from which a server's DNS requests take their source ports.
inline constexpr PortRange kEphemeralPorts{32768, 28232};

inline constexpr std::string_view kProbePrefix = "PROB";
inline constexpr std::string_view kBlockedPrefix = "BLOK";
inline constexpr std::array<uint16_t, 4> kReflectionPorts{19, 53, 123, 389};

// The first four payload bytes of a UDP packet name its message. In the echo game, the server's kChallengePrefix
// message has a token at kTokenOffset, and the client's kResponsePrefix message repeats it at the same offset.
inline constexpr std::string_view kHelloPrefix = "HELO";
inline constexpr std::string_view kChallengePrefix = "CHAL";
inline constexpr std::string_view kResponsePrefix = "RESP";
inline constexpr std::string_view kDataPrefix = "DATA";
inline constexpr size_t kTokenOffset = 12;
inline constexpr size_t kTokenSize = 8;

}  // namespace seawall::lab
