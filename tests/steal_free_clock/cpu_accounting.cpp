#include "tests/steal_free_clock/cpu_accounting.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <sstream>
#include <stdexcept>
#include <string>
#include <thread>
#include <utility>

#include "tests/steal_free_clock/shared_clock.h"

namespace seawall::steal_free_clock {

static const int64_t kStatUnitNs = kSecondNs / sysconf(_SC_CLK_TCK);

CpuTimes read_cpu_times(int cpu) {
  const std::string expected_name = "cpu" + std::to_string(cpu);
  std::ifstream file("/proc/stat");
  std::string name;
  while (file >> name && name != expected_name) std::getline(file, name);
  int64_t user = 0;
  int64_t nice = 0;
  int64_t system = 0;
  int64_t idle = 0;
  int64_t io_wait = 0;
  int64_t interrupt = 0;
  int64_t softirq = 0;
  int64_t steal = 0;
  if (!(file >> user >> nice >> system >> idle >> io_wait >> interrupt >> softirq >> steal)) {
    throw std::runtime_error("/proc/stat has no row " + expected_name);
  }
  return {(user + nice + system + interrupt + softirq) * kStatUnitNs, steal * kStatUnitNs};
}

StealAccount::StealAccount(int cpu) : cpu_(cpu) {
  if (const char* path = std::getenv(kDeclaredStallsVariable)) {
    declared_stalls_.open(path);
    if (!declared_stalls_) throw std::runtime_error(std::string("cannot open the declared stalls ") + path);
  }
  previous_times_ = read_times();
}

CpuTimes StealAccount::read_times() {
  for (std::string text; has_declared_stalls() && std::getline(declared_stalls_, text);) {
    partial_record_ += text;
    if (declared_stalls_.eof()) break;  // An append that crosses a page becomes visible in two parts.
    int cpu = -1;
    double start_seconds = 0;
    double end_seconds = 0;
    char comma = 0;
    std::istringstream(std::exchange(partial_record_, {})) >> cpu >> comma >> start_seconds >> comma >> end_seconds;
    if (cpu == cpu_) declared_ns_ += static_cast<int64_t>((end_seconds - start_seconds) * kSecondNs);
  }
  declared_stalls_.clear();
  CpuTimes times = read_cpu_times(cpu_);
  times.steal_ns += declared_ns_;
  return times;
}

int64_t StealAccount::prove_stall(int64_t duration_ns) {
  CpuTimes times = read_times();
  if (has_declared_stalls() && times.steal_ns - previous_times_.steal_ns + kStatUnitNs < duration_ns) {
    // The tool frees the CPU before its record is written, if it must wait for the file's lock.
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    times = read_times();
  }
  const CpuTimes previous = std::exchange(previous_times_, times);
  const int64_t balance_ns = times.steal_ns - previous.steal_ns - overdraft_ns_;
  const int64_t proved_ns = std::min(duration_ns, balance_ns + kStatUnitNs);
  overdraft_ns_ = std::max<int64_t>(proved_ns - balance_ns, 0);
  // A host that wakes a halted CPU late reports only about half of that as steal time. The absence of busy ticks
  // alone proves nothing, because an idle CPU has no ticks during a softirq.
  const int64_t executed_ns_max = times.busy_ns - previous.busy_ns + kStatUnitNs;
  return std::max(proved_ns, std::min(duration_ns - executed_ns_max, 2 * (times.steal_ns - previous.steal_ns)));
}

}  // namespace seawall::steal_free_clock
