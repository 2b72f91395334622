#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <numeric>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "packet/packet.h"
#include "rules/lookup/prefix_map.h"
#include "rules/model/spec.h"

namespace seawall::rules {

/// What Matcher::screen_packets found for one packet. Zero means that no rule matches.
struct Screening {
  uint64_t bits;
};

/// Finds the rules that a packet matches, at a cost that hardly depends on the number of rules or prefixes.
///
/// Each field of the packet selects a row: the bit set of the rules whose condition on that field it meets. The
/// intersection of the rows leaves only the rest of the payload to compare. With over 64 rules, a row starts with a
/// summary that has one bit per non-zero word, and similar rules share words, so that most words are never read.
class Matcher {
 public:
  static constexpr size_t kCapacity = size_t{64} * 64;  ///< The summary of a row is one word.
  /// An address dimension can hold at least this many distinct rows.
  static constexpr size_t kAddressRowCountMin = 500'000;

  Matcher() = default;
  /// Compiles the rules of `spec` that have the given ascending indexes. `spec` must outlive the matcher.
  Matcher(const Spec& spec, std::vector<uint32_t> rule_indexes);
  /// Returns a copy for `spec`, whose rules and lists must equal those that this matcher was compiled from.
  Matcher copy_for_spec(const Spec& spec) const;

  bool is_empty() const { return rule_indexes_.empty(); }

  /// No rule with a condition on an address matches a packet whose address is not in these.
  const PrefixMap& get_sources() const { return source_.rows_by_address; }
  const PrefixMap& get_destinations() const { return destination_.rows_by_address; }

  /// The first step of visit_matches for a whole batch. One field at a time, it needs a few instructions per packet,
  /// and the cache misses of different packets overlap.
  void screen_packets(std::span<const Packet* const> packets, Screening* screenings) const;

  /// Calls `visit(rule_index)` for each matching rule in order until it returns true. Returns whether it did.
  template <typename Visit>
  bool visit_matches(const Packet& packet, Visit&& visit) const {
    Screening screening{};
    screen_packets(std::array{&packet}, &screening);
    return visit_matches(packet, screening, visit);
  }
  template <typename Visit>
  bool visit_matches(const Packet& packet, Screening screening, Visit&& visit) const {
    if (screening.bits == 0) return false;
    if (row_size_ == 1) {
      return visit_bits(screening.bits, [&](size_t position) {
        return meets_payload(position, packet) && visit(rule_indexes_[position]);
      });
    }
    // Positions are not in rule order, so the matches are sorted through a second bit set. Only the words that its
    // summary names are initialized.
    Rows rows;
    size_t row_count = 0;
    visit_value_dimensions([&](auto select_row) { rows[row_count++] = select_row(packet); });
    append_address_rows(packet, rows, row_count);
    uint64_t match_summary = 0;
    std::array<uint64_t, 64> match_words;
    visit_bits(intersect_rows({rows.data(), row_count}, 0), [&](size_t word_index) {
      return visit_bits(intersect_rows({rows.data(), row_count}, 1 + word_index), [&](size_t bit_index) {
        const size_t position = word_index * 64 + bit_index;
        if (!meets_payload(position, packet)) return false;
        const uint32_t rank = ranks_[position];
        const uint64_t summary_bit = uint64_t{1} << rank / 64;
        if ((match_summary & summary_bit) == 0) match_words[rank / 64] = 0;
        match_summary |= summary_bit;
        match_words[rank / 64] |= uint64_t{1} << rank % 64;
        return false;
      });
    });
    return visit_bits(match_summary, [&](size_t word_index) {
      return visit_bits(match_words[word_index],
                        [&](size_t bit_index) { return visit(ascending_indexes_[word_index * 64 + bit_index]); });
    });
  }

  /// Like visit_matches, but in any order, and only by the conditions on addresses and ports.
  template <typename Visit>
  bool visit_endpoint_matches(const Packet& packet, Visit&& visit) const {
    Rows rows;
    size_t row_count = 0;
    for (const auto& [dimension, port] :
         {std::pair{&source_port_, packet.source_port}, std::pair{&destination_port_, packet.destination_port}}) {
      if (!dimension->words.empty()) rows[row_count++] = &dimension->words[dimension->rows_by_value[port] * row_size_];
    }
    append_address_rows(packet, rows, row_count);
    for (size_t first = 0; first < rule_indexes_.size(); first += 64) {
      const uint64_t word = intersect_rows({rows.data(), row_count}, row_size_ == 1 ? 0 : 1 + first / 64);
      const auto visit_rule = [&](size_t bit_index) {
        return first + bit_index < rule_indexes_.size() && visit(rule_indexes_[first + bit_index]);
      };
      if (visit_bits(word, visit_rule)) return true;
    }
    return false;
  }

  /// Returns whether the rule at `rule_index` is the first match of every packet with `screening`, which is not 0.
  bool is_certain_first_match(Screening screening, uint32_t rule_index) const {
    const int position = std::countr_zero(screening.bits);
    return row_size_ == 1 && rule_indexes_[position] == rule_index && payload_matches_[position] == nullptr;
  }

  /// The value of a payload byte that the packet does not have.
  static constexpr uint32_t kNoByte = 256;
  /// A kind is a protocol number, or for TCP kTcpKindBase plus the flags, plus kKindStride per Fragment value.
  static constexpr uint32_t kTcpKindBase = 256;
  static constexpr uint32_t kKindStride = 512;
  static constexpr size_t kPayloadDimensionCount = 2;

  /// The rows of a small integer field. Empty if no rule has a condition on it.
  struct ValueDimension {
    std::vector<uint16_t> rows_by_value;
    std::vector<uint64_t> words;
  };
  struct AddressDimension {
    PrefixMap rows_by_address;
    std::vector<uint64_t> words;
  };

 private:
  static constexpr std::array<uint16_t, 256> kKindsByProtocol = [] {
    std::array<uint16_t, 256> kinds{};
    std::iota(kinds.begin(), kinds.end(), 0);
    kinds[kProtocolTcp] = kTcpKindBase;
    return kinds;
  }();

  using Rows = std::array<const uint64_t*, 7 + kPayloadDimensionCount>;

  /// Calls `visit(bit_index)` for each set bit from the lowest until it returns true. Returns whether it did.
  template <typename Visit>
  [[gnu::always_inline]] static bool visit_bits(uint64_t word, Visit&& visit) {
    for (; word != 0; word &= word - 1) {
      if (visit(std::countr_zero(word))) return true;
    }
    return false;
  }

  static uint64_t intersect_rows(std::span<const uint64_t* const> rows, size_t word_index) {
    uint64_t word = UINT64_MAX;
    for (const uint64_t* row : rows) word &= row[word_index];
    return word;
  }

  std::array<std::pair<const AddressDimension*, Address Packet::*>, 2> get_address_dimensions() const {
    return {{{&destination_, &Packet::destination}, {&source_, &Packet::source}}};
  }
  void append_address_rows(const Packet& packet, Rows& rows, size_t& row_count) const {
    for (const auto& [dimension, field] : get_address_dimensions()) {
      if (dimension->words.empty()) continue;
      rows[row_count++] = &dimension->words[dimension->rows_by_address.find(packet.*field) * row_size_];
    }
  }
  void screen_addresses(const AddressDimension& dimension, Address Packet::* field,
                        std::span<const Packet* const> packets, Screening* screenings) const;

  /// Calls `visit(select_row)` for each value dimension in use, where `select_row(packet)` returns the packet's row. No
  /// branch depends on the packet's protocol or length, which a flood would make unpredictable.
  template <typename Visit>
  [[gnu::always_inline]] void visit_value_dimensions(Visit&& visit) const {
    const auto visit_values = [&](const ValueDimension& dimension, auto get_value) {
      if (dimension.words.empty()) return;
      visit([words = dimension.words.data(), rows = dimension.rows_by_value.data(), row_size = row_size_,
             get_value](const Packet& packet) { return words + rows[get_value(packet)] * row_size; });
    };
    visit_values(kind_, [](const Packet& packet) {
      return size_t{kKindsByProtocol[packet.protocol]} + packet.tcp_flags +
             static_cast<size_t>(packet.fragment) * kKindStride;
    });
    visit_values(source_port_, [](const Packet& packet) { return packet.source_port; });
    visit_values(destination_port_, [](const Packet& packet) { return packet.destination_port; });
    visit_values(length_, [](const Packet& packet) { return std::min<uint32_t>(packet.ip_length, UINT16_MAX); });
    visit_values(ttl_, [](const Packet& packet) { return packet.ttl; });
    for (size_t index = 0; index < kPayloadDimensionCount; ++index) {
      visit_values(payload_bytes_[index], [offset = payload_offsets_[index]](const Packet& packet) {
        static constexpr uint8_t kZero = 0;
        const bool has_byte = offset < packet.captured_payload_length;
        return *(has_byte ? packet.payload + offset : &kZero) + (has_byte ? 0 : kNoByte);
      });
    }
  }

  bool meets_payload(size_t position, const Packet& packet) const {
    if (payload_matches_[position] == nullptr) return true;
    const Match& match = *payload_matches_[position];
    const ByteView payload = packet.get_payload();
    if (payload.size() < match.payload_offset + match.payload.size()) return false;
    const uint8_t* byte = &payload[match.payload_offset];
    for (const MaskedByte expected : match.payload) {
      if ((*byte++ & expected.mask) != expected.value) return false;
    }
    return true;
  }

  std::vector<uint32_t> rule_indexes_;         ///< By bit position.
  std::vector<const Match*> payload_matches_;  ///< By bit position; null for a rule without a payload condition.
  std::vector<uint32_t> ascending_indexes_;
  std::vector<uint16_t> ranks_;  ///< By bit position, the rule's index in `ascending_indexes_`.
  size_t row_size_ = 0;
  /// The offsets that best tell the payload conditions apart; SIZE_MAX if unused.
  std::array<size_t, kPayloadDimensionCount> payload_offsets_{SIZE_MAX, SIZE_MAX};
  ValueDimension kind_;  ///< Never empty.
  AddressDimension source_;
  AddressDimension destination_;
  ValueDimension source_port_;
  ValueDimension destination_port_;
  ValueDimension length_;
  ValueDimension ttl_;
  std::array<ValueDimension, kPayloadDimensionCount> payload_bytes_;
};

/// Returns whether `rule` accepts the protocol, the TCP flags and the Fragment value of `kind`; see
/// Matcher::kTcpKindBase.
bool matches_kind(const Rule& rule, uint32_t kind);
/// Returns the condition of `match` on the payload's byte at `offset`.
std::optional<MaskedByte> find_expected_byte(const Match& match, size_t offset);

}  // namespace seawall::rules
