// `seawall upstream` and `seawall divert`.
#include <fmt/format.h>

#include "attacks/event.h"
#include "cli/commands.h"
#include "cli/common/command.h"
#include "cli/common/progress.h"
#include "cli/common/text_table.h"
#include "cli/rules/rules_client.h"
#include "node/upstream/upstream_client.h"
#include "rules/changes/server_edit.h"
#include "rules/lookup/server_selection.h"

namespace seawall {
namespace {

using attacks::format_quantity;
using nlohmann::json;

std::string format_cause(const json& announcement) {
  if (announcement.at("is_manual")) return "command";
  const json& cause = announcement.at(announcement.at("block_name").is_string() ? "block_name" : "attack_id");
  return cause.is_string() ? cause.get<std::string>() : "an attack";
}

std::string format_announcements(const json& announcements, std::string_view active_state) {
  std::vector<TextRow> rows{{"ID", "KIND", "STATE", "END (UTC)", "CAUSE", "MATCH"}};
  for (const json& entry : announcements) {
    std::string text = entry.at("text");
    if (entry.contains("bits_per_second")) {
      const double rate = entry["bits_per_second"];
      text += rate == 0 ? ", discarded" : fmt::format(", limited to {} bit/s", format_quantity(rate));
    }
    if (entry.at("end_reason").is_string()) text += "; " + entry["end_reason"].get<std::string>();
    rows.push_back({entry.at("id"), entry.at("kind"), std::string(entry.at("is_active") ? active_state : "ended"),
                    entry.at("end"), format_cause(entry), text});
  }
  return format_text_table(rows);
}

std::string format_state(const json& state) {
  std::string text;
  for (const json& uplink : state.at("uplinks")) {
    text += fmt::format("Uplink {}: {} of {} bit/s{}\n", uplink.at("names").get<std::string>(),
                        format_quantity(uplink.at("bits_per_second")), format_quantity(uplink.at("capacity")),
                        uplink.at("is_saturated") ? ", saturated" : "");
  }
  text += fmt::format("BGP sessions from voters to routers: {}\n\n", state.at("bgp_session_count").get<size_t>());
  const json& listed = state.at("rule_diversions").at("first");
  if (!state.at("announcements").empty()) {
    text += format_announcements(state["announcements"], "active");
  } else if (listed.empty()) {
    text += "Nothing is announced.\n";
  }
  for (const json& entry : listed) {
    text += fmt::format("Diverted for {}: {}\n", entry.at("cause").get<std::string>(),
                        entry.at("destination").get<std::string>());
  }
  if (const size_t count = state["rule_diversions"].at("count"); count > listed.size())
    text += fmt::format("Rules divert {} more.\n", count - listed.size());
  if (state.contains("proposals")) {
    text += state["proposals"].empty()
                ? "\nNo further announcement follows from the active attacks.\n"
                : "\nFor the active attacks:\n" + format_announcements(state["proposals"], "proposed");
  }
  for (const json& obstacle : state.at("obstacles"))
    text += fmt::format("Not announced: {}\n", obstacle.get<std::string>());
  return text;
}

/// Returns one request for each address of the server that a diversion names. The other kinds need an address, because
/// they would also limit the server's neighbours.
std::vector<json> resolve_destination(const CommonOptions& common, json body) {
  const json::json_pointer path("/match/destination");
  const std::string text = body.value(path, "");
  if (body.value("kind", "") != "diversion") return std::vector<json>(1, body);
  if (const auto endpoint = rules::try_parse_endpoint(text)) body[path] = to_string(endpoint->address);
  if (!rules::is_server_name(text)) return std::vector<json>(1, body);
  const rules::Spec spec = RulesClient(common).fetch_running_spec();
  std::vector<json> bodies;
  for (const rules::Server* server : rules::get_named_servers(spec, text))
    bodies.emplace_back(body)[path] = to_string(server->address);
  return bodies;
}

void run_command(const CommonOptions& common, const std::string& name, const json& body) {
  const json reply = run_with_progress("asking the trackers", [&] {
    const ClusterConfig cluster = common.load_config();
    json announcements = json::array();
    json last_reply;
    for (const json& request : resolve_destination(common, body)) {
      last_reply = upstream::send_upstream_command(cluster, common.load_secrets(), name, request);
      std::ranges::copy(last_reply.at("announcements"), std::back_inserter(announcements));
    }
    last_reply["announcements"] = std::move(announcements);
    return last_reply;
  });
  if (common.print_json) return fmt::print("{}\n", reply.dump(2));
  const bool is_dry_run = reply.at("dry_run");
  fmt::print("{}", reply.at("announcements").empty()
                       ? "Nothing is announced.\n"
                       : format_announcements(reply["announcements"], is_dry_run ? "proposed" : "active"));
  if (is_dry_run) fmt::print("This was a dry run; nothing has changed.\n");
  if (const size_t count = reply.at("missing_voter_count"); count > 0)
    fmt::print("{} of the voters did not confirm, and will learn of the change when they answer again.\n", count);
}

/// Adds an option whose text becomes the value at the JSON pointer `path` of `body`.
CLI::Option* add_text_option(CLI::App& command, const std::string& name, const std::shared_ptr<json>& body,
                             const char* path, const std::string& help) {
  return command.add_option_function<std::string>(
      name, [body, path](const std::string& text) { (*body)[json::json_pointer(path)] = text; }, help);
}

void add_boolean_option(CLI::App& command, const std::string& name, const std::shared_ptr<json>& body, const char* path,
                        const std::string& help) {
  command.add_flag_callback(name, [body, path] { (*body)[json::json_pointer(path)] = true; }, help);
}

/// Adds the options and the callback of a command that sends `body`.
void finish_command(CLI::App& command, const std::string& name, const std::shared_ptr<json>& body,
                    const std::string& duration_help) {
  add_text_option(command, "--for", body, "/for", duration_help)->type_name("DURATION");
  add_boolean_option(command, "--dry-run", body, "/dry_run", "Check and print it, but change nothing");
  command.callback([common = add_common_options(command, true), name, body] { run_command(*common, name, *body); });
}

void add_list_command(CLI::App& group) {
  CLI::App& command =
      *group.add_subcommand("list", "Show the load of the uplinks, and current and recent announcements");
  const auto is_dry_run = std::make_shared<bool>();
  command.add_flag("--dry-run", *is_dry_run, "Also show what the active attacks would cause at saturation");
  command.callback([common = add_common_options(command, true), is_dry_run] {
    const json state = run_with_progress("asking the trackers", [&] {
      const ClusterConfig cluster = common->load_config();
      return upstream::fetch_upstream_state(cluster, common->load_secrets(), *is_dry_run);
    });
    fmt::print("{}", common->print_json ? state.dump(2) + "\n" : format_state(state));
  });
}

constexpr const char* kDurationHelp = "How long it lasts; the default is 1h";

void add_announce_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("announce", "Announce a FlowSpec rule, a blackhole or a diversion");
  const auto body = std::make_shared<json>(json::object());
  add_text_option(command, "KIND", body, "/kind", "flowspec, blackhole or diversion")->required();
  add_text_option(command, "DESTINATION", body, "/match/destination", "A protected address or prefix");
  add_text_option(command, "--attack", body, "/attack",
                  "Instead of a destination: derive FlowSpec rules from this attack")
      ->type_name("ID");
  add_text_option(command, "--protocol", body, "/match/protocol", "Only this protocol, such as udp");
  add_text_option(command, "--source", body, "/match/source", "Only from this prefix")->type_name("PREFIX");
  for (const auto& [name, key] : {std::pair{"--source-port", "source_ports"}, {"--port", "destination_ports"}}) {
    const auto store_ports = [body, key = key](const std::vector<std::string>& texts) {
      (*body)["match"][key] = texts;
    };
    command.add_option_function<std::vector<std::string>>(name, store_ports, "Only these ports, such as 53,1000-2000")
        ->type_name("PORTS")
        ->delimiter(',')
        ->allow_extra_args(false);
  }
  add_text_option(command, "--min-length", body, "/match/min_length", "Only IP packets of at least this size")
      ->type_name("BYTES");
  add_boolean_option(command, "--fragment", body, "/match/fragment", "Only later fragments");
  add_text_option(command, "--rate", body, "/rate", "What the upstream still passes, such as 10Mbit/s; 0 discards all")
      ->type_name("RATE");
  finish_command(command, "announce", body, kDurationHelp);
}

void add_withdraw_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("withdraw", "End announcements");
  const auto body = std::make_shared<json>(json::object());
  command.add_option_function<std::vector<std::string>>(
      "ID", [body](const std::vector<std::string>& ids) { (*body)["ids"] = ids; }, "From `seawall upstream list`");
  add_boolean_option(command, "--all", body, "/all", "Every announcement, diversions included");
  finish_command(command, "withdraw", body, "How long the policy may not repeat them; the default is 10m");
}

}  // namespace

void add_upstream_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("upstream", "Show or change the FlowSpec rules, blackholes and diversions");
  group.require_subcommand(1);
  add_list_command(group);
  add_announce_command(group);
  add_withdraw_command(group);

  CLI::App& divert = *app.add_subcommand("divert", "Send an address of an on-demand prefix through the filters");
  const auto body = std::make_shared<json>(json{{"kind", "diversion"}});
  add_text_option(divert, "PREFIX", body, "/match/destination", "An address, a prefix, a server's name or ADDRESS:PORT")
      ->required();
  finish_command(divert, "announce", body, kDurationHelp);
}

}  // namespace seawall
