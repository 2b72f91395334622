#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"

namespace seawall {

class TomlTable;

/// A BGP neighbour of a router, to which it passes the voters' FlowSpec rules and blackhole routes.
struct UpstreamNeighbour {
  Address address;
  uint32_t asn = 0;
  uint8_t multihop = 0;  ///< The TTL of the session, or 0 if the neighbour is directly connected.
  std::optional<Address> local_address;
  std::string password_file;  ///< The name of a file in the secrets directory, or empty.

  bool operator==(const UpstreamNeighbour&) const = default;
};

/// The BGP keys of a [[router]] table.
struct RouterBgp {
  static constexpr uint32_t kAsnMax = UINT32_MAX - 1;
  static constexpr uint16_t kDefaultPort = 179;

  uint32_t asn = 0;  ///< 0 if the nodes have no BGP session with the router.
  uint32_t node_asn = 0;
  Endpoint address;
  /// The nodes announce the address of their role. Otherwise the router has static routes that BFD tracks.
  bool carries_health = false;
  std::vector<UpstreamNeighbour> upstream_neighbours;

  bool operator==(const RouterBgp&) const = default;
};

/// The keys of a [[router]] table that only `seawall router-config` reads.
struct RouterInterfaces {
  std::vector<std::string> uplinks;
  std::vector<std::string> servers;
  std::vector<std::string> nodes;
  std::vector<std::string> management;

  bool operator==(const RouterInterfaces&) const = default;
};

/// Returns the defaults for `asn`, which may be 0.
RouterBgp make_router_bgp(uint32_t asn, const Address& bfd_address);
RouterBgp read_router_bgp(const TomlTable& table, const Address& bfd_address);
RouterInterfaces read_router_interfaces(const TomlTable& table);
/// These return lines of a [[router]] table.
std::string format_router_bgp(const RouterBgp& bgp, const Address& bfd_address);
std::string format_router_interfaces(const RouterInterfaces& interfaces);

}  // namespace seawall
