#include <fmt/format.h>

#include "base/error.h"
#include "cli/router/router_plan.h"
#include "node/bgp/routes.h"
#include "node/bgp/session_plan.h"

namespace seawall {
namespace {

using namespace fmt::literals;

/// FRR adds no-export to a route that arrives with bgp::kBlackhole, so this replaces that community inside the router.
constexpr bgp::Community kBlackholeMarker{64800, 3};

const char* get_keyword(const RouterFamily& family) { return family.is_ipv4() ? "ip" : "ipv6"; }

std::string format_communities() {
  std::string text;
  for (const auto& [name, community] : {std::pair{"health", bgp::kHealth},
                                        {"diversion", bgp::kDiversion},
                                        {"blackhole", bgp::kBlackhole},
                                        {"marker", kBlackholeMarker}}) {
    text += fmt::format("bgp community-list standard seawall-{} seq 5 permit {}:{}\n", name, community.asn,
                        community.value);
  }
  return text;
}

std::string format_prefix_lists(const RouterPlan& plan, const RouterFamily& family) {
  const auto format_entry = [&](const char* name, size_t index, const std::string& pattern) {
    return fmt::format("{} prefix-list seawall-{}{} seq {} permit {}\n", get_keyword(family), name, family.version,
                       index + 1, pattern);
  };
  std::string text = format_entry("nodes", 0, format_cidr(family.filter_prefix));
  if (family.is_ipv4()) text += format_entry("nodes", 1, format_cidr(plan.get_shared_prefix(Role::kTracker)));
  for (size_t index = 0; index < family.protected_prefixes.size(); ++index) {
    text += format_entry(
        "protected", index,
        fmt::format("{} le {}", format_cidr(family.protected_prefixes[index]), family.filter_prefix.length));
  }
  return text;
}

/// Zebra deletes a route that arrives together with a change of the route that resolves it, and bgpd sends its routes
/// in batches, those of the filters among them. So a diversion resolves through a static route, which changes between
/// two batches.
std::string format_routed_gateway(const RouterFamily& family) {
  return fmt::format(R"(! Without a filter, the address must not resolve to the nodes' link.
{ip} route {filters}/{length} blackhole 250
! The next hop of diversions. With the filters' address, zebra would delete them for 60 ms when filters change.
{ip} route {gateway}/{length} {filters}
)",
                     "ip"_a = get_keyword(family), "filters"_a = to_string(family.filter_prefix.address),
                     "length"_a = family.filter_prefix.length, "gateway"_a = to_string(family.tunnel_gateway));
}

std::string format_policies(const RouterPlan& plan, const RouterFamily& family) {
  const Address default_gateway = plan.is_routed ? family.filter_prefix.address : family.tunnel_gateway;
  return fmt::format(R"(!
! The kernel table into which the script `tunnels` leads inbound IPv{v} traffic.
{ip} route {default} {default_gateway} table {table}
! FRR passes on only a route whose next hop it can resolve.
{ip} route {discard}/{length} blackhole
{prefix_lists}route-map seawall-in{v} permit 10
 match community seawall-health
 match {ip} address prefix-list seawall-nodes{v}
 set community no-advertise additive
exit
route-map seawall-in{v} permit 20
 match community seawall-blackhole
 match {ip} address prefix-list seawall-protected{v}
 set comm-list seawall-blackhole delete
 set community {marker} additive
 set {next_hop} {discard}
 ! The kernel gets no route with this distance.
 set distance 255
 on-match next
exit
route-map seawall-in{v} permit 30
 match community seawall-diversion
 match {ip} address prefix-list seawall-protected{v}
 set {next_hop} {gateway}
 set distance 20
 set table {table}
 on-match next
exit
route-map seawall-in{v} permit 40
 match community seawall-marker
 match {ip} address prefix-list seawall-protected{v}
exit
route-map seawall-in{v} permit 50
 match community seawall-diversion
 match {ip} address prefix-list seawall-protected{v}
 set community no-advertise additive
exit
route-map seawall-multihop{v} permit 10
 call seawall-blackholes
 set {next_hop} {discard}
exit
route-map seawall-flows{v} permit 10
 match {ip} address prefix-list seawall-protected{v}
exit
! The optimization makes a prefix list miss every FlowSpec rule.
no route-map seawall-flows{v} optimization
)",
                     "marker"_a = fmt::format("{}:{}", kBlackholeMarker.asn, kBlackholeMarker.value),
                     "v"_a = family.version, "ip"_a = get_keyword(family), "default"_a = family.get_default_prefix(),
                     "default_gateway"_a = to_string(default_gateway), "gateway"_a = to_string(family.tunnel_gateway),
                     "table"_a = plan.routing_table, "discard"_a = to_string(family.get_discard_address()),
                     "length"_a = family.filter_prefix.length, "prefix_lists"_a = format_prefix_lists(plan, family),
                     "next_hop"_a = family.is_ipv4() ? "ip next-hop" : "ipv6 next-hop global");
}

std::string format_neighbours(const RouterPlan& plan) {
  const RouterBgp& bgp = plan.router.bgp;
  std::string text = fmt::format(R"( neighbor seawall-nodes peer-group
 neighbor seawall-nodes remote-as {}
 neighbor seawall-nodes passive
 neighbor seawall-nodes disable-connected-check
 neighbor seawall-nodes update-source {}
 neighbor seawall-upstream peer-group
 neighbor seawall-upstream timers connect 5
)",
                                 bgp.node_asn, to_string(bgp.address.address));
  for (const NodeConfig& node : plan.cluster.nodes) {
    for (const bgp::SessionPlan& session : bgp::plan_sessions(node, plan.router)) {
      const std::string address = to_string(session.bfd_address.address);
      text +=
          fmt::format(" neighbor {0} peer-group seawall-nodes\n neighbor {0} description {1}\n", address, node.name);
      if (session.health_preference)
        text += fmt::format(" neighbor {0} bfd\n neighbor {0} bfd profile seawall\n", address);
    }
  }
  for (const UpstreamNeighbour& neighbour : bgp.upstream_neighbours) {
    const auto add_setting = [&](const char* key, const auto& value) {
      text += fmt::format(" neighbor {} {} {}\n", to_string(neighbour.address), key, value);
    };
    add_setting("remote-as", neighbour.asn);
    add_setting("peer-group", "seawall-upstream");
    if (neighbour.multihop != 0) add_setting("ebgp-multihop", neighbour.multihop);
    if (neighbour.local_address) add_setting("update-source", to_string(*neighbour.local_address));
    if (plan.passwords.contains(neighbour.address)) add_setting("password", plan.passwords.at(neighbour.address));
  }
  return text;
}

std::string format_address_families(const RouterPlan& plan, const RouterFamily& family) {
  std::string multihop_policies;
  for (const UpstreamNeighbour& neighbour : plan.router.bgp.upstream_neighbours) {
    if (family.has_next_hop(neighbour)) continue;
    multihop_policies +=
        fmt::format("  neighbor {} route-map seawall-multihop{} out\n", to_string(neighbour.address), family.version);
  }
  return fmt::format(R"( address-family ipv{v} unicast
  neighbor seawall-nodes activate
  neighbor seawall-nodes route-map seawall-in{v} in
  neighbor seawall-nodes route-map seawall-none out
  neighbor seawall-upstream activate
  neighbor seawall-upstream next-hop-self
  neighbor seawall-upstream route-map seawall-none in
  neighbor seawall-upstream route-map seawall-blackholes out
{multihop_policies}  maximum-paths {path_count}
  maximum-paths ibgp {path_count}
 exit-address-family
 address-family ipv{v} flowspec
  neighbor seawall-nodes activate
  neighbor seawall-nodes route-map seawall-flows{v} in
  neighbor seawall-nodes route-map seawall-none out
  neighbor seawall-upstream activate
  neighbor seawall-upstream route-map seawall-none in
  neighbor seawall-upstream route-map seawall-rules out
 exit-address-family
)",
                     "v"_a = family.version, "path_count"_a = kNodeCountMax, "multihop_policies"_a = multihop_policies);
}

}  // namespace

std::string format_frr_router(const RouterPlan& plan) {
  const RouterBgp& bgp = plan.router.bgp;
  if (!bgp.carries_health || bgp.address.port != RouterBgp::kDefaultPort) {
    throw Error(
        "FRR 8 has no BFD for static routes, so router {} needs an `asn`, health_routes = \"bgp\" and BGP on port {}",
        to_string(plan.router.address), RouterBgp::kDefaultPort);
  }
  if (plan.is_anycast)
    throw Error("--anycast needs --format bird, because FRR checks the condition of an announcement only every 5 s");
  std::string text =
      fmt::format(R"(! FRR, written by `seawall router-config`. See docs/router.md.
! It needs bgpd, bfdd, and zebra's option --v6-rr-semantics, without which a drain can lose IPv6 packets.
bfd
 profile seawall
  detect-multiplier {multiplier}
  receive-interval {interval}
  transmit-interval {interval}
 exit
exit
{communities}route-map seawall-none deny 10
exit
route-map seawall-blackholes permit 10
 match community seawall-marker
 set comm-list seawall-marker delete
 set community blackhole additive
 set as-path exclude {node_asn}
exit
route-map seawall-rules permit 10
 set as-path exclude {node_asn}
exit
)",
                  "multiplier"_a = plan.cluster.bfd_multiplier, "interval"_a = plan.cluster.bfd_interval.count(),
                  "communities"_a = format_communities(), "node_asn"_a = bgp.node_asn);
  if (plan.cluster.bfd_interval < std::chrono::milliseconds{10})
    throw Error("FRR needs a bfd_interval of at least 10ms");
  for (const RouterFamily& family : plan.families)
    text += (plan.is_routed ? format_routed_gateway(family) : "") + format_policies(plan, family);
  text += fmt::format("!\nrouter bgp {}\n", bgp.asn);
  text += " ! FRR 8.4 loses a withdrawal while it coalesces the first updates for a neighbour.\n coalesce-time 0\n";
  text += format_neighbours(plan);
  for (const RouterFamily& family : plan.families) text += format_address_families(plan, family);
  return text + "exit\n";
}

}  // namespace seawall
