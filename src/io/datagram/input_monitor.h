#pragma once

#include <atomic>
#include <string>

#include "base/address.h"

namespace seawall {

/// Watches the settings of this machine without which the kernel silently discards tunnel packets.
class InputMonitor {
 public:
  /// `link_address` is the node's own address on the link to the routers.
  InputMonitor(const Address& packet_address, const Address& link_address);

  /// Call it periodically, from one thread.
  void check_input();

  // Any thread may call these.

  /// Returns why nothing can be received, or an empty string.
  std::string describe_failure() const;
  /// Returns the link's MTU, up to what an encapsulated packet of 1,500 bytes needs. Zero if unknown, or on loopback.
  uint16_t get_link_mtu() const { return link_mtu_; }
  /// Returns true if that MTU is known, and too low for such a packet.
  bool is_link_mtu_insufficient() const;

 private:
  Address packet_address_;
  Address link_address_;
  std::atomic<bool> has_address_ = true;
  std::atomic<uint16_t> link_mtu_ = 0;
};

}  // namespace seawall
