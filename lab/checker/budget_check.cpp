#include "lab/checker/budget_check.h"

#include <fmt/core.h>
#include <algorithm>

namespace seawall::lab {
namespace {

/// One second of burst, and one for filters that restart with a full bucket or divide the budget anew.
constexpr double kBurstSeconds = 2;
/// Each filter's share of a small budget is rounded up.
constexpr double kRoundingPerFilter = 4;

}  // namespace

BudgetCheck::BudgetCheck(std::string unit, std::span<const BudgetRate> rates,
                         std::function<std::string(size_t)> describe, Instant begin, double packet_cost)
    : unit_(std::move(unit)), describe_(std::move(describe)), packet_cost_(packet_cost), previous_time_(begin) {
  for (const BudgetRate& rate : rates) buckets_.push_back({rate});
}

void BudgetCheck::check_counts(std::span<const uint64_t> counts, const Interval& counted, const History& history,
                               Findings& findings) {
  using Seconds = std::chrono::duration<double>;
  const Interval interval{std::exchange(previous_time_, counted.begin), counted.end};
  const auto filter_count = std::ranges::count_if(history.nodes, &History::NodeRecord::is_filter);
  const double rounding = kRoundingPerFilter * packet_cost_ * static_cast<double>(filter_count);
  const double leak_seconds = Seconds(counted.begin - interval.begin).count();
  const double level_seconds = kBurstSeconds + Seconds(counted.end - counted.begin).count();
  const bool may_lack_quorum = history.may_lack_quorum(interval);
  const bool is_near_stall = history.is_near_stall(interval);
  for (size_t index = 0; index < buckets_.size(); ++index) {
    Bucket& bucket = buckets_[index];
    if (counts[index] == bucket.count && bucket.level == 0) continue;
    const double rate = bucket.rate.normal + (may_lack_quorum ? bucket.rate.extra_without_quorum : 0);
    const auto arrival_count = static_cast<double>(counts[index] - std::exchange(bucket.count, counts[index]));
    bucket.level = std::max(0.0, bucket.level + arrival_count - rate * leak_seconds);
    if (arrival_count == 0) continue;
    ++findings[Promise::kP6].sample_count;
    // A filter's burst is one second of its share plus 8 packets, which is more if `rate` is below `rounding`.
    if (bucket.level > rate * level_seconds + rounding + std::max(rounding - rate, 0.0)) {
      findings.add_timing_violation(Promise::kP6, is_near_stall, [&] {
        return fmt::format("{}: {} received {:.0f} {} more than its budget of {:.0f} per second",
                           history.describe(counted.end), describe_(index), bucket.level, unit_, rate);
      });
      bucket.level = 0;
    }
    // The burst of the larger budget must not count against the normal one later.
    if (rate > bucket.rate.normal) bucket.level = std::min(bucket.level, bucket.rate.normal);
  }
}

}  // namespace seawall::lab
