#pragma once

#include <algorithm>
#include <chrono>
#include <thread>
#include <utility>

#include "io/clock.h"

namespace seawall {

/// Interrupt moderation for a busy port: once a read has emptied the queue, the next one waits until `interval` after
/// it, or twice as long if the reader has much to do.
///
/// A wake-up and its system calls cost as much as a few hundred packets, so without this a worker at a tenth of its
/// capacity is busy all the time. A datagram that arrives after a pause, or behind a backlog, is never delayed.
class ReceivePacer {
 public:
  explicit ReceivePacer(Duration interval) : interval_(interval) {}

  /// Returns the time between two reads if processing the first took `work`. The longer wait saves CPU time only in a
  /// reader that uses over an eighth of a core. It ends early enough that waiting and processing together take at most
  /// three intervals.
  Duration compute_period(Duration work) const {
    return std::clamp(std::min(8 * work, 3 * interval_ - work), interval_, 2 * interval_);
  }

  /// Sleeps until the next read is due, for at most `timeout`.
  void wait_for_next_read(Duration timeout) const {
    if (!should_wait_) return;
    const Duration work = read_clock() - last_read_time_;
    const Duration remaining = compute_period(work) - work;
    if (remaining > interval_ / 4) std::this_thread::sleep_for(std::min(remaining, timeout));
  }

  /// Records that a read returned `count` datagrams, and whether it left more queued.
  void record_read(size_t count, bool has_backlog) {
    should_wait_ = false;
    if (count == 0 || interval_.count() == 0) return;
    const Instant now = read_clock();
    should_wait_ = now - std::exchange(last_read_time_, now) < kBusyIntervalCount * interval_ && !has_backlog;
  }

 private:
  /// When datagrams are further apart, the wait would collect none and only add a wake-up.
  static constexpr int kBusyIntervalCount = 3;

  Duration interval_;
  Instant last_read_time_;
  bool should_wait_ = false;
};

}  // namespace seawall
