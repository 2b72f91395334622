/// What the routes below /v1/rules share.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "node/admin/admin_api.h"
#include "rules/changes/change_request.h"

namespace seawall {

enum class ChangeMode : uint8_t {
  kUsual,
  kDryRun,
  kPlain,  ///< Takes neither `dry_run`, `confirm` nor `expected_version`, which concern the whole rule set.
};

/// A route that makes a rule version.
struct ChangeRoute {
  const char* method;
  const char* path;
  RouteAccess access;
  /// It may add fields to `reply`.
  rules::Operation (*read_operation)(AdminApi& api, const HttpRequest& request, nlohmann::json& reply);
  std::vector<std::string_view> parameters;
  ChangeMode mode = ChangeMode::kUsual;
};

using ChangeRouteAdder = std::function<void(const ChangeRoute&)>;

/// Returns the name of the request's token, or for the one in the secrets directory the parameter `author`.
std::string read_author(const HttpRequest& request);
/// Accepts what parse_duration does, and a number of days up to `day_count_max`, such as "7d".
std::chrono::seconds parse_long_duration(const std::string& text, uint64_t day_count_max);
std::optional<uint64_t> find_integer_parameter(const HttpRequest& request, std::string_view name);

/// Throws HttpError 503.
[[noreturn]] void throw_missing_rules();
/// Waits until this node runs every change that was active anywhere before the call. Throws HttpError 503 if two
/// voters do not confirm that in time. Unless `ignores_pending_set`, it also waits for the activation of a pending set
/// that a filter has run.
void wait_for_current_rules(AdminApi& api, bool ignores_pending_set = false);
/// Calls wait_for_current_rules, and returns the set that this node then runs.
std::shared_ptr<const rules::RuleSet> get_current_rules(AdminApi& api);
/// Returns `version`, by default the one that this node runs. Throws HttpError if the node does not have it.
replication::RuleSet load_rule_version(AdminApi& api, std::optional<uint64_t> version = std::nullopt);

/// Returns the peak memory of decoding, editing and compiling the rule set that this node runs, with a change that was
/// sent as `request_size` bytes.
size_t estimate_rule_set_bytes(AdminApi& api, size_t request_size = 0);

void add_rules_query_endpoints(AdminApi& api);

}  // namespace seawall
