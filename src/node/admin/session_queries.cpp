#include "node/admin/session_queries.h"

#include <nlohmann/json.hpp>

#include "io/clock.h"
#include "io/http/memory_budget.h"
#include "rules/formats/session_file.h"
#include "rules/lookup/rule_set.h"
#include "rules/lookup/server_selection.h"

namespace seawall {

using nlohmann::json;

constexpr std::chrono::milliseconds kProgressInterval{500};

namespace {

/// Returns a count that rises whenever the table is reloaded. The health does not tell, because a bypass raises it.
uint64_t require_verified_table(AdminApi& api) {
  replication::Status status;
  api.run_on_replica([&](replication::Replica& replica, Instant now) { status = replica.get_status(now); });
  if (!status.is_verified) {
    throw HttpError(kHttpUnavailable,
                    fmt::format("{} has no verified table; ask another node", api.get_context().get_node().name));
  }
  return status.counters.snapshots_started;
}

}  // namespace

SessionSelector parse_selector(const HttpRequest& request, const rules::RuleSet* rule_set) {
  SessionSelector selector;
  if (const auto text = request.find_parameter("client")) selector.remote = EndpointSelector::parse_text(*text);
  if (const auto text = request.find_parameter("server"); text && rule_set != nullptr && rules::is_server_name(*text)) {
    selector.select_services(rules::select_named_servers(rule_set->get_spec(), *text));
  } else if (text) {
    selector.server = EndpointSelector::parse_text(*text);
  }
  if (const auto text = request.find_parameter("protocol"))
    selector.transport = parse_enum(*text, rules::kTransportNames);
  return selector;
}

size_t parse_limit(const HttpRequest& request) {
  return parse_unsigned(request.find_parameter("limit").value_or("1000"), 1, 100'000, "limit");
}

std::array<int32_t, kTimeoutClassCount> get_timeout_ticks(const WorkerContext& context) {
  std::array<int32_t, kTimeoutClassCount> ticks{};
  if (const auto rule_set = context.get_rules()) {
    std::ranges::transform(rule_set->get_spec().timeouts, ticks.begin(),
                           [](Duration timeout) { return static_cast<int32_t>(timeout / kTickDuration); });
  }
  return ticks;
}

json format_session(const SessionEntry& entry) {
  const SessionKey& key = entry.key;
  return {{"protocol", format_enum(key.transport, rules::kTransportNames)},
          {"client", to_string(Endpoint{key.remote, key.remote_port})},
          {"server", to_string(Endpoint{key.server, key.server_port})},
          {"proof", format_enum(entry.value.proof, rules::kProofLevelNames)},
          {"timeout_class", rules::kTimeoutClassNames[entry.value.timeout_class].name}};
}

void scan_sessions(AdminApi& api, const SessionSelector& selector,
                   const std::function<void(std::span<const SessionEntry>, double)>& visit) {
  WorkerContext& context = api.get_context();
  const SessionTable& table = context.get_table();
  std::vector<StoredSession> stored;
  std::vector<SessionEntry> selected;
  const uint64_t reload_count = require_verified_table(api);
  for (size_t index = 0; index < table.get_partition_count(); ++index) {
    if (api.is_stopping())
      throw HttpError(kHttpUnavailable, fmt::format("{} is stopping; try again", context.get_node().name));
    stored.clear();
    selected.clear();
    table.read_partition(index, stored);
    for (const StoredSession& session : stored) {
      if (selector.matches(session.entry.key)) selected.push_back(session.entry);
    }
    visit(selected, static_cast<double>(index + 1) / static_cast<double>(table.get_partition_count()));
  }
  if (require_verified_table(api) != reload_count) {
    throw HttpError(kHttpUnavailable, fmt::format("{} has reloaded its table; try again", context.get_node().name));
  }
}

ProgressReply::ProgressReply(AdminApi& api, HttpResponse& response)
    : api_(api), response_(response), next_report_(read_clock() + kProgressInterval) {
  response.begin_stream("application/x-ndjson");
}

void ProgressReply::report_progress(double fraction) {
  if (api_.is_stopping()) throw Error("{} is stopping; try again", api_.get_context().get_node().name);
  if (read_clock() < next_report_) return;
  response_.write(json{{"progress", fraction}}.dump() + "\n");
  next_report_ = read_clock() + kProgressInterval;
}

void ProgressReply::send_result(MemoryReservation& memory, size_t byte_count, const std::function<json()>& compute) {
  json result;
  try {
    memory.reserve_bytes(byte_count, [this] { report_progress(0); });
    result = compute();
  } catch (const Error& error) {
    result = {{"error", error.what()}};
  }
  const std::string line = std::exchange(result, {}).dump(-1, ' ', false, json::error_handler_t::replace) + "\n";
  memory.release();  // A client that stops reading must delay no other request.
  response_.write(line);
}

}  // namespace seawall
