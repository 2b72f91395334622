#pragma once

#include <chrono>
#include <condition_variable>
#include <memory>
#include <mutex>

namespace seawall {

/// Bounds the memory of all running requests. A step whose memory grows with the site or with the request reserves
/// its estimated peak first. A thread holds at most one reservation, so waiting cannot deadlock.
class MemoryBudget {
 public:
  /// Smaller steps never wait. The limit on the number of requests bounds their sum.
  static constexpr size_t kExemptBytesMax = size_t{1} << 20;

  struct Releaser {
    size_t byte_count = 0;
    void operator()(MemoryBudget* budget) const;
  };
  using Reservation = std::unique_ptr<MemoryBudget, Releaser>;

  MemoryBudget(size_t byte_count, std::chrono::milliseconds timeout)
      : capacity_(byte_count), free_bytes_(byte_count), timeout_(timeout) {}

  /// Waits until `byte_count` is free; a step above the capacity runs alone. Throws HttpError 503 after the timeout or
  /// after stop().
  [[nodiscard]] Reservation reserve_bytes(size_t byte_count);
  void stop();

 private:
  const size_t capacity_;
  std::mutex mutex_;
  std::condition_variable has_changed_;
  size_t free_bytes_;
  const std::chrono::milliseconds timeout_;
  bool is_stopped_ = false;
};

}  // namespace seawall
