#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/address.h"

namespace seawall::bgp {

/// A community of RFC 1997, written ASN:VALUE.
struct Community {
  uint16_t asn = 0;
  uint16_t value = 0;

  auto operator<=>(const Community&) const = default;
};

inline constexpr Community kNoExport{65535, 65281};
/// RFC 7999. The router passes the route to its upstream neighbours, and does not install it.
inline constexpr Community kBlackhole{65535, 666};
/// Marks the route to the address that the nodes of a role share.
inline constexpr Community kHealth{64800, 1};
/// The router sends the prefix's inbound traffic to the filters.
inline constexpr Community kDiversion{64800, 2};

/// Next hops for routes whose next hop does not matter.
inline constexpr Address kIpv4Placeholder = Address::from_ipv4(0xc000'0008);  ///< The dummy address of RFC 7600.
inline constexpr Address kIpv6Placeholder{0x0100'0000'0000'0000, 1};          ///< In the discard prefix of RFC 6666.

/// Returns the IPv6 address that stands for the filters' shared IPv4 `address` in a router's tables, as the recursive
/// next hop of IPv6 prefixes. No packet is sent to it.
constexpr Address map_to_ipv6(const Address& address) { return {0xfd5e'a3a1'0002'0000, address.to_ipv4()}; }

/// Requires a prefix with more than one address.
inline std::array<Prefix, 2> split_prefix(const Prefix& prefix) {
  const Prefix low{prefix.address, static_cast<uint8_t>(prefix.length + 1)};
  const Address low_end = low.get_last_address();
  return {low, {{low_end.high + (low_end.low == UINT64_MAX ? 1 : 0), low_end.low + 1}, low.length}};
}

struct UnicastRoute {
  static constexpr uint32_t kPreferenceMax = 1000;

  Prefix prefix;
  /// The default is the filters' address for kDiversion, else the session's address or, in the other family, a
  /// placeholder.
  std::optional<Address> next_hop;
  /// The higher wins. It is sent as LOCAL_PREF within an AS, and as a MED of kPreferenceMax - preference.
  uint32_t preference = 100;
  std::vector<Community> communities;

  bool operator==(const UnicastRoute&) const = default;
};

/// Includes both ends.
struct Range {
  uint16_t first = 0;
  uint16_t last = 0;

  auto operator<=>(const Range&) const = default;
};

/// Returns how many numeric operators (RFC 8955 section 4.2.1.1) encode `range` of a field with values to `value_max`.
constexpr size_t count_operators(const Range& range, uint16_t value_max) {
  return range.first == range.last || range.first == 0 || range.last == value_max ? 1 : 2;
}

/// A FlowSpec rule (RFC 8955 and 8956). A packet must match every component that is not empty.
struct FlowRule {
  Prefix destination;
  std::optional<Prefix> source;  ///< In the family of `destination`.
  std::optional<uint8_t> protocol;
  std::vector<Range> destination_ports;
  std::vector<Range> source_ports;
  std::vector<Range> icmp_types;
  std::vector<Range> packet_lengths;  ///< Including the IP header.
  uint8_t tcp_flags_mask = 0;
  uint8_t tcp_flags = 0;       ///< The value of the flags in `tcp_flags_mask`.
  bool is_fragment = false;    ///< Matches only fragments other than the first.
  float bytes_per_second = 0;  ///< The action `traffic-rate`; 0 discards.
  std::vector<Community> communities;

  bool operator==(const FlowRule&) const = default;
};

/// Routes with the same prefix become the first, with the communities of all. Of rules with the same components, one is
/// announced.
struct RouteSet {
  std::vector<UnicastRoute> unicast_routes;
  std::vector<FlowRule> flow_rules;

  bool operator==(const RouteSet&) const = default;
};

}  // namespace seawall::bgp
