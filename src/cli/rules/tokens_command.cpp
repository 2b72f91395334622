// `seawall tokens`: the named credentials of the admin API.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/common/text_table.h"
#include "cli/rules/rules_change.h"
#include "cli/rules/rules_commands.h"
#include "cli/rules/rules_report.h"
#include "rules/formats/syntax.h"

namespace seawall {
namespace {

using nlohmann::json;

void add_create_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("create", "Make a token and print it; the cluster keeps only its hash");
  const auto options = add_plain_change_options(command);
  const auto name = add_argument<std::string>(command, "NAME", "The author of its changes in the history", true);
  const auto scopes = std::make_shared<std::vector<std::string>>();
  command
      .add_option("--scope", *scopes,
                  fmt::format("Any of {} (default with --tenant: {})", fmt::join(list_scope_names(~ScopeSet{0}), ", "),
                              fmt::join(list_scope_names(kTenantScopes), ", ")))
      ->delimiter(',')
      ->allow_extra_args(false);
  const auto tenant = add_argument<std::string>(command, "--tenant", "Limit it to this tenant's servers", false);
  const auto expiry = add_argument<std::string>(command, "--expires",
                                                "Such as 90d, 12h or 2030-01-31T21:04:00Z (default: never)", false);
  command.callback([=] {
    json body{{"name", rules::parse_name(*name)}};
    for (const std::string& scope : *scopes) body["scopes"].push_back(rules::parse_free_text(scope));
    if (!tenant->empty()) body["tenant"] = rules::parse_name(*tenant);
    if (!expiry->empty()) body["expires"] = rules::parse_free_text(*expiry);
    // It is sent once, because a second request would make another secret.
    const json reply = RulesClient(*options->common)
                           .select_node()
                           .request_json({.method = "POST",
                                          .path = "/v1/tokens",
                                          .query = {{"author", options->get_author()}},
                                          .body = body.dump(),
                                          .timeout = std::chrono::seconds{30}});
    if (options->common->print_json) return print_json(reply);
    fmt::print(stderr, "Store the token now; it cannot be shown again.\n");
    fmt::print("{}\n", reply.at("token").get<std::string>());
  });
}

void add_list_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("list", "List the tokens");
  command.callback([options = add_common_options(command, true)] {
    const json reply = RulesClient(*options).select_node().get_json("/v1/tokens");
    if (options->print_json) return print_json(reply);
    std::vector<TextRow> rows{{"NAME", "TENANT", "CREATED", "EXPIRES", "SCOPES"}};
    for (const json& token : reply.at("tokens")) {
      const auto get_text = [&](const char* key) { return token.at(key).is_null() ? "-" : token.value(key, ""); };
      rows.push_back({get_text("name"), get_text("tenant"), get_text("created"), get_text("expires"),
                      fmt::to_string(fmt::join(token.at("scopes").get<std::vector<std::string>>(), ","))});
    }
    fmt::print("{}", format_text_table(rows));
  });
}

void add_revoke_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("revoke", "End a token on every node");
  const auto options = add_plain_change_options(command);
  const auto name = add_argument<std::string>(command, "NAME", "From `seawall tokens list`", true);
  command.callback([=] {
    const json reply = RulesClient(*options->common)
                           .post_change({.method = "DELETE",
                                         .path = "/v1/tokens/" + rules::parse_name(*name),
                                         .query = {{"author", options->get_author()}}});
    if (!reply.at("changed")) throw Error("no token is named {}; see `seawall tokens list`", *name);
    options->common->print_json ? print_json(reply) : fmt::print("The token {} is revoked\n", *name);
  });
}

}  // namespace

void add_tokens_command(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("tokens", "Create, list and revoke scoped tokens of the admin API");
  group.require_subcommand(1);
  add_create_command(group);
  add_list_command(group);
  add_revoke_command(group);
}

}  // namespace seawall
