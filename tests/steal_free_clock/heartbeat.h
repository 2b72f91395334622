#pragma once

#include <atomic>
#include <deque>
#include <stop_token>

#include "tests/steal_free_clock/cpu_accounting.h"
#include "tests/steal_free_clock/shared_clock.h"

namespace seawall::steal_free_clock {

int64_t read_clock_ns(clockid_t clock = CLOCK_MONOTONIC);

/// Lets `clock` run at its full rate until `limit_ns`. If it is before `time_min_ns`, it first jumps there, but never
/// past the kernel's clock.
void advance_clock(SharedClock& clock, int64_t limit_ns, int64_t time_min_ns = 0);

/// Runs as a real-time thread on one CPU, and lets the clock advance by one grant at a time. While a heartbeat is
/// late, the clock is held. When it returns, the clock jumps by the part of the stall
/// that StealAccount cannot prove.
class Heartbeat {
 public:
  Heartbeat(SharedClock& clock, int cpu) : clock_(clock), cpu_(cpu), account_(cpu) {}

  [[nodiscard]] int get_cpu() const { return cpu_; }
  /// `heartbeats` includes this one. The clock must be suspended at the call.
  void run(std::deque<Heartbeat>& heartbeats, const std::stop_token& stop);

 private:
  /// Returns the test time, after charging the unproved part of a stall since the previous call.
  int64_t record_beat();
  /// Called by the other heartbeats while this one is late: a CPU that executes this machine's code holds no clock.
  void release_if_busy(int64_t time_ns);
  void wait_while_suspended(const std::stop_token& stop);

  SharedClock& clock_;
  int cpu_;
  StealAccount account_;
  int64_t beat_kernel_ns_ = 0;
  int64_t beat_time_ns_ = 0;
  int64_t grant_ns_ = 0;
  int64_t account_kernel_ns_ = 0;
  alignas(64) std::atomic<int64_t> limit_ns_ = 0;
  /// CpuTimes::busy_ns as another heartbeat last read it during the present stall, or -1.
  std::atomic<int64_t> stalled_busy_ns_ = -1;
  std::atomic<int64_t> busy_check_ns_ = 0;
};

}  // namespace seawall::steal_free_clock
