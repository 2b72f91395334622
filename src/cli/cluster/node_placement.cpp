#include "cli/cluster/node_placement.h"

#include <algorithm>

#include "base/error.h"

namespace seawall {
namespace {

/// Prefers an id above all others, so that a removed node's old disk or process cannot be taken for the new node's.
NodeId choose_node_id(const ClusterConfig& cluster) {
  const size_t highest = std::ranges::max(cluster.nodes, {}, &NodeConfig::id).id;
  for (size_t step = 1; step < kNodeCountMax; ++step) {
    const auto id = static_cast<NodeId>((highest + step) % kNodeCountMax);
    if (std::ranges::count(cluster.nodes, id, &NodeConfig::id) == 0) return id;
  }
  throw Error("a cluster has at most {} nodes; remove one first", kNodeCountMax);
}

}  // namespace

NodeConfig move_node(NodeConfig node, const MachineAddresses& machine) {
  const Address previous = node.peer_address.address;
  if (!machine.second_address && node.bfd_usable_address.address != previous && !previous.is_loopback()) {
    throw Error("the nodes of this cluster have two addresses for BFD; give --second-address too");
  }
  for (const auto& [key, endpoint] :
       {std::pair{"admin_address", node.admin_address}, {"monitor_address", node.monitor_address}}) {
    const Address& address = endpoint.address;
    const bool is_on_every_machine = address.is_loopback() || address == Address{} || address == Address::from_ipv4(0);
    if (address == previous || (is_on_every_machine && !previous.is_loopback())) continue;
    throw Error(
        "the {} of {} is {}, apart from its peer_address, so --address cannot give the new one; write the node's "
        "[[node]] table in cluster.toml, and repeat the command without --address",
        key, node.name, to_string(endpoint));
  }
  for (Endpoint* endpoint : {&node.packet_address, &node.summary_address, &node.admin_address, &node.monitor_address}) {
    if (endpoint->address == previous) endpoint->address = machine.address;
  }
  node.peer_address.address = node.bfd_ready_address.address = machine.address;
  node.bfd_usable_address.address = machine.second_address.value_or(machine.address);
  return node;
}

NodeConfig make_new_node(const ClusterConfig& cluster, const std::string& name, Role role,
                         const std::optional<MachineAddresses>& machine) {
  NodeConfig node = *std::ranges::find(cluster.nodes.rbegin(), cluster.nodes.rend(), role, &NodeConfig::role);
  const NodeId id = choose_node_id(cluster);
  if (machine) {
    node = move_node(node, *machine);
  } else if (node.peer_address.address.is_loopback()) {
    const uint16_t base_port = node.peer_address.port - make_loopback_node(node.id, name, role, 0).peer_address.port;
    const unsigned worker_count = node.worker_count;
    node = make_loopback_node(id, name, role, base_port);
    set_worker_count(node, worker_count);
  } else {
    throw Error("the cluster is not on loopback; give the new machine's --address");
  }
  node.id = id;
  node.name = parse_node_name(name);
  node.is_voter = false;
  node.cores.clear();
  return node;
}

}  // namespace seawall
