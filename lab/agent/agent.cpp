#include "lab/agent/agent.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <algorithm>

#include "io/socket_address.h"
#include "io/thread/thread_priority.h"
#include "lab/agent/agent_session.h"
#include "lab/traffic/router/routes.h"

namespace seawall::lab {
namespace {

std::vector<NodeConfig> list_local_nodes(const ClusterConfig& cluster, const Address& address) {
  std::vector<NodeConfig> nodes = cluster.nodes;
  std::erase_if(nodes, [&](const NodeConfig& node) { return node.peer_address.address != address; });
  if (nodes.empty()) throw Error("no node has a peer_address at {}; correct --listen", to_string(address));
  const RouterConfig& router = get_router(cluster, nodes.front());
  if (!router.address.is_loopback() || !router.bfd_address.address.is_loopback() ||
      !cluster.get_next_hop(router).address.is_loopback()) {
    throw Error(
        "every machine's agent plays the router and the next hop; give both loopback addresses in cluster.toml");
  }
  return nodes;
}

FileDescriptor open_listener(const Endpoint& local) {
  const auto address = SocketAddress::from_endpoint(local);
  FileDescriptor listener(socket(address.generic.sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int reuses_address = 1;
  if (!listener || setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &reuses_address, sizeof(reuses_address)) != 0 ||
      bind(listener.get(), &address.generic, address.get_size()) != 0 || listen(listener.get(), 1) != 0) {
    throw_system_error("cannot listen on {}", to_string(local));
  }
  return listener;
}

}  // namespace

void run_agent(const ClusterConfig& cluster, const Endpoint& local, const Address& lab_address) {
  const std::vector<NodeConfig> nodes = list_local_nodes(cluster, local.address);
  const FileDescriptor listener = open_listener(local);
  configure_thread("lab-agent", ThreadPriority::kPacket);
  fmt::print(stderr, "serving {} nodes at {}\n", nodes.size(), to_string(local));
  while (true) {
    SocketAddress peer;
    socklen_t peer_size = sizeof(peer);
    FileDescriptor socket(accept4(listener.get(), &peer.generic, &peer_size, SOCK_CLOEXEC));
    if (!socket) continue;
    try {
      if (peer.to_endpoint().address != lab_address) throw Error("it is not the address of --lab");
      AgentSession(cluster, nodes, std::move(socket)).relay_traffic();
    } catch (const Error& error) {
      fmt::print(stderr, "closed the connection from {}: {}\n", to_string(peer.to_endpoint()), error.what());
    }
  }
}

}  // namespace seawall::lab
