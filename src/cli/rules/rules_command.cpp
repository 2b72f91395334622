#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "cli/commands.h"
#include "cli/common/progress.h"
#include "cli/rules/rules_change.h"
#include "cli/rules/rules_commands.h"
#include "cli/rules/rules_report.h"
#include "rules/changes/feed_redaction.h"
#include "rules/formats/codec.h"
#include "rules/formats/formatter.h"
#include "rules/formats/parser.h"
#include "rules/formats/rules_json.h"
#include "rules/lookup/rule_set.h"

namespace seawall {
namespace {

using nlohmann::json;

void add_check_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("check", "Validate a rule file; needs no cluster");
  const auto options = add_common_options(command, true);
  const auto path = add_argument<std::string>(command, "FILE", "Rule file", true);
  command.callback([=] {
    ProgressDisplay progress("checking the rule set");
    const rules::RuleSet compiled(rules::load_rules(*path));
    json summary = summarize_spec(compiled.get_spec());
    summary["content_digest"] =
        fmt::format("{:016x}", rules::decode_header(rules::encode(compiled.get_spec())).content_digest);
    progress.close_display();
    if (options->print_json) {
      print_json(summary);
      return;
    }
    const auto get_count = [&](const char* key) { return summary[key].get<uint64_t>(); };
    fmt::print("Version {} is valid. Protected prefixes: {}, servers: {}, rules: {}, prefixes in lists: {}\n",
               get_count("version"), get_count("protected_prefix_count"), get_count("server_count"),
               get_count("rule_count"), get_count("list_prefix_count"));
  });
}

void add_push_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("push", "Activate a rule file; returns when every ready filter runs it");
  const auto options = add_policy_change_options(command);
  const auto path = add_argument<std::string>(command, "FILE", "Rule file", true);
  command.callback([=] { RuleChange(*options).push_spec(rules::load_rules(*path)); });
}

void add_show_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("show", "Print the active rule set, or an earlier one, as a rule file");
  const auto options = add_common_options(command, true);
  const auto version = add_argument<std::optional<uint64_t>>(command, "VERSION", "A version from the history", false);
  const CLI::Option* with_feed_urls =
      command.add_flag("--with-feed-urls")->description("Print the feeds' full URLs with any API key, for a backup");
  command.callback([=] {
    RulesClient client(*options);
    std::string text = client.fetch_rules(*version, "toml");
    if (text.find(rules::kRedactionMarker) != std::string::npos) {
      if (with_feed_urls->as<bool>()) {
        text = client.fetch_rules(*version, "toml", /*has_full_urls=*/true);
      } else {
        fmt::print(stderr, "The feeds' URLs are redacted. A backup needs --with-feed-urls.\n");
      }
    }
    if (options->print_json) {
      json summary = summarize_spec(rules::parse_rules(text, "the node's reply"));
      summary["toml"] = text;
      print_json(summary);
    } else {
      fmt::print("{}", text);
    }
  });
}

bool is_version(const std::string& operand) { return std::ranges::all_of(operand, absl::ascii_isdigit); }

rules::Spec load_file_or_version(const CommonOptions& options, const std::string& operand) {
  if (!is_version(operand)) return rules::load_rules(operand);
  return RulesClient(options).fetch_spec(parse_unsigned(operand, 1, rules::kVersionMax, "the version"));
}

json compare_specs(const rules::Spec& old_spec, const rules::Spec& new_spec) {
  return {{"old_version", old_spec.version},
          {"new_version", new_spec.version},
          {"changes", rules::format_changes_json(rules::diff_specs(old_spec, new_spec))}};
}

/// With `is_push`, reports only what a push of `spec` would change, and so omits the edits that it keeps.
json compare_with_active(const CommonOptions& options, const rules::Spec& spec, bool is_push) {
  RulesClient client(options);
  if (!is_push) return compare_specs(client.fetch_active_spec(), spec);
  HttpQuery query = make_push_query(spec);
  query["sessions"] = "0";
  const json reply =
      client.select_node().request_json({"POST", "/v1/rules/dry-run", query, to_string_view(rules::encode(spec)),
                                         "application/octet-stream", std::chrono::seconds(60)});
  return {{"old_version", reply.at("active_version")},
          {"new_version", spec.version},
          {"changes", reply.at("changes")},
          {"notes", reply.at("notes")}};
}

void add_diff_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("diff", "Compare two rule sets by meaning");
  const auto options = add_common_options(command, true);
  const auto operands = add_argument<std::vector<std::string>>(
      command, "RULES", "[OLD] NEW, each a file or a version (default: the active set and the cluster's rules.toml)",
      false);
  command.get_option("RULES")->expected(0, 2);
  command.callback([=] {
    ProgressDisplay progress("comparing the rule sets");
    const rules::Spec new_spec = operands->empty() ? rules::load_rules(options->directory.get_rules_path())
                                                   : load_file_or_version(*options, operands->back());
    const bool is_push = operands->empty() || (operands->size() == 1 && !is_version(operands->back()));
    const json result = operands->size() == 2
                            ? compare_specs(load_file_or_version(*options, operands->front()), new_spec)
                            : compare_with_active(*options, new_spec, is_push);
    progress.close_display();
    if (options->print_json) {
      print_json(result);
    } else {
      fmt::print("From version {} to version {}:\n", result.at("old_version").get<uint64_t>(), new_spec.version);
      print_changes(result.at("changes"));
      print_notes(result);
    }
  });
}

void add_history_command(CLI::App& group) {
  CLI::App& command =
      *group.add_subcommand("history", "List recent changes with author and time, and the version on each node");
  const auto options = add_common_options(command, true);
  const CLI::Option* all = command.add_flag("--all")->description("List every recorded server edit");
  command.callback([=] {
    const RulesClient client(*options);
    const RuleHistory history =
        run_with_progress("waiting for the nodes to answer", [&] { return client.fetch_history(); });
    print_history(history, client.get_nodes(), options->print_json, all->as<bool>());
  });
}

void add_rollback_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("rollback", "Activate an earlier version's policy under the next number");
  const auto options = add_policy_change_options(command);
  const auto version = add_argument<std::optional<uint64_t>>(
      command, "VERSION", "Default: the one before the last push or rollback", false);
  command.callback([=] { RuleChange(*options).roll_back(*version); });
}

}  // namespace

void add_rules_command(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("rules", "Check, push and inspect rule sets");
  group.require_subcommand(1);
  for (const auto add_command :
       {add_check_command, add_push_command, add_show_command, add_diff_command, add_history_command,
        add_rollback_command, add_rule_server_commands, add_rule_override_commands, add_rule_list_commands}) {
    add_command(group);
  }
}

}  // namespace seawall
