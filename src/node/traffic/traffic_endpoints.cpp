#include "node/traffic/traffic_endpoints.h"

#include <absl/time/clock.h>

#include <nlohmann/json.hpp>

#include "node/admin/endpoints.h"
#include "node/admin/server_endpoints.h"
#include "node/attacks/attack_client.h"
#include "node/traffic/traffic_collector.h"
#include "node/traffic/traffic_store.h"
#include "rules/formats/syntax.h"

namespace seawall::traffic {
namespace {

using nlohmann::json;

constexpr std::chrono::seconds kRequestTimeout{2};
constexpr int64_t kDefaultPeriodSeconds = 3600;

/// Asks every voter, and returns the most complete copy of each point.
std::map<int64_t, StoredPoint> fetch_points(AdminApi& api, const HttpQuery& query) {
  std::mutex mutex;
  std::map<int64_t, StoredPoint> points;
  const size_t answer_count = call_voters(get_current_cluster(api), [&](const NodeConfig& voter) {
    const json records =
        AdminClient(voter, api.get_context().get_secrets()).get_json(kRecordsPath, query, kRequestTimeout);
    const std::scoped_lock lock(mutex);
    for (const json& record : records) {
      StoredPoint copy{
          record.at(0), {record.at(1), record.at(2)}, {{record.at(3), record.at(4), record.at(5), record.at(6)}}};
      for (const json& drops : record.at(7)) copy.row.add_drops(drops.at(0), drops.at(1));
      if (StoredPoint& point = points[copy.time]; copy.coverage.report_count >= point.coverage.report_count) {
        point = std::move(copy);
      }
    }
  });
  if (answer_count == 0) throw HttpError(kHttpUnavailable, "no voting tracker answers");
  return points;
}

json describe_drop_reasons(TrafficRow sum) {
  std::ranges::sort(sum.dropped_by_reason, std::greater<>(), [](const auto& drops) { return drops.second; });
  json reasons = json::array();
  for (const auto& [code, packet_count] : sum.dropped_by_reason) {
    constexpr filter::ReasonText kUnknown{"unknown", "this build does not know the reason"};
    const filter::ReasonText* text = find_reason_text(code);
    if (text == nullptr) text = &kUnknown;
    reasons.push_back({{"name", text->name}, {"description", text->description}, {"packets", packet_count}});
  }
  return reasons;
}

json fetch_series(AdminApi& api, SeriesKey key, const HttpRequest& request) {
  request.refuse_unknown_parameters({"since", "until"});
  const int64_t now = absl::ToUnixSeconds(absl::Now());
  const int64_t until = std::min(find_time_parameter(request, "until").value_or(now), now + 1);
  const int64_t since =
      find_time_parameter(request, "since").value_or(std::max<int64_t>(until - kDefaultPeriodSeconds, 0));
  if (since >= until) {
    throw Error("since is {}, which is not before until, {}", rules::format_utc_time(since),
                rules::format_utc_time(until));
  }
  const Tier& tier = *std::ranges::find_if(kTiers.begin(), kTiers.end() - 1,
                                           [&](const Tier& finest) { return now - since < finest.retention_seconds; });
  std::vector<attacks::SeriesPoint> points;
  TrafficRow sum;
  for (const auto& [time, point] : fetch_points(api, {{"key", std::to_string(key)},
                                                      {"step", std::to_string(tier.step_seconds)},
                                                      {"since", std::to_string(since)},
                                                      {"until", std::to_string(until)}})) {
    points.push_back({1000 * time, 1000 * point.coverage.measured_seconds, point.row.volume});
    sum += point.row;
  }
  json series = describe_series(tier.step_seconds, points);
  series.update({{"since", rules::format_utc_time(since)},
                 {"until", rules::format_utc_time(until)},
                 {"drop_reasons", describe_drop_reasons(std::move(sum))}});
  return series;
}

void send_server_series(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  const SelectedServer server = select_server(api, request);
  const KeyedHash hash(api.get_context().get_secrets().derive_key(KeyPurpose::kLocalCache));
  json series = fetch_series(api, make_series_key(hash, server.get_tenant(), server.name), request);
  series.update(
      {{"server_name", server.name}, {"tenant", server.get_tenant().empty() ? json() : json(server.get_tenant())}});
  response.send_json(series);
}

}  // namespace

void add_traffic_endpoints(AdminApi& api) {
  api.add_route("GET", "/v1/traffic", Scope::kAttacksRead, [&api](const HttpRequest& request, HttpResponse& response) {
    response.send_json(fetch_series(api, kSiteKey, request));
  });
  api.add_route("GET", "/v1/servers/{name}/traffic", open_to_tenants(Scope::kAttacksRead),
                std::bind_front(send_server_series, std::ref(api)));
}

}  // namespace seawall::traffic
