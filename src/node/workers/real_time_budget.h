#pragma once

#include <algorithm>

#include "base/time.h"

namespace seawall {

/// Decides when a filter's pinned worker runs in real time. No packet then waits for another thread's time slice, which
/// can last until the kernel's next tick. The budget ends that before the other threads starve.
class RealTimeBudget {
 public:
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(2);
  /// The CPU time that the worker may use beyond three quarters of the elapsed time.
  static constexpr Duration kBurst = std::chrono::milliseconds(4);
  static constexpr Duration kSuspensionDuration = std::chrono::milliseconds(250);

  /// `cpu_time` is the worker's total. `is_node_behind` means that its queue is filling, or that the replication thread
  /// is late. Returns whether the worker is to run in real time.
  bool update_budget(Instant now, Duration cpu_time, bool is_node_behind) {
    debt_ = std::clamp(debt_ + (cpu_time - cpu_time_) - (now - sample_time_) * 3 / 4, Duration{}, kBurst);
    sample_time_ = now;
    cpu_time_ = cpu_time;
    if (debt_ == kBurst || is_node_behind) suspension_end_ = now + kSuspensionDuration;
    return now >= suspension_end_;
  }

  bool is_sample_due(Instant now) const { return now - sample_time_ >= kSampleInterval; }

 private:
  Instant sample_time_;
  Duration cpu_time_{};
  Duration debt_{};
  Instant suspension_end_;
};

}  // namespace seawall
