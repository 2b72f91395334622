#include "lab/traffic/results/statistics.h"

#include <algorithm>
#include <bit>

namespace seawall::lab {
namespace {

constexpr Duration kLossSpacingMax = std::chrono::milliseconds(100);

}  // namespace

void Histogram::add(Duration value) {
  const auto microseconds =
      static_cast<uint32_t>(std::clamp<int64_t>(value / std::chrono::microseconds(1), 0, INT32_MAX));
  const unsigned shift = std::max<unsigned>(std::bit_width(microseconds), kMantissaBits + 1) - kMantissaBits - 1;
  ++counts_[(shift << kMantissaBits) + (microseconds >> shift)];
  max_microseconds_ = std::max(max_microseconds_, microseconds);
}

void Histogram::merge(const Histogram& other) {
  std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus());
  max_microseconds_ = std::max(max_microseconds_, other.max_microseconds_);
}

Buckets Histogram::get_buckets(const Histogram& earlier) const {
  Buckets buckets;
  for (size_t index = 0; index < counts_.size(); ++index) {
    if (counts_[index] == earlier.counts_[index]) continue;
    const size_t shift = std::max<size_t>(index >> kMantissaBits, 1) - 1;
    const size_t upper_bound = ((index - (shift << kMantissaBits) + 1) << shift) - 1;
    buckets.emplace_back(std::min<size_t>(upper_bound, max_microseconds_), counts_[index] - earlier.counts_[index]);
  }
  return buckets;
}

Distribution compute_distribution(Buckets buckets) {
  std::ranges::sort(buckets);
  Distribution distribution;
  for (const auto& [upper_bound, count] : buckets) distribution.sample_count += count;
  uint64_t lower_count = 0;
  for (const auto& [upper_bound, count] : buckets) {
    distribution.max = upper_bound / 1000.0;
    if (lower_count * 2 < distribution.sample_count) distribution.p50 = distribution.max;
    if (lower_count * 100 < distribution.sample_count * 99) distribution.p99 = distribution.max;
    lower_count += count;
  }
  return distribution;
}

void Counters::merge(const Counters& other) {
  std::ranges::transform(values_, other.values_, values_.begin(), std::plus());
}

void Statistics::add_loss(Instant sent) {
  const Interval loss{sent, sent + std::chrono::milliseconds(1)};
  if (loss_periods.empty() || !loss_periods.back().widen(kLossSpacingMax).overlaps(loss)) loss_periods.push_back(loss);
  loss_periods.back() = {std::min(loss_periods.back().begin, loss.begin), std::max(loss_periods.back().end, loss.end)};
}

void Statistics::add_slow_join(const SlowJoin& join) {
  constexpr size_t kSlowJoinCountMax = 100;
  slow_joins.insert(std::ranges::upper_bound(slow_joins, join.last_filter, std::greater(), &SlowJoin::last_filter),
                    join);
  if (slow_joins.size() > kSlowJoinCountMax) slow_joins.pop_back();
}

void Statistics::merge(const Statistics& other) {
  counters.merge(other.counters);
  setup_counters.merge(other.setup_counters);
  findings.merge(other.findings);
  for (const auto member :
       {&JoinResults::targeted, &JoinResults::untargeted, &JoinResults::targeted_tcp, &JoinResults::targeted_udp}) {
    (joins.*member).merge(other.joins.*member);
  }
  classes.resize(std::max(classes.size(), other.classes.size()));
  for (size_t index = 0; index < other.classes.size(); ++index) classes[index].merge(other.classes[index]);
  propagation.merge(other.propagation);
  disturbed_propagation.merge(other.disturbed_propagation);
  lost_copy_propagation.merge(other.lost_copy_propagation);
  impaired_copy_counts.resize(std::max(impaired_copy_counts.size(), other.impaired_copy_counts.size()));
  std::ranges::transform(impaired_copy_counts, other.impaired_copy_counts, impaired_copy_counts.begin(), std::plus());
  for (const auto& [second, time] : other.skipped_times) skipped_times[second] += time;
  ramp_propagation.merge(other.ramp_propagation);
  for (const SlowJoin& join : other.slow_joins) add_slow_join(join);
  added_delay.merge(other.added_delay);
  loss_periods.insert(loss_periods.end(), other.loss_periods.begin(), other.loss_periods.end());
  loss_periods = merge_intervals(std::move(loss_periods), kLossSpacingMax);
  std::ranges::transform(attack_flow_counts, other.attack_flow_counts, attack_flow_counts.begin(), std::plus());
  longest_establishment_pause = std::max(longest_establishment_pause, other.longest_establishment_pause);
  cpu_time += other.cpu_time;
  session_count += other.session_count;
  ramp_remaining_count += other.ramp_remaining_count;
}

}  // namespace seawall::lab
