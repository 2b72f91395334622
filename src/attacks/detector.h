#pragma once

#include <optional>

#include "attacks/event_log.h"

namespace seawall::rules {
struct Spec;
}

namespace seawall::attacks {

/// What the whole site saw in about a second.
struct Measurement {
  WallTime time = 0;
  double seconds = 1;  ///< Since the previous measurement.
  TrafficReport report;
  /// New sessions in that time, by target. Unknown without a quorum, when no flow can become one.
  std::optional<Breakdown> session_counts;
  /// At most this long before `seconds`, no tracker measured: the site was stopped or paused, or no filter answered.
  double gap_seconds_max = 0;
  /// Sessions that began with strong proof in that time or gained it, by target.
  Breakdown strong_session_counts;
  const rules::Spec* spec = nullptr;  ///< The running rule set, for its modes. May be null.
};

/// The address of an attacked service, or a prefix whose attack is too thinly spread to name its addresses.
struct AttackedTarget {
  Prefix prefix;
  std::string attack_id;  ///< Empty if the limit on active events has prevented one.
};

/// Starts, updates and ends the events of an EventLog.
///
/// A target is attacked while its hostile packets exceed a threshold. Hostile are those that are stopped, or would be
/// in enforce mode, and admitted ones far beyond what its new sessions explain. A service is also attacked while a
/// blocked source keeps trying. An attack on many services of a prefix,
/// or one that is spread too thinly for any of them, is one event of the prefix.
class AttackDetector {
 public:
  static constexpr double kServiceThreshold = 500;  ///< Packets per second.
  /// A prefix's threshold is this plus 0.25 per IPv4 address, up to a /16, for the Internet's background noise.
  static constexpr double kPrefixThreshold = 2000;
  /// An event ends after this long below its threshold, so that pulses are one attack.
  static constexpr double kQuietSeconds = 15;
  static constexpr size_t kServiceEventsPerPrefixMax = 16;
  /// Of each kind, service and prefix.
  static constexpr size_t kActiveEventCountMax = 128;

  explicit AttackDetector(EventLog& log) : log_(log) {}

  /// Returns the events that have started or ended.
  std::vector<Event> add_measurement(const Measurement& measurement);
  /// Returns the targets that were above their threshold in the last measurement. An address may be repeated.
  const std::vector<AttackedTarget>& get_attacked_targets() const { return attacked_targets_; }

 private:
  using Services = std::vector<const std::pair<const std::string, ServiceTraffic>*>;

  /// `services` are the attacked ones in `prefix`, the largest first.
  void examine_prefix(const std::string& prefix, const Services& services, const Measurement& measurement);
  void record_attack(const std::string& target, const ServiceTraffic& current, const Measurement& measurement);
  size_t count_active_events(const std::function<bool(const Event&)>& is_counted) const;

  EventLog& log_;
  std::vector<AttackedTarget> attacked_targets_;
  std::map<std::string, Event> active_events_;   ///< By target, during add_measurement.
  std::map<std::string, double> quiet_seconds_;  ///< By id. Summed from measurements, so no clock step ends an event.
};

}  // namespace seawall::attacks
