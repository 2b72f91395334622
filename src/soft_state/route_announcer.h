#pragma once

#include "soft_state/context.h"

namespace seawall::soft_state {

/// Announces a filter's route change, and waits for the other nodes' replies for a bounded time.
class RouteAnnouncer {
 public:
  static constexpr Duration kReplyTimeout = std::chrono::milliseconds(500);

  /// Replaces any earlier announcement.
  void announce_change(const NodeSet& targets, bool is_drain, const Context& context) {
    // The clock makes the id differ from those of this node's earlier processes.
    request_id_ = static_cast<uint64_t>(context.now.time_since_epoch().count());
    deadline_ = context.now + kReplyTimeout;
    awaited_nodes_ = targets;
    context.send_message(targets, RouteChange{request_id_, is_drain});
  }

  void handle_reply(NodeId source, const RouteChangeReply& reply) {
    if (reply.request_id == request_id_) awaited_nodes_.reset(source);
  }
  void handle_disconnection(NodeId node) { awaited_nodes_.reset(node); }
  /// Ends the wait for the replies of all other nodes than `nodes`.
  void restrict_awaited_nodes(const NodeSet& nodes) { awaited_nodes_ &= nodes; }

  bool is_waiting(Instant now) const { return awaited_nodes_.any() && now < deadline_; }

 private:
  uint64_t request_id_ = 0;
  Instant deadline_;
  NodeSet awaited_nodes_;
};

}  // namespace seawall::soft_state
