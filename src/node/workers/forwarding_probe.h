#pragma once

#include <map>
#include <memory>

#include "base/time.h"
#include "config/cluster_config.h"
#include "io/datagram/socket_queue.h"
#include "packet/builder.h"
#include "rules/model/spec.h"

namespace seawall {

/// Tests whether routers forward a filter's output, with a tunnel packet from a protected address to the filter itself.
/// A router of deploy/router returns it only if its route to that address leads to the servers.
class ForwardingProbe {
 public:
  /// `local_address` is one that only this filter has on the routers' link.
  ForwardingProbe(const ClusterConfig& cluster, const Address& local_address);

  /// Returns the interval of checks at which a dead router fails them before its BFD sessions time out.
  static Duration compute_check_interval(const ClusterConfig& cluster);

  /// Sends a probe to the tunnel endpoint `router`, and returns whether one of the last few has come back. One thread
  /// calls it periodically. Without a prefix of the family of `local_address` it sends nothing.
  bool check_router(const Endpoint& router, std::span<const rules::ProtectedPrefix> prefixes);

 private:
  struct RouterState {
    /// Not shared: probes to an unresolved neighbour stay in the send buffer, and fill it.
    std::shared_ptr<SocketQueue> socket;
    Endpoint local_endpoint;
    uint64_t nonce = 0;             ///< The payload of its probes.
    int remaining_check_count = 0;  ///< The checks that succeed without another returned probe.
  };

  static void receive_probes(RouterState& state);
  /// Returns false if the kernel refuses to send to `router`.
  bool send_probe(const Endpoint& router, const Address& source, const RouterState& state) const;

  LinkSpec link_;
  std::map<Address, RouterState> routers_;
};

}  // namespace seawall
