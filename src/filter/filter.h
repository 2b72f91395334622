#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "filter/admission/flow_admission.h"
#include "filter/counters.h"
#include "filter/customer_screen.h"
#include "filter/limits/session_cap.h"
#include "filter/overload/load_shedder.h"
#include "filter/packet_batch.h"
#include "filter/screening.h"
#include "filter/shared_state.h"
#include "filter/verdict.h"

namespace seawall::filter {

/// One worker's decisions about inbound packets.
///
/// A batch goes through each stage as a whole, so that the cache misses of different packets overlap and branches are
/// predictable. The early stages work on the PacketBatch and decide nearly all packets of players and of floods. Only
/// the rest become a Packet, for the rules and for admission. Only fragments take a lock or allocate memory.
/// See journal/pipeline.md.
class Filter {
 public:
  static constexpr size_t kBatchSizeMax = filter::kBatchSizeMax;

  explicit Filter(SharedState& state)
      : state_(state), admission_(state, limiter_), session_cap_(state), cap_countdown_(state.flow_hash(0)) {}

  /// Allocates the counters for shedding. Until then BatchContext::overload_level has no effect.
  void enable_shedding() { shedder_ = std::make_unique<LoadShedder>(state_, batch_, rule_counters_); }

  /// Classifies and counts up to kBatchSizeMax VXLAN datagrams. Returns the verdicts of get_datagrams(), which are
  /// valid until the next batch.
  std::span<const Verdict> classify_batch(std::span<const ByteView> datagrams, const BatchContext& context);
  /// The same for a batch of fragments from FragmentBuffer::sweep_datagrams.
  std::span<const Verdict> classify_fragment_groups(std::span<FragmentGroup> groups, const BatchContext& context);
  /// Call it for a batch without datagrams, so that an idle worker follows the filter count like the busy ones.
  void handle_empty_batch(const BatchContext& context) {
    limiter_.begin_batch(context.now, context.filters_in_use, context.share_start);
  }

  /// Returns the last batch: without the fragments that entered the FragmentBuffer, and with those that left it.
  std::span<const ByteView> get_datagrams() const { return result_datagrams_; }
  /// Frees the fragments that have left the FragmentBuffer in any batch.
  void free_fragments() { released_frames_.clear(); }

  /// Returns the keyed hash of the flow of a datagram of the last batch, or 0 if it has no ports.
  uint64_t get_flow_hash(size_t index) const { return result_keys_[index].hash; }

  /// Parses a datagram of the last batch. The result is valid if its flow hash is not 0.
  Packet get_packet(size_t index) const;

  /// Returns the source and the destination of that packet.
  std::pair<Address, Address> get_addresses(size_t index) const {
    if (!has_fragments()) return batch_.get_addresses(index);
    const Packet packet = get_packet(index);
    return {packet.source, packet.destination};
  }

  /// Returns false if the last batch has no fragment.
  bool has_fragments() const { return result_keys_ != batch_.keys.data(); }
  bool is_fragment(size_t index) const { return result_headers_[index].fragment != Fragment::kNone; }

  /// Calls `visit(datagram)` for each first fragment of a session that the last classify_batch has accepted, even if
  /// the FragmentBuffer holds it.
  template <typename Visit>
  void visit_session_fragments(Visit&& visit) const {
    for (const size_t index : batch_.hits) {
      if (batch_.headers[index].fragment == Fragment::kFirst && batch_.verdicts[index].reason == Reason::kEstablished)
        visit(batch_.datagrams[index]);
    }
  }

  /// Return the indexes of the last batch's datagrams that are to be forwarded, and challenged, in order.
  std::span<const uint32_t> get_forwarded_indexes() const { return {forwarded_indexes_.data(), forwarded_count_}; }
  std::span<const uint32_t> get_challenged_indexes() const { return {challenged_indexes_.data(), challenged_count_}; }

  /// Returns the last batch's admissions and challenge answers, for the filters to which routers may move those flows.
  std::span<const Hint> get_new_flows() const { return admission_.get_new_flows(); }

  /// Overwrites `datagram`, which is to be challenged, with the challenge. Returns the part to send.
  std::span<uint8_t> rewrite_as_challenge(std::span<uint8_t> datagram);

  /// Call it between batches, also without traffic. See QueryResponder::renew_replies.
  void renew_query_replies(const BatchContext& context, absl::FunctionRef<void(const Endpoint&)> send_packets) {
    if (!get_query_responder().is_renewal_due(context.now) || context.local_bypass || context.rules == nullptr) return;
    begin_batch(context);
    get_query_responder().renew_replies(send_packets);
  }
  /// It has the replies and probes that the batches have generated.
  QueryResponder& get_query_responder() { return admission_.get_query_responder(); }
  const QueryResponder& get_query_responder() const { return admission_.get_query_responder(); }

  VerdictCounters& get_verdict_counters() { return verdict_counters_; }
  const VerdictCounters& get_verdict_counters() const { return verdict_counters_; }
  const RuleCounters& get_rule_counters() const { return rule_counters_; }

 private:
  /// A packet that the early stages have not decided, and what the later ones have found out about it.
  struct PacketState : Packet {
    const rules::CompiledPrefix* prefix;  ///< Of the destination; set for a miss that passes check_addresses.
    uint16_t index;                       ///< In the batch.
  };

  /// Replaces a batch that has fragments. The vectors are parallel.
  struct RebuiltBatch {
    std::vector<ByteView> datagrams;
    std::vector<Verdict> verdicts;
    std::vector<HashedKey> keys;        ///< Only with their hashes.
    std::vector<PacketHeader> headers;  ///< Only with their lengths and Fragment values.

    void append_range(const PacketBatch& batch, size_t first_index, size_t end_index);
    void clear() {
      datagrams.clear();
      verdicts.clear();
      keys.clear();
      headers.clear();
    }
  };

  /// The lists hold plain packets, as the rule set takes them, but each is an element of packets_.
  static PacketState& get_state(const Packet& packet) {
    return const_cast<PacketState&>(static_cast<const PacketState&>(packet));
  }
  void set_verdict(const Packet& packet, Verdict verdict) { batch_.verdicts[get_state(packet).index] = verdict; }

  void begin_batch(const BatchContext& context);

  // The stages, in order. Each passes on the packets that it has not decided.

  void block_sessions(const rules::RuleSet& rules);
  void cap_sessions(const rules::RuleSet& rules);
  /// Removes the invalid datagrams from the misses, with their verdict, and the later fragments, for hold_fragments.
  void remove_unmatchable_misses(const rules::RuleSet& rules);
  /// Applies check_addresses and all rules to `indexes`, and appends the undecided ones to `admissible`.
  void match_rules(const IndexList& indexes, const BatchContext& context, AdmissibleMisses& admissible);
  void admit_misses(const AdmissibleMisses& admissible, const rules::RuleSet& rules);
  /// Parses the batch's misses, gives them their verdicts without their mode, and clears the list.
  void admit_packets(const rules::RuleSet& rules);
  /// Counts the verdicts, and selects the datagrams to forward.
  void finish_batch(std::span<const Verdict> verdicts);

  // The parts of match_rules. They work on undecided_.

  void parse_datagrams(const IndexList& indexes);
  void check_addresses(const rules::RuleSet& rules);
  void apply_block_rules(const rules::RuleSet& rules);
  void apply_rules(const BatchContext& context);
  /// Continues with those of `packets` that a rule denies by their source, if they answer a server's own request.
  void exempt_expected_replies(std::span<const Packet* const> packets, const BatchContext& context);

  // Fragments. The stages above classify a first one like any packet, and never see a later one.

  /// Passes the batch's fragments through the FragmentBuffer, and returns the verdicts of the rebuilt batch.
  std::span<const Verdict> hold_fragments(const BatchContext& context);
  /// Applies what needs no first fragment.
  void classify_later_fragments(const rules::RuleSet& rules);
  /// Returns whether the FragmentBuffer has taken the fragment, whose verdict is to forward it. Appends the
  /// fragments that leave the buffer to fragment_groups_.
  bool try_hold_fragment(size_t index, const FragmentSummary& summary, const BatchContext& context);
  void append_packet(ByteView datagram, uint64_t flow_hash, const PacketHeader& header, Verdict verdict);
  void append_groups(std::span<FragmentGroup> groups, const BatchContext& context);
  /// Returns the verdict of the group's later fragments.
  Verdict decide_group(const FragmentGroup& group, const BatchContext& context);
  Verdict charge_group(const FragmentGroup& group, const BatchContext& context);
  std::span<const Verdict> finish_rebuilt_batch();

  /// Counts the rule's match. Returns whether it decides, and then sets `verdict`.
  bool apply_rule(const Packet& packet, uint32_t rule_index, const BatchContext& context, Verdict& verdict);

  SharedState& state_;
  Limiter limiter_;
  FlowAdmission admission_;
  SessionCap session_cap_;
  SampleCountdown cap_countdown_;

  std::unique_ptr<LoadShedder> shedder_;
  SessionCache session_cache_{state_.table};
  PacketBatch batch_;
  CustomerScreen customer_screen_{state_, batch_};

  PerPacket<PacketState> packets_{};
  PerPacket<const Packet*> undecided_{};
  size_t undecided_count_ = 0;
  PerPacket<Candidate> candidates_{};
  // These two only grow.
  std::vector<uint32_t> forwarded_indexes_;
  std::vector<uint32_t> challenged_indexes_;
  size_t forwarded_count_ = 0;
  size_t challenged_count_ = 0;

  // Those of batch_, or of rebuilt_batch_.
  std::span<const ByteView> result_datagrams_;
  const HashedKey* result_keys_ = batch_.keys.data();
  const PacketHeader* result_headers_ = nullptr;
  RebuiltBatch rebuilt_batch_;
  std::vector<FragmentGroup> fragment_groups_;
  std::vector<Bytes> released_frames_;

  VerdictCounters verdict_counters_;
  RuleCounters rule_counters_;
};

}  // namespace seawall::filter
