#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"
#include "io/datagram/receive_queue.h"

namespace seawall {

/// Sizes a socket's receive buffer so that the queue outlasts a stall at any rate, and a lasting backlog adds no more
/// delay than that needs.
///
/// A stalled reader cannot enlarge the buffer, so it has `size_max` until a backlog exceeds kBacklogAgeMax. From then
/// until the queue is empty, it has the size for kInputDuration of the fastest input so far, and at least `size_min`.
class ReceiveBufferSizer {
 public:
  /// The kernel doubles the size, and releases a quarter of the result late. So a queue holds 300 to 800 ms.
  static constexpr Duration kInputDuration = std::chrono::milliseconds(200);
  static constexpr Duration kBacklogAgeMax = std::chrono::milliseconds(300);

  ReceiveBufferSizer(size_t size_min, size_t size_max, Instant now)
      : input_size_(size_min), size_max_(size_max), window_start_(now) {}

  /// Returns the size if it has changed. `backlog` is what the read of `byte_count` bytes left in the queue.
  std::optional<size_t> record_read(size_t byte_count, Backlog backlog, Instant now) {
    const size_t previous_size = get_size();
    has_old_backlog_ = backlog && (has_old_backlog_ || *backlog > kBacklogAgeMax);
    window_byte_count_ += byte_count;
    if (window_byte_count_ >= input_size_) {
      window_byte_count_ = 0;
      if (now - std::exchange(window_start_, now) < kInputDuration) input_size_ = std::min(2 * input_size_, size_max_);
    }
    return get_size() == previous_size ? std::nullopt : std::optional(get_size());
  }

 private:
  size_t get_size() const { return has_old_backlog_ ? input_size_ : size_max_; }

  size_t input_size_;  ///< It never decreases, because a stalled or slow reader understates the rate.
  size_t size_max_;
  bool has_old_backlog_ = false;
  Instant window_start_;
  size_t window_byte_count_ = 0;
};

}  // namespace seawall
