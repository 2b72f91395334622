#include "node/workers/worker_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/lockfree/spsc_queue.hpp>
#include <cstdlib>
#include <future>
#include <limits>
#include <thread>

#include "io/clock.h"
#include "io/thread/thread_priority.h"
#include "node/workers/real_time_budget.h"
#include "replication/model/timing.h"

namespace seawall {
namespace {

/// Ends the process unless `exit_future` is ready within 5 s. A thread cannot be cancelled, and a clean stop would free
/// state that the worker still uses. Counts polls, so that a pause of the whole process does not use up the timeout.
void require_worker_exit(const std::future<void>& exit_future, size_t worker_index) {
  constexpr std::chrono::seconds kExitTimeout{5};
  constexpr std::chrono::milliseconds kExitPollInterval{100};
  for (int64_t poll_count = 0; poll_count < kExitTimeout / kExitPollInterval; ++poll_count) {
    if (exit_future.wait_for(kExitPollInterval) == std::future_status::ready) return;
  }
  spdlog::error("worker-{} has not stopped within {} s, so the process exits without a clean stop", worker_index,
                kExitTimeout.count());
  std::this_thread::sleep_for(kExitPollInterval);  // The log is asynchronous, and a flush could block.
  std::_Exit(EXIT_FAILURE);
}

constexpr size_t kSessionQueueCapacity = size_t{1} << 16;
/// Ordinary bursts stay below this.
constexpr std::chrono::milliseconds kBacklogAgeMin{20};
/// Covers the interval between two batches of a worker that competes for its core.
constexpr std::chrono::milliseconds kBacklogDuration{20};
constexpr std::chrono::milliseconds kLoadSampleInterval{100};

}  // namespace

class WorkerPool::Worker final : public WorkerHandle {
 public:
  Worker(WorkerPool& pool, size_t index)
      : sessions(pool.node_.role == Role::kTracker ? kSessionQueueCapacity : 1),
        may_use_real_time_(pool.node_.role == Role::kFilter && !pool.node_.cores.empty()),
        pool_(pool),
        index_(index) {}

  size_t get_index() const override { return index_; }
  /// Relaxed: the join that follows the flag orders everything else.
  bool is_running() const override { return pool_.is_running_.load(std::memory_order_relaxed); }

  const BatchView& begin_batch(size_t packet_count) override {
    const Instant now = read_clock();
    // Acquire pairs with the release in publish_state, which makes the state's content visible.
    const WorkerState& state = *pool_.current_state_.load(std::memory_order_acquire);
    // Release: reads of older states end before release_states frees them.
    progress.generation.store(state.generation, std::memory_order_release);
    // Release: the dirty bits of earlier batches are visible to a thread that acquires this instant. This batch's
    // packets were received after the previous call and are not yet processed.
    progress.passed.store(packet_count == 0 ? now : view_.now, std::memory_order_release);
    // Relaxed: these two only feed timeouts.
    progress.heartbeat.store(now, std::memory_order_relaxed);
    if (packet_count != 0) progress.last_packet.store(now, std::memory_order_relaxed);
    if (now - load_sample_time_ >= kLoadSampleInterval) sample_load(now);
    if (may_use_real_time_ && real_time_budget_.is_sample_due(now)) update_priority(now, state.lease);
    view_ = {.now = now,
             .rules = state.rules.get(),
             .rule_version = state.rule_version,
             .observer_mode = state.lease.get_observer_mode(now),
             .filters_in_use = state.lease.filters_in_use,
             .has_quorum = state.lease.has_tracker_quorum,
             .usable_trackers = state.lease.usable_trackers,
             .silent_trackers = state.lease.silent_trackers,
             .is_cluster_mixed = state.lease.is_cluster_mixed,
             .cluster = state.cluster.get(),
             .cluster_generation = state.cluster_generation,
             .local_bypass = pool_.is_bypassed_.load(std::memory_order_relaxed),
             .health = state.lease.get_health(now),
             .may_be_routed = state.lease.used_filters.test(pool_.node_.id)};
    return view_;
  }

  /// Relaxed: it only feeds a timeout.
  void report_backlog_age(Duration age) override {
    if (age < kBacklogAgeMin) return;
    progress.backlog_end.store(view_.now + kBacklogDuration, std::memory_order_relaxed);
    if (age > progress.backlog_age.load(std::memory_order_relaxed))
      progress.backlog_age.store(age, std::memory_order_relaxed);
  }

  void report_unspread_copy() override { progress.last_unspread_copy.store(view_.now, std::memory_order_relaxed); }

  size_t submit_sessions(std::span<const ConfirmedSession> confirmed) override {
    if (confirmed.empty()) return 0;
    const size_t count = sessions.push(confirmed.data(), confirmed.size());
    // A busy worker has sessions after every batch, so it leaves them for the replication thread's next poll.
    if (progress.load.load(std::memory_order_relaxed) == WorkerLoad::kLow) pool_.replication_wakeup_.notify();
    return count;
  }

  /// Written by the worker, on a cache line of its own.
  struct alignas(64) Progress {
    std::atomic<uint64_t> generation = 0;
    std::atomic<Instant> passed{};
    std::atomic<Instant> heartbeat = Instant::min();
    std::atomic<Instant> last_packet{};
    std::atomic<Instant> last_unspread_copy = Instant::min();
    std::atomic<Instant> backlog_end = Instant::min();
    std::atomic<Duration> backlog_age{};  ///< The replication thread resets it.
    std::atomic<WorkerLoad> load{};       ///< Relaxed: it only selects an interval.
  };

  Progress progress;
  boost::lockfree::spsc_queue<ConfirmedSession> sessions;
  std::future<void> exit_future;
  std::jthread thread;

 private:
  void sample_load(Instant now) {
    const Duration cpu_time = read_thread_cpu_time();
    // A worker that other threads keep from its core has a backlog, but uses little CPU time.
    const bool had_backlog = progress.backlog_end.load(std::memory_order_relaxed) > load_sample_time_;
    const Duration used_time = cpu_time - load_sample_cpu_time_;
    WorkerLoad load = 8 * used_time > now - load_sample_time_ ? WorkerLoad::kModerate : WorkerLoad::kLow;
    if (had_backlog || 2 * used_time > now - load_sample_time_) load = WorkerLoad::kHigh;
    progress.load.store(load, std::memory_order_relaxed);
    load_sample_cpu_time_ = cpu_time;
    load_sample_time_ = now;
  }

  void update_priority(Instant now, const replication::Lease& lease) {
    const bool is_node_behind = now < progress.backlog_end.load(std::memory_order_relaxed) ||
                                lease.ready_until < now + replication::kCurrentLease / 2;
    const bool is_real_time = real_time_budget_.update_budget(now, read_thread_cpu_time(), is_node_behind);
    if (std::exchange(is_real_time_, is_real_time) == is_real_time) return;
    may_use_real_time_ = set_real_time_priority(is_real_time ? RealTimePriority::kPacket : RealTimePriority::kNone);
  }

  RealTimeBudget real_time_budget_;
  bool may_use_real_time_;
  bool is_real_time_ = false;
  Instant load_sample_time_;
  Duration load_sample_cpu_time_{};
  WorkerPool& pool_;
  size_t index_;
  BatchView view_;
};

WorkerPool::WorkerPool(const ClusterConfig& cluster, NodeConfig node, Wakeup& replication_wakeup)
    : node_(std::move(node)),
      replication_wakeup_(replication_wakeup),
      states_{std::make_shared<WorkerState>(WorkerState{.cluster = std::make_shared<ClusterConfig>(cluster)})},
      current_state_(states_.back().get()) {
  for (size_t index = 0; index < node_.worker_count; ++index)
    workers_.push_back(std::make_unique<Worker>(*this, index));
}

WorkerPool::~WorkerPool() { stop_workers(); }

void WorkerPool::start_workers(const std::function<void(WorkerHandle&)>& run_worker) {
  for (const auto& worker : workers_) {
    std::packaged_task<void()> configure([this, index = worker->get_index()] {
      configure_thread(fmt::format("worker-{}", index).c_str(), ThreadPriority::kPacket);
      if (!node_.cores.empty()) pin_thread(node_.cores[index % node_.cores.size()]);
    });
    auto configured = configure.get_future();
    std::promise<void> exit_promise;
    worker->exit_future = exit_promise.get_future();
    worker->thread = std::jthread([&handle = *worker, run_worker, configure = std::move(configure),
                                   exit_promise = std::move(exit_promise)]() mutable {
      configure();
      run_worker(handle);
      exit_promise.set_value();
    });
    configured.get();
  }
}

void WorkerPool::stop_workers() {
  is_running_ = false;
  for (const auto& worker : workers_) {
    if (worker->thread.joinable()) require_worker_exit(worker->exit_future, worker->get_index());
    worker->thread = {};
    worker->progress.generation = std::numeric_limits<uint64_t>::max();
    worker->progress.passed = Instant::max();
    worker->progress.heartbeat = Instant::min();
  }
}

uint64_t WorkerPool::publish_state(const std::function<void(WorkerState&)>& modify) {
  const auto state = std::make_shared<WorkerState>(*current_state_.load(std::memory_order_relaxed));
  modify(*state);
  ++state->generation;
  {
    const std::scoped_lock lock(mutex_);
    states_.push_back(state);
  }
  current_state_.store(state.get(), std::memory_order_release);
  ready_until_ = state->lease.is_mirror_silent ? Instant::min() : state->lease.ready_until;
  is_serving_ = state->lease.is_serving;
  return state->generation;
}

uint64_t WorkerPool::release_states() {
  uint64_t oldest = current_state_.load(std::memory_order_relaxed)->generation;
  for (const auto& worker : workers_) {
    oldest = std::min(oldest, worker->progress.generation.load(std::memory_order_acquire));
  }
  const std::scoped_lock lock(mutex_);
  while (states_.front()->generation < oldest) states_.pop_front();
  return oldest;
}

Instant WorkerPool::get_passed_instant(Instant now) const {
  for (const auto& worker : workers_) now = std::min(now, worker->progress.passed.load(std::memory_order_acquire));
  return now;
}

Duration WorkerPool::take_backlog_age() {
  Duration age{};
  for (const auto& worker : workers_) {
    age = std::max(age, worker->progress.backlog_age.exchange({}, std::memory_order_relaxed));
  }
  return age;
}

void WorkerPool::take_sessions(std::vector<ConfirmedSession>& output) {
  for (const auto& worker : workers_) worker->sessions.pop(std::back_inserter(output));
}

std::shared_ptr<const WorkerState> WorkerPool::get_state() const {
  const std::scoped_lock lock(mutex_);
  return states_.back();
}

Health WorkerPool::get_health(Instant now) const {
  if (is_withdrawn_ || has_output_failed_ || has_stalled_worker(now)) return Health::kDown;
  const bool is_serving = is_serving_ && stall_withdrawal_time_.load() <= replication_heartbeat_.load();
  const Health health = replication::Lease{.is_serving = is_serving, .ready_until = ready_until_}.get_health(now);
  if (health == Health::kReady && is_loading_hints_) return Health::kDegraded;
  return is_bypassed_ ? std::max(health, Health::kDegraded) : health;
}

Instant WorkerPool::get_health_deadline(Health health_min) const {
  Instant deadline = health_min == Health::kReady ? ready_until_.load() : Instant::max();
  for (const auto& worker : workers_) {
    deadline = std::min(deadline, worker->progress.heartbeat.load(std::memory_order_relaxed) + kHeartbeatTimeout);
  }
  return deadline;
}

bool WorkerPool::has_stalled_worker(Instant now) const {
  return std::ranges::any_of(workers_, [now](const auto& worker) {
    return worker->progress.heartbeat.load(std::memory_order_relaxed) < now - kHeartbeatTimeout;
  });
}

bool WorkerPool::is_replication_stalled(Instant now) const {
  return replication_heartbeat_.load() < now - replication::kCurrentLease;
}

bool WorkerPool::has_backlog(Instant now) const {
  return std::ranges::any_of(workers_, [now](const auto& worker) {
    return now < worker->progress.backlog_end.load(std::memory_order_relaxed);
  });
}

WorkerLoad WorkerPool::get_highest_load() const {
  WorkerLoad load = WorkerLoad::kLow;
  for (const auto& worker : workers_) load = std::max(load, worker->progress.load.load(std::memory_order_relaxed));
  return load;
}

Instant WorkerPool::get_last_unspread_copy_instant() const {
  Instant last = Instant::min();
  for (const auto& worker : workers_) {
    last = std::max(last, worker->progress.last_unspread_copy.load(std::memory_order_relaxed));
  }
  return last;
}

Instant WorkerPool::get_last_packet_instant() const {
  Instant last;
  for (const auto& worker : workers_)
    last = std::max(last, worker->progress.last_packet.load(std::memory_order_relaxed));
  return last;
}

}  // namespace seawall
