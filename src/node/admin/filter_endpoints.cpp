#include "node/admin/filter_endpoints.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "io/clock.h"
#include "packet/parser.h"
#include "rules/lookup/server_selection.h"

namespace seawall {
namespace {

uint32_t get_bounded_parameter(const HttpRequest& request, const char* name, uint32_t default_value, uint64_t maximum) {
  const auto text = request.find_parameter(name);
  return text ? static_cast<uint32_t>(parse_unsigned(*text, 1, maximum, name)) : default_value;
}

filter::SamplerOptions parse_sampler_options(const HttpRequest& request, const rules::RuleSet* rules) {
  filter::SamplerOptions options;
  request.refuse_unknown_parameters(
      {"rate", "snap_length", "by_flow", "drops_only", "prefix", "server", "duration_ms", "bytes_max", "for_customer"});
  options.samples_per_second = get_bounded_parameter(request, "rate", options.samples_per_second, kSamplesPerSecondMax);
  options.snap_length = get_bounded_parameter(request, "snap_length", options.snap_length, kSnapLengthMax);
  options.is_by_flow = request.get_integer("by_flow", 0) != 0;
  options.is_drops_only = request.get_integer("drops_only", 0) != 0;
  if (const auto prefix = request.find_parameter("prefix")) options.prefix = parse_prefix(*prefix);
  const std::optional<std::string> server = request.find_parameter("server");
  if (!server) return options;
  if (options.prefix) throw Error("the parameters prefix and server exclude each other; give one");
  if (rules != nullptr && rules::is_server_name(*server)) {
    options.services = rules::select_named_servers(rules->get_spec(), *server);
  } else {
    const Endpoint endpoint = parse_endpoint(*server);
    options.services = {{{endpoint.address, std::nullopt, endpoint.port, endpoint.port}}};
  }
  return options;
}

void stream_samples(AdminApi& api, filter::SamplerRegistry& samplers, const HttpRequest& request,
                    HttpResponse& response) {
  const std::chrono::milliseconds duration(
      get_bounded_parameter(request, "duration_ms", 1000, std::chrono::milliseconds(kSamplingDurationMax).count()));
  const uint64_t size_max = request.get_integer("bytes_max", UINT64_MAX);
  const Instant start = read_clock();
  const filter::SamplerOptions options = parse_sampler_options(request, api.get_context().get_rules().get());
  const auto sampler = std::make_shared<filter::Sampler>(options, start);
  // Tenants can start traces, so those get at most half of the samplers.
  static std::atomic<size_t> customer_sampler_count = 0;
  const size_t added_count = request.get_integer("for_customer", 0) != 0 ? 1 : 0;
  const absl::Cleanup release_count = [added_count] { customer_sampler_count -= added_count; };
  const bool is_over_share = (customer_sampler_count += added_count) > filter::SamplerRegistry::kSamplerCountMax / 2;
  if ((added_count > 0 && is_over_share) || !samplers.attach_sampler(sampler)) {
    throw HttpError(kHttpUnavailable,
                    fmt::format("{} samplers are running; wait for a top, capture or coverage command to end",
                                filter::SamplerRegistry::kSamplerCountMax));
  }
  const absl::Cleanup detach = [&] { samplers.detach_sampler(sampler); };
  const Health health = api.get_context().get_health(read_clock());
  response.begin_stream("application/octet-stream");
  for (uint64_t size = 0; size < size_max && read_clock() < start + duration;) {
    std::this_thread::sleep_for(std::min<Duration>(filter::Sampler::kInterval, start + duration - read_clock()));
    // Routers move the flows of a filter that withdraws, so that none would seem to keep running.
    if (api.is_stopping() || (options.is_by_flow && api.get_context().get_health(read_clock()) == Health::kDown &&
                              health != Health::kDown)) {
      throw Error("the filter has gone out of service");
    }
    const ByteView samples = sampler->take_samples();
    response.write(to_string_view(samples));  // Also without samples, to notice a disconnected client.
    size += samples.size();
  }
}

/// Classifies with budgets and caches of its own, so that it neither spends nor depends on those of the workers.
nlohmann::json explain_frames(WorkerContext& node, const nlohmann::json& frames) {
  if (!frames.is_array() || frames.size() > kExplainedFrameCountMax) {
    throw Error("frames must be an array of at most {} Base64 strings", kExplainedFrameCountMax);
  }
  filter::SharedState state(node.get_table(), node.get_address_index(), {.flow_cache_line_count = 64});
  const auto filter = std::make_unique<filter::Filter>(state);
  const std::shared_ptr<const rules::RuleSet> rules = node.get_rules();
  filter::BatchContext context{.rules = rules.get(), .observer_mode = {}, .local_bypass = node.is_bypassed()};
  nlohmann::json explanations = nlohmann::json::array();
  for (const nlohmann::json& text : frames) {
    std::string frame;
    if (!absl::Base64Unescape(text.get<std::string>(), &frame)) {
      throw Error("frames[{}] is not Base64", explanations.size());
    }
    context.now += std::chrono::minutes(1);  // Every budget refills, and every provisional entry expires.
    explanations.push_back(explain_frame(to_byte_view(frame), *filter, context, node.get_table()));
  }
  return {{"rule_version", rules ? rules->get_version() : 0}, {"packets", std::move(explanations)}};
}

}  // namespace

Bytes encapsulate_frame(ByteView frame) {
  Bytes datagram(kVxlanHeaderSize + frame.size());
  datagram[0] = kVxlanValidFlag;
  std::ranges::copy(frame, datagram.data() + kVxlanHeaderSize);
  return datagram;
}

nlohmann::json explain_frame(ByteView frame, filter::Filter& filter, const filter::BatchContext& context,
                             const SessionTable& table) {
  const Bytes datagram = encapsulate_frame(frame);
  filter::BatchContext frame_context = context;
  frame_context.holds_fragments = false;
  const filter::Verdict verdict = filter.classify_batch(std::array{ByteView(datagram)}, frame_context)[0];
  const filter::NamedVerdict named = filter::name_verdict(verdict, context.rules, frame);
  nlohmann::json explanation{{"verdict", to_string(named.disposition)},
                             {"reason", named.reason},
                             {"description", get_text(verdict.reason).description},
                             {"observed", named.is_observed},
                             {"rule", nullptr},
                             {"session", nullptr}};
  if (!named.rule.empty()) explanation["rule"] = named.rule;
  if (Packet packet{}; parse_frame(frame, packet) == ParseResult::kOk && packet.has_ports()) {
    if (const auto session = table.find(filter::make_inbound_key(packet))) {
      explanation["session"] = session->entry.value.proof == ProofLevel::kStrong ? "strong" : "weak";
    }
  }
  return explanation;
}

void add_filter_endpoints(AdminApi& api, filter::SamplerRegistry& samplers) {
  api.add_route(
      "GET", "/v1/filter/samples", Scope::kPacketsRead,
      [&](const HttpRequest& request, HttpResponse& response) { stream_samples(api, samplers, request, response); });
  api.add_route("POST", "/v1/filter/explain", Scope::kPacketsRead,
                [&](const HttpRequest& request, HttpResponse& response) {
                  response.send_json(explain_frames(api.get_context(), request.parse_json().at("frames")));
                });
}

}  // namespace seawall
