#pragma once

#include <deque>
#include <map>
#include <optional>

#include "replication/core/core.h"
#include "replication/health/late_replies.h"

namespace seawall::replication {

/// Decides whether a filter that is not ready may take traffic.
///
/// Without a quorum nothing proves a table complete, but any peer can prove it incomplete: each reply names the last
/// batch that added a session and the running rule set. A filter comes into use only once it has polled its peers for
/// kDiscoveryTime and has caught up with them. Later ticks and refreshes do not count, because a filter that misses
/// them expires nothing.
///
/// A filter in use that falls behind withdraws only while a better filter replaces it. Otherwise it catches up in
/// place: withdrawing would deliver none of the missing sessions, and drop all the others. A filter that no router uses
/// has nothing to lose, and waits as after a start, unless it has been in use before and a router has no other.
class CatchUpGate {
 public:
  explicit CatchUpGate(Core& core);

  void handle_reply(NodeId source, const Reply& reply);
  void update_gate();

  [[nodiscard]] bool is_open() const { return is_open_; }
  /// Returns true while a filter that has been in use stays out because it is behind, or has returned
  /// only because it knows of no other. Also while its input is late, or late replies show a better filter: that
  /// may have died since, which a router knows first.
  [[nodiscard]] bool is_displaced() const {
    return open_time_ != kNever && (!is_open_ || is_last_filter_ || is_input_late_ || late_replies_.has_evidence());
  }
  /// Returns an instant at which no reachable peer had a session or a rule set that this node lacks, or at which no
  /// filter could replace it.
  [[nodiscard]] Instant get_caught_up_time() const { return caught_up_time_; }
  /// Returns the peers that are ahead of this node by more than a batch in flight: for kPeerTimeout, or ever since it
  /// began to hear them. Includes the peers whose extra sessions it is still fetching.
  [[nodiscard]] NodeSet find_peers_ahead() const;

 private:
  /// What a peer had, and this node lacked, at `time`.
  struct Target {
    Instant time;
    Version last_insert;
    uint64_t rule_version = 0;
  };

  [[nodiscard]] bool has_sessions(const Target& target) const;
  [[nodiscard]] bool has_reached(const Target& target) const;
  /// Returns true if the last reply of `node`, which only a voter's can, names another filter as ready and routed.
  [[nodiscard]] bool names_other_ready_filter(NodeId node) const;
  void update_input_lateness(NodeId source, const Summary& summary);
  [[nodiscard]] bool is_serving_filter(NodeId node) const;
  /// Returns true if, by its last summary, `node` is a serving filter that can take the traffic of every router of this
  /// one.
  [[nodiscard]] bool can_replace(NodeId node) const;
  /// Returns true if the last reply of `node` shows a filter in use that is ahead: `node` itself, or a ready one.
  [[nodiscard]] bool shows_better_filter(NodeId node) const;
  void record_silent_holders();
  /// Returns the replacements that have all the sessions and rules of this node, and extra sessions that it lacks.
  [[nodiscard]] NodeSet find_better_holders() const;
  [[nodiscard]] bool must_withdraw() const;
  [[nodiscard]] bool is_unused() const;
  [[nodiscard]] bool is_replaced_at_every_router() const;
  /// Returns true if no other filter is used at all, or by one of `past_routers_` that has a session with a voter.
  [[nodiscard]] bool has_unserved_router() const;
  [[nodiscard]] Duration choose_return_delay() const;

  const Clock& clock_;
  const Store& store_;
  const PeerTable& peers_;
  const LocalState& local_;
  LateReplies late_replies_;
  std::map<NodeId, std::deque<Target>> targets_;
  /// When this node last reached a target of each peer.
  std::map<NodeId, Instant> reached_times_;
  std::map<NodeId, Version> last_inserts_;  ///< Of each peer's last reply.
  NodeSet late_peers_;                      ///< By their last replies.
  /// The first reply since the last timely one that named both a new session and another ready filter.
  Instant late_since_ = Instant::max();
  /// Such late replies have spanned kResponseTimeout. The node then counts as behind until a reply is timely.
  bool is_input_late_ = false;
  Instant caught_up_time_ = kNever;
  bool is_open_ = false;
  Instant open_time_ = kNever;  ///< When the gate was last open.
  RouterSet past_routers_ = 0;  ///< The routers that have had a session with this process.
  /// The gate is open only because a router has no other filter.
  bool is_last_filter_ = false;
  /// When this node last was fetching from none of LocalState::superset_holders.
  Instant no_superset_time_ = kNever;
  /// When each of LocalState::superset_holders was last found silent.
  std::map<NodeId, Instant> silence_times_;
  Instant update_time_ = kNever;
  /// The gate has closed for a better holder. Until all transfers have ended, it then waits only for such holders.
  bool has_withdrawn_for_holder_ = false;
};

}  // namespace seawall::replication
