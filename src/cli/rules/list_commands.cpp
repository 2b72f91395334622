// The subcommands of `seawall rules` for prefix lists.
#include "cli/rules/rules_change.h"
#include "cli/rules/rules_commands.h"
#include "cli/rules/rules_report.h"

namespace seawall {

void add_rule_list_commands(CLI::App& group) {
  CLI::App& lists = *group.add_subcommand("lists", "Show the size of each prefix list, and the state of its updates");
  lists.callback([options = add_common_options(lists, true)] {
    const nlohmann::json reply = RulesClient(*options).select_primary().get_json("/v1/rules/lists");
    options->print_json ? print_json(reply) : print_lists(reply.at("lists"));
  });

  CLI::App& update = *group.add_subcommand("update-list", "Fetch a list with url, countries or asns now");
  const auto name = add_argument<std::string>(update, "NAME", "Of a [lists.NAME] table", true);
  const auto options = add_change_options(update);
  for (const char* option : {"--dry-run", "--expected-version"}) update.remove_option(update.get_option(option));
  update.callback([options, name] {
    RuleChange change(*options);
    change.get_client().select_primary();
    change.send_override("/v1/rules/lists/update", {{"name", *name}});
  });
}

}  // namespace seawall
