#pragma once

#include <linux/if_ether.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include "io/datagram/neighbour_monitor.h"
#include "io/datagram/source_ports.h"
#include "io/datagram/xdp_socket.h"

namespace seawall {

/// Sends UDP datagrams through an AF_XDP socket to a neighbour that the kernel has resolved on its interface.
class XdpSender {
 public:
  XdpSender(XdpSocket& socket, std::string interface_name, const Address& local, const Endpoint& destination,
            const SourcePorts& source_ports, DatagramCounters& counters)
      : socket_(socket),
        interface_name_(std::move(interface_name)),
        local_(local),
        destination_(destination),
        source_ports_(source_ports),
        counters_(counters) {}

  /// Returns false if the next batch must go through the kernel. That includes one batch per
  /// kNeighbourLifetime, so that the kernel keeps verifying its neighbour entry, and one after each change of it.
  bool prepare_batch();
  /// Sends until a payload must go through the kernel, and returns the index of that payload.
  /// `flow_hashes` is parallel to `payloads`.
  size_t send_prefix(std::span<const ByteView> payloads, const uint32_t* flow_hashes);

 private:
  static constexpr std::chrono::milliseconds kNeighbourLifetime{200};

  struct [[gnu::packed]] OuterHeaders {
    ethhdr ethernet;
    iphdr ip;
    udphdr udp;
  };

  /// Sets headers_, ip_header_sum_ and payload_size_limit_.
  void resolve_neighbour();
  void write_frame(uint8_t* frame, ByteView payload, uint32_t flow_hash) const;
  /// Returns how many of the last of `queued_count` frames must be sent again.
  size_t flush_frames(size_t queued_count);

  XdpSocket& socket_;
  std::string interface_name_;
  Address local_;
  Endpoint destination_;
  const SourcePorts& source_ports_;
  DatagramCounters& counters_;
  NeighbourMonitor neighbour_monitor_;
  Instant neighbour_expiry_;
  OuterHeaders headers_{};  ///< Without the lengths, the checksum and the source port.
  uint64_t ip_header_sum_ = 0;
  size_t payload_size_limit_ = 0;  ///< Exclusive. Zero while the neighbour is unresolved or the interface is down.
};

}  // namespace seawall
