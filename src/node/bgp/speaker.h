#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "config/cluster_config.h"
#include "node/bgp/routes.h"

namespace seawall::bgp {

struct SessionStatus {
  Endpoint router;
  Address local_address;
  bool carries_routes = false;  ///< Those of Speaker::set_routes.
  bool is_established = false;
};

/// A node's BGP sessions with the routers of its site that have an `asn`. It supervises a BIRD process, which speaks
/// the protocol; without such a router it starts neither that nor a thread. Any thread may call its methods.
///
/// Where BGP carries the health, each of the node's two BFD sessions with a router has a BGP session from the same
/// address. BFD may be Up only while that is established, and it announces the node's packet_address only while BFD is
/// Up. A router therefore has a route to the node exactly when a static route tracked by BFD would.
class Speaker {
 public:
  /// Throws an Error if the node needs BIRD and lacks it.
  Speaker(const ClusterConfig& cluster, const NodeConfig& node);
  ~Speaker();

  /// Call it on a control thread. `on_change` runs on the speaker's thread when the result of may_raise_bfd changes.
  void start(std::function<void()> on_change);
  void stop();

  /// Replaces a tracker's routes, apart from those for its health, and returns without waiting for the routers. They
  /// lose the routes when the process ends or hangs. Throws an Error, and changes nothing, if an entry is invalid.
  void set_routes(RouteSet routes);
  std::vector<SessionStatus> list_sessions() const;

  /// These two take no lock. The arguments are the two ends of a BFD session.
  bool may_raise_bfd(const Endpoint& local_address, const Endpoint& router_address) const;
  void set_bfd_state(const Endpoint& local_address, const Endpoint& router_address, bool is_up);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace seawall::bgp
