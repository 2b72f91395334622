#include "node/attacks/attack_endpoints.h"

#include "attacks/event_log.h"
#include "attacks/report_builder.h"
#include "io/clock.h"
#include "io/http/json_stream.h"
#include "io/http/memory_budget.h"
#include "node/admin/endpoints.h"
#include "node/attacks/attack_client.h"

namespace seawall {
namespace {

/// Three voters' copies as text and as JSON values, and the merged one.
constexpr size_t kFetchedEventBytesMax = size_t{48} << 10;
constexpr size_t kPublicAttackCountMax = 10;
/// The monitor port has no authentication, so it shows only these fields. Sources, and the names of rules, which for a
/// timed block contain its source, can identify a client.
constexpr std::array kPublicFields{"id",
                                   "kind",
                                   "target",
                                   "prefix",
                                   "server_name",
                                   "is_active",
                                   "start",
                                   "end",
                                   "duration_seconds",
                                   "packets_per_second",
                                   "bits_per_second",
                                   "stopped_per_second",
                                   "peak_packets_per_second",
                                   "peak_bits_per_second",
                                   "packets",
                                   "bytes",
                                   "stopped_packets",
                                   "forwarded_packets",
                                   "observed_packets",
                                   "vectors",
                                   "top_destinations",
                                   "joins"};

}  // namespace

void add_traffic_endpoint(AdminApi& api, std::vector<const attacks::TrafficSampler*> samplers) {
  api.add_route("GET", kTrafficReportPath,
                [&api, samplers = std::move(samplers)](const HttpRequest& /*request*/, HttpResponse& response) {
                  // An empty report would say that the attacks have ended.
                  if (api.get_context().is_bypassed())
                    throw HttpError(kHttpUnavailable, "a bypassed filter measures nothing");
                  std::vector<attacks::SampleWindow> windows;
                  windows.reserve(samplers.size());
                  for (const auto* sampler : samplers) windows.push_back(sampler->read_window(read_clock()));
                  const auto rules = api.get_context().get_rules();
                  response.send_json(rules ? build_traffic_report(windows, *rules) : attacks::TrafficReport{});
                });
}

void add_attack_endpoints(AdminApi& api) {
  api.add_route("GET", "/v1/attacks", [&api](const HttpRequest& request, HttpResponse& response) {
    const AttackQuery query = AttackQuery::parse_request(request);
    request.memory->reserve_bytes(std::min(query.count_max, attacks::EventLog::kEventCountMax) * kFetchedEventBytesMax);
    const auto events =
        fetch_attacks(get_current_cluster(api), api.get_context().get_secrets(), query, std::chrono::seconds(2));
    if (!events) throw HttpError(kHttpUnavailable, "no voting tracker answers");
    send_json_list(response, {}, "attacks", events->size(),
                   [&](size_t index) { return describe_event((*events)[index]); });
  });
}

nlohmann::json list_public_attacks(const ClusterConfig& cluster, const Secrets& secrets) {
  constexpr std::chrono::milliseconds kTimeout{400};
  auto events = fetch_attacks(cluster, secrets, {.count_max = kPublicAttackCountMax}, kTimeout);
  if (events && events->size() == kPublicAttackCountMax && events->back().is_active()) {
    events = fetch_attacks(cluster, secrets, {.count_max = attacks::EventLog::kEventCountMax, .is_active_only = true},
                           kTimeout);
  }
  if (!events) return {{"attacks", nullptr}, {"active_attack_count", nullptr}};
  std::ranges::stable_sort(*events, std::greater<>(), &attacks::Event::packets_per_second);
  nlohmann::json attacks = nlohmann::json::array();
  for (const attacks::Event& event : std::span(*events).first(std::min(events->size(), kPublicAttackCountMax))) {
    const nlohmann::json description = describe_event(event);
    nlohmann::json& attack = attacks.emplace_back();
    for (const char* field : kPublicFields) attack[field] = description.at(field);
  }
  return {{"attacks", std::move(attacks)},
          {"active_attack_count", std::ranges::count_if(*events, &attacks::Event::is_active)}};
}

}  // namespace seawall
