#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "cli/common/command.h"
#include "cli/common/progress.h"
#include "cli/rules/rules_client.h"
#include "rules/changes/server_edit.h"

namespace seawall {

/// The options of every command that makes a new rule version.
struct ChangeOptions {
  std::shared_ptr<CommonOptions> common;
  std::optional<uint64_t> expected_version;
  std::string author;
  bool is_dry_run = false;
  bool is_confirmed = false;
  std::string server_choice;  ///< Empty for the default.

  std::string get_author() const;
};

/// Adds only --author to the common options.
std::shared_ptr<ChangeOptions> add_plain_change_options(CLI::App& command);
std::shared_ptr<ChangeOptions> add_change_options(CLI::App& command);
/// The same, for a push or a rollback.
std::shared_ptr<ChangeOptions> add_policy_change_options(CLI::App& command);

/// Carries out one change, or with --dry-run prints what it would do, and prints the result. It shows progress from its
/// construction until then.
class RuleChange {
 public:
  explicit RuleChange(const ChangeOptions& options) : options_(options), client_(*options.common) {}

  RulesClient& get_client() { return client_; }

  void push_spec(const rules::Spec& spec);
  /// Activates the policy of `version`, by default the one before the last push, under the next number.
  void roll_back(std::optional<uint64_t> version);
  void edit_servers(const rules::ServerEdit& edit);
  /// Sends a request that has only parameters, such as a block.
  void send_override(std::string path, HttpQuery query);
  void put_resource(std::string path, std::string_view body);
  void post_resource(std::string path, std::string_view body);

 private:
  /// Adds the options to `request`, and returns the reply.
  nlohmann::json send_request(AdminRequest request);
  void print_result(const nlohmann::json& result);

  const ChangeOptions& options_;
  RulesClient client_;
  ProgressDisplay progress_{"reading the rule set"};
};

}  // namespace seawall
