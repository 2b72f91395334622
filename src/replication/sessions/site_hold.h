#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "replication/model/state.h"
#include "replication/model/timing.h"

namespace seawall::replication {

/// The primary's hold for a withdrawn site, which may be cut off and the only witness of a session's packets.
///
/// A site can be dead for days, and a full table would stop new sessions at the others. So unlike a replicated hold,
/// this one yields: when the table is 90% full, the horizons move at once to where they would be without it. It does
/// not yield to a quota or to the weak cap, which anyone can fill, because a horizon expires sessions of all services.
class SiteHold {
 public:
  /// Returns `next`, the clock that follows that of `state`, with the horizons that this hold permits.
  /// `restarts_hold` says that a site may use a lost node. Every packet after `reported_since` has been reported. Call
  /// it once per tick.
  ExpiryClock limit_horizons(const ReplicatedState& state, ExpiryClock next, bool restarts_hold,
                             std::optional<Tick> reported_since, Instant pressure_time) {
    // A new primary cannot tell why its predecessor held the horizons.
    if (restarts_hold || (!deferred_clock_ && has_trailing_horizon(state))) start_tick_ = next.tick;
    if (start_tick_ && reported_since) start_tick_ = std::min(*start_tick_, *reported_since);
    const bool has_pressure = std::exchange(pressure_time_, pressure_time) != pressure_time;
    const ExpiryClock previous = deferred_clock_.value_or(next);
    const ExpiryClock held = state.compute_next_clock(/*restarts_hold=*/true);
    deferred_clock_ = next;
    for (size_t index = 0; index < kTimeoutClassCount; ++index) {
      Tick& deferred = deferred_clock_->horizons.at(index);
      deferred = std::max(deferred, previous.horizons.at(index));
      if (has_pressure) {
        next.horizons.at(index) = deferred;
      } else if (start_tick_ && next.tick - *start_tick_ < state.timeouts.at(index).ticks + kHoldMarginTicks) {
        next.horizons.at(index) = held.horizons.at(index);
      }
    }
    return next;
  }

 private:
  static bool has_trailing_horizon(const ReplicatedState& state) {
    for (size_t index = 0; index < kTimeoutClassCount; ++index) {
      const int32_t lag_max = state.timeouts.at(index).ticks + kHoldMarginTicks + 1;
      if (state.clock.tick - state.clock.horizons.at(index) > lag_max) return true;
    }
    return false;
  }

  std::optional<Tick> start_tick_;
  std::optional<ExpiryClock> deferred_clock_;  ///< Has the highest horizons of this view without this hold.
  Instant pressure_time_ = kNever;
};

}  // namespace seawall::replication
