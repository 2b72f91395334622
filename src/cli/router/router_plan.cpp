#include "cli/router/router_plan.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/error.h"
#include "cli/common/host_list.h"
#include "node/bgp/routes.h"

namespace seawall {
namespace {

constexpr std::string_view kTunnelsScript =
#include "cli/router/tunnels.inc"
    ;

void validate_node(const NodeConfig& node) {
  const Endpoint& ready = node.bfd_ready_address;
  const Endpoint& usable = node.bfd_usable_address;
  if (!ready.address.is_ipv4() || ready.port != kBfdPort || usable.port != kBfdPort) {
    throw Error(
        "{} has bfd_ready_address {} and bfd_usable_address {}, but a router needs two IPv4 addresses with port {}; "
        "give `seawall init --hosts` a second address for each node",
        node.name, to_string(ready), to_string(usable), kBfdPort);
  }
  const Address& address = node.packet_address.address;
  if (!address.is_ipv4() || node.packet_address.port != kVxlanPort || address == ready.address ||
      address == usable.address) {
    throw Error(
        "{0} has packet_address {1}, but a router needs an IPv4 address that the {2}s share, with port {3}; "
        "see `seawall init --{2}-tunnel`",
        node.name, to_string(node.packet_address), to_string(node.role), kVxlanPort);
  }
}

/// Returns the first node of `role`, after checking that the router can treat the others alike.
const NodeConfig& get_representative(const ClusterConfig& cluster, Role role) {
  const auto first = std::ranges::find(cluster.nodes, role, &NodeConfig::role);
  if (first == cluster.nodes.end()) throw Error("the router's site has no {}; add one", to_string(role));
  for (const NodeConfig& node : cluster.nodes) {
    if (node.role != role) continue;
    validate_node(node);
    if (node.packet_address != first->packet_address || node.is_routed() != first->is_routed()) {
      throw Error("{} and {} need the same packet_address, and an input_interface for both or for neither", first->name,
                  node.name);
    }
  }
  return *first;
}

void validate_router(const RouterConfig& router) {
  const std::string name = to_string(router.address);
  if (!router.address.is_ipv4() || router.bfd_address.port != kBfdPort) {
    throw Error("router {} needs an IPv4 address, and port {} in its bfd_address", name, kBfdPort);
  }
  const RouterInterfaces& interfaces = router.interfaces;
  if ((interfaces.uplinks.empty() && router.sends_to(Role::kFilter)) || interfaces.servers.empty() ||
      interfaces.nodes.empty()) {
    throw Error(
        "the [[router]] table of {} must name the router's interfaces, as in:\n"
        "uplink_interfaces = [\"transit1\", \"transit2\"]\nserver_interfaces = [\"servers\"]\nnode_interfaces = "
        "[\"scrub\"]",
        name);
  }
}

/// Appends the parts of `prefix` that lie in none of the `holes`, which are sorted and inside it.
void subtract_prefixes(const Prefix& prefix, std::span<const Prefix> holes, std::vector<Prefix>& parts) {
  if (holes.empty()) parts.push_back(prefix);
  if (holes.empty() || holes.front() == prefix) return;
  const auto [low, high] = bgp::split_prefix(prefix);
  const size_t low_count = std::ranges::lower_bound(holes, high) - holes.begin();
  subtract_prefixes(low, holes.first(low_count), parts);
  subtract_prefixes(high, holes.subspan(low_count), parts);
}

/// Where protected prefixes nest, the longest applies.
std::vector<Prefix> list_on_demand_prefixes(const rules::Spec& rules) {
  std::vector<Prefix> all;
  all.reserve(rules.protected_prefixes.size());
  for (const rules::ProtectedPrefix& entry : rules.protected_prefixes) all.push_back(entry.prefix);
  std::ranges::sort(all);
  std::vector<Prefix> parts;
  for (const rules::ProtectedPrefix& entry : rules.protected_prefixes) {
    if (!entry.is_on_demand) continue;
    std::vector<Prefix> holes;
    std::copy_if(std::ranges::upper_bound(all, entry.prefix),
                 std::ranges::upper_bound(all, Prefix{entry.prefix.get_last_address(), UINT8_MAX}),
                 std::back_inserter(holes), [&](const Prefix& other) { return entry.prefix.contains(other.address); });
    subtract_prefixes(entry.prefix, holes, parts);
  }
  return parts;
}

/// Leaves room for a tracker's most workers.
std::string format_node_ports(const ClusterConfig& cluster) {
  std::set<unsigned> ports;
  for (const NodeConfig& node : cluster.nodes) {
    ports.insert({node.peer_address.port, node.admin_address.port, node.monitor_address.port});
    for (unsigned index = 0; node.role == Role::kTracker && index < ClusterConfig::kWorkerCountMax; ++index) {
      ports.insert(std::min<unsigned>(node.summary_address.port + index, UINT16_MAX));
    }
  }
  std::string text;
  for (const unsigned port : ports) {
    if (!ports.contains(port - 1)) {
      text += fmt::format("{}{}", text.empty() ? "" : ",", port);
    } else if (!ports.contains(port + 1)) {
      text += fmt::format("-{}", port);
    }
  }
  return text;
}

std::set<Address> list_node_addresses(const ClusterConfig& cluster) {
  std::set<Address> addresses;
  for (const RouterConfig& router : cluster.routers) addresses.insert(cluster.get_next_hop(router).address);
  for (const NodeConfig& node : cluster.nodes) {
    addresses.insert({node.peer_address.address, node.admin_address.address, node.monitor_address.address,
                      node.bfd_ready_address.address, node.bfd_usable_address.address});
    if (node.role == Role::kTracker) addresses.insert(node.summary_address.address);
  }
  return addresses;
}

std::string format_array(const std::vector<std::string>& words) { return fmt::format("({})", fmt::join(words, " ")); }

std::string format_array(const auto& addresses) {
  return "(" + absl::StrJoin(addresses, " ", [](std::string* text, const auto& item) { *text += to_string(item); }) +
         ")";
}

}  // namespace

std::string format_cidr(const Prefix& prefix) { return fmt::format("{}/{}", to_string(prefix.address), prefix.length); }

RouterPlan make_router_plan(ClusterConfig cluster, const RouterConfig& router, const rules::Spec& rules) {
  validate_router(router);
  const auto is_elsewhere = [&](const auto& item) { return item.site != router.site; };
  std::erase_if(cluster.nodes, is_elsewhere);
  std::erase_if(cluster.routers, is_elsewhere);
  const NodeConfig& filter = get_representative(cluster, Role::kFilter);
  RouterPlan plan{.cluster = cluster,
                  .router = router,
                  .filter_address = filter.packet_address.address,
                  .tracker_address = get_representative(cluster, Role::kTracker).packet_address.address,
                  .is_routed = filter.is_routed(),
                  .on_demand_prefixes = list_on_demand_prefixes(rules)};
  if (plan.filter_address == plan.tracker_address) {
    throw Error("filters and trackers both have packet_address {}; give each role its own",
                to_string(filter.packet_address));
  }
  plan.families = {{4, {}, parse_address("169.254.0.2"), plan.get_shared_prefix(Role::kFilter)},
                   {6, {}, parse_address("fd5e:a3a1:1::2"), {bgp::map_to_ipv6(plan.filter_address), 128}}};
  for (const rules::ProtectedPrefix& entry : rules.protected_prefixes) {
    plan.families[entry.prefix.address.is_ipv4() ? 0 : 1].protected_prefixes.push_back(entry.prefix);
  }
  if (plan.families[1].protected_prefixes.empty()) plan.families.pop_back();
  for (const RouterFamily& family : plan.families) {
    constexpr size_t kTcFilterCountMax = 4095;  // In one u32 hash table; see discard_forged_copies in the script.
    if (family.protected_prefixes.size() * router.interfaces.uplinks.size() <= kTcFilterCountMax) continue;
    throw Error("{} IPv{} prefixes on {} uplinks exceed the router's limit of {} combinations; merge adjacent prefixes",
                family.protected_prefixes.size(), family.version, router.interfaces.uplinks.size(), kTcFilterCountMax);
  }
  for (const NodeConfig& node : cluster.nodes) {
    if (!node.is_routed() || node.ipv6_address || plan.families.size() == 1) continue;
    throw Error("the rules protect {}, so {} needs an ipv6_address on its input_interface",
                to_string(plan.families[1].protected_prefixes[0]), node.name);
  }
  return plan;
}

std::string format_tunnels_script(const RouterPlan& plan) {
  std::vector<Prefix> prefixes;
  for (const RouterFamily& family : plan.families)
    std::ranges::copy(family.protected_prefixes, std::back_inserter(prefixes));
  const RouterInterfaces& interfaces = plan.router.interfaces;
  const std::vector<std::pair<std::string, std::string>> settings{
      {"uplink_interface", format_array(interfaces.uplinks)},
      {"server_interface", format_array(interfaces.servers)},
      {"mirror_interface", plan.router.sends_to(Role::kTracker) ? format_array(interfaces.servers) : "()"},
      {"node_interface", format_array(interfaces.nodes)},
      {"management_interface", format_array(interfaces.management)},
      {"node_addresses", format_array(list_node_addresses(plan.cluster))},
      {"node_ports", format_node_ports(plan.cluster)},
      {"router_address", to_string(plan.router.address)},
      {"filter_tunnel_address", to_string(plan.filter_address)},
      {"tracker_tunnel_address", to_string(plan.tracker_address)},
      {"filter_delivery", plan.is_routed ? "routed" : "vxlan"},
      {"protected_prefixes", format_array(prefixes)},
      {"on_demand_prefixes", format_array(plan.on_demand_prefixes)},
      {"next_hop_mac", to_string(plan.cluster.next_hop_mac)},
      {"routing_table", std::to_string(plan.routing_table)}};
  std::string script(kTunnelsScript);
  for (const auto& [name, value] : settings) {
    const size_t line_start = script.find("\n" + name + "=");
    SEAWALL_ASSERT(line_start != std::string::npos);
    const size_t value_start = line_start + name.size() + 2;
    script.replace(value_start, script.find('\n', value_start) - value_start, value);
  }
  return script;
}

}  // namespace seawall
