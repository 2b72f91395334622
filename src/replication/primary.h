#pragma once

#include "replication/core/core.h"
#include "replication/requests/request_server.h"
#include "replication/rules/rule_coordinator.h"
#include "replication/sessions/sequencer.h"
#include "replication/sessions/tick_clock.h"
#include "replication/views/view_change_initiator.h"

namespace seawall::replication {

/// All that a voter does as the primary of one view. It is destroyed with the view, so no decision outlives it.
///
/// The Sequencer appends sessions without waiting for commits. Control records are decided only while this node is
/// current and has applied all earlier ones, so each decision rests on the replicated state alone and the next primary
/// can repeat it. A primary that no backup confirms resigns.
class Primary {
 public:
  /// Appends StartView.
  Primary(Core& core, RuleLibrary& library, const ViewPlan& plan);

  void handle_submit(NodeId source, const Submit& submit) { sequencer_.handle_submit(source, submit); }
  void handle_request(NodeId source, const Request& request) { requests_.handle_request(source, request); }
  void handle_rules_edited(RuleEditOutcome outcome) { rules_.handle_edited(std::move(outcome)); }
  void commit(const Version& version) { sequencer_.commit(version); }
  void advance_log(const SessionLimits* limits);

  [[nodiscard]] bool accepts_inserts() const { return sequencer_.get_gate().is_open(); }
  [[nodiscard]] bool has_backlog() const { return sequencer_.has_backlog(); }
  [[nodiscard]] Instant get_refusal_time() const { return sequencer_.get_refusal_time(); }

 private:
  [[nodiscard]] bool is_backup(NodeId voter) const;
  [[nodiscard]] bool is_better_connected(NodeId backup) const;
  /// Returns the first backup that can lead, preferring one that answers in time.
  [[nodiscard]] std::optional<NodeId> choose_successor() const;
  /// Returns true if this node has a successor, and is draining or worse connected. It then appends nothing more.
  bool hand_over();

  Clock& clock_;
  const Store& store_;
  const PeerTable& peers_;
  ViewState& view_;
  const LocalState& local_;
  Outbox& outbox_;
  Sequencer sequencer_;
  TickClock tick_clock_;
  RuleCoordinator rules_;
  RequestServer requests_;
  /// When this node sent the last poll that a backup answered as a follower.
  Instant confirmation_time_;
  /// The last time at which no backup was better connected.
  Instant best_connected_time_ = clock_.get_now();
  Instant hand_over_time_ = kNever;
};

}  // namespace seawall::replication
