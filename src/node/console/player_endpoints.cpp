// Says why one client is refused at one server, without anything about other servers at its address.
#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "attacks/service_key.h"
#include "io/http/admin_client.h"
#include "node/admin/endpoints.h"
#include "node/admin/server_endpoints.h"
#include "node/admin/site_samples.h"
#include "node/console/console_endpoints.h"
#include "packet/builder.h"
#include "rules/formats/syntax.h"
#include "rules/lookup/source_limits.h"
#include "session/selector.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr Duration kTraceDurationMax = 30s;
constexpr uint64_t kTraceBytesPerFilterMax = uint64_t{1} << 20;

/// Returns the parameter `client`, an address with an optional port.
EndpointSelector parse_client(const HttpRequest& request) {
  const std::string text = request.get_parameter("client");
  const EndpointSelector client = EndpointSelector::parse_text(text);
  if (client.first_address != client.last_address)
    throw Error("client {} is a prefix; give one address", quote_value(text));
  return client;
}

/// A new flow's rank can stem from the client's sessions with other servers.
void remove_rank(filter::NamedVerdict& verdict) {
  const std::string_view admitted = get_text(filter::Reason::kAdmitted).name;
  if (verdict.reason.starts_with(admitted)) verdict.reason = admitted;
}

/// Returns the `packets` of the first filter that filters with rule version `version_min` or a later one.
json explain_frames(AdminApi& api, const std::vector<std::string>& frames, uint64_t version_min) {
  const auto is_bypassed = [](const json& packet) { return packet.at("reason") == "local_bypass"; };
  std::optional<json> bypassed_packets;
  for (const NodeConfig& node : get_current_cluster(api).nodes) {
    if (node.role != Role::kFilter) continue;
    try {
      json reply =
          AdminClient(node, api.get_context().get_secrets()).post_json("/v1/filter/explain", {{"frames", frames}}, 1s);
      json& packets = reply.at("packets");
      if (std::ranges::any_of(packets, is_bypassed)) {
        bypassed_packets = std::move(packets);
      } else if (reply.at("rule_version") >= version_min) {
        return std::move(packets);
      }
    } catch (const Error&) {
      continue;  // Any filter gives the same answer.
    }
  }
  if (!bypassed_packets) throw HttpError(kHttpUnavailable, "no filter with the active rules answers; try again");
  return std::move(*bypassed_packets);
}

nlohmann::ordered_json describe_explanation(const json& packet, const rules::RuleSet& rules) {
  const std::string reason = packet.at("reason");
  const std::string rule = packet.at("rule").is_string() ? packet.at("rule") : "";
  filter::NamedVerdict verdict{.is_observed = packet.at("observed"), .reason = reason, .rule = rule};
  using enum filter::Disposition;
  for (const filter::Disposition disposition : {kForward, kChallenge, kDrop, kAnswer}) {
    if (packet.at("verdict") == to_string(disposition)) verdict.disposition = disposition;
  }
  remove_rank(verdict);
  nlohmann::ordered_json description = describe_verdict(verdict);
  // These concern the test packet, which does not start as a real client does.
  if (reason == "invalid_first_packet" || reason == "prerequisite") description["is_refusal"] = false;
  const auto block = std::ranges::find(rules.get_rules(), rule, &rules::Rule::name);
  if (reason == "block_rule" && block != rules.get_rules().end() && block->expiry_time) {
    description["until"] = rules::format_utc_time(*block->expiry_time);
  }
  return description;
}

/// A service of the server, at one of its addresses.
struct Target {
  Transport transport;
  Endpoint endpoint;
};

json explain_targets(AdminApi& api, const Endpoint& client, std::span<const Target> targets, uint64_t version_min) {
  constexpr std::array<uint8_t, 32> kUdpPayload{};
  std::vector<std::string> frames;
  for (const auto& [transport, endpoint] : targets) {
    const Bytes datagram =
        build_datagram({.source = client.address,
                        .destination = endpoint.address,
                        .protocol = static_cast<uint8_t>(transport),
                        .source_port = client.port,
                        .destination_port = endpoint.port,
                        .tcp_flags = kTcpSyn,
                        .payload = transport == Transport::kUdp ? ByteView(kUdpPayload) : ByteView()});
    frames.push_back(absl::Base64Escape(std::string(to_string_view(datagram).substr(kVxlanHeaderSize))));
  }
  return explain_frames(api, frames, version_min);
}

void send_explanation(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  constexpr uint16_t kDefaultClientPort = 49'152;
  request.refuse_unknown_parameters({"client"});
  const SelectedServer server = select_server(api, request);
  const EndpointSelector selector = parse_client(request);
  const Endpoint client{selector.first_address, selector.port.value_or(kDefaultClientPort)};
  std::vector<Target> targets;
  for (const rules::Server* entry : server.entries) {
    if (entry->address.is_ipv4() != client.address.is_ipv4()) continue;
    for (const rules::Service& service : entry->policy->services) {
      targets.push_back({service.transport, {entry->address, service.ports.first}});
    }
  }
  json packets = explain_targets(api, client, targets, server.rules->get_version());
  json services = json::array();
  for (size_t index = 0; index < targets.size(); ++index) {
    // The question is about a new connection, and a session may stem from the port's previous owner.
    constexpr uint16_t kPortStep = 4099;
    constexpr int kAttemptCountMax = 16;
    json& packet = packets.at(index);
    for (int attempt = 1; packet.at("reason") == "established" && attempt <= kAttemptCountMax; ++attempt) {
      const Endpoint other{client.address,
                           static_cast<uint16_t>(kDefaultClientPort | (client.port + attempt * kPortStep))};
      packet = explain_targets(api, other, {&targets[index], 1}, server.rules->get_version()).at(0);
    }
    json& service = services.emplace_back(describe_explanation(packet, *server.rules));
    service.update({{"protocol", format_enum(targets[index].transport, rules::kTransportNames)},
                    {"server", to_string(targets[index].endpoint)}});
  }
  response.send_json({{"client", to_string(client.address)},
                      {"source", rules::format_source(rules::to_source(client.address))},
                      {"services", std::move(services)}});
}

void send_trace(AdminApi& api, const HttpRequest& request, HttpResponse& response) {
  request.refuse_unknown_parameters({"client", "duration"});
  const SelectedServer server = select_server(api, request);
  const EndpointSelector client = parse_client(request);
  const Duration duration = parse_duration(request.find_parameter("duration").value_or("10s"));
  if (duration < 100ms || duration > kTraceDurationMax) {
    throw Error("duration {} is not between 100ms and {}", format_duration(duration),
                format_duration(kTraceDurationMax));
  }
  SiteSamples site = fetch_site_samples(
      get_current_cluster(api), api.get_context().get_secrets(),
      {.sampler = {.samples_per_second = 400, .prefix = rules::make_host_prefix(client.first_address)},
       .duration = duration,
       .bytes_max = kTraceBytesPerFilterMax,
       .is_for_customer = true});
  if (site.filters.empty()) throw HttpError(kHttpUnavailable, "no filter can start a trace now; try again shortly");
  for (FilterSamples& filter : site.filters) {
    for (filter::Sample& sample : filter.samples) remove_rank(sample.verdict);
  }
  // A port may have changed its owner meanwhile.
  const auto later_rules = select_server(api, request).rules;
  const auto is_to_server = [&](const Packet& packet, const rules::RuleSet& rules) {
    const attacks::ServiceKey key = attacks::find_service_key(rules, packet);
    // A closed port may have been a neighbour's.
    return (key.service != nullptr || request.principal.tenant.empty()) &&
           find_server_owner(rules.get_spec(), key).server_name == server.name;
  };
  json rows = build_trace_rows(site, [&](const Packet& packet) {
    return client.matches(packet.source, packet.source_port) && is_to_server(packet, *server.rules) &&
           is_to_server(packet, *later_rules);
  });
  for (json& row : rows) row.erase("filters");
  response.send_json({{"rows", std::move(rows)}, {"missing_filter_count", site.missing_filter_names.size()}});
}

}  // namespace

void add_player_endpoints(AdminApi& api) {
  const RouteAccess access = open_to_tenants(Scope::kSessionsRead);
  api.add_route("GET", "/v1/servers/{name}/explain", access, std::bind_front(send_explanation, std::ref(api)));
  api.add_route("GET", "/v1/servers/{name}/trace", access, std::bind_front(send_trace, std::ref(api)));
}

}  // namespace seawall
