#include "io/datagram/network_interface.h"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <functional>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "io/socket_address.h"

namespace seawall {
namespace {

FileDescriptor open_query_socket(const std::string& name) {
  FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!socket) throw_system_error("cannot create a socket to query interface {}", name);
  return socket;
}

/// Returns false if the interface does not exist or does not support `command`.
bool try_interface_ioctl(const std::string& name, unsigned command, ifreq& request) {
  return name.copy(request.ifr_name, sizeof(request.ifr_name) - 1) == name.size() &&
         ioctl(open_query_socket(name).get(), command, &request) == 0;
}

void visit_local_addresses(const std::function<void(const ifaddrs&, const Address&)>& visit) {
  ifaddrs* entries = nullptr;
  if (getifaddrs(&entries) != 0) throw_system_error("cannot list the addresses of this machine");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(entries, freeifaddrs);
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    SocketAddress address;
    std::memcpy(&address.ipv6, entry->ifa_addr, family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    visit(*entry, address.to_endpoint().address);
  }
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

bool has_carrier(const std::string& name) {
  // IFF_RUNNING follows the carrier by up to a second.
  if (ethtool_value link{ETHTOOL_GLINK}; try_ethtool_command(name, &link)) return link.data != 0;
  ifreq request{};
  return try_interface_ioctl(name, SIOCGIFFLAGS, request) && (request.ifr_flags & IFF_RUNNING) != 0;
}

std::optional<MacAddress> find_neighbour(const std::string& interface_name, const Address& address) {
  arpreq request{.arp_pa = SocketAddress::from_endpoint({address}).generic};
  interface_name.copy(request.arp_dev, sizeof(request.arp_dev) - 1);
  if (ioctl(open_query_socket(interface_name).get(), SIOCGARP, &request) != 0 || (request.arp_flags & ATF_COM) == 0) {
    return std::nullopt;
  }
  MacAddress mac_address{};
  std::copy_n(request.arp_ha.sa_data, mac_address.size(), mac_address.begin());
  return mac_address;
}

std::set<Address> list_local_addresses() {
  std::set<Address> addresses;
  visit_local_addresses([&](const ifaddrs& /*entry*/, const Address& address) { addresses.insert(address); });
  return addresses;
}

unsigned read_interface_mtu(const Address& address) {
  unsigned mtu = 0;
  try {
    visit_local_addresses([&](const ifaddrs& entry, const Address& candidate) {
      if (mtu != 0 || candidate != address || (entry.ifa_flags & IFF_LOOPBACK) != 0) return;
      if (ifreq request{}; try_interface_ioctl(entry.ifa_name, SIOCGIFMTU, request)) mtu = request.ifr_mtu;
    });
  } catch (const Error&) {  // The process has no free descriptor.
    return 0;
  }
  return mtu;
}

bool is_rss_ignoring_udp_ports(const std::string& name) {
  ethtool_rxnfc hashed_fields{ETHTOOL_GRXFH, UDP_V4_FLOW};
  return try_ethtool_command(name, &hashed_fields) && (hashed_fields.data & RXH_L4_B_0_1) == 0;
}

}  // namespace seawall
