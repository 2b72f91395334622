#include "filter/sampling/sampler.h"

#include <algorithm>

#include "packet/parser.h"

namespace seawall::filter {
namespace {

constexpr uint32_t kPeriodMax = 1U << 20;
/// An interval has room for the period to rise from 1 to kPeriodMax.
constexpr size_t kQuotasPerIntervalMax = 24;

/// Each omitted first packet costs a cache miss, so more of them per interval double the period.
constexpr size_t kOmittedCountMax = 100'000;
/// One omitted packet in this many is counted.
constexpr size_t kOmittedCountStep = 1024;

/// Stands for the stage of a datagram that was not parsed.
struct UnparsedStage {
  static uint64_t get_flow_hash(size_t /*index*/) { return 0; }
  static std::pair<Address, Address> get_addresses(size_t /*index*/) { return {}; }
};

/// Returns a hash for a flow that has no ports and that enforcing drops, such as a tunnel, and 0 for other packets.
uint64_t hash_portless_flow(const Filter& filter, size_t index, Reason reason) {
  if (reason != Reason::kOtherProtocol && reason != Reason::kForgedSource) return 0;
  const Packet packet = filter.get_packet(index);
  const std::array<uint64_t, 5> words{packet.source.high, packet.source.low, packet.destination.high,
                                      packet.destination.low, packet.protocol};
  return XXH3_64bits(words.data(), sizeof(words));
}

}  // namespace

Sampler::Sampler(const SamplerOptions& options, Instant start)
    : options_(options),
      start_(start),
      quota_(std::max<size_t>(options.samples_per_second * kInterval.count() / 1000, 2)),
      flow_selector_(options.is_by_flow ? std::make_unique<FlowSelector>() : nullptr) {
  if (options.prefix) {
    const Address last = options.prefix->get_last_address();
    prefix_mask_ = {~(last.high ^ options.prefix->address.high), ~(last.low ^ options.prefix->address.low)};
  }
  for (Bytes* buffer : {&pending_, &taken_}) {
    buffer->reserve(kQuotasPerIntervalMax * quota_ * (kSampleHeaderSizeMax + options.snap_length));
  }
}

inline bool Sampler::may_be_in_prefix(const std::pair<Address, Address>& addresses) const {
  const auto matches = [this](const Address& address) {
    const Address& first = options_.prefix->address;
    return (((address.high ^ first.high) & prefix_mask_.high) | ((address.low ^ first.low) & prefix_mask_.low)) == 0;
  };
  return matches(addresses.first) || matches(addresses.second);
}

bool Sampler::is_requested(ByteView datagram) const {
  if (!options_.prefix && !options_.services) return datagram.size() > kVxlanHeaderSize;
  Packet packet{};
  const ParseResult result = parse_datagram(datagram, packet);
  if (result != ParseResult::kOk && result != ParseResult::kMalformedTransport) return false;
  if (options_.prefix) return options_.prefix->contains(packet.source) || options_.prefix->contains(packet.destination);
  if (result != ParseResult::kOk || !packet.has_ports())
    return options_.services->has_whole_address(packet.destination);
  return options_.services->matches(packet.destination, static_cast<Transport>(packet.protocol),
                                    packet.destination_port);
}

void Sampler::sample_batch(const Filter& filter, std::span<const ByteView> datagrams, std::span<const Verdict> verdicts,
                           const BatchContext& context, uint32_t random_bits) {
  sample_datagrams(filter, datagrams, verdicts, context, random_bits);
}

void Sampler::sample_unlisted_datagram(ByteView datagram, const BatchContext& context, uint32_t random_bits) {
  sample_datagrams(UnparsedStage{}, std::array{datagram}, std::array{Verdict{Reason::kUnlistedRouter}}, context,
                   random_bits);
}

template <typename Stage>
void Sampler::sample_datagrams(const Stage& stage, std::span<const ByteView> datagrams,
                               std::span<const Verdict> verdicts, const BatchContext& context, uint32_t random_bits) {
  const uint32_t period = period_.load(std::memory_order_relaxed);
  const size_t stride = options_.is_by_flow ? 1 : period;
  for (size_t index = random_bits & (stride - 1); index < datagrams.size(); index += stride) {
    uint64_t flow_hash = stage.get_flow_hash(index);
    if constexpr (std::is_same_v<Stage, Filter>) {
      if (options_.is_by_flow && flow_hash == 0) flow_hash = hash_portless_flow(stage, index, verdicts[index].reason);
    }
    const auto flow_bits = static_cast<uint32_t>(flow_hash >> 16);
    if (options_.is_by_flow && ((flow_bits & (period - 1)) != 0 || flow_hash == 0)) continue;
    if (options_.prefix && flow_hash != 0 && !may_be_in_prefix(stage.get_addresses(index))) continue;
    if (options_.services && flow_hash != 0 && !options_.services->has_address(stage.get_addresses(index).second))
      continue;
    const Duration time = std::max(context.now - start_, Duration::zero());
    if (options_.is_drops_only && get_disposition(verdicts[index].reason) == Disposition::kForward) continue;
    if (options_.is_by_flow && !select_flow_packet(flow_hash, verdicts[index], time)) continue;
    if (!is_requested(datagrams[index])) continue;
    const ByteView frame = datagrams[index].subspan(kVxlanHeaderSize);
    append_sample({time, period, flow_bits, static_cast<uint32_t>(frame.size()),
                   name_verdict(verdicts[index], context.rules, frame),
                   frame.first(std::min<size_t>(frame.size(), options_.snap_length))});
  }
}

bool Sampler::select_flow_packet(uint64_t flow_hash, Verdict verdict, Duration time) {
  const uint64_t slot = FlowSelector::get_slot(flow_hash, time);
  if (slot == 0) return false;
  const bool is_omitted = verdict.reason != Reason::kEstablished &&
                          omits_first_packets_.load(std::memory_order_relaxed) &&
                          flow_selector_->record_flow(flow_hash);
  if (!is_omitted) return flow_selector_->record_slot(flow_hash, slot, verdict.reason);
  if ((flow_hash >> 40) % kOmittedCountStep != 0) return false;
  const std::scoped_lock lock(mutex_);
  omitted_count_ += kOmittedCountStep;
  if (omitted_count_ > kOmittedCountMax) double_period();
  return false;
}

void Sampler::double_period() {
  omitted_count_ = 0;
  period_.store(std::min(2 * period_.load(std::memory_order_relaxed), kPeriodMax), std::memory_order_relaxed);
}

void Sampler::append_sample(const Sample& sample) {
  const std::scoped_lock lock(mutex_);
  if (pending_count_ == kQuotasPerIntervalMax * quota_) return;
  encode_sample(sample, pending_);
  if (++pending_count_ % quota_ != 0) return;
  if (!options_.is_by_flow || omits_first_packets_.exchange(true, std::memory_order_relaxed)) double_period();
}

ByteView Sampler::take_samples() {
  taken_.clear();
  const std::scoped_lock lock(mutex_);
  std::swap(pending_, taken_);
  omitted_count_ = 0;
  // A flow that was left out once cannot be complete any more, so by flow the period never falls.
  if (std::exchange(pending_count_, 0) < quota_ / 2 && !options_.is_by_flow) {
    period_.store(std::max(period_.load(std::memory_order_relaxed) / 2, 1U), std::memory_order_relaxed);
  }
  return taken_;
}

bool SamplerRegistry::attach_sampler(std::shared_ptr<Sampler> sampler) {
  const std::scoped_lock lock(mutex_);
  if (samplers_.size() == kSamplerCountMax) return false;
  samplers_.push_back(std::move(sampler));
  generation_.fetch_add(1, std::memory_order_relaxed);
  return true;
}

void SamplerRegistry::detach_sampler(const std::shared_ptr<Sampler>& sampler) {
  const std::scoped_lock lock(mutex_);
  std::erase(samplers_, sampler);
  generation_.fetch_add(1, std::memory_order_relaxed);
}

}  // namespace seawall::filter
