#include "filter/overload/load_shedder.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

#include "base/branchless.h"
#include "packet/plain_ipv4_view.h"
#include "rules/model/reflector_ports.h"

namespace seawall::filter {
namespace {

/// A service with at most this count, which is 8 to 16 misses per second, is quiet whatever the others get.
constexpr uint32_t kQuietCountMax = 8;

/// The misses per second to quiet addresses that a worker classifies at the last level.
constexpr uint32_t kQuietAddressRate = 64'000;

// The lowest bits of a target's hash.
constexpr uint64_t kSynFlag = 1;
constexpr uint64_t kReflectedFlag = 2;  ///< UDP from the port of a reflector.

/// One in this many packets to a target in the FloodedTargetCache is counted for the others.
constexpr uint32_t kMissPeriod = 16;

/// Two packets of its sessions cancel one miss of a service, so that a popular one does not count as flooded. One such
/// packet in kHitPeriod stands for the others.
constexpr size_t kHitPeriod = 8;
constexpr uint16_t kCancelledMissCount = kHitPeriod / 2;

/// The misses per second that a worker classifies of each class. Each takes about 0.2 microseconds, and may cause a
/// send.
struct SheddingLimits {
  uint32_t quiet_rate;
  uint32_t admitted_flow_rate;  ///< And as many again at services with an allow rule.
  uint32_t retry_rate;
  uint32_t flood_rate;  ///< First attempts at flooded services.
};

constexpr SheddingLimits get_limits(OverloadLevel level) {
  if (level == OverloadLevel::kModerate) return {UINT32_MAX, 600'000, 300'000, 64'000};
  if (level == OverloadLevel::kSevere) return {1'000'000, 200'000, 150'000, 32'000};
  return {250'000, 50'000, 64'000, 16'000};
}

constexpr auto kOverloadVerdicts = [] {
  std::array<Verdict, LoadShedder::kBatchSizeMax> verdicts;
  verdicts.fill({Reason::kOverload});
  return verdicts;
}();

uint8_t get_counter_index(const rules::CompiledService& service, uint64_t target_hash) {
  return std::max<size_t>(service.counter_index + (target_hash & kSynFlag),
                          target_hash / kReflectedFlag % 2 * MissCounters::kReflectionIndex);
}

bool is_sessions_only(const BatchContext& context) {
  return context.overload_level == OverloadLevel::kSessionsOnly && context.rules->is_enforced_everywhere();
}

bool is_enforced(const rules::CompiledPrefix* prefix) {
  return prefix != nullptr && prefix->mode == rules::Mode::kEnforce;
}

}  // namespace

std::span<const ByteView> LoadShedder::select_datagrams(std::span<const ByteView> datagrams,
                                                        const BatchContext& context) {
  SEAWALL_ASSERT(datagrams.size() <= kBatchSizeMax);
  if (context.overload_level == OverloadLevel::kNone || context.rules == nullptr || context.local_bypass ||
      !context.observer_mode || !should_examine_batch(datagrams.size())) {
    return datagrams;
  }
  begin_batch(context);
  datagram_count_ = datagrams.size();
  kept_bits_ = {};
  is_sessions_only(context) ? read_keys<false>(datagrams) : read_keys<true>(datagrams);
  parse_other_datagrams(datagrams.data());
  state_.table.observe_hashed({keys_.data(), datagram_count_}, *context.observer_mode, lookup_results_);
  if (is_sessions_only(context)) {
    select_by_address();
  } else {
    select_by_service(context);
    if (context.overload_level < OverloadLevel::kQuietServicesOnly) select_by_flow(context);
  }
  if (has_few_misses_) return datagrams;
  if (has_portless_packets_) select_portless_packets(context);
  return collect_kept_datagrams(datagrams);
}

void LoadShedder::record_allowed_packets(const Filter& filter, std::span<const Verdict> verdicts,
                                         const BatchContext& context) {
  const uint64_t allowed_count = verdict_counters_.get_packet_count({Reason::kAllowRule});
  if (std::exchange(allowed_count_, allowed_count) == allowed_count) return;
  batch_time_ = context.now;
  miss_counters_.begin_batch(context.now - uncounted_duration_);
  for (size_t index = 0; index < verdicts.size(); ++index) {
    if (verdicts[index].reason != Reason::kAllowRule) continue;
    const Packet& packet = filter.get_packet(index);
    const rules::ServerRef server = context.rules->find_server(packet.destination);
    size_t counter_index = MissCounters::kPortlessIndex;
    if (packet.has_ports()) {
      const SlotState key{SlotState::pack_key(make_inbound_key(packet))};
      counter_index =
          get_counter_index(server.policy->find_service(Transport{packet.protocol}, packet.destination_port),
                            hash_target(packet.destination, key, packet.tcp_flags));
    }
    miss_counters_.mark_allowed(miss_counters_.locate_record(server.index), counter_index);
  }
}

void LoadShedder::begin_batch(const BatchContext& context) {
  const SheddingLimits limits = get_limits(context.overload_level);
  // The lower levels classify more of the misses, so they need more of them to save time.
  miss_period_max_ = context.overload_level < OverloadLevel::kCritical ? 2 : 8;
  quiet_selector_.adapt_to_rate(limits.quiet_rate, context.now);
  flood_selector_.adapt_to_rate(limits.flood_rate, context.now);
  allowed_selector_.adapt_to_rate(limits.admitted_flow_rate, context.now);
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

bool LoadShedder::should_examine_batch(size_t packet_count) {
  if (remaining_skip_count_ == 0) return true;
  remaining_skip_count_ -= std::min(remaining_skip_count_, packet_count);
  return false;
}

void LoadShedder::record_miss_ratio(size_t miss_count) {
  constexpr size_t kWindowSize = 16384;
  examined_count_ += datagram_count_;
  examined_miss_count_ += miss_count;
  if (examined_count_ < kWindowSize) return;
  has_few_misses_ = examined_miss_count_ < examined_count_ / miss_period_max_;
  if (has_few_misses_) remaining_skip_count_ = 4 * kWindowSize;
  examined_count_ = examined_miss_count_ = 0;
}

[[gnu::always_inline]] inline uint64_t LoadShedder::hash_target(const Address& destination, SlotState key,
                                                                uint8_t tcp_flags) const {
  const uint64_t is_tcp = key.has(SlotState::kTcp) ? 1 : 0;
  const uint64_t is_reflected =
      to_opaque_count(rules::is_reflector_port(static_cast<uint16_t>(key.bits >> 16))) & ~is_tcp;
  const uint64_t flags = ((tcp_flags & (kTcpSyn | kTcpAck)) == kTcpSyn ? kSynFlag : 0) + is_reflected * kReflectedFlag;
  // Reflected packets have one target, whatever their destination port.
  const uint64_t service = key.bits & (SlotState::kTcp | UINT16_MAX) & (is_reflected - 1);
  return (flooded_targets_.hash_target(destination, 8 * service + 4 + flags) & ~(kSynFlag | kReflectedFlag)) + flags;
}

template <bool NeedsTargets>
[[gnu::noinline]] void LoadShedder::read_keys(std::span<const ByteView> datagrams) {
  const KeyedHash hash = state_.table.get_key_hash();  // A copy, which the stores below cannot alias.
  parsed_count_ = 0;
  for (size_t index = 0; index < datagrams.size(); ++index) {
    const PlainIpv4View packet(datagrams[index]);
    const auto store_key = [&](uint64_t transport_bit, uint8_t tcp_flags) __attribute__((always_inline)) {
      const PackedEntry key{{packet.get_ports() | transport_bit}, {packet.get_addresses()}};
      ip_lengths_[index] = packet.get_ip_length();
      keys_[index].hash = key.hash_key(hash);
      keys_[index].key_bits = key.state.bits;
      keys_[index].address_word = key.addresses[0];
      keys_[index].low_port_cell = LowPortIndex::get_cell(key);
      if constexpr (NeedsTargets) {
        target_hashes_[index] = hash_target(key.get_server(), key.state, tcp_flags);
      } else {
        address_indexes_[index] = AddressMissCounters::get_index(key.get_server());
      }
    };
    if (const bool is_plain = packet.is_plain(); is_plain && packet.is_udp()) {
      store_key(0, 0);
    } else if (is_plain && packet.is_tcp()) {
      store_key(SlotState::kTcp, packet.get_tcp_flags());
    } else {
      parsed_indexes_[parsed_count_++] = index;
    }
  }
}

[[gnu::noinline]] void LoadShedder::parse_other_datagrams(const ByteView* datagrams) {
  const KeyedHash& hash = state_.table.get_key_hash();
  has_portless_packets_ = false;
  for (const uint16_t index : Indexes(parsed_indexes_.data(), std::exchange(parsed_count_, 0))) {
    Packet& packet = packets_[index];
    const auto store_key = [&](const Packet& parsed) __attribute__((always_inline)) {
      ip_lengths_[index] = parsed.ip_length;
      keys_[index].assign_key(hash, make_inbound_key(parsed), packet.source, packet.destination);
      target_hashes_[index] = hash_target(parsed.destination, {keys_[index].key_bits}, parsed.tcp_flags);
      address_indexes_[index] = AddressMissCounters::get_index(parsed.destination);
    };
    // A local packet stays in registers.
    Packet parsed;  // NOLINT(*-member-init): the parser sets every member
    if (parse_plain_datagram<false>(datagrams[index], parsed, Truncation::kRefuse)) [[likely]] {
      packet.source = parsed.source;
      packet.destination = parsed.destination;
      store_key(parsed);
      continue;
    }
    keys_[index] = {};
    target_hashes_[index] = 0;
    address_indexes_[index] = 0;
    if (parse_datagram(datagrams[index], packet) != ParseResult::kOk) {
      keep_packet(index);
      continue;
    }
    parsed_indexes_[parsed_count_++] = index;
    ip_lengths_[index] = packet.ip_length;
    has_portless_packets_ = has_portless_packets_ || !packet.has_ports();
    if (packet.has_ports()) store_key(packet);
  }
}

[[gnu::noinline]] void LoadShedder::select_by_service(const BatchContext& context) {
#pragma GCC unroll 4
  for (const uint64_t hash : std::span(target_hashes_.data(), datagram_count_)) flooded_targets_.prefetch(hash);
  // The kinds of packets alternate unpredictably, so they are separated without a branch.
  PerPacket<bool> is_cached;
  for (size_t index = 0, count = datagram_count_; index < count; ++index) {
    is_cached[index] = flooded_targets_.contains(target_hashes_[index]);
  }
  PerPacket<uint16_t> others;
  size_t other_count = 0;
  const size_t sampled_remainder = reduce_to_range(random_state_, kMissPeriod);
  for (size_t index = 0, count = datagram_count_; index < count; ++index) {
    others[other_count] = unselected_[index - other_count] = index;
    other_count += to_opaque_count(!is_cached[index]) | to_opaque_count(static_cast<bool>(lookup_results_[index])) |
                   to_opaque_count(index % kMissPeriod == sampled_remainder);
  }
  unselected_count_ = datagram_count_ - other_count;
  PerPacket<uint16_t> hits;
  size_t hit_count = 0;
  for (size_t position = 0; position < other_count; ++position) {
    const uint16_t index = hits[hit_count] = others[position - hit_count] = others[position];
    hit_count += to_opaque_count(static_cast<bool>(lookup_results_[index]));
  }
  record_miss_ratio(datagram_count_ - hit_count);
  for (const uint16_t index : Indexes(hits.data(), hit_count)) keep_packet(index);
  other_count -= hit_count;
  for (size_t position = (random_state_ >> 40) % kHitPeriod; position < hit_count; position += kHitPeriod) {
    others[other_count++] = hits[position];
  }
  for (const ServiceCounter& counter : find_counters({others.data(), other_count}, *context.rules)) {
    if (lookup_results_[counter.packet_index]) {
      credit_hit(counter);
    } else if (select_miss(counter, is_cached[counter.packet_index] ? kMissPeriod : 1)) {
      keep_packet(counter.packet_index);
    } else {
      unselected_[unselected_count_++] = counter.packet_index;
    }
  }
}

[[gnu::noinline]] void LoadShedder::select_by_address() {
  // The kinds of packets alternate unpredictably, so they are separated without a branch.
  PerPacket<uint16_t> hits;
  PerPacket<uint16_t> candidates;
  size_t hit_count = 0;
  size_t candidate_count = 0;
  for (size_t index = 0, count = datagram_count_; index < count; ++index) {
    const size_t is_hit = to_opaque_count(static_cast<bool>(lookup_results_[index]));
    hits[hit_count] = candidates[candidate_count] = index;
    hit_count += is_hit;
    candidate_count += to_opaque_count(!address_counters_.is_flooded(address_indexes_[index])) & ~is_hit;
  }
  record_miss_ratio(datagram_count_ - hit_count);
  for (const uint16_t index : Indexes(hits.data(), hit_count)) keep_packet(index);
  for (const uint16_t index : Indexes(candidates.data(), candidate_count)) {
    if (keys_[index].hash == 0) continue;
    const uint32_t count = address_counters_.add_miss(address_indexes_[index]);
    if (count <= AddressMissCounters::kQuietCountMax && quiet_address_selector_.select_packet(count))
      keep_packet(index);
  }
}

void LoadShedder::credit_hit(const ServiceCounter& counter) {
  miss_counters_.cancel_misses(*counter.record, counter.index, kCancelledMissCount);
  if (SlotState{keys_[counter.packet_index].key_bits}.has(SlotState::kTcp) &&
      (target_hashes_[counter.packet_index] & kSynFlag) == 0) {
    miss_counters_.cancel_misses(*counter.record, counter.index + 1, kCancelledMissCount);
  }
}

inline Address LoadShedder::get_destination(size_t index) const {
  const HashedKey& key = keys_[index];
  return key.is_ipv6() ? *key.server : Address::from_ipv4(static_cast<uint32_t>(key.address_word));
}

[[gnu::flatten, gnu::noinline]] std::span<const LoadShedder::ServiceCounter> LoadShedder::find_counters(
    Indexes indexes, const rules::RuleSet& rules) {
  PerPacket<const rules::CompiledPrefix*> prefixes;
  size_t count = 0;
  // A flood usually aims at one prefix, so few packets need a look-up of their own.
  rules::Ipv4Range range;
  const rules::CompiledPrefix* prefix = nullptr;
  for (const uint16_t index : indexes) {
    if (keys_[index].hash == 0) continue;
    const Address destination = get_destination(index);
    if (!range.contains(destination)) {
      prefix = rules.find_prefix(destination);
      range = rules.find_ipv4_range(destination);
    }
    if (!is_enforced(prefix)) [[unlikely]] {
      keep_packet(index);
      continue;
    }
    rules.prefetch_server(*prefix, destination);
    prefixes[index] = prefix;
    service_counters_[count++].packet_index = index;
  }
  const std::span counters(service_counters_.data(), count);
  for (ServiceCounter& counter : counters) {
    const uint64_t flags = target_hashes_[counter.packet_index];
    const SlotState key{keys_[counter.packet_index].key_bits};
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
    const uint64_t port_key = static_cast<uint16_t>(keys_[counter.packet_index].key_bits) % 251 << 4 | counter.index;
    const uint64_t port_hash = state_.flow_hash(reinterpret_cast<uintptr_t>(counter.record), port_key);
    count = std::min(count, miss_counters_.add_misses(port_hash, sample_period));
  }
  if (count <= kQuietCountMax) return quiet_selector_.select_packet(count);
  FairSelector& selector =
      MissCounters::is_allowed(*counter.record, counter.index) ? allowed_selector_ : flood_selector_;
  if (counter.index != MissCounters::kPortlessIndex && selector.selects_less_than_one_in(kMissPeriod, count)) {
    flooded_targets_.insert_target(target_hashes_[counter.packet_index]);
    address_counters_.mark_flooded(AddressMissCounters::get_index(get_destination(counter.packet_index)));
  } else if (sample_period != 1) {
    flooded_targets_.erase_target(target_hashes_[counter.packet_index]);
  }
  return selector.select_packet(count, sample_period);
}

[[gnu::noinline]] void LoadShedder::select_portless_packets(const BatchContext& context) {
  for (const uint16_t index : Indexes(parsed_indexes_.data(), parsed_count_)) {
    const Packet& packet = packets_[index];
    if (packet.has_ports()) continue;
    const rules::CompiledPrefix* prefix = context.rules->find_prefix(packet.destination);
    const auto may_have_session = [&] {
      return packet.fragment == Fragment::kLater &&
             state_.address_index.find(packet.source, packet.destination) != PairLevel::kNone;
    };
    const auto find_counter = [&] {
      const uint32_t server_index = context.rules->find_server(*prefix, packet.destination).index;
      return ServiceCounter{&miss_counters_.locate_record(server_index), index, MissCounters::kPortlessIndex};
    };
    if (!is_enforced(prefix) || may_have_session() || select_miss(find_counter(), 1)) keep_packet(index);
  }
}

[[gnu::flatten, gnu::noinline]] void LoadShedder::select_by_flow(const BatchContext& context) {
  // Copies, which the stores below cannot alias.
  const FlowCache::Time time = FlowCache::to_time(context.now);
  const EntryPrefilter hint_prefilter = state_.hint_prefilter;
  const std::span lines(state_.sketch_lines.data(), state_.sketch_lines.size());
  const EntryPrefilter entry_prefilter(lines);
  const AttemptSketch sketch(lines);

  PerPacket<uint16_t> reflected_storage;
  size_t reflected_count = 0;
  for (size_t number = 0, count = unselected_count_; number < count; ++number) {
    const uint16_t index = reflected_storage[reflected_count] = unselected_[number - reflected_count] =
        unselected_[number];
    reflected_count += target_hashes_[index] / kReflectedFlag % 2;
  }
  const Indexes reflected(reflected_storage.data(), reflected_count);
  const Indexes attempts(unselected_.data(), unselected_count_ - reflected_count);
  for (const uint16_t index : reflected) hint_prefilter.prefetch(keys_[index].hash);
#pragma GCC unroll 4
  for (const uint16_t index : attempts) sketch.prefetch(keys_[index].hash);

  PerPacket<uint16_t> candidate_storage;
  uint16_t* candidate_end = candidate_storage.data();
  for (const uint16_t index : reflected) {
    *candidate_end = index;
    candidate_end += to_opaque_count(hint_prefilter.may_contain(keys_[index].hash, time));
  }
  // The flow's own count keeps a few heavy flows from taking the share of their target.
  const auto select_flow = [this](FairSelector& selector, size_t index) {
    const uint32_t target_count = miss_counters_.add_misses(target_hashes_[index]);
    return selector.select_packet(target_count * miss_counters_.add_misses(keys_[index].hash));
  };
  const bool has_answers = !state_.unused_answers.is_empty(time);
  const auto has_unused_answer = [&](size_t index) {
    if (!has_answers || (target_hashes_[index] & kSynFlag) == 0) return false;
    const PackedEntry key = keys_[index].to_packed_entry();
    return state_.unused_answers.find_value(state_.address_index.hash_pair(key.get_remote(), key.get_server()), time) >
           0U;
  };
  for (const uint16_t index : attempts) {
    const uint64_t hash = keys_[index].hash;
    *candidate_end = index;
    candidate_end += to_opaque_count(entry_prefilter.may_contain(hash, time));
    if ((sketch.record_attempt(hash) || has_unused_answer(index)) && select_flow(retry_selector_, index)) [[unlikely]] {
      keep_packet(index);
    }
  }

  const Indexes candidates(candidate_storage.data(), candidate_end);
  for (const uint16_t index : candidates) state_.flow_cache.locate_flow(keys_[index].hash).prefetch();
  for (const uint16_t index : candidates) {
    const FlowCache::Flow flow = state_.flow_cache.locate_flow(keys_[index].hash);
    if (!flow.may_have_entry()) {
      // The prefilter also holds the flows that have answered a challenge, which the sketch may forget.
      if (!flow.try_record_first_attempt(time) && select_flow(retry_selector_, index)) keep_packet(index);
      continue;
    }
    // A flood can consist of admitted flows, so only those at a player's rate have no bound, and in a growing backlog
    // only handshakes and hinted flows.
    const bool is_exempt = (context.overload_level == OverloadLevel::kModerate || flow.has_urgent_entry()) &&
                           !state_.rate_meter.is_metered(keys_[index].hash);
    if (is_exempt || select_flow(admitted_flow_selector_, index)) keep_packet(index);
  }
}

[[gnu::noinline]] std::span<const ByteView> LoadShedder::collect_kept_datagrams(std::span<const ByteView> datagrams) {
  std::memcpy(verdicts_.data(), kOverloadVerdicts.data(), datagrams.size() * sizeof(Verdict));
  uint32_t shed_byte_count = std::reduce(ip_lengths_.begin(), ip_lengths_.begin() + datagrams.size());
  size_t kept_count = 0;
  for (size_t word_index = 0; word_index < kept_bits_.size(); ++word_index) {
    for (uint64_t word = kept_bits_[word_index]; word != 0; word &= word - 1) {
      const size_t index = 64 * word_index + std::countr_zero(word);
      kept_datagrams_[kept_count++] = datagrams[index];
      verdicts_[index] = {};
      shed_byte_count -= ip_lengths_[index];
    }
  }
  verdict_counters_.add({Reason::kOverload}, datagrams.size() - kept_count, shed_byte_count);
  return {kept_datagrams_.data(), kept_count};
}

}  // namespace seawall::filter
