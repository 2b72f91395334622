#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "filter/admission/flow_admission.h"
#include "filter/counters.h"
#include "filter/limits/session_cap.h"
#include "filter/shared_state.h"
#include "filter/verdict.h"
#include "session/hashed_key.h"

namespace seawall::filter {

/// One worker's decisions about inbound packets.
///
/// A batch goes through each stage as a whole (parse, session look-up, rules, admission), so that the cache misses of
/// different packets overlap and branches are predictable. Only fragments take a lock or allocate memory.
class Filter {
 public:
  static constexpr size_t kBatchSizeMax = SessionTable::kHashedKeyCountMax;

  explicit Filter(SharedState& state)
      : state_(state), admission_(state, limiter_), session_cap_(state), cap_countdown_(state.flow_hash(0)) {}

  /// Classifies and counts up to kBatchSizeMax VXLAN datagrams. Returns the verdicts of get_datagrams(), which are
  /// valid until the next batch.
  std::span<const Verdict> classify_batch(std::span<const ByteView> datagrams, const BatchContext& context);
  /// The same for a batch of fragments from FragmentBuffer::sweep_datagrams.
  std::span<const Verdict> classify_fragment_groups(std::span<FragmentGroup> groups, const BatchContext& context);

  /// Returns the last batch: without the fragments that entered the FragmentBuffer, and with those that left it.
  std::span<const ByteView> get_datagrams() const { return result_datagrams_; }
  /// Frees the fragments that have left the FragmentBuffer in any batch.
  void free_fragments() { released_frames_.clear(); }

  /// Returns the keyed hash of the flow of a datagram of the last batch, or 0 if it has no ports.
  uint64_t get_flow_hash(size_t index) const { return result_packets_[index]->flow_hash; }

  /// Returns a packet of the last batch. It is valid if its flow hash is not 0.
  const Packet& get_packet(size_t index) const { return *result_packets_[index]; }

  /// Returns the source and the destination of that packet.
  std::pair<Address, Address> get_addresses(size_t index) const {
    return {get_packet(index).source, get_packet(index).destination};
  }

  /// Returns the indexes of the last batch's datagrams that are to be challenged.
  std::span<const uint16_t> get_challenged_indexes() const { return {challenged_indexes_.data(), challenged_count_}; }

  /// Returns the last batch's admissions and challenge answers, for the filters to which routers may move those flows.
  std::span<const Hint> get_new_flows() const { return admission_.get_new_flows(); }

  /// Overwrites `datagram`, which has `index` in the last batch and is to be challenged, with the challenge. Returns
  /// the part to send.
  std::span<uint8_t> rewrite_as_challenge(size_t index, std::span<uint8_t> datagram);

  VerdictCounters& get_verdict_counters() { return verdict_counters_; }
  const VerdictCounters& get_verdict_counters() const { return verdict_counters_; }
  const RuleCounters& get_rule_counters() const { return rule_counters_; }

 private:
  template <typename T>
  using PerPacket = std::array<T, kBatchSizeMax>;

  /// A packet and what the stages have found out about it.
  struct PacketState : Packet {
    uint64_t flow_hash;
    const rules::CompiledPrefix* prefix;  ///< Of the destination; set for a miss that passes check_addresses.
    uint16_t index;                       ///< In the batch.
  };

  /// Replaces a batch that has fragments. The vectors are parallel.
  struct RebuiltBatch {
    std::vector<ByteView> datagrams;
    std::vector<Verdict> verdicts;
    std::vector<PacketState> packets;
    std::vector<const PacketState*> packet_pointers;

    void clear() {
      datagrams.clear();
      verdicts.clear();
      packets.clear();
      packet_pointers.clear();
    }
  };

  /// The lists hold plain packets, as the rule set takes them, but each is an element of packets_.
  static PacketState& get_state(const Packet& packet) {
    return const_cast<PacketState&>(static_cast<const PacketState&>(packet));
  }
  ProofLevel get_proof(const PacketState& hit) const { return lookup_results_[&hit - packets_.data()].proof; }
  void set_verdict(const Packet& packet, Verdict verdict) { verdicts_[get_state(packet).index] = verdict; }

  void begin_batch(const BatchContext& context);

  // The stages, in order. Each passes on the packets that it has not decided.
  void parse_datagrams(std::span<const ByteView> datagrams, const BatchContext& context);
  template <bool IsIpv4, uint8_t Protocol>
  void parse_group(std::span<const uint16_t> indexes, const ByteView* datagrams, const BatchContext& context);
  /// Returns whether the datagram has ports. If not, `packet` moves to the back of packets_, and has a verdict, is in
  /// misses_ or is a later fragment.
  bool parse_unusual_datagram(ByteView datagram, PacketState& packet, const BatchContext& context);
  void look_up_sessions(const BatchContext& context);
  void apply_block_rules(const rules::RuleSet& rules, PerPacket<const Packet*>& packets, size_t& count);
  void cap_sessions(const rules::RuleSet& rules);
  void check_addresses(const rules::RuleSet& rules);
  void apply_rules(const rules::RuleSet& rules, uint32_t filters_in_use, FlowCache::Time now);
  /// Continues with those of `packets` that a rule denies by their source, if they answer a server's own request.
  void exempt_expected_replies(std::span<const Packet* const> packets, const rules::RuleSet& rules,
                               uint32_t filters_in_use, FlowCache::Time now);
  void refuse_first_attempts(const RefusalCache& cache, Instant now);
  void admit_packets(const rules::RuleSet& rules);
  void count_verdicts(std::span<const Verdict> verdicts);

  // Fragments. The stages above classify a first one like any packet, and never see a later one.

  /// Passes the batch's fragments through the FragmentBuffer, and returns the verdicts of the rebuilt batch.
  std::span<const Verdict> hold_fragments(std::span<const ByteView> datagrams, const BatchContext& context);
  /// Applies what needs no first fragment.
  Verdict classify_later_fragment(const Packet& packet, const rules::RuleSet& rules);
  /// Returns whether the FragmentBuffer has taken the fragment, whose verdict is to forward it.
  bool try_hold_fragment(ByteView datagram, const PacketState& packet, const BatchContext& context);
  void append_packet(ByteView datagram, const PacketState& packet, Verdict verdict);
  void append_groups(std::span<FragmentGroup> groups, const BatchContext& context);
  /// Returns the verdict of the group's later fragments.
  Verdict decide_group(const FragmentGroup& group, const BatchContext& context);
  Verdict charge_group(const FragmentGroup& group, const BatchContext& context);
  std::span<const Verdict> finish_rebuilt_batch();

  /// Counts the rule's match. Returns whether it decides, and then sets `verdict`.
  bool apply_rule(const rules::RuleSet& rules, uint32_t rule_index, uint32_t filters_in_use, Verdict& verdict);

  SharedState& state_;
  Limiter limiter_;
  FlowAdmission admission_;
  SessionCap session_cap_;
  SampleCountdown cap_countdown_;

  // By index in the batch.
  PerPacket<const PacketState*> packets_by_index_{};
  PerPacket<Verdict> verdicts_{};
  std::bitset<kBatchSizeMax> are_fragments_;

  /// The keyed_count_ packets with ports are at the front, by group, and the unkeyed_count_ others at the back.
  PerPacket<PacketState> packets_{};
  PerPacket<HashedKey> keys_{};             ///< Parallel to packets_.
  PerPacket<SessionHit> lookup_results_{};  ///< Parallel to packets_.
  size_t keyed_count_ = 0;
  size_t unkeyed_count_ = 0;

  // Lists of packets.
  PerPacket<const Packet*> hits_{};
  PerPacket<const Packet*> misses_{};
  size_t hit_count_ = 0;
  size_t miss_count_ = 0;
  PerPacket<Candidate> candidates_{};
  PerPacket<uint16_t> challenged_indexes_{};
  size_t challenged_count_ = 0;

  // Those of the received batch, or of rebuilt_batch_.
  std::span<const ByteView> result_datagrams_;
  const PacketState* const* result_packets_ = nullptr;
  RebuiltBatch rebuilt_batch_;
  std::vector<FragmentGroup> fragment_groups_;
  std::vector<Bytes> released_frames_;

  VerdictCounters verdict_counters_;
  RuleCounters rule_counters_;
};

}  // namespace seawall::filter
