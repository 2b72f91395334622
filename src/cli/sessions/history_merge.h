#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>

namespace seawall {

/// Merges the trackers' replies to `GET /v1/sessions/history`, each with a `tracker` name and its query's `since`
/// added, into one. A tracker misses what happens while it is down, and the others fill that in. The `gaps` of the
/// result are those of all.
nlohmann::json merge_histories(std::span<const nlohmann::json> replies);

/// Returns whether a tracker reports a cause that another lacks, or reports with another start.
bool has_disputed_cause(std::span<const nlohmann::json> replies);

/// A tracker that knows no session of the client lists the blocks of every server. If the merged `history` has
/// sessions, removes each such block that a tracker with sessions has recorded but omits from its `replies`.
void remove_unrelated_blocks(nlohmann::json& history, std::span<const nlohmann::json> replies);

/// Keeps the latest `limit` sessions of a merged `history`.
void limit_sessions(nlohmann::json& history, size_t limit);

/// The times of a query in Unix milliseconds.
struct HistoryPeriod {
  std::optional<int64_t> since;
  std::optional<int64_t> until;

  /// Returns true if a merged `session` lacks the confirmed start or end that would show whether it lies in the period.
  bool is_undecided(const nlohmann::json& session) const;
  /// Accepts a session, a cause or a gap.
  bool excludes(const nlohmann::json& session) const;
};

}  // namespace seawall
