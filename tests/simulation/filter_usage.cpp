#include "tests/simulation/filter_usage.h"

namespace seawall::simulation {

using replication::Health;

const Node* FilterUsage::find_reachable_holder(const Node& filter, Duration duration,
                                               const std::function<Duration(const Node&)>& get_holding_time) const {
  const Duration start = world_.get_time() - duration;
  // A stalled filter reaches no node. That is no excuse if it has come into use during or after the stall.
  const size_t id = filter.get_id();
  if (filter.get_stall_end() > std::max({start, down_times_.at(id), unused_stall_ends_.at(id)})) return nullptr;
  const auto holder = std::ranges::find_if(world_.nodes, [&](const Node& node) {
    return &node != &filter && std::max({get_holding_time(node), node.get_verification_time(),
                                         world_.get_reachable_time(filter, node)}) <= start;
  });
  return holder == world_.nodes.end() ? nullptr : &*holder;
}

bool FilterUsage::returns_as_last_filter(const Node& filter) const {
  const Duration down_time = get_down_time(filter);
  return down_time + 1ms == world_.get_time() && down_time >= down_start_times_.at(filter.get_id()) + 500ms &&
         std::ranges::all_of(world_.nodes, [&](const Node& node) {
           return &node == &filter || !node.is_filter() ||
                  (node.are_workers_running() && node.get_health() == Health::kDown);
         });
}

std::optional<Finding> FilterUsage::classify_clock_stop(const Node& filter) const {
  for (size_t router = 0; router < world_.scenario.router_count; ++router) {
    if (compute_state(filter, router) >= State::kDegraded && !filter.has_unnoticed_clock_stop(router))
      return std::nullopt;
  }
  if (!filter.has_unnoticed_clock_stop(0) && !filter.has_unnoticed_clock_stop(1)) return std::nullopt;
  const Duration detection_end = filter.get_clock_stop_start() + world_.scenario.detection_time;
  // A filter without a router link gets no packet, except those on their way.
  const bool is_undetected = world_.get_time() < std::max(detection_end, filter.get_router_cut_end());
  return is_undetected ? Finding::kLimitUndetectedFailure : Finding::kExceptionStoppedClock;
}

FilterUsage::State FilterUsage::compute_state(const Node& filter, size_t router) const {
  const Health signalled = router_.get_signalled_health(router, filter.get_id());
  if (signalled == Health::kReady) return State::kReady;
  if (!router_.get_nodes_in_use(router, true)[filter.get_id()]) return State::kUnused;
  if (router_.get_known_health(router, filter.get_id()) == Health::kDegraded) {
    const bool has_failed = signalled == Health::kDown || world_.get_time() < filter.router_cut_until.at(router);
    return has_failed ? State::kFailed : State::kDegraded;
  }
  // Only a filter that could not signal the end of its lease is excused until the router reacts. With the default
  // detection time the router reacts within the propagation bound, so a running filter has no excuse.
  const bool was_silent = world_.get_time() <= filter.get_silence_end() + Router::kWithdrawalDelayMax;
  const bool has_slow_detection = world_.scenario.detection_time > Scenario().detection_time;
  const bool has_failed = !filter.has_served() || (was_silent && (has_slow_detection || !filter.are_workers_running()));
  return has_failed ? State::kFailed : State::kReady;
}

void FilterUsage::on_step() {
  for (const Node& node : world_.nodes) {
    if (!node.is_filter()) continue;
    const size_t id = node.get_id();
    const Health known = router_.get_known_health(id);
    Health signalled = Health::kDown;
    states_[id] = State::kUnused;
    for (size_t router = 0; router < world_.scenario.router_count; ++router) {
      signalled = std::max(signalled, router_.get_signalled_health(router, id));
      states_[id] = std::max(states_[id], compute_state(node, router));
      if (router_.get_known_health(router, id) == Health::kDown) router_down_times_[id][router] = world_.get_time();
    }
    if (known == Health::kDown && std::exchange(down_times_[id], world_.get_time()) + 1ms < world_.get_time())
      down_start_times_[id] = world_.get_time();
    if (node.get_stall_end() <= world_.get_time()) running_times_[id] = world_.get_time();
    if (world_.get_time() < node.get_clock_stop_end()) running_times_[id] += 1ms;
    if (known == Health::kDown && (signalled == Health::kDown || world_.get_time() > running_times_[id] + 250ms)) {
      unused_stall_ends_[id] = node.get_stall_end();
    }
  }
}

}  // namespace seawall::simulation
