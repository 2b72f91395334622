#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <utility>

#include "filter/counters.h"
#include "filter/filter.h"
#include "filter/overload/address_miss_counters.h"
#include "filter/overload/fair_selector.h"
#include "filter/overload/flooded_target_cache.h"
#include "filter/overload/miss_counters.h"
#include "filter/shared_state.h"
#include "session/hashed_key.h"

namespace seawall::filter {

/// The stage before an overloaded worker's Filter. It drops most packets without a session at flooded services, from
/// their addresses and ports alone, and records them as attempts, so that a client's retry is classified.
///
/// It never forwards: the Filter validates and classifies whatever it keeps. See journal/shedding.md.
class LoadShedder {
 public:
  static constexpr size_t kBatchSizeMax = SessionTable::kHashedKeyCountMax;

  /// The shed packets are counted in `counters`.
  LoadShedder(SharedState& state, VerdictCounters& counters) : state_(state), verdict_counters_(counters) {}

  /// Takes up to kBatchSizeMax VXLAN datagrams, and returns those to classify, in order. They are valid until the next
  /// call.
  std::span<const ByteView> select_datagrams(std::span<const ByteView> datagrams, const BatchContext& context);

  /// Gives the services at which `verdicts` of `filter` show an allow rule a class of their own. Call it without an
  /// overload too.
  void record_allowed_packets(const Filter& filter, std::span<const Verdict> verdicts, const BatchContext& context);

  // These three are valid if the last call shed a datagram. An index refers to that call's `datagrams`.

  /// Returns Reason::kOverload for each shed datagram, and the default verdict for the others.
  std::span<const Verdict> get_verdicts() const { return {verdicts_.data(), datagram_count_}; }
  /// Returns the keyed hash of a shed datagram's flow, or 0 if it has no ports.
  uint64_t get_flow_hash(size_t index) const { return keys_[index].hash; }
  /// Returns the source and the destination of a shed datagram whose flow hash is not 0.
  std::pair<Address, Address> get_addresses(size_t index) const {
    const PackedEntry key = keys_[index].to_packed_entry();
    return {key.get_remote(), key.get_server()};
  }

 private:
  template <typename T>
  using PerPacket = std::array<T, kBatchSizeMax>;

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
  template <bool NeedsTargets>
  void read_keys(std::span<const ByteView> datagrams);
  void parse_other_datagrams(const ByteView* datagrams);
  /// Keeps the packets of sessions and of quiet services, and a sample of the others. The rest are unselected_.
  void select_by_service(const BatchContext& context);
  /// For the last level: keeps the packets of sessions and of quiet addresses.
  void select_by_address();
  void credit_hit(const ServiceCounter& counter);
  void select_portless_packets(const BatchContext& context);
  /// Keeps the unselected_ packets that belong to admitted flows or are retries, and records the other attempts.
  void select_by_flow(const BatchContext& context);
  std::span<const ByteView> collect_kept_datagrams(std::span<const ByteView> datagrams);

  uint64_t hash_target(const Address& destination, SlotState key, uint8_t tcp_flags) const;
  Address get_destination(size_t index) const;
  /// A packet whose address is not in enforce mode is kept, and gets no counter.
  std::span<const ServiceCounter> find_counters(Indexes indexes, const rules::RuleSet& rules);
  /// Counts a miss that stands for `sample_period` of them, and returns whether it is to be classified.
  bool select_miss(const ServiceCounter& counter, uint32_t sample_period);
  /// Returns whether shedding has lately been worth its cost, which sessions' packets pay too.
  bool should_examine_batch(size_t packet_count);
  void record_miss_ratio(size_t miss_count);
  void keep_packet(size_t index) { kept_bits_[index / 64] |= uint64_t{1} << index % 64; }

  SharedState& state_;
  VerdictCounters& verdict_counters_;
  MissCounters miss_counters_;
  AddressMissCounters address_counters_;
  FloodedTargetCache flooded_targets_{state_.flow_hash(6)};
  FairSelector quiet_selector_{state_.flow_hash(2), MissCounters::kCountMax};
  FairSelector quiet_address_selector_{state_.flow_hash(9), AddressMissCounters::kCountMax};
  FairSelector flood_selector_{state_.flow_hash(3), MissCounters::kCountMax};
  FairSelector allowed_selector_{state_.flow_hash(8), MissCounters::kCountMax};
  FairSelector retry_selector_{state_.flow_hash(4), UINT32_MAX};
  FairSelector admitted_flow_selector_{state_.flow_hash(5), UINT32_MAX};
  uint64_t random_state_ = state_.flow_hash(7);
  size_t examined_count_ = 0;
  size_t examined_miss_count_ = 0;
  size_t remaining_skip_count_ = 0;
  size_t miss_period_max_ = 1;  ///< Shedding needs one miss in this many packets.
  bool has_few_misses_ = false;
  Instant batch_time_;
  Duration uncounted_duration_{};
  uint64_t rule_version_ = 0;
  uint64_t allowed_count_ = 0;

  // Lists of indexes in the batch.
  PerPacket<uint16_t>
      parsed_indexes_{};  ///< After read_keys all but plain IPv4; then the valid ones that are not plain.
  PerPacket<uint16_t> unselected_{};
  size_t parsed_count_ = 0;
  size_t unselected_count_ = 0;
  bool has_portless_packets_ = false;
  PerPacket<ServiceCounter> service_counters_{};

  // By index in the batch.
  PerPacket<HashedKey> keys_{};            ///< Zero for a datagram without ports.
  PerPacket<uint64_t> target_hashes_{};    ///< With kSynFlag and kReflectedFlag.
  PerPacket<uint32_t> address_indexes_{};  ///< In address_counters_. Valid only at the last level.
  PerPacket<SessionHit> lookup_results_{};
  PerPacket<Packet> packets_{};  ///< For parsed_indexes_; of plain IPv6 only the addresses.
  PerPacket<uint32_t> ip_lengths_{};
  PerPacket<Verdict> verdicts_{};
  std::array<uint64_t, kBatchSizeMax / 64> kept_bits_{};
  size_t datagram_count_ = 0;

  PerPacket<ByteView> kept_datagrams_{};
};

}  // namespace seawall::filter
