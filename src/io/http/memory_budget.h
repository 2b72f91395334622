#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>

namespace seawall {

/// Bounds the working memory of all running requests. A step whose memory grows with the site or with its request
/// first reserves its estimated peak.
class MemoryBudget {
 public:
  /// Smaller steps never wait. The limit on the number of requests bounds their sum.
  static constexpr size_t kExemptBytesMax = size_t{1} << 20;

  MemoryBudget(size_t byte_count, std::chrono::milliseconds timeout)
      : capacity_(byte_count), free_bytes_(byte_count), timeout_(timeout) {}

  /// Ends every wait.
  void stop();

 private:
  friend class MemoryReservation;

  const size_t capacity_;
  std::mutex mutex_;
  std::condition_variable has_changed_;
  size_t free_bytes_;
  const std::chrono::milliseconds timeout_;
  bool is_stopped_ = false;
};

/// One request's part of a MemoryBudget. It holds nothing while it waits, so requests cannot deadlock.
class MemoryReservation {
 public:
  explicit MemoryReservation(MemoryBudget& budget) : budget_(budget) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { release(); }

  /// Unless it already holds `byte_count`, releases its part and waits until that much is free. A step above the
  /// capacity runs alone. Throws HttpError 503 at the budget's stop or timeout. With `report_wait`, which is called
  /// several times per second and may throw, there is no timeout.
  void reserve_bytes(size_t byte_count, const std::function<void()>& report_wait = {});
  void release();

 private:
  MemoryBudget& budget_;
  size_t byte_count_ = 0;
};

}  // namespace seawall
