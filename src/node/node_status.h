#pragma once

#include <chrono>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "config/secrets.h"
#include "replication/model/quorum.h"
#include "replication/model/roster.h"

namespace seawall {

enum class ServiceState : uint8_t { kUnreachable, kDown, kDegraded, kReady };

std::string_view to_string(ServiceState state);

/// The fields of GET /v1/status that stops and upgrades use. An unreachable node has only its name, role and site.
struct NodeStatus {
  std::string name;
  Role role = Role::kFilter;
  ServiceState state = ServiceState::kUnreachable;
  /// For the operator, such as "degraded (loading a snapshot)".
  std::string description;
  int pid = 0;
  double uptime_seconds = 0;
  uint64_t consecutive_crash_count = 0;
  std::string binary;
  std::string build;
  uint32_t rule_format = 0;
  bool is_voter = false;
  bool is_primary = false;
  bool is_intact = false;
  bool is_verified = false;
  bool is_draining = false;
  bool is_stop_pending = false;
  bool has_quorum = false;
  bool has_stalled_worker = false;
  bool is_bypassed = false;
  size_t router_count = 0;
  size_t connected_router_count = 0;
  uint64_t log_index = 0;
  uint64_t session_count = 0;
  uint64_t rule_version = 0;
  /// The nodes that have neither left nor been lost, according to this node's log.
  std::vector<std::string> member_names;
  std::string site;

  [[nodiscard]] bool is_reachable() const { return state != ServiceState::kUnreachable; }
  [[nodiscard]] bool is_ready() const { return state == ServiceState::kReady; }
  [[nodiscard]] bool is_in_service() const { return state >= ServiceState::kDegraded; }
  [[nodiscard]] replication::NodeKind get_kind() const;
};

using NodeStatuses = std::vector<NodeStatus>;

NodeStatus parse_node_status(const nlohmann::json& status);
/// Asks all nodes of `config` at once.
NodeStatuses fetch_node_statuses(const ClusterConfig& config, const Secrets& secrets,
                                 std::chrono::milliseconds timeout);
/// Returns nullptr if no node has `name`.
const NodeStatus* find_status(const NodeStatuses& nodes, std::string_view name);
replication::NodeCounts count_roster_nodes(const ClusterConfig& config);

}  // namespace seawall
