/// The groups of subcommands of `seawall rules`.
#pragma once

#include <memory>

#include "cli/common/command.h"

namespace seawall {

void add_rule_server_commands(CLI::App& group);
void add_rule_override_commands(CLI::App& group);
void add_kick_command(CLI::App& group);
void add_rule_list_commands(CLI::App& group);

/// Returns storage that the parser fills in before the command's callback runs.
template <typename Value>
std::shared_ptr<Value> add_argument(CLI::App& command, const char* name, const char* description, bool is_required) {
  auto value = std::make_shared<Value>();
  command.add_option(name, *value, description)->required(is_required);
  return value;
}

}  // namespace seawall
