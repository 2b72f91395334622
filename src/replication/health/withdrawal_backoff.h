#pragma once

#include <map>

#include "replication/core/core.h"

namespace seawall::replication {

/// Keeps an unreliable node out of use: one whose receive queue is about to overflow or delays joins, and any node that
/// the routers keep losing. Each withdrawal doubles the time for which the node must be healthy before it is `ready`
/// again.
///
/// Invariant: a node is held only while the routers use all other nodes of its role, except count_spare_nodes(). So
/// an overload or a fault that all of them share holds none.
class WithdrawalBackoff {
 public:
  enum class Cause : uint8_t { kNone, kSlow, kFlapping };

  /// Ordinary bursts stay below this age.
  static constexpr Duration kBacklogAgeMin = std::chrono::milliseconds(20);
  /// A half-full queue also reports this age.
  static constexpr Duration kOverflowAge = std::chrono::milliseconds(100);
  /// A tracker's backlog only delays joins, and its withdrawal moves flows to new owners, so it outwaits a burst.
  static constexpr Duration kTrackerBacklogAgeMax = kDiscoveryTime;

  explicit WithdrawalBackoff(Core& core);

  /// Reports the age of the oldest packet that has waited for a worker since the previous call.
  void handle_backlog_age(Duration age);
  /// Call this in every step. `voter` is one that answers, or null. `is_eligible` says that nothing else keeps the node
  /// from being ready.
  void update_backoff(const Peer* voter, bool is_eligible);

  [[nodiscard]] Cause get_cause() const { return cause_; }
  [[nodiscard]] bool has_backlog() const;

 private:
  /// Returns true if `others` can carry the traffic of this node's role.
  [[nodiscard]] bool are_sufficient(NodeSet others, const SiteHealth& site) const;
  [[nodiscard]] bool is_too_slow(const Peer& voter) const;
  /// Returns the nodes of `routed_nodes` that have not withdrawn lately.
  NodeSet update_stable_nodes(const NodeSet& routed_nodes);
  void start_backoff(Cause cause);
  [[nodiscard]] Duration compute_duration() const;

  const Clock& clock_;
  const PeerTable& peers_;
  const LocalState& local_;
  Cause cause_ = Cause::kNone;
  uint32_t withdrawal_count_ = 0;
  Instant routed_since_ = Instant::max();
  Instant unhealthy_time_ = kNever;
  Instant backlog_start_ = kNever;
  Instant backlog_time_ = kNever;
  Instant overflow_time_ = kNever;
  NodeSet routed_nodes_;
  std::map<NodeId, Instant> withdrawal_times_;  ///< Of the other nodes.
};

}  // namespace seawall::replication
