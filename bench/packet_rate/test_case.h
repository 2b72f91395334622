#pragma once

#include <string>

#include "bench/site.h"

namespace seawall::bench {

/// What processes the packets.
enum class Loop : uint8_t {
  kFilter,    ///< The production FilterWorker.
  kShedding,  ///< The same, but it sheds load as a saturated worker of a node does.
  kRoofline,  ///< Receives, makes one prefetched look-up and sends the hits.
  kMirror,    ///< The production TrackerWorker.
  kKernel,    ///< No thread of this program: nftables and conntrack in the case's namespace.
};

/// How they arrive.
enum class Path : uint8_t {
  kBatched,  ///< Loopback, with UDP_SEGMENT and UDP_GRO.
  kSockets,  ///< One frame at a time over a veth pair, to a UDP socket or to the kernel's forwarding.
  kXdp,      ///< The same, to an AF_XDP socket.
  kRouted,   ///< The same without the tunnel, as the kernel gets them.
};

struct TestCase {
  Loop loop = Loop::kFilter;
  Path path = Path::kBatched;
  Workload workload;
  uint32_t datagram_size = 128;
  uint32_t worker_count = 1;
  // For a veth pair; see bench/testbed.py.
  std::string network_namespace;
  std::string interface_name;  ///< Of both ends.
  std::string sender_namespace;
  int napi_pid = 0;            ///< The kernel thread that receives for the interface, on the worker's core.
  int next_hop_napi_pid = 0;   ///< The one that receives what is forwarded, on the last core.
  uint32_t session_count = 0;  ///< That the players' packets are drawn from; 0 for all of the site's.

  bool has_tunnel() const { return loop != Loop::kKernel && path != Path::kRouted; }
};

inline const Endpoint kVethRouter = {Address::from_ipv4(0xc000'0201), 4789};   // 192.0.2.1
inline const Endpoint kVethFilter = {Address::from_ipv4(0xc000'0202), 4789};   // 192.0.2.2
inline const Endpoint kVethNextHop = {Address::from_ipv4(0xc000'0203), 4789};  // 192.0.2.3
inline constexpr MacAddress kVethFilterMac{2, 0, 0, 0, 0, 2};

/// Returns the peer's session `index`. Its sessions are all IPv4 and UDP.
inline SessionKey make_peer_key(uint32_t index) { return make_session_key(index, false, Transport::kUdp); }

}  // namespace seawall::bench
