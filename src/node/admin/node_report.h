#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "node/workers/packet_plane.h"
#include "replication/model/status.h"

namespace seawall {

namespace rules {
struct Spec;
}

/// One reading of everything that a node reports about itself.
struct NodeReport {
  NodeConfig node;
  replication::Status replica;
  Health health = Health::kDown;
  bool has_stalled_worker = false;
  std::string output_failure;  ///< Why a filter cannot send, if so.
  bool is_bypassed = false;
  bool is_stop_pending = false;
  Duration uptime{};
  size_t router_count = 0;
  /// The routers whose BFD session with the node's usable address is up.
  size_t connected_router_count = 0;
  /// A router has negotiated over twice the detection time that the cluster file asks for.
  bool is_bfd_slow = false;
  std::vector<NamedValue> counters;
  std::vector<NamedValue> recent_increases;  ///< See RecentCounters.
  std::optional<Duration> disk_error_age;
  /// Time until sessions of the shortest timeout class expire again. Until then none does.
  Duration shortest_hold_remaining{};
};

/// Completes `report` with the figures that depend on the running rule set.
void add_rule_figures(const rules::Spec& spec, NodeReport& report);

/// Returns the replica's totals, under the names that the status and the metrics use.
std::vector<NamedValue> list_replica_counters(const replication::Counters& counters);

/// Returns the body of GET /v1/status.
nlohmann::json format_status(const NodeReport& report);

/// Returns the body of GET /metrics, in Prometheus's text format.
std::string format_metrics(const NodeReport& report);

/// Removes the counters of timed blocks, whose labels contain a client address, for the monitor port.
void remove_block_counters(NodeReport& report);
void remove_block_counters(nlohmann::json& status);

}  // namespace seawall
