#include "cli/rules/rules_change.h"

#include <fmt/format.h>
#include <pwd.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdlib>

#include "cli/rules/rules_report.h"
#include "rules/changes/change_log.h"
#include "rules/formats/codec.h"
#include "rules/formats/formatter.h"
#include "rules/formats/server_edit_json.h"

namespace seawall {
namespace {

using nlohmann::json;

constexpr const char* kBinaryContentType = "application/octet-stream";
constexpr const char* kActivationActivity = "waiting until every ready filter runs the rule set";
constexpr size_t kPreviewCountMax = 20;
constexpr std::chrono::seconds kDryRunTimeout{30};

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread uses the environment or the user database
std::string get_default_author() {
  std::array<char, HOST_NAME_MAX + 1> host{};
  gethostname(host.data(), HOST_NAME_MAX);
  const char* user = std::getenv("SUDO_USER");
  if (const passwd* account = getpwuid(getuid()); user == nullptr && account != nullptr) user = account->pw_name;
  return fmt::format("{}@{}", user == nullptr ? std::to_string(getuid()) : user, host.data());
}
// NOLINTEND(concurrency-mt-unsafe)

void print_dry_run(const json& result) {
  if (result.contains("changes")) print_changes(result["changes"], kPreviewCountMax);
  print_notes(result);
  print_impact(result);
  for (const std::string& hazard : result.value("hazards", std::vector<std::string>())) {
    fmt::print("It needs --confirm, because it would {}\n", hazard);
  }
  fmt::print("Dry run: version {} stays active\n", result.at("active_version").get<uint64_t>());
}

void print_activation(const json& result) {
  std::string detail;
  if (result.contains("restored_version")) detail = ", with the policy of version " + result["restored_version"].dump();
  if (result.contains("server_count")) detail = "; listed servers: " + result["server_count"].dump();
  fmt::print("Version {} {} active on every ready filter{}\n", result.at("version").get<uint64_t>(),
             result.at("changed") ? "is" : "was already", detail);
  print_notes(result);
}

}  // namespace

std::string ChangeOptions::get_author() const { return author.empty() ? get_default_author() : author; }

std::shared_ptr<ChangeOptions> add_plain_change_options(CLI::App& command) {
  auto options = std::make_shared<ChangeOptions>(ChangeOptions{add_common_options(command, true)});
  command.add_option("--author", options->author, "Name for the history (default: USER@HOST)")->type_name("TEXT");
  return options;
}

std::shared_ptr<ChangeOptions> add_change_options(CLI::App& command) {
  auto options = add_plain_change_options(command);
  command
      .add_option("--expected-version", options->expected_version,
                  "Refuse the change unless this version is the newest")
      ->type_name("N")
      ->check(CLI::NonNegativeNumber.description(""));
  command.add_flag("--dry-run", options->is_dry_run,
                   "Change nothing; print the differences and the sessions that they would affect");
  command.add_flag("--confirm", options->is_confirmed,
                   "Apply it even if it drops many sessions, opens the site or removes many servers");
  return options;
}

std::shared_ptr<ChangeOptions> add_policy_change_options(CLI::App& command) {
  auto options = add_change_options(command);
  command
      .add_option("--servers", options->server_choice,
                  "merge (default): edits of servers stay; keep: no server changes; replace: edits are undone")
      ->check(CLI::IsMember({"merge", "keep", "replace"}, CLI::ignore_case));
  return options;
}

void RuleChange::push_spec(const rules::Spec& spec) {
  // A cluster's first rule set takes over the `[edited]` table, which the binary form lacks.
  if (!options_.is_dry_run && rules::has_edit_records(spec) &&
      client_.select_node().get_json("/v1/status").value("rule_version", uint64_t{0}) == 0) {
    print_result(
        send_request({.path = "/v1/rules", .body = rules::format_rules(spec), .content_type = "application/toml"}));
    return;
  }
  const Bytes encoded = rules::encode(spec);
  print_result(send_request({.path = options_.is_dry_run ? "/v1/rules/dry-run" : "/v1/rules",
                             .query = make_push_query(spec),
                             .body = to_string_view(encoded),
                             .content_type = kBinaryContentType}));
}

void RuleChange::roll_back(std::optional<uint64_t> version) {
  AdminRequest request{.path = "/v1/rules/rollback"};
  if (version) request.query["version"] = std::to_string(*version);
  // Each node lacks the versions that were replaced while it was down.
  for (size_t node_index = 0;;) {
    try {
      return print_result(send_request(request));
    } catch (const HttpError& error) {
      if (error.get_status() != kHttpNotFound || !client_.select_next_node(node_index)) throw;
    }
  }
}

void RuleChange::edit_servers(const rules::ServerEdit& edit) {
  print_result(send_request({.path = "/v1/rules/servers", .body = rules::format_server_edit(edit).dump()}));
}

void RuleChange::send_override(std::string path, HttpQuery query) {
  print_result(send_request({.path = std::move(path), .query = std::move(query)}));
}

void RuleChange::put_resource(std::string path, std::string_view body) {
  print_result(send_request({.method = "PUT", .path = std::move(path), .body = body}));
}

void RuleChange::post_resource(std::string path, std::string_view body) {
  print_result(send_request({.path = std::move(path), .body = body}));
}

json RuleChange::send_request(AdminRequest request) {
  if (request.method == "GET") request.method = "POST";
  HttpQuery& query = request.query;
  if (options_.expected_version) query["expected_version"] = std::to_string(*options_.expected_version);
  if (!options_.server_choice.empty()) query["servers"] = options_.server_choice;
  if (options_.is_dry_run) {
    progress_.set_activity("compiling the rule set");
    if (!request.path.ends_with("dry-run")) query["dry_run"] = "1";
    query["progress"] = "1";
    request.timeout = kDryRunTimeout;
    return fetch_with_progress(client_.select_node(), request, &progress_);
  }
  progress_.set_activity(kActivationActivity);
  query["author"] = options_.get_author();
  if (options_.is_confirmed) query["confirm"] = "1";
  return client_.post_change(std::move(request));
}

void RuleChange::print_result(const json& result) {
  progress_.close_display();
  if (options_.common->print_json) {
    print_json(result);
  } else {
    options_.is_dry_run ? print_dry_run(result) : print_activation(result);
  }
  if (result.contains("refusal")) throw Error("{}", result["refusal"].get<std::string>());
}

}  // namespace seawall
