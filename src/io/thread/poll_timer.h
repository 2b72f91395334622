#pragma once

#include <poll.h>
#include <sys/timerfd.h>

#include <algorithm>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/time.h"

namespace seawall {

/// A timeout for poll() that also runs while the process is stopped. After SIGCONT the kernel restarts ppoll() with the
/// time that remained at SIGSTOP, so in a process that runs for a tenth of the time its timeouts are ten times as long.
class PollTimer {
 public:
  PollTimer() : timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)) {
    if (!timer_) throw_system_error("cannot create a timerfd");
  }

  /// Returns an entry for poll() that is readable from `timeout` after this call until the next call.
  pollfd start_timeout(Duration timeout) {
    timeout = std::max(timeout, Duration{1});  // Zero would disarm the timer.
    const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
    const itimerspec setting{.it_value = {seconds.count(), (timeout - seconds).count()}};
    timerfd_settime(timer_.get(), 0, &setting, nullptr);
    return {timer_.get(), POLLIN};
  }

 private:
  FileDescriptor timer_;
};

}  // namespace seawall
