#include "replication/sessions/insert_gate.h"

#include <algorithm>

namespace seawall::replication {

bool InsertGate::is_current(NodeId node) const {
  const Summary& summary = peers_.get_peer(node).summary;
  return peers_.has_timely_polls(node) && summary.is_current && summary.applied.view == view_.get_fence() &&
         summary.applied.index >= index_min_;
}

/// A router that has a ready filter uses no other, and under anycast one without any gets no traffic while another has
/// one. A silent filter may have a session with every declared router, because a router that only cut-off nodes reach
/// looks like one that is off. A cluster that has never had a BFD session has static routes, and waiting for them would
/// let one dead filter stop every join.
bool InsertGate::may_route_to_stale_filter() const {
  RouterSet declared_routers = 0;
  RouterSet ready_routers = 0;
  RouterSet used_routers = 0;
  bool has_listed_router = false;
  bool has_stale_filter = false;
  bool has_silent_filter = false;
  for (const NodeId filter : peers_.get_filters()) {
    has_stale_filter |= !is_current(filter);
    const Summary& summary = peers_.get_peer(filter).summary;
    const Routing routing = summary.routing.value_or(Routing{});
    if (!peers_.has_timely_polls(filter)) {
      has_silent_filter |= !summary.is_draining || routing.usable_routers != 0;
      continue;
    }
    used_routers |= routing.usable_routers;
    has_listed_router |= routing.listed_routers != 0;
    declared_routers |= routing.listed_routers & ~routing.retired_routers.value_or(0);
    if (summary.health == Health::kReady) ready_routers |= routing.ready_routers;
  }
  if (!has_stale_filter || !has_listed_router) return false;
  if (ready_routers != 0) {
    const RouterSet possible_routers = used_routers | (has_silent_filter ? declared_routers : 0);
    return !peers_.get_sites().is_anycast() && (possible_routers & ~ready_routers) != 0;
  }
  // Restarted nodes do not remember their sessions, and a filter has none until it has served for a while.
  if (has_silent_filter && clock_.is_recent(outage_end_time_, kStallTimeout)) return true;
  return std::ranges::any_of(peers_.get_roster().nodes, [this](const RosterEntry& node) {
    const Peer& peer = peers_.get_peer(node.id);
    return peer.routed_time != kNever || peer.summary.routing.value_or(Routing{}).usable_routers != 0;
  });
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
  has_serving_filter_ = has_serving_filter_ || std::ranges::any_of(peers_.get_filters(), [this](NodeId filter) {
                          return peers_.get_peer(filter).summary.health != Health::kDown;
                        });
  if (!has_serving_filter_) outage_end_time_ = clock_.get_now();
  const NodeCounts current = peers_.count_nodes([this](NodeId node) { return is_current(node); });
  const NodeCounts behind = peers_.count_nodes([this](NodeId node) {
    const Summary& summary = peers_.get_peer(node).summary;
    return peers_.has_timely_polls(node) && !is_current(node) && summary.was_verified && !summary.is_draining;
  });
  // Overloaded filters poll too rarely to count as either. While one is current, the silent ones may be dead.
  are_filters_behind_ = behind.filter_count > current.filter_count ||
                        (current.filter_count == 0 && peers_.find_used_filters(kMemberLease).any());
  is_view_witnessed_ |= peers_.get_quorums().is_activation_quorum(current);
  is_open_ = peers_.get_quorums().is_insert_quorum(current) && !are_filters_behind_ && !may_route_to_stale_filter() &&
             !must_wait_for_image();
}

}  // namespace seawall::replication
