#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "io/datagram/datagram_port.h"

namespace seawall {

struct UdpPortOptions {
  Endpoint local;        ///< Port 0 lets the kernel choose.
  bool offloads = true;  ///< UDP_GRO and UDP_SEGMENT. Without them every datagram is one kernel packet.
  /// Never reorder the payloads of one send(). Only neighbours of equal size then share a kernel packet.
  bool preserve_order = false;
  bool timestamps = false;                      ///< For get_arrival_time and get_backlog_age.
  std::chrono::nanoseconds receive_interval{};  ///< See ReceivePacer. Zero reads each datagram as soon as it arrives.
  std::size_t buffer_bytes = std::size_t{32} << 20U;  ///< Without CAP_NET_ADMIN, net.core.rmem_max limits it.
  std::size_t buffer_bytes_max = 0;  ///< If higher, the usual size of the receive buffer. See ReceiveBufferSizer.
};

/// Opens one UDP socket. Throws Error if `options.local` is in use or is not an address of this machine.
std::unique_ptr<DatagramPort> open_udp_port(const UdpPortOptions& options);

/// Opens `port_count` sockets on one address with SO_REUSEPORT, one per worker. The kernel spreads outer flows over
/// them. Throws Error as open_udp_port does, also when another process has such a group on the address.
std::vector<std::unique_ptr<DatagramPort>> open_udp_port_group(const UdpPortOptions& options, std::size_t port_count);

}  // namespace seawall
