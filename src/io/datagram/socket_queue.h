#pragma once

#include <sys/socket.h>

#include <mutex>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "io/datagram/receive_buffer_sizer.h"
#include "io/datagram/receive_queue.h"

namespace seawall {

template <typename Value>
void set_socket_option(const FileDescriptor& socket, int level, int name, const Value& value) {
  if (setsockopt(socket.get(), level, name, &value, sizeof(value)) != 0) {
    throw_system_error("cannot set socket option {}:{}", level, name);
  }
}

/// Sets the receive and the send buffer. Without CAP_NET_ADMIN, net.core.rmem_max and wmem_max limit them.
void set_socket_buffers(const FileDescriptor& socket, size_t size);

/// Extends a 32-bit counter of the kernel to 64 bits. It must be read at least once per 2^31 increments.
class WrappingCounter {
 public:
  /// Returns the total. Any thread may call it; a `reading` that another thread has overtaken changes nothing.
  uint64_t update_total(uint32_t reading) {
    uint64_t total = total_.load(std::memory_order_relaxed);
    while (true) {
      const auto increase = static_cast<int32_t>(reading - static_cast<uint32_t>(total));
      if (increase <= 0) return total;
      if (total_.compare_exchange_weak(total, total + increase, std::memory_order_relaxed)) return total + increase;
    }
  }

 private:
  std::atomic<uint64_t> total_ = 0;  ///< Relaxed: it guards no other data.
};

/// The receive queue of a UDP, raw IP or packet socket.
class SocketQueue final : public ReceiveQueue {
 public:
  explicit SocketQueue(FileDescriptor socket, MirrorFormat format = MirrorFormat::kVxlan);

  int get_descriptor() const override { return socket_.get(); }
  uint64_t read_drop_count() const override { return read_usage().drop_count; }
  /// Returns the size that the kernel granted, in the unit of set_socket_buffers.
  size_t read_buffer_size() const { return read_usage().capacity / 2; }
  Endpoint read_local_endpoint() const;
  /// Lets a ReceiveBufferSizer choose the size of the receive buffer. Call it before the first read.
  void enable_buffer_sizing(size_t size_min, size_t size_max);

 private:
  struct Usage {
    size_t size = 0;  ///< A UDP socket releases memory late, so this includes up to a quarter of `capacity` too much.
    size_t capacity = 0;
    uint64_t drop_count = 0;
  };

  Backlog dequeue_packets(ReceiveBatch& batch, Instant now) override;
  Backlog measure_backlog(Instant now) override;
  /// `arrival_time` is that of the oldest packet, or nothing for an empty queue.
  Backlog compute_backlog(std::optional<ReceiveBatch::ArrivalTime> arrival_time, Instant now);
  Usage read_usage() const;
  void resize_buffer(size_t read_byte_count, Backlog backlog, Instant now);

  FileDescriptor socket_;
  MirrorFormat format_;
  std::atomic<Instant> last_empty_time_;  ///< Relaxed: it only bounds an estimate.
  mutable WrappingCounter drop_counter_;
  std::mutex sizer_mutex_;  ///< Only tried, so that no reader waits for a preempted one.
  std::optional<ReceiveBufferSizer> buffer_sizer_;
};

}  // namespace seawall
