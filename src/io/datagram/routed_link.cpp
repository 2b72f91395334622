#include "io/datagram/routed_link.h"

#include <bpf/bpf.h>

#include <algorithm>

#include "base/error.h"
#include "io/thread/periodic_thread.h"

namespace seawall {
namespace {

constexpr std::chrono::milliseconds kPollInterval{50};
/// The kernel verifies only the neighbour entries that it uses, and it does not see the workers' packets.
constexpr std::chrono::seconds kProbeInterval{1};
/// A flush or the garbage collector removes an entry although its router is there, so ARP gets this long to answer.
constexpr std::chrono::milliseconds kResolutionTimeout{200};
constexpr uint16_t kDiscardPort = 9;
constexpr unsigned kLocalAddressCountMax = 4096;

using MapKey = std::array<uint8_t, 16>;

MapKey make_map_key(const Address& address) {
  MapKey key{};
  address.store_ipv6(key.data());
  return key;
}

/// Returns why the interfaces cannot carry packets, or an empty string.
std::string find_interface_failure(const RoutedLinkOptions& options, const std::optional<NetworkInterface>& output) {
  const std::optional<NetworkInterface> input = find_network_interface(options.input_interface);
  if (!input || !has_carrier(input->name)) return fmt::format("input_interface {} is down", options.input_interface);
  if (!output || !has_carrier(output->name))
    return fmt::format("output_interface {} is down", options.output_interface);
  if (output->mtu >= input->mtu) return {};
  return fmt::format("output_interface {} has MTU {}, below the {} of input_interface {}", output->name, output->mtu,
                     input->mtu, input->name);
}

}  // namespace

const RoutedNeighbours::Gateway* RoutedNeighbours::find_gateway(const Endpoint& next_hop) const {
  const auto gateway = std::ranges::find(gateways, next_hop, &Gateway::next_hop);
  return gateway == gateways.end() ? nullptr : &*gateway;
}

RoutedLink::RoutedLink(RoutedLinkOptions options, std::atomic<uint64_t>& generation)
    : options_(std::move(options)),
      generation_(generation),
      local_address_map_(
          bpf_map_create(BPF_MAP_TYPE_HASH, "seawall_local", sizeof(MapKey), 1, kLocalAddressCountMax, nullptr)) {
  if (!local_address_map_) throw_system_error("cannot create the map of local addresses; grant CAP_BPF");
  probe_socket_ = FileDescriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!probe_socket_) throw_system_error("cannot create a socket to resolve the routers");
  update_local_addresses();
  // ARP usually answers within this time, so an ordinary start logs no failure.
  for (int attempt_count = 0; !update_neighbours() && attempt_count < 10; ++attempt_count) {
    std::this_thread::sleep_for(std::chrono::milliseconds{5});
  }
  thread_ = start_periodic_thread("routed-link", kPollInterval, [this](const std::stop_token&) {
    update_neighbours();
    update_local_addresses();
  });
}

std::shared_ptr<const RoutedNeighbours> RoutedLink::get_neighbours() const {
  const std::scoped_lock lock(mutex_);
  return neighbours_;
}

void RoutedLink::update_local_addresses() {
  const std::set<Address> addresses = list_local_addresses();
  std::erase_if(local_addresses_, [&](const Address& address) {
    return !addresses.contains(address) &&
           bpf_map_delete_elem(local_address_map_.get(), make_map_key(address).data()) == 0;
  });
  for (const Address& address : addresses) {
    if (local_addresses_.contains(address)) continue;
    const uint8_t value = 0;
    if (bpf_map_update_elem(local_address_map_.get(), make_map_key(address).data(), &value, BPF_ANY) != 0) {
      throw_system_error("cannot exempt {} from filtering; the limit is {} local addresses", to_string(address),
                         kLocalAddressCountMax);
    }
    local_addresses_.insert(address);
  }
}

std::optional<MacAddress> RoutedLink::resolve_neighbour(const std::string& interface_name, const Address& address,
                                                        bool needs_probe) {
  const std::optional<MacAddress> mac_address = find_neighbour(interface_name, address);
  if ((needs_probe || !mac_address) &&
      setsockopt(probe_socket_.get(), SOL_SOCKET, SO_BINDTODEVICE, interface_name.data(), interface_name.size()) == 0) {
    const auto destination = SocketAddress::from_endpoint({address, kDiscardPort});
    sendto(probe_socket_.get(), nullptr, 0, MSG_DONTROUTE, &destination.generic, destination.get_size());
  }
  Resolution& latest = resolutions_[{interface_name, address}];
  const Instant now = read_clock();
  if (mac_address) {
    latest = {mac_address};
  } else if (!latest.missing_since) {
    latest.missing_since = now;
  } else if (now - *latest.missing_since >= kResolutionTimeout) {
    latest.mac_address.reset();
  }
  return latest.mac_address;
}

bool RoutedLink::update_neighbours() {
  const bool needs_probe = read_clock() >= next_probe_time_;
  if (needs_probe) next_probe_time_ = read_clock() + kProbeInterval;
  const std::optional<NetworkInterface> output = find_network_interface(options_.output_interface);
  const std::string interface_failure = find_interface_failure(options_, output);
  RoutedNeighbours neighbours{.output_mac_address = output ? output->mac_address : MacAddress{}};
  for (const RoutedLinkOptions::Router& router : options_.routers) {
    if (neighbours.find_gateway(router.next_hop) != nullptr) continue;
    const auto mac_address = resolve_neighbour(options_.output_interface, router.next_hop.address, needs_probe);
    neighbours.gateways.push_back({router.next_hop, mac_address, interface_failure});
    if (mac_address || !interface_failure.empty()) continue;
    neighbours.gateways.back().failure = fmt::format("the next hop {} does not answer ARP on {}",
                                                     to_string(router.next_hop.address), options_.output_interface);
  }
  // With one next hop, it does not matter which router has sent a frame.
  if (neighbours.gateways.size() == 1) {
    neighbours.sources = {{.source = {options_.routers[0].address}}};
  } else {
    for (const RoutedLinkOptions::Router& router : options_.routers) {
      const auto mac_address = resolve_neighbour(options_.input_interface, router.address, needs_probe);
      if (mac_address) neighbours.sources.push_back({*mac_address, {router.address}});
    }
    neighbours.sources.emplace_back();
  }
  const bool is_usable =
      std::ranges::all_of(neighbours.gateways, &std::string::empty, &RoutedNeighbours::Gateway::failure);
  const std::scoped_lock lock(mutex_);
  if (neighbours != *neighbours_) {
    neighbours_ = std::make_shared<RoutedNeighbours>(std::move(neighbours));
    ++generation_;
  }
  return is_usable;
}

}  // namespace seawall
