#include "node/workers/packet_ports.h"

namespace seawall {
namespace {

/// The kernel doubles both. Only queued packets take memory.
constexpr size_t kBufferBytes = size_t{64} << 20U;
/// Up to 1.3 GB/s per worker, a filter's queue then outlasts WorkerPool::kHeartbeatTimeout on top of the backlog at
/// which shedding holds it, so a stall that is too short to withdraw the node loses nothing.
constexpr size_t kFilterBufferBytesMax = size_t{256} << 20U;

std::optional<RoutedLinkOptions> make_routed_link_options(const ClusterConfig& cluster, const NodeConfig& node) {
  if (!node.is_routed()) return std::nullopt;
  RoutedLinkOptions options{node.input_interface,
                            node.output_interface.empty() ? node.input_interface : node.output_interface};
  for (const RouterConfig& router : cluster.routers) {
    if (router.sends_to(node)) options.routers.push_back({router.address, cluster.get_next_hop(router)});
  }
  return options;
}

}  // namespace

PortGroup open_packet_ports(const ClusterConfig& cluster, const NodeConfig& node) {
  const bool is_filter = node.role == Role::kFilter;
  return PortGroup(
      {.udp = {.local = node.packet_address,
               .offloads = cluster.use_offloads,
               .receive_interval = kWorkerReceiveInterval,
               .buffer_bytes = kBufferBytes,
               .buffer_bytes_max = is_filter ? kFilterBufferBytesMax : 0},
       .port_count = node.worker_count,
       .xdp_interface = node.xdp_interface,
       // Loopback has no paths to spread flows over, and one source port lets them share kernel packets.
       .has_source_port_per_flow = is_filter && !node.is_routed() && !node.packet_address.address.is_loopback(),
       .accepts_gre = !is_filter,
       .mirror_interface = node.mirror_interface,
       .routed_link = make_routed_link_options(cluster, node)});
}

void append_port_values(const PortGroupStatus& status, const NodeConfig& node, std::vector<NamedValue>& values) {
  values.push_back({"socket_drops", "Kernel packets dropped at a full receive queue", status.drop_count});
  values.push_back(
      {"xdp_frame_shortages", "Times that the driver had no free AF_XDP frame", status.xdp_frame_shortage_count});
  values.push_back({"receive_buffer_bytes", "Size of each packet socket's receive buffer", status.receive_buffer_bytes,
                    "", "", true});
  for (const auto& [path, name] : {std::pair{PacketPath::kSockets, "sockets"},
                                   {PacketPath::kXdpCopy, "xdp_copy"},
                                   {PacketPath::kXdpZeroCopy, "xdp_zero_copy"}}) {
    values.push_back(
        {"packet_path", "1 for the mode in which packets arrive", status.path == path, "mode", name, true});
  }
  for (const auto& [is_present, name] :
       {std::pair{(!node.xdp_interface.empty() || node.is_routed()) && status.path == PacketPath::kSockets,
                  "xdp_unbound"},
        {!node.mirror_interface.empty() && !status.has_tap, "mirror_interface_unbound"},
        {status.receive_buffer_bytes < kBufferBytes, "small_receive_buffer"}}) {
    values.push_back({"port_problem", "1 while the packet ports have this problem", is_present, "problem", name, true});
  }
  if (node.role == Role::kTracker) {
    values.push_back({"accepts_gre", "1 if mirrors in GRE or ERSPAN are received", status.accepts_gre, "", "", true});
  }
}

}  // namespace seawall
