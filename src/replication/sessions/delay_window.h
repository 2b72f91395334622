#pragma once

#include <array>
#include <deque>
#include <optional>

#include "replication/core/clock.h"

namespace seawall::replication {

/// Delay-based flow control for one path, whose receiver acknowledges a position about once per poll interval.
///
/// The base delay is the path's delay without a queue, and only the delay above it shrinks the window. Any sample
/// lowers it. It rises only if the delay remains after the path was drained, and then a probe must confirm it at the
/// next queue: data that is sent while almost nothing is in flight. So a standing queue does not pass for distance, nor
/// a longer route for a queue. See journal/flow-control.md.
class DelayWindow {
 public:
  /// The window's minimum is a fraction of `chunk_bytes`.
  DelayWindow(const Clock& clock, size_t chunk_bytes);

  /// `position` must not decrease. A `size` of 0 still yields a delay sample.
  void record_sent(uint64_t position, size_t size);
  /// Records that everything up to `position` was delivered, by a report that arrived at `time`. A repeated `time` is
  /// ignored.
  void record_acknowledgement(uint64_t position, Instant time);

  /// Returns how many more bytes may be sent. It is negative while more than the window is in flight.
  [[nodiscard]] int64_t get_free_bytes() const;
  [[nodiscard]] int64_t get_size() const { return compute_size(get_base_delay()); }
  /// Returns true if the path has lately had a queue.
  [[nodiscard]] bool is_congested() const;

 private:
  struct Segment {
    uint64_t position = 0;
    int64_t end_offset = 0;
    Instant send_time;
  };
  struct Report {
    Instant time;
    int64_t delivered_offset = 0;
    int64_t sent_offset = 0;
  };
  enum class Phase : uint8_t {
    kOpen,
    kDraining,  ///< The window is below the bandwidth-delay product, which empties a queue.
    kProbing,   ///< The window is minimal until a probe is delivered.
  };

  [[nodiscard]] Duration get_base_delay() const { return base_delay_.value_or(Duration{}); }
  [[nodiscard]] int64_t compute_size(Duration base_delay) const;
  /// Returns true if the path has lately been saturated at a rate at which the minimal window is itself a queue.
  [[nodiscard]] bool is_narrow() const;
  [[nodiscard]] int64_t compute_congested_size_min() const;
  [[nodiscard]] bool is_base_delay_confirmed() const;
  void select_probe();
  void update_base_delay(const Segment& delivered, Instant time);
  void update_rates();
  void update_phase(Instant time);

  const Clock& clock_;
  int64_t congested_size_min_;
  int64_t uncongested_size_min_;
  std::deque<Segment> in_flight_;
  int64_t sent_offset_ = 0;
  std::deque<Report> reports_{{kNever}};  ///< Of one sample duration, and the one before.
  std::optional<Duration> base_delay_;
  Instant base_delay_time_ = kNever;         ///< Of the last sample near it.
  std::optional<Duration> confirmed_delay_;  ///< The last base delay that a probe did not raise.
  std::optional<Segment> probe_;
  Phase phase_ = Phase::kOpen;
  std::optional<uint64_t> drained_position_;  ///< The first that was sent within the reduced window.
  Instant delay_rise_time_ = kNever;
  Instant queueing_time_ = kNever;
  /// The consecutive reports that showed both a queue and progress. A stall shows no progress until it ends.
  int saturated_report_count_ = 0;
  Instant saturation_time_ = kNever;
  /// In bytes per second: the maxima of this period and the previous one, and the maximum since the last queue.
  std::array<double, 2> peak_rates_{};
  Instant peak_period_start_ = kNever;
  double congested_rate_ = 0;
  double rate_ = 0;
};

}  // namespace seawall::replication
