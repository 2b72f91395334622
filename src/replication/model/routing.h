#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"
#include "replication/model/added_field.h"
#include "replication/model/roster.h"

namespace seawall::replication {

/// One bit for each router, in the order of the cluster file.
using RouterSet = uint64_t;

/// The state of a node's BFD sessions.
struct Routing {
  RouterSet listed_routers = 0;
  /// The routers whose session with the node's `ready` address is up, and those whose `usable` session is.
  RouterSet ready_routers = 0;
  RouterSet usable_routers = 0;
  /// The longest time that a router with a session takes to notice this node's silence, as negotiated.
  Duration detection_time{};
  /// A router may still have the `ready` session of the node's previous process.
  bool may_have_stale_session = true;
  /// The routers that the operator has since removed from the node's cluster file. They need no replacement.
  std::optional<RouterSet> retired_routers;
  /// Identifies the router of each bit, because the nodes' cluster files may differ.
  std::vector<uint64_t> router_ids;
  /// Of the interface toward the routers, up to what tunnel packets need. Zero if unknown, or without a tunnel.
  uint16_t link_mtu = 0;
  /// While Lease::is_displaced: the routers that have just forwarded this filter's query to another filter in use.
  Version3Field<RouterSet> routers_with_other_filter;
  /// The trackers with a mirror that no BFD session moves to another one, such as a tap. Absent if it would be empty.
  Version4Field<NodeSet> fixed_mirror_trackers;
  /// The filter forwards every packet, so routers use it whatever the state of its table. Absent if false.
  Version4Field<bool> is_bypassed;
  /// `link_mtu` is below what this node's tunnel packets need. Absent if false.
  Version4Field<bool> is_link_mtu_insufficient;

  [[nodiscard]] bool is_ready_at_every_router() const { return listed_routers != 0 && ready_routers == listed_routers; }
  bool operator==(const Routing&) const = default;
};

}  // namespace seawall::replication
