#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "io/bfd/bfd_transport.h"
#include "lab/checker/checker.h"
#include "lab/traffic/model/pacing.h"
#include "lab/traffic/router/routes.h"

namespace seawall::lab {

using SessionCallback = std::function<void(NodeId node, bool is_ready_session, bool is_up)>;

/// Returns the router's end of both BFD sessions of each of `nodes`.
BfdEndpoint make_router_endpoint(const RouterConfig& router, std::span<const NodeConfig> nodes,
                                 SessionCallback on_change);

/// The control plane of the routers and of the mirror. It learns health only by BFD, as a real router does.
class Router {
 public:
  Router(const TrafficSettings& settings, const ClusterConfig& cluster, Checker& checker);

  /// Schedules the new hash seeds and the moves between sites.
  void schedule_route_changes(Instant timeline_begin);
  /// Only one thread calls it: the router's own BFD thread or, with agents, the one that reads their reports.
  void record_session_change(NodeId node, bool is_ready_session, bool is_up);

  /// Replaces `snapshot` if the routes have changed since it was taken.
  void refresh_snapshot(std::shared_ptr<const Routes>& snapshot) const;

 private:
  struct Change {
    Instant time;
    std::optional<Health> health;  ///< Empty for a new hash seed or a move.
    std::optional<double> moved_fraction;
  };

  std::vector<BfdEndpoint> make_bfd_endpoints(const ClusterConfig& cluster);
  void detect_stall(Duration stall_min);
  void schedule_change(const Change& change);
  void run_convergence(const std::stop_token& stop);
  void apply_change(const Change& change);

  const RouterSettings& settings_;
  Checker& checker_;
  RouteBuilder builder_;  ///< Belongs to the convergence thread.
  Random random_;         ///< Likewise.

  Health health_;           ///< Belongs to the BFD thread.
  Instant last_bfd_run_{};  ///< Likewise.

  mutable std::mutex mutex_;
  std::condition_variable_any changes_condition_;
  std::multimap<Instant, Change> changes_;
  std::shared_ptr<const Routes> routes_;
  std::atomic<const Routes*> current_routes_{nullptr};  ///< Only compared, to skip the mutex.

  std::jthread convergence_thread_;
  std::optional<BfdTransport> transport_;  ///< Empty if agents run BFD.
};

}  // namespace seawall::lab
