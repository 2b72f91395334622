#pragma once

#include <memory>
#include <string>

#include "io/datagram/datagram_udp.h"
#include "io/datagram/routed_link.h"

namespace seawall {

struct PortGroupOptions {
  UdpPortOptions udp;
  size_t port_count = 1;
  /// If set, AF_XDP carries the packets on this interface; `udp.local` must be IPv4. The UDP sockets carry whatever
  /// it cannot (see XdpProgram and XdpSender), so a mismatch with the network costs speed, not packets.
  std::string xdp_interface;
  /// DatagramPort::send_flows chooses the source port by flow hash. Only such sends use AF_XDP.
  bool has_source_port_per_flow = false;
  /// Also receives mirror copies in GRE to the address of `udp.local`, if the process has CAP_NET_RAW.
  bool accepts_gre = false;
  /// If set, also receives every frame that arrives on this interface, from kTapSource.
  std::string mirror_interface;
  /// If set, AF_XDP also receives the packets that are routed to this machine, and sends everything without its tunnel.
  /// `udp.local` must be IPv4, and `xdp_interface` empty.
  std::optional<RoutedLinkOptions> routed_link;
};

enum class PacketPath : uint8_t { kSockets, kXdpCopy, kXdpZeroCopy };

struct PortGroupStatus {
  PacketPath path = PacketPath::kSockets;
  bool accepts_gre = false;
  bool has_tap = false;
  size_t receive_buffer_bytes = 0;  ///< Of each socket, as granted.
  uint64_t drop_count = 0;          ///< Kernel packets dropped at any full queue.
  uint64_t xdp_frame_shortage_count = 0;
};

/// The receive queues of one node, and a DatagramPort on them for each worker. Every queue is assigned to one port,
/// and the others read it while it has a backlog. Each datagram is in VXLAN, whatever format it arrived in.
class PortGroup {
 public:
  /// Throws an Error if an address or an interface cannot be bound.
  explicit PortGroup(const PortGroupOptions& options);

  /// Call it once for each `index` below `port_count`. The port may outlive the group. Its read_drop_count covers
  /// only its own UDP socket, and it has no arrival times.
  std::unique_ptr<DatagramPort> open_port(size_t index) const;

  /// Costs a few system calls. Any thread may call it.
  PortGroupStatus read_status() const;
  /// With a routed_link, returns why packets cannot arrive or go to `next_hop`, or an empty string. Any thread may call
  /// it.
  std::string find_routed_failure(const Endpoint& next_hop) const;

 private:
  struct Queues;
  class Port;

  std::shared_ptr<Queues> queues_;
};

}  // namespace seawall
