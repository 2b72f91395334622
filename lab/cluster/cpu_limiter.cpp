#include "lab/cluster/cpu_limiter.h"

#include <pthread.h>

#include <csignal>

#include "io/thread/thread_priority.h"

namespace seawall::lab {

CpuLimiter::CpuLimiter(double cpu_fraction, Duration period, std::function<void(int)> send_signal)
    : thread_([=, send_signal = std::move(send_signal)](const std::stop_token& stop) {
        // The thread must preempt the process that it stops. Without the privilege it keeps control priority.
        configure_thread("lab-cpu-limit", ThreadPriority::kControl);
        const sched_param priority{.sched_priority = 2};
        pthread_setschedparam(pthread_self(), SCHED_FIFO, &priority);
        while (!stop.stop_requested()) {
          send_signal(SIGSTOP);
          std::this_thread::sleep_for(period * (1 - cpu_fraction));
          send_signal(SIGCONT);
          std::this_thread::sleep_for(period * cpu_fraction);
        }
      }) {}

}  // namespace seawall::lab
