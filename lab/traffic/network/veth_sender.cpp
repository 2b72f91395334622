#include "lab/traffic/network/veth_sender.h"

#include <fmt/core.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <unistd.h>
#include <xxhash.h>
#include "base/error.h"
#include "lab/traffic/packets/frame.h"
#include "packet/checksum.h"

namespace seawall::lab {
namespace {

/// The first of the dynamic ports, which RFC 7348 recommends.
constexpr uint16_t kSourcePortMin = 0xc000;

/// The lab's packets have no IP options, so the ports follow the addresses.
uint64_t hash_inner_tuple(ByteView packet) {
  const bool is_ipv6 = packet[0] >> 4 == 6;
  const size_t address_size = is_ipv6 ? 16 : 4;
  return XXH3_64bits(&packet[get_ip_header_size(is_ipv6) - 2 * address_size], 2 * address_size + 2 * sizeof(uint16_t));
}

}  // namespace

std::string get_lab_interface_name(NodeId node) { return fmt::format("l{}.{}", getpid(), node); }
std::string get_node_interface_name(NodeId node) { return fmt::format("n{}.{}", getpid(), node); }

VethSender::VethSender(const Address& source, const NodeConfig& node)
    : socket_(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)) {
  const std::string name = get_lab_interface_name(node.id);
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(if_nametoindex(name.c_str()))};
  if (!socket_ || !try_configure_sending(socket_.get()) ||
      bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    throw_system_error("cannot open a packet socket on {}", name);
  }
  std::ranges::copy(kVethMacAddress, template_.ethernet.h_dest);
  std::ranges::copy(kVethMacAddress, template_.ethernet.h_source);
  template_.ethernet.h_proto = htons(ETH_P_IP);
  template_.ip = {.ihl = 5,
                  .version = 4,
                  .ttl = IPDEFTTL,
                  .protocol = IPPROTO_UDP,
                  .saddr = htonl(source.to_ipv4()),
                  .daddr = htonl(node.packet_address.address.to_ipv4())};
  template_.udp.dest = htons(node.packet_address.port);
}

size_t VethSender::send_datagrams(ByteView datagrams, size_t datagram_size, size_t /*segment_count*/,
                                  std::optional<uint64_t> /*flow_hash*/) {
  frames_.resize(datagrams.size() / datagram_size);
  messages_.clear();
  for (OutgoingFrame& frame : frames_) {
    const ByteView datagram = datagrams.subspan(messages_.size() * datagram_size, datagram_size);
    const ByteView packet = get_ip_packet(datagram);
    const size_t size = kDatagramIpOffset + packet.size();
    iphdr ip = template_.ip;
    ip.tot_len = htons(sizeof(iphdr) + sizeof(udphdr) + size);
    ip.check = htons(compute_checksum({reinterpret_cast<const uint8_t*>(&ip), sizeof(ip)}));
    frame.headers = {template_.ethernet, ip, template_.udp};
    frame.headers.udp.source = htons(kSourcePortMin | hash_inner_tuple(packet));
    frame.headers.udp.len = htons(sizeof(udphdr) + size);
    // sendmmsg only reads the datagram.
    frame.parts = {{{&frame.headers, sizeof(frame.headers)}, {const_cast<uint8_t*>(datagram.data()), size}}};
    messages_.push_back({{nullptr, 0, frame.parts.data(), frame.parts.size()}});
  }
  return messages_.size() - send_messages(socket_.get(), messages_);
}

}  // namespace seawall::lab
