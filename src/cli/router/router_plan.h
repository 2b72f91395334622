#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "node/bgp/routes.h"
#include "rules/model/spec.h"

namespace seawall {

/// An address family, with the names and addresses that depend on it.
struct RouterFamily {
  unsigned version = 4;
  std::vector<Prefix> protected_prefixes;
  /// The next hop of diverted traffic inside the VXLAN tunnel, as in deploy/router/tunnels.
  Address tunnel_gateway;
  /// The next hop of the trackers' diversion routes, which the router resolves to the tunnel or to the filters.
  Prefix filter_prefix;

  bool is_ipv4() const { return version == 4; }
  const char* get_default_prefix() const { return is_ipv4() ? "0.0.0.0/0" : "::/0"; }
  Address get_discard_address() const { return is_ipv4() ? bgp::kIpv4Placeholder : bgp::kIpv6Placeholder; }
  /// A multihop session has no link from which the router could take a next hop of the other family.
  bool has_next_hop(const UpstreamNeighbour& neighbour) const {
    return neighbour.multihop == 0 || neighbour.address.is_ipv4() == is_ipv4();
  }
};

/// What one router's set-up consists of, in any format.
struct RouterPlan {
  ClusterConfig cluster;  ///< Has only the nodes and routers of the router's site.
  RouterConfig router;
  Address filter_address;
  Address tracker_address;
  bool is_routed = false;  ///< The filters take plain IP packets.
  /// IPv4, and IPv6 if a prefix needs it.
  std::vector<RouterFamily> families;
  /// The addresses that only a tracker's route diverts. They overlap no other protected address.
  std::vector<Prefix> on_demand_prefixes;
  /// The TCP MD5 keys of the upstream neighbours that have one.
  std::map<Address, std::string> passwords;
  unsigned routing_table = 100;
  bool is_anycast = false;

  Prefix get_shared_prefix(Role role) const { return {role == Role::kFilter ? filter_address : tracker_address, 32}; }
};

/// Throws an Error that names the key to change if no Linux router can serve these nodes.
RouterPlan make_router_plan(ClusterConfig cluster, const RouterConfig& router, const rules::Spec& rules);

/// Returns ADDRESS/LENGTH, also for a host prefix.
std::string format_cidr(const Prefix& prefix);

// These return the content of a file. They throw an Error if the daemon cannot carry out the plan.
std::string format_tunnels_script(const RouterPlan& plan);
std::string format_bird_router(const RouterPlan& plan);
std::string format_frr_router(const RouterPlan& plan);

}  // namespace seawall
