#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"
#include "filter/overload/drain_meter.h"

namespace seawall::filter {

/// With each level, the LoadShedder lets fewer packets without a session through to classification.
enum class OverloadLevel : uint8_t {
  kNone,
  kModerate,
  kSevere,
  kCritical,
  kQuietServicesOnly,
  kSessionsOnly,
  kOverflowing
};

/// Decides from its CPU time and the age of its oldest queued packet how much load the worker sheds. A full queue would
/// lose the packets of sessions and of floods alike. See journal/shedding.md.
class OverloadDetector {
 public:
  /// Above the bursts of a worker that keeps up, and low enough to leave most of the queue for a stall.
  static constexpr Duration kStartAge = std::chrono::milliseconds(4);
  static constexpr Duration kBacklogAgeMin = std::chrono::milliseconds(1);
  static constexpr Duration kSevereAge = std::chrono::milliseconds(8);
  static constexpr Duration kCriticalAge = std::chrono::milliseconds(16);
  static constexpr Duration kQuietServicesOnlyAge = std::chrono::milliseconds(28);
  static constexpr Duration kSessionsOnlyAge = std::chrono::milliseconds(40);
  /// A half-full queue also reports this age. A backlog that has grown to it would overflow unless less is classified.
  static constexpr Duration kOverflowingAge = std::chrono::milliseconds(100);
  /// A lightly loaded worker that was descheduled has old packets too, but fewer than this.
  static constexpr uint64_t kBacklogPacketCountMin = 65'536;
  /// A worker with little CPU time or with costly packets needs up to a second to read that many. Its backlog grows
  /// while it reads, whereas that of a descheduled worker shrinks from the first read. Then this many suffice.
  static constexpr uint64_t kGrowingPacketCountMin = 8192;
  /// A worker with a lower drain ratio is starved: its queue holds several times as much work as its age suggests. The
  /// ratio of one that merely competes for its core falls to about a half now and then.
  static constexpr double kStarvedRatio = 0.3;
  /// The backlog would return as soon as shedding ends, so it lasts this much longer, unless the worker becomes idle.
  static constexpr Duration kHoldDuration = std::chrono::seconds(2);
  /// Above this, the bursts of a flood delay players by milliseconds.
  static constexpr double kBusyUtilization = 0.85;
  /// Shedding at most halves the worker's time, so below this it is no longer needed.
  static constexpr double kIdleUtilization = 0.4;
  /// The last three levels save about 25 ns per packet. If a packet takes longer than this, as it does without
  /// batching, that is not worth any join.
  static constexpr Duration kPacketTimeMax = std::chrono::nanoseconds(500);

  /// Call it with each read's `packet_count`. It calls `read_cpu_time` for the worker's total only now and then.
  void measure_utilization(Instant now, uint64_t packet_count, auto read_cpu_time) {
    window_packet_count_ += packet_count;
    // At a lower rate the time goes to the kernel, and shedding would save little of it.
    const bool has_high_rate = window_packet_count_ >= kBacklogPacketCountMin;
    if (!has_high_rate && now - window_start_ < std::chrono::milliseconds(100)) return;
    const Duration cpu_time = read_cpu_time();
    const Duration used = cpu_time - std::exchange(window_cpu_time_, cpu_time);
    const Duration elapsed = now - std::exchange(window_start_, now);
    is_selection_costly_ = used < kPacketTimeMax * std::exchange(window_packet_count_, 0);
    if (has_high_rate && used > kBusyUtilization * elapsed) hold_end_ = now + kHoldDuration;
    // A worker that shares its core uses little of it, and still has backlogs.
    if (!std::exchange(window_has_backlog_, false) && used < kIdleUtilization * elapsed) hold_end_ = Instant::min();
  }

  /// `backlog_age` is DatagramPort::get_backlog_age after the worker's latest read, which returned `packet_count`
  /// packets.
  OverloadLevel update_level(Instant now, Duration backlog_age, uint64_t packet_count) {
    if (backlog_.packet_count == 0 || backlog_age <= kBacklogAgeMin) backlog_ = {DrainMeter(now, backlog_age)};
    if (backlog_age > kBacklogAgeMin) backlog_.packet_count += packet_count;
    backlog_.meter.record_read(now, backlog_age);
    expected_wait_ = backlog_age;
    if (backlog_.packet_count > kGrowingPacketCountMin && backlog_.meter.get_ratio() < 1) {
      backlog_.has_grown = true;
      if (backlog_.meter.get_ratio() < kStarvedRatio) {
        backlog_.is_starved = true;
        expected_wait_ = std::chrono::round<Duration>(backlog_age / backlog_.meter.get_ratio());
      }
    }
    if ((!backlog_.has_grown && backlog_.packet_count <= kBacklogPacketCountMin) || backlog_age <= kStartAge) {
      return now < hold_end_ ? OverloadLevel::kModerate : OverloadLevel::kNone;
    }
    hold_end_ = now + kHoldDuration;
    window_has_backlog_ = true;
    if (backlog_age > kQuietServicesOnlyAge &&
        (backlog_.is_starved || (is_selection_costly_ && backlog_.packet_count > 3 * kBacklogPacketCountMin))) {
      if (backlog_age >= kOverflowingAge && backlog_.has_grown && is_selection_costly_)
        return OverloadLevel::kOverflowing;
      return backlog_age > kSessionsOnlyAge ? OverloadLevel::kSessionsOnly : OverloadLevel::kQuietServicesOnly;
    }
    if (backlog_age > kCriticalAge) return OverloadLevel::kCritical;
    return backlog_age > kSevereAge ? OverloadLevel::kSevere : OverloadLevel::kModerate;
  }

  /// Returns the `backlog_age` of the last update_level or, if the worker is starved, how long a new packet will wait.
  Duration get_expected_wait() const { return expected_wait_; }

 private:
  /// The state since the age of the oldest packet was last at most kBacklogAgeMin.
  struct Backlog {
    DrainMeter meter;
    uint64_t packet_count = 0;
    bool has_grown = false;
    bool is_starved = false;
  };

  Backlog backlog_;
  Duration expected_wait_{};
  Instant hold_end_ = Instant::min();
  Instant window_start_;
  Duration window_cpu_time_{};
  uint64_t window_packet_count_ = 0;
  bool window_has_backlog_ = false;
  bool is_selection_costly_ = true;
};

}  // namespace seawall::filter
