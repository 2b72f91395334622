#include "node/admin/site_samples.h"

#include <future>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "io/http/admin_client.h"
#include "packet/parser.h"
#include "rules/formats/syntax.h"

namespace seawall {
namespace {

FilterSamples fetch_samples(const NodeConfig& node, const Secrets& secrets, const SampleRequest& request) {
  const auto duration = std::chrono::ceil<std::chrono::milliseconds>(request.duration);
  HttpQuery query{{"duration_ms", std::to_string(duration.count())},
                  {"bytes_max", std::to_string(request.bytes_max)},
                  {"rate", std::to_string(request.sampler.samples_per_second)},
                  {"snap_length", std::to_string(request.sampler.snap_length)},
                  {"by_flow", request.sampler.is_by_flow ? "1" : "0"},
                  {"drops_only", request.sampler.is_drops_only ? "1" : "0"}};
  if (request.sampler.prefix) query["prefix"] = to_string(*request.sampler.prefix);
  if (!request.server.empty()) query["server"] = request.server;
  if (request.is_for_customer) query["for_customer"] = "1";
  FilterSamples result{node.name};
  AdminClient(node, secrets)
      .stream_reply({.path = "/v1/filter/samples", .query = query, .timeout = duration + std::chrono::seconds(2)},
                    [&](std::string_view part) { ByteWriter(result.encoded).write_raw(to_byte_view(part)); });
  result.samples = filter::decode_samples(result.encoded);
  return result;
}

/// The packets of one client address to one port with one verdict.
struct TraceRow {
  std::string protocol;
  std::string client;
  std::string server;
  std::string verdict;

  auto operator<=>(const TraceRow&) const = default;
};

struct TraceTotals {
  filter::NamedVerdict verdict;
  uint64_t packet_count = 0;
  std::set<std::string> filter_names;
};

}  // namespace

SiteSamples fetch_site_samples(const ClusterConfig& cluster, const Secrets& secrets, const SampleRequest& request) {
  std::vector<std::pair<std::string, std::future<FilterSamples>>> replies;
  SiteSamples site;
  for (const NodeConfig& node : cluster.nodes) {
    if (node.role != Role::kFilter) continue;
    if (!request.filter_names.empty() && std::ranges::count(request.filter_names, node.name) == 0) {
      site.omitted_filter_names.push_back(node.name);
      continue;
    }
    replies.emplace_back(node.name,
                         std::async(std::launch::async, [&] { return fetch_samples(node, secrets, request); }));
  }
  for (auto& [name, reply] : replies) {
    try {
      site.filters.push_back(reply.get());
    } catch (const Error& error) {
      const auto* refusal = dynamic_cast<const HttpError*>(&error);
      if (!request.server.empty() && refusal != nullptr && refusal->get_status() == kHttpBadRequest) throw;
      site.missing_filter_names.push_back(name);
      site.failures.emplace_back(error.what());
    }
  }
  return site;
}

std::string format_verdict(const filter::NamedVerdict& verdict) {
  std::string text =
      fmt::format("{} {}", verdict.is_observed ? "would drop" : to_string(verdict.disposition), verdict.reason);
  if (!verdict.rule.empty()) text += fmt::format(" (rule {})", verdict.rule);
  return text;
}

nlohmann::ordered_json describe_verdict(const filter::NamedVerdict& verdict) {
  const auto* text = std::ranges::find(filter::kReasons, verdict.reason, &filter::ReasonText::name);
  const bool is_dropped = verdict.disposition == filter::Disposition::kDrop && verdict.reason != "challenge_answer";
  return {{"verdict", format_verdict(verdict)},
          {"is_refusal", verdict.is_observed || is_dropped},
          {"is_observed", verdict.is_observed},
          {"reason", verdict.reason},
          {"rule", verdict.rule},
          {"description", text == filter::kReasons.end() ? "this build does not know the reason" : text->description}};
}

nlohmann::ordered_json build_trace_rows(const SiteSamples& site,
                                        const std::function<bool(const Packet&)>& is_selected) {
  std::map<TraceRow, TraceTotals> rows;
  for (const FilterSamples& filter : site.filters) {
    for (const filter::Sample& sample : filter.samples) {
      Packet packet{};
      const ParseResult result = parse_frame(sample.frame, packet, Truncation::kAllow);
      if (result != ParseResult::kOk && result != ParseResult::kMalformedTransport) continue;
      const bool has_ports = result == ParseResult::kOk && packet.has_ports();
      if (!has_ports) packet.source_port = packet.destination_port = 0;
      if (!is_selected(packet)) continue;
      TraceTotals& totals = rows[{
          rules::format_protocol({packet.protocol, packet.protocol}), to_string(packet.source),
          has_ports ? to_string(Endpoint{packet.destination, packet.destination_port}) : to_string(packet.destination),
          format_verdict(sample.verdict)}];
      totals.verdict = sample.verdict;
      totals.packet_count += sample.period;
      totals.filter_names.insert(filter.filter_name);
    }
  }
  auto descriptions = nlohmann::ordered_json::array();
  for (const auto& [row, totals] : rows) {
    nlohmann::ordered_json description{{"protocol", row.protocol}, {"client", row.client}, {"server", row.server}};
    description.update(describe_verdict(totals.verdict));
    description.update({{"packets", totals.packet_count}, {"filters", totals.filter_names}});
    descriptions.push_back(std::move(description));
  }
  return descriptions;
}

}  // namespace seawall
