#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "io/datagram/udp_port.h"

namespace seawall {

/// Detects that the kernel refuses every datagram to a destination, as without a route, and that this has ended.
class OutputMonitor {
 public:
  /// Returns why a destination is refused, or an empty string.
  using FailureFinder = std::function<std::string(const Endpoint&)>;

  /// There are at most 64 `destinations`. If `find_failure` is set, every check calls it and sends nothing.
  OutputMonitor(const Address& source, std::vector<Endpoint> destinations, FailureFinder find_failure = {});

  /// Call it periodically, from one thread, with the total of the workers' send failures. It sends an empty datagram to
  /// each destination if that has risen or one was refused. Returns whether a result of is_refused has changed.
  bool check_output(uint64_t send_failure_count);

  // Any thread may call these.

  bool is_refused(size_t destination_index) const { return (refused_bits_ >> destination_index & 1) != 0; }
  /// Returns why every destination is refused, or an empty string.
  std::string describe_failure() const;

 private:
  std::shared_ptr<SocketQueue> socket_;
  std::vector<Endpoint> destinations_;
  FailureFinder find_failure_;
  uint64_t send_failure_count_ = 0;
  std::atomic<uint64_t> refused_bits_ = 0;
  mutable std::mutex mutex_;  ///< Guards failure_.
  std::string failure_;
};

}  // namespace seawall
