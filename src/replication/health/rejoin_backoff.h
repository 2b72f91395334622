#pragma once

#include "replication/core/core.h"

namespace seawall::replication {

/// Each loss of a member restarts the hold, so a crash loop could keep a full table from ever expiring. While the table
/// is nearly full, the successor of a process that was the second or a later loss in one hold must therefore stay up
/// for a while before it joins. Until then it is `degraded`, and its crash starts no hold.
///
/// Invariant: a node does not wait if the site needs it, or if the wait would prolong the hold.
class RejoinBackoff {
 public:
  explicit RejoinBackoff(Core& core);

  /// Call this in every step, after `is_current` of the local summary has been updated.
  void update_backoff(const SiteHealth& site);
  [[nodiscard]] bool is_active() const { return is_active_; }

 private:
  [[nodiscard]] Duration compute_duration() const;
  [[nodiscard]] bool is_node_needed(const SiteHealth& site) const;
  /// Returns true if this node's site, one of several, had no filter among the members and has one now.
  bool update_site_return();

  const SessionTable& table_;
  const Clock& clock_;
  const Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  const LocalState& local_;
  /// When this process first was current.
  Instant start_time_ = kNever;
  Tick start_tick_;
  bool was_member_ = false;
  bool was_site_without_filter_ = false;
  bool is_active_ = false;
};

}  // namespace seawall::replication
