/// The evidence of who had a CPU: the kernel's counters in /proc/stat, and the stalls that a test tool declares.
#pragma once

#include <cstdint>
#include <fstream>
#include <string>

namespace seawall::steal_free_clock {

/// Names a file to which a tool that emulates steal time appends `cpu,start,end` after each stall, in seconds of
/// CLOCK_MONOTONIC.
inline constexpr const char* kDeclaredStallsVariable = "SEAWALL_DECLARED_STALLS";

struct CpuTimes {
  int64_t busy_ns = 0;  ///< Rises only while the CPU executes this machine's code, in any context.
  int64_t steal_ns = 0;
};

CpuTimes read_cpu_times(int cpu);

/// Compares one CPU's stalls with its steal time. A part of a stall is proved by steal time, with an overdraft of one
/// unit of /proc/stat, or by twice that time if the CPU has had no busy ticks in it.
class StealAccount {
 public:
  explicit StealAccount(int cpu);

  [[nodiscard]] bool has_declared_stalls() const { return declared_stalls_.is_open(); }
  /// Returns how much of a stall of `duration_ns`, which has just ended, the host took. The rest of the steal time
  /// since the previous call is discarded, so it cannot excuse a later stall.
  int64_t prove_stall(int64_t duration_ns);

 private:
  /// Counts the declared stalls as steal time.
  CpuTimes read_times();

  int cpu_;
  std::ifstream declared_stalls_;
  std::string partial_record_;
  int64_t declared_ns_ = 0;
  CpuTimes previous_times_;
  /// The proved time minus the steal time, which /proc/stat rounds down.
  int64_t overdraft_ns_ = 0;
};

}  // namespace seawall::steal_free_clock
