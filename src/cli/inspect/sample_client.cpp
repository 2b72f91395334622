#include "cli/inspect/sample_client.h"

#include <future>
#include <optional>

#include "cli/common/progress.h"
#include "io/http/admin_client.h"
#include "node/admin/filter_endpoints.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;

/// Makes an Error of `parse` a usage error of the option `name`.
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, const std::string& help,
                               const std::function<void(const std::string&)>& parse) {
  return command.add_option_function<std::string>(
      name,
      [name, parse](const std::string& text) {
        try {
          parse(text);
        } catch (const Error& error) {
          throw CLI::ValidationError(name, error.what());
        }
      },
      help);
}

FilterSamples fetch_samples(const NodeConfig& node, const Secrets& secrets, const SampleRequest& request) {
  const auto duration = std::chrono::ceil<std::chrono::milliseconds>(request.duration);
  HttpQuery query{{"duration_ms", std::to_string(duration.count())},
                  {"bytes_max", std::to_string(request.bytes_max)},
                  {"rate", std::to_string(request.sampler.samples_per_second)},
                  {"snap_length", std::to_string(request.sampler.snap_length)},
                  {"by_flow", request.sampler.is_by_flow ? "1" : "0"},
                  {"drops_only", request.sampler.is_drops_only ? "1" : "0"}};
  if (request.sampler.prefix) query["prefix"] = to_string(*request.sampler.prefix);
  FilterSamples result{node.name};
  AdminClient(node, secrets)
      .stream_reply({.path = "/v1/filter/samples", .query = query, .timeout = duration + 2s},
                    [&](std::string_view part) { ByteWriter(result.encoded).write_raw(to_byte_view(part)); });
  result.samples = filter::decode_samples(result.encoded);
  return result;
}

}  // namespace

void add_sample_options(CLI::App& command, SampleRequest& request, const std::string& address_option) {
  const std::string duration_help = fmt::format("How long to sample (default: {})", format_duration(request.duration));
  add_parsed_option(command, "--duration", duration_help, [&request](const std::string& text) {
    request.duration = parse_duration(text);
    if (request.duration < 100ms || request.duration > kSamplingDurationMax) {
      throw Error("{} is not between 100ms and {}", quote_value(text), format_duration(kSamplingDurationMax));
    }
  })->type_name("DURATION");
  add_parsed_option(command, address_option, "Only packets from or to this address or prefix",
                    [&request](const std::string& text) { request.sampler.prefix = parse_prefix(text); })
      ->type_name("PREFIX");
  command.add_option("--filter", request.filter_names, "Only this filter; repeats")
      ->allow_extra_args(false)
      ->type_name("NAME");
}

SiteSamples collect_samples(const CommonOptions& common, const SampleRequest& request) {
  const ClusterConfig cluster = common.load_config();
  const Secrets secrets = common.load_secrets();
  for (const std::string& name : request.filter_names) {
    if (cluster.get_node(name).role != Role::kFilter) throw Error("{} is a tracker; --filter needs a filter", name);
  }
  std::optional<ProgressDisplay> progress;
  if (request.duration >= 1s) progress.emplace("sampling for up to " + format_duration(request.duration));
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
      print_progress(fmt::format("{} is missing from the sample: {}", name, error.what()), stderr);
      site.missing_filter_names.push_back(name);
    }
  }
  if (site.filters.empty()) throw Error("no filter returned samples; check them with `seawall status`");
  return site;
}

std::string format_verdict(const filter::NamedVerdict& verdict) {
  std::string text =
      fmt::format("{} {}", verdict.is_observed ? "would drop" : to_string(verdict.disposition), verdict.reason);
  if (!verdict.rule.empty()) text += fmt::format(" (rule {})", verdict.rule);
  return text;
}

}  // namespace seawall
