#include "node/timeout_class_updater.h"

#include <thread>

#include "io/clock.h"
#include "replication/model/timing.h"
#include "rules/class_change.h"
#include "rules/codec.h"
#include "storage/rule_store.h"

namespace seawall {
namespace {

/// Flows that were confirmed under the previous rule set have been inserted or dropped after this time.
constexpr Duration kScanInterval = replication::kRuleSwapGrace + replication::kProgressTimeout;
constexpr size_t kEarlierRulesCountMax = 4;
constexpr size_t kSliceSize = 1024;  // Keeps each task on the replication thread short.

}  // namespace

TimeoutClassUpdater::TimeoutClassUpdater(AdminApi& api)
    : api_(api),
      marker_(api.get_context().get_directory().get_data_directory(api.get_context().get_node().name)),
      interrupted_version_(marker_.load_version()) {
  if (!interrupted_version_) return;
  // Two voters store a set before its activation, so one that lacks it can leave its moves to those.
  const std::optional<replication::RuleSet> stored = api.get_rule_store().load_rules();
  if (!stored || stored->id.version <= *interrupted_version_) interrupted_version_.reset();
}

void TimeoutClassUpdater::update_sessions() {
  auto previous = std::exchange(rules_, api_.get_context().get_rules());
  if (!previous && rules_ && interrupted_version_) load_earlier_rules();
  const bool has_changed = previous && previous != rules_ && rules::may_change_timeout_classes(*previous, *rules_);
  if (has_changed) earlier_rules_.push_back({std::move(previous)});
  if (earlier_rules_.size() > kEarlierRulesCountMax) earlier_rules_.erase(earlier_rules_.begin() + 1);
  if (!rules_) return;
  const uint64_t version = rules_->get_spec().version;
  if (earlier_rules_.empty()) {
    api_.set_class_move_progress({version, std::nullopt});
    return marker_.store_version(version);
  }
  if (has_changed) {
    scan_tick_.reset();
    change_time_ = read_clock();
  }
  if (!scan_tick_ || read_clock() >= next_scan_time_) {
    const Instant start_time = read_clock();
    if (!is_table_current()) return;
    // A node that is not ready may yet receive sessions that a recovery awaits.
    const bool may_be_last =
        start_time >= change_time_ + kScanInterval && api_.get_context().get_health(start_time) == Health::kReady;
    const Tick start_tick = api_.get_context().get_table().get_clock().tick;
    const ScanResult result = scan_table();
    if (result == ScanResult::kInterrupted) return;
    if (result == ScanResult::kMovedSessions && !wait_for_decisions(start_time)) return;
    if (result == ScanResult::kFoundNone && may_be_last) earlier_rules_.clear();
    scan_tick_ = start_tick;
    next_scan_time_ = read_clock() + kScanInterval;
  }
  api_.set_class_move_progress({version, scan_tick_});
}

void TimeoutClassUpdater::load_earlier_rules() {
  size_t loaded_count = 0;
  for (const replication::RuleSet& entry : api_.get_rule_store().list_history()) {
    if (entry.id.version >= rules_->get_spec().version) continue;
    if (++loaded_count > kEarlierRulesCountMax || api_.is_stopping()) return;
    const std::optional<replication::RuleSet> stored = api_.get_rule_store().find_in_history(entry.id.version);
    if (!stored) continue;
    auto earlier = std::make_shared<const rules::RuleSet>(rules::decode(*stored->content), rules_.get());
    if (rules::may_change_timeout_classes(*earlier, *rules_)) {
      earlier_rules_.push_front({.rule_set = std::move(earlier), .may_shorten = false});
    }
    if (entry.id.version <= interrupted_version_) return;
  }
}

TimeoutClassUpdater::ScanResult TimeoutClassUpdater::scan_table() {
  const rules::Timeouts& timeouts = rules_->get_spec().timeouts;
  WorkerContext& context = api_.get_context();
  const bool can_only_refresh = is_primary_outdated();
  ScanResult result = ScanResult::kFoundNone;
  std::vector<StoredSession> sessions;
  std::vector<SessionEntry> changed_entries;
  for (size_t index = 0; index < context.get_table().get_partition_count(); ++index) {
    sessions.clear();
    changed_entries.clear();
    context.get_table().read_partition(index, sessions);
    for (const StoredSession& session : sessions) {
      for (const auto& [earlier, may_shorten] : earlier_rules_) {
        const auto new_class = rules::find_new_timeout_class(*earlier, *rules_, session.entry);
        if (!new_class) continue;
        const auto class_index = static_cast<uint8_t>(*new_class);
        const auto old_timeout = timeouts[session.entry.value.timeout_class];
        if (!may_shorten && timeouts[class_index] < old_timeout) continue;
        // Repeated refreshes prevent all expiry, which only a session that awaits a longer timeout needs.
        if (!can_only_refresh || timeouts[class_index] > old_timeout) {
          changed_entries.emplace_back(session.entry).value.timeout_class = class_index;
        } else if (result == ScanResult::kFoundNone) {
          result = ScanResult::kDeferredSessions;
        }
        break;
      }
    }
    // A table that is not current may hold sessions that have expired.
    if (api_.is_stopping() || (!changed_entries.empty() && !is_table_current())) return ScanResult::kInterrupted;
    submit_entries(changed_entries);
    if (!changed_entries.empty()) result = ScanResult::kMovedSessions;
  }
  return result;
}

bool TimeoutClassUpdater::is_table_current() {
  bool is_current = false;
  api_.run_on_replica([&](replication::Replica& replica, Instant) { is_current = replica.is_current(); });
  return is_current;
}

bool TimeoutClassUpdater::is_primary_outdated() {
  replication::Status status;
  api_.run_on_replica([&](replication::Replica& replica, Instant now) { status = replica.get_status(now); });
  return status.primary && !status.can_primary_edit_rules;
}

bool TimeoutClassUpdater::wait_for_decisions(Instant start_time) {
  for (const Instant end_time = read_clock(); !api_.is_stopping();) {
    replication::Status status;
    api_.run_on_replica([&](replication::Replica& replica, Instant now) { status = replica.get_status(now); });
    if (status.adoptions_decided_before > end_time) return status.adoptions_decided_after < start_time;
    std::this_thread::sleep_for(replication::kPollInterval);
  }
  return false;
}

void TimeoutClassUpdater::submit_entries(std::span<const SessionEntry> entries) {
  while (!entries.empty() && !api_.is_stopping()) {
    size_t taken_count = 0;
    api_.run_on_replica([&](replication::Replica& replica, Instant now) {
      const auto slice = entries.first(std::min(entries.size(), kSliceSize));
      taken_count = replica.submit_inserts(slice, replication::InsertKind::kAdopted, now);
    });
    entries = entries.subspan(taken_count);
    if (taken_count == 0) std::this_thread::sleep_for(replication::kPollInterval);
  }
}

}  // namespace seawall
