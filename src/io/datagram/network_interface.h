#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "io/datagram/receive_queue.h"

namespace seawall {

/// The properties of a network interface that sockets bound to it depend on.
struct NetworkInterface {
  std::string name;
  unsigned index = 0;  ///< Changes when the interface is created again.
  unsigned receive_queue_count = 1;
  std::string driver;
  MacAddress mac_address{};
  unsigned mtu = 0;

  bool operator==(const NetworkInterface&) const = default;
};

/// Returns nothing if the calling thread's network namespace has no interface `name`.
std::optional<NetworkInterface> find_network_interface(const std::string& name);

/// Returns whether the interface is up and has a link.
bool has_carrier(const std::string& name);

/// Returns the MAC address in the kernel's ARP entry for the IPv4 `address` on an interface.
std::optional<MacAddress> find_neighbour(const std::string& interface_name, const Address& address);

/// Returns the addresses of all interfaces.
std::set<Address> list_local_addresses();

/// Returns the MTU of the interface that has `address`. Zero if only a loopback interface has it, or the query fails.
unsigned read_interface_mtu(const Address& address);

/// Returns true if the interface reports that its receive-side scaling hashes only the addresses of UDP over IPv4.
bool is_rss_ignoring_udp_ports(const std::string& name);

/// Receive queues that are bound to one incarnation of a network interface.
class InterfaceBinding {
 public:
  virtual ~InterfaceBinding() = default;

  virtual std::vector<ReceiveQueue*> list_queues() const = 0;
  /// Makes new packets take the kernel's ordinary path. Those already queued can still be read.
  virtual void stop_steering() {}
};

}  // namespace seawall
