#include "node/router_probe.h"

#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "base/file_descriptor.h"
#include "io/clock.h"
#include "io/datagram/network_interface.h"
#include "io/socket_address.h"
#include "io/thread/thread_priority.h"
#include "packet/builder.h"
#include "replication/model/timing.h"

namespace seawall {
namespace {

/// At the filters' shared address. Routers forward it from the tunnel, unlike the nodes' other ports.
constexpr uint16_t kQueryPort = 4788;
/// A displaced filter stays out for at least five times as long, so it has the first answers before it needs them.
constexpr std::chrono::milliseconds kIdleInterval{100};
constexpr size_t kReceiveCountMax = 256;

/// The answer repeats the query. The other filter reads only `router_address` and `answer_port`.
struct Query {
  Address router_address;
  /// Random for each process, so that only a receiver of its queries can answer them.
  std::array<uint8_t, 14> nonce{};
  uint16_t answer_port = 0;
  Instant send_time;
};
static_assert(sizeof(Query) == 40);

/// The address may be missing for now; the node is then down.
FileDescriptor open_socket(const Endpoint& endpoint) {
  const SocketAddress address = SocketAddress::from_endpoint(endpoint);
  FileDescriptor descriptor(socket(address.generic.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  if (!descriptor || setsockopt(descriptor.get(), IPPROTO_IP, IP_FREEBIND, &is_enabled, sizeof(is_enabled)) != 0 ||
      bind(descriptor.get(), &address.generic, address.get_size()) != 0) {
    throw_system_error("cannot bind UDP {} for the queries of other filters", to_string(endpoint));
  }
  return descriptor;
}

Endpoint read_local_endpoint(const FileDescriptor& socket) {
  SocketAddress address;
  socklen_t size = sizeof(address);
  if (getsockname(socket.get(), &address.generic, &size) != 0) throw_system_error("cannot read a socket's address");
  return address.to_endpoint();
}

void receive_queries(const FileDescriptor& socket, const std::function<void(const Query&, const Endpoint&)>& handle) {
  for (size_t count = 0; count < kReceiveCountMax; ++count) {
    Query query;
    SocketAddress source;
    socklen_t source_size = sizeof(source);
    const ssize_t size = recvfrom(socket.get(), &query, sizeof(query), MSG_TRUNC, &source.generic, &source_size);
    if (size < 0) return;
    if (size == sizeof(query)) handle(query, source.to_endpoint());
  }
}

}  // namespace

class RouterProbe::Implementation {
 public:
  Implementation(const ClusterConfig& cluster, const NodeConfig& node, const WorkerPool& workers)
      : cluster_(cluster),
        node_(node),
        workers_(workers),
        query_socket_(open_socket({node.packet_address.address, kQueryPort})),
        own_socket_(open_socket({node.bfd_ready_address.address, 0})),
        own_endpoint_(read_local_endpoint(own_socket_)) {
    if (node.is_routed()) {
      link_socket_ = FileDescriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
      if (!link_socket_)
        throw_system_error("cannot open a packet socket for queries to the routers; grant CAP_NET_RAW");
    }
    randombytes_buf(nonce_.data(), nonce_.size());
    for (std::atomic<Instant>& time : answered_query_times_) time = replication::kNever;
    thread_ = std::jthread([this](const std::stop_token& stop_token) { run_loop(stop_token); });
  }

  [[nodiscard]] replication::RouterSet get_answering_routers() const {
    const Instant oldest_time = read_clock() - replication::kPeerTimeout;
    replication::RouterSet routers = 0;
    for (size_t index = 0; index < cluster_.routers.size(); ++index) {
      if (answered_query_times_.at(index).load() > oldest_time) routers |= replication::RouterSet{1} << index;
    }
    return routers;
  }

 private:
  void run_loop(const std::stop_token& stop_token) {
    configure_thread("router-probe", ThreadPriority::kPacket);
    for (Instant send_time = replication::kNever; !stop_token.stop_requested();) {
      const bool is_displaced = workers_.get_state()->lease.is_displaced;
      if (is_displaced && read_clock() >= send_time + replication::kPollInterval) {
        send_time = read_clock();
        for (const RouterConfig& router : cluster_.routers) {
          if (!router.sends_to(node_)) continue;
          send_through_router({router.address, nonce_, own_endpoint_.port, send_time},
                              {node_.packet_address.address, kQueryPort});
        }
      }
      const Duration timeout = is_displaced ? send_time + replication::kPollInterval - read_clock() : kIdleInterval;
      std::array<pollfd, 2> descriptors{{{query_socket_.get(), POLLIN}, {own_socket_.get(), POLLIN}}};
      poll(descriptors.data(), descriptors.size(),
           std::max(0, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count())));
      receive_queries(query_socket_, std::bind_front(&Implementation::answer_query, this));
      receive_queries(own_socket_, [this](const Query& query, const Endpoint& /*source*/) { record_answer(query); });
    }
  }

  void answer_query(const Query& query, const Endpoint& source) const {
    const auto is_sender = [&](const NodeConfig& node) {
      return node.id != node_.id && node.bfd_ready_address.address == source.address;
    };
    // Two filters that are both behind must not withdraw for each other.
    const std::shared_ptr<const WorkerState> state = workers_.get_state();
    if (workers_.get_health(read_clock()) != Health::kDown && !state->lease.is_displaced &&
        std::ranges::count(cluster_.routers, query.router_address, &RouterConfig::address) != 0 &&
        std::ranges::any_of(state->cluster->nodes, is_sender)) {
      send_through_router(query, {source.address, query.answer_port});
    }
  }

  void record_answer(const Query& query) {
    for (size_t index = 0; index < cluster_.routers.size() && query.nonce == nonce_; ++index) {
      if (cluster_.routers[index].address != query.router_address) continue;
      answered_query_times_.at(index) = std::max(answered_query_times_.at(index).load(), query.send_time);
    }
  }

  /// A failed send is a missing answer. The source port varies, or the router's hash could always select this filter.
  void send_through_router(const Query& query, const Endpoint& destination) const {
    const Bytes datagram = build_datagram({.source = own_endpoint_.address,
                                           .destination = destination.address,
                                           .source_port = static_cast<uint16_t>(0xc000 | randombytes_random()),
                                           .destination_port = destination.port,
                                           .payload = {reinterpret_cast<const uint8_t*>(&query), sizeof(query)}},
                                          {cluster_.next_hop_mac, cluster_.filter_mac});
    if (link_socket_) {
      send_on_link(ByteView(datagram).subspan(kDatagramIpOffset), query.router_address);
      return;
    }
    const SocketAddress router = SocketAddress::from_endpoint({query.router_address, node_.packet_address.port});
    sendto(own_socket_.get(), datagram.data(), datagram.size(), 0, &router.generic, router.get_size());
  }

  /// The kernel's own routes would deliver `packet` on this machine or its link, without the router.
  void send_on_link(ByteView packet, const Address& router_address) const {
    std::optional<MacAddress> mac_address;
    try {
      mac_address = find_neighbour(node_.input_interface, router_address);
    } catch (const Error&) {  // The process has no free descriptor.
      return;
    }
    if (!mac_address) return;
    sockaddr_ll router{.sll_family = AF_PACKET,
                       .sll_protocol = htons(kEtherTypeIpv4),
                       .sll_ifindex = static_cast<int>(if_nametoindex(node_.input_interface.c_str())),
                       .sll_halen = sizeof(MacAddress)};
    std::ranges::copy(*mac_address, router.sll_addr);
    sendto(link_socket_.get(), packet.data(), packet.size(), 0, reinterpret_cast<const sockaddr*>(&router),
           sizeof(router));
  }

  const ClusterConfig& cluster_;
  const NodeConfig& node_;
  const WorkerPool& workers_;
  FileDescriptor query_socket_;
  FileDescriptor own_socket_;   ///< Sends everything, and receives the answers.
  FileDescriptor link_socket_;  ///< Sends instead on a routed filter.
  Endpoint own_endpoint_;
  decltype(Query::nonce) nonce_{};
  std::array<std::atomic<Instant>, ClusterConfig::kRouterCountMax> answered_query_times_;
  std::jthread thread_;
};

RouterProbe::RouterProbe(const ClusterConfig& cluster, const NodeConfig& node, const WorkerPool& workers) {
  const bool has_shared_address = node.packet_address.address != node.bfd_ready_address.address &&
                                  !node.packet_address.address.is_loopback() &&
                                  node.packet_address.address.is_ipv4() == node.bfd_ready_address.address.is_ipv4();
  // Filters that differ in their port are on one machine, and have no common tunnel.
  const auto has_other_port = [&](const NodeConfig& other) {
    return other.role == Role::kFilter && other.packet_address.address == node.packet_address.address &&
           other.packet_address.port != node.packet_address.port;
  };
  if (node.role != Role::kFilter || !has_shared_address || std::ranges::any_of(cluster.nodes, has_other_port)) return;
  implementation_ = std::make_unique<Implementation>(cluster, node, workers);
}

RouterProbe::~RouterProbe() = default;

replication::RouterSet RouterProbe::get_answering_routers() const {
  return implementation_ ? implementation_->get_answering_routers() : 0;
}

}  // namespace seawall
