#include "node/attacks/attack_endpoints.h"

#include "attacks/event_log.h"
#include "attacks/report_builder.h"
#include "attacks/rule_window.h"
#include "io/clock.h"
#include "io/http/json_stream.h"
#include "io/http/memory_budget.h"
#include "node/admin/endpoints.h"
#include "node/admin/server_endpoints.h"
#include "node/attacks/attack_client.h"

namespace seawall {
namespace {

/// Three voters' copies as text and as JSON values, and the merged one.
constexpr size_t kFetchedEventBytesMax = size_t{48} << 10;
constexpr size_t kTenantAttackCountMax = 500;
constexpr size_t kPublicAttackCountMax = 10;
/// The monitor port has no authentication, so it shows only these fields. Sources, and the names of rules, which for a
/// timed block contain its source, can identify a client.
constexpr std::array kPublicFields{"id",
                                   "kind",
                                   "target",
                                   "prefix",
                                   "server_name",
                                   "is_active",
                                   "is_bypassed",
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
/// A customer also sees these fields of an attack on its own server. Any other may concern the site or a neighbour.
constexpr std::array kCustomerFields{"tenant", "top_sources", "blocked_sources", "stop_reasons"};

nlohmann::json describe_attack(attacks::Event event, bool is_for_customer) {
  if (!is_for_customer) return describe_event(event);
  // A closed port may have been another customer's, whose players still try it. A rule's name may have their address.
  const bool has_closed_ports = event.target.ends_with(" other");
  if (has_closed_ports) {
    for (const auto& [name, amount] : std::exchange(event.totals.stop_reasons, {}))
      event.totals.stop_reasons[name.substr(0, name.find(" (rule "))] += amount;
  }
  nlohmann::json description = describe_event(event);
  nlohmann::json attack;
  for (const char* field : kPublicFields) attack[field] = std::move(description.at(field));
  for (const char* field : kCustomerFields) attack[field] = std::move(description.at(field));
  if (has_closed_ports) attack.erase("top_sources");
  return attack;
}

/// Returns the events of `query` that the sender of `request` may see.
std::vector<attacks::Event> fetch_visible_attacks(AdminApi& api, const HttpRequest& request, AttackQuery query) {
  if (query.tenant && !request.principal.may_see(*query.tenant)) return {};
  const bool is_tenant = !request.principal.tenant.empty();
  if (is_tenant) query.tenant = request.principal.tenant;
  if (is_tenant && query.count_max > kTenantAttackCountMax) {
    throw Error("limit is {}, and a tenant's is at most {}; select older attacks with until", query.count_max,
                kTenantAttackCountMax);
  }
  request.memory->reserve_bytes(std::min(query.count_max, attacks::EventLog::kEventCountMax) * kFetchedEventBytesMax);
  auto events =
      fetch_attacks(get_current_cluster(api), api.get_context().get_secrets(), query, std::chrono::seconds(2));
  if (!events) throw HttpError(kHttpUnavailable, "no voting tracker answers");
  if (is_tenant) request.memory->release();  // A tenant that stops reading must delay no request of the operator.
  return std::move(*events);
}

void send_attack_list(const std::vector<attacks::Event>& events, bool is_for_customer, HttpResponse& response) {
  send_json_list(response, {}, "attacks", events.size(),
                 [&](size_t index) { return describe_attack(events[index], is_for_customer); });
}

void send_site_attacks(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  send_attack_list(fetch_visible_attacks(api, request, AttackQuery::parse_request(request)),
                   !request.principal.tenant.empty(), response);
}

void send_server_attacks(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  request.refuse_unknown_parameters({"limit", "active", "since", "until"});
  const SelectedServer server = select_server(api, request);
  AttackQuery query = AttackQuery::parse_request(request);
  query.server_name = server.name;
  query.tenant = server.get_tenant();
  send_attack_list(fetch_visible_attacks(api, request, query), /*is_for_customer=*/true, response);
}

void send_attack(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  request.refuse_unknown_parameters({"for_customer"});
  const bool is_for_customer = request.get_integer("for_customer", 0) != 0 || !request.principal.tenant.empty();
  const std::string& id = request.get_path_parameter("id");
  const std::vector<attacks::Event> events = fetch_visible_attacks(api, request, {.count_max = 1, .id = id});
  if (events.empty()) throw HttpError(kHttpNotFound, "no attack has the id " + quote_value(id));
  const attacks::Event& event = events.front();
  if (is_for_customer && event.server_name.empty()) {
    throw Error("the target of attack {} is no single named server, so it has no form for a customer", event.id);
  }
  nlohmann::json attack = describe_attack(event, is_for_customer);
  attack["traffic"] = describe_series(event.series.step_seconds, event.series.points);
  response.send_json(attack);
}

bool is_draining(AdminApi& api) {
  bool result = false;
  api.run_on_replica([&](replication::Replica& replica, Instant now) { result = replica.get_status(now).is_draining; });
  return result;
}

}  // namespace

void add_traffic_endpoint(AdminApi& api, std::vector<const attacks::TrafficSampler*> samplers) {
  api.add_route("GET", kTrafficReportPath, Scope::kPacketsRead,
                [&api, samplers = std::move(samplers), rule_window = std::make_shared<attacks::RuleWindow>()](
                    const HttpRequest& /*request*/, HttpResponse& response) {
                  // An empty report would say that the attacks have ended.
                  if (api.get_context().is_bypassed())
                    throw HttpError(kHttpUnavailable, "a bypassed filter measures nothing");
                  std::vector<attacks::SampleWindow> windows;
                  windows.reserve(samplers.size());
                  const Instant now = read_clock();
                  for (const auto* sampler : samplers) windows.push_back(sampler->read_window(now));
                  const auto rules = api.get_context().get_rules();
                  if (!rules) return response.send_json(attacks::TrafficReport{});
                  const auto report =
                      build_traffic_report(windows, *rules, rule_window->update_rules(rules, now).get());
                  if (report.prefixes.empty() && is_draining(api)) {
                    throw HttpError(kHttpUnavailable, "a drained filter measures nothing");
                  }
                  response.send_json(report);
                });
}

void add_attack_endpoints(AdminApi& api) {
  const RouteAccess access = open_to_tenants(Scope::kAttacksRead);
  api.add_route("GET", "/v1/attacks", access, std::bind_front(send_site_attacks, std::ref(api)));
  api.add_route("GET", "/v1/attacks/{id}", access, std::bind_front(send_attack, std::ref(api)));
  api.add_route("GET", "/v1/servers/{name}/attacks", access, std::bind_front(send_server_attacks, std::ref(api)));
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
