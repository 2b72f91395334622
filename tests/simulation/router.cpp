#include "tests/simulation/router.h"

#include "replication/model/timing.h"

namespace seawall::simulation {

using replication::Health;

NodeMask Router::get_nodes_in_use(size_t router, bool selects_filters) const {
  NodeMask ready;
  NodeMask degraded;
  for (const Node& node : world_.nodes) {
    if (node.is_filter() != selects_filters) continue;
    ready[node.get_id()] = get_known_health(router, node.get_id()) == Health::kReady;
    degraded[node.get_id()] = get_known_health(router, node.get_id()) == Health::kDegraded;
  }
  return ready.any() ? ready : degraded;
}

NodeMask Router::get_mirror_trackers(size_t router, size_t session_index) const {
  if (world_.scenario.tap_trackers.any()) return world_.scenario.tap_trackers;
  if (world_.scenario.has_static_mirror) return world_.configured_nodes & ~world_.select_nodes(&Node::is_filter);
  const NodeMask trackers = get_nodes_in_use(router, false);
  if (!world_.scenario.site_delays) return trackers;
  const NodeMask site = world_.scenario.get_site_nodes(session_index % kSiteCapacity);
  if ((site & get_nodes_in_use(router, true)).none()) return trackers;
  if ((site & trackers).any()) return site & trackers;
  return site & world_.select_nodes([&](const Node& node) {
    return !node.is_filter() && get_known_health(router, node.get_id()) == Health::kDegraded;
  });
}

std::optional<size_t> Router::select_node(NodeMask candidates, size_t session_index) {
  std::optional<size_t> selected;
  uint64_t highest_weight = 0;
  for_each_index(candidates, [&](size_t id) {
    const uint64_t weight = Random(session_index * kNodeCapacity + id).draw_bits();
    if (weight < highest_weight) return;
    highest_weight = weight;
    selected = id;
  });
  return selected;
}

void Router::on_step() {
  for (Node& node : world_.nodes) {
    replication::Routing routing{.detection_time = world_.scenario.detection_time, .may_have_stale_session = false};
    for (size_t router = 0; router < world_.scenario.router_count; ++router) advance_path(node, router, routing);
    if (world_.scenario.has_static_mirror && !node.is_filter()) routing.ready_routers = routing.usable_routers = 0;
    if (const NodeMask taps = world_.scenario.tap_trackers; taps.any()) {
      routing.fixed_mirror_trackers = replication::NodeSet(taps.to_ullong());
    }
    node.set_routing(routing);
  }
}

void Router::forward_query(const Node& filter, size_t router) {
  const auto is_linked = [&](const Node& node) {
    return node.are_workers_running() && world_.get_time() >= node.router_cut_until.at(router);
  };
  if (!filter.is_displaced() || !is_linked(filter) || world_.get_time() % replication::kPollInterval != 0ms) return;
  NodeMask filters = get_nodes_in_use(router, true);
  if (world_.scenario.site_delays)
    filters &= world_.scenario.get_site_nodes(world_.scenario.nodes[filter.get_id()].site);
  const std::optional<size_t> id = select_node(filters, world_.get_time() / replication::kPollInterval);
  if (!id) return;
  const Node& other = world_.nodes[*id];
  if (is_linked(other) && other.get_health() != Health::kDown && !other.is_displaced()) {
    paths_[filter.get_id()][router].answer_time = world_.get_time();
  }
}

void Router::advance_path(Node& node, size_t router, replication::Routing& routing) {
  const Duration now = world_.get_time();
  const bool is_cut = now < node.router_cut_until.at(router);
  Path& path = paths_[node.get_id()][router];
  // A paused node learns of the failure when it resumes.
  if (path.failed_health != Health::kDown) node.record_session_failure(path.failed_health);
  if (!node.is_alive() || node.are_workers_running()) path.failed_health = Health::kDown;
  node.record_session_state(router, path.is_stale ? Health::kDown : path.known_health);
  path.signalled_health = node.get_health(router);
  const Health health = is_cut ? Health::kDown : path.signalled_health;
  if (!node.is_alive() || path.known_health != Health::kReady) path.is_stale = path.known_health == Health::kReady;
  const Health agreed_health = std::min(path.known_health, health);
  const replication::RouterSet bit = replication::RouterSet{1} << (router + world_.scenario.nodes[node.get_id()].site);
  routing.listed_routers |= bit;
  routing.ready_routers |= agreed_health == Health::kReady ? bit : 0;
  routing.usable_routers |= agreed_health != Health::kDown ? bit : 0;
  routing.may_have_stale_session |= path.is_stale;
  if (world_.scenario.forwards_queries) forward_query(node, router);
  if (now < path.answer_time + replication::kPeerTimeout) {
    routing.routers_with_other_filter = routing.routers_with_other_filter.value_or(0) | bit;
  }
  // A running node signals a withdrawal at once. Only its silence takes the detection time to notice.
  const bool is_silent = is_cut || !node.are_workers_running() || path.is_stale;
  const Duration withdrawal_delay_max = is_silent ? world_.scenario.detection_time + 30ms : kWithdrawalDelayMax;
  const Duration delay_max = health < path.known_health ? withdrawal_delay_max : 20ms;
  if (health == path.known_health) {
    path.detection_time = kForever;
    path.is_stale = false;
  } else if (path.detection_time > now + delay_max) {
    path.detection_time = now + random_.draw_between(1ms, delay_max);
  } else if (now >= path.detection_time) {
    if (health == Health::kDown && (is_cut || !node.are_workers_running())) {
      path.failed_health = path.known_health;
    }
    path.known_health = health;
    path.detection_time = kForever;
    world_.write_trace(node.get_id(), "is {} at router {}", to_string(health), router);
  }
}

}  // namespace seawall::simulation
