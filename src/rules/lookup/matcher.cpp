#include "rules/lookup/matcher.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bitset>
#include <cstring>
#include <functional>
#include <map>
#include <span>
#include <utility>

#include "base/error.h"

namespace seawall::rules {
namespace {

static_assert(kRuleCountMax <= Matcher::kCapacity);

constexpr size_t kDimensionBytesMax = size_t{256} << 20;
static_assert(Matcher::kAddressRowCountMin * (1 + Matcher::kCapacity / 64) * sizeof(uint64_t) <= kDimensionBytesMax);

using Matches = std::span<const Match* const>;

/// One bit per rule, without the summary.
using RuleWords = std::vector<uint64_t>;

RuleWords make_rule_words(Matches matches) { return RuleWords((matches.size() + 63) / 64); }
size_t get_row_size(Matches matches) { return matches.size() <= 64 ? 1 : 1 + make_rule_words(matches).size(); }
void flip_bit(RuleWords& bits, size_t position) { bits[position / 64] ^= uint64_t{1} << position % 64; }

/// Stores each distinct row of a dimension once.
class RowPool {
 public:
  explicit RowPool(std::vector<uint64_t>& words, size_t row_count_max) : words_(words), row_count_max_(row_count_max) {}

  uint32_t add_row(const RuleWords& bits) {
    const auto [entry, is_new] = row_indexes_.try_emplace(bits, row_indexes_.size());
    if (!is_new) return entry->second;
    if (row_indexes_.size() > row_count_max_ || words_.size() * sizeof(uint64_t) > kDimensionBytesMax) {
      throw Error("the rules overlap in more than {} ways on one field; merge similar rules or lists", entry->second);
    }
    uint64_t summary = 0;
    for (size_t index = 0; index < bits.size(); ++index) summary |= uint64_t{bits[index] != 0} << index;
    if (bits.size() > 1) words_.push_back(summary);
    words_.insert(words_.end(), bits.begin(), bits.end());
    return entry->second;
  }

 private:
  std::vector<uint64_t>& words_;
  size_t row_count_max_;
  absl::flat_hash_map<RuleWords, uint32_t> row_indexes_;
};

/// Builds a dimension by sweeping its values and flipping a rule's bit where the rule starts or stops matching.
class ValueDimensionBuilder {
 public:
  ValueDimensionBuilder(Matches matches, uint32_t value_count) : matches_(matches), value_count_(value_count) {}

  /// The ranges of one rule must not overlap.
  void add_range(uint32_t position, uint32_t first, uint32_t last) {
    flips_.emplace_back(first, position);
    flips_.emplace_back(last + 1, position);
  }

  template <typename Predicate>
  void add_values(uint32_t position, Predicate&& is_match) {
    bool was_match = false;
    for (uint32_t value = 0; value < value_count_; ++value) {
      if (is_match(value) == was_match) continue;
      was_match = !was_match;
      flips_.emplace_back(value, position);
    }
  }

  Matcher::ValueDimension build_dimension() {
    Matcher::ValueDimension dimension;
    RowPool pool(dimension.words, UINT16_MAX);
    RuleWords bits = make_rule_words(matches_);
    std::ranges::sort(flips_);
    flips_.emplace_back(value_count_, 0);
    for (const auto& [value, position] : flips_) {
      if (value > dimension.rows_by_value.size()) dimension.rows_by_value.resize(value, pool.add_row(bits));
      flip_bit(bits, position);
    }
    return dimension;
  }

 private:
  Matches matches_;
  uint32_t value_count_;
  std::vector<std::pair<uint32_t, uint32_t>> flips_;  ///< Value and rule position.
};

Matcher::ValueDimension build_range_dimension(Matches matches, std::vector<Range> Match::* field,
                                              uint32_t value_count) {
  if (std::ranges::all_of(matches, [&](const Match* match) { return (match->*field).empty(); })) return {};
  ValueDimensionBuilder builder(matches, value_count);
  for (uint32_t position = 0; position < matches.size(); ++position) {
    const std::vector<Range>& ranges = matches[position]->*field;
    if (ranges.empty()) builder.add_range(position, 0, value_count - 1);
    for (const Range& range : ranges) builder.add_range(position, range.first, range.last);
  }
  return builder.build_dimension();
}

/// A first fragment stands for its datagram, so a rule that restricts later ones applies to it. Only block rules see
/// the later ones themselves.
FragmentMatch get_fragment_match(const Rule& rule) {
  const bool is_widened =
      rule.match.fragment == FragmentMatch::kLater && rule.action != Action::kAllow && rule.action != Action::kBlock;
  return is_widened ? FragmentMatch::kAnyFragment : rule.match.fragment;
}

Matcher::ValueDimension build_kind_dimension(const Spec& spec, const std::vector<uint32_t>& rule_indexes,
                                             Matches matches) {
  ValueDimensionBuilder builder(matches, 3 * Matcher::kKindStride);
  for (uint32_t position = 0; position < matches.size(); ++position) {
    builder.add_values(position, [&](uint32_t kind) { return matches_kind(spec.rules[rule_indexes[position]], kind); });
  }
  return builder.build_dimension();
}

/// Returns the payload offsets that conditions cover, those with the most different expected bytes first.
std::vector<size_t> rank_payload_offsets(const Spec& spec, const std::vector<uint32_t>& rule_indexes) {
  std::map<size_t, std::bitset<256>> values_by_offset;
  for (const uint32_t rule_index : rule_indexes) {
    const Match& match = spec.rules[rule_index].match;
    for (size_t index = 0; index < match.payload.size(); ++index) {
      if (match.payload[index].mask != 0)
        values_by_offset[match.payload_offset + index].set(match.payload[index].value);
    }
  }
  std::vector<size_t> offsets;
  offsets.reserve(values_by_offset.size());
  for (const auto& [offset, values] : values_by_offset) offsets.push_back(offset);
  std::ranges::stable_sort(offsets, std::greater(), [&](size_t offset) { return values_by_offset[offset].count(); });
  return offsets;
}

/// Orders rules by the fields that they test, then by their values. A word of such neighbours is zero in most rows
/// of those fields, so the summaries exclude it.
auto get_similarity_key(const Match& match, size_t payload_offset) {
  const std::optional<MaskedByte> byte = find_expected_byte(match, payload_offset);
  return std::make_tuple(
      std::array{match.destination.matches_all(), match.source.matches_all(), match.destination_ports.empty(),
                 match.source_ports.empty(), !byte, match.lengths.empty(), match.ttls.empty()},
      std::cref(match.destination.prefixes), std::cref(match.destination_ports), std::cref(match.source_ports),
      byte.value_or(MaskedByte{}).value, std::cref(match.lengths));
}

Matcher::ValueDimension build_payload_dimension(Matches matches, size_t offset) {
  ValueDimensionBuilder builder(matches, Matcher::kNoByte + 1);
  for (uint32_t position = 0; position < matches.size(); ++position) {
    const std::optional<MaskedByte> expected = find_expected_byte(*matches[position], offset);
    builder.add_values(position, [&](uint32_t byte) {
      return !expected || (byte != Matcher::kNoByte && (byte & expected->mask) == expected->value);
    });
  }
  return builder.build_dimension();
}

/// The prefixes of one field of all rules. The label of a prefix selects the rules that contain it.
struct LabelledPrefixes {
  std::vector<PrefixMap::Item> items;
  std::vector<RuleWords> bits_by_label;
  std::vector<size_t> run_starts{0};  ///< Items are sorted between these indexes.

  uint32_t add_label(const std::vector<Prefix>& prefixes, Matches matches) {
    const auto label = static_cast<uint32_t>(bits_by_label.size());
    bits_by_label.push_back(make_rule_words(matches));
    for (const Prefix& prefix : prefixes) items.push_back({prefix, label});
    run_starts.push_back(items.size());
    return label;
  }

  /// Merges the runs [begin, end), which is faster than sorting.
  void merge_runs(size_t begin, size_t end) {
    if (end - begin < 2) return;
    const size_t middle = (begin + end) / 2;
    merge_runs(begin, middle);
    merge_runs(middle, end);
    std::inplace_merge(items.data() + run_starts[begin], items.data() + run_starts[middle],
                       items.data() + run_starts[end]);
  }
};

Matcher::AddressDimension build_address_dimension(const Spec& spec, Matches matches, AddressMatch Match::* field) {
  LabelledPrefixes prefixes;
  RuleWords unconditional = make_rule_words(matches);
  std::map<std::string_view, uint32_t> labels_by_list;
  for (uint32_t position = 0; position < matches.size(); ++position) {
    const AddressMatch& condition = matches[position]->*field;
    if (condition.matches_all()) flip_bit(unconditional, position);
    std::vector<uint32_t> labels;
    if (!condition.prefixes.empty()) labels.push_back(prefixes.add_label(condition.prefixes, matches));
    for (const std::string& name : condition.list_names) {
      if (!labels_by_list.contains(name)) labels_by_list[name] = prefixes.add_label(spec.lists.at(name), matches);
      labels.push_back(labels_by_list[name]);
    }
    for (const uint32_t label : labels) flip_bit(prefixes.bits_by_label[label], position);
  }
  if (prefixes.bits_by_label.empty()) return {};
  prefixes.merge_runs(0, prefixes.bits_by_label.size());

  Matcher::AddressDimension dimension;
  RowPool pool(dimension.words, UINT32_MAX);
  pool.add_row(unconditional);
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, uint32_t> combined_rows;
  dimension.rows_by_address = PrefixMap(prefixes.items, [&](uint32_t outer_row, uint32_t label) {
    const auto [entry, is_new] = combined_rows.try_emplace({outer_row, label});
    if (is_new) {
      RuleWords bits = prefixes.bits_by_label[label];
      std::transform(bits.begin(), bits.end(), &dimension.words[(outer_row + 1) * get_row_size(matches) - bits.size()],
                     bits.begin(), std::bit_or());
      entry->second = pool.add_row(bits);
    }
    return entry->second;
  });
  return dimension;
}

}  // namespace

bool matches_kind(const Rule& rule, uint32_t kind) {
  const Match& match = rule.match;
  const auto fragment = static_cast<Fragment>(kind / Matcher::kKindStride);
  if ((static_cast<uint32_t>(get_fragment_match(rule)) >> static_cast<uint32_t>(fragment) & 1) == 0) return false;
  kind %= Matcher::kKindStride;
  const auto protocol = static_cast<uint8_t>(kind >= Matcher::kTcpKindBase ? kProtocolTcp : kind);
  const bool has_ports = Packet{.protocol = protocol, .fragment = fragment}.has_ports();
  if (!has_ports && (!match.source_ports.empty() || !match.destination_ports.empty())) return false;
  const MaskedByte flags = match.tcp_flags;
  if (flags.mask != 0 && (!has_ports || protocol != kProtocolTcp || (kind & flags.mask) != flags.value)) return false;
  return match.protocols.empty() ||
         std::ranges::any_of(match.protocols, [&](const Range& range) { return range.contains(protocol); });
}

std::optional<MaskedByte> find_expected_byte(const Match& match, size_t offset) {
  if (offset < match.payload_offset || offset - match.payload_offset >= match.payload.size()) return std::nullopt;
  return match.payload[offset - match.payload_offset];
}

[[gnu::flatten]] void Matcher::screen_packets(std::span<const Packet* const> packets,
                                              Screening* __restrict screenings) const {
  if (is_empty()) {
    std::fill_n(screenings, packets.size(), Screening{0});
    return;
  }
  const size_t count = packets.size();
  bool is_first_dimension = true;
  visit_value_dimensions([&](auto select_row) {
    if (std::exchange(is_first_dimension, false)) {
#pragma GCC unroll 4
      for (size_t index = 0; index < count; ++index) screenings[index].bits = *select_row(*packets[index]);
    } else {
#pragma GCC unroll 4
      for (size_t index = 0; index < count; ++index) screenings[index].bits &= *select_row(*packets[index]);
    }
  });
  for (const auto& [dimension, field] : get_address_dimensions()) {
    for (size_t offset = 0; offset < packets.size() && !dimension->words.empty(); offset += PrefixMap::kBatchSizeMax) {
      screen_addresses(*dimension, field,
                       packets.subspan(offset, std::min(PrefixMap::kBatchSizeMax, packets.size() - offset)),
                       screenings + offset);
    }
  }
}

void Matcher::screen_addresses(const AddressDimension& dimension, Address Packet::* field,
                               std::span<const Packet* const> packets, Screening* __restrict screenings) const {
  // Nearly every address has row 0, so the others are corrected afterwards.
  std::array<uint64_t, PrefixMap::kBatchSizeMax> earlier_bits;  // NOLINT(*-member-init): written before it is read
  std::memcpy(earlier_bits.data(), screenings, packets.size() * sizeof(Screening));
  const size_t count = packets.size();
  const uint64_t default_word = dimension.words[0];
#pragma GCC unroll 8
  for (size_t index = 0; index < count; ++index) screenings[index].bits &= default_word;
  dimension.rows_by_address.find_batch(
      packets.size(), [&](size_t index) -> const Address& { return packets[index]->*field; },
      [&](size_t index, uint32_t row) {
        screenings[index].bits = earlier_bits[index] & dimension.words[row * row_size_];
      });
}

Matcher Matcher::copy_for_spec(const Spec& spec) const {
  Matcher copy = *this;
  for (size_t position = 0; position < rule_indexes_.size(); ++position) {
    if (payload_matches_[position] != nullptr)
      copy.payload_matches_[position] = &spec.rules[rule_indexes_[position]].match;
  }
  return copy;
}

Matcher::Matcher(const Spec& spec, std::vector<uint32_t> rule_indexes)
    : rule_indexes_(std::move(rule_indexes)), ascending_indexes_(rule_indexes_) {
  if (is_empty()) return;
  const std::vector<size_t> offsets = rank_payload_offsets(spec, rule_indexes_);
  std::copy_n(offsets.begin(), std::min(offsets.size(), kPayloadDimensionCount), payload_offsets_.begin());
  if (rule_indexes_.size() > 64) {
    std::ranges::sort(rule_indexes_, {},
                      [&](uint32_t index) { return get_similarity_key(spec.rules[index].match, payload_offsets_[0]); });
  }
  std::vector<const Match*> matches;
  for (const uint32_t index : rule_indexes_) {
    const Match& match = spec.rules[index].match;
    matches.push_back(&match);
    ranks_.push_back(std::ranges::lower_bound(ascending_indexes_, index) - ascending_indexes_.begin());
    payload_matches_.push_back(match.payload.empty() ? nullptr : &match);
  }
  row_size_ = get_row_size(matches);
  kind_ = build_kind_dimension(spec, rule_indexes_, matches);
  source_ = build_address_dimension(spec, matches, &Match::source);
  destination_ = build_address_dimension(spec, matches, &Match::destination);
  source_port_ = build_range_dimension(matches, &Match::source_ports, UINT16_MAX + 1);
  destination_port_ = build_range_dimension(matches, &Match::destination_ports, UINT16_MAX + 1);
  length_ = build_range_dimension(matches, &Match::lengths, UINT16_MAX + 1);
  ttl_ = build_range_dimension(matches, &Match::ttls, UINT8_MAX + 1);
  // Comparing a few conditions after their first byte has matched is cheaper than a second dimension for every packet.
  const bool has_few_payloads = payload_matches_.size() - std::ranges::count(payload_matches_, nullptr) <= 4;
  for (size_t index = 0; index < std::min(offsets.size(), has_few_payloads ? 1 : kPayloadDimensionCount); ++index) {
    payload_bytes_[index] = build_payload_dimension(matches, offsets[index]);
  }
}

}  // namespace seawall::rules
