#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <optional>
#include <thread>
#include <utility>

#include "io/clock.h"
#include "io/thread/poll_timer.h"

namespace seawall {

/// Interrupt moderation for a busy port: once a read has emptied the queue, the next one waits until `interval` after
/// it, or twice as long if the reader has much to do.
///
/// A wake-up and its system calls cost as much as a few hundred packets, so without this a worker at a tenth of its
/// capacity is busy all the time. A datagram that arrives after a pause, or behind a backlog, is never delayed.
///
/// While every read finds datagrams, each sleep's timer is armed before the preceding sleep. The kernel then programs
/// the hardware timer once per wake-up, not three times, and in a virtual machine each time is a VM exit. See
/// journal/paced-wake-ups.md.
class ReceivePacer {
 public:
  struct Sleep {
    Instant deadline;
    bool is_armed = false;  ///< The previous sleep has armed a timer for `deadline`.
    std::optional<Instant> next_deadline;
  };

  explicit ReceivePacer(Duration interval) : interval_(interval) {
    if (interval != Duration{}) timers_.emplace();
  }

  /// Returns the time between two reads if the first and its processing took `work`. The longer wait saves CPU time
  /// only in a reader that uses over an eighth of a core. It ends early enough that waiting and processing together
  /// take at most three intervals.
  Duration compute_period(Duration work) const {
    return std::clamp(std::min(8 * work, 3 * interval_ - work), interval_, 2 * interval_);
  }

  /// Sleeps until the next read is due, for at most `timeout`.
  void wait_for_next_read(Duration timeout) {
    const Instant now = read_clock();
    const std::optional<Sleep> sleep = schedule_sleep(now, timeout);
    if (!sleep) return;
    if (!sleep->next_deadline) return std::this_thread::sleep_for(sleep->deadline - now);
    auto& [timer, next_timer] = *timers_;  // NOLINT(bugprone-unchecked-optional-access): `interval_` is not zero
    pollfd entry = sleep->is_armed ? next_timer_entry_ : timer.start_timeout(sleep->deadline - now);
    next_timer_entry_ = next_timer.start_timeout(*sleep->next_deadline - now);
    std::swap(timer, next_timer);
    poll(&entry, 1, -1);
  }

  /// Returns the sleep that precedes the next read, or nothing if that read is due. The caller must arm its timers.
  std::optional<Sleep> schedule_sleep(Instant now, Duration timeout) {
    if (!should_wait_ || timeout <= Duration{}) return std::nullopt;
    const Duration sleep_min = interval_ / 4;
    const Duration work = now - period_start_;
    const Duration period = compute_period(work);
    const bool is_armed = armed_deadline_ > now + sleep_min &&
                          armed_deadline_ <= now + std::min({timeout, period, 3 * interval_ - 2 * work});
    if (!is_armed && period_start_ + period <= now + sleep_min) return std::nullopt;
    const Instant deadline = is_armed ? armed_deadline_ : now + std::min(period_start_ + period - now, timeout);
    if (std::exchange(was_idle_, false)) return Sleep{deadline};
    armed_deadline_ = deadline + period;
    return Sleep{deadline, is_armed, armed_deadline_};
  }

  /// Records that a read found the queues empty, which ends the periodic reads.
  void record_empty_read() {
    was_idle_ = true;
    armed_deadline_ = {};
  }

  /// Records that a read which began at `read_time` returned `count` datagrams, and whether it left more queued.
  void record_read(Instant read_time, size_t count, bool has_backlog) {
    should_wait_ = false;
    const bool follows_backlog = std::exchange(has_backlog_, has_backlog);
    if (count == 0 || interval_ == Duration{}) return;
    should_wait_ =
        read_time - std::exchange(last_read_time_, read_time) < kBusyIntervalCount * interval_ && !has_backlog;
    if (!follows_backlog) period_start_ = read_time;
  }

 private:
  /// When datagrams are further apart, the wait would collect none and only add a wake-up.
  static constexpr int kBusyIntervalCount = 3;

  Duration interval_;
  Instant last_read_time_;
  Instant period_start_;  ///< The last read that followed no backlog.
  bool has_backlog_ = false;
  bool should_wait_ = false;
  bool was_idle_ = false;  ///< A read has been empty since the last sleep.
  Instant armed_deadline_;
  /// Between two sleeps, the first expires at `armed_deadline_`.
  std::optional<std::array<PollTimer, 2>> timers_;
  pollfd next_timer_entry_{};
};

}  // namespace seawall
