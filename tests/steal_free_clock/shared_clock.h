#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <ctime>

namespace seawall::steal_free_clock {

inline constexpr const char* kClockPathVariable = "SEAWALL_STEAL_FREE_CLOCK";
inline constexpr int64_t kMillisecondNs = 1'000'000;
inline constexpr int64_t kSecondNs = 1'000'000'000;
/// During a stall the clock runs this many times slower instead of stopping, so that timestamps keep their order.
inline constexpr int64_t kStallSlowdown = 256;
/// The longest time for which one stall slows the clock, even if the process that advances it has died.
inline constexpr int64_t kHoldDurationMaxNs = 10 * kSecondNs;

inline int64_t to_nanoseconds(const timespec& value) { return value.tv_sec * kSecondNs + value.tv_nsec; }
inline timespec to_timespec(int64_t value_ns) { return {value_ns / kSecondNs, value_ns % kSecondNs}; }

/// From `kernel_start_ns` on, the test time is CLOCK_MONOTONIC minus `lag_ns`, until it reaches `limit_ns`.
struct Segment {
  int64_t kernel_start_ns = 0;
  int64_t lag_ns = 0;
  int64_t limit_ns = 0;
  uint64_t previous_index = 0;  ///< Of the last segment with another `lag_ns`.

  [[nodiscard]] int64_t to_test_time(int64_t kernel_ns) const {
    const int64_t time_ns = kernel_ns - lag_ns;
    if (time_ns <= limit_ns) return time_ns;
    const int64_t held_ns = std::min(time_ns - limit_ns, kHoldDurationMaxNs);
    return time_ns - held_ns + held_ns / kStallSlowdown;
  }
};

/// A published segment is immutable until the ring wraps, so a stalled writer blocks no reader.
struct SharedClock {
  static constexpr uint64_t kSegmentCount = 1 << 18;

  /// While the command keeps this at 1, the heartbeats stop and the clock is the kernel's. See clock_control.py.
  std::atomic<int64_t> is_suspended = 1;
  std::atomic<int64_t> suspended_cpu_count = 0;
  int64_t cpu_count = 0;
  /// The kernel's clock minus this clock, when it last changed.
  std::atomic<int64_t> lag_ns = 0;

  int64_t realtime_offset_ns = 0;  ///< CLOCK_REALTIME minus CLOCK_MONOTONIC.
  int64_t boottime_offset_ns = 0;  ///< CLOCK_BOOTTIME minus CLOCK_MONOTONIC.
  alignas(64) std::atomic<uint64_t> head_index = 0;
  alignas(64) std::atomic<uint64_t> allocated_count = 1;
  std::array<Segment, kSegmentCount> segments;

  [[nodiscard]] const Segment& get_segment(uint64_t index) const { return segments[index % kSegmentCount]; }
  [[nodiscard]] const Segment& get_head() const { return get_segment(head_index.load(std::memory_order_acquire)); }

  /// Converts a past reading of CLOCK_MONOTONIC, such as a packet's receive timestamp.
  [[nodiscard]] int64_t convert_past_time(int64_t kernel_ns) const {
    const uint64_t head = head_index.load(std::memory_order_acquire);
    const Segment* segment = &get_segment(head);
    while (kernel_ns < segment->kernel_start_ns && head - segment->previous_index < kSegmentCount / 2) {
      segment = &get_segment(segment->previous_index);
    }
    return segment->to_test_time(kernel_ns);
  }
};

}  // namespace seawall::steal_free_clock
