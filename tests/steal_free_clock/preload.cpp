// Converts a process's clocks, timeouts and receive timestamps to the clock of with-steal-free-clock.

#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <optional>
#include <string_view>

#include "tests/steal_free_clock/shared_clock.h"

namespace seawall::steal_free_clock {
namespace {

/// It has no initialization guard, because a contended guard would call the replaced `syscall`.
template <auto Replacement>
decltype(Replacement) find_original(const char* name) {
  static constinit std::atomic<void*> cached = nullptr;
  if (cached.load(std::memory_order_relaxed) == nullptr) cached = dlsym(RTLD_NEXT, name);
  return reinterpret_cast<decltype(Replacement)>(cached.load(std::memory_order_relaxed));
}
#define ORIGINAL(name) find_original<&::name>(#name)

constexpr time_t kInfiniteSeconds = INT64_MAX / kSecondNs / 2;

constinit const SharedClock* shared_clock = nullptr;
constinit const char* clock_path = nullptr;
constinit const char* library_path = nullptr;

/// Aborts on failure, because a process on the kernel's clock would disagree with the others.
__attribute__((constructor)) void map_clock() {
  ORIGINAL(execve);  // The child of vfork must not call dlsym.
  const char* path = std::getenv(kClockPathVariable);
  if (path == nullptr) return;
  const int file = open(path, O_RDONLY | O_CLOEXEC);
  void* address = mmap(nullptr, sizeof(SharedClock), PROT_READ, MAP_SHARED, file, 0);
  if (address == MAP_FAILED) {
    std::perror(path);
    std::abort();
  }
  close(file);
  shared_clock = static_cast<const SharedClock*>(address);
  clock_path = strdup(path);
  Dl_info library{};
  dladdr(static_cast<const void*>(&shared_clock), &library);
  library_path = library.dli_fname;
}

int64_t read_kernel_ns(clockid_t clock) {
  timespec value{};
  ORIGINAL(clock_gettime)(clock, &value);
  return to_nanoseconds(value);
}

/// Returns `clock` minus CLOCK_MONOTONIC, or nullopt for a clock that is not converted, such as a CPU time.
std::optional<int64_t> find_offset_ns(clockid_t clock) {
  if (shared_clock == nullptr) return std::nullopt;
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE) return 0;
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) return shared_clock->realtime_offset_ns;
  if (clock == CLOCK_BOOTTIME) return shared_clock->boottime_offset_ns;
  return std::nullopt;
}

int64_t read_test_ns(clockid_t clock = CLOCK_MONOTONIC) {
  const std::optional<int64_t> offset_ns = find_offset_ns(clock);
  if (!offset_ns) return read_kernel_ns(clock);
  const Segment head = shared_clock->get_head();  // Before the kernel's clock, which keeps the result monotonic.
  return head.to_test_time(read_kernel_ns(CLOCK_MONOTONIC)) + *offset_ns;
}

/// Repeats `wait(remaining_ns)`, which returns whether it timed out, until `deadline_ns` has passed on `clock`.
void repeat_wait(clockid_t clock, int64_t deadline_ns, auto wait) {
  int64_t remaining_ns = std::max<int64_t>(deadline_ns - read_test_ns(clock), 0);
  while (wait(remaining_ns) && (remaining_ns = deadline_ns - read_test_ns(clock)) > 0) {
  }
}

/// Calls `wait(timeout)` with relative timeouts, and returns its first result other than `timeout_result`.
int wait_for(const timespec* timeout, int timeout_result, auto wait) {
  if (timeout == nullptr || timeout->tv_sec > kInfiniteSeconds || to_nanoseconds(*timeout) <= 0) return wait(timeout);
  int result = 0;
  repeat_wait(CLOCK_MONOTONIC, read_test_ns() + to_nanoseconds(*timeout), [&](int64_t remaining_ns) {
    const timespec remaining = to_timespec(remaining_ns);
    return (result = wait(&remaining)) == timeout_result;
  });
  return result;
}

int wait_for_milliseconds(int timeout_ms, auto wait) {
  if (timeout_ms <= 0) return wait(timeout_ms);
  const timespec timeout = to_timespec(timeout_ms * int64_t{1'000'000});
  return wait_for(&timeout, 0, [&](const timespec* remaining) {
    return wait(static_cast<int>((to_nanoseconds(*remaining) + 999'999) / 1'000'000));
  });
}

timespec to_kernel_deadline(clockid_t clock, const timespec& deadline) {
  if (deadline.tv_sec > kInfiniteSeconds) return deadline;
  const int64_t remaining_ns = to_nanoseconds(deadline) - read_test_ns(clock);
  return to_timespec(std::max<int64_t>(read_kernel_ns(clock) + remaining_ns, 1));
}

bool has_passed(clockid_t clock, const timespec& deadline) { return read_test_ns(clock) >= to_nanoseconds(deadline); }

/// Calls `wait(kernel_deadline)`, which returns an error number, until that is not `timeout_error` or `deadline`
/// passes.
int wait_until(clockid_t clock, const timespec& deadline, int timeout_error, auto wait) {
  while (true) {
    const timespec converted = to_kernel_deadline(clock, deadline);
    const int error = wait(&converted);
    if (error != timeout_error || has_passed(clock, deadline)) return error;
  }
}

void convert_timestamps(msghdr& message) {
  if (shared_clock == nullptr) return;
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr; header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level != SOL_SOCKET || header->cmsg_type != SCM_TIMESTAMPNS) continue;
    timespec value{};
    std::memcpy(&value, CMSG_DATA(header), sizeof(value));
    const int64_t offset_ns = shared_clock->realtime_offset_ns;
    value = to_timespec(shared_clock->convert_past_time(to_nanoseconds(value) - offset_ns) + offset_ns);
    std::memcpy(CMSG_DATA(header), &value, sizeof(value));
  }
}

/// Keeps a child on the clock, although its parent gives it another LD_PRELOAD or an empty environment. It allocates no
/// memory, because the child of vfork uses it.
class ChildEnvironment {
 public:
  explicit ChildEnvironment(char* const* environment) : environment_(environment) {
    if (shared_clock == nullptr) return;
    constexpr std::string_view kPreloadPrefix = "LD_PRELOAD=";
    const char* libraries = "";
    size_t count = 0;
    for (char* const* variable = environment; variable != nullptr && *variable != nullptr; ++variable) {
      if (count + 3 > variables_.size() - 1) std::abort();
      const std::string_view text = *variable;
      if (text.starts_with(kPreloadPrefix)) {
        libraries = *variable + kPreloadPrefix.size();
      } else if (!text.starts_with(kClockPathVariable)) {
        variables_[count++] = *variable;
      }
    }
    const bool has_library = std::strstr(libraries, library_path) != nullptr;
    std::snprintf(preload_.data(), preload_.size(), "LD_PRELOAD=%s%s%s", libraries, has_library ? "" : ":",
                  has_library ? "" : library_path);
    std::snprintf(clock_.data(), clock_.size(), "%s=%s", kClockPathVariable, clock_path);
    variables_[count++] = preload_.data();
    variables_[count] = clock_.data();
    environment_ = variables_.data();
  }

  [[nodiscard]] char* const* get() const { return environment_; }

 private:
  char* const* environment_;
  std::array<char*, 1024> variables_{};
  std::array<char, 4096> preload_{};
  std::array<char, 256> clock_{};
};

}  // namespace
}  // namespace seawall::steal_free_clock

using namespace seawall::steal_free_clock;

extern "C" {

int clock_gettime(clockid_t clock, timespec* value) noexcept {
  if (!find_offset_ns(clock)) return ORIGINAL(clock_gettime)(clock, value);
  *value = to_timespec(read_test_ns(clock));
  return 0;
}

int gettimeofday(timeval* value, void* /*timezone*/) noexcept {
  const timespec now = to_timespec(read_test_ns(CLOCK_REALTIME));
  *value = {now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* result) noexcept {
  const time_t now = read_test_ns(CLOCK_REALTIME) / kSecondNs;
  if (result != nullptr) *result = now;
  return now;
}

int clock_nanosleep(clockid_t clock, int flags, const timespec* request, timespec* remainder) {
  if ((flags & TIMER_ABSTIME) != 0) {
    return wait_until(clock, *request, 0,
                      [&](auto* at) { return ORIGINAL(clock_nanosleep)(clock, flags, at, nullptr); });
  }
  return wait_for(request, 0, [&](auto* left) { return ORIGINAL(clock_nanosleep)(clock, flags, left, remainder); });
}

int nanosleep(const timespec* request, timespec* remainder) {
  return wait_for(request, 0, [&](auto* left) { return ORIGINAL(nanosleep)(left, remainder); });
}

int ppoll(pollfd* files, nfds_t count, const timespec* timeout, const sigset_t* mask) {
  return wait_for(timeout, 0, [&](auto* left) { return ORIGINAL(ppoll)(files, count, left, mask); });
}

int poll(pollfd* files, nfds_t count, int timeout_ms) {
  return wait_for_milliseconds(timeout_ms, [&](int left_ms) { return ORIGINAL(poll)(files, count, left_ms); });
}

int epoll_wait(int file, epoll_event* events, int count, int timeout_ms) {
  return wait_for_milliseconds(timeout_ms, [&](int left) { return ORIGINAL(epoll_wait)(file, events, count, left); });
}

int select(int count, fd_set* readable, fd_set* writable, fd_set* failed, timeval* timeout) {
  if (timeout == nullptr || count > FD_SETSIZE) return ORIGINAL(select)(count, readable, writable, failed, timeout);
  const std::array<fd_set*, 3> sets{readable, writable, failed};
  std::array<fd_set, 3> requests{};
  const size_t size = (count + 7) / 8;
  for (size_t index = 0; index < sets.size(); ++index) {
    if (sets[index] != nullptr) std::memcpy(&requests[index], sets[index], size);
  }
  const timespec total{timeout->tv_sec, timeout->tv_usec * 1000};
  return wait_for(&total, 0, [&](const timespec* left) {
    for (size_t index = 0; index < sets.size(); ++index) {
      if (sets[index] != nullptr) std::memcpy(sets[index], &requests[index], size);
    }
    *timeout = {left->tv_sec, (left->tv_nsec + 999) / 1000};
    return ORIGINAL(select)(count, readable, writable, failed, timeout);
  });
}

int sem_clockwait(sem_t* semaphore, clockid_t clock, const timespec* deadline) {
  const auto wait = [&](auto* at) { return ORIGINAL(sem_clockwait)(semaphore, clock, at) == 0 ? 0 : errno; };
  return wait_until(clock, *deadline, ETIMEDOUT, wait) == 0 ? 0 : -1;
}

int sem_timedwait(sem_t* semaphore, const timespec* deadline) {
  return sem_clockwait(semaphore, CLOCK_REALTIME, deadline);
}

int pthread_mutex_clocklock(pthread_mutex_t* mutex, clockid_t clock, const timespec* deadline) noexcept {
  const auto wait = [&](auto* at) { return ORIGINAL(pthread_mutex_clocklock)(mutex, clock, at); };
  return wait_until(clock, *deadline, ETIMEDOUT, wait);
}

/// An early timeout becomes a spurious wakeup.
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* deadline) {
  const timespec converted = to_kernel_deadline(clock, *deadline);
  const int error = ORIGINAL(pthread_cond_clockwait)(condition, mutex, clock, &converted);
  return error == ETIMEDOUT && !has_passed(clock, *deadline) ? 0 : error;
}

/// The clock of `condition` is private, but only a deadline on CLOCK_REALTIME exceeds kRealtimeSecondsMin.
int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex, const timespec* deadline) {
  constexpr time_t kRealtimeSecondsMin = 1'000'000'000;
  const clockid_t clock = deadline->tv_sec > kRealtimeSecondsMin ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  return pthread_cond_clockwait(condition, mutex, clock, deadline);
}

/// The C++ library's futures and semaphores pass absolute deadlines to the futex system call.
long syscall(long number, ...) noexcept {
  std::array<long, 6> values{};
  va_list list;
  va_start(list, number);
  for (long& value : values) value = va_arg(list, long);
  va_end(list);
  const auto call = [&](long fourth) {
    return ORIGINAL(syscall)(number, values[0], values[1], values[2], fourth, values[4], values[5]);
  };
  const auto operation = static_cast<int>(values[1]);
  if (number != SYS_futex || (operation & FUTEX_CMD_MASK) != FUTEX_WAIT_BITSET || values[3] == 0)
    return call(values[3]);
  const clockid_t clock = (operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  const auto wait = [&](auto* at) { return call(reinterpret_cast<long>(at)) == 0 ? 0 : errno; };
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the system call interface passes pointers as integers.
  return wait_until(clock, *reinterpret_cast<const timespec*>(values[3]), ETIMEDOUT, wait) == 0 ? 0 : -1;
}

ssize_t recvmsg(int socket, msghdr* message, int flags) {
  const ssize_t size = ORIGINAL(recvmsg)(socket, message, flags);
  if (size >= 0) convert_timestamps(*message);
  return size;
}

int recvmmsg(int socket, mmsghdr* messages, unsigned capacity, int flags, timespec* timeout) {
  const int count = ORIGINAL(recvmmsg)(socket, messages, capacity, flags, timeout);
  for (int index = 0; index < count; ++index) convert_timestamps(messages[index].msg_hdr);
  return count;
}

int execve(const char* path, char* const* arguments, char* const* environment) noexcept {
  return ORIGINAL(execve)(path, arguments, ChildEnvironment(environment).get());
}

int posix_spawn(pid_t* pid, const char* path, const posix_spawn_file_actions_t* actions,
                const posix_spawnattr_t* attributes, char* const* arguments, char* const* environment) {
  return ORIGINAL(posix_spawn)(pid, path, actions, attributes, arguments, ChildEnvironment(environment).get());
}

}  // extern "C"
