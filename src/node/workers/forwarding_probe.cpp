#include "node/workers/forwarding_probe.h"

#include <sodium.h>

#include <algorithm>
#include <bit>

#include "io/datagram/udp_port.h"
#include "io/socket_address.h"

namespace seawall {
namespace {

/// A router no longer counts as forwarding after this many consecutive probes have not come back.
constexpr int kMissedCountMax = 3;
/// Bounds the work of one check during a flood at the socket.
constexpr size_t kReceiveCountMax = 256;

/// Alternating host bits avoid the first and last addresses of each subnet, which a router may own and so refuse.
Address select_source_address(const Prefix& prefix) {
  constexpr uint64_t kAlternatingBits = 0xaaaa'aaaa'aaaa'aaaa;
  return {prefix.address.high, prefix.address.low | (prefix.get_last_address().low & kAlternatingBits)};
}

}  // namespace

ForwardingProbe::ForwardingProbe(const ClusterConfig& cluster, const Address& local_address)
    : link_{.destination_mac = cluster.next_hop_mac, .source_mac = cluster.filter_mac} {
  routers_.try_emplace(cluster.next_hop.address);
  for (const RouterConfig& router : cluster.routers) routers_.try_emplace(router.address);
  for (auto& [address, state] : routers_) {
    state.socket = bind_udp_socket({.local = {local_address}, .buffer_bytes = 65536});
    state.local_endpoint = state.socket->read_local_endpoint();
    randombytes_buf(&state.nonce, sizeof(state.nonce));
  }
}

Duration ForwardingProbe::compute_check_interval(const ClusterConfig& cluster) {
  return Duration(cluster.bfd_interval) * cluster.bfd_multiplier / (2 * kMissedCountMax);
}

bool ForwardingProbe::check_router(const Endpoint& router, std::span<const rules::ProtectedPrefix> prefixes) {
  RouterState& state = routers_.at(router.address);
  const auto source = std::ranges::find(prefixes, state.local_endpoint.address.is_ipv4(),
                                        [](const auto& entry) { return entry.prefix.address.is_ipv4(); });
  if (source == prefixes.end()) return false;
  receive_probes(state);
  if (!send_probe(router, select_source_address(source->prefix), state)) state.remaining_check_count = 0;
  if (state.remaining_check_count == 0) return false;
  --state.remaining_check_count;
  return true;
}

void ForwardingProbe::receive_probes(RouterState& state) {
  for (size_t count = 0; count < kReceiveCountMax; ++count) {
    uint64_t nonce = 0;
    if (recv(state.socket->get_descriptor(), &nonce, sizeof(nonce), MSG_DONTWAIT) < 0) return;
    if (nonce == state.nonce) state.remaining_check_count = kMissedCountMax;
  }
}

bool ForwardingProbe::send_probe(const Endpoint& router, const Address& source, const RouterState& state) const {
  const auto payload = std::bit_cast<std::array<uint8_t, sizeof(state.nonce)>>(state.nonce);
  const Bytes datagram = build_datagram({.source = source,
                                         .destination = state.local_endpoint.address,
                                         .source_port = state.local_endpoint.port,
                                         .destination_port = state.local_endpoint.port,
                                         .payload = payload},
                                        link_);
  const auto address = SocketAddress::from_endpoint(router);
  return sendto(state.socket->get_descriptor(), datagram.data(), datagram.size(), MSG_DONTWAIT, &address.generic,
                address.get_size()) >= 0 ||
         errno == EAGAIN || errno == ENOBUFS;
}

}  // namespace seawall
