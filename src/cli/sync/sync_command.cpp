// `seawall sync`, which mirrors a hosting panel's servers.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <boost/url/parse.hpp>

#include "cli/commands.h"
#include "cli/rules/rules_change.h"
#include "cli/sync/panel_inventory.h"
#include "rules/formats/rules_json.h"
#include "rules/formats/syntax.h"

namespace seawall {
namespace {

constexpr size_t kReportedCountMax = 10;

struct SyncOptions {
  std::string url;
  std::string key_path;
  std::string panel_name;
  std::vector<std::string> node_addresses;
  std::vector<std::string> egg_profiles;
  std::vector<std::string> host_services{"tcp/22"};
};

/// Returns the number and the value of `NUMBER=VALUE`.
std::pair<uint64_t, std::string> split_assignment(const std::string& text, std::string_view example) {
  uint64_t number = 0;
  const size_t separator = text.find('=');
  if (separator == std::string::npos || !absl::SimpleAtoi(text.substr(0, separator), &number)) {
    throw Error("{} does not start with an id of the panel; write it as {}", quote_value(text), example);
  }
  return {number, text.substr(separator + 1)};
}

PanelMapping parse_mapping(const SyncOptions& options) {
  const auto url = boost::urls::parse_absolute_uri(options.url);
  if (!url || (url->scheme_id() != boost::urls::scheme::https && url->scheme_id() != boost::urls::scheme::http)) {
    throw Error("the URL is not that of a panel, such as https://panel.example.com");
  }
  PanelMapping mapping{
      rules::parse_name(absl::AsciiStrToLower(options.panel_name.empty() ? url->host() : options.panel_name))};
  for (const std::string& text : options.node_addresses) {
    const auto [node_id, address] = split_assignment(text, "3=198.51.100.10");
    mapping.node_addresses[node_id] = parse_address(address);
  }
  for (const std::string& text : options.egg_profiles) {
    const auto [egg_id, value] = split_assignment(text, "5=tcp:minecraft");
    const size_t colon = value.find(':');
    if (colon == std::string::npos)
      throw Error("{} lacks the protocol; write it as 5=tcp:minecraft", quote_value(text));
    const Transport transport = parse_enum(value.substr(0, colon), rules::kTransportNames);
    mapping.egg_profiles[{egg_id, transport}] = rules::parse_name(value.substr(colon + 1));
  }
  for (const std::string& text : options.host_services) mapping.host_services.push_back(rules::parse_service(text));
  return mapping;
}

std::string read_key(const std::string& path) {
  std::string key(trim_spaces(read_text_file(path)));
  if (key.empty() || !std::ranges::all_of(key, absl::ascii_isgraph)) {
    throw Error("{} must hold only the panel's application API key", path);
  }
  return key;
}

/// A listed server that the pages omit is removed only if the panel confirms that it is gone.
std::vector<PanelServer> fetch_confirmed_servers(const PterodactylClient& panel,
                                                 const std::set<std::string>& listed_identifiers) {
  std::vector<PanelServer> servers = panel.fetch_servers();
  std::set<std::string> seen_identifiers;
  std::erase_if(servers, [&](const PanelServer& server) { return !seen_identifiers.insert(server.identifier).second; });
  for (const std::string& identifier : listed_identifiers) {
    if (seen_identifiers.contains(identifier)) continue;
    if (auto server = panel.fetch_server(identifier)) servers.push_back(std::move(*server));
  }
  return servers;
}

/// The primary refuses the edit if one of its servers is no longer as in `basis`, from which `plan` derives.
nlohmann::json format_edit(const PanelEdit& plan, const rules::Spec& basis) {
  std::vector<std::string> names = plan.deleted_names;
  std::ranges::transform(plan.puts, std::back_inserter(names), &PanelEdit::Put::name);
  nlohmann::json servers = nlohmann::json::array();
  for (const PanelEdit::Put& put : plan.puts) {
    nlohmann::json& server = servers.emplace_back(nlohmann::json{{"name", put.name}, {"tenant", put.tenant}});
    for (const rules::Server& entry : put.entries)
      server["addresses"].emplace_back(rules::format_server_json(entry)).erase("name");
  }
  return {{"put", std::move(servers)},
          {"delete", plan.deleted_names},
          {"expected_hash", rules::hash_named_servers(basis, names)}};
}

void print_omissions(const PanelEdit& plan) {
  if (const std::span identifiers(plan.unprotected_identifiers); !identifiers.empty()) {
    print_progress(
        fmt::format("Skipping {} servers that have no allocation in a protected prefix, such as {}; see --node-address",
                    identifiers.size(),
                    fmt::join(identifiers.first(std::min(identifiers.size(), kReportedCountMax)), ", ")),
        stderr);
  }
  for (const std::string& conflict : plan.conflicts) print_progress(conflict, stderr);
}

void sync_panel(const SyncOptions& options, const ChangeOptions& change_options) {
  const PanelMapping mapping = parse_mapping(options);
  const PterodactylClient panel(options.url, read_key(options.key_path));
  RuleChange change(change_options);
  // Read before the panel, so that a slow run cannot undo one that has read the panel later.
  const rules::Spec basis = change.get_client().fetch_active_spec();
  const std::vector<PanelServer> servers =
      fetch_confirmed_servers(panel, list_panel_identifiers(basis, mapping.panel_name));
  const PanelEdit plan = plan_panel_edit(basis, mapping, servers, panel.fetch_node_ports());
  print_omissions(plan);
  change.post_resource("/v1/servers", format_edit(plan, basis).dump());
}

}  // namespace

void add_sync_command(CLI::App& app) {
  CLI::App& group =
      *app.add_subcommand("sync", "Mirror a hosting panel's servers and their owners")->require_subcommand(1);
  CLI::App& command = *group.add_subcommand("pterodactyl", "Mirror the allocations of a Pterodactyl panel");
  const auto change_options = add_change_options(command);
  const auto options = std::make_shared<SyncOptions>();
  command.add_option("URL", options->url, "The panel, such as https://panel.example.com")->required();
  command
      .add_option("--key-file", options->key_path,
                  "Holds an application API key that reads servers, allocations and nodes")
      ->type_name("FILE")
      ->required();
  command.add_option("--name", options->panel_name,
                     "Ends the names of its servers and tenants (default: the URL's host)");
  command
      .add_option("--profile", options->egg_profiles, "The profile of an egg's primary port, such as 5=tcp:minecraft")
      ->type_name("EGG=PROTOCOL:PROFILE")
      ->allow_extra_args(false);
  command
      .add_option("--node-address", options->node_addresses, "The public address of a node whose allocations have none")
      ->type_name("NODE=ADDRESS")
      ->allow_extra_args(false);
  command
      .add_option("--host-service", options->host_services,
                  "Open at each address beside Wings and SFTP (default: tcp/22)")
      ->type_name("SERVICE")
      ->allow_extra_args(false);
  command.callback([=] { sync_panel(*options, *change_options); });
}

}  // namespace seawall
