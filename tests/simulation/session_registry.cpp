#include "tests/simulation/session_registry.h"

#include <algorithm>

#include "replication/model/timing.h"

namespace seawall::simulation {
namespace {

/// A voter has synced a session to a committed image within this time.
constexpr Duration kDurabilityDelay = 2500ms;
/// That requires its process to have run for one sync interval, because a paused process syncs nothing.
constexpr Duration kSyncInterval = 1s;

Duration compute_durability_delay(const SessionRecord& record, const Node& node) {
  return std::max(kDurabilityDelay, record.pause_durations.at(node.get_id()) + kSyncInterval);
}

}  // namespace

void SessionRegistry::record_submission(size_t index, NodeId tracker) {
  SessionRecord& record = records_[index];
  record.was_submitted = true;
  record.last_submission_time = world_.get_time();
  record.submitters[tracker] = true;
  if (!record.submission_time && !is_protected(index)) record.submission_time = world_.get_time();
}

void SessionRegistry::record_recovery() {
  for (SessionRecord& record : records_) record.is_abandoned = false;
}

std::optional<Finding> SessionRegistry::find_known_limit(size_t index) const {
  const SessionRecord& record = records_[index];
  const auto has_intact_disk = [&](const Node& node) {
    const NodeMask disk_fault_nodes = world_.fault_history.disk_fault_nodes;
    return record.synced_voters[node.get_id()] &&
           (disk_fault_nodes.none() || (node.is_alive() && !disk_fault_nodes[node.get_id()]));
  };
  if (record.is_orphaned && record.orphaned_time - record.establishment_time <= world_.scenario.lost_session_age_max &&
      std::ranges::none_of(world_.nodes, has_intact_disk)) {
    return Finding::kLimitStateLost;
  }
  return record.is_abandoned ? std::optional(Finding::kExceptionForcedRecovery) : std::nullopt;
}

Duration SessionRegistry::get_holding_time(const Node& node, size_t index) const {
  const TableSample& sample = node.get_sample();
  // A lagging node may hold an earlier session on the same tuple, which is no newer table.
  const bool is_held = sample.live[index] && sample.values[index].active_until > records_[index].previous_active_until;
  return is_held ? holding_times_[node.get_id()][index] : kForever;
}

void SessionRegistry::on_step() {
  for (const Node& node : world_.nodes) {
    if (!node.is_voter() || !node.is_alive() || world_.get_time() >= node.get_pause_end()) continue;
    for (SessionRecord& record : records_) record.pause_durations.at(node.get_id()) += 1ms;
  }
}

void SessionRegistry::on_packet_seen(const Node& node, size_t index) {
  SessionRecord& record = records_[index];
  protected_[index] = is_protected(index);
  record.last_packet_time = world_.get_time();
  const size_t timeout_class = make_session_entry(index).value.timeout_class;
  // A thinned mirror may omit the packets that follow a copy.
  const Duration omitted_until = world_.get_time() + (node.is_filter() ? 0ms : replication::kMirrorGapMax);
  record.protected_until = std::max(record.protected_until, omitted_until + rules_.get_timeout_min(timeout_class));
}

void SessionRegistry::on_table_sampled(const Node& node, const TableSample& previous) {
  const TableSample& sample = node.get_sample();
  for_each_index(sample.live, [&](size_t index) {
    SessionRecord& record = records_[index];
    if (previous.live[index] && previous.values[index].active_until > record.previous_active_until) return;
    holding_times_[node.get_id()][index] = world_.get_time();
    if (!node.has_served() || sample.values[index].active_until < record.highest_active_until) return;
    // A session that limit 3 covered, and that has come back from a disk or a socket buffer, is established anew.
    if (find_known_limit(index) == Finding::kLimitStateLost) record.establishment_time = world_.get_time();
    record.is_orphaned = false;
  });
  if (!node.has_served()) return;
  for_each_index(sample.live, [&](size_t index) {
    SessionRecord& record = records_[index];
    const Tick active_until = sample.values[index].active_until;
    if (record.highest_active_until && active_until <= *record.highest_active_until) return;
    // Only a committed record raises active_until, so two voters have stored the session.
    if (!is_protected(index)) establish_session(index, node);
    record.highest_active_until = active_until;
  });

  if (!node.is_voter()) return;
  SessionMask on_all_voters = protected_;
  for (const Node& voter : world_.nodes) {
    if (voter.is_voter() && world_.configured_nodes[voter.get_id()]) {
      on_all_voters &= voter.has_served() ? voter.get_sample().live : SessionMask();
    }
  }
  for_each_index(on_all_voters, [&](size_t index) {
    std::optional<std::array<Duration, kNodeCapacity>>& times = records_[index].replicated_times;
    if (!times) times.emplace().fill(kForever);
    for (size_t id = 0; id < kNodeCapacity; ++id) {
      if (times->at(id) != kForever) continue;
      times->at(id) = world_.get_time();
      records_[index].pause_durations.at(id) = 0ms;
    }
  });
}

void SessionRegistry::establish_session(size_t index, const Node& node) {
  SessionRecord& record = records_[index];
  world_.write_trace(node.get_id(), "is the first to hold session {}", index);
  record.submission_time.reset();
  record.establishment_time = world_.get_time();
  // Earlier packets may have been seen under a longer timeout that the cluster has lost with its disks.
  if (rules_.has_lost_version()) {
    const Duration timeout = rules_.get_timeout_min(make_session_entry(index).value.timeout_class);
    record.protected_until = std::min(record.protected_until, record.last_packet_time + timeout);
  }
  record.previous_active_until = record.highest_active_until;
  record.replicated_times.reset();
  record.is_orphaned = record.is_abandoned = false;
  protected_[index] = true;
  ++establishment_count_;
}

void SessionRegistry::on_process_stopped(const Node& node) {
  for_each_index(protected_, [&](size_t index) {
    SessionRecord& record = records_[index];
    if (record.replicated_times) {
      // The next process does not hold what this one had no time to sync.
      Duration& time = record.replicated_times->at(node.get_id());
      if (world_.get_time() <= time + compute_durability_delay(record, node)) time = kForever;
    }
    if (!is_protected(index) || get_holders(index).any()) return;
    if (std::exchange(record.is_orphaned, true)) return;
    record.orphaned_time = world_.get_time();
    record.synced_voters = world_.select_nodes([&](const Node& voter) {
      return voter.is_voter() && record.replicated_times &&
             world_.get_time() > record.replicated_times->at(voter.get_id()) + compute_durability_delay(record, voter);
    });
  });
}

void SessionRegistry::on_event(const Node& node, const replication::Event& event) {
  const std::optional<NodeMask> reachable = world_.find_nodes_of_forced_recovery(node, event);
  if (!reachable) return;
  for_each_index(protected_, [&](size_t index) {
    records_[index].is_abandoned |= !node.has_session(index) && (get_holders(index) & *reachable).none();
  });
}

NodeMask SessionRegistry::get_holders(size_t index) const {
  return world_.select_nodes([&](const Node& node) { return node.has_served() && node.has_session(index); });
}

}  // namespace seawall::simulation
