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
/// The further checks before ForwardingState::kFailed, so that a burst of losses moves no traffic off `next_hop`.
constexpr size_t kFailureCheckCount = 12;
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
    for (const RouterConfig& other : cluster.routers) {
      if (other.address != address && other.bfd_address.address != address &&
          other.address.is_ipv4() == local_address.is_ipv4())
        state.link_source = other.address;
    }
  }
}

Duration ForwardingProbe::compute_check_interval(const ClusterConfig& cluster) {
  return Duration(cluster.bfd_interval) * cluster.bfd_multiplier / (2 * kMissedCountMax);
}

ForwardingState ForwardingProbe::check_router(const Endpoint& router,
                                              std::span<const rules::ProtectedPrefix> prefixes) {
  RouterState& state = routers_.at(router.address);
  const auto has_local_family = [&](const rules::ProtectedPrefix& entry) {
    return entry.prefix.address.is_ipv4() == state.local_endpoint.address.is_ipv4();
  };
  const auto first = std::ranges::find_if(prefixes, has_local_family);
  receive_probes(router, state);
  if (first == prefixes.end()) {
    state.is_verified = false;
  } else if (send_probe(router, kFirstPrefix, select_source_address(first->prefix), state)) {
    return state.is_verified ? ForwardingState::kVerified : ForwardingState::kReturned;
  }
  if (!state.is_verified) {
    const bool is_alive = state.link_source && send_probe(router, kLink, *state.link_source, state);
    return is_alive ? ForwardingState::kAlive : ForwardingState::kUnknown;
  }
  // The first prefix may have moved to another router, while this one remains the only path to the others.
  state.prefix_index = (state.prefix_index + 1) % prefixes.size();
  const rules::ProtectedPrefix& other = prefixes[state.prefix_index];
  if (&other != &*first && has_local_family(other))
    send_probe(router, kOtherPrefix, select_source_address(other.prefix), state);
  const bool has_failed = state.missed_count > kFailureCheckCount + (kMissedCountMax * prefixes.size());
  return has_failed ? ForwardingState::kFailed : ForwardingState::kUnknown;
}

void ForwardingProbe::receive_probes(const Endpoint& router, RouterState& state) {
  ++state.missed_count;
  for (int& count : state.remaining_check_counts) count = std::max(count - 1, 0);
  for (size_t count = 0; count < kReceiveCountMax; ++count) {
    uint64_t payload = 0;
    SocketAddress sender;
    socklen_t size = sizeof(sender);
    if (recvfrom(state.socket->get_descriptor(), &payload, sizeof(payload), MSG_DONTWAIT, &sender.generic, &size) < 0)
      return;
    const uint64_t kind = payload - state.nonce;
    if (kind >= kProbeKindCount) continue;
    state.remaining_check_counts.at(kind) = kMissedCountMax;
    if (kind == kLink) continue;
    state.missed_count = 0;
    state.is_verified = sender.to_endpoint().port == router.port;
  }
}

bool ForwardingProbe::send_probe(const Endpoint& router, ProbeKind kind, const Address& source,
                                 RouterState& state) const {
  const auto payload = std::bit_cast<std::array<uint8_t, sizeof(state.nonce)>>(state.nonce + kind);
  const Bytes datagram = build_datagram({.source = source,
                                         .destination = state.local_endpoint.address,
                                         .source_port = state.local_endpoint.port,
                                         .destination_port = state.local_endpoint.port,
                                         .payload = payload},
                                        link_);
  const auto address = SocketAddress::from_endpoint(router);
  const ssize_t sent_size = sendto(state.socket->get_descriptor(), datagram.data(), datagram.size(), MSG_DONTWAIT,
                                   &address.generic, address.get_size());
  if (sent_size < 0 && errno != EAGAIN && errno != ENOBUFS) state.remaining_check_counts = {};
  return state.remaining_check_counts.at(kind) != 0;
}

}  // namespace seawall
