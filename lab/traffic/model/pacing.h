#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <map>
#include <queue>
#include <vector>

#include "base/time.h"

namespace seawall::lab {

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

/// Turns a fractional amount per batch into whole items without losing the remainder.
class Accumulator {
 public:
  uint64_t add(double amount) {
    remainder_ += amount;
    const auto count = static_cast<uint64_t>(remainder_);
    remainder_ -= static_cast<double>(count);
    return count;
  }

 private:
  double remainder_ = 1e-6;  ///< Not 0, so that rounding errors do not lose the last item of a whole total.
};

/// Limits how many of a stream of events are sampled, without saving up more than a few samples.
class SampleLimiter {
 public:
  void add_credit(double amount) { credit_ = std::min(credit_ + amount, 2 + 10 * amount); }
  bool try_take_sample() {
    if (credit_ < 1) return false;
    --credit_;
    return true;
  }

 private:
  double credit_ = 0;
};

/// A bounded count of the bursts that late threads have left to threads with spare time. Relaxed: it guards no data.
class alignas(64) BurstPool {
 public:
  /// Adds as many of `count` bursts as fit within `capacity`, and returns that number.
  uint64_t add_bursts(uint64_t count, uint64_t capacity) {
    uint64_t size = size_.load(std::memory_order_relaxed);
    while (!size_.compare_exchange_weak(size, std::min(size + count, capacity), std::memory_order_relaxed)) {
    }
    return std::min(count, capacity - size);
  }
  bool try_take_burst() {
    uint64_t size = size_.load(std::memory_order_relaxed);
    while (size > 0 && !size_.compare_exchange_weak(size, size - 1, std::memory_order_relaxed)) {
    }
    return size > 0;
  }

 private:
  std::atomic<uint64_t> size_ = 0;
};

/// Decides how much simulated time each batch covers, so that the load is open loop but a late thread sends no burst
/// that a real network would not: it catches up at 1.5 times the rate, and gives up what it owes beyond 250 ms.
class Pacer {
 public:
  /// A step covers at most five batches, or `light_step` if that is longer.
  explicit Pacer(Duration batch_interval, Duration light_step = {})
      : step_max_(std::max(5 * batch_interval, light_step)) {}

  /// Returns the simulated time to cover, given the real time since the previous call.
  Duration take_step(Duration elapsed) {
    backlog_ = std::min(backlog_ + elapsed, std::max<Duration>(step_max_, std::chrono::milliseconds(250)));
    const Duration step = std::min({backlog_, elapsed * 3 / 2, step_max_});
    backlog_ -= step;
    return step;
  }
  Duration get_backlog() const { return backlog_; }

 private:
  Duration step_max_;
  Duration backlog_{};
};

/// Items in order of their due time.
template <typename Item>
class TimerQueue {
 public:
  void schedule(Instant due, const Item& item) { entries_.push({due, item}); }

  /// Removes each item that is due at `now` and passes it to `handle`, which may schedule items after `now`.
  template <typename Handle>
  void run_due(Instant now, const Handle& handle) {
    while (!entries_.empty() && entries_.top().due <= now) {
      const Item item = entries_.top().item;
      entries_.pop();
      handle(item);
    }
  }

 private:
  struct Entry {
    Instant due;
    Item item;

    bool operator<(const Entry& other) const { return due > other.due; }
  };

  std::priority_queue<Entry> entries_;
};

/// A TimerQueue for hundreds of thousands of items, where a heap misses the cache at each level. The items of one
/// millisecond run in the order of scheduling.
template <typename Item>
class TimerCalendar {
 public:
  void schedule(Instant due, const Item& item) {
    slots_[std::chrono::floor<std::chrono::milliseconds>(due)].push_back({due, item});
  }

  /// As TimerQueue::run_due, but first passes all of a millisecond's due items to `prefetch`.
  template <typename Prefetch, typename Handle>
  void run_due(Instant now, const Prefetch& prefetch, const Handle& handle) {
    while (!slots_.empty() && slots_.begin()->first <= now) {
      const auto slot = slots_.extract(slots_.begin());
      for (const auto& [due, item] : slot.mapped()) prefetch(item);
      for (const auto& [due, item] : slot.mapped()) due <= now ? handle(item) : schedule(due, item);
      if (slot.key() + std::chrono::milliseconds(1) > now) return;
    }
  }

 private:
  std::map<Instant, std::vector<std::pair<Instant, Item>>> slots_;
};

}  // namespace seawall::lab
