#include "io/datagram/datagram_udp.h"

#include <netinet/udp.h>

#include "io/datagram/udp_port.h"

namespace seawall {

std::shared_ptr<SocketQueue> bind_udp_socket(const UdpPortOptions& options, bool reuse_port) {
  const auto address = SocketAddress::from_endpoint(options.local);
  FileDescriptor socket(::socket(address.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!socket) throw_system_error("cannot create a UDP socket for {}", to_string(options.local));
  set_socket_buffers(socket, options.buffer_bytes);
  // A full send buffer is worth a short wait, but an unresolved neighbour must not stall the worker.
  set_socket_option(socket, SOL_SOCKET, SO_SNDTIMEO, timeval{0, 2000});
  if (reuse_port) set_socket_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  // RFC 7348, section 5: a zero checksum must be accepted, which Linux does by default only over IPv4.
  if (!options.local.address.is_ipv4()) set_socket_option(socket, SOL_UDP, UDP_NO_CHECK6_RX, 1);
  if (options.offloads) set_socket_option(socket, SOL_UDP, UDP_GRO, 1);
  if (options.timestamps) set_socket_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  if (bind(socket.get(), &address.generic, address.get_size()) != 0) {
    throw_system_error("cannot bind UDP address {}; check that it belongs to this machine and that no process uses it",
                       to_string(options.local));
  }
  auto queue = std::make_shared<SocketQueue>(std::move(socket));
  if (options.buffer_bytes_max > options.buffer_bytes) {
    queue->enable_buffer_sizing(options.buffer_bytes, options.buffer_bytes_max);
  }
  return queue;
}

SharedSockets bind_udp_socket_group(const UdpPortOptions& options, size_t socket_count) {
  // SO_REUSEPORT would silently share the traffic with another process's group; an exclusive bind detects one.
  UdpPortOptions group_options = options;
  group_options.local = bind_udp_socket(options)->read_local_endpoint();
  SharedSockets sockets;
  while (sockets.size() < socket_count) sockets.push_back(bind_udp_socket(group_options, socket_count > 1));
  return sockets;
}

std::unique_ptr<DatagramPort> open_udp_port(const UdpPortOptions& options) {
  return std::make_unique<UdpPort>(bind_udp_socket(options), options);
}

std::vector<std::unique_ptr<DatagramPort>> open_udp_port_group(const UdpPortOptions& options, size_t port_count) {
  std::vector<std::unique_ptr<DatagramPort>> ports;
  for (auto& socket : bind_udp_socket_group(options, port_count)) {
    ports.push_back(std::make_unique<UdpPort>(std::move(socket), options));
  }
  return ports;
}

}  // namespace seawall
