#pragma once

#include <span>
#include <string>

#include "node/bgp/routes.h"

namespace seawall::bgp {

/// A session on which BIRD waits for a connection from `relay_address`.
struct BirdSession {
  std::string name;
  Address local_address;  ///< The address that the router sees, and the default next hop.
  Address relay_address;
  uint32_t local_asn = 0;
  uint32_t router_asn = 0;
  RouteSet routes;
};

/// Throws an Error if BIRD would refuse an entry, and so the whole configuration.
void validate_routes(const RouteSet& routes);

/// Returns the configuration of a BIRD 2 that listens on `listen_address`, imports nothing and has no kernel protocol.
std::string format_bird_config(const Endpoint& listen_address, std::span<const BirdSession> sessions);

}  // namespace seawall::bgp
