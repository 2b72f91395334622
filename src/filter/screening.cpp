#include "filter/screening.h"

#include <bit>

#include "filter/prefix_finder.h"
#include "packet/parser.h"

namespace seawall::filter {
namespace {

using rules::HeaderScreen;
using rules::RuleBits;

/// Returns the bits that only finish_screening can clear.
RuleBits get_unusual_bits(const HeaderScreen& screen) {
  const HeaderScreen::AddressBits block_bits = screen.get_block_address_bits();
  return screen.get_rare_bits() | screen.get_other_address_bits().destination | block_bits.destination;
}

[[gnu::noinline]] RuleBits finish_screening(const PacketBatch& batch, size_t index, const rules::RuleSet& rules,
                                            RuleBits bits) {
  const HeaderScreen& screen = rules.get_header_screen();
  const Address destination = batch.get_addresses(index).second;
  const RuleBits block_bits = screen.get_block_address_bits().destination;
  const RuleBits other_bits = screen.get_other_address_bits().destination;
  if ((bits & block_bits) != 0 && !rules.get_block_rules().may_list_destination(destination)) bits &= ~block_bits;
  if ((bits & other_bits) != 0 && !rules.get_other_rules().get_destinations().may_contain(destination))
    bits &= ~other_bits;
  if (Packet packet{};
      (bits & screen.get_rare_bits()) != 0 && parse_datagram(batch.datagrams[index], packet) == ParseResult::kOk) {
    bits &= screen.screen_rare_fields(packet);
  }
  return bits;
}

/// Returns all bits if `condition` is true, and otherwise those that are not in `bits`. It has no branch, so that the
/// cache misses of different packets' conditions overlap.
[[gnu::always_inline]] inline RuleBits keep_bits_if(bool condition, RuleBits bits) {
  return ~bits | -to_opaque_count(condition);
}

/// Packets and the rules that they may match.
struct ScreenedPackets {
  struct Item {
    RuleBits bits;
    uint32_t source_block;  ///< In the bitmap of the sources that the rules list.
    uint32_t index;
  };

  std::span<Item> get_items() { return {items.data(), count}; }

  size_t count = 0;
  std::array<Item, kBatchSizeMax + 1> items;  // NOLINT(*-member-init): written before it is read
};

template <bool IsIpv6>
const auto& get_source_blocks(const rules::RuleSet& rules) {
  if constexpr (IsIpv6) {
    return rules.get_other_rules().get_sources().get_ipv6_blocks();
  } else {
    return rules.get_other_rules().get_sources().get_ipv4_blocks();
  }
}

/// Appends those of `indexes` that are of the family to `screened`, and prefetches their source blocks. The IPv4 loop
/// appends the others to `ipv6_indexes`.
template <bool IsIpv6>
[[gnu::flatten, gnu::noinline]] void screen_headers(const PacketBatch& batch, const IndexList& indexes,
                                                    const rules::RuleSet& rules, IndexList& ipv6_indexes,
                                                    ScreenedPackets& screened) {
  const HeaderScreen& screen = rules.get_header_screen();
  const auto& source_blocks = get_source_blocks<IsIpv6>(rules);
  const PrefixFinder prefix_finder(rules, batch, std::span<const uint16_t>(indexes).first(IsIpv6 ? 0 : indexes.size()));
  ScreenedPackets::Item* item = &screened.items[screened.count];
  for (const size_t index : indexes) {
    if (!IsIpv6 && batch.keys[index].is_ipv6()) [[unlikely]] {
      ipv6_indexes.append(index);
      continue;
    }
    const PacketHeader& header = batch.headers[index];
    item->index = index;
    item->bits = screen.screen_content(header.kind, header.payload_byte) &
                 screen.screen_ports(batch.get_source_port(index), batch.get_destination_port(index));
    const auto [source, destination] = batch.get_addresses<IsIpv6>(index);
    const size_t block = source_blocks.get_block(IsIpv6 ? source.high : source.to_ipv4());
    source_blocks.prefetch_block(block);
    item->source_block = static_cast<uint32_t>(block);
    if (!prefix_finder.is_enforced(destination) || rules.may_be_protected(source)) [[unlikely]] {
      item->bits = HeaderScreen::kUnscreened;
    }
    ++item;
  }
  screened.count = item - screened.items.data();
}

/// Moves the items from `first_position` that no rule matches to `admissible`.
template <bool IsIpv6>
[[gnu::flatten, gnu::noinline]] void screen_sources(const PacketBatch& batch, const rules::RuleSet& rules,
                                                    ScreenedPackets& screened, size_t first_position,
                                                    IndexList& admissible) {
  const HeaderScreen& screen = rules.get_header_screen();
  const std::span items = screened.get_items().subspan(first_position);
  if (const RuleBits source_bits = screen.get_block_address_bits().source; source_bits != 0) {
    for (auto& item : items) {
      item.bits &= keep_bits_if(rules.get_block_rules().may_list_source(batch.get_addresses<IsIpv6>(item.index).first),
                                source_bits);
    }
  }
  const RuleBits source_bits = screen.get_other_address_bits().source;
  const auto& source_blocks = get_source_blocks<IsIpv6>(rules);
  uint16_t* admissible_end = admissible.get_end();
  ScreenedPackets::Item* matched_end = items.data();
  // Packets that match a rule and packets that match none alternate unpredictably.
  for (const auto& item : items) {
    const RuleBits bits = item.bits & keep_bits_if(source_blocks.is_marked(item.source_block), source_bits);
    const uint32_t index = item.index;
    *admissible_end = static_cast<uint16_t>(index);
    matched_end->bits = bits;
    matched_end->index = index;
    const size_t admissible_count = to_opaque_count(bits == 0);
    admissible_end += admissible_count;
    matched_end += 1 - admissible_count;
  }
  admissible.set_end(admissible_end);
  screened.count = matched_end - screened.items.data();
}

}  // namespace

[[gnu::flatten]] void screen_hits(const PacketBatch& batch, const rules::RuleSet& rules, IndexList& suspects) {
  const HeaderScreen& screen = rules.get_header_screen();
  const RuleBits source_bits = screen.get_block_address_bits().source;
  for (const size_t index : batch.hits) {
    RuleBits bits = HeaderScreen::select_block_rules(
        screen.screen_content(batch.headers[index].kind, batch.headers[index].payload_byte));
    if (bits == 0) continue;
    bits &= screen.screen_ports(batch.get_source_port(index), batch.get_destination_port(index));
    if ((bits & source_bits) != 0 && !rules.get_block_rules().may_list_source(batch.get_addresses(index).first))
      bits &= ~source_bits;
    if ((bits & get_unusual_bits(screen)) != 0) bits = finish_screening(batch, index, rules, bits);
    if (bits != 0) suspects.append(index);
  }
}

void screen_misses(PacketBatch& batch, const rules::RuleSet& rules, RuleCounters& counters,
                   AdmissibleMisses& admissible, IndexList& unscreened) {
  IndexList ipv6_indexes;
  ScreenedPackets screened;
  screen_headers<false>(batch, batch.misses, rules, ipv6_indexes, screened);
  screen_sources<false>(batch, rules, screened, 0, admissible.ipv4);
  const size_t ipv4_count = screened.count;
  screen_headers<true>(batch, ipv6_indexes, rules, ipv6_indexes, screened);
  screen_sources<true>(batch, rules, screened, ipv4_count, admissible.ipv6);
  const std::span matched = screened.get_items();

  const HeaderScreen& screen = rules.get_header_screen();
  const RuleBits unusual_bits = get_unusual_bits(screen);
  for (size_t position = 0, count = matched.size(); position < count;) {
    const size_t index = matched[position].index;
    const RuleBits initial_bits = matched[position++].bits;
    const bool is_usual = (initial_bits & unusual_bits) == 0;
    const RuleBits bits = is_usual ? initial_bits : finish_screening(batch, index, rules, initial_bits);
    if ((bits & -bits & screen.get_certain_denials()) == 0) {
      bits == 0 ? admissible.append(batch, index) : unscreened.append(index);
      continue;
    }
    const Verdict verdict{.reason = Reason::kDenyRule, .rule_index = screen.get_rule_index(std::countr_zero(bits))};
    batch.verdicts[index] = verdict;
    // The next packets of a flood usually have the same bits, and then the same verdict.
    const size_t first_position = position - 1;
    for (; is_usual && position < count && matched[position].bits == bits; ++position)
      batch.verdicts[matched[position].index] = verdict;
    counters.count_match(verdict.rule_index, position - first_position);
  }
}

}  // namespace seawall::filter
