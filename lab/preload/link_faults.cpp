// Sends peer connections and summary datagrams through the lab's link proxy, and drops the datagrams of a cut link.

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <span>

#include "lab/preload/interpose.h"

namespace seawall::lab {
namespace {

std::span<const PeerRoute> get_routes() {
  const ControlBlock& block = get_control_block();
  return {block.routes.data(), block.route_count};
}

/// Returns the port of an IPv4 socket address, or 0 for any other address.
std::uint16_t get_port(const void* address, socklen_t size) {
  sockaddr_in ipv4{};
  if (address == nullptr || size < sizeof ipv4) return 0;
  std::memcpy(&ipv4, address, sizeof ipv4);
  return ipv4.sin_family == AF_INET ? ntohs(ipv4.sin_port) : 0;
}

/// Returns the route of a datagram to a tracker's summary port, if it is cut or relayed.
const PeerRoute* find_summary_route(const void* destination, socklen_t size) {
  const std::uint16_t port = get_port(destination, size);
  for (const PeerRoute& route : get_routes()) {
    if (port < route.summary_port || port >= route.summary_port + route.summary_port_count) continue;
    return route.is_cut || route.summary_relay_address != 0 ? &route : nullptr;
  }
  return nullptr;
}

const PeerRoute* find_summary_route(const msghdr& message) {
  return find_summary_route(message.msg_name, message.msg_namelen);
}

ssize_t get_message_size(const msghdr& message) {
  size_t size = 0;
  for (const iovec& buffer : std::span(message.msg_iov, message.msg_iovlen)) size += buffer.iov_len;
  return static_cast<ssize_t>(size);
}

}  // namespace
}  // namespace seawall::lab

using seawall::lab::find_summary_route;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's parameter names are reserved identifiers.
extern "C" {

int connect(int descriptor, const sockaddr* address, socklen_t size) {
  using namespace seawall::lab;
  const auto routes = get_routes();
  const auto route = std::ranges::find(routes, get_port(address, size), &PeerRoute::peer_port);
  if (route == routes.end()) return SEAWALL_ORIGINAL(connect)(descriptor, address, size);
  const sockaddr_in proxy{AF_INET, htons(route->proxy_port), {htonl(INADDR_LOOPBACK)}};
  return SEAWALL_ORIGINAL(connect)(descriptor, reinterpret_cast<const sockaddr*>(&proxy), sizeof proxy);
}

ssize_t sendmsg(int descriptor, const msghdr* message, int flags) {
  using namespace seawall::lab;
  const PeerRoute* route = find_summary_route(*message);
  if (route == nullptr) return SEAWALL_ORIGINAL(sendmsg)(descriptor, message, flags);
  if (route->is_cut || route->summary_relay_address == 0) return get_message_size(*message);
  sockaddr_in relay{
      AF_INET, htons(get_port(message->msg_name, message->msg_namelen)), {htonl(route->summary_relay_address)}};
  msghdr relayed = *message;
  relayed.msg_name = &relay;
  relayed.msg_namelen = sizeof relay;
  return SEAWALL_ORIGINAL(sendmsg)(descriptor, &relayed, flags);
}

ssize_t sendto(int descriptor, const void* data, size_t size, int flags, const sockaddr* destination,
               socklen_t destination_size) {
  if (find_summary_route(destination, destination_size) == nullptr) {
    return SEAWALL_ORIGINAL(sendto)(descriptor, data, size, flags, destination, destination_size);
  }
  iovec buffer{const_cast<void*>(data), size};  // sendmsg only reads these.
  const msghdr message{const_cast<sockaddr*>(destination), destination_size, &buffer, 1};
  return sendmsg(descriptor, &message, flags);
}

int sendmmsg(int descriptor, mmsghdr* messages, unsigned message_count, int flags) {
  const std::span batch(messages, message_count);
  if (std::ranges::none_of(batch,
                           [](const mmsghdr& message) { return find_summary_route(message.msg_hdr) != nullptr; })) {
    return SEAWALL_ORIGINAL(sendmmsg)(descriptor, messages, message_count, flags);
  }
  int sent_count = 0;
  for (mmsghdr& message : batch) {
    const ssize_t size = sendmsg(descriptor, &message.msg_hdr, flags);
    if (size < 0) return sent_count > 0 ? sent_count : -1;
    message.msg_len = static_cast<unsigned>(size);
    ++sent_count;
  }
  return sent_count;
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
