#include "lab/run/run.h"

#include <fmt/format.h>

#include "base/error.h"
#include "io/clock.h"
#include "io/thread/thread_priority.h"
#include "lab/checker/history.h"
#include "lab/report/text.h"
#include "lab/run/action_runner.h"
#include "lab/run/stall_detector.h"
namespace seawall::lab {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 500ms;
constexpr Duration kRampStallTimeout = 20s;
/// Trackers adopt only flows that send twice within this time.
constexpr Duration kAdoptionStallTimeout = 150s;

/// The phases of one run: start, ramp, timeline and verdict.
class Run {
 public:
  Run(const Scenario& scenario, const RunOptions& options)
      : scenario_(scenario),
        options_(options),
        directory_(options.external_directory.value_or(ClusterDirectory{options.work_directory / "cluster"})),
        local_cluster_(options.external_directory ? nullptr : std::make_unique<LocalCluster>(scenario, directory_)),
        record_{.config = load_cluster_config(directory_.get_config_path())},
        engine_(scenario.traffic, record_.config),
        log_([this](const std::string& text) { print_line(text); }),
        context_{scenario, options.work_directory, directory_, record_.config, local_cluster_.get(), engine_, log_},
        pusher_(context_),
        monitor_(std::make_unique<NodeMonitor>(context_)) {}

  RunRecord run_phases() {
    try {
      start_cluster();
      run_ramp();
      run_timeline();
      record_.traffic = engine_.finish();
    } catch (const RunAborted&) {
      log_.record_invalid_reason("the run ended early");
      if (has_ramp_begun_) record_.traffic = engine_.finish();
    }
    stop_cluster();
    record_.is_cpu_stall_detection_active = stall_detector_.is_active();
    record_.pushes = pusher_.get_statistics();
    record_.log = log_.get_records();
    return std::move(record_);
  }

 private:
  void print_line(const std::string& text) const {
    const Instant start = timeline_start_;
    fmt::print("{:>8}  {}\n", start == Instant() ? "" : fmt::format("{:.1f} s", to_seconds(read_clock() - start)),
               text);
    std::fflush(stdout);
  }

  [[noreturn]] void abort_with_failure(std::string description) {
    log_.record_failure(std::move(description));
    log_.abort_run();
    throw RunAborted();
  }

  /// Like EventLog::wait_until, but also notices an interrupt.
  bool wait_until(const std::function<bool()>& condition, Duration timeout) {
    return log_.wait_until(
        [&] {
          if (options_.is_interrupted != nullptr && *options_.is_interrupted) log_.abort_run();
          if (log_.is_aborted()) throw RunAborted();
          return condition();
        },
        timeout);
  }

  std::vector<std::string> list_unready_nodes() const {
    std::vector<std::string> descriptions;
    for (const NodeConfig& node : record_.config.nodes) {
      if (!monitor_->has_reached(node.id, RejoinGoal::kReady)) descriptions.push_back(monitor_->describe_node(node.id));
    }
    return descriptions;
  }

  [[noreturn]] void abort_as_unready(std::string_view moment) {
    abort_with_failure(fmt::format("not ready {} after {}: {}", format_duration(scenario_.cluster.ready_timeout),
                                   moment, fmt::join(list_unready_nodes(), ", ")));
  }

  void start_cluster() {
    std::optional<PushId> initial_push;
    if (local_cluster_) {
      initial_push = pusher_.write_initial_rules();
      print_line(fmt::format("starting {} trackers and {} filters", scenario_.cluster.trackers.node_count,
                             scenario_.cluster.filters.node_count));
      for (NodeProcess& node : local_cluster_->get_nodes()) node.start();
    }
    const auto has_started = [&] {
      return list_unready_nodes().empty() &&
             std::ranges::all_of(monitor_->get_observation().nodes,
                                 [](const auto& node) { return node.second.status.at("rule_version") > 0; });
    };
    if (!wait_until(has_started, scenario_.cluster.ready_timeout)) abort_as_unready("the start");
    pusher_.set_active_version(static_cast<uint64_t>(monitor_->get_observation().get_maximum("rule_version")));
    if (initial_push) {
      engine_.get_checker().end_rule_push(*initial_push, PushOutcome::kAccepted);
    } else {
      replace_external_rules();
    }
    monitor_->begin_checking();
  }

  void replace_external_rules() {
    const double session_count = monitor_->get_observation().get_maximum("session_count");
    if (session_count > 0) {
      throw Error(
          "the cluster in {} has {} sessions. The lab replaces the rule set and must know every session, so "
          "give it a cluster that protects nothing and whose sessions have expired",
          directory_.root.string(), session_count);
    }
    const Duration delay = pusher_.get_timeout_decrease_delay();
    pusher_.push_rules(PushKind::kValid);
    if (pusher_.get_statistics().accepted_count == 0) abort_with_failure("the cluster did not accept the lab's rules");
    if (delay == 0s) return;
    print_line(fmt::format("the shorter idle timeouts apply in {:.0f} s; late expiry is checked only from then on",
                           to_seconds(delay)));
    engine_.get_checker().update_history([&](History& history) { history.timeouts_begin = read_clock() + delay; });
  }

  void run_ramp() {
    const Instant start = read_clock();
    engine_.begin_ramp();
    has_ramp_begun_ = true;
    uint64_t highest_count = 0;
    Instant growth_time = start;
    while (!wait_until([&] { return engine_.is_ramp_complete(); }, 2s)) {
      const Progress progress = take_sample(context_, *monitor_).progress;
      const std::string counts = fmt::format("{} of {} sessions", format_quantity(progress.session_count),
                                             format_quantity(progress.target_session_count));
      print_line(fmt::format("opened {}, {} violations", counts, progress.violation_count));
      if (progress.session_count > highest_count) growth_time = read_clock();
      highest_count = std::max(highest_count, progress.session_count);
      if (read_clock() - growth_time > kRampStallTimeout) {
        abort_with_failure(fmt::format("the ramp stalled at {}; check max_sessions and [rules.limits]", counts));
      }
    }
    if (scenario_.traffic.population.is_adopted) wait_for_adoption();
    record_.ramp_seconds = to_seconds(read_clock() - start);
    if (!local_cluster_ || !scenario_.uses_old_disks()) return;
    for (const NodeProcess& node : local_cluster_->get_nodes()) node.save_disk_image();
  }

  void wait_for_adoption() {
    double highest_count = 0;
    Instant growth_time = read_clock();
    for (bool is_complete = false; !is_complete; wait_until([] { return false; }, 2s)) {
      const Sample sample = take_sample(context_, *monitor_);
      const auto target_count = static_cast<double>(sample.progress.target_session_count);
      const std::string counts = fmt::format("{:.0f} of {:.0f} sessions", sample.table_session_count, target_count);
      print_line(fmt::format("adopted {}, {} violations", counts, sample.progress.violation_count));
      is_complete = sample.table_session_count >= target_count;
      if (sample.table_session_count > highest_count) growth_time = sample.time;
      highest_count = std::max(highest_count, sample.table_session_count);
      if (sample.time - growth_time > kAdoptionStallTimeout) {
        abort_with_failure(fmt::format("adoption stalled at {}", counts));
      }
    }
    const uint64_t accepted_count = pusher_.get_statistics().accepted_count;
    pusher_.push_enforce_mode();
    if (pusher_.get_statistics().accepted_count == accepted_count)
      abort_with_failure("the push of enforce mode failed");
  }

  /// Lasts until the scenario's duration has passed, every action has finished and every node is ready again.
  void run_timeline() {
    record_.timeline_unix_seconds = to_seconds(std::chrono::system_clock::now().time_since_epoch());
    record_.samples.push_back(take_sample(context_, *monitor_));
    engine_.begin_timeline();
    const Instant start = timeline_start_ = record_.samples[0].time;
    print_line(fmt::format("{} sessions are open; the timeline begins",
                           format_quantity(record_.samples[0].progress.session_count)));
    const ActionRunner actions(context_, *monitor_, pusher_, start);
    while (read_clock() < start + scenario_.traffic.duration || !actions.is_finished()) record_next_sample();
    const Instant deadline = read_clock() + scenario_.cluster.ready_timeout;
    while (!list_unready_nodes().empty()) {
      if (read_clock() > deadline) abort_as_unready("the last fault");
      record_next_sample();
    }
  }

  void record_next_sample() {
    std::vector<Sample>& samples = record_.samples;
    const Instant due = samples[0].time + kSampleInterval * std::ssize(samples);
    wait_until([&] { return read_clock() >= due; }, kSampleInterval);
    samples.push_back(take_sample(context_, *monitor_));
    const size_t samples_per_line = scenario_.traffic.duration > 60s ? 10 : 4;
    if (samples.size() % samples_per_line == 1) {
      print_line(format_progress(measure_interval(samples[samples.size() - 1 - samples_per_line], samples.back())));
    }
  }

  void stop_cluster() {
    record_.observation = monitor_->get_observation();
    monitor_.reset();
    if (!local_cluster_) return;
    for (const NodeProcess& node : local_cluster_->get_nodes()) record_.usage[node.get_config().id] = node.get_usage();
    if (log_.is_aborted()) return;
    for (std::string& problem : local_cluster_->stop_nodes()) log_.record_failure(std::move(problem));
  }

  const Scenario& scenario_;
  const RunOptions& options_;
  const ClusterDirectory directory_;
  const std::vector<unsigned> cpus_ = list_allowed_cores();  ///< Before `local_cluster_` reserves some.
  const std::unique_ptr<LocalCluster> local_cluster_;
  RunRecord record_;
  bool has_ramp_begun_ = false;
  std::atomic<Instant> timeline_start_{};
  Engine engine_;
  StallDetector stall_detector_{engine_.get_checker(), cpus_};
  EventLog log_;
  const RunContext context_;
  RulePusher pusher_;
  std::unique_ptr<NodeMonitor> monitor_;
};

}  // namespace

RunRecord run_scenario(const Scenario& scenario, const RunOptions& options) {
  return Run(scenario, options).run_phases();
}

}  // namespace seawall::lab
