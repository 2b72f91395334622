#include "node/replica/stall_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace seawall {
namespace {

Duration get_cpu_time(const rusage& usage) {
  return std::chrono::seconds(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         std::chrono::microseconds(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

double to_milliseconds(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }

}  // namespace

StallMonitor::StallMonitor(Duration duration_min, Instant now) : duration_min_(duration_min), step_start_(now) {
  getrusage(RUSAGE_THREAD, &usage_);
}

void StallMonitor::end_step(std::string_view name, Instant now) {
  const Duration duration = now - std::exchange(step_start_, now);
  total_duration_ += duration;
  if (duration <= longest_duration_) return;
  longest_duration_ = duration;
  longest_name_ = name;
}

void StallMonitor::end_sleep(Instant deadline, Instant now) {
  step_start_ = std::clamp(deadline, step_start_, now);
  end_step("waking up", now);
}

std::optional<StallMonitor::Stall> StallMonitor::end_iteration() {
  const rusage previous = usage_;
  getrusage(RUSAGE_THREAD, &usage_);
  const Duration total = std::exchange(total_duration_, {});
  const Duration longest = std::exchange(longest_duration_, {});
  const Duration cpu_time = get_cpu_time(usage_) - get_cpu_time(previous);
  last_duration_ = total;
  wait_time_ = total - cpu_time;
  if (total < duration_min_) return std::nullopt;
  // NOLINTBEGIN(*-union-access): glibc declares the counts in unions
  return Stall{total, fmt::format("{:.1f} ms, of which {:.1f} ms in {}; {:.1f} ms of CPU time, {} preemptions, {} "
                                  "blocking waits, {} page faults",
                                  to_milliseconds(total), to_milliseconds(longest), longest_name_,
                                  to_milliseconds(cpu_time), usage_.ru_nivcsw - previous.ru_nivcsw,
                                  usage_.ru_nvcsw - previous.ru_nvcsw, usage_.ru_minflt - previous.ru_minflt)};
  // NOLINTEND(*-union-access)
}

}  // namespace seawall
