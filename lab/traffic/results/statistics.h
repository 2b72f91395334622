#pragma once

#include <array>
#include <cstdint>
#include <map>

#include "base/time.h"
#include "lab/checker/findings.h"
#include "lab/traffic/results/results.h"

namespace seawall::lab {

/// Durations in logarithmic buckets, with a relative error of at most 3%.
class Histogram {
 public:
  void add(Duration value);
  void merge(const Histogram& other);
  /// Returns the values added since the histogram was equal to `earlier`.
  Buckets get_buckets(const Histogram& earlier) const;
  Distribution get_distribution() const { return compute_distribution(get_buckets({})); }

 private:
  static constexpr unsigned kMantissaBits = 5;

  std::array<uint64_t, 28U << kMantissaBits> counts_{};
  uint32_t max_microseconds_ = 0;
};

enum class Counter : uint8_t {
  kAttackSent,
  kAttackBytes,
  kAttackForwarded,
  kHalfOpenSent,
  kHalfOpenAnswered,
  kPlayerSent,
  kPlayerDelivered,
  kPlayerFailoverLost,
  kPlayerMisrouted,
  kPlayerDropped,
  kUnattributedLost,
  kFilterPackets,
  kTrackerPackets,
  kSendFailures,
  kSocketDrops,
  kJoinsRequested,
  kJoinsStarted,
  kJoinsSucceeded,
  kJoinsFailed,
  kDepartures,
  kSessionsDisconnected,
  kSessionsLapsed,
  kRepairedSamples,
  kChallenges,
  kPacedNanoseconds,
  kCount,
};

class Counters {
 public:
  uint64_t& operator[](Counter counter) { return values_[static_cast<size_t>(counter)]; }
  uint64_t operator[](Counter counter) const { return values_[static_cast<size_t>(counter)]; }
  void merge(const Counters& other);

 private:
  std::array<uint64_t, static_cast<size_t>(Counter::kCount)> values_{};
};

struct ClassStatistics {
  ClassCounts counts;
  Histogram join_time;

  void merge(const ClassStatistics& other) {
    counts.merge(other.counts);
    join_time.merge(other.join_time);
  }
  ClassResults get_results() const { return {counts, join_time.get_distribution()}; }
};

/// What one lab thread has measured, or the sum over all of them.
struct Statistics {
  Counters counters;
  Counters setup_counters;  ///< The value of `counters` when the timeline began.
  Findings findings;
  JoinResults joins;
  std::vector<ClassStatistics> classes;
  Histogram propagation;
  Histogram disturbed_propagation;
  Histogram lost_copy_propagation;
  Histogram ramp_propagation;
  std::vector<SlowJoin> slow_joins;  ///< The slowest, in descending order.
  Histogram added_delay;
  /// When the lost packets and probes of established sessions were sent. Losses up to 100 ms apart are one period.
  std::vector<Interval> loss_periods;
  std::array<uint64_t, 256> attack_flow_counts{};  ///< By phase.
  std::vector<uint64_t> impaired_copy_counts;      ///< By mirror impairment.
  std::map<int64_t, Duration> skipped_times;       ///< The load that Pacer gave up, by second of the timeline.
  std::pair<Duration, Duration> longest_establishment_pause;  ///< Its length, and its end in the timeline.
  Duration cpu_time{};
  uint64_t session_count = 0;
  uint64_t ramp_remaining_count = 0;

  uint64_t get_timeline_count(Counter counter) const { return counters[counter] - setup_counters[counter]; }
  void add_loss(Instant sent);
  void add_slow_join(const SlowJoin& join);
  void merge(const Statistics& other);
};

}  // namespace seawall::lab
