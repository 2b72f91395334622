#include "node/bgp/bird_config.h"

#include <fmt/format.h>

#include <bit>

#include "base/error.h"

namespace seawall::bgp {
namespace {

/// Keeps a rule with three lists within the 4,095 bytes of RFC 8955 section 4.1.
constexpr size_t kRangeCountMax = 200;
/// The type, subtype and AS of the extended community `traffic-rate-bytes` (RFC 8955 section 7.1).
constexpr uint32_t kTrafficRateType = 0x8006'0000;

std::string format_communities(const std::vector<Community>& communities) {
  std::string text;
  for (const auto& [asn, value] : communities) text += fmt::format(" bgp_community.add(({}, {}));", asn, value);
  return text;
}

std::string format_route(const UnicastRoute& route, const Address& local_address) {
  const bool is_ipv4 = route.prefix.address.is_ipv4();
  const Address placeholder = is_ipv4 ? kIpv4Placeholder : kIpv6Placeholder;
  const Address next_hop = route.next_hop.value_or(local_address.is_ipv4() == is_ipv4 ? local_address : placeholder);
  return fmt::format("  route {}/{} unreachable {{ bgp_next_hop = {}; bgp_local_pref = {};{} }};\n",
                     to_string(route.prefix.address), route.prefix.length, to_string(next_hop), route.preference,
                     format_communities(route.communities));
}

std::string format_ranges(std::string_view component, const std::vector<Range>& ranges,
                          uint16_t value_max = UINT16_MAX) {
  std::vector<std::string> items;
  items.reserve(ranges.size());
  for (const Range& range : ranges) {
    if (count_operators(range, value_max) == 2) {
      items.push_back(fmt::format(">= {} && <= {}", range.first, range.last));
    } else if (range.first == range.last) {
      items.push_back(fmt::format("= {}", range.first));
    } else {
      items.push_back(range.first == 0 ? fmt::format("<= {}", range.last) : fmt::format(">= {}", range.first));
    }
  }
  return items.empty() ? "" : fmt::format(" {} {};", component, fmt::join(items, " || "));
}

std::string format_rule(const FlowRule& rule) {
  const bool is_ipv4 = rule.destination.address.is_ipv4();
  std::string components = fmt::format("dst {}/{};", to_string(rule.destination.address), rule.destination.length);
  if (rule.source) components += fmt::format(" src {}/{};", to_string(rule.source->address), rule.source->length);
  if (rule.protocol) components += fmt::format(" {} {};", is_ipv4 ? "proto" : "next header", *rule.protocol);
  components += format_ranges("dport", rule.destination_ports) + format_ranges("sport", rule.source_ports);
  components += format_ranges("icmp type", rule.icmp_types, UINT8_MAX);
  if (rule.tcp_flags_mask != 0)
    components += fmt::format(" tcp flags {:#x}/{:#x};", rule.tcp_flags, rule.tcp_flags_mask);
  components += format_ranges("length", rule.packet_lengths);
  if (rule.is_fragment) components += " fragment is_fragment;";
  return fmt::format("  route flow{} {{ {} }} {{ bgp_ext_community.add((generic, {:#x}, {:#x}));{} }};\n",
                     is_ipv4 ? 4 : 6, components, kTrafficRateType, std::bit_cast<uint32_t>(rule.bytes_per_second),
                     format_communities(rule.communities));
}

std::string format_session(const Endpoint& listen_address, const BirdSession& session) {
  std::string tables;
  std::string channels;
  const auto add_channel = [&](const std::string& type, const std::string& routes, std::string_view options) {
    tables += fmt::format("{0} table {1}_{0};\nprotocol static {1}_{0}_routes {{\n  {0} {{ table {1}_{0}; }};\n{2}}}\n",
                          type, session.name, routes);
    channels += fmt::format("  {0} {{ table {1}_{0}; import none; {2} }};\n", type, session.name, options);
  };
  for (const bool is_ipv4 : {true, false}) {
    std::string routes;
    for (const UnicastRoute& route : session.routes.unicast_routes) {
      if (route.prefix.address.is_ipv4() == is_ipv4) routes += format_route(route, session.local_address);
    }
    std::string rules;
    for (const FlowRule& rule : session.routes.flow_rules) {
      if (rule.destination.address.is_ipv4() == is_ipv4) rules += format_rule(rule);
    }
    // No route uses this address, but BIRD warns about a channel without one.
    const std::string address = "next hop address " + to_string(is_ipv4 ? kIpv4Placeholder : kIpv6Placeholder) + ";";
    add_channel(is_ipv4 ? "ipv4" : "ipv6", routes, "export filter set_med; next hop keep; " + address);
    add_channel(is_ipv4 ? "flow4" : "flow6", rules, "export all; " + address);
  }
  // A BGP identifier has 32 bits, and must differ between the nodes.
  const Address& identifier = session.local_address.is_ipv4() ? session.local_address : session.relay_address;
  const uint32_t unicast_mask = session.local_address.is_ipv4() ? UINT32_MAX : 0x0aff'ffff;
  return fmt::format(
      "{}protocol bgp {} {{\n  router id {};\n  local {} port {} as {};\n  neighbor {} as {};\n"
      "  multihop; passive; strict bind; graceful restart off; hold time 9; error wait time 0, 0;\n{}}}\n",
      tables, session.name, to_string(Address::from_ipv4(identifier.to_ipv4() & unicast_mask)),
      to_string(listen_address.address), listen_address.port, session.local_asn, to_string(session.relay_address),
      session.router_asn, channels);
}

}  // namespace

void validate_routes(const RouteSet& routes) {
  for (const UnicastRoute& route : routes.unicast_routes) {
    if ((route.next_hop && route.next_hop->is_ipv4() != route.prefix.address.is_ipv4()) ||
        route.preference > UnicastRoute::kPreferenceMax) {
      throw Error("the route to {} needs a next_hop of its family and a preference of at most {}",
                  to_string(route.prefix), UnicastRoute::kPreferenceMax);
    }
  }
  for (const FlowRule& rule : routes.flow_rules) {
    bool is_valid = (!rule.source || rule.source->address.is_ipv4() == rule.destination.address.is_ipv4()) &&
                    (rule.tcp_flags & ~rule.tcp_flags_mask) == 0 && rule.bytes_per_second >= 0;
    for (const auto* ranges : {&rule.destination_ports, &rule.source_ports, &rule.icmp_types, &rule.packet_lengths}) {
      is_valid &= ranges->size() <= kRangeCountMax;
      for (const Range& range : *ranges) is_valid &= range.first <= range.last;
    }
    if (!is_valid) {
      throw Error(
          "the FlowSpec rule for {} needs a source of its family, tcp_flags within their mask, a rate of at least 0, "
          "and at most {} ascending ranges per component",
          to_string(rule.destination), kRangeCountMax);
    }
  }
}

std::string format_bird_config(const Endpoint& listen_address, std::span<const BirdSession> sessions) {
  // BIRD sends a MED to another AS only if the export filter has set it.
  std::string text = fmt::format(
      "log stderr {{ remote, warning, error, auth, fatal, bug }};\nrouter id {};\n"
      "filter set_med {{ bgp_med = {} - bgp_local_pref; accept; }}\n",
      to_string(listen_address.address), UnicastRoute::kPreferenceMax);
  for (const BirdSession& session : sessions) text += format_session(listen_address, session);
  return text;
}

}  // namespace seawall::bgp
