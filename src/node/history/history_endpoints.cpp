// Answers history queries from one tracker's records.
#include <nlohmann/json.hpp>

#include "node/admin/rules_endpoints.h"
#include "node/admin/session_queries.h"
#include "node/history/history_causes.h"
#include "node/history/history_recorder.h"
#include "rules/formats/syntax.h"
#include "storage/history_query.h"

namespace seawall {
namespace {

using nlohmann::json;
using storage::WallTime;

/// Events this long before and after the sessions are included.
constexpr std::chrono::minutes kEventMargin{1};
constexpr WallTime kWallTimeMax{std::chrono::years{10'000}};

struct HistoryRequest {
  SessionSelector selector;
  size_t limit;
  WallTime since;
  WallTime until;
  bool has_client;
  bool lists_all_events;
  /// If present, only the sessions of these tuples match.
  std::optional<absl::flat_hash_set<SessionKey>> keys;
};

/// Only these can cost a client its packets or its session.
bool can_affect_client(const storage::SiteEvent& event) {
  return event.kind == "member_lost" || event.kind == "view_started" || event.kind.starts_with("pressure_");
}

json format_time(std::optional<WallTime> time) { return time ? json(time->time_since_epoch().count()) : json(); }

json format_record(const storage::SessionRecord& record) {
  json session = format_session(record.entry);
  session["state"] = record.is_live ? "live" : "expired";
  session["start"] = format_time(record.start);
  session["end"] = format_time(record.end);
  session["last_activity_min"] = format_time(record.last_activity_min);
  session["last_activity_max"] = format_time(record.last_activity_max);
  // Ticks are replicated, so they identify one session in the replies of different trackers.
  session["first_tick"] = record.start ? json(record.first_active_until.value) : json();
  session["last_tick"] = record.end ? json(record.entry.value.active_until.value) : json();
  session["has_gap"] = record.has_gap;
  return session;
}

/// Returns the latest events in the requested period, narrowed to the lives of `records` where it is open.
json format_events(std::span<const storage::SiteEvent> events, std::span<const storage::SessionRecord> records,
                   const HistoryRequest& request, std::vector<std::string>& warnings) {
  WallTime first = request.until;
  WallTime last = request.since;
  for (const storage::SessionRecord& record : records) {
    first = std::min(first, record.start.value_or(request.since) - kEventMargin);
    last = std::max(last, record.end.value_or(request.until) + kEventMargin);
  }
  if (records.empty() || request.since > WallTime{}) first = request.since;
  if (records.empty() || request.until < kWallTimeMax) last = request.until;
  std::vector<json> selected;
  for (auto event = events.rbegin(); event != events.rend() && selected.size() <= request.limit; ++event) {
    if (event->time < first || event->time > last || is_override_list(*event)) continue;
    if (request.has_client && !request.lists_all_events && !can_affect_client(*event)) continue;
    selected.push_back(
        {{"time", format_time(event->time)}, {"kind", event->kind}, {"description", event->description}});
  }
  if (selected.size() > request.limit) {
    selected.pop_back();
    warnings.push_back(
        fmt::format("only the latest {} site events are shown; narrow the period or raise the limit", request.limit));
  }
  return std::vector(selected.rbegin(), selected.rend());
}

absl::flat_hash_set<SessionKey> parse_tuples(const json& tuples) {
  const auto is_valid = [](const json& tuple) {
    return tuple.is_array() && tuple.size() == 3 && std::ranges::all_of(tuple, &json::is_string);
  };
  if (!tuples.is_array() || !std::ranges::all_of(tuples, is_valid)) {
    throw Error("the body must be an array of [PROTOCOL, CLIENT, SERVER]");
  }
  absl::flat_hash_set<SessionKey> keys;
  for (const json& tuple : tuples) {
    const Endpoint client = parse_endpoint(tuple[1].get<std::string>());
    const Endpoint server = parse_endpoint(tuple[2].get<std::string>());
    keys.insert({client.address, server.address, client.port, server.port,
                 parse_enum(tuple[0].get<std::string>(), rules::kTransportNames)});
  }
  return keys;
}

json query_history(AdminApi& api, HistoryRecorder& recorder, const HistoryRequest& request, ProgressReply& reply) {
  constexpr double kDiskShare = 0.8;
  storage::HistoryQuery query(request.selector, request.since, request.until);
  if (request.keys) query.select_keys(*request.keys);
  auto problems = recorder.read_blocks([&](const storage::HistoryBlock& block, double fraction) {
    query.add_block(block);
    reply.report_progress(kDiskShare * fraction);
  });
  scan_sessions(api, request.selector, [&](std::span<const SessionEntry> entries, double fraction) {
    for (const SessionEntry& entry : entries) query.add_live_session(entry);
    reply.report_progress(kDiskShare + (1 - kDiskShare) * fraction);
  });
  const std::vector<storage::SessionRecord> records = query.take_records();
  const auto listed = std::span(records).last(std::min(records.size(), request.limit));
  json sessions = json::array();
  for (const storage::SessionRecord& record : listed) sessions.push_back(format_record(record));
  const CauseQuery cause_query{
      request.selector, {}, request.until, listed, query.get_events(), [&] { reply.report_progress(1); }};
  const std::vector<replication::RuleSet> rule_history = api.get_rule_store().list_history();
  json events = format_events(query.get_events(), listed, request, problems);
  json gaps = json::array();
  for (const auto& [start, end] : query.get_gaps()) {
    gaps.push_back({{"start", format_time(start)}, {"end", format_time(end)}});
  }
  json causes = json::array();
  json earlier_causes = json::array();
  for (json& cause : request.has_client ? find_causes(cause_query, api.get_rule_store()) : json::array()) {
    const bool is_earlier = !cause["end"].is_null() && cause["end"] < format_time(request.since);
    (is_earlier ? earlier_causes : causes).push_back(std::move(cause));
  }
  return {{"causes", std::move(causes)},
          {"earlier_causes", std::move(earlier_causes)},
          {"rules_start", rule_history.empty() ? json() : json(rule_history.back().push_time * 1000)},
          {"match_count", records.size()},
          {"sessions", std::move(sessions)},
          {"events", std::move(events)},
          {"gaps", std::move(gaps)},
          {"history_start", format_time(query.get_oldest_time())},
          {"warnings", problems}};
}

size_t estimate_query_bytes(AdminApi& api, const HistoryRequest& request) {
  constexpr size_t kRecordBytesMax = size_t{64} << 20;        // For HistoryQuery::kRecordCountMax.
  constexpr size_t kOpenSessionBytesMax = size_t{224} << 20;  // For HistoryQuery::kOpenSessionCountMax.
  const EndpointSelector& client = request.selector.remote;
  return kRecordBytesMax + (client.first_address == client.last_address ? 0 : kOpenSessionBytesMax) +
         request.limit * kListedSessionBytesMax + (request.has_client ? estimate_rule_set_bytes(api) : 0);
}

WallTime parse_time(const HttpRequest& request, std::string_view name, WallTime fallback) {
  const uint64_t milliseconds = request.get_integer(name, fallback.time_since_epoch().count());
  return WallTime(WallTime::duration(std::min<uint64_t>(milliseconds, kWallTimeMax.time_since_epoch().count())));
}

}  // namespace

void add_history_endpoint(AdminApi& api, HistoryRecorder& recorder) {
  const auto send_history = [&](const HttpRequest& request, HttpResponse& response) {
    request.refuse_unknown_parameters({"client", "server", "protocol", "limit", "since", "until", "all_events"});
    const HistoryRequest parsed{
        parse_selector(request, api.get_context().get_rules().get()),
        parse_limit(request),
        parse_time(request, "since", {}),
        parse_time(request, "until", kWallTimeMax),
        request.find_parameter("client").has_value(),
        request.get_integer("all_events", 0) != 0,
        request.method == "POST" ? std::optional(parse_tuples(request.parse_json())) : std::nullopt};
    ProgressReply reply(api, response);
    reply.send_result(*request.memory, estimate_query_bytes(api, parsed),
                      [&] { return query_history(api, recorder, parsed, reply); });
  };
  for (const char* method : {"GET", "POST"})
    api.add_route(method, "/v1/sessions/history", Scope::kSessionsRead, send_history);
}

}  // namespace seawall
