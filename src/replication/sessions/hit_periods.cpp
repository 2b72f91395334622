#include "replication/sessions/hit_periods.h"

#include <algorithm>
#include <limits>

namespace seawall::replication {
namespace {

constexpr Duration kPeriodDuration = std::chrono::seconds(1);
constexpr size_t kPeriodCountMax = size_t{std::numeric_limits<HitPeriod>::max()} + 1;

}  // namespace

void HitPeriods::update_periods(Instant now) {
  std::fill_n(end_times_.rbegin(), undated_count_, now);
  undated_count_ = 0;
  if (table_.take_marked_hit()) {
    if (first_hit_time_ == kNever) first_hit_time_ = now;
    end_times_.back() = now;
    undated_count_ = 1;
  }
  if (first_hit_time_ == kNever || now < first_hit_time_ + kPeriodDuration) return;
  table_.advance_hit_period();
  first_hit_time_ = kNever;
  end_times_.back() = now;
  end_times_.push_back(now);
  undated_count_ = 2;
  if (end_times_.size() > kPeriodCountMax) end_times_.pop_front();
}

size_t HitPeriods::count_periods_after(Instant instant) const {
  return static_cast<size_t>(end_times_.end() - std::ranges::upper_bound(end_times_, instant));
}

}  // namespace seawall::replication
