#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "replication/core/core.h"
#include "replication/rules/rule_edit_queue.h"
#include "replication/rules/rule_library.h"

namespace seawall::replication {

/// The primary's side of rule activation: it accepts a set, activates it once a quorum has it on disk, and tells when
/// every ready node runs it.
///
/// Invariant: one version number has one content. StoreRules reserves the number in the log, and ActivateRules follows
/// only when every recovery must find the set on some disk. A set that any node holds above the log's is stored before
/// a push is accepted. A push succeeds once each member runs the set or can no longer be ready without it.
///
/// Invariant: no set undoes the edits of a later view. After a forced recovery, a returning disk may hold such a set
/// under the same or a higher number. It is abandoned, and the edited set takes a number above it.
class RuleCoordinator {
 public:
  /// What this primary has seen of one push. The log forgets its token after 128 later requests.
  struct PushProgress {
    bool is_accepted = false;
    bool was_active = false;
  };

  RuleCoordinator(Core& core, RuleLibrary& library, const RuleSetId& highest_answered);

  /// Appends the records that are due. The state must include every earlier record.
  void decide(std::vector<Record>& records);
  /// Advances one push, and returns its result once that is known.
  std::optional<RequestResult> evaluate_push(NodeId source, uint64_t token, const request::PushRules& push,
                                             PushProgress& progress, std::vector<Record>& records);
  /// The same for an edit.
  std::optional<RequestResult> evaluate_edit(NodeId source, uint64_t token, const request::EditRules& edit);
  /// Call it after the requests are evaluated, if this step has no record.
  void start_edits();
  void handle_edited(RuleEditOutcome outcome) { edits_.handle_outcome(std::move(outcome)); }

 private:
  struct Activation {
    uint64_t version = 0;
    Instant time;
  };

  [[nodiscard]] bool is_on_reachable_disk(const RuleSetId& id) const;
  /// A set is lost if its primary fails before another node has fetched it.
  [[nodiscard]] bool is_stored_set_lost();
  /// Returns whether a change may follow the stored set, which it replaces if that is not active yet.
  [[nodiscard]] bool may_replace_stored_set(Instant wait_start) const;
  /// Returns whether `later` replaces highest_known_ despite its lower number, or nothing until its content is here.
  [[nodiscard]] std::optional<bool> supersedes_highest_rules(const RuleSetId& later);
  /// Returns the set from which the history continues, or nothing while that is unknown. It differs from the stored
  /// set if the log has lost it in a recovery.
  [[nodiscard]] std::optional<RuleSetId> find_newest_rules();
  /// Returns the active set, or the stored one before the first activation.
  [[nodiscard]] const RuleSetId& get_required_rules() const;
  /// Returns an older set to activate if the active one has been lost with every disk that stored it.
  [[nodiscard]] std::optional<RuleSetId> find_fallback();
  RuleSetId offer_initial_rules();
  /// Returns where a set may still come from, or nothing if the cluster has lost every set that it accepted.
  [[nodiscard]] std::optional<std::string> describe_remaining_rules();
  [[nodiscard]] bool has_storage_quorum(const RuleSetId& id) const;
  [[nodiscard]] bool are_current_nodes_loaded(const RuleSetId& id) const;
  bool is_running_everywhere(uint64_t version);
  [[nodiscard]] std::optional<RequestResult> check_push(const request::PushRules& push);

  const ReplicaOptions& options_;
  Clock& clock_;
  const Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  RuleLibrary& library_;
  RuleEditQueue edits_;
  RuleSetId highest_known_;
  std::optional<RuleSet> initial_rules_;
  RuleSetId stored_;
  bool is_stored_set_newest_ = false;
  Instant stored_time_ = kNever;
  /// Since when an activation quorum has been reachable and could have stored the set.
  Instant storable_since_ = kNever;
  int pending_set_count_ = 0;  ///< The sets stored since the last activation.
  Instant quorum_time_ = kNever;
  uint64_t active_version_ = 0;
  /// The last one before the wait for acknowledgements, and all later ones.
  std::deque<Activation> activations_;
  /// When the active set was last known to exist.
  Instant active_held_time_;
};

}  // namespace seawall::replication
