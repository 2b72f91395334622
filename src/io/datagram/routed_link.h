#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <thread>

#include "base/file_descriptor.h"
#include "io/datagram/network_interface.h"

namespace seawall {

struct RoutedLinkOptions {
  struct Router {
    Address address;    ///< IPv4, on the link of input_interface.
    Endpoint next_hop;  ///< IPv4, on the link of output_interface.
  };

  std::string input_interface;
  std::string output_interface;
  std::vector<Router> routers;
};

/// What the workers need to exchange plain IP packets with the routers.
struct RoutedNeighbours {
  struct Gateway {
    Endpoint next_hop;
    std::optional<MacAddress> mac_address;
    std::string failure;  ///< Why no router may use this filter with this next hop, or empty.

    bool operator==(const Gateway&) const = default;
  };

  std::vector<FrameSource> sources;  ///< For ReceiveBatch::set_routed_sources.
  std::vector<Gateway> gateways;
  MacAddress output_mac_address{};

  const Gateway* find_gateway(const Endpoint& next_hop) const;
  bool operator==(const RoutedNeighbours&) const = default;
};

/// Follows the kernel's state that routed delivery depends on: the machine's own addresses, the state of the two
/// interfaces, and the MAC addresses of the routers and their next hops. See journal/routed-delivery.md.
class RoutedLink {
 public:
  /// Increments `generation` after each change of get_neighbours().
  RoutedLink(RoutedLinkOptions options, std::atomic<uint64_t>& generation);

  /// Returns the BPF hash map whose keys are the machine's addresses, as Address::store_ipv6 writes them.
  int get_local_address_map() const { return local_address_map_.get(); }
  /// Any thread may call it.
  std::shared_ptr<const RoutedNeighbours> get_neighbours() const;

 private:
  struct Resolution {
    std::optional<MacAddress> mac_address;
    std::optional<Instant> missing_since;  ///< Since when the kernel has had no entry.
  };

  void update_local_addresses();
  /// Returns whether no gateway has a failure.
  bool update_neighbours();
  /// Also makes the kernel resolve or verify the entry, if it has none or `needs_probe` is set.
  std::optional<MacAddress> resolve_neighbour(const std::string& interface_name, const Address& address,
                                              bool needs_probe);

  RoutedLinkOptions options_;
  std::atomic<uint64_t>& generation_;
  FileDescriptor local_address_map_;
  std::set<Address> local_addresses_;
  FileDescriptor probe_socket_;
  Instant next_probe_time_;
  mutable std::mutex mutex_;  ///< Guards neighbours_.
  std::shared_ptr<const RoutedNeighbours> neighbours_ = std::make_shared<RoutedNeighbours>();
  std::map<std::pair<std::string, Address>, Resolution> resolutions_;  ///< By interface and neighbour.
  std::jthread thread_;
};

}  // namespace seawall
