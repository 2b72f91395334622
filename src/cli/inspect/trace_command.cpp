#include <map>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/common/text_table.h"
#include "cli/inspect/sample_client.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;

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
    const auto is_from_client = [&](const Packet& packet) { return request->sampler.prefix->contains(packet.source); };
    const nlohmann::ordered_json report{{"missing_filters", site.missing_filter_names},
                                        {"rows", build_trace_rows(site, is_from_client)}};
    common->print_json ? fmt::print("{}\n", report.dump(2)) : print_report(report);
  });
}

}  // namespace seawall
