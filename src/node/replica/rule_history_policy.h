#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "base/time.h"
#include "storage/rule_store.h"

namespace seawall {

/// The versions of the last changes that an operator may want to undo; see rules::ChangeLog.
struct MajorVersions {
  uint64_t policy_version = 0;
  uint64_t bulk_version = 0;
  uint64_t list_hash = 0;  ///< Of the prefix lists, which feeds update. The log has no version for that.
};

/// Chooses the activated sets that go into the history: each new policy, the set before it or before a change of many
/// servers, each set with other lists, and the results of other edits up to a rate.
class RuleHistoryPolicy {
 public:
  using Entry = std::pair<replication::RuleSet, storage::RuleHistoryKind>;

  std::vector<Entry> select_entries(const replication::RuleSet& activated, MajorVersions versions, Instant now);

 private:
  std::optional<replication::RuleSet> previous_;
  uint64_t last_major_version_ = 0;
  uint64_t list_hash_ = 0;
  Instant edit_budget_time_ = Instant::min();  ///< The budget for edits has been used up to this instant.
};

/// Removes the sets that a forced recovery has given up, and whose numbers the ancestors of `activated` may have used.
void remove_reused_versions(const storage::RuleStore& store, const replication::RuleSet& activated);

}  // namespace seawall
