// The packet plane of a tracker: its workers and their metrics.
#include "io/thread/periodic_thread.h"
#include "node/history/history_recorder.h"
#include "node/timeout_class_updater.h"
#include "node/upstream/fragment_senders.h"
#include "node/workers/packet_plane.h"
#include "node/workers/packet_ports.h"
#include "node/workers/tracker_worker.h"
#include "session/entry_codec.h"

namespace seawall {
namespace {

using tracker::Counter;

struct Metric {
  const char* name;
  const char* help;
  const char* label_name;
  std::vector<std::pair<Counter, const char*>> counters;  ///< Each with its label value.
};

const std::vector<Metric>& get_metrics() {
  static const std::vector<Metric> metrics{
      {"mirror_packets",
       "Mirrored packets of protected servers",
       "direction",
       {{Counter::kInboundPackets, "inbound"}, {Counter::kOutboundPackets, "outbound"}}},
      {"mirror_session_packets", "Mirrored packets of established sessions", "", {{Counter::kSessionPackets, ""}}},
      {"mirror_ignored_packets",
       "Mirrored packets that cannot prove a flow",
       "reason",
       {{Counter::kMalformedPackets, "malformed"},
        {Counter::kUnprotectedPackets, "no_direction"},
        {Counter::kUnlistedSourcePackets, "unlisted_router"},
        {Counter::kQueryPackets, "query"}}},
      {"flow_summaries",
       "Summaries of packets of unconfirmed flows",
       "event",
       {{Counter::kSummariesCreated, "created"},
        {Counter::kSummariesReceived, "received"},
        {Counter::kSummariesShed, "shed"},
        {Counter::kSummariesResent, "resent"}}},
      {"owner_link_datagrams",
       "Summary datagrams that were sent again after a loss, or given up without an acknowledgement",
       "event",
       {{Counter::kSummaryDatagramsRetransmitted, "retransmitted"},
        {Counter::kSummaryDatagramsUnacknowledged, "unacknowledged"}}},
      {"owner_link_errors",
       "Summary datagrams that were refused, could not be sent, or arrived before the node could use them",
       "reason",
       {{Counter::kSummaryDatagramsRejected, "rejected"},
        {Counter::kSummaryDatagramsReplayed, "replayed"},
        {Counter::kSummaryDatagramsUnsent, "unsent"},
        {Counter::kSummaryDatagramsWithoutRules, "no_rules"}}},
      {"half_open_flows",
       "Flows added to the half-open caches",
       "cache",
       {{Counter::kAnsweredFlows, "answered"}, {Counter::kUnansweredFlows, "unanswered"}}},
      {"half_open_evictions", "Answered flows evicted within 3 s", "", {{Counter::kAnsweredFlowsEvicted, ""}}},
      {"flows_confirmed",
       "Flows submitted as sessions",
       "proof",
       {{Counter::kTcpProofs, "tcp"},
        {Counter::kEchoProofs, "echo"},
        {Counter::kVerdictProofs, "verdict"},
        {Counter::kCompanionProofs, "companion"},
        {Counter::kExchangeProofs, "exchange"}}},
      {"adoptions",
       "Running flows that observe mode adopted, and attempts that its pacing deferred",
       "result",
       {{Counter::kAdoptedSessions, "adopted"}, {Counter::kAdoptionsDeferred, "deferred"}}},
      {"unproven_packets",
       "Packets of two-way flows that lack the proof of their strong profile",
       "",
       {{Counter::kUnprovenExchanges, ""}}},
      {"repaired_joins",
       "Flows of a strong profile that were submitted as weak sessions because their proof was not seen",
       "",
       {{Counter::kRepairedJoins, ""}}},
      {"hints_dropped",
       "Hints that a tracker worker did not pass on",
       "reason",
       {{Counter::kExpectedRepliesRefused, "reply_rate"}, {Counter::kHintsDropped, "queue_full"}}},
      {"confirmations_dropped",
       "Confirmed flows that met a full queue or a long stall",
       "",
       {{Counter::kConfirmationsDropped, ""}}},
  };
  return metrics;
}

bool has_companion_profile(const rules::RuleSet& rules) {
  return std::ranges::any_of(rules.get_spec().profiles, [](const auto& entry) { return entry.second.companion; });
}

bool is_companion_session(const SessionEntry& entry, const rules::RuleSet& rules) {
  const SessionKey& key = entry.key;
  if (key.transport != Transport::kUdp || entry.value.proof != ProofLevel::kStrong) return false;
  const rules::CompiledPrefix* prefix = rules.find_prefix(key.server);
  return prefix != nullptr &&
         rules.find_server(*prefix, key.server).policy->find_service(key.transport, key.server_port).profile->companion;
}

class TrackerPlane final : public PacketPlane, private SessionListener {
 public:
  explicit TrackerPlane(WorkerContext& context)
      : context_(context),
        node_(context.get_node()),
        ports_(open_packet_ports(context.get_cluster(), node_)),
        history_(context) {
    const ClusterConfig& cluster = context.get_cluster();
    const TrackerWorkerOptions options{context.get_table(), context.get_address_index(), context.get_secrets(),
                                       cluster.max_sessions, node_.worker_count};
    for (size_t index = 0; index < node_.worker_count; ++index) {
      auto summary_port = open_udp_port(
          {.local = tracker::get_summary_endpoint(node_, index), .offloads = cluster.use_offloads, .timestamps = true});
      workers_.push_back(std::make_unique<TrackerWorker>(options, soft_state_.add_worker(), ports_.open_port(index),
                                                         std::move(summary_port)));
    }
  }

  void start() override {
    history_.start_writer();
    companion_thread_ =
        start_periodic_thread("companions", std::chrono::milliseconds(50),
                              [this](const std::stop_token& stop_token) { count_loaded_companions(stop_token); });
    if (!class_updater_) return;
    class_thread_ =
        start_periodic_thread("timeout-classes", std::chrono::milliseconds(50),
                              [&updater = *class_updater_](const std::stop_token&) { updater.update_sessions(); });
  }
  void stop() override {
    fragment_thread_ = {};
    class_thread_ = {};
    companion_thread_ = {};
    history_.stop_writer();
  }
  SessionListener* get_session_listener() override { return this; }
  SoftStateHandler& get_soft_state_handler() override { return soft_state_; }
  void on_event(const replication::Event& event) override {
    history_.on_event(event);
    if (event.kind != replication::EventKind::kVerified) return;
    for (const auto& worker : workers_) worker->add_pending_scans(1);
    ++requested_scan_count_;
  }
  void add_endpoints(AdminApi& api) override {
    add_history_endpoint(api, history_);
    if (node_.is_voter) class_updater_.emplace(api);
    std::vector<const attacks::JoinCounter*> rings(workers_.size());
    std::ranges::transform(workers_, rings.begin(), [](auto& worker) { return &worker->get_fragment_senders(); });
    fragment_thread_ = upstream::start_fragment_sender_recorder(api, std::move(rings));
  }

  void run_worker(WorkerHandle& worker) override { workers_[worker.get_index()]->run_until_stopped(worker); }

  std::vector<const AddressSampler*> list_address_samplers() const override {
    std::vector<const AddressSampler*> samplers(workers_.size());
    std::ranges::transform(workers_, samplers.begin(), [](auto& worker) { return &worker->get_mirror_sampler(); });
    return samplers;
  }

  uint64_t count_queue_drops() const override { return ports_.read_status().drop_count; }

  bool is_under_pressure(Instant now) const override {
    return std::ranges::any_of(workers_, [now](const auto& worker) { return worker->is_under_pressure(now); });
  }

  void add_stage_delays(replication::StageDelays& delays) const override {
    for (const auto& worker : workers_) worker->add_stage_delays(delays);
  }

  uint64_t count_session_packets() const override {
    return sum_workers(&TrackerWorker::get_counter, Counter::kSessionPackets);
  }

  std::vector<NamedValue> get_counters() const override {
    std::vector<NamedValue> values{
        {"packets_received", "Mirror copies received", sum_workers(&TrackerWorker::get_received_count)},
        {"owner_link_socket_drops", "Kernel packets of summaries dropped at a full receive buffer",
         sum_workers(&TrackerWorker::read_summary_drop_count)},
        {"history_records_lost", "Session starts and ends that could not be saved", history_.get_lost_count()}};
    append_port_values(ports_.read_status(), node_, values);
    for (size_t index = 0; index < workers_.size(); ++index) {
      values.push_back({"worker_packets", "Mirror copies received, by worker", workers_[index]->get_received_count(),
                        "worker", std::to_string(index)});
    }
    for (const Metric& metric : get_metrics()) {
      for (const auto& [counter, label_value] : metric.counters) {
        values.push_back({metric.name, metric.help, sum_workers(&TrackerWorker::get_counter, counter),
                          metric.label_name, label_value});
      }
    }
    std::ranges::move(soft_state_.get_counters(), std::back_inserter(values));
    return values;
  }

 private:
  void on_changes(ByteView added, ByteView removed) override {
    history_.on_changes(added, removed);
    if (const auto rules = context_.get_rules()) distribute_companions(added, *rules);
  }

  void on_upgrades(ByteView upgraded) override {
    if (const auto rules = context_.get_rules()) distribute_companions(upgraded, *rules);
  }

  void on_class_changes(ByteView changed) override { history_.on_class_changes(changed); }

  /// Passes the companion sessions among `encoded_entries` to every worker.
  void distribute_companions(ByteView encoded_entries, const rules::RuleSet& rules) {
    if (!has_companion_profile(rules)) return;
    std::vector<SessionEntry> entries;
    decode_entries(encoded_entries, {}, entries);
    for (const SessionEntry& entry : entries) {
      if (!is_companion_session(entry, rules)) continue;
      for (const auto& worker : workers_) worker->queue_companion(entry.key);
    }
  }

  /// Does the same for a table that was loaded or adopted since the last call, whose entries on_changes does not
  /// report.
  void count_loaded_companions(const std::stop_token& stop_token) {
    const int scan_count = requested_scan_count_;
    const auto rules = scan_count != 0 ? context_.get_rules() : nullptr;
    if (!rules) return;
    if (has_companion_profile(*rules)) scan_companions(*rules, stop_token);
    requested_scan_count_ -= scan_count;
    for (const auto& worker : workers_) worker->add_pending_scans(-scan_count);
  }

  void scan_companions(const rules::RuleSet& rules, const std::stop_token& stop_token) {
    std::vector<StoredSession> sessions;
    for (size_t index = 0; index < context_.get_table().get_partition_count() && !stop_token.stop_requested();
         ++index) {
      sessions.clear();
      context_.get_table().read_partition(index, sessions);
      for (const StoredSession& session : sessions) {
        if (!is_companion_session(session.entry, rules)) continue;
        for (const auto& worker : workers_) {
          while (!worker->try_queue_loaded_companion(session.entry.key) && !stop_token.stop_requested()) {
            std::this_thread::sleep_for(std::chrono::milliseconds(1));
          }
        }
      }
    }
  }

  template <typename Getter, typename... Arguments>
  uint64_t sum_workers(Getter getter, Arguments... arguments) const {
    uint64_t sum = 0;
    for (const auto& worker : workers_) sum += std::invoke(getter, *worker, arguments...);
    return sum;
  }

  WorkerContext& context_;
  const NodeConfig& node_;
  PortGroup ports_;
  HistoryRecorder history_;
  TrackerSoftState soft_state_{node_.id, context_.get_table()};
  std::vector<std::unique_ptr<TrackerWorker>> workers_;
  std::optional<TimeoutClassUpdater> class_updater_;
  std::jthread fragment_thread_;
  std::jthread class_thread_;
  std::atomic<int> requested_scan_count_ = 0;
  std::jthread companion_thread_;
};

}  // namespace

std::unique_ptr<PacketPlane> make_tracker_plane(WorkerContext& context) {
  return std::make_unique<TrackerPlane>(context);
}

}  // namespace seawall
