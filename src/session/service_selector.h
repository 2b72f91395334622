#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "session/key.h"

namespace seawall {

/// Selects the protected end of flows and packets by a server's addresses and ports.
struct ServiceSelector {
  struct Item {
    Address address;
    std::optional<Transport> transport;
    uint16_t first_port = 0;
    uint16_t last_port = UINT16_MAX;
  };

  bool matches(const Address& address, Transport transport, uint16_t port) const {
    return std::ranges::any_of(items, [&](const Item& item) {
      return item.address == address && item.transport.value_or(transport) == transport && item.first_port <= port &&
             port <= item.last_port;
    });
  }
  bool has_address(const Address& address) const { return std::ranges::count(items, address, &Item::address) != 0; }
  /// For a packet without ports.
  bool has_whole_address(const Address& address) const {
    return matches(address, Transport::kTcp, 0) && matches(address, Transport::kUdp, 0);
  }

  std::vector<Item> items;  ///< In the order of their addresses.
};

}  // namespace seawall
