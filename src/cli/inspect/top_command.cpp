#include <unistd.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "attacks/event.h"
#include "attacks/service_key.h"
#include "cli/commands.h"
#include "cli/common/progress.h"
#include "cli/common/text_table.h"
#include "cli/inspect/sample_client.h"
#include "cli/rules/rules_client.h"
#include "packet/parser.h"
#include "rules/formats/syntax.h"
#include "rules/lookup/source_limits.h"

namespace seawall {
namespace {

struct TopOptions {
  SampleRequest request{.sampler = {.samples_per_second = 4000}, .duration = std::chrono::milliseconds(750)};
  size_t row_count_max = 10;
  bool is_watching = false;
};

/// Estimated rates per second.
struct Rates {
  double packets = 0;
  double bits = 0;
  double dropped_packets = 0;  ///< Challenged packets included.

  void add_sample(const filter::Sample& sample, double seconds) {
    const double rate = sample.period / seconds;
    packets += rate;
    bits += rate * sample.frame_length * 8;
    if (sample.verdict.disposition != filter::Disposition::kForward) dropped_packets += rate;
  }

  nlohmann::ordered_json to_json(const std::string& name) const {
    return {{"name", name},
            {"packets_per_second", std::llround(packets)},
            {"bits_per_second", std::llround(bits)},
            {"dropped_per_second", std::llround(dropped_packets)}};
  }
};

using Ranking = std::map<std::string, Rates>;

constexpr std::array<std::pair<const char*, const char*>, 6> kRankingNames{{{"destinations", "DESTINATION"},
                                                                            {"services", "SERVICE"},
                                                                            {"sources", "SOURCE"},
                                                                            {"source_ports", "SOURCE PORT"},
                                                                            {"lengths", "IP LENGTH"},
                                                                            {"verdicts", "VERDICT"}}};

/// Returns null if no node has a rule set, as when only a bypassed filter runs.
std::unique_ptr<rules::RuleSet> fetch_rules(const CommonOptions& common) {
  try {
    return std::make_unique<rules::RuleSet>(RulesClient(common).fetch_running_spec());
  } catch (const Error& error) {
    print_progress(fmt::format("the services are unknown: {}", error.what()), stderr);
    return nullptr;
  }
}

std::string name_service(const rules::RuleSet* rules, const Packet& packet) {
  if (rules == nullptr) return "unknown";
  const attacks::ServiceKey key = attacks::find_service_key(*rules, packet);
  const std::string server_name = find_server_owner(rules->get_spec(), key).server_name;
  return format_service_key(key) + (server_name.empty() ? "" : " (" + server_name + ")");
}

/// Returns the sample's row in each ranking of kRankingNames.
std::array<std::string, kRankingNames.size()> get_row_names(const filter::Sample& sample, const rules::RuleSet* rules) {
  Packet packet{};
  if (parse_frame(sample.frame, packet, Truncation::kAllow) != ParseResult::kOk) {
    return {"unparsed", "unparsed", "unparsed", "unparsed", "unparsed", format_verdict(sample.verdict)};
  }
  std::string port = rules::format_protocol({packet.protocol, packet.protocol});
  if (packet.has_ports()) port += fmt::format("/{}", packet.source_port);
  if (packet.fragment == Fragment::kLater) port += " fragment";
  return {to_string(packet.destination),    name_service(rules, packet),   rules::format_source(packet.source), port,
          std::to_string(packet.ip_length), format_verdict(sample.verdict)};
}

nlohmann::ordered_json rank_rows(const Ranking& ranking, size_t row_count_max) {
  std::vector<std::pair<std::string, Rates>> rows(ranking.begin(), ranking.end());
  std::ranges::stable_sort(rows, std::greater<>(), [](const auto& row) { return row.second.packets; });
  rows.resize(std::min(rows.size(), row_count_max));
  nlohmann::ordered_json result = nlohmann::ordered_json::array();
  for (const auto& [name, rates] : rows) result.push_back(rates.to_json(name));
  return result;
}

nlohmann::ordered_json build_report(const SiteSamples& site, const rules::RuleSet* rules, const TopOptions& options) {
  const double seconds = std::chrono::duration<double>(options.request.duration).count();
  Rates total;
  size_t sample_count = 0;
  std::array<Ranking, kRankingNames.size()> rankings;
  for (const FilterSamples& filter : site.filters) {
    sample_count += filter.samples.size();
    for (const filter::Sample& sample : filter.samples) {
      total.add_sample(sample, seconds);
      const auto names = get_row_names(sample, rules);
      for (size_t index = 0; index < rankings.size(); ++index)
        rankings[index][names[index]].add_sample(sample, seconds);
    }
  }
  nlohmann::ordered_json report{{"sample_count", sample_count},
                                {"missing_filters", site.missing_filter_names},
                                {"total", total.to_json("total")}};
  for (size_t index = 0; index < rankings.size(); ++index) {
    report[kRankingNames[index].first] = rank_rows(rankings[index], options.row_count_max);
  }
  return report;
}

std::string format_report(const nlohmann::ordered_json& report) {
  const double total_rate = std::max(report["total"]["packets_per_second"].get<double>(), 1.0);
  const auto format_row = [&](const nlohmann::ordered_json& row) -> TextRow {
    return {row["name"], attacks::format_quantity(row["packets_per_second"]),
            fmt::format("{:.1f}%", 100 * row["packets_per_second"].get<double>() / total_rate),
            attacks::format_quantity(row["bits_per_second"]), attacks::format_quantity(row["dropped_per_second"])};
  };
  std::vector<TextRow> rows{{"", "PACKETS/S", "SHARE", "BIT/S", "DROPPED/S"}, format_row(report["total"])};
  for (const auto& [key, heading] : kRankingNames) {
    rows.push_back({""});
    rows.push_back({heading});
    for (const auto& row : report[key]) rows.push_back(format_row(row));
  }
  return fmt::format("{}\nEstimated from {} samples.\n", format_text_table(rows), report["sample_count"].get<size_t>());
}

void run_top(const CommonOptions& common, const TopOptions& options) {
  const bool clears_screen = options.is_watching && isatty(STDOUT_FILENO) != 0;
  const auto rules = fetch_rules(common);
  do {
    const nlohmann::ordered_json report = build_report(collect_samples(common, options.request), rules.get(), options);
    if (common.print_json) {
      fmt::print("{}\n", report.dump(options.is_watching ? -1 : 2));
    } else {
      fmt::print("{}{}", clears_screen ? "\x1b[H\x1b[2J" : "", format_report(report));
    }
    std::fflush(stdout);
  } while (options.is_watching);
}

}  // namespace

void add_top_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "top", "Rank inbound traffic by destination, service, source, source port, length and verdict");
  const auto options = std::make_shared<TopOptions>();
  add_sample_options(command, options->request);
  command.add_flag("--drops", options->request.sampler.is_drops_only,
                   "Only packets that are dropped or challenged, or would be");
  command.add_option("--rows", options->row_count_max, "Rows of each ranking")
      ->check(CLI::Range(1, 10'000))
      ->capture_default_str();
  command.add_flag("--watch", options->is_watching, "Repeat until interrupted");
  command.callback([common = add_common_options(command, true), options] { run_top(*common, *options); });
}

}  // namespace seawall
