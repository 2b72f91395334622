#include "io/datagram/xdp_socket.h"

#include <netinet/ip.h>
#include <sys/socket.h>

#include <atomic>
#include <bit>
#include <chrono>
#include <thread>
#include <utility>

#include "base/error.h"
#include "base/prefetch.h"

namespace seawall {
namespace {

template <typename Value>
Value read_xdp_option(int socket, int name) {
  Value value{};
  socklen_t size = sizeof(value);
  if (getsockopt(socket, SOL_XDP, name, &value, &size) != 0) throw_system_error("cannot read AF_XDP option {}", name);
  return value;
}

/// Relaxed: no frame is accessed on the strength of this position.
uint32_t load_position(uint32_t& position) { return std::atomic_ref(position).load(std::memory_order_relaxed); }

/// XdpProgram has checked the outer headers but for their lengths. RFC 7348 lets a receiver ignore the UDP checksum.
void append_datagram(std::span<uint8_t> frame, ReceiveBatch& batch) {
  const uint8_t* ip_header = &frame[kEthernetHeaderSize];
  const std::span<uint8_t> transport = frame.subspan(kEthernetHeaderSize + kIpv4HeaderSize);
  const Address source = Address::from_ipv4(load_big_endian_32(ip_header + offsetof(iphdr, saddr)));
  if (ip_header[offsetof(iphdr, protocol)] == IPPROTO_GRE) {
    batch.append_frame(convert_to_vxlan(transport, MirrorFormat::kGre), {source});
    return;
  }
  const size_t size = load_big_endian_16(&transport[4]);
  const bool is_valid = size >= kUdpHeaderSize && size <= transport.size();
  batch.append_frame(transport.subspan(kUdpHeaderSize, is_valid ? size - kUdpHeaderSize : 0),
                     {source, load_big_endian_16(transport.data())});
}

}  // namespace

XdpSocket::XdpSocket(const XdpSocketOptions& options)
    : is_routed_(options.is_routed),
      receive_frame_count_(options.receive_ring_size + options.reader_count * ReceiveBatch::kFrameCountMax +
                           kDriverFrameCount),
      borrowed_offsets_(options.reader_count) {
  const xsk_umem_config memory_config{std::bit_ceil(receive_frame_count_ + kDriverFrameCount), kTransmitFrameCount,
                                      kFrameSize, 0, 0};
  xsk_umem* memory = nullptr;
  errno = -xsk_umem__create(&memory, frames_.data(), frames_.size(), &fill_ring_, &completion_ring_, &memory_config);
  if (errno != 0) throw_system_error("cannot register AF_XDP memory; grant CAP_NET_RAW and CAP_IPC_LOCK");
  memory_.reset(memory);

  // With XDP_USE_NEED_WAKEUP, Intel's drivers would stop receiving anything on a queue whose receive ring is full.
  const uint16_t bind_flags = options.allows_zero_copy ? 0 : XDP_COPY;
  const xsk_socket_config socket_config{
      options.receive_ring_size, kTransmitFrameCount, {XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD}, 0, bind_flags};
  xsk_socket* socket = nullptr;
  std::vector<uint64_t> offsets;
  for (uint64_t index = 0; index < receive_frame_count_ + kTransmitFrameCount; ++index) {
    (index < receive_frame_count_ ? offsets : free_transmit_offsets_).push_back(index * kFrameSize);
  }
  refill_frames(offsets);
  // The kernel releases the queue of a process that has just exited in a work item.
  for (int attempt_count = 0; attempt_count < 100; ++attempt_count) {
    errno = -xsk_socket__create(&socket, options.interface_name.c_str(), options.queue_index, memory, &receive_ring_,
                                &transmit_ring_, &socket_config);
    if (errno != EBUSY) break;
    std::this_thread::sleep_for(std::chrono::milliseconds{10});
  }
  if (socket == nullptr) {
    throw_system_error("cannot bind an AF_XDP socket to queue {} of {}", options.queue_index, options.interface_name);
  }
  socket_.reset(socket);
}

uint64_t XdpSocket::read_drop_count() const {
  const auto statistics = read_xdp_option<xdp_statistics>(get_descriptor(), XDP_STATISTICS);
  return statistics.rx_dropped + statistics.rx_ring_full;
}

uint64_t XdpSocket::read_frame_shortage_count() const {
  return read_xdp_option<xdp_statistics>(get_descriptor(), XDP_STATISTICS).rx_fill_ring_empty_descs;
}

bool XdpSocket::is_zero_copy() const {
  return (read_xdp_option<xdp_options>(get_descriptor(), XDP_OPTIONS).flags & XDP_OPTIONS_ZEROCOPY) != 0;
}

void XdpSocket::refill_frames(std::vector<uint64_t>& offsets) {
  const auto count = static_cast<uint32_t>(offsets.size());
  uint32_t position = 0;
  if (count == 0 || xsk_ring_prod__reserve(&fill_ring_, count, &position) != count) return;
  for (const uint64_t offset : offsets) *xsk_ring_prod__fill_addr(&fill_ring_, position++) = offset;
  xsk_ring_prod__submit(&fill_ring_, count);
  offsets.clear();
}

Backlog XdpSocket::dequeue_packets(ReceiveBatch& batch, Instant now) {
  std::unique_lock lock(receive_mutex_, std::try_to_lock);
  if (!lock) return Duration{};
  std::vector<uint64_t>& borrowed = borrowed_offsets_[batch.get_reader_index()];
  refill_frames(borrowed);
  std::array<xdp_desc, ReceiveBatch::kFrameCountMax> descriptors;  // NOLINT(*-member-init): written before it is read
  size_t count = 0;
  // libxdp loads the producer's position again only after the frames that it knows of.
  for (uint32_t position = 0, peeked_count = 0;
       (peeked_count = xsk_ring_cons__peek(&receive_ring_, batch.get_frame_room() - count, &position)) != 0;) {
    for (; peeked_count > 0; --peeked_count) {
      const xdp_desc& descriptor = descriptors[count++] = *xsk_ring_cons__rx_desc(&receive_ring_, position++);
      borrowed.push_back(descriptor.addr / kFrameSize * kFrameSize);
      prefetch_memory(&frames_[descriptor.addr]);
      prefetch_memory(&frames_[descriptor.addr + 64]);
    }
  }
  xsk_ring_cons__release(&receive_ring_, count);
  const Backlog backlog = update_arrival_marks(now);
  lock.unlock();
  for (const xdp_desc& descriptor : std::span(descriptors).first(count)) {
    // The kernel leaves XDP_PACKET_HEADROOM bytes before each frame.
    const std::span frame(&frames_[descriptor.addr], descriptor.len);
    is_routed_ ? batch.append_routed_frame(frame) : append_datagram(frame, batch);
  }
  return batch.get_frame_room() == 0 ? backlog : std::nullopt;
}

Backlog XdpSocket::measure_backlog(Instant now) {
  const std::unique_lock lock(receive_mutex_, std::try_to_lock);
  return lock ? update_arrival_marks(now) : Duration{};
}

Backlog XdpSocket::update_arrival_marks(Instant now) {
  const uint32_t consumer_position = receive_ring_.cached_cons;
  const uint32_t producer_position = load_position(*receive_ring_.producer);
  while (!arrival_marks_.empty() && static_cast<int32_t>(arrival_marks_.front().position - consumer_position) <= 0) {
    arrival_marks_.pop_front();
  }
  if (producer_position == consumer_position) return std::nullopt;
  if (!arrival_marks_.full()) arrival_marks_.push_back({producer_position, now});
  const bool is_half_full = producer_position - consumer_position > receive_ring_.size / 2;
  return std::max(now - arrival_marks_.front().time, is_half_full ? kHalfFullAge : Duration{});
}

void XdpSocket::reclaim_sent_frames() {
  uint32_t position = 0;
  const uint32_t count = xsk_ring_cons__peek(&completion_ring_, kTransmitFrameCount, &position);
  for (uint32_t index = 0; index < count; ++index) {
    free_transmit_offsets_.push_back(*xsk_ring_cons__comp_addr(&completion_ring_, position + index));
  }
  xsk_ring_cons__release(&completion_ring_, count);
}

uint8_t* XdpSocket::try_queue_frame(uint32_t size) {
  uint32_t position = 0;
  if (free_transmit_offsets_.empty() || xsk_ring_prod__reserve(&transmit_ring_, 1, &position) == 0) return nullptr;
  const uint64_t offset = free_transmit_offsets_.back();
  free_transmit_offsets_.pop_back();
  *xsk_ring_prod__tx_desc(&transmit_ring_, position) = {offset, size, 0};
  ++queued_count_;
  return &frames_[offset];
}

XdpSocket::FlushResult XdpSocket::flush_frames() {
  const uint32_t queued_count = std::exchange(queued_count_, 0);
  xsk_ring_prod__submit(&transmit_ring_, queued_count);
  FlushResult result;
  // In copy mode one call sends 32 frames at most, and reports EAGAIN, or EBUSY after a drop, while more are queued.
  for (uint32_t call_count = 0; call_count < queued_count + kTransmitFrameCount / 16; ++call_count) {
    if (send(get_descriptor(), nullptr, 0, MSG_DONTWAIT) >= 0) break;
    if (errno == EBUSY) {
      ++result.dropped_count;
    } else if (errno != EAGAIN) {
      const uint32_t pending_count = transmit_ring_.cached_prod - load_position(*transmit_ring_.consumer);
      (errno == ENXIO ? result.unsent_count : result.dropped_count) += std::min(pending_count, queued_count);
      result.is_interface_up = false;
      break;
    }
  }
  reclaim_sent_frames();
  return result;
}

size_t XdpSocket::send_inner_frames(std::span<const ByteView> datagrams, const MacAddress& destination,
                                    const MacAddress& source) {
  const std::scoped_lock lock(transmit_mutex_);
  size_t sent_count = 0;
  const auto flush = [&] {
    const uint32_t queued_count = queued_count_;
    const FlushResult result = flush_frames();
    sent_count += queued_count - std::min(result.dropped_count + result.unsent_count, queued_count);
  };
  for (const ByteView datagram : datagrams) {
    const ByteView content = datagram.subspan(kVxlanHeaderSize);
    if (content.size() > kFrameSize) continue;
    uint8_t* frame = try_queue_frame(content.size());
    if (frame == nullptr) {
      flush();
      frame = try_queue_frame(content.size());
      if (frame == nullptr) return sent_count;
    }
    std::ranges::copy(content, frame);
    std::ranges::copy(source, std::ranges::copy(destination, frame).out);
  }
  flush();
  return sent_count;
}

}  // namespace seawall
