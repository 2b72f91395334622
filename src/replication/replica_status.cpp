#include <algorithm>

#include "replication/replica_parts.h"

namespace seawall::replication {
namespace {

PeerStatus describe_node(const Core& core, const RosterEntry& node, const Summary& summary) {
  const Member& member = core.store.get_state().members.at(node.id);
  const bool is_reachable = node.id == core.peers.get_local_id() || core.peers.is_reachable(node.id);
  return {.id = node.id,
          .name = node.name,
          .kind = node.kind,
          .is_member = member.incarnation != 0,
          .is_lost = member.lost_incarnation != 0,
          .is_reachable = is_reachable,
          .health = is_reachable ? summary.health : Health::kDown,
          .version = summary.applied,
          .stored_rule_version = summary.disk_rules.version,
          .running_rule_version = summary.running_rule_version,
          .site = core.peers.get_sites().get_site_name(node.id),
          .site_round_trip = core.peers.get_sites().find_round_trip(node.id)};
}

}  // namespace

Status Replica::get_status(Instant now) const {
  const Core& core = parts_->core;
  const ReplicatedState& state = core.store.get_state();
  const Summary self = core.local.summarize();
  Status status{
      .health = parts_->health.get_lease().get_health(now),
      .unready_reason = parts_->diagnosis.describe_wait(),
      .version = self.applied,
      .digest = core.table.get_digest(),
      .counts = core.store.get_session_counts(),
      .max_sessions = state.max_sessions != 0 ? state.max_sessions : core.options.max_sessions,
      .tick = state.clock.tick,
      .fence = self.fence,
      .primary = core.view.find_primary(),
      .upstream = parts_->subscriber.get_upstream(),
      .is_verified = self.is_verified,
      .is_intact = self.is_intact,
      .is_member = core.local.is_member(),
      .is_current = self.is_current,
      .is_draining = self.is_draining,
      .has_tracker_quorum = parts_->health.get_lease().has_tracker_quorum,
      .is_under_pressure = self.is_under_pressure,
      .snapshot_fraction = parts_->snapshot_loader.get_fraction(),
      .lag = now - parts_->health.get_last_proof_time(),
      .hold_remaining = state.count_held_ticks() * kTickDuration,
      .dirty_count = parts_->observer.get_reported_count(),
      .pending_insert_count = parts_->inserts.get_entry_count(),
      .adoptions_decided_after = parts_->inserts.get_dropped_until(),
      .adoptions_decided_before = parts_->inserts.get_oldest_adoption_origin(),
      .disk_rule_version = self.disk_rules.version,
      .stored_rule_version = std::max(self.disk_rules.version, state.stored_rules.version),
      .active_rule_version = state.active_rules.version,
      .running_rule_version = self.running_rule_version,
      .site_rule_version = core.peers.find_site_rule_version(),
      .cluster_wire_version = core.peers.find_cluster_wire_version(),
      .routing = core.local.routing,
      .is_mirror_silent = parts_->health.get_lease().is_mirror_silent,
      .counters = core.counters,
  };
  if (status.primary) {
    const Summary& primary = core.peers.get_peer(*status.primary).summary;
    status.is_under_pressure |= primary.is_under_pressure;
    status.primary_wire_version = primary.wire_version;
  }
  for (const RosterEntry& node : core.peers.get_roster().nodes) {
    const Summary& summary = node.id == core.peers.get_local_id() ? self : core.peers.get_peer(node.id).summary;
    status.nodes.push_back(describe_node(core, node, summary));
    if (status.nodes.back().is_reachable && summary.applied > self.applied) {
      status.lag_batches =
          std::max(status.lag_batches, summary.applied.index - std::min(summary.applied.index, self.applied.index));
    }
  }
  return status;
}

}  // namespace seawall::replication
