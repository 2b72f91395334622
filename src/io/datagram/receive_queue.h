#pragma once

#include <atomic>
#include <optional>

#include "base/time.h"
#include "io/datagram/receive_batch.h"

namespace seawall {

/// The age of a queue's oldest packet, or nothing if the queue is empty.
using Backlog = std::optional<Duration>;

/// A kernel queue of received packets. Any number of threads may read it at once.
class ReceiveQueue {
 public:
  /// A queue that is over half full reports at least this age: a small one overflows before its packets are old.
  static constexpr Duration kHalfFullAge = std::chrono::milliseconds(100);

  ReceiveQueue() = default;
  ReceiveQueue(const ReceiveQueue&) = delete;
  ReceiveQueue& operator=(const ReceiveQueue&) = delete;
  virtual ~ReceiveQueue() = default;

  /// Appends as many packets as `batch` has room for, without waiting, and returns what remains.
  Backlog read_packets(ReceiveBatch& batch, Instant now) { return record_backlog(dequeue_packets(batch, now), now); }

  /// Returns the backlog, or nothing if a recent read shows that it is younger than `age_min`. That case, the usual
  /// one, costs a single load.
  Backlog find_backlog(Instant now, Duration age_min) {
    if (now - oldest_arrival_.load(std::memory_order_relaxed) < age_min) return std::nullopt;
    return record_backlog(measure_backlog(now), now);
  }

  /// Returns a descriptor that polls as readable while the queue is not empty.
  virtual int get_descriptor() const = 0;
  /// Returns how many kernel packets were dropped because the queue was full. It costs a system call.
  virtual uint64_t read_drop_count() const = 0;

 private:
  virtual Backlog dequeue_packets(ReceiveBatch& batch, Instant now) = 0;
  virtual Backlog measure_backlog(Instant now) = 0;

  Backlog record_backlog(Backlog backlog, Instant now) {
    oldest_arrival_.store(now - backlog.value_or(Duration{}), std::memory_order_relaxed);
    return backlog;
  }

  /// No queued packet arrived before this. Relaxed: a stale value only causes or delays a measurement.
  alignas(64) std::atomic<Instant> oldest_arrival_{};
};

}  // namespace seawall
