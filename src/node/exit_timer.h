#pragma once

#include <future>

namespace seawall {

/// Ends the process with exit code 1 if it still runs 12 s after the destruction of this object. A thread that a
/// stalled disk blocks cannot be joined or cancelled.
class ExitTimer {
 public:
  ExitTimer();

 private:
  std::promise<void> start_promise_;
};

}  // namespace seawall
