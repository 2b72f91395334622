#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "filter/overload/fair_selector.h"
#include "filter/packet_batch.h"
#include "filter/shared_state.h"

namespace seawall::filter {

/// Returns RuleSet::find_source_allow_rule for the later fragment at `index`. Most of a flood costs one bitmap test.
std::optional<uint32_t> find_source_allow_rule(const PacketBatch& batch, size_t index, const rules::RuleSet& rules);

/// The first stage of the LoadShedder. It selects the misses that an allow rule matches, so that no other flood
/// causes them to be shed.
///
/// From OverloadLevel::kCritical on, a flood that the rule matches would cost sessions their packets. The selection is
/// then limited to kRate, with max-min fairness among rules and destinations.
class AllowedPacketSelector {
 public:
  static constexpr uint32_t kRate = 100'000;

  AllowedPacketSelector(const SharedState& state, PacketBatch& batch) : state_(state), batch_(batch) {}

  /// Removes the selected packets from the batch's misses, and returns them.
  IndexList select_packets(const BatchContext& context);

 private:
  static constexpr uint32_t kCountMax = UINT16_MAX;
  using Counts = std::array<uint16_t, 4096>;

  /// The address pair of a selected first fragment, whose later fragments have no ports to match.
  struct FragmentPair {
    uint64_t pair_hash = 0;
    uint64_t rule_key = 0;
  };

  void update_protocol_masks(const rules::RuleSet& rules);
  /// Sets `rule_bits_`, and returns the misses that neither their headers nor the bitmaps of addresses exclude.
  IndexList find_candidates(const rules::RuleSet& rules);
  /// Sets `rule_keys_` of the `candidates`. A later fragment matches only by its source.
  void match_candidates(const IndexList& candidates, const rules::RuleSet& rules);
  /// Returns the packet's element of `rule_keys_`, or for a later fragment that of a known first one.
  uint64_t find_rule_key(size_t index);
  void halve_counts(Instant now);
  bool select_fairly(size_t index, uint64_t rule_key);

  const SharedState& state_;
  PacketBatch& batch_;
  PerPacket<rules::RuleBits> rule_bits_{};  ///< The allow rules that each miss may match.
  PerPacket<uint64_t> rule_keys_{};         ///< A hash of the allow rule that each candidate matches, or 0.
  PerPacket<Packet> packets_{};
  /// For each protocol, a superset of the allow rules that accept it, under `rule_version_`.
  std::array<rules::RuleBits, 256> protocol_masks_{};
  std::optional<uint64_t> rule_version_;
  FairSelector selector_{state_.flow_hash(8), kCountMax};
  // Both halve twice per second.
  Counts rule_counts_{};
  Counts destination_counts_{};
  int64_t epoch_ = 0;
  std::array<FragmentPair, 1024> fragment_pairs_{};
};

}  // namespace seawall::filter
