#include "node/workers/filter_worker.h"

#include <algorithm>

#include "io/clock.h"
#include "packet/builder.h"
#include "packet/parser.h"

namespace seawall {
namespace {

/// Returns null if `source` is the address of no router.
const Endpoint* find_next_hop(const ClusterConfig& cluster, const Address& source) {
  const auto router = std::ranges::find(cluster.routers, source, &RouterConfig::address);
  return router == cluster.routers.end() ? nullptr : &cluster.get_next_hop(*router);
}

uint64_t count_shed_packets(const filter::Filter& filter) {
  return filter.get_verdict_counters().get_packet_count({filter::Reason::kOverload});
}

}  // namespace

void FilterWorker::run(WorkerHandle& handle) {
  while (handle.is_running()) {
    const std::span<const Datagram> datagrams =
        port_->receive(fragment_buffer_.is_empty() ? Duration(WorkerHandle::kReceiveTimeoutMax)
                                                   : filter::FragmentBuffer::kSweepInterval);
    const uint64_t previous_shed_count = count_shed_packets(filter_);
    process_datagrams(datagrams, handle.begin_batch(datagrams.size()));
    handle.report_backlog_age(overload_detector_.get_expected_wait());
    if (count_shed_packets(filter_) != previous_shed_count) {
      pressure_end_.store(context_.now + kPressureDuration, std::memory_order_relaxed);
    }
  }
}

void FilterWorker::update_context(const BatchView& view) {
  context_ = {view.now,           view.rules,
              view.observer_mode, budget_divisor_.update_divisor(view.now, view.filters_in_use),
              view.has_quorum,    view.local_bypass};
}

void FilterWorker::process_datagrams(std::span<const Datagram> datagrams, const BatchView& view) {
  update_context(view);
  // Unless it is ready and routed, only its traffic tells a filter that the routers use it.
  const bool is_in_use =
      (view.health == Health::kReady && view.may_be_routed) || (view.health != Health::kDown && !datagrams.empty());
  context_.share_start = budget_divisor_.update_share_start(view.now, is_in_use);
  overload_detector_.measure_utilization(view.now, datagrams.size(), read_thread_cpu_time);
  const filter::OverloadLevel level =
      overload_detector_.update_level(view.now, port_->get_backlog_age(), datagrams.size());
  if (can_shed_) context_.overload_level = level;
  sampler_registry_.refresh_list(samplers_, sampler_generation_);
  input_sampler_.sample_batch(datagrams.size(), view.now, [&](size_t index) {
    return std::pair{datagrams[index].payload, TrafficStage::kReceived};
  });
  input_age_monitor_.begin_batch(view.now, datagrams.size());
  if (datagrams.empty()) filter_.handle_empty_batch(context_);
  for (ObserverMode mode = view.observer_mode; !datagrams.empty();) {
    const std::span<const Datagram> run = input_age_monitor_.take_run(datagrams, *port_, view.rules, mode);
    context_.observer_mode = mode;
    process_run(run, view);
    while (!deferred_datagrams_.empty()) {
      resumed_datagrams_.swap(deferred_datagrams_);
      process_run(resumed_datagrams_, view);
    }
  }
  if (!fragment_buffer_.is_empty()) sweep_fragments(view);
  filter_.renew_query_replies(context_, [&](const Endpoint& next_hop) {
    context_.next_hop = next_hop;
    send_output(*view.cluster);
  });
}

void FilterWorker::sweep_fragments(const BatchView& view) {
  std::vector<filter::FragmentGroup> groups;
  fragment_buffer_.sweep_datagrams(context_.now, context_.filters_in_use, groups);
  for (std::span remaining(groups); !remaining.empty();) {
    context_.next_hop = remaining.front().next_hop;
    const auto end =
        std::ranges::find_if(remaining, [&](const auto& group) { return group.next_hop != context_.next_hop; });
    process_verdicts(filter_.classify_fragment_groups({remaining.begin(), end}, context_), view);
    send_output(*view.cluster);
    remaining = {end, remaining.end()};
  }
  if (fragment_buffer_.has_queued_notices()) soft_state_queues_.wakeup.notify();
}

void FilterWorker::reserve_output(size_t added_count) {
  if (output_.size() >= output_count_ + added_count) return;
  output_.resize(2 * (output_count_ + added_count));
  output_flow_hashes_.resize(output_.size());
}

void FilterWorker::send_output(const ClusterConfig& cluster) {
  const auto forwarded_count = static_cast<ptrdiff_t>(output_count_);
  filter_.get_query_responder().take_packets([&](const filter::GeneratedPacket& packet) {
    set_mac_addresses(packet.datagram.data(), cluster.next_hop_mac, cluster.filter_mac);
    reserve_output(1);
    output_[output_count_] = packet.datagram;
    output_flow_hashes_[output_count_++] = static_cast<uint32_t>(packet.flow_hash);
  });
  if (output_count_ != 0) {
    // Generated packets go first. Otherwise a limited server would spend each token on the query that caused a probe.
    std::rotate(output_.data(), output_.data() + forwarded_count, output_.data() + output_count_);
    uint32_t* hashes = output_flow_hashes_.data();
    std::rotate(hashes, hashes + forwarded_count, hashes + output_count_);
    port_->send_flows({output_.data(), output_count_}, {output_flow_hashes_.data(), output_count_}, context_.next_hop);
    send_failure_count_.set(port_->get_counters().send_failure_count);
  }
  output_count_ = 0;
  filter_.free_fragments();
}

void FilterWorker::process_run(std::span<const Datagram> datagrams, const BatchView& view) {
  deferred_datagrams_.clear();
  std::array<ByteView, filter::Filter::kBatchSizeMax> batch;
  size_t batch_size = 0;
  const Endpoint* run_next_hop = nullptr;
  const Endpoint* accepted_source = nullptr;
  for (size_t index = 0; index < datagrams.size();) {
    if (const Datagram& datagram = datagrams[index]; datagram.source != accepted_source) {
      const Endpoint* next_hop = find_next_hop(*view.cluster, datagram.source->address);
      if (next_hop == nullptr) {
        filter_.get_verdict_counters().add({filter::Reason::kUnlistedRouter}, 1, datagram.payload.size());
        for (const auto& sampler : samplers_)
          sampler->sample_unlisted_datagram(datagram.payload, context_, sampling_random_());
        ++index;
        continue;
      }
      if (next_hop != run_next_hop && run_next_hop != nullptr && *next_hop != *run_next_hop) {
        deferred_datagrams_.push_back(datagram);
        ++index;
        continue;
      }
      run_next_hop = next_hop;
      context_.next_hop = *next_hop;
      accepted_source = datagram.source;
    }
    const size_t end_index = std::min(datagrams.size(), index + batch.size() - batch_size);
    for (; index < end_index && datagrams[index].source == accepted_source; ++index) {
      batch[batch_size++] = datagrams[index].payload;
    }
    if (batch_size == batch.size()) process_batch({batch.data(), std::exchange(batch_size, 0)}, view);
  }
  if (batch_size != 0) process_batch({batch.data(), batch_size}, view);
  send_output(*view.cluster);
}

void FilterWorker::process_batch(std::span<const ByteView> batch, const BatchView& view) {
  const std::span<const filter::Verdict> verdicts = filter_.classify_batch(batch, context_);
  if (filter_.has_fragments()) record_fragment_senders();
  process_verdicts(verdicts, view);
}

[[gnu::noinline]] void FilterWorker::record_fragment_senders() {
  filter_.visit_session_fragments([this](ByteView datagram) {
    Packet packet{};
    parse_datagram(datagram, packet);
    fragment_senders_.record_session(filter::make_inbound_key(packet));
  });
}

void FilterWorker::process_verdicts(std::span<const filter::Verdict> verdicts, const BatchView& view) {
  const std::span<const ByteView> datagrams = filter_.get_datagrams();
  traffic_sampler_.sample_batch(datagrams, verdicts, context_.rules, context_.now);
  output_sampler_.sample_batch(verdicts.size(), context_.now, [&](size_t index) {
    const filter::Reason reason = verdicts[index].reason;
    const bool is_lasting = reason == filter::Reason::kEstablished ||
                            (reason == filter::Reason::kProvisional &&
                             !flow_cache_.locate_flow(filter_.get_flow_hash(index)).has_urgent_entry());
    return std::pair{datagrams[index], is_lasting ? TrafficStage::kForwarded : TrafficStage::kNone};
  });
  if (const auto flows = filter_.get_new_flows(); !flows.empty()) {
    soft_state_queues_.push_flows(flows);
  }
  for (const auto& sampler : samplers_)
    sampler->sample_batch(filter_, datagrams, verdicts, context_, sampling_random_());
  append_output(*view.cluster);
}

[[gnu::noinline]] void FilterWorker::append_output(const ClusterConfig& cluster) {
  const std::span<const ByteView> datagrams = filter_.get_datagrams();
  const std::span<const uint32_t> forwarded = filter_.get_forwarded_indexes();
  reserve_output(datagrams.size());
  if (filter_.has_fragments()) {
    for (const size_t index : forwarded) {
      if (filter_.is_fragment(index)) output_hasher_.record_fragment(filter_.get_addresses(index), context_.now);
    }
  }
  // Copies, which the stores below cannot alias.
  const MacAddress next_hop_mac = cluster.next_hop_mac;
  const MacAddress filter_mac = cluster.filter_mac;
  const bool needs_hasher = output_hasher_.is_needed(context_.now);
  ByteView* output = output_.data() + output_count_;
  uint32_t* flow_hashes = output_flow_hashes_.data() + output_count_;
  // The view refers to Datagram::payload or to a released fragment, which are writable.
  const auto get_datagram = [datagrams](size_t index) {
    return std::span(const_cast<uint8_t*>(datagrams[index].data()), datagrams[index].size());
  };
  const auto append_datagram = [&](std::span<uint8_t> datagram, uint64_t flow_hash) __attribute__((always_inline)) {
    set_mac_addresses(datagram.data(), next_hop_mac, filter_mac);
    *output++ = datagram;
    *flow_hashes++ = static_cast<uint32_t>(flow_hash);
  };
  for (const size_t index : forwarded) {
    // Local bypass passes datagrams that are too short to have MAC addresses.
    if (datagrams[index].size() < kDatagramIpOffset) continue;
    uint64_t flow_hash = filter_.get_flow_hash(index);
    if (needs_hasher) [[unlikely]] {
      flow_hash =
          output_hasher_.hash_packet(filter_.get_addresses(index), filter_.is_fragment(index), flow_hash, context_.now);
    }
    append_datagram(get_datagram(index), flow_hash);
  }
  for (const size_t index : filter_.get_challenged_indexes()) {
    append_datagram(filter_.rewrite_as_challenge(get_datagram(index)), filter_.get_flow_hash(index));
  }
  output_count_ = output - output_.data();
}

}  // namespace seawall
