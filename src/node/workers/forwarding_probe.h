#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/time.h"
#include "config/cluster_config.h"
#include "io/datagram/socket_queue.h"
#include "packet/builder.h"
#include "rules/spec.h"

namespace seawall {

/// In ascending order of the evidence that a router reaches the servers.
enum class ForwardingState : uint8_t {
  kFailed,    ///< It was verified, and no probe has returned for any prefix for many checks.
  kUnknown,   ///< None of the last few probes has returned.
  kAlive,     ///< One with a source on the routers' link has, so the router's tunnel works.
  kReturned,  ///< One with a source in the first prefix has, so the router has some route to that prefix.
  kVerified,  ///< That one came from the router's tunnel port, so the router has checked its path to the servers.
};

/// Tests whether routers forward a filter's output, with a tunnel packet from a protected address to the filter itself.
/// A router of deploy/router returns it only if its route to that address leads to the servers.
class ForwardingProbe {
 public:
  /// `local_address` is one that only this filter has on the routers' link.
  ForwardingProbe(const ClusterConfig& cluster, const Address& local_address);

  /// Returns the interval of checks at which a dead router fails them before its BFD sessions time out.
  static Duration compute_check_interval(const ClusterConfig& cluster);

  /// Evaluates the returned probes, and sends one or two more to the tunnel endpoint `router`. One thread calls it
  /// periodically. It probes only prefixes of the family of `local_address`.
  ForwardingState check_router(const Endpoint& router, std::span<const rules::ProtectedPrefix> prefixes);

 private:
  /// Selects a probe's source, and is added to RouterState::nonce to make its payload.
  enum ProbeKind : uint8_t { kFirstPrefix, kOtherPrefix, kLink, kProbeKindCount };

  struct RouterState {
    /// Not shared: probes to an unresolved neighbour stay in the send buffer, and fill it.
    std::shared_ptr<SocketQueue> socket;
    Endpoint local_endpoint;
    /// Another router's address. The filter's rp_filter accepts it, and the router does not refuse it as its own.
    std::optional<Address> link_source;
    uint64_t nonce = 0;
    /// By ProbeKind, the checks that succeed without another returned probe.
    std::array<int, kProbeKindCount> remaining_check_counts{};
    size_t missed_count = 0;   ///< The checks since a probe of any prefix returned.
    size_t prefix_index = 0;   ///< Of the last probe of kOtherPrefix.
    bool is_verified = false;  ///< The last returned probe of any prefix came from the router's tunnel port.
  };

  static void receive_probes(const Endpoint& router, RouterState& state);
  /// Returns whether one of the last few probes of `kind` has returned, and the kernel accepts this one.
  bool send_probe(const Endpoint& router, ProbeKind kind, const Address& source, RouterState& state) const;

  LinkSpec link_;
  std::map<Address, RouterState> routers_;
};

}  // namespace seawall
