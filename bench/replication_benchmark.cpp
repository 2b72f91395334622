// A whole cluster of replicas in one process. It listens on 127.0.0.1, ports 11000 and up.
// Arguments: trackers / filters / thousands of sessions / thousands of changes per second.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <memory>

#include "bench/replication_node.h"

namespace seawall::replication {
namespace {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

constexpr size_t kVoterCount = 3;
constexpr uint64_t kFirstProbeIndex = uint64_t{1} << 31;

double to_milliseconds(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }

/// A fifth of the sessions are IPv6.
SessionEntry make_entry(uint64_t index) {
  const auto server = static_cast<uint32_t>(index % 45'000);
  SessionKey key{Address::from_ipv4(static_cast<uint32_t>(index * 2654435761)), Address::from_ipv4(0xc6120000 + server),
                 static_cast<uint16_t>(index), 27015};
  if (index % 5 == 0) std::tie(key.remote, key.server) = std::pair(Address{index + 1, 1}, Address{1, server});
  return {key, {.proof = ProofLevel::kStrong}};
}

Duration wait_until(const std::function<bool()>& condition) {
  const Instant start = read_clock();
  while (!condition()) {
    if (read_clock() > start + 120s) throw Error("the cluster did not reach the expected state within 120 s");
    std::this_thread::sleep_for(100us);
  }
  return read_clock() - start;
}

class Cluster {
 public:
  explicit Cluster(const benchmark::State& state)
      : tracker_count_(state.range(0)),
        session_count_(state.range(2) * 1000),
        change_rate_(state.range(3) * 1000),
        active_count_(std::min(session_count_, 8 * change_rate_)) {
    nodes_.resize(tracker_count_ + state.range(1));
    for (size_t index = 0; index < nodes_.size(); ++index) {
      const auto id = static_cast<NodeId>(index);
      const NodeKind tracker_kind = id < kVoterCount ? NodeKind::kVoter : NodeKind::kNonVotingTracker;
      roster_.nodes.push_back({id, id < tracker_count_ ? tracker_kind : NodeKind::kFilter, std::to_string(id)});
    }
    // Each active session is hit once in 0.75 timeouts, so every hit needs a refresh. The idle ones are in class 1.
    limits_->timeouts[0] = std::chrono::milliseconds(active_count_ * 1000 / change_rate_ * 4 / 3);
    limits_->timeouts[1] = 1h;
    for (const RosterEntry& node : roster_.nodes) start_node(node.id);
    wait_until([this] { return std::ranges::all_of(nodes_, &BenchmarkNode::is_ready); });
    std::this_thread::sleep_for(3s);  // The tables' memory is committed in the background.
    primary_ = nodes_[0]->get_status().primary.value();
    source_ = nodes_[(primary_ + 1) % kVoterCount].get();
    traffic_thread_ = std::jthread([this](const std::stop_token& stop_token) { send_traffic(stop_token); });
    load_sessions();
    std::this_thread::sleep_for(limits_->timeouts[0] * 6 / 10);  // The first pass may come before refreshes are due.
  }

  void measure_steady_state(benchmark::State& state) {
    const uint64_t withdrawal_count = count_withdrawals();
    const uint64_t submission_count = sum_counts(&BenchmarkNode::get_submission_count);
    const uint64_t resend_count = sum_counts(&BenchmarkNode::get_resend_count);
    const Counters previous = nodes_.back()->get_status().counters;
    const Instant start = read_clock();
    std::vector<Duration> delays;
    for (; read_clock() < start + 10s; std::this_thread::sleep_for(3ms)) delays.push_back(time_propagation());
    std::ranges::sort(delays);
    const Counters counters = nodes_.back()->get_status().counters;
    const auto change_count = static_cast<double>(counters.changes_applied - previous.changes_applied);
    state.counters["changes_per_second"] = change_count * 1000 / to_milliseconds(read_clock() - start);
    state.counters["bytes_per_change"] =
        static_cast<double>(counters.live_bytes_received - previous.live_bytes_received) / change_count;
    state.counters["propagation_p50_ms"] = to_milliseconds(delays[delays.size() / 2]);
    state.counters["propagation_p99_ms"] = to_milliseconds(delays[delays.size() * 99 / 100]);
    state.counters["propagation_max_ms"] = to_milliseconds(delays.back());
    state.counters["submissions"] =
        static_cast<double>(sum_counts(&BenchmarkNode::get_submission_count) - submission_count);
    state.counters["resends"] = static_cast<double>(sum_counts(&BenchmarkNode::get_resend_count) - resend_count);
    state.counters["withdrawals"] = static_cast<double>(count_withdrawals() - withdrawal_count);
  }

  void measure_rejoin(benchmark::State& state) {
    nodes_.back().reset();
    const Instant start = read_clock();
    start_node(static_cast<NodeId>(nodes_.size() - 1));
    Duration delay_max{};
    while (!nodes_.back()->is_ready()) delay_max = std::max(delay_max, time_propagation());
    state.counters["rejoin_ms"] = to_milliseconds(read_clock() - start);
    state.counters["rejoin_propagation_max_ms"] = to_milliseconds(delay_max);
  }

  void measure_failover(benchmark::State& state) {
    const uint64_t withdrawal_count = count_withdrawals();
    const std::jthread killer([node = std::move(nodes_[primary_])]() mutable { node.reset(); });
    Duration delay_max{};
    for (const Instant start = read_clock(); read_clock() < start + 2s;) {
      delay_max = std::max(delay_max, time_propagation());
    }
    state.counters["failover_ms"] = to_milliseconds(delay_max);
    state.counters["failover_withdrawals"] = static_cast<double>(count_withdrawals() - withdrawal_count);
  }

  /// Gives one filter a session that the log never had, so that its digest fails and it resubmits its whole table.
  void measure_divergence(benchmark::State& state) {
    BenchmarkNode& node = *nodes_.back();
    SessionEntry extra = make_entry(next_probe_index_++);
    extra.value.active_until = node.get_status().tick + 8;
    const uint64_t withdrawal_count = count_withdrawals();
    node.post_task([&node, extra](Replica&, Instant) { node.get_table().merge({&extra, 1}, false); });
    wait_until([&] { return !node.is_ready(); });
    state.counters["divergence_ready_ms"] = to_milliseconds(wait_until([&] { return node.is_ready(); }));
    const Tick tick = node.get_status().tick;
    state.counters["divergence_flush_ms"] = to_milliseconds(
        wait_until([&] { return source_->get_table().find(extra.key) && source_->get_status().tick > tick + 1; }));
    state.counters["divergence_withdrawals"] = static_cast<double>(count_withdrawals() - withdrawal_count);
  }

  [[nodiscard]] double get_load_rate() const { return load_rate_; }

 private:
  void start_node(NodeId id) {
    const RuleSet rules{.id = {.version = 1}, .content = std::make_shared<const Bytes>(1)};
    nodes_[id] = std::make_unique<BenchmarkNode>(ReplicaOptions{.id = id,
                                                                .roster = roster_,
                                                                .max_sessions = session_count_ * 6 / 5,
                                                                .initial_rules = rules,
                                                                .bootstrap_deadline = Instant::max()},
                                                 limits_);
  }

  void load_sessions() {
    constexpr uint64_t kChunkSize = 8192;
    const Instant start = read_clock();
    for (uint64_t first = 0; first < session_count_; first += kChunkSize) {
      std::vector<SessionEntry> entries;
      for (uint64_t index = first; index < std::min(first + kChunkSize, session_count_); ++index) {
        entries.push_back(make_entry(index));
        entries.back().value.timeout_class = index < session_count_ - active_count_ ? 1 : 0;
      }
      wait_until([&] {
        const Status status = source_->get_status();
        return status.counters.inserts_submitted + 8 * kChunkSize >= first && status.pending_insert_count < 100'000;
      });
      source_->post_task([entries = std::move(entries)](Replica& replica, Instant now) {
        replica.submit_inserts(entries, InsertKind::kConfirmed, now);
      });
    }
    wait_until([&] { return source_->get_status().pending_insert_count == 0; });
    load_rate_ = static_cast<double>(session_count_) * 1000 / to_milliseconds(read_clock() - start);
  }

  void send_traffic(const std::stop_token& stop_token) {
    std::vector<SessionKey> keys(256);
    std::vector<SessionHit> hits(keys.size());
    const Instant start = read_clock();
    for (uint64_t sent_count = 0; !stop_token.stop_requested();) {
      for (SessionKey& key : keys) key = make_entry(session_count_ - active_count_ + sent_count++ % active_count_).key;
      // A packet reaches one tracker, and in a large site one filter too, so that its nodes all submit. The primary
      // and the last filter get none, because they do not outlive the benchmark's faults.
      const size_t group_index = sent_count / keys.size();
      nodes_[(primary_ + 1 + group_index % (tracker_count_ - 1)) % tracker_count_]->get_table().observe(
          keys, {.margin_ticks = 3}, hits);
      if (tracker_count_ > kVoterCount) {
        nodes_[tracker_count_ + group_index % (nodes_.size() - tracker_count_ - 1)]->get_table().observe(keys, {},
                                                                                                         hits);
      }
      std::this_thread::sleep_for(start + Duration(sent_count * 1'000'000'000 / change_rate_) - read_clock());
    }
  }

  /// Returns the time from the submission of one flow until every ready filter has it.
  Duration time_propagation() {
    const SessionEntry entry = make_entry(next_probe_index_++);
    source_->post_task(
        [entry](Replica& replica, Instant now) { replica.submit_inserts({&entry, 1}, InsertKind::kConfirmed, now); });
    return wait_until([&] {
      return source_->get_table().find(entry.key) &&
             std::ranges::all_of(std::span(nodes_).subspan(tracker_count_), [&](const auto& node) {
               return !node->is_ready() || node->get_table().find(entry.key);
             });
    });
  }

  [[nodiscard]] uint64_t sum_counts(uint64_t (BenchmarkNode::*get_count)() const, size_t first_node = 0) const {
    uint64_t sum = 0;
    for (const auto& node : std::span(nodes_).subspan(first_node)) sum += std::invoke(get_count, node);
    return sum;
  }
  [[nodiscard]] uint64_t count_withdrawals() const {
    return sum_counts(&BenchmarkNode::get_withdrawal_count, tracker_count_);
  }

  size_t tracker_count_;
  uint64_t session_count_;
  uint64_t change_rate_;
  uint64_t active_count_;
  Roster roster_;
  std::shared_ptr<SessionLimits> limits_ = std::make_shared<SessionLimits>();
  std::vector<std::unique_ptr<BenchmarkNode>> nodes_;
  NodeId primary_ = 0;
  /// The backup that submits new flows.
  BenchmarkNode* source_ = nullptr;
  uint64_t next_probe_index_ = kFirstProbeIndex;
  double load_rate_ = 0;
  std::jthread traffic_thread_;
};

void run_cluster(benchmark::State& state) {
  for ([[maybe_unused]] auto iteration : state) {
    Cluster cluster(state);
    state.counters["inserts_per_second"] = cluster.get_load_rate();
    cluster.measure_steady_state(state);
    cluster.measure_rejoin(state);
    cluster.measure_divergence(state);
    cluster.measure_failover(state);
  }
}

BENCHMARK(run_cluster)
    ->Args({3, 2, 20, 10})
    ->Args({3, 2, 25'000, 300})
    ->Args({3, 16, 5000, 300})
    ->Args({3, 16, 15'000, 3000})
    ->Args({8, 64, 2000, 300})
    ->Args({8, 64, 5000, 1200})
    ->Args({3, 2, 100'000, 1200})
    ->Iterations(1)
    ->UseRealTime()
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace seawall::replication
