#pragma once

#include <deque>

#include "replication/model/timing.h"
#include "session/table.h"

namespace seawall::replication {

/// Dates the hits that a node marks while it is no member. The table stores the period of each entry's last such hit,
/// and this keeps an upper bound on the time of each period's hits.
class HitPeriods {
 public:
  explicit HitPeriods(SessionTable& table) : table_(table) {}

  void update_periods(Instant now);
  /// Returns how many of the last periods, the current one included, may have a hit after `instant`.
  [[nodiscard]] size_t count_periods_after(Instant instant) const;
  [[nodiscard]] bool has_any_hit() const { return end_times_.front() != kNever; }

 private:
  SessionTable& table_;
  /// No hit of a period is later than its element. The last one is for the current period.
  std::deque<Instant> end_times_{kNever};
  Instant first_hit_time_ = kNever;  ///< Of the current period.
  /// The number of last periods that may have had a hit between the previous call's `now` and that call.
  size_t undated_count_ = 0;
};

}  // namespace seawall::replication
