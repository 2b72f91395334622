#pragma once

#include <atomic>
#include <thread>

#include "io/datagram/input_monitor.h"
#include "io/datagram/output_monitor.h"
#include "io/http/http_server.h"
#include "node/admin/admin_api.h"
#include "node/admin/recent_counters.h"
#include "node/attacks/attack_monitor.h"
#include "node/bgp/speaker.h"
#include "node/crash_marker.h"
#include "node/drain_controller.h"
#include "node/evidence/prefix_traffic.h"
#include "node/feeds/feed_updater.h"
#include "node/router_probe.h"
#include "node/soft_state/soft_state_channel.h"
#include "node/stop_request.h"
#include "node/traffic/traffic_collector.h"
#include "node/upstream/upstream_service.h"

namespace seawall {

struct NodeReport;

/// A running tracker or filter: starts its parts in order, serves its admin API, and stops them in reverse.
class Node final : public AdminApi {
 public:
  /// Call it on a control thread, whose priority it lowers. Throws an Error if the node cannot start.
  Node(const ClusterDirectory& directory, std::string_view name, Role role);
  ~Node() override;

  void add_route(std::string method, std::string path, RouteAccess access, HttpHandler handler) override;
  void add_monitor_route(std::string path, HttpHandler handler) override;
  void run_on_replica(const ReplicaTask& task) override;
  std::string run_request(const RequestStarter& start) override;
  std::optional<replication::RuleSet> get_active_rules() override;
  const storage::RuleStore& get_rule_store() const override { return host_.get_disk().get_rule_store(); }
  WorkerContext& get_context() override { return state_; }
  nlohmann::json get_status() override;
  void set_class_move_progress(const replication::ClassMoveProgress& progress) override {
    host_.set_class_move_progress(progress);
  }
  void set_activation_listener(std::function<void()> listener) override {
    host_.set_activation_listener(std::move(listener));
  }
  bool is_stopping() const override { return is_stopping_; }

  bgp::Speaker& get_bgp_speaker() { return bgp_speaker_; }
  DrainController& get_drain_controller() { return drain_controller_; }
  ReplicaHost& get_replica_host() { return host_; }
  StopRequest& get_stop_request() { return stop_request_; }
  /// Takes effect at once, and survives a restart. Throws an Error if it took effect but could not be stored.
  void set_bypassed(bool is_bypassed);
  /// Call it a few times per second.
  void run_maintenance();
  /// Stops all threads. Returns false if a voter could not save its table.
  [[nodiscard]] bool stop() {
    stop_parts();
    return !host_.has_flush_failed();
  }

 private:
  void start_parts();
  void stop_parts();
  /// Publishes changes to the node's own entry in the cluster file, such as a new worker count.
  void reconcile_roster();
  /// Takes the node down while it cannot receive packets, and withdraws a filter from each router to whose next hop it
  /// cannot send.
  void check_packet_ports();
  /// Moves a filter's other threads off the cores of its workers, once they no longer need them to load the table.
  void reserve_worker_cores();
  void read_prefix_traffic();
  void add_report_endpoints();
  NodeReport collect_report();
  /// Returns the counters that need no call on the replication thread.
  std::vector<NamedValue> list_local_counters();
  std::filesystem::path get_bypass_path() const;

  Instant start_instant_;
  NodeState state_;
  ReplicaHost host_;
  std::unique_ptr<PacketPlane> plane_;
  InputMonitor input_monitor_;
  OutputMonitor output_monitor_;
  RouterProbe router_probe_{state_.get_cluster(), state_.get_node(), state_.get_workers()};
  bgp::Speaker bgp_speaker_{state_.get_cluster(), state_.get_node()};
  BfdTransport bfd_;
  SoftStateChannel soft_state_;
  DrainController drain_controller_;
  StopRequest stop_request_;
  HttpServer admin_server_;
  HttpServer monitor_server_;
  std::optional<CrashMarker> crash_marker_;
  upstream::UpstreamService upstream_{*this, plane_->list_address_samplers(), state_.get_join_counter(), bgp_speaker_};
  std::optional<AttackMonitor> attack_monitor_;                 ///< On voters.
  std::optional<traffic::TrafficCollector> traffic_collector_;  ///< On voters.
  FeedUpdater feed_updater_{*this};
  RecentCounters recent_counters_;
  PrefixTraffic prefix_traffic_{state_.get_node().role, plane_->list_address_samplers()};
  std::jthread prefix_traffic_thread_;
  std::atomic<bool> is_stopping_ = false;
  bool is_roster_reconciled_ = false;
  bool has_reserved_worker_cores_ = false;
};

/// Adds the endpoints that drain, resume, stop and bypass `node`, and that tell it a peer's new address.
void add_lifecycle_endpoints(Node& node);

/// Returns the message of a successful `result`. Throws HttpError 409 for a refusal and 503 for a timeout.
std::string require_success(const replication::RequestResult& result);

}  // namespace seawall
