/// Names the rules and limits that applied to a client in the past. Policies come from the node's stored rule sets.
/// Overrides, which are timed blocks and servers' modes, are too frequent to store a set for each, so a tracker records
/// them as site events.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <vector>

#include "rules/model/spec.h"
#include "storage/history_query.h"
#include "storage/rule_store.h"

namespace seawall {

/// find_causes explains only this many of the last records.
inline constexpr size_t kExplainedSessionCountMax = 100;

/// Returns an event that lists every override of `spec`. It makes the later events independent of the earlier ones,
/// which may be deleted or were never recorded.
storage::SiteEvent make_override_list_event(const rules::Spec& spec, storage::WallTime time);
bool is_override_list(const storage::SiteEvent& event);

/// Returns the events for a change from `old_spec`, which is null at a start. Server edits make none.
std::vector<storage::SiteEvent> make_rule_events(const rules::Spec* old_spec, const rules::Spec& new_spec,
                                                 storage::WallTime time);

struct CauseQuery {
  SessionSelector selector;
  storage::WallTime since;
  storage::WallTime until;
  std::span<const storage::SessionRecord> records;
  std::span<const storage::SiteEvent> events;
  /// Optional. It is called before each stored rule set is compiled.
  std::function<void()> report_progress;
};

/// Returns an array of `start`, `end` (null while it applies), `kind`, `server` and `description`. A block has
/// `assumes_no_session` if it is listed only because `records` is empty, so that the client's server is unknown.
/// `start_version` and `end_version` name the rule set whose activation began or ended a period, if one did.
nlohmann::json find_causes(const CauseQuery& query, const storage::RuleStore& rule_store);

}  // namespace seawall
