#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include <cstdio>

#include "base/error.h"
#include "base/version.h"
#include "cli/commands.h"

namespace seawall {
namespace {

constexpr int kFailureExitCode = 1;
constexpr int kUsageExitCode = 2;

void add_commands(CLI::App& app) {
  app.require_subcommand(1);
  add_init_command(app);
  add_restore_command(app);
  add_up_command(app);
  add_node_commands(app);
  add_status_command(app);
  add_sessions_command(app);
  add_drain_command(app);
  add_bypass_command(app);
  add_mirror_command(app);
  add_router_config_command(app);
  add_explain_command(app);
  add_attacks_command(app);
  add_upstream_commands(app);
  add_webhook_command(app);
  add_console_command(app);
  add_top_command(app);
  add_trace_command(app);
  add_capture_command(app);
  add_coverage_command(app);
  add_upgrade_command(app);
  add_cluster_commands(app);
  add_secrets_command(app);
  add_tokens_command(app);
  add_rules_command(app);
  add_sync_command(app);
}

/// An empty value, as from an unset shell variable, would count as an omitted option and select another target.
void reject_empty_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    // These values are data, and select nothing.
    if (option->check_lname("payload") || option->check_lname("tcp-flags") || option->check_lname("author")) continue;
    if (command.get_name() == "add-server" && option->check_lname("name")) continue;
    option->check([](const std::string& value) { return std::string(value.empty() ? "the value is empty" : ""); });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) reject_empty_values(*subcommand);
}

/// Returns the arguments in the reverse order that CLI11 expects. `--OPTION=` becomes the option and an empty value,
/// because CLI11 would take the next argument, such as `--dry-run`, as its value.
std::vector<std::string> list_reversed_arguments(int argument_count, char** arguments) {
  std::vector<std::string> reversed;
  for (int index = argument_count - 1; index > 0; --index) {
    std::string argument = arguments[index];
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      argument.pop_back();
      reversed.emplace_back();
    }
    reversed.push_back(std::move(argument));
  }
  return reversed;
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("Seawall keeps game and voice servers reachable during floods.", "seawall");
  app.set_version_flag("--version", fmt::format("seawall {}", get_release_version()));
  add_commands(app);
  reject_empty_values(app);
  try {
    app.parse(list_reversed_arguments(argument_count, arguments));
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitCode;
  }
  // exit() would flush too, but would ignore a failure, and a truncated rule file is usually still valid.
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
    throw Error("cannot write to standard output, so it is incomplete");
  return 0;
}

}  // namespace
}  // namespace seawall

int main(int argument_count, char** arguments) {
  try {
    return seawall::run_command_line(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "seawall: %s\n", error.what());
    return seawall::kFailureExitCode;
  }
}
