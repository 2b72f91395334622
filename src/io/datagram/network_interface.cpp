#include "io/datagram/network_interface.h"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "io/socket_address.h"

namespace seawall {
namespace {

/// Returns false if the interface does not exist or does not support `command`.
bool try_interface_ioctl(const std::string& name, unsigned command, ifreq& request) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!socket) throw_system_error("cannot create a socket to query interface {}", name);
  return name.copy(request.ifr_name, sizeof(request.ifr_name) - 1) == name.size() &&
         ioctl(socket.get(), command, &request) == 0;
}

bool try_ethtool_command(const std::string& name, void* command) {
  ifreq request{};
  request.ifr_data = static_cast<char*>(command);
  return try_interface_ioctl(name, SIOCETHTOOL, request);
}

}  // namespace

std::optional<NetworkInterface> find_network_interface(const std::string& name) {
  ifreq request{};
  if (!try_interface_ioctl(name, SIOCGIFINDEX, request)) return std::nullopt;
  NetworkInterface interface{name, static_cast<unsigned>(request.ifr_ifindex)};
  if (try_interface_ioctl(name, SIOCGIFHWADDR, request)) {
    std::copy_n(request.ifr_hwaddr.sa_data, interface.mac_address.size(), interface.mac_address.begin());
  }
  if (try_interface_ioctl(name, SIOCGIFMTU, request)) interface.mtu = request.ifr_mtu;
  if (ethtool_channels channels{ETHTOOL_GCHANNELS}; try_ethtool_command(name, &channels)) {
    interface.receive_queue_count = std::max(channels.combined_count + channels.rx_count, 1U);
  }
  if (ethtool_drvinfo driver{ETHTOOL_GDRVINFO}; try_ethtool_command(name, &driver)) interface.driver = driver.driver;
  return interface;
}

unsigned read_interface_mtu(const Address& address) {
  ifaddrs* entries = nullptr;
  if (getifaddrs(&entries) != 0) return 0;
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(entries, freeifaddrs);
  SocketAddress candidate = SocketAddress::from_endpoint({address});
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != candidate.generic.sa_family) continue;
    std::memcpy(&candidate.ipv6, entry->ifa_addr, candidate.get_size());
    if (candidate.to_endpoint().address != address || (entry->ifa_flags & IFF_LOOPBACK) != 0) continue;
    ifreq request{};
    try {
      return try_interface_ioctl(entry->ifa_name, SIOCGIFMTU, request) ? request.ifr_mtu : 0;
    } catch (const Error&) {  // The process has no free descriptor.
      return 0;
    }
  }
  return 0;
}

bool is_rss_ignoring_udp_ports(const std::string& name) {
  ethtool_rxnfc hashed_fields{ETHTOOL_GRXFH, UDP_V4_FLOW};
  return try_ethtool_command(name, &hashed_fields) && (hashed_fields.data & RXH_L4_B_0_1) == 0;
}

}  // namespace seawall
