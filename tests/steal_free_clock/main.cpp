// Usage: with-steal-free-clock COMMAND...
//
// Runs COMMAND and its descendants on a clock that excludes the time that a virtual machine's host took from a CPU of
// the caller's affinity. See docs/testing.md.

#include <fcntl.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <thread>
#include <vector>

#include "tests/steal_free_clock/heartbeat.h"

namespace seawall::steal_free_clock {
namespace {

/// Above every thread of the nodes and the lab.
constexpr sched_param kHeartbeatPriority{.sched_priority = 98};

[[noreturn]] void exit_with_error(const char* operation) {
  std::perror(operation);
  std::_Exit(EXIT_FAILURE);
}

std::vector<int> list_cpus() {
  cpu_set_t set{};
  sched_getaffinity(0, sizeof(set), &set);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

/// The heartbeats of two clocks would delay each other. The lock lasts until the process exits or runs another program.
bool lock_cpu(int cpu) {
  const std::string path = "/dev/shm/steal-free-clock-cpu-" + std::to_string(cpu);
  return flock(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0644), LOCK_EX | LOCK_NB) == 0;
}

bool can_use_real_time() {
  bool is_permitted = false;
  std::jthread([&] { is_permitted = sched_setscheduler(0, SCHED_FIFO, &kHeartbeatPriority) == 0; }).join();
  return is_permitted;
}

void pin_heartbeat_thread(int cpu) {
  cpu_set_t set{};
  CPU_SET(cpu, &set);
  if (sched_setaffinity(0, sizeof(set), &set) != 0) exit_with_error("sched_setaffinity");
  if (sched_setscheduler(0, SCHED_FIFO, &kHeartbeatPriority) != 0) exit_with_error("sched_setscheduler(SCHED_FIFO)");
}

/// `path` is readable by all, because some tests start nodes as another user.
SharedClock& create_clock(const std::string& path, size_t cpu_count) {
  unlink(path.c_str());
  const int file = open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
  if (file < 0) exit_with_error(path.c_str());
  if (ftruncate(file, sizeof(SharedClock)) != 0) exit_with_error("ftruncate");
  void* address = mmap(nullptr, sizeof(SharedClock), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file, 0);
  if (address == MAP_FAILED) exit_with_error("mmap");
  auto& clock = *new (address) SharedClock;
  clock.cpu_count = static_cast<int64_t>(cpu_count);
  // The least of several readings has no preemption in it.
  const auto measure_offset_ns = [](clockid_t other_clock) {
    int64_t offset_ns = INT64_MAX;
    for (int attempt = 0; attempt < 10; ++attempt) {
      const int64_t monotonic_ns = read_clock_ns();
      offset_ns = std::min(offset_ns, read_clock_ns(other_clock) - monotonic_ns);
    }
    return offset_ns;
  };
  clock.realtime_offset_ns = measure_offset_ns(CLOCK_REALTIME);
  clock.boottime_offset_ns = measure_offset_ns(CLOCK_BOOTTIME);
  clock.segments[0].limit_ns = INT64_MAX;
  return clock;
}

int run_on_clock(const std::vector<int>& cpus, char** arguments) {
  namespace fs = std::filesystem;
  // The lock of the first CPU makes these names unique. Other users may be unable to read the build directory.
  const std::string name = "steal-free-clock-" + std::to_string(cpus.front());
  const std::string clock_path = "/dev/shm/" + name;
  const fs::path library_path = fs::path("/tmp") / (name + ".so");
  fs::remove(library_path);
  fs::copy_file(fs::read_symlink("/proc/self/exe").replace_filename("libsteal-free-clock.so"), library_path);
  SharedClock& clock = create_clock(clock_path, cpus.size());
  setenv(kClockPathVariable, clock_path.c_str(), 1);
  setenv("LD_PRELOAD", library_path.c_str(), 1);

  std::deque<Heartbeat> heartbeats;
  for (const int cpu : cpus) heartbeats.emplace_back(clock, cpu);
  std::vector<std::jthread> threads;
  threads.reserve(cpus.size());
  for (Heartbeat& heartbeat : heartbeats) {
    threads.emplace_back([&](const std::stop_token& stop) {
      pin_heartbeat_thread(heartbeat.get_cpu());
      heartbeat.run(heartbeats, stop);
    });
  }
  while (clock.suspended_cpu_count != clock.cpu_count) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  clock.is_suspended = 0;
  while (clock.suspended_cpu_count != 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));

  const pid_t pid = fork();
  if (pid < 0) exit_with_error("fork");
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execvp(arguments[0], arguments);
    exit_with_error(arguments[0]);
  }
  std::signal(SIGINT, SIG_IGN);  // Ctrl-C also reaches the command, which needs the clock until it exits.
  int status = 0;
  waitpid(pid, &status, 0);
  threads.clear();
  advance_clock(clock, INT64_MAX);
  fs::remove(clock_path);
  fs::remove(library_path);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

int run_command(char** arguments) {
  const std::vector<int> cpus = list_cpus();
  if (!can_use_real_time()) {
    std::fputs("with-steal-free-clock: SCHED_FIFO is not permitted, so the kernel's clock stays in use\n", stderr);
  } else if (!std::ranges::all_of(cpus, lock_cpu)) {
    std::fputs("with-steal-free-clock: another instance has one of the CPUs, so the clock stays as it is\n", stderr);
  } else {
    return run_on_clock(cpus, arguments);
  }
  execvp(arguments[0], arguments);
  exit_with_error(arguments[0]);
}

}  // namespace
}  // namespace seawall::steal_free_clock

int main(int argument_count, char** arguments) {
  try {
    if (argument_count >= 2) return seawall::steal_free_clock::run_command(arguments + 1);
    std::fputs("usage: with-steal-free-clock COMMAND...\n", stderr);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "with-steal-free-clock: %s\n", error.what());
  }
  return 2;
}
