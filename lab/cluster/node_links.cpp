#include "lab/cluster/node_links.h"

#include <algorithm>

namespace seawall::lab {
namespace {

/// A tracker's delayed summaries go to this address plus its id.
constexpr uint32_t kFirstRelayAddress = 0x7f00'0401;  // 127.0.4.1

}  // namespace

void NodeLinks::add_routes(const Scenario& scenario, std::deque<NodeProcess>& nodes) {
  const bool impairs_local_links = scenario.impairs_local_links();
  const auto needs_proxy = [&](const NodeConfig& source, const NodeConfig& destination) {
    return source.id != destination.id && (impairs_local_links || source.site != destination.site);
  };
  for (const NodeProcess& source : nodes) {
    for (const NodeProcess& destination : nodes) {
      if (!needs_proxy(source.get_config(), destination.get_config())) continue;
      links_[{source.get_config().id, destination.get_config().id}].condition.base_delay =
          scenario.cluster.sites.get_round_trip(source.get_config(), destination.get_config()) / 2;
    }
  }
  for (const auto& [ids, link] : links_) {
    add_route(nodes.at(ids.first), nodes.at(ids.second).get_config(), link.condition.base_delay);
  }
}

void NodeLinks::add_route(NodeProcess& source, const NodeConfig& destination, Duration delay) {
  const NodeConfig& config = source.get_config();
  Link& link = links_.at({config.id, destination.id});
  LinkProxy& proxy = proxies_[std::minmax(config.site, destination.site)];
  const uint16_t proxy_port = proxy.add_listener(destination.peer_address.port, link.condition,
                                                 links_.at({destination.id, config.id}).condition);
  link.route = &source.get_fault_control().add_route(destination, proxy_port);
  if (delay == Duration::zero() || config.role != Role::kTracker) return;
  link.route->summary_relay_address = kFirstRelayAddress + config.id;
  for (uint16_t offset = 0; offset < link.route->summary_port_count; ++offset) {
    proxy.add_datagram_relay(link.route->summary_relay_address, link.route->summary_port + offset, delay);
  }
}

void NodeLinks::change_cut(NodeId source, NodeId destination, int change) {
  const std::scoped_lock lock(mutex_);
  Link& link = links_.at({source, destination});
  link.route->is_cut = (link.condition.cut_count += change) > 0;
}

void NodeLinks::change_speed(NodeId source, NodeId destination, Duration latency, double bytes_per_second, int change) {
  LinkCondition& condition = links_.at({source, destination}).condition;
  condition.delay_ns += change * latency.count();
  if (bytes_per_second > 0) condition.picoseconds_per_byte += change * static_cast<int64_t>(1e12 / bytes_per_second);
}

}  // namespace seawall::lab
