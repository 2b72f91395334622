#include "node/admin/rule_history.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "io/http/admin_client.h"
#include "io/http/cluster_status.h"
#include "rules/changes/push_merge.h"
#include "rules/formats/codec.h"
#include "storage/rule_store.h"

namespace seawall {
namespace {

/// Returns whether every node answers, and none has run a version between `lower_version` and `upper_version`. One
/// node's history does not suffice, because it lacks the versions that the node missed.
bool are_versions_skipped(AdminApi& api, uint64_t lower_version, uint64_t upper_version) {
  const WorkerContext& context = api.get_context();
  nlohmann::json statuses = nlohmann::json::array({api.get_status()});
  for (const NodeConfig& node : context.get_cluster().nodes) {
    nlohmann::json history;
    try {
      history = AdminClient(node, context.get_secrets()).get_json("/v1/rules/history");
    } catch (const Error&) {
      return false;
    }
    for (const nlohmann::json& entry : history.at("versions")) {
      if (entry.at("version") > lower_version && entry.at("version") < upper_version) return false;
    }
    statuses.push_back({{"name", node.name}});
  }
  return list_omitted_nodes(statuses).empty();
}

/// Returns whether `entry` of this node's history has a change that the active `log` lacks. A restarted filter runs
/// and records an accepted set, which a failover can still lose.
bool is_abandoned_set(const replication::RuleSet& entry, const rules::ChangeLog& log) {
  return log.has_abandoned_change(rules::decode_change_log(entry.get_change_log(), entry.id.version));
}

}  // namespace

uint64_t find_previous_policy(AdminApi& api, const rules::ChangeLog& log, rules::ServerChoice server_choice) {
  const uint64_t version_min = log.find_rollback_version_min(server_choice == rules::ServerChoice::kReplace);
  for (const replication::RuleSet& entry : api.get_rule_store().list_history()) {
    const uint64_t version = entry.id.version;
    if (version >= log.policy_version) continue;
    if (const auto stored = api.get_rule_store().find_in_history(version); stored && is_abandoned_set(*stored, log))
      continue;
    if (version >= version_min ||
        (!log.has_policy_record() && are_versions_skipped(api, version, log.policy_version))) {
      return version;
    }
    break;
  }
  throw HttpError(
      kHttpNotFound,
      fmt::format("this node does not have the policy before version {}; give a version from `seawall rules history`",
                  log.policy_version));
}

std::vector<rules::Server> list_restored_servers(AdminApi& api, const rules::Spec& active,
                                                 const rules::Spec& proposed) {
  std::vector<rules::Server> added_servers = rules::list_missing_servers(proposed.servers, active);
  std::erase_if(added_servers, [&](const rules::Server& server) {
    return std::ranges::any_of(rules::find_servers(active, server.address),
                               std::bind_front(rules::is_conflicting, std::cref(server)));
  });
  const std::vector<replication::RuleSet> history = api.get_rule_store().list_history();
  if (history.empty() || history.back().id.version > 1) return added_servers;
  rules::Spec unseen{.servers = added_servers};
  for (const replication::RuleSet& entry : history) {
    if (unseen.servers.empty()) break;
    if (const auto earlier = api.get_rule_store().find_in_history(entry.id.version)) {
      unseen.servers = rules::list_missing_servers(unseen.servers, rules::decode(*earlier->content));
    }
  }
  return rules::list_missing_servers(added_servers, unseen);
}

}  // namespace seawall
