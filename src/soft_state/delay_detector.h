#pragma once

#include <optional>

#include "base/time.h"

namespace seawall::soft_state {

/// Detects messages of one sender that waited in a queue. The two clocks need no synchronization: the smallest
/// difference between the receive time and the send time is the baseline.
class DelayDetector {
 public:
  static constexpr std::chrono::milliseconds kDelayMax{200};
  /// A backlog is read within this time. A longer delay is a new baseline, as after a reboot or a drift of the clocks.
  static constexpr std::chrono::seconds kBacklogDurationMax{1};

  /// `backlog_duration_max` must exceed the gaps between the messages, or two delayed ones make a baseline.
  void record_message(Instant send_time, Instant receive_time, Duration backlog_duration_max = kBacklogDurationMax) {
    const Duration offset = receive_time - send_time;
    if (offset < baseline_ || (delay_start_ && receive_time - *delay_start_ > backlog_duration_max)) baseline_ = offset;
    delay_ = offset - baseline_;
    delay_start_ = delay_ > kDelayMax ? std::optional(delay_start_.value_or(receive_time)) : std::nullopt;
  }

  /// Returns how much longer than the baseline the last message took, or zero up to kDelayMax, which may be drift.
  Duration get_delay() const { return is_delayed() ? delay_ : Duration{}; }

  /// Returns whether the last message took kDelayMax longer than the baseline.
  bool is_delayed() const { return delay_start_.has_value(); }

 private:
  Duration baseline_ = Duration::max();
  Duration delay_{};
  std::optional<Instant> delay_start_;
};

}  // namespace seawall::soft_state
