#include "cli/sessions/history_merge.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <ranges>
#include <set>

namespace seawall {
namespace {

using nlohmann::json;

constexpr int64_t kSkewMilliseconds = 2000;
constexpr const char* kAssumesNoSession = "assumes_no_session";
/// Marks a record whose `last_activity_min` is only the start that its tracker recorded.
constexpr const char* kIsBoundedByStart = "is_bounded_by_start";

/// In Unix milliseconds.
struct Period {
  int64_t start = 0;
  int64_t end = 0;
};

bool has_equal_field(const json& left, const json& right, const char* name) {
  return !left[name].is_null() && left[name] == right[name];
}

/// Returns whether one tracker saw only the start of a session, and the other only the rest.
bool is_continued_by(const json& head, const json& tail) {
  return head["state"] == "expired" && head["end"].is_null() && tail["start"].is_null() &&
         (tail["state"] == "live" || tail["end"] > head["start"]);
}

bool has_same_identity(const json& left, const json& right) {
  return has_equal_field(left, right, "first_tick") || has_equal_field(left, right, "last_tick") ||
         (left["state"] == "live" && right["state"] == "live");
}

bool is_truncated(const json& reply) { return reply["match_count"] > reply["sessions"].size(); }

bool has_final_state(const json& session) { return session["state"] == "live" || !session["end"].is_null(); }

/// A tracker that lagged has recorded every time too late, so the earliest ones hold.
void merge_session(json& merged, json other) {
  const bool ends_earlier = !other["end"].is_null() && (merged["end"].is_null() || other["end"] < merged["end"]);
  if (!has_final_state(merged) || ends_earlier) merged.swap(other);
  if (!other["start"].is_null() && (merged["start"].is_null() || other["start"] < merged["start"])) {
    merged["start"] = other["start"];
    merged["first_tick"] = other["first_tick"];
  }
  if (!has_final_state(other)) {
    if (has_final_state(merged) && merged[kIsBoundedByStart] == true) merged["last_activity_min"] = merged["start"];
  } else if (other["last_activity_min"] < merged["last_activity_min"]) {
    for (const char* name : {"last_activity_min", kIsBoundedByStart}) merged[name] = other[name];
  }
  if (merged["last_activity_min"] < merged["start"] && has_final_state(merged))
    merged["last_activity_min"] = merged["start"];
}

/// Merges the records of one tuple that have the same identity. A merged record can pair with one that it did not
/// before.
void merge_pairs(std::vector<json>& records) {
  std::vector<json> merged;
  for (json& record : records) {
    const auto pairs_with_record = [&](const json& other) { return has_same_identity(other, record); };
    for (auto other = merged.end(); (other = std::ranges::find_if(merged, pairs_with_record)) != merged.end();) {
      merge_session(record, std::move(*other));
      merged.erase(other);
    }
    merged.push_back(std::move(record));
  }
  records = std::move(merged);
}

/// Appends `session`, or its start and its rest separately if its tracker cannot tell that they belong together.
void append_record(json session, std::vector<json>& records) {
  const bool has_gap = session.value("has_gap", false);
  session["has_gap"] = false;
  session[kIsBoundedByStart] = session.value("last_activity_min", json()) == session["start"];
  if (has_gap && has_final_state(session)) {
    json& head = records.emplace_back(session);
    head["state"] = "expired";
    for (const char* name : {"end", "last_tick", "last_activity_min", "last_activity_max"}) head[name] = nullptr;
    for (const char* name : {"start", "first_tick"}) session[name] = nullptr;
  }
  records.push_back(std::move(session));
}

bool starts_before(const json& left, const json& right) { return left["start"] < right["start"]; }

/// Orders sessions as a tracker does for its limit: the live ones last, and the others by their last known time.
bool ends_before(const json& left, const json& right) {
  const auto get_key = [](const json& session) {
    return std::tuple<bool, const json&, const json&>(
        session["state"] == "live", session[session["end"].is_null() ? "start" : "end"], session["start"]);
  };
  return get_key(left) < get_key(right);
}

/// Returns the periods in which the tracker of `reply` recorded nothing. The first begins at time 0.
std::vector<Period> list_gaps(const json& reply) {
  const json& history_start = reply["history_start"];
  std::vector<Period> gaps{{0, history_start.is_null() ? INT64_MAX : history_start.get<int64_t>()}};
  for (const json& gap : reply.value("gaps", json::array())) {
    if (gap["start"] > gaps.back().end) gaps.push_back({gap["start"], gap["end"]});
    gaps.back().end = std::max<int64_t>(gaps.back().end, gap["end"]);
  }
  return gaps;
}

/// Returns the periods after the start of the history in which no tracker recorded.
json intersect_gaps(std::span<const json> replies) {
  std::multimap<int64_t, bool> boundaries;
  for (const json& reply : replies) {
    for (const Period& gap : list_gaps(reply)) boundaries.insert({{gap.start, true}, {gap.end, false}});
  }
  json gaps = json::array();
  size_t open_count = 0;
  int64_t start = 0;
  for (const auto& [time, is_start] : boundaries) {
    if (open_count == replies.size() && start != 0 && start < time) gaps.push_back({{"start", start}, {"end", time}});
    open_count = is_start ? open_count + 1 : open_count - 1;
    start = time;
  }
  return gaps;
}

/// Returns whether two trackers recorded different starts of one session, as one that is being cut off can. A tracker
/// without a gap between the starts would otherwise have recorded the end of `head`.
bool is_duplicate_start(const json& head, const json& next, std::span<const std::vector<Period>> gaps_by_tracker) {
  if (has_final_state(head) || head["start"].is_null() || next["start"].is_null()) return false;
  const auto separates_starts = [&](const Period& gap) {
    return gap.start <= std::max(head["start"], next["start"]) && gap.end > std::min(head["start"], next["start"]);
  };
  return std::ranges::any_of(gaps_by_tracker,
                             [&](const auto& gaps) { return std::ranges::none_of(gaps, separates_starts); });
}

/// Joins each record without an end to the next one, if that has no start or a duplicate one. No tracker confirms such
/// a pair.
void join_across_gaps(std::vector<json>& records, std::span<const std::vector<Period>> gaps_by_tracker) {
  std::stable_sort(records.begin(), records.end(), ends_before);
  std::vector<json> joined;
  for (json& record : records) {
    if (joined.empty() ||
        !(is_continued_by(joined.back(), record) || is_duplicate_start(joined.back(), record, gaps_by_tracker))) {
      joined.push_back(std::move(record));
      continue;
    }
    merge_session(joined.back(), std::move(record));
    joined.back()["has_gap"] = true;
  }
  records = std::move(joined);
}

json merge_sessions(std::span<const json> replies) {
  std::map<json, std::vector<json>> records_by_tuple;
  std::vector<std::vector<Period>> gaps_by_tracker;
  for (const json& reply : replies) {
    // A truncated reply omits ends.
    if (reply.contains("gaps") && !is_truncated(reply)) {
      // A reply also omits the ends before its `since`.
      gaps_by_tracker.emplace_back(list_gaps(reply)).push_back({0, reply.value("since", int64_t{0})});
    }
    for (const json& session : reply["sessions"]) {
      append_record(session,
                    records_by_tuple[json::array({session["protocol"], session["client"], session["server"]})]);
    }
  }
  std::vector<json> sessions;
  for (auto& [tuple, records] : records_by_tuple) {
    merge_pairs(records);
    join_across_gaps(records, gaps_by_tracker);
    std::ranges::move(records, std::back_inserter(sessions));
  }
  for (json& session : sessions) {
    session.erase("first_tick");
    session.erase("last_tick");
    session.erase(kIsBoundedByStart);
  }
  std::stable_sort(sessions.begin(), sessions.end(), starts_before);
  return sessions;
}

/// Equal events of different trackers that are close in time are one event, with the names of all that saw it.
json merge_events(std::span<const json> replies) {
  std::multimap<int64_t, json> events;
  for (const json& reply : replies) {
    for (json event : reply["events"]) {
      const int64_t time = event["time"];
      const auto last = events.upper_bound(time + kSkewMilliseconds);
      auto same = std::find_if(events.lower_bound(time - kSkewMilliseconds), last, [&](const auto& other) {
        return other.second["kind"] == event["kind"] && other.second["description"] == event["description"] &&
               other.second["seen_by"].back() != reply["tracker"];
      });
      if (same == last) same = events.emplace(time, std::move(event));
      same->second["seen_by"].push_back(reply["tracker"]);
    }
  }
  json merged = json::array();
  for (auto& [time, event] : events) merged.push_back(std::move(event));
  return merged;
}

bool is_same_cause(const json& left, const json& right) {
  return left["description"] == right["description"] && left["server"] == right["server"];
}

int64_t get_cause_end(const json& cause) { return cause["end"].is_null() ? INT64_MAX : cause["end"].get<int64_t>(); }

void copy_cause_end(const json& source, json& cause) {
  cause["end"] = source["end"];
  cause.erase("end_version");
  if (source.contains("end_version")) cause["end_version"] = source["end_version"];
}

/// Returns whether two records of a cause overlap in rule versions, which no clock affects, or nothing if unknown.
std::optional<bool> have_common_version(const json& left, const json& right) {
  if (!left.contains("start_version") || !right.contains("start_version")) return std::nullopt;
  if (left["start_version"] == right["start_version"]) return true;
  if (left["start_version"] > right["start_version"]) return have_common_version(right, left);
  if (left.contains("end_version")) return right["start_version"] < left["end_version"];
  return left["end"].is_null() ? std::optional(true) : std::nullopt;
}

/// Adds to `cause` what `other`, a record of the same period, states about its sessions.
void merge_cause_sessions(json& cause, const json& other) {
  if (!other.contains(kAssumesNoSession)) cause.erase(kAssumesNoSession);
  for (const json& client : other.value("clients", json::array())) cause["clients"].push_back(client);
}

/// Returns the causes with their trackers' names, by ascending start. Each reply explains only some sessions, so the
/// overlapping periods of one tracker are united.
std::vector<std::pair<json, std::string>> unite_tracker_causes(std::span<const json> replies) {
  std::multimap<int64_t, std::pair<json, std::string>> causes_by_start;
  for (const json& reply : replies) {
    for (const json& cause : reply.value("causes", json::array())) {
      causes_by_start.emplace(cause["start"].get<int64_t>(), std::pair(cause, reply["tracker"].get<std::string>()));
    }
  }
  std::vector<std::pair<json, std::string>> united;
  for (const auto& [start, entry] : causes_by_start) {
    const json& cause = entry.first;
    const std::string& tracker = entry.second;
    const auto latest = std::find_if(united.rbegin(), united.rend(), [&](const auto& other) {
      return other.second == tracker && is_same_cause(cause, other.first);
    });
    if (latest == united.rend() || get_cause_end(latest->first) < start) {
      united.push_back(entry);
      continue;
    }
    if (get_cause_end(latest->first) < get_cause_end(cause)) copy_cause_end(cause, latest->first);
    merge_cause_sessions(latest->first, cause);
  }
  return united;
}

struct MergedCause {
  json cause;
  /// The end that each tracker recorded, by its name.
  std::map<std::string, int64_t> tracker_ends;

  /// Returns whether a period from `start` is this one. Clock skew cannot explain two periods of one `tracker`.
  bool is_same_period(int64_t start, const std::string& tracker) const {
    if (const auto entry = tracker_ends.find(tracker); entry != tracker_ends.end() && entry->second < start)
      return false;
    return start <= std::max(get_cause_end(cause), cause["start"].get<int64_t>() + kSkewMilliseconds);
  }
};

/// Rule versions decide if both records have them. Otherwise only the latest period of the cause can be the same.
MergedCause* find_same_period(std::vector<MergedCause>& merged, const json& cause, const std::string& tracker) {
  for (MergedCause& other : std::views::reverse(merged)) {
    if (!is_same_cause(cause, other.cause)) continue;
    const std::optional<bool> is_same = have_common_version(cause, other.cause);
    if (!is_same) return other.is_same_period(cause["start"], tracker) ? &other : nullptr;
    if (*is_same) return &other;
  }
  return nullptr;
}

/// A tracker that was down learns of a start or an end late, so of overlapping periods the earliest times hold.
json merge_causes(std::span<const json> replies) {
  std::vector<MergedCause> merged;
  for (const auto& entry : unite_tracker_causes(replies)) {
    const json& cause = entry.first;
    const std::string& tracker = entry.second;
    MergedCause* const same = find_same_period(merged, cause, tracker);
    MergedCause& target = same != nullptr ? *same : merged.emplace_back(MergedCause{cause, {}});
    if (get_cause_end(cause) < get_cause_end(target.cause)) copy_cause_end(cause, target.cause);
    merge_cause_sessions(target.cause, cause);
    target.tracker_ends.emplace(tracker, get_cause_end(cause));
  }
  json causes = json::array();
  for (MergedCause& entry : merged) causes.push_back(std::move(entry.cause));
  return causes;
}

/// A tracker that missed a session's start reports its causes from the first rule set on. Moves the start of each such
/// cause in the merged `history` to that of its first session, and removes a cause that overlaps none.
void clip_causes(json& history) {
  std::map<std::string, std::vector<std::pair<json, Period>>> sessions_by_server;
  for (const json& session : history["sessions"]) {
    // Trackers round the start of a cause down to seconds too.
    const int64_t start = session["start"].is_null() ? 0 : session["start"].get<int64_t>() / 1000 * 1000;
    sessions_by_server[session["server"]].emplace_back(json::array({session["protocol"], session["client"]}),
                                                       Period{start, get_cause_end(session)});
  }
  json causes = json::array();
  for (json& cause : history["causes"]) {
    // The `server` of a block has no port, so it equals that of no session.
    if (const auto entry = sessions_by_server.find(cause["server"]); entry != sessions_by_server.end()) {
      const Period period{cause["start"], get_cause_end(cause)};
      int64_t first_start = INT64_MAX;
      const auto clients = cause.value("clients", std::set<json>());
      for (const auto& [client, session] : entry->second) {
        if (!clients.empty() && !clients.contains(client)) continue;
        // A timeout belongs to the end of a session, not to a later session on its tuple.
        if (cause.value("kind", "") == "timeout" && session.end > period.start + kSkewMilliseconds) continue;
        if (session.start <= period.end && session.end >= period.start - kSkewMilliseconds) {
          first_start = std::min(first_start, session.start);
        }
      }
      if (first_start == INT64_MAX) continue;
      cause["start"] = std::max(period.start, first_start);
    }
    for (const char* key : {"clients", "start_version", "end_version"}) cause.erase(key);
    causes.push_back(std::move(cause));
  }
  history["causes"] = std::move(causes);
}

}  // namespace

json merge_histories(std::span<const json> replies) {
  json merged{{"sessions", merge_sessions(replies)},
              {"events", merge_events(replies)},
              {"causes", merge_causes(replies)},
              {"gaps", intersect_gaps(replies)},
              {"rules_start", nullptr},
              {"is_truncated", false},
              {"history_start", nullptr},
              {"warnings", json::array()}};
  clip_causes(merged);
  for (const json& reply : replies) {
    if (is_truncated(reply)) merged["is_truncated"] = true;
    for (const char* name : {"history_start", "rules_start"}) {
      const json start = reply.value(name, json());
      if (merged[name].is_null() || (!start.is_null() && start < merged[name])) merged[name] = start;
    }
    for (const json& warning : reply["warnings"]) {
      merged["warnings"].push_back(reply["tracker"].get<std::string>() + ": " + warning.get<std::string>());
    }
  }
  return merged;
}

bool has_disputed_cause(std::span<const json> replies) {
  return std::ranges::any_of(merge_causes(replies), [&](const json& cause) {
    const auto confirms_cause = [&](const json& other) {
      return is_same_cause(cause, other) &&
             std::abs(cause["start"].get<int64_t>() - other["start"].get<int64_t>()) <= kSkewMilliseconds;
    };
    return std::ranges::any_of(replies, [&](const json& reply) {
      return reply.contains("causes") && std::ranges::none_of(reply["causes"], confirms_cause);
    });
  });
}

void remove_unrelated_blocks(json& history, std::span<const json> replies) {
  const auto is_unrelated = [&](const json& cause) {
    const auto contains_period = [&](const Period& gap) {
      return gap.start <= cause["start"].get<int64_t>() + kSkewMilliseconds && get_cause_end(cause) <= gap.end;
    };
    return cause.contains(kAssumesNoSession) && std::ranges::any_of(replies, [&](const json& reply) {
             return reply.contains("causes") && !reply["sessions"].empty() &&
                    std::ranges::none_of(list_gaps(reply), contains_period);
           });
  };
  auto& causes = history["causes"].get_ref<json::array_t&>();
  if (!history["sessions"].empty()) std::erase_if(causes, is_unrelated);
  for (json& cause : causes) cause.erase(kAssumesNoSession);
}

void limit_sessions(json& history, size_t limit) {
  auto& sessions = history["sessions"].get_ref<json::array_t&>();
  if (sessions.size() <= limit) return;
  std::stable_sort(sessions.begin(), sessions.end(), ends_before);
  sessions.erase(sessions.begin(), sessions.end() - static_cast<ptrdiff_t>(limit));
  std::stable_sort(sessions.begin(), sessions.end(), starts_before);
  history["is_truncated"] = true;
}

bool HistoryPeriod::is_undecided(const json& session) const {
  if ((since || until) && session.value("has_gap", false)) return true;
  return (until && session["start"].is_null()) || (since && session["end"].is_null() && session["state"] != "live");
}

bool HistoryPeriod::excludes(const json& session) const {
  return (until && !session["start"].is_null() && session["start"] > *until) ||
         (since && !session["end"].is_null() && session["end"] < *since);
}

}  // namespace seawall
