#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"

namespace seawall {

/// Sizes a socket's receive buffer for a duration of its input, so that the queue outlasts a stall at any rate.
///
/// The size never decreases, because a stalled or slow reader understates the rate when the queue is needed.
class ReceiveBufferSizer {
 public:
  /// The kernel doubles the size, and releases a quarter of the result late. So a queue holds 300 to 800 ms.
  static constexpr Duration kInputDuration = std::chrono::milliseconds(200);

  ReceiveBufferSizer(size_t initial_size, size_t size_max, Instant now)
      : size_(initial_size), size_max_(size_max), window_start_(now) {}

  /// Returns the new size if the reads have taken the current one within kInputDuration.
  std::optional<size_t> record_read(size_t byte_count, Instant now) {
    window_byte_count_ += byte_count;
    if (window_byte_count_ < size_) return std::nullopt;
    window_byte_count_ = 0;
    if (now - std::exchange(window_start_, now) >= kInputDuration || size_ >= size_max_) return std::nullopt;
    return size_ = std::min(2 * size_, size_max_);
  }

 private:
  size_t size_;
  size_t size_max_;
  Instant window_start_;
  size_t window_byte_count_ = 0;
};

}  // namespace seawall
