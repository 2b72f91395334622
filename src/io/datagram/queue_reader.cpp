#include "io/datagram/queue_reader.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "base/error.h"

namespace seawall {

QueueReader::QueueReader(size_t reader_index, Duration receive_interval)
    : batch_(reader_index), pacer_(receive_interval), interrupt_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (!interrupt_event_) throw_system_error("cannot create an eventfd");
}

void QueueReader::set_queues(std::vector<ReceiveQueue*> own_queues, std::vector<ReceiveQueue*> other_queues) {
  poll_descriptors_.erase(poll_descriptors_.begin(), poll_descriptors_.begin() + std::ssize(own_queues_));
  for (const ReceiveQueue* queue : own_queues) {
    poll_descriptors_.insert(poll_descriptors_.begin(), {queue->get_descriptor(), POLLIN});
  }
  own_queues_ = std::move(own_queues);
  other_queues_ = std::move(other_queues);
}

std::span<const Datagram> QueueReader::receive(Duration timeout) {
  pacer_.wait_for_next_read(timeout);
  batch_.clear();
  Instant read_time = read_queues();
  if (batch_.get_datagrams().empty()) {
    pacer_.record_empty_read();
    if (timeout > Duration{} && wait_for_input(timeout)) read_time = read_queues();
  }
  pacer_.record_read(read_time, batch_.get_datagrams().size(), backlog_.has_value());
  return batch_.get_datagrams();
}

Instant QueueReader::read_queues() {
  const Instant now = read_clock();
  backlog_.reset();
  for (ReceiveQueue* queue : own_queues_) backlog_ = std::max(backlog_, queue->read_packets(batch_, now));
  if (backlog_) {
    std::ranges::rotate(own_queues_, own_queues_.begin() + 1);  // The first queue may have filled the batch.
  } else {
    steal_packets(now);
  }
  return now;
}

void QueueReader::steal_packets(Instant now) {
  constexpr unsigned kShortWaitCount = 40;  // Longer than the time slice of a worker that shares its core.
  ReceiveQueue* oldest_queue = nullptr;
  Backlog oldest;
  for (ReceiveQueue* queue : other_queues_) {
    if (const Backlog backlog = queue->find_backlog(now, kStealAge); backlog > oldest) {
      oldest = backlog;
      oldest_queue = queue;
    }
  }
  if (oldest_queue == nullptr) return;
  short_wait_count_ = kShortWaitCount;
  if (oldest < (now < steal_hold_end_ ? kStealAge : kFirstStealAge)) return;
  steal_hold_end_ = now + kStealHoldDuration;
  backlog_ = oldest_queue->read_packets(batch_, now);
}

bool QueueReader::wait_for_input(Duration timeout) {
  if (short_wait_count_ > 0) {
    --short_wait_count_;
    timeout = std::min(timeout, kStealAge / 2);
  }
  const timespec interval{timeout.count() / std::nano::den, timeout.count() % std::nano::den};
  if (ppoll(poll_descriptors_.data(), poll_descriptors_.size(), &interval, nullptr) <= 0) return false;
  if (eventfd_t count = 0; poll_descriptors_[own_queues_.size()].revents != 0) {
    eventfd_read(interrupt_event_.get(), &count);
  }
  return std::ranges::any_of(std::span(poll_descriptors_).first(own_queues_.size()), &pollfd::revents);
}

void QueueReader::interrupt() const { eventfd_write(interrupt_event_.get(), 1); }

}  // namespace seawall
