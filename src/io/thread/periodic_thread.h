#pragma once

#include <spdlog/spdlog.h>

#include <functional>
#include <thread>

#include "io/clock.h"
#include "io/thread/thread_priority.h"
#include "io/thread/wakeup.h"

namespace seawall {

/// Starts a thread that calls `task` once per `interval`, and once more after a stop is requested. An exception is
/// logged, unless it repeats the previous one.
inline std::jthread start_periodic_thread(const char* name, Duration interval,
                                          std::function<void(const std::stop_token&)> task) {
  return std::jthread([name, interval, task = std::move(task)](const std::stop_token& stop_token) {
    configure_thread(name, ThreadPriority::kNormal);
    Wakeup wakeup;
    const std::stop_callback on_stop(stop_token, [&wakeup] { wakeup.notify(); });
    std::string last_error;
    for (bool is_last_call = false; !is_last_call;) {
      is_last_call = stop_token.stop_requested();
      const Instant next_time = read_clock() + interval;
      try {
        task(stop_token);
        last_error.clear();
      } catch (const std::exception& error) {
        if (std::exchange(last_error, error.what()) != error.what()) spdlog::warn("{}: {}", name, error.what());
      }
      if (!stop_token.stop_requested()) wakeup.wait(std::max(next_time - read_clock(), Duration::zero()));
    }
  });
}

}  // namespace seawall
