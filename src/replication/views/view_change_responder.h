#pragma once

#include <optional>

#include "replication/core/core.h"

namespace seawall::replication {

/// The answering side of a view change, on every node, and the way in which a restarted voter becomes intact.
///
/// A voter that still hears a leader ignores pre-votes, so one badly connected candidate disturbs nothing. A node that
/// answers a fence ignores lower views from then on, and names all that it holds.
///
/// Invariant: an intact voter has every commit in which it, or an earlier process of it, took part. A restarted voter
/// has forgotten its fences, so it may be following a deposed primary. It becomes intact only by applying the version
/// of a primary that another intact voter has followed since the restart, or by catching up with a recovery view that
/// it answered.
class ViewChangeResponder {
 public:
  explicit ViewChangeResponder(Core& core);

  void handle_hand_over(const HandOver& hand_over);
  void handle_pre_vote(NodeId source, const PreVote& pre_vote);
  void handle_fence(NodeId source, const Fence& fence);
  void update_intact_state();

 private:
  /// Returns true if an answer would let a recovery replace an unread image that may be the last copy of its sessions.
  [[nodiscard]] bool must_protect_image() const;
  [[nodiscard]] bool may_answer() const { return peers_.is_listed(peers_.get_local_id()) && !must_protect_image(); }
  /// Returns the last version of a primary that another intact voter has just confirmed.
  [[nodiscard]] std::optional<Version> find_confirmed_version() const;
  void regain_intactness();

  const Clock& clock_;
  Store& store_;
  const PeerTable& peers_;
  ViewState& view_;
  const LocalState& local_;
  Outbox& outbox_;
  std::optional<Version> confirmed_version_;
  View confirmed_fence_;
  uint64_t generation_ = 0;
  Instant hand_over_time_ = kNever;  ///< When a primary last chose this node as its successor.
  Instant generation_time_ = kNever;
};

}  // namespace seawall::replication
