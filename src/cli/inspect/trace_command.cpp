#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/commands.h"
#include "cli/common/text_table.h"
#include "cli/inspect/sample_client.h"
#include "packet/parser.h"
#include "rules/formats/syntax.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;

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

std::string_view describe_reason(std::string_view name) {
  const auto* text = std::ranges::find(filter::kReasons, name, &filter::ReasonText::name);
  return text == filter::kReasons.end() ? "this build does not know the reason" : text->description;
}

bool is_refusal(const filter::NamedVerdict& verdict) {
  return verdict.is_observed ||
         (verdict.disposition == filter::Disposition::kDrop && verdict.reason != "challenge_answer");
}

nlohmann::ordered_json build_report(const SiteSamples& site, const Prefix& client) {
  std::map<TraceRow, TraceTotals> rows;
  for (const FilterSamples& filter : site.filters) {
    for (const filter::Sample& sample : filter.samples) {
      Packet packet{};
      const ParseResult result = parse_frame(sample.frame, packet, Truncation::kAllow);
      if ((result != ParseResult::kOk && result != ParseResult::kMalformedTransport) || !client.contains(packet.source))
        continue;
      const bool has_ports = result == ParseResult::kOk && packet.has_ports();
      TraceTotals& totals = rows[{
          rules::format_protocol({packet.protocol, packet.protocol}), to_string(packet.source),
          has_ports ? to_string(Endpoint{packet.destination, packet.destination_port}) : to_string(packet.destination),
          format_verdict(sample.verdict)}];
      totals.verdict = sample.verdict;
      totals.packet_count += sample.period;
      totals.filter_names.insert(filter.filter_name);
    }
  }
  nlohmann::ordered_json report{{"missing_filters", site.missing_filter_names}, {"rows", nlohmann::json::array()}};
  for (const auto& [row, totals] : rows) {
    report["rows"].push_back({{"protocol", row.protocol},
                              {"client", row.client},
                              {"server", row.server},
                              {"verdict", row.verdict},
                              {"is_refusal", is_refusal(totals.verdict)},
                              {"reason", totals.verdict.reason},
                              {"rule", totals.verdict.rule},
                              {"description", describe_reason(totals.verdict.reason)},
                              {"packets", totals.packet_count},
                              {"filters", totals.filter_names}});
  }
  return report;
}

void print_report(const nlohmann::ordered_json& report) {
  if (report["rows"].empty()) {
    fmt::print(
        "No packet of that client reached a filter. Let it try again during the trace, and check its public "
        "address.\n");
    return;
  }
  std::vector<TextRow> table{{"PROTOCOL", "CLIENT", "SERVER", "PACKETS", "VERDICT"}};
  std::map<std::string, std::string> refusals;
  for (const auto& row : report["rows"]) {
    table.push_back({row["protocol"], row["client"], row["server"], row["packets"].dump(), row["verdict"]});
    if (row["is_refusal"]) refusals[row["verdict"]] = row["description"];
  }
  fmt::print("{}\n{}", format_text_table(table), refusals.empty() ? "No packet was refused.\n" : "");
  for (const auto& [verdict, description] : refusals) fmt::print("{}: {}\n", verdict, description);
}

}  // namespace

void add_trace_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("trace", "Follow one client's packets, and name the rule or budget that refuses them");
  const auto request = std::make_shared<SampleRequest>(SampleRequest{.duration = 10s, .bytes_max = uint64_t{16} << 20});
  add_sample_options(command, *request, "--client");
  command.get_option("--client")->required()->description("The client's address, or a prefix");
  command.callback([common = add_common_options(command, true), request] {
    const SiteSamples site = collect_samples(*common, *request);
    const nlohmann::ordered_json report = build_report(site, request->sampler.prefix.value());
    common->print_json ? fmt::print("{}\n", report.dump(2)) : print_report(report);
  });
}

}  // namespace seawall
