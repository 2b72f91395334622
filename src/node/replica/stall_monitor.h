#pragma once

#include <sys/resource.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"

namespace seawall {

/// Times the steps of one thread's event loop, and explains an iteration that took long. Only that thread calls it.
class StallMonitor {
 public:
  struct Stall {
    Duration duration;
    std::string description;
  };

  /// Starts the first iteration.
  StallMonitor(Duration duration_min, Instant now);

  /// Ends the step that began when the previous one ended. `name` must outlive the iteration.
  void end_step(std::string_view name, Instant now);
  /// Ends a sleep until `deadline`. Only the time after the deadline counts as a step.
  void end_sleep(Instant deadline, Instant now);
  /// Starts the next iteration. Returns a value if the steps of this one took at least `duration_min`.
  std::optional<Stall> end_iteration();
  [[nodiscard]] Duration get_last_duration() const { return last_duration_; }
  /// Returns the part of the last iteration in which the thread did not run.
  [[nodiscard]] Duration get_wait_time() const { return wait_time_; }

 private:
  Duration duration_min_;
  Instant step_start_;
  Duration total_duration_{};
  Duration longest_duration_{};
  Duration last_duration_{};
  Duration wait_time_{};
  std::string_view longest_name_;
  rusage usage_{};
};

}  // namespace seawall
