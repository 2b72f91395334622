#pragma once

#include <optional>
#include <set>

#include "replication/core/peer_table.h"
#include "replication/store/store.h"

namespace seawall::replication {

/// The view that this node has promised to follow, and who leads it. The fence only rises, and only the voter that
/// chose the fence leads under it.
class ViewState {
 public:
  ViewState(const Clock& clock, PeerTable& peers, const Store& store, Environment& environment)
      : clock_(clock),
        peers_(peers),
        store_(store),
        environment_(environment),
        local_entry_(*peers.get_roster().find_node(peers.get_local_id())) {}

  [[nodiscard]] const View& get_fence() const { return fence_; }
  /// Returns kNone, kElecting or kPrimary.
  [[nodiscard]] Leadership get_leadership() const { return leadership_; }
  [[nodiscard]] bool is_leader() const { return leadership_ >= Leadership::kElecting; }
  [[nodiscard]] bool is_primary() const { return leadership_ == Leadership::kPrimary; }
  /// Returns the voter that is, or is about to be, the primary, if it was heard recently.
  [[nodiscard]] std::optional<NodeId> find_leader() const;
  [[nodiscard]] std::optional<NodeId> find_primary() const;
  /// Returns true if the fence is that of a recovery view, which this node answered and has not yet caught up with.
  [[nodiscard]] bool is_in_recovery() const { return recovery_fence_ == fence_; }
  /// Returns true if this voter led under the current fence, and has asked another to succeed it.
  [[nodiscard]] bool has_handed_over() const { return hand_over_fence_ == fence_; }
  /// Returns true if this voter is the only one that is no member. It then takes no part in commits or normal views, so
  /// each of the other two knows that it has every commit.
  [[nodiscard]] bool is_excluded() const;
  /// Returns true if nothing was committed without this voter, up to the highest fence that it has heard of.
  [[nodiscard]] bool holds_every_commit() const;
  [[nodiscard]] bool can_acknowledge() const;
  /// Returns true if two intact voters answer and await no node, so that they have everything.
  [[nodiscard]] bool has_witnesses() const;
  /// Returns the nodes that a recovery awaits and that this node does not hear.
  [[nodiscard]] NodeSet find_missing_nodes() const;
  /// Returns true if `requester` may have this node's table and log.
  [[nodiscard]] bool can_serve(NodeId requester) const;

  /// Records what `source` says about itself, which may raise the fence or name the leader.
  void record_summary(NodeId source, const Summary& summary);
  /// Promises to ignore views below `view`. A leader of a lower view stops leading.
  void raise_fence(const View& view);
  /// Raises the fence to `view`, which this voter chose, and leads its election.
  void start_election(const View& view);
  void become_primary();
  void stop_leading();
  void record_hand_over() { hand_over_fence_ = fence_; }
  void enter_recovery() { recovery_fence_ = fence_; }
  void leave_recovery() { recovery_fence_.reset(); }
  /// Follows the replicated roster. An entry with this node's id but another name or kind does not list this process.
  void update_roster();
  /// Uses `roster` until this node is verified or its own roster changes. Returns false if it lacks this node.
  bool try_adopt_later_roster(const Roster& roster);
  /// Counts this node as removed until it has applied `version`, whose roster then decides.
  void handle_removal(const Version& version);

 private:
  [[nodiscard]] std::optional<NodeId> find_excluded_voter() const;
  [[nodiscard]] bool has_local_entry(const Roster& roster) const;
  void adopt_roster(Roster roster, bool lists_this_node);
  void record_fence(const View& view);

  const Clock& clock_;
  PeerTable& peers_;
  const Store& store_;
  Environment& environment_;
  RosterEntry local_entry_;
  View fence_;
  /// The highest fence that another voter chose, and the higher ones that this voter did.
  View foreign_fence_;
  std::set<View> own_fences_;
  Leadership leadership_ = Leadership::kNone;
  std::optional<NodeId> leader_;
  std::optional<View> recovery_fence_;
  std::optional<View> hand_over_fence_;
  uint64_t roster_revision_ = 0;
  std::optional<Version> removal_version_;
  bool has_later_roster_ = false;
  bool was_in_replicated_roster_ = false;
};

}  // namespace seawall::replication
