#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "soft_state/context.h"

namespace seawall::soft_state {

/// Traffic that was offered to a limit.
struct DemandSample {
  LimitKey key;
  double limit_seconds = 0;  ///< The time in which the whole limit admits that traffic.
};

/// Divides limits among the filters by demand, because all packets of one session reach one filter.
///
/// Every filter keeps its equal share. A filter that needs more is busy, and the busy filters divide the whole limit
/// with max-min fairness, so all together stay below twice the limit. A filter without a recent report counts as using
/// its equal share, which keeps that bound in a partition. No reports are sent while no filter is busy.
///
/// A filter reports its current demand, so that a share follows a session to another filter. After a flood it reports
/// its decaying peak instead, so that the next pulse does not find the other filters idle. Busy filters also divide the
/// part that none of them uses, and one whose traffic outgrows that reduced share reports at once.
class DemandExchange {
 public:
  static constexpr Duration kMeasurementInterval = std::chrono::milliseconds(100);
  static constexpr size_t kBusyLimitCountMax = 1024;

  /// Receives this filter's fraction of a limit, or 0 when it is no longer busy.
  using ShareSetter = std::function<void(const LimitKey& key, double share)>;

  explicit DemandExchange(ShareSetter set_share) : set_share_(std::move(set_share)) {}

  void add_sample(const DemandSample& sample, const Context& context);
  void handle_report(NodeId source, const DemandReport& report, Instant now);
  /// Sends this filter's report if it is due, and updates the shares.
  void update_shares(const Context& context);

 private:
  struct BusyLimit {
    double demand = 0;                     ///< A fraction of the limit, in the latest measurement.
    double peak = 0;                       ///< Of `demand`; it decays. The limit is busy while it is high.
    double flood_peak = 0;                 ///< `peak` when the site's demand was last that of a flood; it decays too.
    double limit_seconds = 0;              ///< The sum of the samples since measurement_time_.
    bool is_reported = false;              ///< The share is raised only once the other filters have been told.
    bool is_measured = false;              ///< The latest report was not an early one for new or growing traffic.
    bool has_grown = false;                ///< Since that report, the traffic has exceeded `reduced_share`.
    double reduced_share = 0;              ///< The share while it is less than the other filters leave, else 0.
    Instant spent_until = Instant::min();  ///< The time until which the samples use up `reduced_share`.
  };

  struct PeerReport {
    Instant time;
    absl::flat_hash_map<LimitKey, double> demands;
  };

  bool is_report_due(const Context& context) const;
  void measure_demands(const Context& context);
  bool try_start_report(const Context& context);
  void send_report(const Context& context);
  void update_share(const LimitKey& key, BusyLimit& limit, uint32_t filters_in_use);
  std::vector<double> list_peer_demands(const LimitKey& key) const;
  double compute_share(const LimitKey& key, uint32_t filters_in_use) const;

  ShareSetter set_share_;
  absl::flat_hash_map<LimitKey, BusyLimit> busy_limits_;
  std::map<NodeId, PeerReport> peer_reports_;
  Instant measurement_time_;
  Instant report_time_ = Instant::min();
  /// Advances with each early report, which is allowed while this is not in the future.
  Instant early_report_clock_ = Instant::min();
  bool has_unreported_limit_ = false;
  bool are_shares_outdated_ = false;
  bool was_serving_ = false;
};

}  // namespace seawall::soft_state
