#include "lab/traffic/engine.h"

#include <future>

#include "io/thread/thread_priority.h"
#include "lab/traffic/results/summary.h"
#include "lab/traffic/shard.h"
#include "lab/traffic/site/monitor.h"

namespace seawall::lab {

using namespace std::chrono_literals;

class Engine::Implementation {
 public:
  Implementation(TrafficSettings settings, const ClusterConfig& cluster) : site(std::move(settings), cluster) {
    auto ports = open_next_hop(site);
    const Endpoint next_hop = ports.front()->get_local_endpoint();
    for (auto& port : ports) {
      shards_.push_back(std::make_unique<Shard>(site, shards_.size(), std::move(port)));
    }
    for (size_t index = 0; index < shards_.size(); ++index) {
      start_thread([this, index](const std::stop_token& stop) {
        const std::vector<unsigned>& cores = site.settings.cores;
        if (!cores.empty()) pin_thread(cores[index % cores.size()]);
        // The load must not yield to the nodes that it loads.
        configure_thread("lab-shard", ThreadPriority::kPacket);
        shards_[index]->run(stop);
      });
    }
    if (site.agents) {
      start_thread([this, next_hop](const std::stop_token& stop) {
        configure_thread("lab-agents", ThreadPriority::kControl);
        site.agents.value().run(next_hop, stop);
      });
    }
    start_thread([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(200ms)) monitor.take_sample();
    });
  }
  ~Implementation() { stop_source_.request_stop(); }

  /// Throws the exception of a thread that has failed.
  void check_threads() const {
    for (const std::shared_future<void>& thread : threads_) {
      if (thread.wait_for(0s) == std::future_status::ready) thread.get();
    }
  }
  void stop_threads() {
    stop_source_.request_stop();
    for (const std::shared_future<void>& thread : threads_) thread.get();
  }
  std::shared_ptr<const Routes> get_routes() const {
    std::shared_ptr<const Routes> routes;
    site.router.refresh_snapshot(routes);
    return routes;
  }

  Site site;
  Monitor monitor{site};
  std::atomic<Instant> ramp_begin{kNever};
  std::mutex progress_mutex;
  Statistics previous_statistics;

 private:
  void start_thread(const std::function<void(const std::stop_token&)>& run) {
    threads_.push_back(std::async(std::launch::async, run, stop_source_.get_token()));
  }

  std::vector<std::unique_ptr<Shard>> shards_;
  std::stop_source stop_source_;
  std::vector<std::shared_future<void>> threads_;  ///< Their destructors wait for the threads.
};

Engine::Engine(TrafficSettings settings, const ClusterConfig& cluster)
    : implementation_(std::make_unique<Implementation>(std::move(settings), cluster)) {}

Engine::~Engine() = default;

void Engine::begin_ramp() {
  implementation_->ramp_begin = read_clock();
  implementation_->site.stage = Stage::kRamp;
}

bool Engine::is_ramp_complete() const {
  implementation_->check_threads();
  return implementation_->monitor.merge_statistics().ramp_remaining_count == 0;
}

void Engine::begin_timeline() {
  Site& site = implementation_->site;
  implementation_->monitor.take_sample();
  const Instant now = read_clock();
  site.checker.update_history([&](History& history) { history.timeline_begin = now; });
  site.router.schedule_route_changes(now);
  site.timeline_begin = now;
  site.stage = Stage::kTimeline;
}

TrafficResults Engine::finish() {
  Site& site = implementation_->site;
  Monitor& monitor = implementation_->monitor;
  site.stage = Stage::kFinishing;
  const Instant end = read_clock();
  while (!std::ranges::all_of(site.exchanges, [](const ShardExchange& shard) { return shard.is_finished.load(); })) {
    implementation_->check_threads();
    std::this_thread::sleep_for(10ms);
  }
  implementation_->stop_threads();
  monitor.take_sample();

  Statistics statistics = monitor.merge_statistics();
  std::shared_ptr<const History> history;
  site.checker.refresh_snapshot(history);
  const uint64_t withdrawal_count =
      evaluate_withdrawals({implementation_->ramp_begin, end}, *history, statistics.findings);
  for (size_t index = 0; index < statistics.classes.size(); ++index) {
    evaluate_flooded_joins(site.settings.population.classes[index].name, statistics.classes[index].counts.flooded_joins,
                           statistics.findings);
  }
  const Duration duration = std::max(end - site.timeline_begin.load(), Duration::zero());
  TrafficResults results = summarize_run(site.settings, site.attacks, statistics, duration);
  results.session_count = monitor.get_peak_session_count();
  results.filter_withdrawal_count = withdrawal_count;
  if (duration > Duration::zero()) results.filter_use = measure_filter_use({end - duration, end}, *history);
  for (const Interval& stall : history->merge_stalls()) results.stalls.push_back(stall.end - stall.begin);
  return results;
}

Progress Engine::get_progress() {
  implementation_->check_threads();
  const std::scoped_lock lock(implementation_->progress_mutex);
  const Statistics statistics = implementation_->monitor.merge_statistics();
  const Statistics previous = std::exchange(implementation_->previous_statistics, statistics);
  const Counters& counters = statistics.counters;
  Progress progress{
      .session_count = statistics.session_count,
      .attack_sent_count = counters[Counter::kAttackSent],
      .attack_forwarded_count = counters[Counter::kAttackForwarded],
      .half_open_answered_count = counters[Counter::kHalfOpenAnswered],
      .player_sent_count = counters[Counter::kPlayerSent],
      .player_delivered_count = counters[Counter::kPlayerDelivered],
      .player_failover_loss_count = counters[Counter::kPlayerFailoverLost],
      .player_dropped_count = counters[Counter::kPlayerDropped],
      .join_success_count = counters[Counter::kJoinsSucceeded],
      .join_failure_count = counters[Counter::kJoinsFailed],
      .violation_count = statistics.findings.count_violations(),
      .lab_cpu_seconds = to_seconds(statistics.cpu_time),
      .propagation = statistics.propagation.get_buckets(previous.propagation),
      .disturbed_propagation = statistics.disturbed_propagation.get_buckets(previous.disturbed_propagation),
      .lost_copy_propagation = statistics.lost_copy_propagation.get_buckets(previous.lost_copy_propagation),
      .added_delay = statistics.added_delay.get_buckets(previous.added_delay)};
  const Site& site = implementation_->site;
  for (const SessionClass& session_class : site.settings.population.classes) {
    progress.target_session_count += session_class.session_count;
  }
  for (const NodeConfig& node : site.cluster.nodes) {
    if (is_node_ready(node.id))
      ++(node.role == Role::kFilter ? progress.ready_filter_count : progress.ready_tracker_count);
  }
  return progress;
}

bool Engine::is_node_ready(NodeId node) const { return implementation_->get_routes()->health.ready[node]; }

Checker& Engine::get_checker() { return implementation_->site.checker; }

}  // namespace seawall::lab
