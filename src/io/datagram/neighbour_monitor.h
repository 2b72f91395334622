#pragma once

#include "base/file_descriptor.h"
#include "io/socket_address.h"

namespace seawall {

/// Receives the kernel's notifications about its IPv4 neighbour table. The kernel queues each as it changes the entry.
class NeighbourMonitor {
 public:
  /// Logs a warning if the kernel refuses the subscription.
  NeighbourMonitor();

  bool is_subscribed() const { return static_cast<bool>(socket_); }
  /// Consumes the queued notifications, and returns whether the entry of `address` may have changed since the last
  /// call. Costs one system call if none is queued, and never blocks.
  bool check_for_change(const Address& address);

 private:
  FileDescriptor socket_;
  /// The last call left notifications queued. After an overflow, the kernel drops new ones until the queue is empty.
  bool has_backlog_ = false;
};

}  // namespace seawall
