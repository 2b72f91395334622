#include "io/datagram/xdp_binding.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

namespace seawall {
namespace {

/// For one reader's queues together. At 1 Mpps this covers a stall of 32 ms.
constexpr size_t kRingEntriesPerReader = 32768;
constexpr size_t kRingSizeMin = 4096;

void warn_of_poor_spreading(const NetworkInterface& interface, size_t reader_count) {
  if (interface.receive_queue_count < reader_count) {
    spdlog::warn(
        "{0} has {1} queues for {2} workers, so the other workers send more slowly; run `ethtool -L {0} "
        "combined {2}`",
        interface.name, interface.receive_queue_count, reader_count);
  }
  if (reader_count > 1 && is_rss_ignoring_udp_ports(interface.name)) {
    spdlog::warn(
        "{0} does not hash UDP ports, so each router's packets arrive on one queue; run `ethtool -N {0} "
        "rx-flow-hash udp4 sdfn`",
        interface.name);
  }
}

}  // namespace

XdpBinding::XdpBinding(XdpLink& link, const NetworkInterface& interface, const XdpSteering& steering,
                       size_t reader_count)
    : program_(link, interface, steering) {
  const unsigned queue_count = interface.receive_queue_count;
  // In zero-copy mode the card drops a frame that exceeds an AF_XDP frame, before the program can pass it to the
  // kernel.
  const bool allows_zero_copy = interface.mtu <= kMtuMax;
  if (!allows_zero_copy) {
    spdlog::warn("{} has MTU {}, so AF_XDP copies each packet; zero-copy mode needs at most {}", interface.name,
                 interface.mtu, kMtuMax);
  }
  const auto ring_size = static_cast<uint32_t>(std::bit_ceil(
      std::clamp(kRingEntriesPerReader * reader_count / queue_count, kRingSizeMin, kRingEntriesPerReader)));
  for (unsigned index = 0; index < queue_count; ++index) {
    sockets_.push_back(std::make_unique<XdpSocket>(XdpSocketOptions{
        interface.name, index, ring_size, reader_count, allows_zero_copy, steering.local_address_map.has_value()}));
  }
  // Only now, because nobody reads the first socket while the others are created.
  for (unsigned index = 0; index < queue_count; ++index) program_.add_socket(index, sockets_[index]->get_descriptor());
  spdlog::info("receiving by AF_XDP in {} mode from {} queues of {}",
               sockets_[0]->is_zero_copy() ? "zero-copy" : "copy", queue_count, interface.name);
  warn_of_poor_spreading(interface, reader_count);
}

void XdpBinding::stop_steering() {
  for (unsigned index = 0; index < sockets_.size(); ++index) program_.remove_socket(index);
}

std::vector<ReceiveQueue*> XdpBinding::list_queues() const {
  std::vector<ReceiveQueue*> queues(sockets_.size());
  std::ranges::transform(sockets_, queues.begin(), &std::unique_ptr<XdpSocket>::get);
  return queues;
}

}  // namespace seawall
