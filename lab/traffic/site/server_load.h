#pragma once

#include <atomic>
#include <vector>

#include "lab/checker/history.h"
#include "lab/traffic/packets/attack_plan.h"

namespace seawall::lab {

/// The ground truth for P4: which of a server's budgets and quotas the lab's traffic can have exhausted. Thread-safe.
class ServerLoad {
 public:
  ServerLoad(const TrafficSettings& settings, const AttackPlan& attacks, const ClusterConfig& cluster);

  /// A server's load when a join began.
  struct Snapshot {
    uint32_t join_count = 0;
    bool has_backlog = false;
  };

  /// Counts a join once, however often it retries, so that refusals cannot justify themselves.
  Snapshot count_join(const Flow& flow, Instant now);
  /// `time` is on the timeline.
  JoinLimits get_join_limits(const Flow& flow, Duration time) const;
  /// Returns whether the players and attacks can have exhausted a budget of the flow's service, or of the site, during
  /// a join.
  bool is_flooded(const Flow& flow, const Snapshot& snapshot, const Interval& join, Instant timeline_begin) const;
  /// Returns a lower bound on the chance that one of `retry_count` retries is admitted, by docs/checker.md.
  double compute_join_chance(const Flow& flow, const Snapshot& snapshot, const Interval& join, Instant timeline_begin,
                             unsigned retry_count) const;

 private:
  /// Relaxed, because they order no other memory. They include expired sessions, so they are upper bounds.
  struct Counts {
    std::atomic<uint32_t> total;
    std::atomic<uint32_t> weak;
    std::atomic<Instant> busy_until;  ///< When nearly the whole budget would have admitted all joins so far.
  };

  /// Attack packets per second.
  struct FloodRates {
    double service = 0;
    double service_retries = 0;
    double site = 0;  ///< This and the next: what the services' budgets leave.
    double site_retries = 0;
    double total = 0;
  };

  FloodRates get_flood_rates(const Flow& flow, const Interval& join, Instant timeline_begin) const;
  double get_flow_budget(uint32_t server) const;

  const TrafficSettings& settings_;
  const AttackPlan& attacks_;
  double remembered_flows_per_second_;  ///< The refused flows that the filters can keep for the whole retry window.
  std::vector<Counts> counts_;
};

}  // namespace seawall::lab
