#pragma once

#include "replication/core/core.h"

namespace seawall::replication {

/// Tells the primary whether it may establish sessions: only while the filters in use can learn them, and while enough
/// nodes follow its view for every recovery to hear of that view. A silent node is not current.
class InsertGate {
 public:
  explicit InsertGate(Core& core) : clock_(core.clock), store_(core.store), peers_(core.peers), view_(core.view) {}

  void update_gate();

  [[nodiscard]] bool is_open() const { return is_open_; }
  /// Returns true while the first reports of a new view are on their way.
  [[nodiscard]] bool is_starting() const {
    return !is_open_ && clock_.is_recent(start_time_, 2 * (kPollInterval + peers_.compute_quorum_delay()));
  }
  /// Returns true if most of the polling filters that have had a table are not current, or if none in use is.
  [[nodiscard]] bool are_filters_behind() const { return are_filters_behind_; }
  /// Returns true once an activation quorum has followed this view, so that no later recovery can overlook it.
  [[nodiscard]] bool is_view_witnessed() const { return is_view_witnessed_; }

 private:
  [[nodiscard]] bool is_current(NodeId node) const;
  [[nodiscard]] bool may_route_to_stale_filter() const;
  [[nodiscard]] bool must_wait_for_image() const;

  const Clock& clock_;
  const Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  Instant start_time_ = clock_.get_now();
  Instant update_time_ = kNever;
  /// The applied index is sampled once per lease. A node below the previous sample has sent an outdated poll.
  Instant sample_time_ = kNever;
  uint64_t sampled_index_ = 0;
  uint64_t index_min_ = 0;
  /// The last time at which this view had yet to hear of a filter that serves.
  Instant outage_end_time_ = kNever;
  bool has_serving_filter_ = false;
  bool are_filters_behind_ = false;
  bool is_view_witnessed_ = false;
  bool is_open_ = false;
};

}  // namespace seawall::replication
