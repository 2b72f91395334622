// The subcommands of `seawall rules` and `seawall sessions` for timed blocks and the modes of single servers.
#include "cli/rules/rules_change.h"
#include "cli/rules/rules_commands.h"
#include "cli/rules/rules_report.h"

namespace seawall {
namespace {

/// A subcommand whose arguments are the parameters of one request.
class OverrideCommand {
 public:
  OverrideCommand(CLI::App& group, const std::string& name, const char* description)
      : command_(*group.add_subcommand(name, description)) {
    command_.callback(
        [options = add_change_options(command_), query = query_, path = "/v1/" + group.get_name() + "/" + name] {
          RuleChange(*options).send_override(path, *query);
        });
  }

  CLI::Option* add_parameter(const char* option, const char* parameter, const char* description) {
    const auto store_value = [query = query_, parameter](const std::string& value) { (*query)[parameter] = value; };
    return command_.add_option_function<std::string>(option, store_value, description);
  }

 private:
  CLI::App& command_;
  std::shared_ptr<HttpQuery> query_ = std::make_shared<HttpQuery>();
};

void add_blocks_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("blocks", "List the timed blocks");
  command.callback([options = add_common_options(command, true)] {
    const nlohmann::json reply = RulesClient(*options).select_node().get_json("/v1/rules/blocks");
    options->print_json ? print_json(reply) : print_blocks(reply.at("blocks"));
  });
}

}  // namespace

void add_kick_command(CLI::App& group) {
  OverrideCommand kick(group, "kick",
                       "Drop the packets from one port of a client for a time, which disconnects that player");
  kick.add_parameter("CLIENT", "client", "ADDRESS:PORT, as in `sessions list`")->required();
  kick.add_parameter("--server", "server", "Address, ADDRESS:PORT or name (default: every server)");
  kick.add_parameter("--for", "for", "Such as 90s, 1h or 7d (default: 10m)")->type_name("DURATION");
}

void add_rule_override_commands(CLI::App& group) {
  OverrideCommand block(group, "block", "Drop all packets from a source for a time, those of its sessions too");
  block.add_parameter("SOURCE", "source", "Address or prefix")->required();
  block.add_parameter("--server", "server", "Address, ADDRESS:PORT or name (default: every server)");
  block.add_parameter("--for", "for", "Such as 90s, 1h or 7d")->type_name("DURATION")->required();

  OverrideCommand unblock(group, "unblock", "End the timed blocks of a source");
  unblock.add_parameter("SOURCE", "source", "Address or prefix, as it was blocked")->required();
  unblock.add_parameter("--server", "server", "Only the block at this server");

  add_blocks_command(group);

  OverrideCommand mode(group, "mode", "Set the mode of one server's address");
  mode.add_parameter("SERVER", "server", "Address, ADDRESS:PORT or name")->required();
  mode.add_parameter("MODE", "mode", "enforce, observe, bypass, or default for the mode of its prefix")->required();
}

}  // namespace seawall
