#include "replication/sessions/insert_gate.h"

#include <algorithm>

namespace seawall::replication {

/// The polls after a silence may be delayed ones, which claim a lease that has ended since.
bool InsertGate::is_polling(NodeId node) const {
  const Peer& peer = peers_.get_peer(node);
  return clock_.is_recent(peer.report_time, kCurrentLease) &&
         peer.report_time >= peer.polling_since + kCurrentLease + kPollInterval;
}

bool InsertGate::is_current(NodeId node) const {
  const Summary& summary = peers_.get_peer(node).summary;
  return is_polling(node) && summary.is_current && summary.applied.view == view_.get_fence() &&
         summary.applied.index >= index_min_;
}

/// A router that has a ready filter uses no other. A site that has never had a BFD session has static routes, and
/// waiting for them would let one dead filter stop every join.
bool InsertGate::may_route_to_stale_filter() const {
  Routing combined;
  RouterSet running_routers = 0;
  for (const RosterEntry& node : peers_.get_roster().nodes) {
    if (!is_polling(node.id)) continue;
    const Routing routing = peers_.get_peer(node.id).summary.routing.value_or(Routing{});
    running_routers |= routing.usable_routers;
    if (node.kind == NodeKind::kFilter) combined.listed_routers |= routing.listed_routers;
  }
  bool has_stale_filter = false;
  for (const NodeId filter : peers_.get_filters()) {
    has_stale_filter |= !is_current(filter);
    const Summary& summary = peers_.get_peer(filter).summary;
    const Routing routing = summary.routing.value_or(Routing{});
    if (!is_polling(filter)) {
      // A silent filter may have a session with any router that runs, even one that it has never reported.
      const RouterSet possible_routers = routing.usable_routers | (summary.is_draining ? 0 : combined.listed_routers);
      combined.usable_routers |= possible_routers & running_routers;
      continue;
    }
    combined.usable_routers |= routing.usable_routers;
    if (summary.health == Health::kReady) combined.ready_routers |= routing.ready_routers;
  }
  if (!has_stale_filter || combined.listed_routers == 0) return false;
  if (combined.usable_routers != 0) return (combined.usable_routers & ~combined.ready_routers) != 0;
  const auto was_routed = [this](const RosterEntry& node) {
    const Peer& peer = peers_.get_peer(node.id);
    return peer.routed_time != kNever || peer.summary.routing.value_or(Routing{}).usable_routers != 0;
  };
  return combined.ready_routers == 0 && std::ranges::any_of(peers_.get_roster().nodes, was_routed);
}

/// A power loss would lose every session since the last voter's log ended. A failed disk is never waited for.
bool InsertGate::must_wait_for_image() const {
  bool is_pending = false;
  for (const NodeId voter : peers_.get_voters()) {
    if (!is_current(voter)) continue;
    const ImageState state = peers_.get_peer(voter).summary.image_state.value_or(ImageState::kCommitted);
    if (state == ImageState::kCommitted) return false;
    is_pending |= state == ImageState::kPending;
  }
  return is_pending;
}

void InsertGate::update_gate() {
  if (clock_.is_recent(update_time_, kEvaluationInterval) && !is_starting()) return;
  update_time_ = clock_.get_now();
  if (clock_.has_elapsed(sample_time_, kCurrentLease + kPollInterval)) {
    sample_time_ = clock_.get_now();
    index_min_ = std::exchange(sampled_index_, store_.get_applied().index);
  }
  const NodeCounts current = peers_.count_nodes([this](NodeId node) { return is_current(node); });
  const NodeCounts behind = peers_.count_nodes([this](NodeId node) {
    const Summary& summary = peers_.get_peer(node).summary;
    return is_polling(node) && !is_current(node) && summary.was_verified && !summary.is_draining;
  });
  are_filters_behind_ = behind.filter_count > current.filter_count;
  is_view_witnessed_ |= peers_.get_quorums().is_activation_quorum(current);
  is_open_ = peers_.get_quorums().is_insert_quorum(current) && !are_filters_behind_ && !may_route_to_stale_filter() &&
             !must_wait_for_image();
}

}  // namespace seawall::replication
