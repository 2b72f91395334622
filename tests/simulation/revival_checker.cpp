#include "tests/simulation/revival_checker.h"

namespace seawall::simulation {
namespace {

/// A tracker resends a flow for this long.
constexpr Duration kResendTime = 3s;

}  // namespace

void RevivalChecker::on_packet_seen(const Node& node, size_t index) {
  expired_[index] = false;
  unsampled_packets_.at(node.get_id())[index] = true;
}

void RevivalChecker::on_table_sampled(const Node& node, const TableSample& previous) {
  unsampled_packets_.at(node.get_id()).reset();
  const TableSample& sample = node.get_sample();
  if (node.get_health() != replication::Health::kReady) return;
  for_each_index(sample.live & expired_, [&](size_t index) {
    if (sample.values[index].active_until <= expired_ticks_[index]) return;
    if (world_.get_time() < submission_deadlines_[index]) {
      expired_[index] = false;
      return;
    }
    const bool was_corrupted = corrupted_ticks_[index] == expired_ticks_[index];
    world_.report_finding(was_corrupted ? Finding::kExceptionDamagedMemory : Finding::kRevivedSession,
                          "node {} has session {} again; its last packet was at {} ms", node.get_id(), index,
                          to_milliseconds(registry_.get_record(index).last_packet_time));
  });
  // A node that has caught up in this step has expired sessions long after the others.
  if (health_change_times_.at(node.get_id()) == world_.get_time()) return;
  SessionMask unreported;
  for (const Node& peer : world_.nodes) unreported |= peer.get_sample().dirty | unsampled_packets_.at(peer.get_id());
  for_each_index(previous.live & ~sample.visible & ~unreported, [&](size_t index) {
    const SessionRecord& record = registry_.get_record(index);
    if (previous.values[index].active_until != record.highest_active_until) return;
    // A tracker that expired the session a moment earlier has since seen a packet, and has submitted it anew.
    const bool is_resubmitted = record.submission_time && world_.get_time() < *record.submission_time + 120ms;
    submission_deadlines_[index] = is_resubmitted ? *record.submission_time + kResendTime : Duration{};
    expired_[index] = true;
    expired_ticks_[index] = previous.values[index].active_until;
  });
}

void RevivalChecker::on_entry_corrupted(const Node& node, size_t index) {
  corrupted_ticks_[index] = node.get_sample().values[index].active_until;
}

void RevivalChecker::on_event(const Node& node, const replication::Event& event) {
  if (event.kind == replication::EventKind::kHealthChanged) health_change_times_.at(node.get_id()) = world_.get_time();
  if (event.kind == replication::EventKind::kViewStarted && event.value == 1) expired_.reset();
}

}  // namespace seawall::simulation
