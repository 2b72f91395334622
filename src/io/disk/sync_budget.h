#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace seawall {

/// Estimates how many bytes a disk syncs within kTransferDuration beyond its latency. Smaller syncs would not shorten
/// that latency, so a disk that only responds slowly keeps a large budget.
class SyncBudget {
 public:
  static constexpr Duration kTransferDuration = std::chrono::milliseconds(250);
  /// A sync of this size or less measures the latency.
  static constexpr size_t kBytesMin = size_t{128} << 10;
  static constexpr size_t kBytesMax = size_t{256} << 20;

  void record_sync(size_t byte_count, Duration duration) {
    if (byte_count == 0) return;
    // The last record before a sync can exceed the budget.
    latency_ = byte_count <= kBytesMin * 3 / 2 ? duration : std::min(latency_, duration);
    const Duration transfer_duration = std::max(duration - latency_, Duration(1));
    const double measured_bytes = static_cast<double>(byte_count) * kTransferDuration / transfer_duration;
    const auto bytes = static_cast<size_t>(std::min(measured_bytes, 2.0 * static_cast<double>(bytes_)));
    // A short sync proves only a lower bound.
    bytes_ = std::clamp(transfer_duration > kTransferDuration ? bytes : std::max(bytes, bytes_), kBytesMin, kBytesMax);
  }

  [[nodiscard]] size_t get_bytes() const { return bytes_; }
  /// A sync that takes longer shows that the budget is too high.
  [[nodiscard]] Duration get_sync_timeout() const { return latency_ + 2 * kTransferDuration; }

 private:
  size_t bytes_ = kBytesMax;
  Duration latency_{};
};

}  // namespace seawall
