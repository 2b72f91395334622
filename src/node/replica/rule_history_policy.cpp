#include "node/replica/rule_history_policy.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "rules/changes/change_log.h"

namespace seawall {
namespace {

using storage::RuleHistoryKind;

constexpr Duration kEditInterval = std::chrono::seconds(30);
constexpr int kEditBurstSize = 16;

}  // namespace

std::vector<RuleHistoryPolicy::Entry> RuleHistoryPolicy::select_entries(const replication::RuleSet& activated,
                                                                        MajorVersions versions, Instant now) {
  std::vector<Entry> entries;
  const uint64_t previous_version = previous_ ? previous_->id.version : activated.id.version - 1;
  if (previous_ && std::max(versions.bulk_version, versions.policy_version) > previous_version &&
      previous_version != last_major_version_) {
    entries.emplace_back(*previous_,
                         versions.bulk_version > previous_version ? RuleHistoryKind::kMajor : RuleHistoryKind::kEdit);
  }
  edit_budget_time_ = std::max(edit_budget_time_, now - kEditBurstSize * kEditInterval);
  // A process cannot tell which policies it missed while it was down.
  if (!previous_ || versions.policy_version > previous_version) {
    entries.emplace_back(activated, RuleHistoryKind::kMajor);
    last_major_version_ = activated.id.version;
  } else if (versions.list_hash != list_hash_) {
    entries.emplace_back(activated, RuleHistoryKind::kEdit);
  } else if (edit_budget_time_ + kEditInterval <= now) {
    edit_budget_time_ += kEditInterval;
    entries.emplace_back(activated, RuleHistoryKind::kEdit);
  }
  previous_ = activated;
  list_hash_ = versions.list_hash;
  return entries;
}

void remove_reused_versions(const storage::RuleStore& store, const replication::RuleSet& activated) {
  const rules::ChangeLog log = rules::decode_change_log(activated.get_change_log(), activated.id.version);
  for (const replication::RuleSet& listed : store.list_history()) {
    const uint64_t version = listed.id.version;
    const rules::ChangeRecord* record = log.find_record(version);
    if (listed.id.has_same_content(activated.id)) return;
    if (record == nullptr && version > log.complete_after_version && version != activated.id.version) continue;
    const std::optional<replication::RuleSet> entry = store.find_in_history(version);
    if (!entry || !entry->change_log) continue;
    const rules::ChangeLog entry_log = rules::decode_change_log(entry->get_change_log(), version);
    const rules::ChangeRecord* entry_record = entry_log.find_record(version);
    // Once the log has evicted its record, only a recovery can have reused the number.
    const bool is_ancestor =
        record == nullptr
            ? listed.id.view.epoch == activated.id.view.epoch
            : record->summary.empty() || (entry_record != nullptr && entry_record->request_id == record->request_id);
    if (is_ancestor) return;  // So are the older entries.
    spdlog::warn("the rule history drops its version {}, which is no known ancestor of version {}", version,
                 activated.id.version);
    store.remove_from_history(version);
  }
}

}  // namespace seawall
