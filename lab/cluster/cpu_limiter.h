#pragma once

#include <functional>
#include <thread>

#include "base/time.h"

namespace seawall::lab {

/// While it exists, lets processes run for only `cpu_fraction` of each `period`, as a CPU quota or a hypervisor does.
/// It needs no privilege, and takes no CPU time from the other nodes on the same cores.
class CpuLimiter {
 public:
  /// `send_signal` gets SIGSTOP and SIGCONT in turn, on another thread. The last is SIGCONT.
  CpuLimiter(double cpu_fraction, Duration period, std::function<void(int)> send_signal);

 private:
  std::jthread thread_;
};

}  // namespace seawall::lab
