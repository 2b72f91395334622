#include "io/datagram/socket_queue.h"

#include <linux/sock_diag.h>

#include <algorithm>

#include "io/clock.h"

namespace seawall {
namespace {

void set_buffer_size(const FileDescriptor& socket, int forced_option, int limited_option, size_t size) {
  const int value = static_cast<int>(size);
  if (setsockopt(socket.get(), SOL_SOCKET, forced_option, &value, sizeof(value)) != 0) {
    set_socket_option(socket, SOL_SOCKET, limited_option, value);
  }
}

}  // namespace

void set_socket_buffers(const FileDescriptor& socket, size_t size) {
  set_buffer_size(socket, SO_RCVBUFFORCE, SO_RCVBUF, size);
  set_buffer_size(socket, SO_SNDBUFFORCE, SO_SNDBUF, size);
}

SocketQueue::SocketQueue(FileDescriptor socket, MirrorFormat format)
    : socket_(std::move(socket)), format_(format), last_empty_time_(read_clock()) {}

void SocketQueue::enable_buffer_sizing(size_t size_min, size_t size_max) {
  buffer_sizer_.emplace(size_min, size_max, read_clock());
  set_buffer_size(socket_, SO_RCVBUFFORCE, SO_RCVBUF, size_max);
}

void SocketQueue::resize_buffer(size_t read_byte_count, Backlog backlog, Instant now) {
  if (!buffer_sizer_) return;
  const std::unique_lock lock(sizer_mutex_, std::try_to_lock);
  if (!lock) return;
  if (const auto size = buffer_sizer_->record_read(read_byte_count, backlog, now)) {
    // A capacity below the content would drop all input. The kernel doubles this size, and releases a quarter late.
    const Usage usage = read_usage();
    const size_t size_min = std::min(usage.size * 3 / 4, usage.capacity / 2);
    set_buffer_size(socket_, SO_RCVBUFFORCE, SO_RCVBUF, std::max(*size, size_min));
  }
}

Backlog SocketQueue::dequeue_packets(ReceiveBatch& batch, Instant now) {
  if (!batch.has_message_room()) return measure_backlog(now);
  const size_t previous_byte_count = batch.get_message_byte_count();
  const bool is_empty = batch.read_socket(socket_.get(), format_);
  // The next packet is at most as old as the last one read.
  const Backlog backlog = compute_backlog(is_empty ? std::nullopt : std::optional(batch.get_last_arrival_time()), now);
  resize_buffer(batch.get_message_byte_count() - previous_byte_count, backlog, now);
  return backlog;
}

Backlog SocketQueue::measure_backlog(Instant now) {
  return compute_backlog(ReceiveBatch::peek_arrival_time(socket_.get()), now);
}

Backlog SocketQueue::compute_backlog(std::optional<ReceiveBatch::ArrivalTime> arrival_time, Instant now) {
  if (!arrival_time) {
    last_empty_time_.store(now, std::memory_order_relaxed);
    return std::nullopt;
  }
  // Timestamps are on the wall clock, which can step.
  const Duration age = std::min(std::chrono::system_clock::now() - *arrival_time,
                                now - last_empty_time_.load(std::memory_order_relaxed));
  const Usage usage = read_usage();
  const bool is_half_full = usage.size > usage.capacity / 2 + usage.capacity / 4;  // See Usage::size.
  return std::max(age, is_half_full ? kHalfFullAge : Duration{});
}

SocketQueue::Usage SocketQueue::read_usage() const {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof(values);
  if (getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, values.data(), &size) != 0) {
    throw_system_error("cannot read SO_MEMINFO");
  }
  return {values[SK_MEMINFO_RMEM_ALLOC], values[SK_MEMINFO_RCVBUF],
          drop_counter_.update_total(values[SK_MEMINFO_DROPS])};
}

Endpoint SocketQueue::read_local_endpoint() const {
  SocketAddress address;
  socklen_t size = sizeof(address);
  if (getsockname(socket_.get(), &address.generic, &size) != 0) throw_system_error("cannot read a socket's address");
  return address.to_endpoint();
}

}  // namespace seawall
