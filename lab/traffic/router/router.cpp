#include "lab/traffic/router/router.h"

#include "io/clock.h"

namespace seawall::lab {

BfdEndpoint make_router_endpoint(const RouterConfig& router, std::span<const NodeConfig> nodes,
                                 SessionCallback on_change) {
  BfdEndpoint endpoint{.local_address = router.bfd_address};
  std::vector<NodeId> ids;
  for (const NodeConfig& node : nodes) {
    endpoint.peer_addresses.push_back(node.bfd_ready_address);
    endpoint.peer_addresses.push_back(node.bfd_usable_address);
    ids.push_back(node.id);
  }
  endpoint.on_session_change = [ids, on_change = std::move(on_change)](size_t peer_index, bool is_up) {
    on_change(ids[peer_index / 2], peer_index % 2 == 0, is_up);
  };
  return endpoint;
}

Router::Router(const TrafficSettings& settings, const ClusterConfig& cluster, Checker& checker)
    : settings_(settings.router),
      checker_(checker),
      builder_(settings.router, cluster),
      random_(settings.seed),
      routes_(std::make_shared<Routes>(builder_.build_routes({}, mix_bits(settings.seed)))),
      convergence_thread_([this](const std::stop_token& stop) { run_convergence(stop); }) {
  checker.update_history([&](History& history) { history.convergence_time = settings_.convergence_time; });
  if (settings.agent_port != 0) return;
  transport_.emplace(make_bfd_endpoints(cluster),
                     bfd::Timing{cluster.bfd_interval, static_cast<uint8_t>(cluster.bfd_multiplier)});
}

std::vector<BfdEndpoint> Router::make_bfd_endpoints(const ClusterConfig& cluster) {
  std::vector<BfdEndpoint> endpoints;
  for (const RouterConfig& router : cluster.routers) {
    std::vector<NodeConfig> nodes = cluster.nodes;
    std::erase_if(nodes, [&](const NodeConfig& node) { return &get_router(cluster, node) != &router; });
    if (nodes.empty()) continue;
    endpoints.push_back(make_router_endpoint(router, nodes, std::bind_front(&Router::record_session_change, this)));
  }
  // A node declares the session down when the router is silent for the detection time, less one interval of phase.
  endpoints.front().is_healthy = [this, stall_min = cluster.bfd_interval * std::max(cluster.bfd_multiplier - 1, 1U)] {
    detect_stall(stall_min);
    return true;
  };
  return endpoints;
}

void Router::detect_stall(Duration stall_min) {
  const Instant now = read_clock();
  const Instant previous = std::exchange(last_bfd_run_, now);
  if (previous == Instant() || now - previous < stall_min) return;
  checker_.update_history([&](History& history) { history.stalls.add({previous, now}); });
}

void Router::record_session_change(NodeId node, bool is_ready_session, bool is_up) {
  NodeSet& up_nodes = is_ready_session ? health_.ready : health_.usable;
  if (up_nodes[node] == is_up) return;
  up_nodes[node] = is_up;
  schedule_change({read_clock() + settings_.convergence_time, health_});
}

void Router::schedule_route_changes(Instant timeline_begin) {
  for (const Duration time : settings_.reseed_times) schedule_change({timeline_begin + time});
  for (const SiteMove& move : settings_.site_moves) {
    schedule_change({.time = timeline_begin + move.start, .moved_fraction = move.fraction});
  }
}

void Router::schedule_change(const Change& change) {
  const std::scoped_lock lock(mutex_);
  changes_.emplace(change.time, change);
  changes_condition_.notify_one();
}

void Router::run_convergence(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    const Duration delay = changes_.empty() ? std::chrono::hours(1) : changes_.begin()->first - read_clock();
    if (delay > Duration::zero()) {
      changes_condition_.wait_for(lock, stop, delay, [&, count = changes_.size()] { return changes_.size() != count; });
      continue;
    }
    const Change change = changes_.extract(changes_.begin()).mapped();
    lock.unlock();
    apply_change(change);
    lock.lock();
  }
}

void Router::apply_change(const Change& change) {
  if (change.moved_fraction) builder_.move_flows(*change.moved_fraction, random_);
  const uint64_t seed = change.health || change.moved_fraction ? routes_->seed : mix_bits(routes_->seed);
  auto routes = std::make_shared<const Routes>(builder_.build_routes(change.health.value_or(routes_->health), seed));
  // The history takes the time at which the change was due, so that a late thread is not the product's fault.
  checker_.update_history([&](History& history) {
    for (size_t node = 0; node < kNodeCountMax; ++node) {
      history.nodes[node].ready.set(routes->health.ready[node], change.time - settings_.convergence_time);
      history.nodes[node].usable.set(routes->health.usable[node], change.time - settings_.convergence_time);
      history.nodes[node].used.set(routes->used[node], change.time);
    }
  });
  const std::scoped_lock lock(mutex_);
  routes_ = std::move(routes);
  current_routes_ = routes_.get();
}

void Router::refresh_snapshot(std::shared_ptr<const Routes>& snapshot) const {
  if (snapshot && snapshot.get() == current_routes_) return;
  const std::scoped_lock lock(mutex_);
  snapshot = routes_;
}

}  // namespace seawall::lab
