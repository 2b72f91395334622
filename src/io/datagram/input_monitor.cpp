#include "io/datagram/input_monitor.h"

#include <spdlog/spdlog.h>

#include "base/file_descriptor.h"
#include "io/datagram/network_interface.h"
#include "io/socket_address.h"

namespace seawall {
namespace {

constexpr unsigned kIpv4TunnelMtu = 1550;
constexpr unsigned kIpv6TunnelMtu = 1570;

unsigned get_tunnel_mtu(const Address& packet_address) {
  return packet_address.is_ipv4() ? kIpv4TunnelMtu : kIpv6TunnelMtu;
}

/// Returns true also if a lack of resources prevents the check.
bool is_local_address(const Address& address) {
  const auto local = SocketAddress::from_endpoint({address});
  const FileDescriptor socket(::socket(local.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  // With ip_nonlocal_bind, only the route look-up of connect checks the source address.
  const bool is_usable = bind(socket.get(), &local.generic, local.get_size()) == 0 &&
                         connect(socket.get(), &local.generic, local.get_size()) == 0;
  return is_usable || (errno != EADDRNOTAVAIL && errno != ENETUNREACH);
}

}  // namespace

InputMonitor::InputMonitor(const Address& packet_address, const Address& link_address)
    : packet_address_(packet_address), link_address_(link_address) {
  check_input();
}

void InputMonitor::check_input() {
  if (!link_address_.is_loopback())
    link_mtu_ = std::min(read_interface_mtu(link_address_), get_tunnel_mtu(packet_address_));
  const bool has_address = is_local_address(packet_address_);
  if (has_address_.exchange(has_address) == has_address) return;
  if (has_address) {
    spdlog::info("this machine has the packet_address {} again", to_string(packet_address_));
  } else {
    spdlog::error("withdrawing from the routers: {}", describe_failure());
  }
}

bool InputMonitor::is_link_mtu_insufficient() const {
  const unsigned mtu = link_mtu_;
  return mtu != 0 && mtu < get_tunnel_mtu(packet_address_);
}

std::string InputMonitor::describe_failure() const {
  if (has_address_) return {};
  return fmt::format("no interface of this machine has the packet_address {}", to_string(packet_address_));
}

}  // namespace seawall
