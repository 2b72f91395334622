#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <utility>

#include "filter/counters.h"
#include "filter/limits/token_bucket.h"
#include "filter/overload/address_miss_counters.h"
#include "filter/overload/allowed_packet_selector.h"
#include "filter/overload/fair_selector.h"
#include "filter/overload/flooded_target_cache.h"
#include "filter/overload/miss_counters.h"
#include "filter/packet_batch.h"
#include "filter/shared_state.h"

namespace seawall::filter {

/// The stage of an overloaded worker's Filter before the rules. It drops most packets without a session at flooded
/// services, from their addresses and ports alone, and records them as attempts, so that a client's retry is
/// classified.
///
/// It never forwards: the later stages classify whatever it keeps. See journal/shedding.md.
class LoadShedder {
 public:
  LoadShedder(SharedState& state, PacketBatch& batch, RuleCounters& rule_counters)
      : state_(state), batch_(batch), rule_counters_(rule_counters) {}

  /// Removes packets from the batch's misses, with Reason::kOverload or the denial of a rule. `context` has rules and
  /// an overload level.
  void shed_misses(const BatchContext& context);

 private:
  using Indexes = std::span<const uint16_t>;

  /// The counter of a packet's service.
  struct ServiceCounter {
    MissCounters::Record* record;
    uint16_t packet_index;
    uint8_t index;  ///< In the record.
    bool is_shared;
  };

  // The stages, in order.
  void begin_batch(const BatchContext& context);
  /// Keeps the packets of quiet services, and a sample of the others. The rest are unselected_.
  void select_by_service(const BatchContext& context);
  /// For OverloadLevel::kOverflowing: removes the misses at addresses with any kind of flood.
  void skip_flooded_addresses();
  /// For the last two levels: keeps the packets of quiet addresses. Returns the cost of that for selection_budget_.
  BucketTime select_by_address();
  void credit_address_hits();
  void credit_hit(const ServiceCounter& counter);
  /// Keeps the later fragments from addresses with a session, and removes them from `portless`.
  void select_session_fragments(IndexList& portless);
  /// Keeps the invalid datagrams, the packets of quiet addresses, and a sample of the others.
  void select_portless_packets(IndexList& indexes, const rules::RuleSet& rules);
  /// Keeps the unselected_ packets that belong to admitted flows or are retries, and records the other attempts.
  void select_by_flow(const BatchContext& context);
  void collect_kept_packets();

  uint64_t hash_target(uint32_t destination_digest, SlotState key, uint8_t tcp_flags) const;
  uint64_t store_target_hash(size_t index);
  uint32_t get_address_counter_index(size_t index) const;
  Address get_destination(size_t index) const { return batch_.get_addresses(index).second; }
  /// Sets `is_cached` for `indexes`, and moves all but a sample of those with a cached target to `skipped`.
  void skip_flooded_targets(IndexList& indexes, IndexList& skipped, PerPacket<bool>& is_cached) const;
  /// A packet whose address is not in enforce mode is kept, and gets no counter.
  std::span<const ServiceCounter> find_counters(const IndexList& indexes, const rules::RuleSet& rules);
  /// Counts a miss that stands for `sample_period` of them, and returns whether it is to be classified.
  bool select_miss(const ServiceCounter& counter, uint32_t sample_period);
  /// Returns whether enough of the recent packets had no session for shedding to save time.
  bool update_miss_ratio(OverloadLevel level);
  void keep_packet(size_t index) { kept_bits_[index / 64] |= uint64_t{1} << index % 64; }

  SharedState& state_;
  PacketBatch& batch_;
  RuleCounters& rule_counters_;
  AllowedPacketSelector allowed_selector_{state_, batch_};
  MissCounters miss_counters_;
  AddressMissCounters address_counters_;
  FloodedTargetCache flooded_targets_{state_.flow_hash(6)};
  FairSelector quiet_selector_{state_.flow_hash(2), MissCounters::kCountMax};
  FairSelector quiet_address_selector_{state_.flow_hash(9), AddressMissCounters::kCountMax};
  FairSelector flood_selector_{state_.flow_hash(3), MissCounters::kCountMax};
  FairSelector retry_selector_{state_.flow_hash(4), UINT32_MAX};
  FairSelector admitted_flow_selector_{state_.flow_hash(5), UINT32_MAX};
  TokenBucket selection_budget_{};  ///< Bounds select_by_address at OverloadLevel::kOverflowing.
  uint64_t random_state_ = state_.flow_hash(7);
  size_t examined_count_ = 0;
  size_t examined_miss_count_ = 0;
  bool has_few_misses_ = false;
  Instant batch_time_;
  Duration uncounted_duration_{};
  uint64_t rule_version_ = 0;

  IndexList unselected_;
  bool has_reflected_misses_ = false;
  PerPacket<ServiceCounter> service_counters_{};
  // By index in the batch.
  PerPacket<uint64_t> target_hashes_{};  ///< With kSynFlag and kReflectedFlag.
  std::array<uint64_t, kBatchSizeMax / 64> kept_bits_{};
};

}  // namespace seawall::filter
