#pragma once

#include <atomic>
#include <memory>
#include <random>
#include <vector>

#include "attacks/join_counter.h"
#include "attacks/traffic_sampler.h"
#include "filter/admission/budget_divisor.h"
#include "filter/filter.h"
#include "filter/output_hasher.h"
#include "filter/overload/overload_detector.h"
#include "filter/sampling/sampler.h"
#include "io/datagram/datagram_port.h"
#include "node/soft_state/filter_soft_state.h"
#include "node/workers/address_sampler.h"
#include "node/workers/input_age_monitor.h"
#include "node/workers/worker_context.h"

namespace seawall {

/// The packet loop of one filter worker: receive a batch, classify it, and send what passes from the receive buffer.
class FilterWorker {
 public:
  FilterWorker(filter::SharedState& state, const filter::SamplerRegistry& registry,
               FilterSoftStateQueues& soft_state_queues, std::unique_ptr<DatagramPort> port)
      : port_(std::move(port)),
        fragment_buffer_(state.fragment_buffer),
        flow_cache_(state.flow_cache),
        filter_(state),
        output_hasher_(state.address_index),
        soft_state_queues_(soft_state_queues),
        sampler_registry_(registry) {
    filter_.enable_shedding();
  }

  void run(WorkerHandle& handle);
  /// Only for benchmarks, which saturate the worker to measure the cost of classification. See journal/shedding.md.
  void disable_shedding() { can_shed_ = false; }

  // Any thread may call these.
  const filter::Filter& get_filter() const { return filter_; }
  const attacks::TrafficSampler& get_traffic_sampler() const { return traffic_sampler_; }
  const AddressSampler& get_input_sampler() const { return input_sampler_; }
  const AddressSampler& get_output_sampler() const { return output_sampler_; }
  /// Has the session of every first fragment.
  const attacks::JoinCounter& get_fragment_senders() const { return fragment_senders_; }
  uint64_t get_send_failure_count() const { return send_failure_count_.get(); }
  /// Returns whether the worker has shed a packet within kPressureDuration before `now`.
  bool is_under_pressure(Instant now) const { return now < pressure_end_.load(std::memory_order_relaxed); }

 private:
  static constexpr std::chrono::seconds kPressureDuration{1};

  void update_context(const BatchView& view);
  void process_datagrams(std::span<const Datagram> datagrams, const BatchView& view);
  /// Processes and sends those of `datagrams` that have the next hop of the first, and puts the others in
  /// deferred_datagrams_. `context_.observer_mode` applies to all of them.
  void process_run(std::span<const Datagram> datagrams, const BatchView& view);
  void process_batch(std::span<const ByteView> batch, const BatchView& view);
  void record_fragment_senders();
  /// Samples the filter's last batch, and appends what must be sent to the output.
  void process_verdicts(std::span<const filter::Verdict> verdicts, const BatchView& view);
  void append_output(const ClusterConfig& cluster);
  void sweep_fragments(const BatchView& view);
  void reserve_output(size_t added_count);
  /// Sends it to `context_.next_hop`, with the packets that the query cache has generated.
  void send_output(const ClusterConfig& cluster);

  std::unique_ptr<DatagramPort> port_;
  InputAgeMonitor input_age_monitor_;
  filter::FragmentBuffer& fragment_buffer_;
  const filter::FlowCache& flow_cache_;
  filter::Filter filter_;
  filter::OutputHasher output_hasher_;
  std::vector<Datagram> deferred_datagrams_;
  std::vector<Datagram> resumed_datagrams_;
  filter::BatchContext context_;
  filter::BudgetDivisor budget_divisor_;
  filter::OverloadDetector overload_detector_;
  bool can_shed_ = true;
  std::atomic<Instant> pressure_end_ = Instant::min();  ///< Relaxed: it guards no other data.
  filter::Counter send_failure_count_;
  FilterSoftStateQueues& soft_state_queues_;
  const filter::SamplerRegistry& sampler_registry_;
  filter::SamplerRegistry::List samplers_;
  uint64_t sampler_generation_ = 0;
  std::mt19937 sampling_random_;
  attacks::TrafficSampler traffic_sampler_;
  AddressSampler input_sampler_;
  AddressSampler output_sampler_;
  // These two are parallel, and only grow.
  std::vector<ByteView> output_;
  std::vector<uint32_t> output_flow_hashes_;
  size_t output_count_ = 0;
  attacks::JoinCounter fragment_senders_;
};

}  // namespace seawall
