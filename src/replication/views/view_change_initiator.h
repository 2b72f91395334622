#pragma once

#include <map>
#include <optional>
#include <vector>

#include "replication/catch_up/subscriber.h"
#include "replication/core/core.h"

namespace seawall::replication {

/// What a new primary must append before anything else.
struct ViewPlan {
  record::StartView start;
  /// A recovery view makes the answering voters members, so that none of them is excluded from its commits.
  std::vector<record::Join> joins;
  /// The highest rule set that an answering node has on disk or runs.
  RuleSetId highest_rules;
};

/// The candidate's side of a view change. A pre-vote finds a quorum without disturbing anyone, the fence makes that
/// quorum ignore lower views, and the fetch adopts the highest version among the answers.
///
/// Invariant: no node is ready in a view that lacks a session or an active rule set which any node still holds. Two
/// intact voters include one of every commit, and start a normal view. With fewer, a restarted voter has forgotten what
/// it acknowledged, and any node may be the last holder. A recovery view therefore needs a proof that an intact voter
/// has every commit, or an answer from every node, or the operator.
///
/// After a restart of every answering node, none of them can take traffic without a view. That view may start while
/// some nodes are missing, but it awaits them: filters forward as degraded ones until those have answered.
class ViewChangeInitiator {
 public:
  ViewChangeInitiator(Core& core, Subscriber& subscriber, const SnapshotLoader& loader);

  void handle_pre_vote_answer(NodeId source, const PreVoteAnswer& answer);
  void handle_fence_answer(NodeId source, const FenceAnswer& answer);
  void handle_hand_over(const HandOver& hand_over);
  /// Until `deadline`, any two voters may start a recovery view, unless SiteData is absent.
  void force_recovery(Instant deadline) { forced_until_ = deadline; }
  /// Returns a plan when this node has become the primary.
  std::optional<ViewPlan> advance_view_change();

 private:
  enum class Phase : uint8_t { kIdle, kPreVote, kFence, kFetch };
  enum class Quorum : uint8_t { kNone, kNormal, kRecovery };

  struct Answer {
    Summary summary;
    Instant request_time;
    Version merged;
    std::vector<SharedBytes> uncommitted;
  };

  void enter_phase(Phase phase);
  void abort();
  /// Returns true if the primary is of an earlier release, and this voter could lead in its place.
  [[nodiscard]] bool must_replace_primary() const;
  void start_election();
  void run_idle();
  void run_pre_vote();
  void run_fence();
  std::optional<ViewPlan> run_fetch();
  Duration draw_delay(Duration delay_max);
  [[nodiscard]] NodeCounts count_answers(bool (*is_counted)(const Summary&)) const;
  /// Returns true if this voter is intact, and each other one is too or has the table of its last process that was.
  [[nodiscard]] bool have_voters_retained_commits() const;
  /// Returns true if the answers prove that the voters among them hold every commit.
  [[nodiscard]] bool is_proved_complete() const;
  [[nodiscard]] bool have_all_answered() const;
  /// Returns true if no answering node has survived, and they have a voter's table and the active rule set on disk.
  [[nodiscard]] bool may_start_from_disks() const;
  [[nodiscard]] Quorum classify_quorum() const;
  /// Returns true once a recovery has waited long enough for the nodes that have not answered.
  bool has_waited_for_others(Duration interval);
  [[nodiscard]] std::optional<NodeId> choose_source() const;
  /// Returns true if this node now stores all that `source` does.
  bool adopt_tail(const Answer& source);
  /// Returns the nodes that did not answer, or that hold sessions or rules which this voter has not adopted.
  [[nodiscard]] NodeSet find_possible_holders() const;
  ViewPlan start_view();

  const ReplicaOptions& options_;
  Environment& environment_;
  Clock& clock_;
  Store& store_;
  PeerTable& peers_;
  ViewState& view_;
  const LocalState& local_;
  Outbox& outbox_;
  Subscriber& subscriber_;
  const SnapshotLoader& loader_;
  Phase phase_ = Phase::kIdle;
  Instant phase_time_ = kNever;
  Instant send_time_ = kNever;
  /// The first step, which follows the reading of the image.
  Instant process_start_ = kNever;
  Instant start_time_;
  Instant leaderless_since_ = kNever;
  Instant takeover_time_ = kNever;  ///< Set while must_replace_primary() holds.
  Instant quorum_time_ = kNever;
  Instant forced_until_ = kNever;
  bool is_recovery_ = false;
  bool is_proved_complete_ = false;
  std::map<NodeId, Answer> answers_;
  std::optional<NodeId> source_;
  Version fetched_version_;
};

}  // namespace seawall::replication
