#include "lab/run/stall_detector.h"

#include <pthread.h>

#include <future>

#include "io/clock.h"
#include "io/thread/thread_priority.h"
#include "lab/checker/history.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWakeInterval = 10ms;
/// The shortest silence that can end a BFD session of 3 x 20 ms.
constexpr Duration kStallDurationMin = 40ms;

void watch_cpu(Checker& checker, const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const Instant begin = read_clock();
    std::this_thread::sleep_for(kWakeInterval);
    const Instant end = read_clock();
    if (end - begin < kStallDurationMin) continue;
    checker.update_history([&](History& history) { history.stalls.add({begin, end}); });
  }
}

}  // namespace

StallDetector::StallDetector(Checker& checker, std::span<const unsigned> cpus) {
  for (const unsigned cpu : cpus) {
    std::promise<bool> promise;
    std::future<bool> is_real_time = promise.get_future();
    threads_.emplace_back([&checker, cpu, promise = std::move(promise)](const std::stop_token& stop) mutable {
      pthread_setname_np(pthread_self(), "lab-stall");
      const sched_param priority{.sched_priority = 2};  // Above the filters' workers.
      const bool is_granted = pthread_setschedparam(pthread_self(), SCHED_FIFO, &priority) == 0;
      pin_thread(cpu);
      promise.set_value(is_granted);
      if (is_granted) watch_cpu(checker, stop);
    });
    if (is_real_time.get()) continue;
    threads_.clear();
    return;
  }
}

}  // namespace seawall::lab
