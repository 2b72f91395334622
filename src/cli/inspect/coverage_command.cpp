#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/common/text_table.h"
#include "cli/inspect/sample_client.h"
#include "cli/rules/rules_client.h"
#include "filter/sampling/coverage.h"
#include "node/admin/filter_endpoints.h"

namespace seawall {
namespace {

constexpr size_t kServiceCountMax = 10;
constexpr Duration kDurationMin = filter::CoverageReport::kRunningDurationMin + std::chrono::seconds(1);

nlohmann::ordered_json list_largest_services(const std::map<std::string, uint64_t>& flow_counts) {
  std::vector<std::pair<std::string, uint64_t>> services(flow_counts.begin(), flow_counts.end());
  std::ranges::stable_sort(services, std::greater<>(), [](const auto& service) { return service.second; });
  services.resize(std::min(services.size(), kServiceCountMax));
  nlohmann::ordered_json result = nlohmann::ordered_json::array();
  for (const auto& [service, count] : services) result.push_back({{"service", service}, {"flows", count}});
  return result;
}

nlohmann::ordered_json build_report(const filter::CoverageReport& coverage, const SiteSamples& site,
                                    const SampleRequest& request) {
  const std::optional<Prefix>& selection = request.sampler.prefix;
  nlohmann::ordered_json prefixes = nlohmann::ordered_json::array();
  const bool has_all_filters = site.missing_filter_names.empty() && site.omitted_filter_names.empty();
  bool is_safe = true;
  for (const auto& [prefix, flows] : coverage.get_prefixes()) {
    // Only a complete sample shows that a prefix has no flows.
    const bool is_selected = selection ? rules::contains_prefix(*selection, prefix) : request.server.empty();
    const bool may_have_flows = is_selected && (flows.mode == rules::Mode::kBypass ||
                                                (flows.period > 1 && flows.mode == rules::Mode::kObserve));
    if (flows.sampled_flow_count == 0 && !may_have_flows) continue;
    const bool is_prefix_safe = has_all_filters && flows.is_safe_to_enforce();
    is_safe = is_safe && is_prefix_safe;
    prefixes.push_back({{"prefix", to_string(prefix)},
                        {"mode", format_enum(flows.mode, rules::kModeNames)},
                        {"safe", is_prefix_safe},
                        {"conclusive", is_prefix_safe || flows.has_problem()},
                        {"sampled_flows", flows.sampled_flow_count},
                        {"covered_flows", flows.covered_flow_count},
                        {"uncovered_flows", flows.uncovered_flow_count},
                        {"uncovered_services", list_largest_services(flows.uncovered_services)},
                        {"unlisted_services", list_largest_services(flows.unlisted_services)},
                        {"full_servers", list_largest_services(flows.full_servers)}});
  }
  return {{"safe", is_safe && !prefixes.empty()},
          {"missing_filters", site.missing_filter_names},
          {"prefixes_without_flows", coverage.get_prefixes().size() - prefixes.size()},
          {"prefixes", prefixes}};
}

void print_services(const nlohmann::ordered_json& prefix, const char* key, std::string_view heading) {
  if (prefix[key].empty()) return;
  fmt::print("\n{}: {}\n", prefix["prefix"].get<std::string>(), heading);
  for (const auto& service : prefix[key]) {
    fmt::print("  {:>8} flows  {}\n", service["flows"].get<uint64_t>(), service["service"].get<std::string>());
  }
}

void print_report(const nlohmann::ordered_json& report) {
  std::vector<TextRow> rows{{"PREFIX", "MODE", "COVERED", "UNCOVERED", "SAMPLED", "SAFE TO ENFORCE"}};
  for (const auto& prefix : report["prefixes"]) {
    const char* answer = prefix["safe"].get<bool>() ? "yes" : "no";
    rows.push_back({prefix["prefix"], prefix["mode"], prefix["covered_flows"].dump(), prefix["uncovered_flows"].dump(),
                    prefix["sampled_flows"].dump(), prefix["conclusive"].get<bool>() ? answer : "unknown"});
  }
  fmt::print("{}", format_text_table(rows));
  if (const size_t count = report["prefixes_without_flows"]; count > 0) {
    fmt::print("No running flow was sampled in {} other prefixes, so nothing is known about them.\n", count);
  }
  for (const auto& prefix : report["prefixes"]) {
    print_services(prefix, "uncovered_services",
                   "running flows without a session. Wait for adoption, check the mirror and the service's "
                   "max_sessions, or deny them if hostile.");
    print_services(prefix, "unlisted_services",
                   "sessions at closed ports. List these services, or no player can join.");
    print_services(prefix, "full_servers",
                   "servers above their weak quota. Raise max_weak_sessions, or new players get no session.");
  }
}

void run_coverage(const CommonOptions& common, const SampleRequest& request) {
  if (request.duration < kDurationMin) {
    throw CLI::ValidationError("--duration", fmt::format("at least {} is needed to tell running flows from others",
                                                         format_duration(kDurationMin)));
  }
  require_complete_config(common.load_config(), common.load_secrets());
  const rules::RuleSet rules(RulesClient(common).fetch_running_spec());
  const SiteSamples site = collect_samples(common, request);
  filter::CoverageReport coverage(rules);
  for (const FilterSamples& filter : site.filters) coverage.add_samples(filter.samples);
  const nlohmann::ordered_json report = build_report(coverage, site, request);
  if (common.print_json) {
    fmt::print("{}\n", report.dump(2));
  } else {
    print_report(report);
  }
  std::fflush(stdout);
  if (report["prefixes"].empty()) throw Error("no running flow was sampled; route traffic through the filters first");
  if (!site.missing_filter_names.empty())
    throw Error("coverage is unknown while a filter is missing; restore it first");
  if (std::ranges::any_of(coverage.get_prefixes(), [](const auto& entry) { return entry.second.has_problem(); })) {
    throw Error("enforcing is not safe yet; resolve the listed services and repeat");
  }
  if (!site.omitted_filter_names.empty()) {
    throw Error("coverage is unknown without the flows of {}; repeat without --filter",
                fmt::join(site.omitted_filter_names, ", "));
  }
  for (const auto& prefix : report["prefixes"]) {
    if (prefix["mode"] != format_enum(rules::Mode::kBypass, rules::kModeNames)) continue;
    throw Error("coverage is unknown for {}, whose mode is bypass; observe it first, or select others with --address",
                prefix["prefix"].get<std::string>());
  }
  if (!report["safe"].get<bool>()) {
    throw Error(
        "too few flows were sampled to tell; repeat with --address for each unknown prefix, or for parts of it");
  }
}

}  // namespace

void add_coverage_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("coverage", "Check whether enforcing would keep the running flows");
  const auto request = std::make_shared<SampleRequest>(
      SampleRequest{.sampler = {.samples_per_second = kSamplesPerSecondMax, .is_by_flow = true},
                    .duration = std::chrono::seconds(12)});
  add_sample_options(command, *request);
  command.callback([common = add_common_options(command, true), request] { run_coverage(*common, *request); });
}

}  // namespace seawall
