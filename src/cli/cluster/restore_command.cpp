#include <absl/strings/ascii.h>

#include "base/file.h"
#include "cli/cluster/new_cluster.h"
#include "cli/commands.h"
#include "cli/common/command.h"
#include "config/bootstrap_permit.h"
#include "io/disk/disk_file_system.h"
#include "node/replica/rule_batch_editor.h"
#include "rules/changes/feed_redaction.h"
#include "rules/formats/formatter.h"
#include "rules/formats/parser.h"
#include "storage/rule_store.h"

namespace seawall {
namespace {

namespace fs = std::filesystem;

struct RestoreOptions {
  ClusterDirectory backup;
  ClusterDirectory directory;
  fs::path data_directory;
  bool keeps_tokens = false;
};

/// Returns the rules in a stopped node's `data_directory`, as `rules show` prints them.
std::string read_stored_rules(const fs::path& data_directory, uint64_t cluster_id) {
  DiskFileSystem file_system(data_directory);
  const storage::DataDirectory data(file_system, cluster_id,
                                    [](const std::string& problem) { fmt::print(stderr, "{}\n", problem); });
  const std::optional<replication::RuleSet> rule_set = storage::RuleStore(data).load_rules();
  if (!rule_set) throw Error("{} has no rule set; give the data/NAME directory of a node", data_directory.string());
  return rules::format_rules(open_rule_editor(*rule_set).get_spec());
}

/// Returns the cluster file of `backup` with `new_id`, and with its comments.
std::string replace_cluster_id(const ClusterDirectory& backup, uint64_t old_id, uint64_t new_id) {
  std::string text = read_text_file(backup.get_config_path());
  const std::string lower_text = absl::AsciiStrToLower(text);
  const std::string digits = fmt::format("{:016x}", old_id);
  for (size_t index = lower_text.find(digits); index != std::string::npos; index = lower_text.find(digits, index + 1)) {
    text.replace(index, digits.size(), fmt::format("{:016x}", new_id));
  }
  return text;
}

void print_token_notice(size_t token_count, bool are_kept) {
  if (are_kept) {
    fmt::print("Named tokens kept: {}. Repeat `seawall tokens revoke` for any that was revoked after the backup.\n",
               token_count);
  } else {
    fmt::print(
        "Named tokens revoked: {}, because the backup cannot show later revocations. Issue new ones with `seawall "
        "tokens create`, or restore with --keep-tokens.\n",
        token_count);
  }
}

void run_restore(const RestoreOptions& options) {
  const auto& [backup, directory, data_directory, keeps_tokens] = options;
  require_unused_directory(directory);
  ClusterConfig config = load_cluster_config(backup.get_config_path());
  const uint64_t old_id = std::exchange(config.cluster_id, generate_cluster_id());
  std::string rule_text = data_directory.empty() ? read_text_file(backup.get_rules_path(), kRuleFileBytesMax)
                                                 : read_stored_rules(data_directory, old_id);
  rules::Spec spec = rules::parse_rules(rule_text, backup.get_rules_path().string());
  const size_t token_count = spec.tokens.size();
  // Neither a backup nor one node's disk shows which tokens were revoked later.
  if (token_count != 0 && !keeps_tokens) {
    spec.tokens.clear();
    if (spec.customers.empty()) spec.once_shared_addresses.clear();
    rule_text = rules::format_rules(spec);
  }
  if (rules::has_redacted_urls(spec)) {
    fmt::print(stderr,
               "warning: {} has redacted feed URLs, so those lists are not updated until you push the full ones\n",
               backup.get_rules_path().string());
  }
  load_secrets(backup);  // Only for its errors.

  fs::create_directories(directory.root);
  fs::copy(backup.get_secrets_directory(), directory.get_secrets_directory());
  fs::permissions(directory.get_secrets_directory(), fs::perms::owner_all);
  remove_bootstrap_permits(directory, old_id);
  write_cluster_files(directory, config, replace_cluster_id(backup, old_id, config.cluster_id), rule_text);
  fmt::print("Restored rule version {} to {}, with the new cluster_id {:016x}. Nodes refuse the data of {:016x}.\n",
             spec.version, directory.root.string(), config.cluster_id, old_id);
  if (token_count != 0) print_token_notice(token_count, keeps_tokens);
  prepare_first_start(directory, config, /*needs_bundles=*/std::ranges::any_of(config.nodes, [&](const auto& node) {
                        return node.peer_address.address != config.nodes.front().peer_address.address;
                      }));
}

}  // namespace

void add_restore_command(CLI::App& app) {
  auto options = std::make_shared<RestoreOptions>();
  CLI::App& command = *app.add_subcommand("restore", "Write the directory of a new cluster from a backup");
  command.add_option("BACKUP", options->backup.root, "Has cluster.toml, rules.toml and secrets")->required();
  command.add_option("DIR", options->directory.root, "The cluster directory to create")->required();
  command.add_option("--rules-from", options->data_directory, "Take the rules from a stopped node's data/NAME")
      ->check(CLI::ExistingDirectory);
  command.add_flag("--keep-tokens", options->keeps_tokens,
                   "Keep the named tokens, including any that was revoked after the backup");
  command.callback([options] { run_restore(*options); });
}

}  // namespace seawall
