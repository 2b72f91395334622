#include "tests/steal_free_clock/heartbeat.h"

#include <algorithm>
#include <chrono>
#include <thread>

namespace seawall::steal_free_clock {
namespace {

constexpr std::chrono::milliseconds kBeatInterval{1};
/// The longest part of one proved stall that the command can observe.
constexpr int64_t kQuietGrantNs = 5 * kMillisecondNs;
/// Applies for kNoisyDurationNs after a proved stall of over kQuietGrantNs, because the grants of stalls add up.
constexpr int64_t kNoisyGrantNs = 2'500'000;
constexpr int64_t kNoisyDurationNs = kSecondNs;
/// The grant of a busy CPU. CpuTimes::busy_ns rises within this time.
constexpr int64_t kBusyGrantNs = 20 * kMillisecondNs;
/// Steal time that is older than this proves no stall.
constexpr int64_t kAccountingIntervalNs = 50 * kMillisecondNs;
/// /proc/stat is read this often for a late heartbeat.
constexpr int64_t kBusyCheckIntervalNs = 4 * kMillisecondNs;
/// Bounds what a run of tests can lose on the kernel's clock between two suspensions.
constexpr int64_t kLagMaxNs = 600 * kSecondNs;

std::atomic<int64_t> noisy_end_ns = 0;

}  // namespace

int64_t read_clock_ns(clockid_t clock) {
  timespec value{};
  clock_gettime(clock, &value);
  return to_nanoseconds(value);
}

void advance_clock(SharedClock& clock, int64_t limit_ns, int64_t time_min_ns) {
  uint64_t head_index = clock.head_index.load();
  while (true) {
    Segment segment = clock.get_segment(head_index);
    const int64_t kernel_ns = read_clock_ns();
    const int64_t held_time_ns = segment.to_test_time(kernel_ns);
    const int64_t time_ns = std::clamp(time_min_ns, held_time_ns, kernel_ns);
    if (limit_ns == segment.limit_ns && time_ns == held_time_ns) return;
    if (limit_ns < segment.limit_ns && segment.limit_ns != INT64_MAX) {
      if (time_ns == held_time_ns) return;
      limit_ns = segment.limit_ns;
    }
    if (kernel_ns - time_ns != segment.lag_ns) segment = {kernel_ns, kernel_ns - time_ns, 0, head_index};
    segment.limit_ns = std::max(limit_ns, time_ns);
    const uint64_t index = clock.allocated_count++;
    clock.segments[index % SharedClock::kSegmentCount] = segment;
    if (!clock.head_index.compare_exchange_strong(head_index, index)) continue;
    clock.lag_ns = segment.lag_ns;
    return;
  }
}

int64_t Heartbeat::record_beat() {
  const Segment head = clock_.get_head();
  const int64_t kernel_ns = read_clock_ns();
  const int64_t time_ns = head.to_test_time(kernel_ns);
  const int64_t absence_ns = kernel_ns - beat_kernel_ns_;
  const bool has_stalled = absence_ns > grant_ns_;
  int64_t time_min_ns = kernel_ns - kLagMaxNs;
  if (has_stalled || kernel_ns - account_kernel_ns_ > kAccountingIntervalNs) {
    account_kernel_ns_ = kernel_ns;
    const int64_t proved_ns = account_.prove_stall(has_stalled ? absence_ns - grant_ns_ : 0);
    if (proved_ns > kQuietGrantNs) noisy_end_ns = kernel_ns + kNoisyDurationNs;
    if (has_stalled) time_min_ns = std::max(time_min_ns, beat_time_ns_ + absence_ns - proved_ns);
  }
  if (time_min_ns > time_ns) advance_clock(clock_, time_min_ns, time_min_ns);
  stalled_busy_ns_ = -1;
  beat_kernel_ns_ = kernel_ns;
  beat_time_ns_ = std::max(time_ns, time_min_ns);
  return beat_time_ns_;
}

void Heartbeat::release_if_busy(int64_t time_ns) {
  if (account_.has_declared_stalls()) return;  // The declaring tool keeps the CPU busy.
  const int64_t kernel_ns = read_clock_ns();
  if (kernel_ns - busy_check_ns_ < kBusyCheckIntervalNs) return;
  busy_check_ns_ = kernel_ns;
  const int64_t busy_ns = read_cpu_times(cpu_).busy_ns;
  const int64_t previous_busy_ns = stalled_busy_ns_.exchange(busy_ns);
  if (previous_busy_ns >= 0 && busy_ns > previous_busy_ns) limit_ns_ = time_ns + kBusyGrantNs;
}

void Heartbeat::wait_while_suspended(const std::stop_token& stop) {
  limit_ns_ = INT64_MAX;
  if (++clock_.suspended_cpu_count == clock_.cpu_count) advance_clock(clock_, INT64_MAX, INT64_MAX);
  while (clock_.is_suspended != 0 && !stop.stop_requested()) std::this_thread::sleep_for(std::chrono::milliseconds(20));
  // The command continues only once the limit is finite again. Before that, a stall could set the clock back.
  limit_ns_ = read_clock_ns();
  advance_clock(clock_, limit_ns_);
  --clock_.suspended_cpu_count;
}

void Heartbeat::run(std::deque<Heartbeat>& heartbeats, const std::stop_token& stop) {
  const auto get_limit = [](const Heartbeat& heartbeat) { return heartbeat.limit_ns_.load(); };
  const auto find_latest = [&]() -> Heartbeat& { return *std::ranges::min_element(heartbeats, {}, get_limit); };
  while (!stop.stop_requested()) {
    if (clock_.is_suspended != 0) {
      wait_while_suspended(stop);
      beat_time_ns_ = beat_kernel_ns_ = read_clock_ns();
    }
    const int64_t time_ns = record_beat();
    grant_ns_ = beat_kernel_ns_ < noisy_end_ns ? kNoisyGrantNs : kQuietGrantNs;
    limit_ns_ = time_ns + grant_ns_;
    if (Heartbeat& latest = find_latest(); get_limit(latest) <= time_ns) latest.release_if_busy(time_ns);
    advance_clock(clock_, get_limit(find_latest()));
    std::this_thread::sleep_for(kBeatInterval);
  }
  limit_ns_ = INT64_MAX;
}

}  // namespace seawall::steal_free_clock
