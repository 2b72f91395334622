#include "filter/overload/load_shedder.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/branchless.h"
#include "filter/overload/answered_syns.h"
#include "filter/prefetch_pipeline.h"
#include "filter/prefix_finder.h"
#include "filter/screening.h"
#include "rules/model/reflector_ports.h"

namespace seawall::filter {
namespace {

/// A service with at most this count, which is 8 to 16 misses per second, is quiet whatever the others get.
constexpr uint32_t kQuietCountMax = 8;

/// The misses per second to quiet addresses that a worker classifies at the last level.
constexpr uint32_t kQuietAddressRate = 64'000;
/// A packet from a low port counts eightfold in that selection, so that a thin reflection leaves the rate to joins.
constexpr unsigned kLowPortCountShift = 3;
static_assert(AddressMissCounters::kQuietCountMax << kLowPortCountShift <= AddressMissCounters::kCountMax);

/// At OverloadLevel::kOverflowing, a worker counts at most 100,000 misses per second, or classifies 10,000. Misses at
/// an address that is known to be flooded are free, so only a wide flood exceeds that.
constexpr BucketTime kCountingCost = kBucketSecond / 100'000;
constexpr BucketTime kClassificationCost = 9 * kCountingCost;
/// Covers the misses that are counted again when the counts of flooded addresses have decayed.
constexpr BucketTime kSelectionDebtMax = kBucketSecond / 4;

constexpr size_t kPrefetchDistance = 32;

// The lowest bits of a target's hash.
constexpr uint64_t kSynFlag = 1;
constexpr uint64_t kReflectedFlag = 2;  ///< UDP from the port of a reflector.

/// The `fields` of FloodedTargetCache::hash_target for a packet without ports. Those of other packets are at least 4.
constexpr uint64_t kPortlessFields = 1;

/// One in this many packets to a target in the FloodedTargetCache is counted for the others.
constexpr uint32_t kMissPeriod = 16;

/// Two packets of its sessions cancel one miss of a service or an address, so that a popular one does not count as
/// flooded. One such packet in kHitPeriod stands for the others.
constexpr size_t kHitPeriod = 8;
constexpr uint16_t kCancelledMissCount = kHitPeriod / 2;

/// The misses per second that a worker classifies of each class. Each takes about 0.2 microseconds, and may cause a
/// send.
struct SheddingLimits {
  uint32_t quiet_rate;
  uint32_t admitted_flow_rate;
  uint32_t retry_rate;
  uint32_t flood_rate;  ///< First attempts at flooded services.
};

constexpr SheddingLimits get_limits(OverloadLevel level) {
  if (level == OverloadLevel::kModerate) return {UINT32_MAX, 600'000, 300'000, 64'000};
  if (level == OverloadLevel::kSevere) return {1'000'000, 200'000, 150'000, 32'000};
  return {250'000, 50'000, 64'000, 16'000};
}

constexpr auto kOverloadVerdicts = [] {
  PerPacket<Verdict> verdicts;
  verdicts.fill({Reason::kOverload});
  return verdicts;
}();

uint8_t get_counter_index(const rules::CompiledService& service, uint64_t target_hash) {
  return std::max<size_t>(service.counter_index + (target_hash & kSynFlag),
                          target_hash / kReflectedFlag % 2 * MissCounters::kReflectionIndex);
}

bool is_sessions_only(const BatchContext& context) {
  return context.overload_level >= OverloadLevel::kSessionsOnly && context.rules->is_enforced_everywhere();
}

}  // namespace

void LoadShedder::shed_misses(const BatchContext& context) {
  if (!update_miss_ratio(context.overload_level)) return;
  begin_batch(context);
  kept_bits_ = {};
  std::memcpy(batch_.verdicts.data(), kOverloadVerdicts.data(), batch_.datagrams.size() * sizeof(Verdict));
  for (const size_t index : batch_.hits) batch_.verdicts[index] = {};
  for (const size_t index : allowed_selector_.select_packets(context)) keep_packet(index);
  IndexList portless;
  if (batch_.has_portless_packets)
    batch_.misses.move_if(portless, [this](size_t index) { return !batch_.has_ports(index); });
  if (is_sessions_only(context)) {
    const BucketTime now = to_bucket_time(context.now);
    if (context.overload_level < OverloadLevel::kOverflowing) {
      select_by_address();
    } else if (selection_budget_.get_debt(now) <= kSelectionDebtMax) {
      skip_flooded_addresses();
      selection_budget_.take(now, select_by_address());
    }
  } else {
    deny_reflected_misses(batch_, *context.rules, rule_counters_);
    select_by_service(context);
    if (context.overload_level < OverloadLevel::kQuietServicesOnly) select_by_flow(context);
  }
  if (batch_.has_fragments) select_session_fragments(portless);
  if (!portless.empty()) select_portless_packets(portless, *context.rules);
  collect_kept_packets();
}

void LoadShedder::begin_batch(const BatchContext& context) {
  const SheddingLimits limits = get_limits(context.overload_level);
  quiet_selector_.adapt_to_rate(limits.quiet_rate, context.now);
  flood_selector_.adapt_to_rate(limits.flood_rate, context.now);
  quiet_address_selector_.adapt_to_rate(kQuietAddressRate, context.now);
  retry_selector_.adapt_to_rate(limits.retry_rate, context.now);
  admitted_flow_selector_.adapt_to_rate(limits.admitted_flow_rate, context.now);
  address_counters_.begin_batch(context.now);
  // Counts that decayed while no miss is counted would make a wide flood look quiet, which costs the most time.
  const Duration elapsed = context.now - std::exchange(batch_time_, context.now);
  if (is_sessions_only(context)) uncounted_duration_ += std::min<Duration>(elapsed, std::chrono::milliseconds(10));
  miss_counters_.begin_batch(context.now - uncounted_duration_);
  flooded_targets_.begin_batch(context.now - uncounted_duration_);
  // A cached target's address may have left enforce mode.
  const bool has_new_rules = std::exchange(rule_version_, context.rules->get_version()) != context.rules->get_version();
  if (has_new_rules && !context.rules->is_enforced_everywhere()) flooded_targets_.clear();
  random_state_ = random_state_ * 6364136223846793005 + 1442695040888963407;
}

bool LoadShedder::update_miss_ratio(OverloadLevel level) {
  constexpr size_t kWindowSize = 16384;
  examined_count_ += batch_.datagrams.size();
  examined_miss_count_ += batch_.datagrams.size() - batch_.hits.size();
  if (examined_count_ >= kWindowSize) {
    // The lower levels classify more of the misses, so they need more of them to save time.
    const size_t miss_period_max = level < OverloadLevel::kCritical ? 2 : 8;
    has_few_misses_ = std::exchange(examined_miss_count_, 0) < std::exchange(examined_count_, 0) / miss_period_max;
  }
  return !has_few_misses_;
}

[[gnu::always_inline]] inline uint64_t LoadShedder::hash_target(uint32_t destination_digest, SlotState key,
                                                                uint8_t tcp_flags) const {
  const uint64_t is_tcp = key.has(SlotState::kTcp) ? 1 : 0;
  const uint64_t is_reflected =
      to_opaque_count(rules::is_reflector_port(static_cast<uint16_t>(key.bits >> 16))) & ~is_tcp;
  const uint64_t flags = ((tcp_flags & (kTcpSyn | kTcpAck)) == kTcpSyn ? kSynFlag : 0) + is_reflected * kReflectedFlag;
  // Reflected packets have one target, whatever their destination port.
  const uint64_t service = key.bits & (SlotState::kTcp | UINT16_MAX) & (is_reflected - 1);
  return (flooded_targets_.hash_target(destination_digest, 8 * service + 4 + flags) & ~(kSynFlag | kReflectedFlag)) +
         flags;
}

[[gnu::always_inline]] inline uint64_t LoadShedder::store_target_hash(size_t index) {
  return target_hashes_[index] = hash_target(batch_.get_destination_digest(index), {batch_.keys[index].key_bits},
                                             static_cast<uint8_t>(batch_.headers[index].kind));
}

[[gnu::always_inline]] inline uint32_t LoadShedder::get_address_counter_index(size_t index) const {
  using Kind = AddressMissCounters::Kind;
  const uint16_t header_kind = batch_.headers[index].kind;
  const size_t is_later_segment = to_opaque_count((header_kind & (kTcpSyn | rules::HeaderScreen::kUdpKind)) == 0);
  const size_t has_low_port = to_opaque_count(batch_.keys[index].low_port_cell < LowPortIndex::kHighPortCell);
  const size_t kind = std::max(is_later_segment * static_cast<size_t>(Kind::kLaterTcpSegment),
                               has_low_port * static_cast<size_t>(Kind::kLowSourcePort));
  return AddressMissCounters::get_index(batch_.get_destination_digest(index), static_cast<Kind>(kind));
}

[[gnu::always_inline]] inline void LoadShedder::skip_flooded_targets(IndexList& indexes, IndexList& skipped,
                                                                     PerPacket<bool>& is_cached) const {
  const size_t sampled_remainder = reduce_to_range(random_state_, kMissPeriod);
  indexes.move_if(skipped, [&](size_t index) {
    is_cached[index] = flooded_targets_.contains(target_hashes_[index]);
    return (int{is_cached[index]} & int{index % kMissPeriod != sampled_remainder}) != 0;
  });
}

[[gnu::noinline]] void LoadShedder::select_by_service(const BatchContext& context) {
  IndexList& others = batch_.misses;
  uint64_t flags = 0;
  for (const size_t index : others) {
    const uint64_t hash = store_target_hash(index);
    flooded_targets_.prefetch(hash);
    flags |= hash;
  }
  has_reflected_misses_ = (flags & kReflectedFlag) != 0;
  PerPacket<bool> is_cached;
  unselected_.clear();
  skip_flooded_targets(others, unselected_, is_cached);
  for (size_t position = (random_state_ >> 40) % kHitPeriod; position < batch_.hits.size(); position += kHitPeriod) {
    store_target_hash(batch_.hits[position]);
    others.append(batch_.hits[position]);
  }
  for (const ServiceCounter& counter : find_counters(others, *context.rules)) {
    if (batch_.lookup_results[counter.packet_index]) {
      credit_hit(counter);
    } else if (select_miss(counter, is_cached[counter.packet_index] ? kMissPeriod : 1)) {
      keep_packet(counter.packet_index);
    } else {
      unselected_.append(counter.packet_index);
    }
  }
}

void LoadShedder::credit_address_hits() {
  using Kind = AddressMissCounters::Kind;
  for (size_t position = (random_state_ >> 40) % kHitPeriod; position < batch_.hits.size(); position += kHitPeriod) {
    const uint32_t digest = batch_.get_destination_digest(batch_.hits[position]);
    for (const Kind kind : {Kind::kFirstPacket, Kind::kLaterTcpSegment}) {
      address_counters_.cancel_misses(AddressMissCounters::get_index(digest, kind), kCancelledMissCount);
    }
  }
}

[[gnu::noinline]] void LoadShedder::skip_flooded_addresses() {
  // selection_budget_ keeps the branch predictable. Without it, each load would wait for the previous store's address.
  uint16_t* kept_end = batch_.misses.get_end() - batch_.misses.size();
#pragma GCC unroll 4
  for (const uint16_t index : batch_.misses) {
    if (!address_counters_.has_any_flood(batch_.get_destination_digest(index))) [[unlikely]]
      *kept_end++ = index;
  }
  batch_.misses.set_end(kept_end);
}

[[gnu::noinline]] BucketTime LoadShedder::select_by_address() {
  credit_address_hits();
  // A wide flood just above the quiet rate, or one that has only now reached this level, has every packet counted. No
  // branch depends on those counts, so their cache misses overlap.
  IndexList& misses = batch_.misses;
  PerPacket<uint32_t> counter_indexes;
  misses.remove_if([&](size_t index) {
    return address_counters_.is_flooded(counter_indexes[index] = get_address_counter_index(index));
  });
  const auto counted_miss_count = static_cast<BucketTime>(misses.size());
  for (const size_t index : misses) address_counters_.prefetch_count(counter_indexes[index]);
  PerPacket<uint8_t> counts;
  misses.remove_if([&](size_t index) {
    const uint32_t count = address_counters_.add_miss(counter_indexes[index]);
    const bool has_low_port =
        AddressMissCounters::get_kind(counter_indexes[index]) == AddressMissCounters::Kind::kLowSourcePort;
    counts[index] = static_cast<uint8_t>(count << (has_low_port ? kLowPortCountShift : 0));
    return count > AddressMissCounters::kQuietCountMax;
  });
  misses.remove_if([&](size_t index) { return !quiet_address_selector_.select_packet(counts[index]); });
  for (const size_t index : misses) keep_packet(index);
  return counted_miss_count * kCountingCost + static_cast<BucketTime>(misses.size()) * kClassificationCost;
}

void LoadShedder::credit_hit(const ServiceCounter& counter) {
  miss_counters_.cancel_misses(*counter.record, counter.index, kCancelledMissCount);
  if (SlotState{batch_.keys[counter.packet_index].key_bits}.has(SlotState::kTcp) &&
      (target_hashes_[counter.packet_index] & kSynFlag) == 0) {
    miss_counters_.cancel_misses(*counter.record, counter.index + 1, kCancelledMissCount);
  }
}

[[gnu::flatten, gnu::noinline]] std::span<const LoadShedder::ServiceCounter> LoadShedder::find_counters(
    const IndexList& indexes, const rules::RuleSet& rules) {
  PerPacket<const rules::CompiledPrefix*> prefixes;
  size_t count = 0;
  const PrefixFinder prefix_finder(rules, batch_, indexes);
  for (const uint16_t index : indexes) {
    const Address destination = get_destination(index);
    const rules::CompiledPrefix* prefix = prefix_finder.find_prefix(destination);
    if (!is_enforced(prefix)) [[unlikely]] {
      if (!batch_.lookup_results[index]) keep_packet(index);
      continue;
    }
    rules.prefetch_server(*prefix, destination);
    prefixes[index] = prefix;
    service_counters_[count++].packet_index = index;
  }
  const std::span counters(service_counters_.data(), count);
  for (ServiceCounter& counter : counters) {
    const uint64_t flags = target_hashes_[counter.packet_index];
    const SlotState key{batch_.keys[counter.packet_index].key_bits};
    const rules::ServerRef server =
        rules.find_server(*prefixes[counter.packet_index], get_destination(counter.packet_index));
    const rules::CompiledService& service = server.policy->find_service(
        key.has(SlotState::kTcp) ? Transport::kTcp : Transport::kUdp, static_cast<uint16_t>(key.bits));
    counter.record = &miss_counters_.locate_record(server.index);
    counter.index = get_counter_index(service, flags);
    counter.is_shared = service.shares_counter && (flags & kReflectedFlag) == 0;
  }
  for (const ServiceCounter& counter : counters) prefetch_memory(counter.record);
  return counters;
}

inline bool LoadShedder::select_miss(const ServiceCounter& counter, uint32_t sample_period) {
  uint32_t count = miss_counters_.add_misses(*counter.record, counter.index, sample_period);
  if (counter.is_shared && count > kQuietCountMax) {
    // A service has few counts for its ports, so that a flood at all of them does not raise those of others.
    const uint64_t port_key =
        static_cast<uint16_t>(batch_.keys[counter.packet_index].key_bits) % 251 << 4 | counter.index;
    const uint64_t port_hash = state_.flow_hash(reinterpret_cast<uintptr_t>(counter.record), port_key);
    count = std::min(count, miss_counters_.add_misses(port_hash, sample_period));
  }
  if (count <= kQuietCountMax) return quiet_selector_.select_packet(count);
  if (flood_selector_.selects_less_than_one_in(kMissPeriod, count)) {
    flooded_targets_.insert_target(target_hashes_[counter.packet_index]);
    if (counter.index != MissCounters::kPortlessIndex)
      address_counters_.mark_flooded(get_address_counter_index(counter.packet_index));
  } else if (sample_period != 1) {
    flooded_targets_.erase_target(target_hashes_[counter.packet_index]);
  }
  return flood_selector_.select_packet(count, sample_period);
}

[[gnu::noinline]] void LoadShedder::select_session_fragments(IndexList& portless) {
  IndexList fragments;
  portless.move_if(fragments, [this](size_t index) { return batch_.headers[index].fragment == Fragment::kLater; });
  const AddressIndex& address_index = state_.address_index;
  visit_with_prefetch(
      fragments,
      [&](size_t index) {
        const auto [source, destination] = batch_.get_addresses<true>(index);
        return address_index.hash_pair(source, destination);
      },
      [&](uint64_t pair_hash) { address_index.prefetch(pair_hash); },
      [&](size_t index, uint64_t pair_hash) {
        address_index.find(pair_hash) == PairLevel::kNone ? portless.append(index) : keep_packet(index);
      });
}

[[gnu::flatten, gnu::noinline]] void LoadShedder::select_portless_packets(IndexList& indexes,
                                                                          const rules::RuleSet& rules) {
  IndexList invalid;
  indexes.move_if(invalid, [this](size_t index) { return !batch_.headers[index].is_valid(); });
  for (const size_t index : invalid) keep_packet(index);
  for (const size_t index : indexes) {
    target_hashes_[index] = flooded_targets_.hash_target(batch_.get_destination_digest(index), kPortlessFields);
    flooded_targets_.prefetch(target_hashes_[index]);
  }
  PerPacket<bool> is_cached;
  IndexList unselected;
  skip_flooded_targets(indexes, unselected, is_cached);
  PerPacket<ServiceCounter> counters;
  size_t counter_count = 0;
  for (const uint16_t index : indexes) {
    const Address destination = get_destination(index);
    const rules::CompiledPrefix* prefix = rules.find_prefix(destination);
    if (!is_enforced(prefix)) {
      keep_packet(index);
      continue;
    }
    MissCounters::Record& record = miss_counters_.locate_record(rules.find_server(*prefix, destination).index);
    prefetch_memory(&record);
    counters[counter_count++] = {&record, index, MissCounters::kPortlessIndex};
  }
  for (const ServiceCounter& counter : std::span(counters.data(), counter_count)) {
    if (select_miss(counter, is_cached[counter.packet_index] ? kMissPeriod : 1)) keep_packet(counter.packet_index);
  }
}

[[gnu::flatten, gnu::noinline]] void LoadShedder::select_by_flow(const BatchContext& context) {
  // Copies, which the stores below cannot alias.
  const FlowCache::Time time = FlowCache::to_time(context.now);
  const EntryPrefilter hint_prefilter = state_.hint_prefilter;
  const std::span lines(state_.sketch_lines.data(), state_.sketch_lines.size());
  const EntryPrefilter entry_prefilter(lines);
  const AttemptSketch sketch(lines);

  IndexList& attempts = unselected_;
  IndexList reflected;
  if (has_reflected_misses_) {
    attempts.move_if(reflected, [this](size_t index) { return (target_hashes_[index] & kReflectedFlag) != 0; });
  }
  for (const uint16_t index : reflected) hint_prefilter.prefetch(batch_.keys[index].hash);
  const uint16_t* unfetched = attempts.begin();
  while (unfetched != attempts.begin() + std::min(kPrefetchDistance, attempts.size()))
    sketch.prefetch(batch_.keys[*unfetched++].hash);

  PerPacket<uint16_t> candidate_storage;
  uint16_t* candidate_end = candidate_storage.data();
  for (const uint16_t index : reflected) {
    *candidate_end = index;
    candidate_end += to_opaque_count(hint_prefilter.may_contain(batch_.keys[index].hash, time));
  }
  // The flow's own count keeps a few heavy flows from taking the share of their target.
  const auto select_flow = [this](FairSelector& selector, size_t index) {
    const uint32_t target_count = miss_counters_.add_misses(target_hashes_[index]);
    return selector.select_packet(target_count * miss_counters_.add_misses(batch_.keys[index].hash));
  };
  // The SYNs that the sketch does not know may come from an address that has answered a challenge.
  IndexList syns;
  const uint64_t syn_flag = state_.unused_answers.is_empty(time) ? 0 : kSynFlag;
  uint16_t* syn_end = syns.get_end();
  for (const uint16_t index : attempts) {
    if (unfetched != attempts.end()) sketch.prefetch(batch_.keys[*unfetched++].hash);
    const uint64_t hash = batch_.keys[index].hash;
    *candidate_end = *syn_end = index;
    candidate_end += to_opaque_count(entry_prefilter.may_contain(hash, time));
    if (!sketch.record_attempt(hash)) [[likely]] {
      syn_end += target_hashes_[index] & syn_flag;
    } else if (select_flow(retry_selector_, index)) {
      keep_packet(index);
    }
  }
  syns.set_end(syn_end);
  visit_answered_syns(state_, batch_, syns, time, [&](size_t index) {
    if (select_flow(retry_selector_, index)) keep_packet(index);
  });

  const Indexes candidates(candidate_storage.data(), candidate_end);
  for (const uint16_t index : candidates) state_.flow_cache.locate_flow(batch_.keys[index].hash).prefetch();
  for (const uint16_t index : candidates) {
    const FlowCache::Flow flow = state_.flow_cache.locate_flow(batch_.keys[index].hash);
    if (!flow.may_have_entry()) {
      // The prefilter also holds the flows that have answered a challenge, which the sketch may forget.
      if (!flow.try_record_first_attempt(time) && select_flow(retry_selector_, index)) keep_packet(index);
      continue;
    }
    // A flood can consist of admitted flows, so only those at a player's rate have no bound, and in a growing backlog
    // only handshakes and hinted flows.
    const bool is_exempt = (context.overload_level == OverloadLevel::kModerate || flow.has_urgent_entry()) &&
                           !state_.rate_meter.is_metered(batch_.keys[index].hash);
    if (is_exempt || select_flow(admitted_flow_selector_, index)) keep_packet(index);
  }
}

void LoadShedder::collect_kept_packets() {
  batch_.misses.clear();
  for (size_t word_index = 0; 64 * word_index < batch_.datagrams.size(); ++word_index) {
    for (uint64_t word = kept_bits_[word_index]; word != 0; word &= word - 1) {
      const size_t index = 64 * word_index + std::countr_zero(word);
      batch_.misses.append(index);
      batch_.verdicts[index] = {};
    }
  }
}

}  // namespace seawall::filter
