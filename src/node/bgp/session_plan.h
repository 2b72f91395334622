#pragma once

#include <optional>
#include <vector>

#include "config/cluster_config.h"

namespace seawall::bgp {

/// A BGP session between a node and a router. Both ends are configured from it.
struct SessionPlan {
  Endpoint bfd_address;  ///< Has the node's address in the session.
  /// Set if the session announces the node's packet_address while the BFD session from `bfd_address` is Up.
  std::optional<uint32_t> health_preference;
  bool carries_routes = false;  ///< Those of Speaker::set_routes.
};

inline std::vector<SessionPlan> plan_sessions(const NodeConfig& node, const RouterConfig& router) {
  constexpr uint32_t kReadyPreference = 200;
  constexpr uint32_t kUsablePreference = 100;
  if (router.bgp.asn == 0 || router.site != node.site) return {};
  const bool is_tracker = node.role == Role::kTracker;
  if (router.bgp.carries_health && router.sends_to(node)) {
    return {{node.bfd_ready_address, kReadyPreference}, {node.bfd_usable_address, kUsablePreference, is_tracker}};
  }
  if (is_tracker) return {{node.bfd_usable_address, std::nullopt, true}};
  return {};
}

}  // namespace seawall::bgp
