#pragma once

#include <poll.h>
#include <sys/eventfd.h>

#include <array>
#include <atomic>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/time.h"
#include "io/thread/poll_timer.h"

namespace seawall {

/// Lets any thread end one thread's sleep without a lock, and without a system call while that thread is busy.
class Wakeup {
 public:
  Wakeup() : event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
    if (!event_) throw_system_error("cannot create an eventfd");
  }

  /// Writes before this call are visible after the wait() that it ends: every access to `state_` is an acquire-release
  /// read-modify-write.
  void notify() {
    if (state_.exchange(State::kNotified, std::memory_order_acq_rel) == State::kSleeping)
      eventfd_write(event_.get(), 1);
  }

  /// Sleeps for at most `timeout`, unless notify() was called since the last wait() returned, or
  /// `other_descriptor` is readable.
  void wait(Duration timeout, int other_descriptor = -1) {
    if (timeout > Duration::zero() &&
        state_.exchange(State::kSleeping, std::memory_order_acq_rel) != State::kNotified) {
      std::array<pollfd, 3> descriptors{
          {{event_.get(), POLLIN}, {other_descriptor, POLLIN}, timer_.start_timeout(timeout)}};
      eventfd_t count = 0;
      poll(descriptors.data(), descriptors.size(), -1);
      if (descriptors[0].revents != 0) eventfd_read(event_.get(), &count);
    }
    state_.exchange(State::kRunning, std::memory_order_acq_rel);
  }

 private:
  enum class State : uint8_t { kRunning, kSleeping, kNotified };

  FileDescriptor event_;
  PollTimer timer_;
  std::atomic<State> state_ = State::kRunning;
};

}  // namespace seawall
