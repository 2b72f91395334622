#include "config/cluster_config.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.h"
#include "config/text_input.h"

namespace seawall {
namespace {

constexpr size_t kVoterCountMax = 3;
constexpr size_t kNodeNameSizeMax = 63;

/// Offsets in a node's block of ports.
enum PortOffset : uint8_t {
  kPacketPort,
  kPeerPort,
  kAdminPort,
  kMonitorPort,
  kBfdReadyPort,
  kBfdUsablePort,
  kSummaryPort
};
constexpr unsigned kPortsPerNode = kSummaryPort + ClusterConfig::kNarrowWorkerCountMax;
constexpr unsigned kRouterPortCount = 2;
constexpr uint32_t kLoopbackNetwork = 0x7f00'0000;

void validate_unique_addresses(const ClusterConfig& config) {
  std::map<Endpoint, std::string> users;
  for (const NodeConfig& node : config.nodes) {
    const auto claim = [&](const Endpoint& endpoint, std::string_view key) {
      const std::string user = fmt::format("{} of {}", key, node.name);
      if (const auto [position, is_new] = users.emplace(endpoint, user); !is_new) {
        throw Error("{} is both the {} and the {}; change one", to_string(endpoint), position->second, user);
      }
    };
    claim(node.peer_address, "peer_address");
    claim(node.bfd_ready_address, "bfd_ready_address");
    claim(node.bfd_usable_address, "bfd_usable_address");
    if (node.role != Role::kTracker) continue;
    claim(node.summary_address, "summary_address");
    if (node.summary_address.port + node.worker_count - 1 > UINT16_MAX) {
      throw Error("the {} workers of {} need ports above 65535; lower its summary_address", node.worker_count,
                  node.name);
    }
    for (unsigned index = ClusterConfig::kNarrowWorkerCountMax; index < node.worker_count; ++index) {
      const Endpoint& first = node.summary_address;
      claim({first.address, static_cast<uint16_t>(first.port + index)},
            fmt::format("summary_address of worker {}", index));
    }
  }
}

/// A socket cannot exchange packets with an address of the other family.
void validate_address_families(const ClusterConfig& config, const NodeConfig& node) {
  const auto require_family = [&](const Endpoint& local, std::string_view local_key, const Endpoint& remote,
                                  std::string_view remote_key) {
    if (local.address.is_ipv4() == remote.address.is_ipv4()) return;
    throw Error("{} {} of {} cannot reach {} {}; make both IPv4 or both IPv6", local_key, to_string(local), node.name,
                remote_key, to_string(remote));
  };
  if (node.role == Role::kFilter) require_family(node.packet_address, "packet_address", config.next_hop, "next_hop");
  for (const NodeConfig& peer : config.nodes) {
    if (node.role != Role::kTracker || peer.role != Role::kTracker) continue;
    require_family(node.summary_address, "summary_address", peer.summary_address, "summary_address");
  }
  for (const RouterConfig& router : config.routers) {
    if (!router.sends_to(node)) continue;
    if (node.role == Role::kFilter && router.next_hop) {
      require_family(node.packet_address, "packet_address", *router.next_hop, "next_hop");
    }
    if (node.is_routed()) require_family(node.packet_address, "packet_address", {router.address}, "the router");
    require_family(node.bfd_ready_address, "bfd_ready_address", router.bfd_address, "bfd_address");
    require_family(node.bfd_usable_address, "bfd_usable_address", router.bfd_address, "bfd_address");
  }
}

std::string parse_name(std::string_view text, std::string_view kind) {
  const std::string_view name = trim_spaces(text);
  const auto is_allowed = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.';
  };
  if (name.empty() || name.size() > kNodeNameSizeMax || std::isalnum(static_cast<unsigned char>(name[0])) == 0 ||
      !std::ranges::all_of(name, is_allowed)) {
    throw Error("{} name {} must be 1 to {} letters, digits, \"-\", \"_\" or \".\", and start with a letter or digit",
                kind, quote_value(text), kNodeNameSizeMax);
  }
  return std::string(name);
}

/// A missing or misspelt site would leave a filter without a router, or a router without nodes.
void validate_sites(const ClusterConfig& config) {
  const auto has_site = [](const auto& item) { return !item.site.empty(); };
  if (std::ranges::none_of(config.nodes, has_site) && std::ranges::none_of(config.routers, has_site)) return;
  constexpr std::string_view kMissingSite = "has no site; give every node and router a site, or none";
  for (const NodeConfig& node : config.nodes) {
    if (!has_site(node)) throw Error("{} {}", node.name, kMissingSite);
  }
  for (const RouterConfig& router : config.routers) {
    if (!has_site(router)) throw Error("router {} {}", to_string(router.address), kMissingSite);
    if (std::ranges::none_of(config.nodes, [&](const NodeConfig& node) { return router.sends_to(node); })) {
      throw Error("router {} is at site {}, which has no {}; correct its site", to_string(router.address), router.site,
                  router.node_role ? to_string(*router.node_role) : "node");
    }
  }
  for (const NodeConfig& node : config.nodes) {
    const auto sends_to_node = [&](const RouterConfig& router) { return router.sends_to(node); };
    if (node.role == Role::kFilter && !config.routers.empty() && std::ranges::none_of(config.routers, sends_to_node)) {
      throw Error("{} is at site {}, which has no router for filters; correct its site, or add a [[router]]", node.name,
                  node.site);
    }
  }
}

}  // namespace

std::string_view to_string(Role role) { return format_enum(role, kRoleNames); }

const NodeConfig& ClusterConfig::get_node(std::string_view name) const {
  std::vector<std::string_view> names;
  for (const NodeConfig& node : nodes) {
    if (node.name == name) return node;
    names.push_back(node.name);
  }
  throw Error("cluster.toml has no node named {}; {}", quote_value(name), suggest_word(name, names));
}

std::vector<Address> ClusterConfig::list_undeclared_routers() const {
  const auto is_next_hop = [this](const RouterConfig& router) {
    return router.sends_to(Role::kFilter) &&
           (router.address == next_hop.address || router.bfd_address.address == next_hop.address);
  };
  std::vector<Address> addresses;
  if (std::ranges::none_of(routers, is_next_hop)) return addresses;
  for (const RouterConfig& router : routers) {
    if (router.sends_to(Role::kFilter) && !router.next_hop && !is_next_hop(router)) addresses.push_back(router.address);
  }
  return addresses;
}

std::string parse_node_name(std::string_view text) { return parse_name(text, "node"); }

std::string parse_site_name(std::string_view text) { return absl::AsciiStrToLower(parse_name(text, "site")); }

void validate_cluster_config(const ClusterConfig& config) {
  if (config.routers.size() > ClusterConfig::kRouterCountMax) {
    throw Error("{} routers are listed; the limit is {}", config.routers.size(), ClusterConfig::kRouterCountMax);
  }
  for (const RouterConfig& router : config.routers) {
    if (std::ranges::find(config.routers, router.address, &RouterConfig::address)->next_hop != router.next_hop) {
      throw Error("the [[router]] tables with address {} differ in next_hop; make it equal", to_string(router.address));
    }
  }
  std::set<std::string> names;
  std::set<NodeId> ids;
  for (const NodeConfig& node : config.nodes) {
    if (!names.insert(parse_node_name(node.name)).second) throw Error("two nodes are named {}; rename one", node.name);
    if (!ids.insert(node.id).second) throw Error("{} repeats id {}; give it an unused id", node.name, node.id);
    if (node.is_voter && node.role != Role::kTracker) throw Error("{} is a filter, which cannot vote", node.name);
    validate_address_families(config, node);
  }
  const size_t voter_count = std::ranges::count(config.nodes, true, &NodeConfig::is_voter);
  if (voter_count < 2 || voter_count > kVoterCountMax) {
    throw Error("the cluster has {} voting trackers; it needs 3, or 2 in the smallest install", voter_count);
  }
  if (std::ranges::count(config.nodes, Role::kFilter, &NodeConfig::role) == 0) {
    throw Error("the cluster has no filter; add at least one");
  }
  validate_unique_addresses(config);
  validate_sites(config);
}

unsigned get_loopback_port_count(unsigned node_count) { return kRouterPortCount + node_count * kPortsPerNode; }

NodeConfig make_host_node(NodeId id, std::string name, Role role, const Address& address, unsigned first_port) {
  if (first_port + kPortsPerNode > UINT16_MAX) {
    throw Error("node {} would need ports above 65535; lower the base port", name);
  }
  const auto make_endpoint = [&](PortOffset offset) {
    return Endpoint{address, static_cast<uint16_t>(first_port + offset)};
  };
  return {.id = id,
          .name = std::move(name),
          .role = role,
          .packet_address = make_endpoint(kPacketPort),
          .peer_address = make_endpoint(kPeerPort),
          .admin_address = make_endpoint(kAdminPort),
          .monitor_address = make_endpoint(kMonitorPort),
          .bfd_ready_address = make_endpoint(kBfdReadyPort),
          .bfd_usable_address = make_endpoint(kBfdUsablePort),
          .summary_address = role == Role::kTracker ? make_endpoint(kSummaryPort) : Endpoint{}};
}

NodeConfig make_loopback_node(NodeId id, std::string name, Role role, uint16_t base_port) {
  NodeConfig node = make_host_node(id, std::move(name), role, Address::from_ipv4(kLoopbackNetwork + 1),
                                   base_port + get_loopback_port_count(id));
  node.bfd_ready_address.address = Address::from_ipv4(kLoopbackNetwork + 0x101 + id);
  node.bfd_usable_address.address = Address::from_ipv4(kLoopbackNetwork + 0x201 + id);
  return node;
}

void set_worker_count(NodeConfig& node, unsigned worker_count) {
  node.worker_count = worker_count;
  if (worker_count > ClusterConfig::kNarrowWorkerCountMax && node.summary_address.address.is_loopback()) {
    node.summary_address.address = node.bfd_ready_address.address;
  }
}

void assign_voters(ClusterConfig& config) {
  for (NodeConfig& node : config.nodes) node.is_voter = false;
  std::set<std::string> sites;
  size_t voter_count = 0;
  for (const bool needs_new_site : {true, false}) {
    for (NodeConfig& node : config.nodes) {
      if (node.role != Role::kTracker || node.is_voter || voter_count == kVoterCountMax) continue;
      node.is_voter = sites.insert(node.site).second || !needs_new_site;
      voter_count += node.is_voter ? 1 : 0;
    }
  }
}

ClusterConfig make_loopback_cluster(unsigned tracker_count, unsigned filter_count, uint16_t base_port) {
  if (tracker_count + filter_count > kNodeCountMax) {
    throw Error("{} trackers and {} filters exceed the limit of {} nodes", tracker_count, filter_count, kNodeCountMax);
  }
  const Address loopback = Address::from_ipv4(kLoopbackNetwork + 1);
  ClusterConfig config;
  config.routers = {{loopback, {loopback, base_port}}};
  config.next_hop = {loopback, static_cast<uint16_t>(base_port + 1)};
  for (const auto& [role, count] : {std::pair{Role::kTracker, tracker_count}, std::pair{Role::kFilter, filter_count}}) {
    for (unsigned number = 1; number <= count; ++number) {
      const auto id = static_cast<NodeId>(config.nodes.size());
      config.nodes.push_back(make_loopback_node(id, fmt::format("{}-{}", to_string(role), number), role, base_port));
    }
  }
  assign_voters(config);
  return config;
}

}  // namespace seawall
