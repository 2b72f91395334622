#include "tests/simulation/expiry_checker.h"

#include <algorithm>

namespace seawall::simulation {

void ExpiryChecker::on_table_sampled(const Node& node, const TableSample& previous) {
  if (!node.has_served()) return;
  for_each_index(previous.visible & ~node.get_sample().visible,
                 [&](size_t index) { check_removal(node, index, previous); });
  check_lateness(node);
}

/// A node may drop entries that the cluster has not confirmed only after a divergence, or if the table turns over
/// within a few times the duration of its load. check_removal applies even then.
void ExpiryChecker::on_event(const Node& node, const replication::Event& event) {
  using enum replication::EventKind;
  constexpr Duration kShortLoadDuration = 300ms;  // A fifth of a turnover of the background sessions.
  const NodeId id = node.get_id();
  update_loaded_nodes(id, event.kind);
  std::optional<Duration>& start_time = load_start_times_.at(id);
  if (start_time && world_.get_time() > *start_time + kShortLoadDuration) excused_nodes_[id] = true;
  if (event.kind == kSnapshotStarted && !start_time) start_time = world_.get_time();
  if (event.kind == kVerified) start_time.reset();
  if (event.kind != kDiverged) return;
  const uint64_t dropped_count = event.value;
  if (dropped_count == 0) excused_nodes_[id] = true;
  if (!excused_nodes_[id]) world_.report_finding(Finding::kEarlyExpiry, "node {} {}", id, event.description);
}

bool ExpiryChecker::is_table_loaded() const {
  return (loaded_nodes_ & world_.select_nodes(&Node::is_voter)).count() >= 2 &&
         (loaded_nodes_ & world_.select_nodes(&Node::is_filter)).any();
}

void ExpiryChecker::update_loaded_nodes(NodeId id, replication::EventKind kind) {
  using enum replication::EventKind;
  if (kind == kSnapshotStarted && world_.get_time() <= world_.fault_history.quiet_time) loaded_nodes_[id] = false;
  if (kind != kVerified) return;
  if (!is_table_loaded()) load_end_time_ = world_.get_time();
  loaded_nodes_[id] = true;
}

void ExpiryChecker::check_removal(const Node& node, size_t index, const TableSample& previous) {
  const SessionRecord& record = registry_.get_record(index);
  // A lagging node may still be expiring an earlier session on the same tuple.
  if (record.previous_active_until &&
      (!previous.live[index] || previous.values[index].active_until <= *record.previous_active_until)) {
    return;
  }
  if (!registry_.is_protected(index) || node.get_damaged_sessions()[index]) return;
  const Finding finding = registry_.find_known_limit(index).value_or(Finding::kEarlyExpiry);
  world_.report_finding(finding, "node {} removes session {} with its last packet at {} ms, protected until {} ms",
                        node.get_id(), index, to_milliseconds(record.last_packet_time),
                        to_milliseconds(record.protected_until));
  registry_.abandon_session(index);
}

void ExpiryChecker::check_lateness(const Node& node) {
  const Duration activity_limit = world_.get_time() - 2 * rules_.get_timeout_max() - 2s;
  Duration fault_end_time = world_.fault_history.quiet_time;
  if (world_.scenario.excuses_load_duration) {
    fault_end_time = is_table_loaded() ? std::max(fault_end_time, load_end_time_) : kForever;
  }
  if (fault_end_time >= activity_limit) return;
  for_each_index(node.get_sample().visible, [&](size_t index) {
    const SessionRecord& record = registry_.get_record(index);
    // Under pressure an insert can wait for room, and the timeout then counts from the insertion.
    const Duration start = world_.scenario.has_pressure ? record.establishment_time : 0ms;
    if (std::max(start, record.last_packet_time) >= activity_limit) return;
    world_.report_finding(Finding::kLateExpiry,
                          "node {} still holds session {}; its last packet was at {} ms, the last fault at {} ms{}",
                          node.get_id(), index, to_milliseconds(record.last_packet_time),
                          to_milliseconds(fault_end_time), world_.format_cluster());
  });
}

}  // namespace seawall::simulation
