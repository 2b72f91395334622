#include <algorithm>
#include <functional>

#include "io/clock.h"
#include "node/admin/filter_endpoints.h"
#include "node/attacks/attack_endpoints.h"
#include "node/soft_state/challenge_answer_file.h"
#include "node/traffic/traffic_collector.h"
#include "node/upstream/fragment_senders.h"
#include "node/workers/filter_worker.h"
#include "node/workers/packet_plane.h"
#include "node/workers/packet_ports.h"

namespace seawall {
namespace {

filter::SharedStateOptions make_state_options(const Secrets& secrets) {
  return {secrets.derive_key(KeyPurpose::kLocalCache), secrets.get_rotating_key(AuthenticationPurpose::kChallenge)};
}

/// A filter's sockets, its workers and the state that they share.
class FilterPlane : public PacketPlane {
 public:
  explicit FilterPlane(WorkerContext& context)
      : context_(context),
        state_(context.get_table(), context.get_address_index(), make_state_options(context.get_secrets())) {
    for (size_t index = 0; index < context.get_node().worker_count; ++index) {
      workers_.push_back(
          std::make_unique<FilterWorker>(state_, samplers_, soft_state_.add_worker(), ports_.open_port(index)));
    }
    state_.prefault_memory();
  }

  void start() override { state_.add_hints(load_challenge_answers(context_), read_clock()); }
  void stop() override {
    traffic_thread_.request_stop();
    store_challenge_answers(context_, soft_state_.collect_challenge_answers());
    traffic_thread_ = {};
    fragment_thread_ = {};
  }

  SoftStateHandler& get_soft_state_handler() override { return soft_state_; }
  void hand_over_flows() override { soft_state_.hand_over_flows(); }

  void run_worker(WorkerHandle& worker) override { workers_.at(worker.get_index())->run(worker); }

  void add_endpoints(AdminApi& api) override {
    add_filter_endpoints(api, samplers_);
    std::vector<const attacks::TrafficSampler*> traffic_samplers(workers_.size());
    std::ranges::transform(workers_, traffic_samplers.begin(),
                           [](auto& worker) { return &worker->get_traffic_sampler(); });
    traffic_thread_ = traffic::start_traffic_recorder(api, traffic_samplers);
    add_traffic_endpoint(api, std::move(traffic_samplers));
    std::vector<const attacks::JoinCounter*> rings(workers_.size());
    std::ranges::transform(workers_, rings.begin(), [](auto& worker) { return &worker->get_fragment_senders(); });
    fragment_thread_ = upstream::start_fragment_sender_recorder(api, std::move(rings));
  }

  uint64_t count_session_packets() const override {
    using enum filter::Reason;  // A bypass hides which packets belong to sessions.
    return count_packets({kEstablished}) + count_packets({kBypassMode}) + count_packets({kLocalBypass});
  }

  std::vector<const AddressSampler*> list_address_samplers() const override {
    std::vector<const AddressSampler*> samplers;
    for (const auto& worker : workers_) {
      samplers.insert(samplers.end(), {&worker->get_input_sampler(), &worker->get_output_sampler()});
    }
    return samplers;
  }

  uint64_t count_send_failures() const override { return sum_over_workers(&FilterWorker::get_send_failure_count); }

  std::function<std::string(const Endpoint&)> get_failure_finder() const override {
    if (!context_.get_node().is_routed()) return {};
    return std::bind_front(&PortGroup::find_routed_failure, &ports_);
  }

  uint64_t count_queue_drops() const override { return ports_.read_status().drop_count; }

  bool is_under_pressure(Instant now) const override {
    return std::ranges::any_of(workers_, [now](const auto& worker) { return worker->is_under_pressure(now); });
  }

  std::vector<NamedValue> get_counters() const override {
    std::vector<NamedValue> values{
        {"send_failures", "Datagrams that the kernel refused to send", count_send_failures()}};
    append_port_values(ports_.read_status(), context_.get_node(), values);
    std::ranges::move(soft_state_.get_counters(), std::back_inserter(values));
    append_totals(values);
    append_reason_counts(values);
    append_rule_counts(values);
    append_query_counts(values);
    return values;
  }

 private:
  uint64_t sum_over_workers(const std::function<uint64_t(const FilterWorker&)>& get_value) const {
    uint64_t sum = 0;
    for (const auto& worker : workers_) sum += get_value(*worker);
    return sum;
  }

  uint64_t count_packets(filter::Verdict verdict) const {
    return sum_over_workers([&](const FilterWorker& worker) {
      return worker.get_filter().get_verdict_counters().get_packet_count(verdict);
    });
  }

  uint64_t count_bytes(filter::Verdict verdict) const {
    return sum_over_workers(
        [&](const FilterWorker& worker) { return worker.get_filter().get_verdict_counters().get_byte_count(verdict); });
  }

  void append_totals(std::vector<NamedValue>& values) const {
    std::array<uint64_t, 4> packets{};  // By disposition.
    std::array<uint64_t, 4> bytes{};
    for (size_t index = 0; index < 2 * filter::kReasons.size(); ++index) {
      const filter::Verdict verdict{static_cast<filter::Reason>(index / 2), index % 2 == 1};
      packets.at(static_cast<size_t>(verdict.get_disposition())) += count_packets(verdict);
      bytes.at(static_cast<size_t>(verdict.get_disposition())) += count_bytes(verdict);
    }
    values.push_back({"packets_received", "Datagrams received", packets[0] + packets[1] + packets[2] + packets[3]});
    values.push_back({"packets_forwarded", "Packets forwarded", packets[0]});
    values.push_back({"packets_challenged", "SYNs and queries answered with a challenge", packets[1]});
    values.push_back({"packets_answered", "Queries answered from the cache", packets[3]});
    values.push_back({"packets_dropped", "Packets dropped", packets[2]});
    values.push_back({"bytes_received", "Bytes of the IP packets received", bytes[0] + bytes[1] + bytes[2] + bytes[3]});
    values.push_back({"bytes_forwarded", "Bytes of the IP packets forwarded", bytes[0]});
  }

  void append_reason_counts(std::vector<NamedValue>& values) const {
    for (size_t index = 0; index < filter::kReasons.size(); ++index) {
      const auto reason = static_cast<filter::Reason>(index);
      const std::string name(filter::get_text(reason).name);
      if (get_disposition(reason) == filter::Disposition::kForward) {
        values.push_back({"forwarded", "Packets forwarded, by reason", count_packets({reason}), "reason", name});
        continue;
      }
      if (get_disposition(reason) == filter::Disposition::kDrop) {
        values.push_back({"dropped", "Packets dropped, by reason", count_packets({reason}), "reason", name});
      }
      values.push_back({"would_drop", "Packets that only observe mode forwarded, by reason",
                        count_packets({reason, true}), "reason", name});
    }
  }

  void append_query_counts(std::vector<NamedValue>& values) const {
    using filter::QueryResponder;
    const auto sum_counts = [this](uint64_t (QueryResponder::*get_count)() const) {
      return sum_over_workers(
          [&](const FilterWorker& worker) { return (worker.get_filter().get_query_responder().*get_count)(); });
    };
    values.push_back({"query_probes", "Probes sent to flooded servers", sum_counts(&QueryResponder::get_probe_count)});
    values.push_back({"query_reply_bytes", "Bytes of the IP packets sent from the query cache",
                      sum_counts(&QueryResponder::get_reply_byte_count)});
    values.push_back({"query_replies_over_site_limit",
                      "Queries left to admission because of query_reply_bytes_per_second",
                      sum_counts(&QueryResponder::get_site_limit_count)});
  }

  void append_rule_counts(std::vector<NamedValue>& values) const {
    std::map<std::string, uint64_t> counts;
    for (const auto& worker : workers_) worker->get_filter().get_rule_counters().add_to(counts);
    for (const auto& [name, count] : counts) {
      values.push_back({"rule_matches", "Packets that matched a rule", count, "rule", name});
    }
  }

  const WorkerContext& context_;
  PortGroup ports_ = open_packet_ports(context_.get_cluster(), context_.get_node());
  filter::SharedState state_;
  FilterSoftState soft_state_{state_};
  filter::SamplerRegistry samplers_;
  std::vector<std::unique_ptr<FilterWorker>> workers_;
  std::jthread traffic_thread_;  ///< Reads the samplers of workers_.
  std::jthread fragment_thread_;
};

}  // namespace

std::unique_ptr<PacketPlane> make_filter_plane(WorkerContext& context) {
  return std::make_unique<FilterPlane>(context);
}

}  // namespace seawall
