#include "tests/simulation/version_checker.h"

namespace seawall::simulation {

void VersionChecker::on_service_started(const Node& node) {
  const replication::Status status = node.get_status();
  if (status.is_verified && status.version.is_set()) return;
  // A drain can postpone the service until after a later divergence, during which a node is degraded.
  const bool was_verified = drained_incarnations_.at(node.get_id()) == node.get_incarnation();
  if (was_verified && status.health != replication::Health::kReady) return;
  world_.report_finding(Finding::kUnverifiedService, "node {} starts to serve without a verified version",
                        node.get_id());
}

void VersionChecker::on_table_sampled(const Node& node, const TableSample& previous) {
  const TableSample& sample = node.get_sample();
  bool has_foreign_entry = sample.has_foreign_entry && node.get_damaged_sessions().none();
  for_each_index(sample.visible & ~previous.visible,
                 [&](size_t index) { has_foreign_entry |= !registry_.get_record(index).was_submitted; });
  if (has_foreign_entry) {
    world_.report_finding(Finding::kForeignSession, "node {} holds an entry that no tracker submitted", node.get_id());
  }

  const replication::Status status = node.get_status();
  if (!status.is_verified || !status.version.is_set()) return;
  if (status.is_draining) drained_incarnations_.at(node.get_id()) = node.get_incarnation();
  if (node.get_damaged_sessions().any()) return;
  const auto [named, is_new] = named_tables_.try_emplace(status.version, sample);
  if (!is_new && named->second.values != sample.values) compare_samples(node, status.version, named->second);
}

void VersionChecker::compare_samples(const Node& node, const replication::Version& version, const TableSample& named) {
  const TableSample& sample = node.get_sample();
  for (size_t index = 0; index < kSessionCount; ++index) {
    const auto detection = detection_ticks_.find(index);
    if (detection != detection_ticks_.end() && sample.tick < detection->second) continue;
    if (sample.values[index] == named.values[index]) continue;
    world_.report_finding(Finding::kVersionConflict,
                          "at version {}, session {} has active_until {} on node {} and {} on another node",
                          format_version(version), index, sample.values[index].active_until.value, node.get_id(),
                          named.values[index].active_until.value);
  }
}

void VersionChecker::on_event(const Node& node, const replication::Event& event) {
  constexpr int kVerificationCountMax = 8;
  if (event.kind != replication::EventKind::kVerified) return;
  if (++verification_counts_[{node.get_id(), node.get_incarnation(), event.description}] > kVerificationCountMax) {
    world_.report_finding(Finding::kNoRecovery, "node {} keeps loading one version: {}", node.get_id(),
                          event.description);
  }
}

void VersionChecker::on_entry_corrupted(const Node& node, size_t index) {
  // The sample's tick can be stale, because a batch of ticks alone changes no digest.
  const replication::Status status = node.get_status();
  world_.write_trace(node.get_id(), "has session {} corrupted at version {} and tick {}; its sample has tick {}", index,
                     format_version(status.version), status.tick.value, node.get_sample().tick.value);
  const Tick tick = status.tick + 3;
  Tick& detection_tick = detection_ticks_.try_emplace(index, tick).first->second;
  detection_tick = std::max(detection_tick, tick);
}

}  // namespace seawall::simulation
