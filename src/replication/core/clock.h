#pragma once

#include <algorithm>
#include <utility>

#include "replication/model/timing.h"

namespace seawall::replication {

/// The time of the input that is being handled, and the earliest instant at which a sub-protocol needs its next step.
class Clock {
 public:
  explicit Clock(Instant now) : now_(now) {}

  [[nodiscard]] Instant get_now() const { return now_; }
  [[nodiscard]] bool is_recent(Instant instant, Duration interval) const { return instant > now_ - interval; }
  [[nodiscard]] bool has_elapsed(Instant instant, Duration interval) const { return !is_recent(instant, interval); }
  /// Returns since when this thread has run without being descheduled. Before that it heard no peer and asked none.
  [[nodiscard]] Instant get_resume_time() const { return resume_time_; }

  /// Like is_recent(), but without the time of this thread's last stall, in which it read no message. Use it only to
  /// judge a peer's silence: a peer whose message had waited during that stall would count as heard too.
  [[nodiscard]] bool is_recent_excluding_stall(Instant instant, Duration interval) const {
    return is_recent(instant, instant <= stall_start_ ? interval + (stall_end_ - stall_start_) : interval);
  }

  /// Returns true if this thread has stalled since `instant`.
  [[nodiscard]] bool has_stalled_since(Instant instant) const { return stall_end_ > instant; }

  void advance_to(Instant now) {
    // After a longer pause, the other nodes have stopped counting on this one.
    if (now > now_ + 2 * kPollInterval && now < now_ + kMemberLease) {
      stall_start_ = now_;
      stall_end_ = now;
    }
    if (resume_time_ == kNever || now > now_ + kCurrentLease) resume_time_ = now;
    now_ = std::max(now_, now);
  }
  void wake_at(Instant instant) { wake_time_ = std::min(wake_time_, std::max(instant, now_)); }
  /// Returns has_elapsed(), and schedules a step for when it becomes true.
  bool poll_timer(Instant instant, Duration interval) {
    if (has_elapsed(instant, interval)) return true;
    wake_at(instant + interval);
    return false;
  }
  Instant take_wake_time() { return std::exchange(wake_time_, Instant::max()); }

 private:
  Instant now_;
  Instant resume_time_ = kNever;
  Instant stall_start_{};
  Instant stall_end_{};
  Instant wake_time_ = Instant::max();
};

}  // namespace seawall::replication
