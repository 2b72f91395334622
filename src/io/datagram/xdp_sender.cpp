#include "io/datagram/xdp_sender.h"

#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "io/clock.h"
#include "packet/checksum.h"

namespace seawall {

bool XdpSender::prepare_batch() {
  if (!neighbour_monitor_.is_subscribed()) return false;
  const bool has_changed = neighbour_monitor_.check_for_change(destination_.address);
  const Instant now = read_clock();
  if (!has_changed && now < neighbour_expiry_) return payload_size_limit_ != 0;
  resolve_neighbour();
  neighbour_expiry_ = now + (payload_size_limit_ != 0 ? kNeighbourLifetime : kNeighbourLifetime / 20);
  return false;
}

void XdpSender::resolve_neighbour() {
  payload_size_limit_ = 0;
  const int socket = source_ports_.get_descriptor(0);
  arpreq neighbour{.arp_pa = SocketAddress::from_endpoint(destination_).generic};
  ifreq own_address{};
  interface_name_.copy(neighbour.arp_dev, sizeof(neighbour.arp_dev) - 1);
  interface_name_.copy(own_address.ifr_name, sizeof(own_address.ifr_name) - 1);
  ifreq mtu = own_address;
  if (ioctl(socket, SIOCGARP, &neighbour) != 0 || (neighbour.arp_flags & ATF_COM) == 0 ||
      ioctl(socket, SIOCGIFHWADDR, &own_address) != 0 || ioctl(socket, SIOCGIFMTU, &mtu) != 0) {
    return;
  }
  std::memcpy(headers_.ethernet.h_dest, neighbour.arp_ha.sa_data, ETH_ALEN);
  std::memcpy(headers_.ethernet.h_source, own_address.ifr_hwaddr.sa_data, ETH_ALEN);
  headers_.ethernet.h_proto = htons(ETH_P_IP);
  headers_.ip = {.ihl = 5,
                 .version = 4,
                 .frag_off = htons(IP_DF),
                 .ttl = IPDEFTTL,
                 .protocol = IPPROTO_UDP,
                 .saddr = htonl(local_.to_ipv4()),
                 .daddr = htonl(destination_.address.to_ipv4())};
  ip_header_sum_ = packet_detail::sum_bytes({reinterpret_cast<const uint8_t*>(&headers_) + ETH_HLEN, sizeof(iphdr)});
  headers_.udp.dest = htons(destination_.port);
  payload_size_limit_ = std::min<size_t>(mtu.ifr_mtu + ETH_HLEN, XdpSocket::kFrameSize) - sizeof(OuterHeaders) + 1;
}

size_t XdpSender::send_prefix(std::span<const ByteView> payloads, const uint32_t* flow_hashes) {
  size_t index = 0;
  size_t queued_count = 0;
  for (; index < payloads.size() && payloads[index].size() < payload_size_limit_; ++index, ++queued_count) {
    const size_t size = sizeof(OuterHeaders) + payloads[index].size();
    uint8_t* frame = socket_.try_queue_frame(size);
    if (frame == nullptr) {
      if (const size_t unsent_count = flush_frames(std::exchange(queued_count, 0))) return index - unsent_count;
      frame = socket_.try_queue_frame(size);
      if (frame == nullptr) return index;
    }
    write_frame(frame, payloads[index], flow_hashes[index]);
  }
  return queued_count == 0 ? index : index - flush_frames(queued_count);
}

inline void XdpSender::write_frame(uint8_t* frame, ByteView payload, uint32_t flow_hash) const {
  // Field by field after the template, because loading freshly stored fields for a copy or a checksum would stall.
  const auto ip_length = static_cast<uint16_t>(sizeof(iphdr) + sizeof(udphdr) + payload.size());
  std::memcpy(frame, &headers_, sizeof(headers_));
  store_big_endian_16(frame + offsetof(OuterHeaders, ip.tot_len), ip_length);
  store_big_endian_16(frame + offsetof(OuterHeaders, ip.check), ~packet_detail::fold_sum(ip_header_sum_ + ip_length));
  store_big_endian_16(frame + offsetof(OuterHeaders, udp.source),
                      source_ports_.get_port(SourcePorts::select_index(flow_hash)));
  store_big_endian_16(frame + offsetof(OuterHeaders, udp.len), ip_length - sizeof(iphdr));
  std::ranges::copy(payload, frame + sizeof(headers_));
}

size_t XdpSender::flush_frames(size_t queued_count) {
  const XdpSocket::FlushResult result = socket_.flush_frames();
  if (!result.is_interface_up) payload_size_limit_ = 0;
  counters_.send_failure_count += result.dropped_count;
  counters_.sent_count += queued_count - result.dropped_count - result.unsent_count;
  return result.unsent_count;
}

}  // namespace seawall
