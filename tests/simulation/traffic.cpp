#include "tests/simulation/traffic.h"

namespace seawall::simulation {
namespace {

constexpr Duration kHandshakeInterval = 100ms;
constexpr size_t kFirstProbe = kSessionCount - kProbeCount;

}  // namespace

void Traffic::start_sessions() {
  origin_ = world_.get_time();
  if (world_.scenario.background_session_count != 0) add_background_sessions();
  for (size_t index = 0; index < world_.scenario.sessions.size(); ++index) {
    world_.schedule_call(world_.scenario.sessions[index].start, [this, index] { continue_session(index); });
  }
}

void Traffic::start_probes() {
  for (size_t index = kFirstProbe; index < kSessionCount; ++index) continue_probe(index);
}

bool Traffic::are_probes_established() const {
  for (size_t index = kFirstProbe; index < kSessionCount; ++index) {
    if (!registry_.get_record(index).highest_active_until) return false;
  }
  return true;
}

void Traffic::continue_session(size_t index) {
  const SessionPlan& plan = world_.scenario.sessions[index];
  if (is_stopped_ || world_.get_time() > origin_ + plan.stop) return;
  send_packet(index, plan.is_outbound);
  const Duration interval = registry_.get_record(index).highest_active_until
                                ? random_.draw_between(plan.interval_min, plan.interval_max)
                                : kHandshakeInterval;
  world_.schedule_call(interval, [this, index] { continue_session(index); });
}

void Traffic::add_background_sessions() {
  if (is_stopped_) return;
  for (Node& node : world_.nodes) {
    node.post_call([this, id = node.get_id()](replication::Replica& replica, Instant now) {
      constexpr size_t kStepCountMax = 200;  // The steps of three successive primaries must fit together.
      const replication::Status status = replica.get_status(now);
      const size_t target_count = world_.scenario.background_session_count;
      if (status.primary != id || status.pending_insert_count != 0 || status.counts.total >= target_count) return;
      std::vector<SessionEntry> entries(std::min(target_count - status.counts.total, kStepCountMax));
      for (SessionEntry& entry : entries) entry = make_background_entry(next_background_number_++);
      replica.submit_inserts(entries, replication::InsertKind::kAdopted, now);
    });
  }
  world_.schedule_call(kHandshakeInterval / 2, [this] { add_background_sessions(); });
}

void Traffic::continue_probe(size_t index) {
  if (registry_.get_record(index).highest_active_until) return;
  send_packet(index, false);
  world_.schedule_call(kHandshakeInterval, [this, index] { continue_probe(index); });
}

void Traffic::send_packet(size_t index, bool is_outbound) {
  const size_t router = index % world_.scenario.router_count;
  if (const auto filter = Router::select_node(router_.get_nodes_in_use(router, true), index); filter && !is_outbound) {
    world_.notify_observers(&Observer::on_packet_routed, world_.nodes[*filter], index);
    world_.nodes[*filter].receive_packet(index);
  }
  NodeMask trackers = router_.get_mirror_trackers(router, index);
  if (const auto tracker = Router::select_node(trackers, index);
      tracker && !world_.scenario.mirrors_to_all && world_.scenario.tap_trackers.none()) {
    trackers = make_mask(*tracker);
  }
  for_each_index(trackers, [&](size_t tracker) {
    if (random_.draw_percent(world_.scenario.mirror_loss_percent)) return;
    mirror_packet(NodeId(tracker), index);
    if (!random_.draw_percent(5)) return;
    world_.schedule_call(random_.draw_between(1ms, 20ms),
                         [this, id = NodeId(tracker), session = uint32_t(index)] { mirror_packet(id, session); });
  });
}

void Traffic::mirror_packet(NodeId tracker, size_t index) {
  Node& node = world_.nodes[tracker];
  if (world_.scenario.tap_trackers[tracker]) {
    node.post_call([](replication::Replica& replica, Instant now) { replica.set_last_unspread_copy_time(now); });
  }
  // No other tracker gets these copies, so a stop must not cost their sessions.
  const bool is_mirror_fixed = world_.scenario.has_static_mirror || world_.scenario.tap_trackers.any();
  if (is_mirror_fixed && !node.is_alive() && registry_.is_protected(index)) {
    world_.notify_observers(&Observer::on_packet_seen, node, index);
  }
  if (!node.receive_packet(index) || (registry_.is_protected(index) && !world_.scenario.adopts_sessions)) return;
  node.post_call([this, index, tracker](replication::Replica& replica, Instant now) {
    SessionEntry entry = make_session_entry(index);
    if (const Scenario& scenario = world_.scenario; scenario.submits_stale_classes) {
      entry.value.timeout_class = scenario.timeouts[0] < scenario.timeouts[1] ? 0 : 1;
      if (random_.draw_percent(30)) entry.value.proof = ProofLevel::kStrong;
    }
    registry_.record_submission(index, tracker);
    replica.submit_inserts({&entry, 1}, replication::InsertKind::kConfirmed, now);
  });
}

}  // namespace seawall::simulation
