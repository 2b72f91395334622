#include "node/node_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "io/http/cluster_status.h"

namespace seawall {
namespace {

using nlohmann::json;

constexpr std::array<EnumName<ServiceState>, 4> kStateNames{{{"unreachable", ServiceState::kUnreachable},
                                                             {"down", ServiceState::kDown},
                                                             {"degraded", ServiceState::kDegraded},
                                                             {"ready", ServiceState::kReady}}};

std::string describe_state(const json& status) {
  std::string text = status.at("state");
  if (const std::string reason = status.value("reason", ""); !reason.empty()) text += fmt::format(" ({})", reason);
  if (const auto fraction = status.value("snapshot_fraction", json()); fraction.is_number()) {
    text += fmt::format(", {:.0f}% of the snapshot", 100 * fraction.get<double>());
  }
  return text;
}

}  // namespace

std::string_view to_string(ServiceState state) { return format_enum(state, kStateNames); }

replication::NodeKind NodeStatus::get_kind() const {
  if (role == Role::kFilter) return replication::NodeKind::kFilter;
  return is_voter ? replication::NodeKind::kVoter : replication::NodeKind::kNonVotingTracker;
}

NodeStatus parse_node_status(const json& status) {
  NodeStatus node{.name = status.at("name"),
                  .role = parse_enum(status.at("role").get<std::string>(), kRoleNames),
                  .state = parse_enum(status.at("state").get<std::string>(), kStateNames),
                  .description = describe_state(status),
                  .site = status.value("site", "")};
  if (!node.is_reachable()) return node;
  const auto read_field = [&](const char* key, auto& field) { field = status.value(key, field); };
  read_field("pid", node.pid);
  read_field("uptime_seconds", node.uptime_seconds);
  read_field("binary", node.binary);
  read_field("build", node.build);
  read_field("is_voter", node.is_voter);
  read_field("is_primary", node.is_primary);
  read_field("is_intact", node.is_intact);
  read_field("is_verified", node.is_verified);
  read_field("is_draining", node.is_draining);
  read_field("is_stop_pending", node.is_stop_pending);
  read_field("has_quorum", node.has_quorum);
  read_field("has_stalled_worker", node.has_stalled_worker);
  read_field("is_bypassed", node.is_bypassed);
  read_field("router_count", node.router_count);
  read_field("connected_router_count", node.connected_router_count);
  read_field("log_index", node.log_index);
  read_field("session_count", node.session_count);
  read_field("rule_version", node.rule_version);
  node.rule_format = status.value("rule_format", 1);  // Commit 1fad856 reads only that format, and reports none.
  node.consecutive_crash_count = status.value(json::json_pointer("/counters/consecutive_crashes"), uint64_t{0});
  for (const json& peer : status.value("peers", json::array())) {
    if (peer.at("is_member")) node.member_names.push_back(peer.at("name"));
  }
  return node;
}

NodeStatuses fetch_node_statuses(const ClusterConfig& config, const Secrets& secrets,
                                 std::chrono::milliseconds timeout) {
  const json cluster_status = fetch_cluster_status(config, secrets, timeout);
  NodeStatuses nodes;
  std::ranges::transform(cluster_status.at("nodes"), std::back_inserter(nodes), parse_node_status);
  return nodes;
}

const NodeStatus* find_status(const NodeStatuses& nodes, std::string_view name) {
  const auto node = std::ranges::find(nodes, name, &NodeStatus::name);
  return node == nodes.end() ? nullptr : &*node;
}

replication::NodeCounts count_roster_nodes(const ClusterConfig& config) {
  return {static_cast<size_t>(std::ranges::count(config.nodes, true, &NodeConfig::is_voter)),
          static_cast<size_t>(std::ranges::count(config.nodes, Role::kFilter, &NodeConfig::role))};
}

}  // namespace seawall
