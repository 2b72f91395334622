#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "base/time.h"
#include "io/thread/thread_priority.h"

namespace seawall {

/// Lets a filter's replication thread use the cores of the pinned workers while its own cores are too busy. Keeping it
/// off those cores saves packets a fraction of a millisecond, but a filter that falls behind the log must withdraw.
/// Only that thread calls it. See journal/burst-of-joins.md.
class WorkerCoreSharing {
 public:
  static constexpr Duration kWaitTimeMin = std::chrono::milliseconds(4);
  static constexpr Duration kSharingDuration = std::chrono::seconds(1);

  explicit WorkerCoreSharing(std::vector<unsigned> worker_cores) : worker_cores_(std::move(worker_cores)) {}

  /// `wait_time` is how long the thread did not run in its last iteration.
  void update_affinity(Duration wait_time, Instant now) {
    if (wait_time >= kWaitTimeMin) {
      set_cores_allowed(worker_cores_, true);
      sharing_end_ = now + kSharingDuration;
    } else if (sharing_end_ && now >= *sharing_end_) {
      set_cores_allowed(worker_cores_, false);
      sharing_end_.reset();
    }
  }

 private:
  std::vector<unsigned> worker_cores_;
  std::optional<Instant> sharing_end_;
};

}  // namespace seawall
