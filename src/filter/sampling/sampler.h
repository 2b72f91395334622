#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "filter/filter.h"
#include "filter/sampling/flow_selector.h"
#include "filter/sampling/sample.h"
#include "session/service_selector.h"

namespace seawall::filter {

struct SamplerOptions {
  uint32_t samples_per_second = 2000;
  uint32_t snap_length = 128;
  /// Selects some flows, and the packets of each that FlowSelector passes, instead of independent packets.
  bool is_by_flow = false;
  std::optional<Prefix> prefix;             ///< Only packets from or to it.
  bool is_drops_only = false;               ///< Only packets that are not forwarded, or would not be in enforce mode.
  std::optional<ServiceSelector> services;  ///< Only packets to them. It excludes `prefix`.
};

/// Collects a bounded sample of the classified packets for one reader, at a cost that does not grow with the traffic.
///
/// It takes one packet in `period`. The period doubles whenever an interval's quota of samples has been taken, and
/// halves after an interval with few, so light traffic is sampled completely. Each sample states its period, so
/// totals can be estimated without bias.
class Sampler {
 public:
  /// The reader calls take_samples this often.
  static constexpr std::chrono::milliseconds kInterval{50};

  Sampler(const SamplerOptions& options, Instant start);

  /// Samples the batch that `filter` has just classified. Any worker may call it; it locks only for a selected packet.
  void sample_batch(const Filter& filter, std::span<const ByteView> datagrams, std::span<const Verdict> verdicts,
                    const BatchContext& context, uint32_t random_bits);

  /// The same for a datagram from an address that is no router's.
  void sample_unlisted_datagram(ByteView datagram, const BatchContext& context, uint32_t random_bits);

  /// Returns the samples since the last call, encoded. They are valid until the next call.
  ByteView take_samples();

 private:
  template <typename Stage>
  void sample_datagrams(const Stage& stage, std::span<const ByteView> datagrams, std::span<const Verdict> verdicts,
                        const BatchContext& context, uint32_t random_bits);
  /// A quick test that nearly every packet outside the prefix fails.
  bool may_be_in_prefix(const std::pair<Address, Address>& addresses) const;
  bool is_requested(ByteView datagram) const;
  void append_sample(const Sample& sample);
  bool select_flow_packet(uint64_t flow_hash, Verdict verdict, Duration time);
  /// The caller holds mutex_.
  void double_period();

  const SamplerOptions options_;
  const Instant start_;
  const size_t quota_;
  Address prefix_mask_;
  const std::unique_ptr<FlowSelector> flow_selector_;  ///< Null unless is_by_flow.
  /// A power of two. Relaxed: a sample records the value that selected it.
  alignas(64) std::atomic<uint32_t> period_ = 1;
  /// By flow, the first remedy for a full quota, because it removes a flood of one-packet flows and keeps the others.
  std::atomic<bool> omits_first_packets_ = false;
  alignas(64) std::mutex mutex_;  ///< Guards the next three members and writes of the two above.
  size_t omitted_count_ = 0;      ///< An estimate of the first packets in this interval.
  Bytes pending_;
  size_t pending_count_ = 0;
  Bytes taken_;
};

/// The samplers that are attached to a filter's workers.
class SamplerRegistry {
 public:
  static constexpr size_t kSamplerCountMax = 4;
  using List = std::vector<std::shared_ptr<Sampler>>;

  /// Returns false if kSamplerCountMax are attached.
  [[nodiscard]] bool attach_sampler(std::shared_ptr<Sampler> sampler);
  void detach_sampler(const std::shared_ptr<Sampler>& sampler);

  /// Updates a worker's copy of the list. While nothing changes, that is one read of an unwritten cache line.
  void refresh_list(List& list, uint64_t& list_generation) const {
    if (generation_.load(std::memory_order_relaxed) == list_generation) return;  // The mutex orders the list itself.
    const std::scoped_lock lock(mutex_);
    list = samplers_;
    list_generation = generation_.load(std::memory_order_relaxed);
  }

 private:
  mutable std::mutex mutex_;
  List samplers_;
  std::atomic<uint64_t> generation_ = 0;
};

}  // namespace seawall::filter
