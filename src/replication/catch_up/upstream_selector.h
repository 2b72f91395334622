#pragma once

#include <map>
#include <optional>

#include "replication/core/core.h"

namespace seawall::replication {

/// Chooses where a node gets committed batches and snapshots: spread over its site's trackers other than the primary
/// while all is well, and from whichever node is ahead when it is not.
class UpstreamSelector {
 public:
  explicit UpstreamSelector(Core& core);

  /// Returns the node to stream from. A backup that keeps up through the primary needs none.
  std::optional<NodeId> select_upstream();
  /// Returns a second node to stream from while the upstream is new or silent. A stream from another site takes a round
  /// trip to start, which would use up the lease if the node had no other meanwhile.
  std::optional<NodeId> select_standby();
  /// Returns true if a polled node whose last message arrived at `input_time` has missed a reply.
  bool is_overdue(Instant input_time);
  /// Records that `node` has sent a batch which did not arrive. Any other node that is ahead is then a better upstream.
  void record_gap(NodeId node) { gap_times_[node] = clock_.get_now(); }
  /// Records that a batch from `node` has arrived. If its replies are overdue, they wait behind batches.
  void record_batch(NodeId node);
  /// Makes a voter that is ahead of this node the upstream. Returns false if none is usable.
  bool try_switch_to_voter();
  /// Returns the best reachable donor, which is `avoided` only if no other has as new a view.
  [[nodiscard]] std::optional<NodeId> select_donor(std::optional<NodeId> avoided) const;
  /// Returns true while a restarted site's filters would overload the voters that have confirmed their images first.
  [[nodiscard]] bool expects_more_donors() const;
  /// Returns true while `donor` is at another site and a tracker at this one will soon be a donor, so that the table
  /// crosses the link once. This node has needed a snapshot since `start_time`.
  [[nodiscard]] bool must_await_local_donor(NodeId donor, Instant start_time) const;

 private:
  [[nodiscard]] bool is_usable(NodeId node) const;
  /// Returns true on a filter while the filters that do not serve outnumber both the others and the voters.
  [[nodiscard]] bool are_most_filters_loading() const;
  [[nodiscard]] bool is_temporary_upstream(NodeId node) const;
  [[nodiscard]] bool has_just_answered(NodeId node) const;
  /// Returns true if backlogs have outlasted the first switches, and the upstream is new or still sends. This node or
  /// its own link is then too slow, and each switch makes it read the queued batches once more.
  [[nodiscard]] bool is_bottleneck_local() const;
  /// Returns true if such a node may try `node` instead of its upstream.
  [[nodiscard]] bool may_try_upstream(NodeId node) const;
  [[nodiscard]] std::optional<NodeId> find_most_advanced() const;
  [[nodiscard]] std::optional<NodeId> find_preferred() const;
  /// Returns true once this node has stayed behind a peer's version for the switch delay, a quarter of its lease.
  bool is_lagging();
  void switch_to(std::optional<NodeId> node);

  Counters& counters_;
  Clock& clock_;
  const Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  const LocalState& local_;
  std::optional<NodeId> upstream_;
  std::optional<NodeId> previous_upstream_;
  Instant switch_time_ = kNever;
  Instant check_time_ = kNever;
  std::map<NodeId, Instant> gap_times_;
  /// The first and the last batch of the present period in which replies wait behind batches, and this node is
  /// not current.
  Instant backlog_start_ = kNever;
  Instant backlog_time_ = kNever;
  Instant change_time_ = kNever;  ///< Of `upstream_`.
  Instant batch_time_ = kNever;   ///< Of the last batch from `upstream_`.
  Version target_;
  Instant target_time_ = kNever;
  Version applied_at_target_time_;
  /// Doubles the switch delay, because changing upstream does not help a node that is itself slow.
  unsigned failed_switch_count_ = 0;
};

}  // namespace seawall::replication
