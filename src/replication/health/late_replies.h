#pragma once

#include <map>

#include "replication/core/clock.h"
#include "replication/core/peer_table.h"

namespace seawall::replication {

/// Lets a filter that is behind withdraw although no peer answers it within kPeerTimeout and no router answers its
/// query.
///
/// A late reply may name a filter that has died since, so the first ones only make this node query the routers.
/// Invariant: a replacement is confirmed only by a reply to a poll that was sent after those queries had timed out.
/// That filter was in use while they went unanswered, so the routers do not forward them.
class LateReplies {
 public:
  LateReplies(const Clock& clock, const PeerTable& peers) : clock_(clock), peers_(peers) {}

  /// Call this for every reply, before record_replacement().
  void record_reply(NodeId source);
  /// Records that the last reply of `source` justifies a withdrawal, provided that it names another filter in use.
  void record_replacement(NodeId source);
  /// A router that forwards queries reports a replacement's failure sooner than any late reply.
  void record_router_answer();
  /// Call this in every step. All evidence ends when `is_behind` is false, or when no reply names a filter in use.
  void update_evidence(bool is_behind);

  /// Returns true while replies show a replacement, confirmed or not.
  [[nodiscard]] bool has_evidence() const { return query_start_time_ != Instant::max(); }
  /// Returns true if a replacement is confirmed and the next reply of `node` may still be on its way.
  [[nodiscard]] bool is_awaited(NodeId node) const { return is_confirmed_ && is_heard(node); }
  /// Returns the other filters that late replies name as in use. It is empty unless a replacement is confirmed, and
  /// while a current voter answers in time.
  [[nodiscard]] NodeSet find_used_filters() const;

 private:
  /// The first reply of a voter that no longer named a filter as in use.
  struct Removal {
    Instant poll_time;
    Instant effective_time;  ///< From then on it overrides the replies to earlier polls.
  };
  struct VoterReport {
    NodeSet used_filters;
    std::map<NodeId, Removal> removals;  ///< Of the filters that the voter has not named since.
  };

  /// Returns the send time of the poll up to which replies that name `filter` are outdated, or kNever.
  [[nodiscard]] Instant find_removal_time(NodeId filter) const;
  /// Returns true if the next reply of `node` may wait behind batches that this node has asked for.
  [[nodiscard]] bool may_stream(NodeId node) const;
  [[nodiscard]] Duration compute_timeout(NodeId node) const;
  [[nodiscard]] bool is_heard(NodeId node) const;
  [[nodiscard]] NodeSet find_named_filters(NodeId source) const;
  [[nodiscard]] NodeSet find_named_filters() const;

  const Clock& clock_;
  const PeerTable& peers_;
  std::map<NodeId, VoterReport> voter_reports_;
  /// Since when the routers have been queried without an answer.
  Instant query_start_time_ = Instant::max();
  /// Unconfirmed evidence ends at this instant.
  Instant expiry_time_ = kNever;
  bool is_confirmed_ = false;
};

}  // namespace seawall::replication
