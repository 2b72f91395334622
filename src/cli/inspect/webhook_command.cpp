#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/common/command.h"
#include "io/http/webhook.h"

namespace seawall {

void add_webhook_command(CLI::App& app) {
  CLI::App& parent = *app.add_subcommand("webhook", "Check the receiver of attack notifications");
  parent.require_subcommand(1);
  CLI::App& command = *parent.add_subcommand("test", "Post a test notification to the URL in secrets/webhook.url");
  command.callback([common = add_common_options(command, false)] {
    Webhook::load_from(common->directory.get_secrets_directory())
        .post_notification({{"type", "test"}, {"text", "This is a test of Seawall's attack notifications."}});
    fmt::print("The receiver accepted the test notification.\n");
  });
}

}  // namespace seawall
