#include "bench/packet_rate/load_generator.h"

#include <fcntl.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sched.h>
#include <sys/socket.h>

#include <functional>
#include <thread>

#include "base/file_descriptor.h"
#include "io/datagram/datagram_udp.h"

namespace seawall::bench {
namespace {

constexpr size_t kOuterHeaderSize = kEthernetHeaderSize + kIpv4HeaderSize + kUdpHeaderSize;

/// Sends a batch and returns how many of its packets were accepted.
using BatchSender = std::function<size_t(std::span<const ByteView>)>;

BatchSender open_udp_sender(const Endpoint& destination) {
  const std::shared_ptr<DatagramPort> port = open_udp_port({.local = {destination.address, 0}});
  return [port, destination](std::span<const ByteView> payloads) {
    port->send(payloads, destination);
    return payloads.size();
  };
}

BatchSender open_frame_sender(const TestCase& test_case) {
  enter_network_namespace(test_case.sender_namespace);
  const auto socket = std::make_shared<FileDescriptor>(::socket(AF_PACKET, SOCK_RAW, 0));
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_ifindex = static_cast<int>(if_nametoindex(test_case.interface_name.c_str()))};
  const int is_enabled = 1;
  if (bind(socket->get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      setsockopt(socket->get(), SOL_PACKET, PACKET_QDISC_BYPASS, &is_enabled, sizeof(is_enabled)) != 0) {
    throw_system_error("cannot open a packet socket on {}", test_case.interface_name);
  }
  return [socket](std::span<const ByteView> frames) -> size_t {
    std::array<iovec, 64> vectors{};
    std::array<mmsghdr, 64> messages{};
    for (size_t index = 0; index < frames.size(); ++index) {
      vectors.at(index) = {const_cast<uint8_t*>(frames[index].data()), frames[index].size()};
      messages.at(index).msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1};
    }
    const int count = sendmmsg(socket->get(), messages.data(), frames.size(), 0);
    // The ring is full. Retrying at once would contend for its lock with the measured core.
    if (count < static_cast<int>(frames.size())) std::this_thread::sleep_for(std::chrono::microseconds(20));
    return std::max(count, 0);
  };
}

size_t get_packet_size(const TestCase& test_case) {
  if (!test_case.has_tunnel()) return test_case.datagram_size - kVxlanHeaderSize;
  return test_case.datagram_size + (test_case.path == Path::kBatched ? 0 : kOuterHeaderSize);
}

}  // namespace

void enter_network_namespace(const std::string& name) {
  const FileDescriptor file(open(("/run/netns/" + name).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || setns(file.get(), CLONE_NEWNET) != 0) throw_system_error("cannot enter network namespace {}", name);
}

LoadGenerator::LoadGenerator(const TestCase& test_case, uint32_t session_count, size_t pool_bytes)
    : test_case_(test_case), size_(get_packet_size(test_case)), pool_(pool_bytes), slots_(pool_bytes / size_) {
  std::mt19937_64 random(std::random_device{}());
  Bytes payload(test_case.datagram_size);
  for (size_t index = 0; index < slots_.size(); ++index) {
    const bool is_player = random() % 100 < test_case.workload.player_percent;
    PacketSpec spec = !is_player                        ? make_attack_packet(random, test_case.workload)
                      : test_case.loop == Loop::kKernel ? make_inbound_packet(make_peer_key(random() % session_count))
                                                        : make_player_packet(random, session_count, test_case.workload);
    if (test_case.loop == Loop::kMirror && is_player && index % 2 == 1) {
      std::swap(spec.source, spec.destination);
      std::swap(spec.source_port, spec.destination_port);
    }
    store_big_endian_32(payload.data(), random());
    spec.payload = ByteView(payload).first(test_case.datagram_size - kDatagramIpOffset - get_ip_packet_size(spec));
    spec.has_transport_checksum = false;
    const size_t ip_offset = size_ - get_ip_packet_size(spec);
    slots_[index] = {static_cast<uint16_t>(ip_offset + (spec.source.is_ipv4() ? 14 : 12)), is_player};
    write_packet(spec, index);
  }
}

void LoadGenerator::write_packet(const PacketSpec& spec, size_t index) {
  const std::span<uint8_t> output(&pool_[index * size_], size_);
  if (test_case_.path == Path::kBatched) {
    write_datagram(spec, {}, output);
    return;
  }
  const LinkSpec link{.destination_mac = kVethFilterMac};
  Bytes datagram = build_datagram(spec, link);
  if (test_case_.has_tunnel()) {
    datagram = build_datagram({.source = kVethRouter.address,
                               .destination = kVethFilter.address,
                               .source_port = kVethRouter.port,
                               .destination_port = kVethFilter.port,
                               .payload = datagram,
                               .has_transport_checksum = false},
                              link);
  }
  std::ranges::copy(ByteView(datagram).subspan(kVxlanHeaderSize), output.begin());
}

void LoadGenerator::send_until_stopped(Channel& channel, const std::stop_token& stop) {
  const bool is_batched = test_case_.path == Path::kBatched;
  const bool is_kernel = test_case_.loop == Loop::kKernel;
  const BatchSender send_batch = is_batched ? open_udp_sender(channel.destination) : open_frame_sender(test_case_);
  const int64_t window = is_batched ? static_cast<int64_t>(channel.window_bytes / size_) : 1024;
  std::array<ByteView, kBatchSize> batch;
  for (size_t first = 0; !stop.stop_requested();) {
    const auto in_flight_count = static_cast<int64_t>(channel.sent_count.load(std::memory_order_relaxed) -
                                                      channel.received_count.load(std::memory_order_relaxed));
    if (in_flight_count > window) {
      std::this_thread::sleep_for(std::chrono::microseconds(20));
      continue;
    }
    if (first + kBatchSize > slots_.size()) first = 0;
    for (size_t index = 0; index < kBatchSize; ++index) {
      const Slot slot = slots_[first + index];
      uint8_t* packet = &pool_[(first + index) * size_];
      // The kernel verifies the IP checksum, and it remembers no dropped flow, so its packets stay as they are.
      const uint16_t step = slot.is_player || is_kernel ? 0 : 40503;
      store_big_endian_16(packet + slot.varied_offset, load_big_endian_16(packet + slot.varied_offset) + step);
      batch[index] = {packet, size_};
    }
    const std::span<const Slot> sent(&slots_[first], send_batch(batch));
    first += sent.size();
    channel.sent_player_count.fetch_add(std::ranges::count(sent, true, &Slot::is_player), std::memory_order_relaxed);
    channel.sent_count.fetch_add(sent.size(), std::memory_order_relaxed);
    if (is_kernel) channel.received_count.fetch_add(sent.size(), std::memory_order_relaxed);
  }
}

}  // namespace seawall::bench
