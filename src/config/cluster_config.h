#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "config/router_settings.h"
#include "config/text_input.h"
#include "config/upstream_config.h"

namespace seawall {

/// A node's number in its cluster, from 0 to kNodeCountMax - 1.
using NodeId = uint8_t;
inline constexpr size_t kNodeCountMax = 128;

enum class Role : uint8_t { kTracker, kFilter };

inline constexpr std::array<EnumName<Role>, 2> kRoleNames{{{"tracker", Role::kTracker}, {"filter", Role::kFilter}}};

std::string_view to_string(Role role);

struct NodeConfig {
  NodeId id = 0;
  std::string name;
  Role role = Role::kFilter;
  bool is_voter = false;
  Endpoint packet_address;      ///< UDP: VXLAN from the routers, or from the mirror.
  Endpoint peer_address;        ///< TCP: replication.
  Endpoint admin_address;       ///< TCP: the admin API.
  Endpoint monitor_address;     ///< TCP: metrics and the status page.
  Endpoint bfd_ready_address;   ///< UDP: BFD that is up while the node is ready.
  Endpoint bfd_usable_address;  ///< UDP: BFD that is up while it is ready or degraded.
  Endpoint summary_address;     ///< UDP, trackers only: worker i receives flow summaries on this port + i.
  unsigned worker_count = 1;
  std::vector<unsigned> cores;   ///< Worker i is pinned to cores[i % size]; empty means no pinning.
  std::string xdp_interface;     ///< If set, packets arrive by AF_XDP on this interface.
  std::string mirror_interface;  ///< Trackers only: if set, every frame on this interface is a mirror copy.
  std::string site;              ///< Empty in a cluster without sites.
  /// Filters with routed delivery only: the router's next hop for IPv6 packets.
  std::optional<Address> ipv6_address;
  std::string input_interface;   ///< Filters only: if set, plain IP packets arrive on it, and leave without a tunnel.
  std::string output_interface;  ///< Where those leave. If empty, on input_interface.

  bool is_routed() const { return !input_interface.empty(); }

  bool operator==(const NodeConfig&) const = default;
};

/// A router that sends traffic or its mirror, and that watches node health.
struct RouterConfig {
  Address address;       ///< The source address of its VXLAN datagrams.
  Endpoint bfd_address;  ///< Where nodes send BFD packets.
  /// If set, the router watches and sends to nodes of this role only.
  std::optional<Role> node_role;
  /// Receives the filters' output for the packets that this router sent. The default is ClusterConfig::next_hop.
  std::optional<Endpoint> next_hop;
  /// The router watches and sends to the nodes of this site only. Empty in a cluster without sites.
  std::string site;
  RouterBgp bgp;
  RouterInterfaces interfaces;

  bool sends_to(Role role) const { return node_role.value_or(role) == role; }
  bool sends_to(const NodeConfig& node) const { return site == node.site && sends_to(node.role); }

  bool operator==(const RouterConfig&) const = default;
};

/// The content of cluster.toml.
struct ClusterConfig {
  static constexpr unsigned kWorkerCountMax = 64;
  /// The most workers that a block of ports has room for, and that commit 6a3d1eb accepts.
  static constexpr unsigned kNarrowWorkerCountMax = 16;
  static constexpr size_t kRouterCountMax = 64;
  static constexpr size_t kMaxSessionsLimit = 1'000'000'000;

  uint64_t cluster_id = 0;
  size_t max_sessions = 1'000'000;
  Endpoint next_hop;  ///< Receives accepted packets and challenge replies, in VXLAN.
  MacAddress next_hop_mac{2, 0, 0, 0, 0, 1};
  MacAddress filter_mac{2, 0, 0, 0, 0, 2};
  bool use_offloads = true;  ///< UDP_GRO and UDP_SEGMENT.
  std::chrono::milliseconds bfd_interval{20};
  unsigned bfd_multiplier = 3;
  uint64_t history_mebibytes = 4096;  ///< The size limit of each tracker's session history.
  std::chrono::milliseconds history_retention = std::chrono::days{7};
  std::vector<RouterConfig> routers;
  std::vector<Address> mirror_sources;  ///< Switches that send a mirror and are not in `routers`.
  std::vector<NodeConfig> nodes;
  UpstreamConfig upstream;

  /// Throws an Error that lists the known names.
  const NodeConfig& get_node(std::string_view name) const;
  const Endpoint& get_next_hop(const RouterConfig& router) const {
    return router.next_hop ? *router.next_hop : next_hop;
  }
  /// Returns the addresses of the routers that have no next_hop and so depend on another router, the site's next_hop.
  std::vector<Address> list_undeclared_routers() const;
  bool operator==(const ClusterConfig&) const = default;
};

/// The paths inside the directory that `seawall init` writes.
struct ClusterDirectory {
  std::filesystem::path root;

  std::filesystem::path get_config_path() const { return root / "cluster.toml"; }
  /// The operator's working copy. Nodes store and activate it at the cluster's first start.
  std::filesystem::path get_rules_path() const { return root / "rules.toml"; }
  std::filesystem::path get_secrets_directory() const { return root / "secrets"; }
  std::filesystem::path get_data_directory(std::string_view node_name) const { return root / "data" / node_name; }
  /// The files of `seawall up`: NAME.log, and the optional symbolic link NAME.binary.
  std::filesystem::path get_run_directory() const { return root / "run"; }
};

/// Makes a line of cluster.toml a comment for release 0.1.0, which refuses unknown keys. This release reads the line.
inline constexpr std::string_view kNewKeyPrefix = "#since-0.2.0 ";

/// Reads and validates cluster.toml.
ClusterConfig load_cluster_config(const std::filesystem::path& path);
/// Returns the text of cluster.toml.
std::string format_cluster_config(const ClusterConfig& config);
/// Returns one [[node]] table of cluster.toml, which parse_node_config reads.
std::string format_node_config(const NodeConfig& node);
NodeConfig parse_node_config(std::string_view text);
/// Refuses a name that is not safe in file names, labels and commands.
std::string parse_node_name(std::string_view text);
/// The same for the name of a site, which is returned in lower case.
std::string parse_site_name(std::string_view text);
/// Throws an Error on duplicate names, ids or addresses, on a wrong number of voters or filters, or on incomplete
/// sites.
void validate_cluster_config(const ClusterConfig& config);

/// The number of consecutive ports from base_port that a loopback cluster uses on 127.0.0.1.
unsigned get_loopback_port_count(unsigned node_count);
/// Returns a node whose endpoints are all on `address`, in one block of ports from `first_port`.
NodeConfig make_host_node(NodeId id, std::string name, Role role, const Address& address, unsigned first_port);
/// Makes the first three trackers the voters.
void assign_voters(ClusterConfig& config);
/// Returns node `id` of a loopback cluster. Its BFD addresses are 127.0.1.(id + 1) and 127.0.2.(id + 1).
NodeConfig make_loopback_node(NodeId id, std::string name, Role role, uint16_t base_port);

/// Also moves summary ports that would overlap the next node's ports on loopback to the node's own BFD address.
void set_worker_count(NodeConfig& node, unsigned worker_count);
/// Returns a cluster of tracker-1.. and filter-1.. whose router has its BFD at 127.0.0.1:base_port and whose next
/// hop is 127.0.0.1:(base_port + 1). The first three trackers vote.
ClusterConfig make_loopback_cluster(unsigned tracker_count, unsigned filter_count, uint16_t base_port);

}  // namespace seawall
