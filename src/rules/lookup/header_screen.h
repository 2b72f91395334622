#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "packet/packet.h"
#include "rules/model/spec.h"

namespace seawall::rules {

/// A set of rules that may match a packet. A bit stands for one rule or for a group of them, and lower bits are
/// evaluated first. Zero means that no rule matches.
using RuleBits = uint64_t;

/// Excludes rules by the header fields of a packet, in a few instructions and whatever the number of rules. It never
/// excludes a rule that matches. A packet that it cannot decide goes through the Matcher. See journal/pipeline.md.
class HeaderScreen {
 public:
  static constexpr size_t kBitCount = 64;
  /// No screening clears this bit, so it marks a packet that needs every check.
  static constexpr RuleBits kUnscreened = 1;

  /// The bits whose rules all have a condition on one address.
  struct AddressBits {
    RuleBits source = 0;
    RuleBits destination = 0;
  };

  /// A kind stands for the protocol, the TCP flags and the Fragment value. Those below kUdpKind are TCP flags.
  static constexpr uint16_t kUdpKind = 256;
  static constexpr uint16_t kPortlessKind = 257;
  static constexpr uint16_t kFirstFragmentKind = 512;  ///< Added to the kind of a packet with ports.
  /// The value of a payload byte that the packet does not have.
  static constexpr uint16_t kNoByte = 256;

  /// Has no rules.
  HeaderScreen() = default;
  explicit HeaderScreen(const Spec& spec);

  [[gnu::always_inline]] static uint16_t get_kind(const Packet& packet) {
    if (!packet.has_ports()) return kPortlessKind;
    return (packet.protocol == kProtocolTcp ? packet.tcp_flags : kUdpKind) +
           (packet.fragment == Fragment::kFirst ? kFirstFragmentKind : 0);
  }
  /// Returns the one byte of the payload that screen_content needs.
  [[gnu::always_inline]] uint16_t get_payload_byte(const Packet& packet) const { return payload_.get_byte(packet); }

  // A packet may match only the rules that all of these return.

  /// Returns only kUnscreened for fragments and for packets without ports.
  RuleBits screen_content(size_t kind, size_t payload_byte) const { return kinds_[kind] & payload_.bits[payload_byte]; }
  RuleBits screen_ports(uint32_t source_port, uint32_t destination_port) const {
    return source_ports_.get_bits(source_port) & destination_ports_.get_bits(destination_port);
  }
  /// Excludes only rules of get_rare_bits().
  RuleBits screen_rare_fields(const Packet& packet) const {
    return lengths_.get_bits(packet.ip_length) & ttls_.get_bits(packet.ttl) &
           second_payload_.bits[second_payload_.get_byte(packet)];
  }
  RuleBits get_rare_bits() const { return rare_bits_; }

  static RuleBits select_block_rules(RuleBits bits) { return bits & kBlockBits; }
  /// Returns the deny rules that match whenever the screening does not exclude them.
  RuleBits get_certain_denials() const { return certain_denials_; }
  /// The same for the rate_limit rules whose rate is per source.
  RuleBits get_certain_source_limits() const { return certain_source_limits_; }
  /// Returns the index of the rule at a bit that stands for a single rule.
  uint16_t get_rule_index(size_t position) const { return rule_indexes_[position]; }
  /// Returns the bits that stand for at least one allow rule.
  RuleBits get_allow_bits() const { return allow_bits_; }
  /// Returns the allow rules that match whenever the screening does not exclude them.
  RuleBits get_certain_allow_bits() const { return certain_allow_bits_; }

  AddressBits get_block_address_bits() const { return block_address_bits_; }
  AddressBits get_other_address_bits() const { return other_address_bits_; }

 private:
  // From the lowest: kUnscreened, groups of block rules, one bit for each of the first other rules, and groups of the
  // rest.
  static constexpr size_t kGroupCount = 12;
  static constexpr size_t kFirstSingleBit = 1 + kGroupCount;
  static constexpr size_t kSingleBitCount = kBitCount - kFirstSingleBit - kGroupCount;
  static constexpr RuleBits kBlockBits = (RuleBits{1} << kFirstSingleBit) - 1;

  using RulesByBit = std::array<std::vector<const Rule*>, kBitCount>;

  /// The bits for each value of a field. All values above the last range share an element, which keeps it in the cache.
  class RangeTable {
   public:
    RangeTable() = default;
    RangeTable(const RulesByBit& rules, std::vector<Range> Match::* field);

    /// Returns the bits that some value excludes.
    RuleBits get_conditional_bits() const;
    [[gnu::always_inline]] RuleBits get_bits(uint32_t value) const { return bits_[std::min(value, last_index_)]; }

   private:
    std::vector<RuleBits> bits_{kUnscreened};
    uint32_t last_index_ = 0;
  };

  /// The bits for each value of one byte of the payload.
  struct PayloadTable {
    PayloadTable() = default;
    /// Without a `byte_offset` it excludes no rule.
    PayloadTable(const RulesByBit& rules, std::optional<size_t> byte_offset);

    [[gnu::always_inline]] uint16_t get_byte(const Packet& packet) const {
      return offset < packet.captured_payload_length ? packet.payload[offset] : kNoByte;
    }

    size_t offset = SIZE_MAX;
    std::array<RuleBits, kNoByte + 1> bits{};
  };

  RulesByBit assign_bits(const Spec& spec);
  void add_bit(size_t position, const std::vector<const Rule*>& rules);

  RuleBits certain_denials_ = 0;
  RuleBits certain_source_limits_ = 0;
  RuleBits allow_bits_ = 0;
  RuleBits certain_allow_bits_ = 0;
  RuleBits rare_bits_ = 0;
  AddressBits block_address_bits_;
  AddressBits other_address_bits_;
  RangeTable source_ports_;
  RangeTable destination_ports_;
  RangeTable lengths_;
  RangeTable ttls_;
  std::array<uint16_t, kBitCount> rule_indexes_{};
  PayloadTable payload_;
  PayloadTable second_payload_;
  std::array<RuleBits, kFirstFragmentKind + kUdpKind + 1> kinds_{};
};

}  // namespace seawall::rules
