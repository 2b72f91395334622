// The subcommands of `seawall rules` for the inventory of servers.
#include <fmt/format.h>

#include "cli/common/server_lookup.h"
#include "cli/rules/rules_change.h"
#include "cli/rules/rules_commands.h"
#include "cli/rules/rules_report.h"
#include "io/http/http_target.h"
#include "rules/formats/formatter.h"
#include "rules/formats/inventory.h"
#include "rules/formats/parser.h"
#include "rules/formats/syntax.h"

namespace seawall {
namespace {

void add_show_server_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("show-server", "Print the settings of one listed server");
  const auto options = add_common_options(command, true);
  const auto server = add_argument<std::string>(command, "SERVER", "Address, ADDRESS:PORT or name", true);
  command.callback([=] {
    const nlohmann::json reply =
        RulesClient(*options).select_node().get_json("/v1/rules/servers", {{"server", *server}});
    options->print_json ? print_json(reply) : print_servers(reply.at("servers"));
  });
}

void add_add_server_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("add-server", "Add one server to the active rule set");
  const auto options = add_change_options(command);
  const auto address = add_argument<std::string>(command, "ADDRESS", "IPv4 or IPv6 address", true);
  const auto services =
      add_argument<std::vector<std::string>>(command, "SERVICE", "Such as udp/27015-27020:source or tcp/22@long", true);
  const auto name = add_argument<std::optional<std::string>>(command, "--name", "Free text", false);
  const auto limits =
      add_argument<std::optional<std::string>>(command, "--limits", "The name of a [limits.NAME] table", false);
  const auto tenant = add_argument<std::optional<std::string>>(command, "--tenant", "Its owner; needs --name", false);
  const CLI::Option* no_tenant = command.add_flag("--no-tenant")->description("End its tenant")->excludes("--tenant");
  const CLI::Option* replace =
      command.add_flag("--replace")
          ->description("Update the server if it is already listed; omitted options keep their values");
  command.callback([=] {
    rules::Policy policy{rules::parse_name(limits->value_or(rules::kDefaultLimitsName))};
    for (const std::string& text : *services) policy.services.push_back(rules::parse_service(text));
    const rules::Server server{parse_address(*address), rules::parse_free_text(name->value_or("")), policy};
    rules::ServerEdit edit{
        .added_servers = {server}, .replaces_existing = replace->as<bool>(), .omitted_settings = {{!*name, !*limits}}};
    if (no_tenant->as<bool>() && server.name.empty()) throw Error("--no-tenant needs --name");
    if (*tenant || no_tenant->as<bool>()) rules::set_tenant(edit, server.name, tenant->value_or(""));
    RuleChange(*options).edit_servers(edit);
  });
}

void add_remove_server_command(CLI::App& group) {
  CLI::App& command =
      *group.add_subcommand("remove-server", "Remove servers from the active rule set; their sessions stay");
  const auto options = add_change_options(command);
  const auto servers = add_argument<std::vector<std::string>>(command, "SERVER", "Address, ADDRESS:PORT or name", true);
  command.callback([=] {
    for (const std::string& identifier : *servers) rules::parse_free_text(identifier);
    RuleChange(*options).edit_servers({.removed_servers = *servers});
  });
}

rules::ServerEdit read_inventory(const std::string& path, const rules::Spec& base, bool removes_all_others) {
  rules::Inventory inventory = rules::parse_inventory(read_text_file(path), path, base);
  for (const std::string& heading : inventory.ignored_columns)
    print_progress("Ignoring the column " + quote_value(heading), stderr);
  return {.added_servers = std::move(inventory.servers),
          .replaces_existing = true,
          .removes_all_others = removes_all_others,
          .omitted_settings = std::move(inventory.omitted_settings),
          .tenants = std::move(inventory.tenants)};
}

void add_import_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("import", "Add or update servers from a CSV inventory");
  const auto options = add_change_options(command);
  const auto path = add_argument<std::string>(command, "FILE", "CSV file with a header row", true);
  const auto base_path = add_argument<std::string>(
      command, "--rules", "Print this rule file with the servers added, instead of changing the cluster", false);
  command.get_option("--rules")->excludes("--dry-run", "--expected-version", "--json");
  const CLI::Option* remove_others =
      command.add_flag("--remove-others")->description("Remove the listed servers that the file lacks");
  command.callback([=] {
    if (base_path->empty()) {
      RuleChange change(*options);
      change.edit_servers(read_inventory(*path, change.get_client().fetch_active_spec(), remove_others->as<bool>()));
      return;
    }
    const std::string text = run_with_progress("reading the rule set", [&] {
      const rules::Spec base = rules::load_rules(*base_path);
      const rules::ServerEdit edit = read_inventory(*path, base, remove_others->as<bool>());
      if (!edit.tenants.empty())
        print_progress("Ignoring the column \"tenant\", because a push sets no tenant", stderr);
      rules::Spec generated = rules::apply_server_edit(base, edit);
      for (rules::Server& server : generated.servers) {
        const auto listed = rules::find_servers(base, server.address);
        const auto original = std::ranges::find(listed, server);
        server.origin = original == listed.end() ? rules::Origin{} : original->origin;
      }
      return rules::format_rules(generated);
    });
    fmt::print("{}", text);
  });
}

void add_customer_rules_command(CLI::App& group) {
  CLI::App& command =
      *group.add_subcommand("customer", "Print the customer rules of a server as JSON, or replace them");
  const auto options = add_plain_change_options(command);
  const auto server = add_argument<std::string>(command, "SERVER", "Name, address or ADDRESS:PORT", true);
  const auto file =
      add_argument<std::string>(command, "--set", "A JSON file, in the form that this command prints", false);
  command.callback([=] {
    RulesClient client(*options->common);
    const std::string name = resolve_server_name(client.select_node(), *server);
    const std::string path = fmt::format("/v1/servers/{}/rules", encode_path_segment(name));
    if (file->empty()) return print_json(client.select_node().get_json(path));
    RuleChange(*options).put_resource(path, read_text_file(*file));
  });
}

}  // namespace

void add_rule_server_commands(CLI::App& group) {
  for (const auto add_command : {add_show_server_command, add_add_server_command, add_remove_server_command,
                                 add_import_command, add_customer_rules_command}) {
    add_command(group);
  }
}

}  // namespace seawall
