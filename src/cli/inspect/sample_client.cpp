#include "cli/inspect/sample_client.h"

#include <optional>

#include "cli/common/progress.h"
#include "node/admin/filter_endpoints.h"
#include "rules/changes/server_edit.h"
#include "rules/lookup/server_selection.h"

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

}  // namespace

void add_sample_options(CLI::App& command, SampleRequest& request, const std::string& address_option) {
  const std::string duration_help = fmt::format("How long to sample (default: {})", format_duration(request.duration));
  add_parsed_option(command, "--duration", duration_help, [&request](const std::string& text) {
    request.duration = parse_duration(text);
    if (request.duration < 100ms || request.duration > kSamplingDurationMax) {
      throw Error("{} is not between 100ms and {}", quote_value(text), format_duration(kSamplingDurationMax));
    }
  })->type_name("DURATION");
  const auto parse_target = [&request, takes_server = address_option != "--client"](const std::string& text) {
    if (takes_server && (rules::is_server_name(text) || rules::try_parse_endpoint(text))) {
      request.server = text;
    } else {
      request.sampler.prefix = parse_prefix(text);
    }
  };
  add_parsed_option(command, address_option,
                    "Only packets from or to this address or prefix, or to this ADDRESS:PORT or named server",
                    parse_target)
      ->type_name("ADDRESS");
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
  SiteSamples site = fetch_site_samples(cluster, secrets, request);
  for (size_t index = 0; index < site.failures.size(); ++index) {
    print_progress(
        fmt::format("{} is missing from the sample: {}", site.missing_filter_names[index], site.failures[index]),
        stderr);
  }
  if (site.filters.empty()) throw Error("no filter returned samples; check them with `seawall status`");
  return site;
}

}  // namespace seawall
