#pragma once

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <string>
#include <vector>
#include "config/cluster_config.h"
#include "lab/traffic/network/node_sender.h"

namespace seawall::lab {

/// Both ends of every veth pair have this address.
inline constexpr MacAddress kVethMacAddress{2, 0, 0, 0, 0, 1};

// The ends of a node's veth pair. The names are unique on the machine, because they identify the NAPI threads.
std::string get_lab_interface_name(NodeId node);
std::string get_node_interface_name(NodeId node);

/// Sends as a router does: one unpadded frame per datagram, whose outer source port is a hash of the inner 5-tuple and
/// whose outer UDP checksum is zero.
class VethSender final : public DatagramSender {
 public:
  VethSender(const Address& source, const NodeConfig& node);

  size_t send_datagrams(ByteView datagrams, size_t datagram_size, size_t segment_count,
                        std::optional<uint64_t> flow_hash) override;

 private:
  struct [[gnu::packed]] OuterHeaders {
    ethhdr ethernet;
    iphdr ip;
    udphdr udp;
  };
  struct OutgoingFrame {
    OuterHeaders headers;
    std::array<iovec, 2> parts;
  };

  FileDescriptor socket_;
  OuterHeaders template_{};
  std::vector<OutgoingFrame> frames_;
  std::vector<mmsghdr> messages_;
};

}  // namespace seawall::lab
