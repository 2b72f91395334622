// `seawall sessions history`.
#include <absl/time/clock.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <future>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/common/progress.h"
#include "cli/common/text_table.h"
#include "cli/sessions/history_merge.h"
#include "cli/sessions/session_client.h"
#include "config/text_input.h"
#include "node/admin/session_queries.h"
#include "node/history/history_causes.h"

namespace seawall {
namespace {

using nlohmann::json;

constexpr size_t kSecondQueryLimitMin = 10'000;
constexpr size_t kTupleQueryLimit = 100'000;
constexpr const char* kLocalFormat = "%Y-%m-%d %H:%M:%S";
constexpr const char* kJsonFormat = "%Y-%m-%dT%H:%M:%E3S%Ez";

/// Accepts RFC 3339, a local date with an optional time, a time of day in the last 24 hours, or a duration ago.
absl::Time parse_time(const std::string& option, const std::string& text) {
  const absl::TimeZone zone = absl::LocalTimeZone();
  const absl::Time now = absl::Now();
  absl::Time time;
  for (const char* format : {absl::RFC3339_full, "%Y-%m-%d %H:%M:%E*S", "%Y-%m-%dT%H:%M:%E*S", "%Y-%m-%d %H:%M",
                             "%Y-%m-%dT%H:%M", "%Y-%m-%d"}) {
    if (absl::ParseTime(format, text, zone, &time, nullptr)) return time;
  }
  const absl::CivilDay today = absl::ToCivilDay(now, zone);
  for (const char* format : {"%Y-%m-%d %H:%M:%E*S", "%Y-%m-%d %H:%M"}) {
    for (const absl::CivilDay day : {today, today - 1}) {
      // A later time today is still meant as today by --until.
      const bool is_parsed = absl::ParseTime(format, absl::FormatCivilTime(day) + " " + text, zone, &time, nullptr);
      if (is_parsed && (time <= now || (option == "--until" && time <= now + absl::Hours(1)))) return time;
    }
  }
  try {
    return now - absl::FromChrono(parse_duration(text));
  } catch (const Error&) {
    throw CLI::ValidationError(
        option, fmt::format(R"({} is not a time; write "21:04", "2030-01-31 21:04", or "15m" for 15 minutes ago)",
                            quote_value(text)));
  }
}

std::string format_time(const json& milliseconds, const char* format, const char* fallback = "unknown") {
  if (milliseconds.is_null()) return fallback;
  return absl::FormatTime(format, absl::FromUnixMillis(milliseconds), absl::LocalTimeZone());
}

HistoryPeriod get_period(const HttpQuery& query) {
  const auto find_time = [&](const char* name) {
    return query.contains(name) ? std::optional<int64_t>(std::stoll(query.at(name))) : std::nullopt;
  };
  return {find_time("since"), find_time("until")};
}

struct TrackerReplies {
  std::vector<json> replies;
  std::vector<std::string> errors;
};

TrackerReplies query_trackers(const std::vector<AdminClient>& trackers, const HttpQuery& query,
                              ProgressDisplay& progress, std::string_view tuples = {}) {
  const AdminRequest request{tuples.empty() ? "GET" : "POST", "/v1/sessions/history", query, tuples};
  std::vector<std::future<json>> futures;
  futures.reserve(trackers.size());
  for (const AdminClient& tracker : trackers) {
    futures.push_back(std::async(std::launch::async, fetch_with_progress, std::cref(tracker), std::cref(request),
                                 futures.empty() ? &progress : nullptr));
  }
  std::vector<json> replies;
  std::vector<std::string> errors;
  for (size_t index = 0; index < trackers.size(); ++index) {
    try {
      replies.push_back(futures[index].get());
      replies.back()["tracker"] = trackers[index].get_node_name();
      replies.back()["since"] = get_period(query).since.value_or(0);
    } catch (const Error& error) {
      errors.emplace_back(error.what());
    }
  }
  return {std::move(replies), std::move(errors)};
}

/// Keeps the gaps that overlap `period`, and adds a warning that names the latest.
void report_gaps(json& history, const HistoryPeriod& period) {
  auto& gaps = history["gaps"].get_ref<json::array_t&>();
  std::erase_if(gaps, std::bind_front(&HistoryPeriod::excludes, period));
  if (gaps.empty()) return;
  history["warnings"].push_back(fmt::format(
      "no tracker that answered was recording from {} to {}{}; sessions that started or ended then may lack that time "
      "or be missing",
      format_time(gaps.back()["start"], kLocalFormat), format_time(gaps.back()["end"], kLocalFormat),
      gaps.size() > 1 ? fmt::format(", or in {} earlier gaps that --json lists", gaps.size() - 1) : ""));
}

/// Returns as JSON the tuples that have a session without a confirmed start or end in the merged `histories`.
std::string format_incomplete_tuples(std::initializer_list<const json*> histories) {
  const HistoryPeriod any_period{0, 0};
  std::set<json> tuples;
  for (const json* history : histories) {
    for (const json& session : history->at("sessions")) {
      if (!any_period.is_undecided(session)) continue;
      tuples.insert(json::array({session["protocol"], session["client"], session["server"]}));
    }
  }
  return json(tuples).dump();
}

/// A tracker that missed a session's start or end reports it for any period, while the trackers that know better omit
/// it. Their records then come from a second query without the period, which is appended to `replies`. The same holds
/// for causes.
void resolve_disputes(const std::vector<AdminClient>& trackers, HttpQuery query, ProgressDisplay& progress,
                      std::vector<json>& replies, json& history) {
  const HistoryPeriod period = get_period(query);
  const auto is_undecided = std::bind_front(&HistoryPeriod::is_undecided, period);
  const bool needs_causes = (period.since || period.until) && has_disputed_cause(replies);
  if (!needs_causes && std::ranges::none_of(history["sessions"], is_undecided)) return;
  // The second query explains only the latest sessions, which may not have had the causes of the period's sessions.
  for (json& reply : replies) {
    for (const json& cause : reply.value("earlier_causes", json::array())) reply["causes"].push_back(cause);
  }
  query.erase("since");
  query.erase("until");
  query["limit"] = std::to_string(std::max(parse_limit({.query = query}), kSecondQueryLimitMin));
  TrackerReplies second = query_trackers(trackers, query, progress);
  const bool has_new_error = second.replies.size() < replies.size();
  std::ranges::move(second.replies, std::back_inserter(replies));
  json merged = merge_histories(replies);
  bool is_incomplete = merged["is_truncated"] || !second.errors.empty();
  // Later sessions can displace the missing records or their causes, or exceed a tracker's limit.
  if (std::ranges::any_of(history["sessions"], is_undecided) &&
      (has_new_error || merged["is_truncated"] ||
       (needs_causes && merged["sessions"].size() > kExplainedSessionCountMax))) {
    query["limit"] = std::to_string(kTupleQueryLimit);
    TrackerReplies third = query_trackers(trackers, query, progress, format_incomplete_tuples({&history, &merged}));
    is_incomplete = is_incomplete && (!third.errors.empty() || merge_histories(third.replies)["is_truncated"]);
    for (json& reply : third.replies) {
      // The tracker may have sessions on other tuples.
      std::erase_if(reply["causes"].get_ref<json::array_t&>(),
                    [](const json& cause) { return cause.contains("assumes_no_session"); });
      replies.push_back(std::move(reply));
    }
    merged = merge_histories(replies);
  }
  std::vector<json> sessions = merged["sessions"];
  std::erase_if(sessions, std::bind_front(&HistoryPeriod::excludes, period));
  if (is_incomplete && std::ranges::any_of(sessions, is_undecided)) {
    history["warnings"].push_back(
        "a tracker was down, so some sessions may lie outside the period; narrow the search with --client");
  }
  history["sessions"] = std::move(sessions);
  if (!needs_causes) return;
  std::vector<json> causes = merged["causes"];
  std::erase_if(causes, std::bind_front(&HistoryPeriod::excludes, period));
  history["causes"] = std::move(causes);
  if (!second.errors.empty()) {
    history["warnings"].push_back("the trackers disagree, so some causes may lie outside the period: " +
                                  second.errors[0]);
  }
}

json fetch_history(const CommonOptions& common, const HttpQuery& query) {
  ProgressDisplay progress("searching");
  const std::vector<AdminClient> trackers = find_serving_nodes(common, true);
  auto [replies, errors] = query_trackers(trackers, query, progress);
  if (replies.empty()) throw Error("{}", errors[0]);
  json history = merge_histories(replies);
  for (const std::string& error : errors) history["warnings"].push_back(error);
  report_gaps(history, get_period(query));
  resolve_disputes(trackers, query, progress, replies, history);
  remove_unrelated_blocks(history, replies);
  return history;
}

void print_json(json history) {
  const auto convert_time = [](json& time) {
    if (!time.is_null()) time = format_time(time, kJsonFormat);
  };
  for (const char* name : {"history_start", "rules_start"}) convert_time(history[name]);
  for (const char* list_name : {"causes", "gaps"}) {
    for (json& period : history[list_name]) {
      for (const char* name : {"start", "end"}) convert_time(period[name]);
    }
  }
  for (json& event : history["events"]) convert_time(event["time"]);
  for (json& session : history["sessions"]) {
    for (const char* name : {"start", "end", "last_activity_min", "last_activity_max"}) convert_time(session[name]);
  }
  fmt::print("{}\n", history.dump());
}

void print_text(const json& history, bool has_client) {
  std::vector<TextRow> rows{{"PROTOCOL", "CLIENT", "SERVER", "PROOF", "START", "LAST PACKET BETWEEN", "END"}};
  for (const json& session : history["sessions"]) {
    const bool is_live = session["state"] == "live";
    const std::string activity =
        fmt::format("{} and {}", format_time(session["last_activity_min"], "%H:%M:%S"),
                    format_time(session["last_activity_max"], "%H:%M:%S", is_live ? "now" : "unknown"));
    rows.push_back({session["protocol"], session["client"], session["server"], session["proof"],
                    format_time(session["start"], kLocalFormat), activity,
                    is_live ? "live" : "expired " + format_time(session["end"], kLocalFormat, "(time not recorded)")});
  }
  fmt::print("{}", rows.size() > 1 ? format_text_table(rows) : "no session matches\n");
  if (history["is_truncated"]) fmt::print("only the latest sessions are shown; narrow the search or raise --limit\n");

  rows = {{"FROM", "UNTIL", "SERVER", "CAUSE", "RULE OR LIMIT"}};
  for (const json& cause : history["causes"]) {
    rows.push_back({format_time(cause["start"], kLocalFormat), format_time(cause["end"], kLocalFormat, "now"),
                    cause["server"], cause["kind"], cause["description"]});
  }
  if (has_client)
    fmt::print("\n{}", rows.size() > 1 ? format_text_table(rows) : "no rule or rate cap applied to this client\n");

  rows = {{"TIME", "SITE EVENT", "SEEN BY", "DESCRIPTION"}};
  for (const json& event : history["events"]) {
    rows.push_back({format_time(event["time"], kLocalFormat), event["kind"],
                    fmt::to_string(fmt::join(event["seen_by"].get<TextRow>(), ",")), event["description"]});
  }
  fmt::print("\n{}", rows.size() > 1 ? format_text_table(rows) : "no site event in this period\n");
  fmt::print("\nhistory starts at {}, and the stored rule sets at {}\n",
             format_time(history["history_start"], "%Y-%m-%d %H:%M:%S %Z"),
             format_time(history["rules_start"], kLocalFormat));
  for (const json& warning : history["warnings"]) fmt::print(stderr, "warning: {}\n", warning.get<std::string>());
}

}  // namespace

void add_sessions_history_command(CLI::App& sessions) {
  CLI::App& command = *sessions.add_subcommand(
      "history", "Show when sessions started and ended, and the rules, limits and events that applied");
  const auto query = add_selector_options(command, true);
  const auto add_time_option = [&](const std::string& name, const char* description, const auto& store) {
    const auto parse = [name, store](const std::string& text) { store(parse_time(name, text)); };
    return command.add_option_function<std::string>(name, parse, description)->type_name("TIME");
  };
  const auto set_time = [query](const char* name, absl::Time time) {
    (*query)[name] = std::to_string(std::max<int64_t>(absl::ToUnixMillis(time), 0));
  };
  add_time_option("--at", "Within 5 minutes of this time: 21:04, \"2030-01-31 21:04\", or 15m for 15 minutes ago",
                  [set_time](absl::Time time) {
                    set_time("since", time - absl::Minutes(5));
                    set_time("until", time + absl::Minutes(5));
                  });
  add_time_option("--since", "Sessions that ended after this time", std::bind_front(set_time, "since"))
      ->excludes("--at");
  add_time_option("--until", "Sessions that started before this time", std::bind_front(set_time, "until"))
      ->excludes("--at");
  command.add_flag_callback(
      "--all-events", [query] { (*query)["all_events"] = "1"; },
      "With --client, also list the site events that cannot affect a client");
  command.callback([common = add_common_options(command, true), query] {
    if (const auto [since, until] = get_period(*query); since && until && *since > *until) {
      throw CLI::ValidationError("--since", "it is later than --until; add the date to both");
    }
    json history = fetch_history(*common, *query);
    limit_sessions(history, parse_limit({.query = *query}));
    common->print_json ? print_json(history) : print_text(history, query->contains("client"));
  });
}

}  // namespace seawall
