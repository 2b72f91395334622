#include "node/bgp/relay.h"

#include <netinet/ip.h>
#include <netinet/tcp.h>

#include "base/error.h"
#include "io/socket_address.h"

namespace seawall::bgp {
namespace {

constexpr std::chrono::seconds kConnectTimeout{1};
constexpr size_t kBufferSize = 16384;
/// A router may require it (RFC 5082).
constexpr int kTtl = 255;

FileDescriptor start_connection(const Relay::Connection& connection) {
  const bool is_ipv4 = connection.source.is_ipv4();
  FileDescriptor result(socket(is_ipv4 ? AF_INET : AF_INET6, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const auto set_option = [&](int level, int name, int value) {
    return setsockopt(result.get(), level, name, &value, sizeof(value)) == 0;
  };
  const int ip_level = is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6;
  const auto source = SocketAddress::from_endpoint({connection.source, 0});
  const auto destination = SocketAddress::from_endpoint(connection.destination);
  if (!result || !set_option(IPPROTO_TCP, TCP_NODELAY, 1) ||
      !set_option(ip_level, is_ipv4 ? IP_TTL : IPV6_UNICAST_HOPS, kTtl) ||
      !set_option(ip_level, is_ipv4 ? IP_TOS : IPV6_TCLASS, IPTOS_CLASS_CS6) ||
      bind(result.get(), &source.generic, source.get_size()) != 0 ||
      (connect(result.get(), &destination.generic, destination.get_size()) != 0 && errno != EINPROGRESS)) {
    throw_system_error("cannot connect to {}", to_string(connection.destination));
  }
  return result;
}

}  // namespace

Relay::Relay(const Connection& router, const Connection& bird, Instant now)
    : bird_(bird), connect_deadline_(now + kConnectTimeout) {
  sides_[kRouter].socket = start_connection(router);
}

void Relay::transfer_bytes(Instant now) {
  if (!is_connected()) {
    pollfd event = list_events()[kRouter];
    if (poll(&event, 1, 0) <= 0) {
      if (now >= connect_deadline_) throw Error("the router does not answer");
      return;
    }
    if (event.revents == POLLOUT) sides_[kBird].socket = start_connection(bird_);
  }
  for (const SideIndex index : {kRouter, kBird}) {
    const char* name = index == kRouter ? "the router" : "BIRD";
    Side& other = sides_[1 - index];
    if (other.output.empty()) {
      std::array<char, kBufferSize> buffer{};
      const ssize_t size = recv(sides_[index].socket.get(), buffer.data(), buffer.size(), 0);
      if (size == 0) throw Error("{} has closed the connection", name);
      if (size < 0 && errno != EAGAIN) throw_system_error("the connection to {} has failed", name);
      if (size > 0) other.output.assign(buffer.data(), size);
      // BIRD uses Nagle's algorithm, so a delayed acknowledgement would hold its next message for 40 ms.
      const int is_enabled = 1;
      if (size > 0) setsockopt(sides_[index].socket.get(), IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
    }
    if (other.output.empty()) continue;
    const ssize_t size = send(other.socket.get(), other.output.data(), other.output.size(), MSG_NOSIGNAL);
    if (size < 0 && errno != EAGAIN) throw_system_error("cannot relay the bytes from {}", name);
    if (size > 0) other.output.erase(0, size);
  }
}

std::array<pollfd, 2> Relay::list_events() const {
  if (!is_connected()) return {{{sides_[kRouter].socket.get(), POLLOUT}, {-1}}};
  const auto make_event = [this](size_t index) {
    const int events = (sides_[1 - index].output.empty() ? POLLIN : 0) | (sides_[index].output.empty() ? 0 : POLLOUT);
    return pollfd{events != 0 ? sides_[index].socket.get() : -1, static_cast<short>(events)};
  };
  return {make_event(kRouter), make_event(kBird)};
}

}  // namespace seawall::bgp
