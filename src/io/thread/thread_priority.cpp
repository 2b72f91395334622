#include "io/thread/thread_priority.h"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/error.h"

namespace seawall {
namespace {

/// The argument of sched_setattr(2), which glibc 2.36 does not declare.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t runtime_nanoseconds = 0;
  uint64_t deadline_nanoseconds = 0;
  uint64_t period_nanoseconds = 0;
};

/// Since Linux 6.12, a waking thread with a shorter time slice preempts the running one. Earlier kernels ignore it.
constexpr uint64_t kControlSliceNanoseconds = 500'000;

struct NiceValues {
  int control = 0;
  int normal = 0;
  bool can_raise = false;
};

NiceValues choose_nice_values() {
  const int initial = getpriority(PRIO_PROCESS, 0);
  const int raised = std::max(initial - 10, PRIO_MIN);
  if (setpriority(PRIO_PROCESS, 0, raised) == 0) return {raised, initial, true};
  return {initial, std::min(initial + 10, PRIO_MAX - 1)};
}

void change_affinity(pid_t thread_id, std::span<const unsigned> cores, bool are_allowed) {
  cpu_set_t allowed;
  if (sched_getaffinity(thread_id, sizeof(allowed), &allowed) != 0) return;  // The thread has ended.
  for (const unsigned core : cores) {
    CPU_CLR(core, &allowed);
    if (are_allowed) CPU_SET(core, &allowed);
  }
  if (CPU_COUNT(&allowed) > 0) sched_setaffinity(thread_id, sizeof(allowed), &allowed);
}

}  // namespace

void configure_thread(const char* name, ThreadPriority priority) {
  static const NiceValues kNiceValues = choose_nice_values();
  pthread_setname_np(pthread_self(), name);
  const bool is_control =
      priority == ThreadPriority::kControl || (priority == ThreadPriority::kLoading && !kNiceValues.can_raise);
  const int packet_nice = (kNiceValues.control + kNiceValues.normal) / 2;
  const int other_nice = priority == ThreadPriority::kNormal ? kNiceValues.normal : packet_nice;
  SchedulingAttributes attributes{.nice = is_control ? kNiceValues.control : other_nice,
                                  .runtime_nanoseconds = is_control ? kControlSliceNanoseconds : 0};
  // A refusal leaves the inherited priority, which costs latency under overload but not correctness.
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

bool set_real_time_priority(RealTimePriority priority) {
  const sched_param parameters{.sched_priority = static_cast<int>(priority)};
  return sched_setscheduler(0, priority == RealTimePriority::kNone ? SCHED_OTHER : SCHED_FIFO, &parameters) == 0;
}

std::vector<unsigned> list_allowed_cores() {
  cpu_set_t set;
  if (sched_getaffinity(0, sizeof(set), &set) != 0) throw_system_error("cannot read the CPU affinity");
  std::vector<unsigned> cores;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

void pin_thread(unsigned core) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(core, &cores);
  if (sched_setaffinity(0, sizeof(cores), &cores) != 0) {
    throw_system_error("cannot pin a worker to core {}; check `cores` in cluster.toml", core);
  }
}

void set_cores_allowed(std::span<const unsigned> cores, bool are_allowed) { change_affinity(0, cores, are_allowed); }

void exclude_threads_from_cores(std::span<const unsigned> cores) {
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    change_affinity(std::stoi(task.path().filename()), cores, false);
  }
}

}  // namespace seawall
