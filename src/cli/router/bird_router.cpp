#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "cli/router/router_plan.h"
#include "node/bgp/routes.h"
#include "node/bgp/session_plan.h"

namespace seawall {
namespace {

using namespace fmt::literals;

struct HealthLevel {
  const char* name;
  unsigned preference;
  Endpoint NodeConfig::* address;
  const char* comment;
};

constexpr std::array kHealthLevels{
    HealthLevel{"ready", 300, &NodeConfig::bfd_ready_address, "Each node's first address is up while it is ready."},
    HealthLevel{"usable", 200, &NodeConfig::bfd_usable_address,
                "Its second address is also up while it is degraded, and is used when no node of the role is ready."}};

std::string format_community(const bgp::Community& community) {
  return fmt::format("({}, {})", community.asn, community.value);
}

std::string format_node_interfaces(const RouterPlan& plan) {
  return fmt::format("\"{}\"", fmt::join(plan.router.interfaces.nodes, "\", \""));
}

/// Returns a route to the address of `role`, or nothing if the router does not send to that role.
std::string format_health_route(const RouterPlan& plan, Role role, const HealthLevel& level) {
  if (!plan.router.sends_to(role)) return {};
  std::string text = "  route " + format_cidr(plan.get_shared_prefix(role));
  for (const NodeConfig& node : plan.cluster.nodes) {
    if (node.role == role) text += fmt::format(" via {} bfd", to_string((node.*level.address).address));
  }
  return text + ";\n";
}

std::string format_health_routes(const RouterPlan& plan) {
  std::string text;
  for (const HealthLevel& level : kHealthLevels) {
    text += fmt::format("\n# {}\nprotocol static {} {{\n  ipv4 {{ preference {}; }};\n{}{}}}\n", level.comment,
                        level.name, level.preference, format_health_route(plan, Role::kFilter, level),
                        format_health_route(plan, Role::kTracker, level));
  }
  return text;
}

/// The table `gateways` resolves the filters' address, which is the next hop of every route in the table `diverted`.
std::string format_diversion(const RouterPlan& plan, const RouterFamily& family) {
  const std::string filters = format_cidr(family.filter_prefix);
  const std::string gateway_source =
      plan.is_routed
          ? fmt::format("protocol pipe {{ table master4; peer table gateways4; import none; export where net = {}; }}",
                        filters)
          : fmt::format("protocol static {{ ipv{0} {{ table gateways{0}; }}; route {1} via {2}; }}", family.version,
                        filters, to_string(family.tunnel_gateway));
  return fmt::format(R"(
# The kernel table into which the script `tunnels` leads inbound IPv{v} traffic.
ipv{v} table gateways{v};
ipv{v} table diverted{v};
{gateway_source}
protocol static {{ ipv{v} {{ table gateways{v}; preference 1; }}; route {filters}/{length} unreachable; }}
protocol static {{ ipv{v} {{ table diverted{v}; }}; igp table gateways{v}; route {default} recursive {filters}; }}
protocol kernel {{
  kernel table {table};
  scan time 2;
  # Without a filter, a diversion must stay and drop, or the `throw` route of its on-demand prefix would apply.
  ipv{v} {{
    table diverted{v};
    export filter {{
      if dest = RTD_UNREACHABLE then {{ if net.len = 0 then reject; dest = RTD_BLACKHOLE; }}
      accept;
    }};
  }};
}}
)",
                     "v"_a = family.version, "length"_a = family.filter_prefix.length,
                     "gateway_source"_a = gateway_source, "default"_a = family.get_default_prefix(),
                     "filters"_a = to_string(family.filter_prefix.address), "table"_a = plan.routing_table);
}

/// Sorts the nodes' routes into the tables that use them.
std::string format_bgp_tables(const RouterPlan& plan, const RouterFamily& family) {
  std::vector<std::string> patterns;
  patterns.reserve(family.protected_prefixes.size());
  for (const Prefix& prefix : family.protected_prefixes) patterns.push_back(format_cidr(prefix) + "+");
  return fmt::format(R"(
# The trackers' IPv{v} diversion routes, blackhole routes and FlowSpec rules count only inside the protected prefixes.
define protected{v} = [ {patterns} ];
ipv{v} table nodes{v};
ipv{v} table upstream{v};
flow{v} table upstream_flows{v};
protocol direct {{ interface {interfaces}; ipv{v} {{ table gateways{v}; }}; }}
protocol pipe {{
  table nodes{v}; peer table diverted{v}; import none;
  export where {diversion} ~ bgp_community && net ~ protected{v};
}}
protocol pipe {{
  table nodes{v}; peer table upstream{v}; import none;
  export where {blackhole} ~ bgp_community && net ~ protected{v};
}}
)",
                     "v"_a = family.version,
                     "patterns"_a = patterns.empty() ? "0.0.0.0/32" : fmt::to_string(fmt::join(patterns, ", ")),
                     "interfaces"_a = format_node_interfaces(plan), "diversion"_a = format_community(bgp::kDiversion),
                     "blackhole"_a = format_community(bgp::kBlackhole));
}

std::string format_node_sessions(const RouterPlan& plan) {
  const RouterBgp& bgp = plan.router.bgp;
  std::string text;
  if (bgp.carries_health) {
    text = fmt::format(
        "\nprotocol pipe {{\n  table nodes4; peer table master4; import none;\n  export where {} ~ bgp_community && "
        "net ~ [ {}, {} ];\n}}\n",
        format_community(bgp::kHealth), format_cidr(plan.get_shared_prefix(Role::kFilter)),
        format_cidr(plan.get_shared_prefix(Role::kTracker)));
  }
  for (const HealthLevel& level : kHealthLevels) {
    std::string sessions;
    for (const NodeConfig& node : plan.cluster.nodes) {
      const std::vector<bgp::SessionPlan> planned = bgp::plan_sessions(node, plan.router);
      const auto session = std::ranges::find(planned, node.*level.address, &bgp::SessionPlan::bfd_address);
      if (session == planned.end()) continue;
      sessions += fmt::format("protocol bgp {0}_{1} from {0}_node {{ description \"{2}\"; neighbor {3} as {4};{5} }}\n",
                              level.name, node.id, node.name, to_string(session->bfd_address.address), bgp.node_asn,
                              session->health_preference ? " bfd;" : "");
    }
    if (sessions.empty()) continue;
    text += fmt::format(
        "\n# {}\ntemplate bgp {}_node {{\n  local {} port {} as {};\n"
        "  direct; passive; graceful restart off; error wait time 0, 0;\n",
        level.comment, level.name, to_string(bgp.address.address), bgp.address.port, bgp.asn);
    for (const RouterFamily& family : plan.families) {
      text += fmt::format(
          "  ipv{0} {{ table nodes{0}; preference {1}; gateway recursive; igp table gateways{0}; import all; export "
          "none; }};\n"
          "  flow{0} {{ table upstream_flows{0}; import where net.dst ~ protected{0}; export none; }};\n",
          family.version, level.preference);
    }
    text += "}\n" + sessions;
  }
  return text;
}

std::string format_anycast(const RouterPlan& plan) {
  const std::string filters = to_string(plan.filter_address);
  std::string text = "\n# Each of these tables has a route to the filters only while one is in that state.\n";
  for (const HealthLevel& level : kHealthLevels) {
    text += fmt::format(
        "ipv4 table {0}_filters;\nprotocol pipe {{ table master4; peer table {0}_filters; import none; export where "
        "preference = {1}; }}\n",
        level.name, level.preference);
  }
  text += "# While a filter is ready: both halves of each prefix. While one is ready or degraded: the whole prefix.\n";
  for (const RouterFamily& family : plan.families) {
    std::array<std::string, 2> routes;
    for (const Prefix& prefix : family.protected_prefixes) {
      const auto contains_prefix = [&](const Prefix& other) {
        return other.length < prefix.length && other.contains(prefix.address);
      };
      if (std::ranges::any_of(family.protected_prefixes, contains_prefix)) continue;
      if (prefix.address == prefix.get_last_address()) {
        throw Error("--anycast announces the halves of each prefix, and {} has none; protect a shorter prefix",
                    to_string(prefix));
      }
      for (const Prefix& half : bgp::split_prefix(prefix))
        routes[0] += fmt::format("  route {} recursive {};\n", format_cidr(half), filters);
      routes[1] += fmt::format("  route {} recursive {};\n", format_cidr(prefix), filters);
    }
    for (size_t index = 0; index < routes.size(); ++index) {
      text += fmt::format("protocol static {{\n  ipv{0} {{ table upstream{0}; }};\n  igp table {1}_filters;\n{2}}}\n",
                          family.version, kHealthLevels.at(index).name, routes.at(index));
    }
  }
  return text;
}

std::string format_upstream_sessions(const RouterPlan& plan) {
  const RouterBgp& bgp = plan.router.bgp;
  std::string text = fmt::format(R"(
# A recursive route whose gateway has no route stays in its table as unreachable.
filter to_upstream {{
  if source = RTS_STATIC && dest = RTD_UNREACHABLE then reject;
  if source = RTS_BGP then bgp_path.delete({});
  accept;
}}
)",
                                 bgp.node_asn);
  for (size_t index = 0; index < bgp.upstream_neighbours.size(); ++index) {
    const UpstreamNeighbour& neighbour = bgp.upstream_neighbours[index];
    text += fmt::format(
        "protocol bgp upstream_{} {{\n  local {}as {};\n  neighbor {} as {};\n  {}; connect delay time 1; connect "
        "retry time 5;\n",
        index + 1, neighbour.local_address ? to_string(*neighbour.local_address) + " " : "", bgp.asn,
        to_string(neighbour.address), neighbour.asn,
        neighbour.multihop == 0 ? "direct" : fmt::format("multihop {}", neighbour.multihop));
    if (plan.passwords.contains(neighbour.address)) {
      text += fmt::format("  password \"{}\";\n", plan.passwords.at(neighbour.address));
    }
    for (const RouterFamily& family : plan.families) {
      if (plan.is_anycast && !family.has_next_hop(neighbour)) {
        throw Error("--anycast has no IPv{} next hop for the multihop neighbour {}; use a directly connected one",
                    family.version, to_string(neighbour.address));
      }
      text += fmt::format(
          "  ipv{0} {{ table upstream{0}; import none; export filter to_upstream; next hop {1}; }};\n"
          "  flow{0} {{ table upstream_flows{0}; import none; export filter to_upstream; }};\n",
          family.version,
          family.has_next_hop(neighbour) ? "self" : "address " + to_string(family.get_discard_address()));
    }
    text += "}\n";
  }
  return text;
}

}  // namespace

std::string format_bird_router(const RouterPlan& plan) {
  const RouterBgp& bgp = plan.router.bgp;
  if (plan.is_routed && plan.families.size() > 1) {
    throw Error(
        "BIRD 2 cannot spread IPv6 prefixes over routed filters; use --format frr, or remove their input_interface");
  }
  if (plan.is_routed && bgp.carries_health) {
    throw Error(
        "BIRD 2 cannot spread traffic over routed filters by their BGP routes; set health_routes = \"static\" for "
        "router {}",
        to_string(plan.router.address));
  }
  if (plan.is_anycast && bgp.asn == 0)
    throw Error("--anycast needs an `asn` for router {}", to_string(plan.router.address));
  std::string text =
      fmt::format(R"(# BIRD 2, written by `seawall router-config`. See docs/router.md.
router id {address};
log stderr all;

protocol device {{}}

protocol kernel {{
  # Only a scan restores routes that another program has deleted. With a full routing table, raise it and see networkd.conf.
  scan time 1;
  merge paths on limit {node_count_max};
  ipv4 {{ export all; }};
}}

protocol bfd {{
  # With the idle interval, a session that a short link interruption has ended returns at once, not after up to 1 s.
  interface {interfaces} {{ interval {interval} ms; idle tx interval {interval} ms; multiplier {multiplier}; }};
}}
)",
                  "address"_a = to_string(plan.router.address), "node_count_max"_a = kNodeCountMax,
                  "interfaces"_a = format_node_interfaces(plan), "interval"_a = plan.cluster.bfd_interval.count(),
                  "multiplier"_a = plan.cluster.bfd_multiplier);
  if (!bgp.carries_health) text += format_health_routes(plan);
  for (const RouterFamily& family : plan.families) text += format_diversion(plan, family);
  if (bgp.asn == 0) return text;
  for (const RouterFamily& family : plan.families) text += format_bgp_tables(plan, family);
  return text + format_node_sessions(plan) + (plan.is_anycast ? format_anycast(plan) : "") +
         format_upstream_sessions(plan);
}

}  // namespace seawall
