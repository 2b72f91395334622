#pragma once

#include <deque>
#include <map>
#include <span>
#include <vector>

#include "replication/core/core.h"
#include "replication/sessions/site_hold.h"

namespace seawall::replication {

/// The primary's side of cluster time: it admits and drops members, and appends a tick once all have made progress.
///
/// Invariant: no session expires while any node may have an unreported packet of it. A member reports progress once a
/// full tick has passed on its own clock and the table covers its hits, so a tick lasts as long as the slowest clock
/// says. A member that stops reporting is lost. It may have been the only witness of any session's packet, so a hold
/// stops expiry for one idle timeout. A node that is no member, whether lost or stopped, counts as receiving
/// packets, and each tick restarts the hold, unless the members' reports show that all of its inputs have moved.
///
/// Invariant: a session that is live at an activation stays so until this voter has moved it to its new timeout class.
/// A scan releases the horizons up to the next activation, so frequent changes delay expiry by no more than two scans.
class TickClock {
 public:
  TickClock(Core& core, std::span<const record::Join> recovery_joins);

  /// Appends the records that are due. The state must include every earlier record. `pressure_time` is when an
  /// insert last found the table 90% full.
  void decide(std::vector<Record>& records, Instant pressure_time);

 private:
  struct Watch {
    Instant progress_time = kNever;
    /// When the node last was a member, or else when this view first saw it.
    Instant member_time = kNever;
    uint64_t flush_count = 0;
    uint64_t incarnation = 0;
    /// The tick after this view first heard that process, by which all earlier ones of the node had ended. It advances
    /// while the process is lost or cut off, because that lacks the entries of newer sessions and so misses their
    /// packets.
    Tick first_tick;
  };

  struct Activation {
    uint64_t rule_version = 0;
    /// The horizons that the timeouts permitted then.
    std::array<Tick, kTimeoutClassCount> horizons{};
  };

  void update_unscanned_activations(uint64_t scanned_version);
  /// Returns the next clock, with horizons that expire no session which may still move to another class.
  ExpiryClock choose_next_clock(bool restarts_hold);
  [[nodiscard]] Duration compute_silence_timeout() const;
  [[nodiscard]] bool is_silent(const Peer& peer) const;
  void update_member(NodeId node, std::vector<Record>& records);
  void update_awaited_node(NodeId node, std::vector<Record>& records);
  void update_capacity(std::vector<Record>& records) const;
  [[nodiscard]] bool has_progress(NodeId node) const;
  /// Returns true if `node` is one of `recovery_members_`, and has just answered that it is not verified. It counts as
  /// lost: no tick waits for it, and the recovery's hold covers its earlier hits.
  [[nodiscard]] bool is_loading_member(NodeId node) const;
  [[nodiscard]] bool must_restart_hold() const;
  /// If every node is a member, each has reported all packets since its `first_tick`. Returns the latest of those.
  [[nodiscard]] std::optional<Tick> find_reported_since() const;
  /// Returns the filters of `nodes`, and then the trackers.
  [[nodiscard]] std::array<NodeSet, 2> split_by_role(const NodeSet& nodes) const;
  /// Returns those of `nodes` for whose report no tick waits.
  [[nodiscard]] NodeSet find_missing_nodes(const NodeSet& nodes) const;
  [[nodiscard]] RouterSet find_listed_routers(const NodeSet& nodes) const;
  /// Returns the routers at which a member among `nodes` was ready throughout this tick.
  [[nodiscard]] RouterSet find_routers_with_ready_member(const NodeSet& nodes) const;
  /// Returns true if no input of `missing_nodes` can still send to them. `role_nodes` are all nodes of their role and
  /// site, and `ready_routers` have a ready member among those.
  [[nodiscard]] bool have_packets_moved(const NodeSet& missing_nodes, const NodeSet& role_nodes,
                                        RouterSet ready_routers) const;
  [[nodiscard]] bool has_confirmed_withdrawal(NodeId leaving_node) const;
  /// Returns true if the previous primary may have been of an earlier release, and a tracker's restart needs a hold.
  [[nodiscard]] bool may_have_missed_leave() const;
  [[nodiscard]] bool may_site_use_missing_node(const NodeSet& site) const;
  /// Returns true if a router may not yet have noticed the loss of one of `nodes`.
  [[nodiscard]] bool may_use_lost_process(const NodeSet& nodes) const;

  const Environment& environment_;
  const SessionTable& table_;
  const Clock& clock_;
  const Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  const LocalState& local_;
  std::map<NodeId, Watch> watches_;
  /// The voters that this recovery view made members, and that have been seen loading ever since its first tick.
  NodeSet recovery_members_;
  bool has_appended_tick_ = false;
  /// Since the last tick, a node has left whose packets may not have moved.
  bool has_unconfirmed_leave_ = false;
  std::deque<Activation> unscanned_activations_;
  /// The last clock that this view would have appended without those.
  std::optional<ExpiryClock> unlimited_clock_;
  SiteHold site_hold_;
  /// Members are timed from here at the earliest: the last tick, or the last time that no commit was possible.
  Instant timeout_base_ = kNever;
  Instant decision_time_ = kNever;
};

}  // namespace seawall::replication
