#pragma once

#include <span>
#include <thread>
#include <vector>

#include "lab/checker/checker.h"

namespace seawall::lab {

/// Notices when a CPU that the lab shares with its nodes runs no thread at all, because the hypervisor or the kernel
/// has taken it. That pauses whichever nodes were on it, so the checker is told of it.
///
/// Each CPU has a real-time thread that only sleeps, so the nodes' own load does not make it late.
class StallDetector {
 public:
  StallDetector(Checker& checker, std::span<const unsigned> cpus);

  /// Returns false if the kernel refused SCHED_FIFO. An overloaded node would then look like a stall, so none is
  /// recorded.
  bool is_active() const { return !threads_.empty(); }

 private:
  std::vector<std::jthread> threads_;
};

}  // namespace seawall::lab
