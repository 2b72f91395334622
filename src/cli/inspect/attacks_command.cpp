#include <fmt/format.h>

#include "attacks/event_log.h"
#include "cli/commands.h"
#include "cli/common/command.h"
#include "cli/common/progress.h"
#include "cli/common/text_table.h"
#include "node/attacks/attack_client.h"
#include "rules/changes/server_edit.h"
#include "rules/lookup/server_selection.h"

namespace seawall {
namespace {

using attacks::format_quantity;
using nlohmann::json;

struct AttacksOptions {
  AttackQuery query{.count_max = 20};
  std::string address;
};

std::string format_share(double part, double whole) {
  return fmt::format("{:.1f}%", 100 * part / std::max(whole, 1.0));
}

std::string format_elapsed_time(const json& attack) {
  const int64_t seconds = attack.at("duration_seconds");
  return fmt::format("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
}

std::string format_top_row(const json& attack, const char* key) {
  const json& rows = attack.at(key);
  if (rows.empty() || rows[0].at("share") < 0.01) return "-";
  return fmt::format("{} ({:.0f}%)", rows[0].at("name").get<std::string>(), 100 * rows[0].at("share").get<double>());
}

std::string format_list(const json& attacks) {
  if (attacks.empty()) return "No attack is recorded.\n";
  std::vector<TextRow> rows{
      {"ID", "STATE", "DURATION", "TARGET", "VECTOR", "PEAK PPS", "PEAK BIT/S", "STOPPED", "TOP SOURCE", "SERVER"}};
  for (const json& attack : attacks) {
    const char* state = attack.at("is_active") ? "active" : "ended";
    rows.push_back({attack.at("id"), attack.at("is_bypassed") ? "not measured" : state, format_elapsed_time(attack),
                    attack.at("target"), format_top_row(attack, "vectors"),
                    format_quantity(attack.at("peak_packets_per_second")),
                    format_quantity(attack.at("peak_bits_per_second")),
                    format_share(attack.at("stopped_packets"), attack.at("packets")),
                    format_top_row(attack, attack.at("blocked_sources").empty() ? "top_sources" : "blocked_sources"),
                    attack.at("server_name")});
  }
  return format_text_table(rows) +
         "\nAn id starts with the date and time in UTC. `seawall attacks ID` shows details.\n";
}

std::string format_sessions(const json& joins) {
  const double total_count = joins.at("new_sessions");
  if (!joins.contains("strong_sessions")) return format_quantity(total_count) + " sessions of unrecorded proof";
  const double strong_count = joins.at("strong_sessions");
  return fmt::format("{} new sessions with strong proof, {} with weak proof (which a flood can forge)",
                     format_quantity(strong_count), format_quantity(total_count - strong_count));
}

std::string format_details(const json& attack) {
  const auto get_text = [&](const char* key) { return attack.at(key).get<std::string>(); };
  const auto format_figure = [&](const char* path) { return format_quantity(attack.at(json::json_pointer(path))); };
  const std::string text = format_text_table({
      {"Target", get_text("target") + "  " + get_text("server_name")},
      {"Time", fmt::format("{} to {} ({})", get_text("start"), attack.at("is_active") ? "now" : get_text("end"),
                           format_elapsed_time(attack))},
      {"Peak", fmt::format("{} packets/s, {} bit/s", format_figure("/peak_packets_per_second"),
                           format_figure("/peak_bits_per_second"))},
      {"Packets", fmt::format("{} stopped, {} forwarded ({} of them only because of observe mode)",
                              format_figure("/stopped_packets"), format_figure("/forwarded_packets"),
                              format_figure("/observed_packets"))},
      {"Joins", fmt::format("{}; {} first packets passed ({} with priority), {} refused",
                            format_sessions(attack.at("joins")), format_figure("/joins/admitted_flows"),
                            format_figure("/joins/priority_flows"), format_figure("/joins/refused_flows"))},
  });
  std::vector<TextRow> rows;
  for (const auto& [key, heading] : {std::pair{"vectors", "VECTOR"},
                                     {"top_sources", "SOURCE"},
                                     {"blocked_sources", "BLOCKED SOURCE"},
                                     {"top_destinations", "DESTINATION"},
                                     {"stop_reasons", "REASON TO STOP"}}) {
    if (std::string_view(key) == "blocked_sources" && attack.at(key).empty()) continue;
    rows.push_back({""});
    rows.push_back({heading, "PACKETS", "SHARE"});
    if (attack.at(key).empty()) rows.push_back({"none stands out"});
    for (const json& row : attack.at(key)) {
      rows.push_back(
          {row.at("name"), format_quantity(row.at("packets")), format_share(row.at("packets"), attack.at("packets"))});
    }
  }
  return text + format_text_table(rows);
}

void run_attacks(const CommonOptions& common, AttacksOptions options) {
  AttackQuery& query = options.query;
  if (rules::is_server_name(options.address)) {
    query.server_name = options.address;
  } else if (const std::optional<Endpoint> endpoint = rules::try_parse_endpoint(options.address)) {
    query.search = AttackSearch(to_string(*endpoint));
  } else if (!options.address.empty()) {
    query.address = parse_prefix(options.address);
  }
  const auto events = run_with_progress("asking the trackers", [&] {
    const ClusterConfig cluster = common.load_config();
    return fetch_attacks(cluster, common.load_secrets(), query, std::chrono::seconds(2));
  });
  if (!events) throw Error("no voting tracker returned its attacks; check them with `seawall status`");
  if (!query.id.empty() && events->empty()) {
    throw Error("no attack has the id {}; list them with `seawall attacks`", quote_value(query.id));
  }
  const json attacks = attacks::describe_events(*events);
  if (common.print_json) return fmt::print("{}\n", json{{"attacks", attacks}}.dump(2));
  fmt::print("{}", query.id.empty() ? format_list(attacks) : format_details(attacks[0]));
}

}  // namespace

void add_attacks_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("attacks", "List current and past attacks, or show one in detail");
  const auto options = std::make_shared<AttacksOptions>();
  command.add_option("ID", options->query.id, "Show this attack's vectors, sources, drops and joins");
  command.add_flag("--active", options->query.is_active_only, "Only attacks in progress");
  command
      .add_option("--address", options->address, "Only attacks on this address, prefix, ADDRESS:PORT or named server")
      ->type_name("TARGET");
  command.add_option("--limit", options->query.count_max, "The number of attacks to list")
      ->check(CLI::Range(size_t{1}, attacks::EventLog::kEventCountMax))
      ->capture_default_str();
  command.callback([common = add_common_options(command, true), options] { run_attacks(*common, *options); });
}

}  // namespace seawall
