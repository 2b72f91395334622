#include "lab/run/node_monitor.h"

#include <fmt/core.h>

#include "base/error.h"
#include "config/secrets.h"
#include "io/clock.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr Duration kPollIntervalMin = 200ms;
constexpr Duration kPollIntervalMax = 800ms;  // A node reports pressure for at least 1 s.
/// Each poll is a TLS handshake and a status that lists every peer; five per second to 72 nodes took two cores.
constexpr Duration kPollIntervalPerNode = 10ms;
constexpr Duration kRejoinPollInterval = 20ms;

bool is_ready(const json& status) { return status.value("state", "") == "ready"; }

double get_counter(const json& status, const char* name) { return status.at("counters").at(name).get<double>(); }

/// Includes hints, in a build that has them.
double get_sync_bytes(const json& status) {
  return get_counter(status, "sync_bytes_received") + status.at("counters").value("soft_state_bytes_received", 0.0);
}

uint64_t count_refusals(const json& status) {
  uint64_t count = 0;
  for (const char* limit : {"table_full", "server_quota", "weak_cap", "weak_quota", "weak_rate"}) {
    count += status.value(json::json_pointer("/counters/inserts_refused") / limit, uint64_t{0});
  }
  return count;
}

StatusSample to_status_sample(NodeId node, const json& status) {
  const auto version = status.at("table_version").get<std::string>();
  return {.node = node,
          .is_ready = is_ready(status),
          .table_version = version == "none" ? "" : version,
          .table_digest = status.at("table_digest"),
          .session_count = status.at("session_count"),
          .weak_session_count = status.at("weak_session_count"),
          .rule_version = status.at("rule_version"),
          .is_under_pressure = status.at("under_pressure"),
          .socket_drop_count = status.at("counters").value("socket_drops", uint64_t{0}),
          .shed_count = status.value(json::json_pointer("/counters/dropped/overload"), uint64_t{0}),
          .is_loading = !status.at("snapshot_fraction").is_null(),
          .refusal_count = count_refusals(status)};
}

}  // namespace

double ClusterObservation::get_maximum(const std::string& status_key) const {
  double maximum = 0;
  for (const auto& [id, node] : nodes) {
    if (!node.is_reachable) continue;
    const json& value = node.status.at(status_key);
    maximum = std::max(maximum, value.is_boolean() ? static_cast<double>(value.get<bool>()) : value.get<double>());
  }
  return maximum;
}

NodeMonitor::NodeMonitor(const RunContext& context) : context_(context) {
  load_secrets(context.cluster_directory);  // Refuses a directory without secrets.
  for (const NodeConfig& node : context.config.nodes) observation_.nodes[node.id];
  for (const NodeConfig& node : context.config.nodes) {
    threads_.emplace_back([this, &node](const std::stop_token& stop) {
      try {
        poll_node(node, stop);
      } catch (const std::exception& error) {
        context_.log.record_failure(fmt::format("{}: {}", node.name, error.what()));
        context_.log.abort_run();
      }
    });
  }
}

void NodeMonitor::poll_node(const NodeConfig& node, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any sleeper;
  const Duration poll_interval =
      std::clamp(kPollIntervalPerNode * std::ssize(context_.config.nodes), kPollIntervalMin, kPollIntervalMax);
  while (!stop.stop_requested()) {
    if (context_.local_cluster != nullptr) {
      const NodeProcess& process = context_.local_cluster->get_node(node.id);
      if (const std::optional<int> code = process.get_unexpected_exit_code()) {
        throw Error("exited by itself with code {}. The end of its log:\n{}", *code,
                    read_last_lines(process.get_log_path(), 10));
      }
    }
    try {
      const AdminClient client(node, load_secrets(context_.cluster_directory));  // They may have been rotated.
      record_status(node, client.get_json("/v1/status", {}, 1s));
    } catch (const Error&) {
      const std::scoped_lock observation_lock(mutex_);
      observation_.nodes.at(node.id).is_reachable = false;
    }
    // BFD shows at no cost when a rejoin ends. Frequent polls would take CPU time from the rejoin that they measure.
    const bool is_rejoining = !has_reached(node.id, RejoinGoal::kReady);
    const Instant next_poll = read_clock() + poll_interval;
    do {
      sleeper.wait_for(lock, stop, is_rejoining ? kRejoinPollInterval : poll_interval, [] { return false; });
    } while (read_clock() < next_poll && !stop.stop_requested() && !context_.engine.is_node_ready(node.id));
  }
}

void NodeMonitor::record_status(const NodeConfig& node, json status) {
  const Instant now = read_clock();
  if (is_checking_) context_.engine.get_checker().record_status(to_status_sample(node.id, status));
  const std::scoped_lock lock(mutex_);
  NodeObservation& observation = observation_.nodes.at(node.id);
  const json& previous = observation.status;
  const bool is_same_process =
      previous.value("pid", 0) == status.at("pid") && previous.at("uptime_seconds") <= status.at("uptime_seconds");
  if (!is_same_process) {
    ++observation.start_count;
    observation.ready_pid = 0;
  } else if (node.role == Role::kFilter && is_ready(previous) && is_ready(status)) {
    SyncTotals& sync = observation_.sync;
    sync.seconds += to_seconds(now - observation.status_time);
    sync.change_count += get_counter(status, "changes_applied") - get_counter(previous, "changes_applied");
    sync.byte_count += get_sync_bytes(status) - get_sync_bytes(previous);
  }
  observation_.builds.insert(status.at("build").get<std::string>());
  if (status.at("is_primary").get<bool>() && is_ready(status) && observation_.primary != node.id) {
    if (observation_.primary) {
      ++observation_.primary_change_count;
      context_.log.record_event(EventKind::kPrimaryChanged, node.name, node.name + " is the primary");
    }
    observation_.primary = node.id;
  }
  observation.status = std::move(status);
  observation.status_time = now;
  observation.is_reachable = true;
  record_readiness(node, observation);
}

void NodeMonitor::record_readiness(const NodeConfig& node, NodeObservation& observation) {
  const json& status = observation.status;
  if (observation.ready_pid != 0 || !is_ready(status) || !context_.engine.is_node_ready(node.id)) return;
  if (!is_current_process(node.id, status)) return;
  observation.ready_pid = status.at("pid");
  if (observation.start_count == 1) return;
  const double seconds =
      context_.local_cluster == nullptr
          ? status.at("uptime_seconds").get<double>()
          : to_seconds(observation.status_time - context_.local_cluster->get_node(node.id).get_start_time());
  observation_.rejoin_seconds.push_back(seconds);
  context_.log.record_event(EventKind::kNodeReady, node.name,
                            fmt::format("{} is ready {:.2f} s after its start", node.name, seconds));
}

bool NodeMonitor::is_current_process(NodeId node, const json& status) const {
  return context_.local_cluster == nullptr || status.at("pid") == context_.local_cluster->get_node(node).get_pid();
}

bool NodeMonitor::has_reached(NodeId node, RejoinGoal goal) const {
  if (goal == RejoinGoal::kNone) return true;
  const std::scoped_lock lock(mutex_);
  const NodeObservation& observation = observation_.nodes.at(node);
  if (!observation.is_reachable || !is_current_process(node, observation.status)) return false;
  if (goal == RejoinGoal::kServing) return observation.status.at("state") != "down";
  return observation.ready_pid != 0 && is_ready(observation.status) && context_.engine.is_node_ready(node);
}

ClusterObservation NodeMonitor::get_observation() const {
  const std::scoped_lock lock(mutex_);
  return observation_;
}

std::string NodeMonitor::describe_node(NodeId node) const {
  const std::scoped_lock lock(mutex_);
  const NodeObservation& observation = observation_.nodes.at(node);
  const std::string& name = std::ranges::find(context_.config.nodes, node, &NodeConfig::id)->name;
  if (!observation.is_reachable) return name + " (its admin API does not answer)";
  return fmt::format("{} (state {}, BFD {}, reason \"{}\")", name, observation.status.value("state", ""),
                     context_.engine.is_node_ready(node) ? "up" : "down",
                     observation.status.value("unready_reason", ""));
}

}  // namespace seawall::lab
