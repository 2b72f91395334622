#include "filter/screening.h"

#include <algorithm>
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

[[gnu::always_inline]] inline RuleBits screen_header(const PacketBatch& batch, size_t index,
                                                     const HeaderScreen& screen) {
  const PacketHeader& header = batch.headers[index];
  return screen.screen_content(header.kind, header.payload_byte) &
         screen.screen_ports(batch.get_source_port(index), batch.get_destination_port(index));
}

/// Appends packets that match a rule to `matched`, and the others to `admissible`, without a branch: they alternate
/// unpredictably.
class MatchSplitter {
 public:
  MatchSplitter(ScreenedPackets& matched, size_t matched_count, IndexList& admissible)
      : matched_(matched),
        admissible_(admissible),
        matched_end_(&matched.items[matched_count]),
        admissible_end_(admissible.get_end()) {}

  [[gnu::always_inline]] void add_packet(uint32_t index, RuleBits bits) {
    *admissible_end_ = static_cast<uint16_t>(index);
    matched_end_->bits = bits;
    matched_end_->index = index;
    const size_t admissible_count = to_opaque_count(bits == 0);
    admissible_end_ += admissible_count;
    matched_end_ += 1 - admissible_count;
  }
  void finish_lists() {
    admissible_.set_end(admissible_end_);
    matched_.count = matched_end_ - matched_.items.data();
  }

 private:
  ScreenedPackets& matched_;
  IndexList& admissible_;
  ScreenedPackets::Item* matched_end_;
  uint16_t* admissible_end_;
};

/// Screens the IPv4 `indexes` whose addresses need no look-up, and appends the other misses to the list of their
/// family.
[[gnu::flatten, gnu::noinline]] void screen_ordinary_misses(const PacketBatch& batch, const IndexList& indexes,
                                                            const rules::RuleSet& rules, ScreenedPackets& screened,
                                                            IndexList& admissible, std::array<IndexList, 2>& others) {
  const HeaderScreen& screen = rules.get_header_screen();
  const RuleBits kept_bits = ~(screen.get_block_address_bits().source | screen.get_other_address_bits().source);
  const rules::Ipv4Range range = PrefixFinder(rules, batch, indexes).get_enforced_range();
  MatchSplitter splitter(screened, 0, admissible);
  for (const uint16_t index : indexes) {
    const HashedKey& key = batch.keys[index];
    const auto destination_offset = static_cast<uint32_t>(key.address_word - range.first_low);
    if (key.is_ipv6() || rules.may_be_special_source(key.address_word >> 32) || destination_offset >= range.count)
        [[unlikely]] {
      others[key.is_ipv6() ? 1 : 0].append(index);
    } else {
      splitter.add_packet(index, screen_header(batch, index, screen) & kept_bits);
    }
  }
  splitter.finish_lists();
}

/// Appends `indexes`, which are of the family, to `screened`, and prefetches their source blocks.
template <bool IsIpv6>
[[gnu::flatten, gnu::noinline]] void screen_headers(const PacketBatch& batch, const IndexList& indexes,
                                                    const rules::RuleSet& rules, ScreenedPackets& screened) {
  const HeaderScreen& screen = rules.get_header_screen();
  const auto& source_blocks = get_source_blocks<IsIpv6>(rules);
  const PrefixFinder prefix_finder(rules, batch, std::span<const uint16_t>(indexes).first(IsIpv6 ? 0 : indexes.size()));
  ScreenedPackets::Item* item = &screened.items[screened.count];
  for (const size_t index : indexes) {
    item->index = index;
    item->bits = screen_header(batch, index, screen);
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

/// Screens `indexes`, which are of the family.
template <bool IsIpv6>
[[gnu::flatten, gnu::noinline]] void screen_family(const PacketBatch& batch, const IndexList& indexes,
                                                   const rules::RuleSet& rules, ScreenedPackets& screened,
                                                   IndexList& admissible) {
  const size_t first_position = screened.count;
  screen_headers<IsIpv6>(batch, indexes, rules, screened);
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
  MatchSplitter splitter(screened, first_position, admissible);
  for (const auto& item : items) {
    splitter.add_packet(item.index, item.bits & keep_bits_if(source_blocks.is_marked(item.source_block), source_bits));
  }
  splitter.finish_lists();
}

/// Applies the rule at `position` of HeaderScreen::get_certain_source_limits, and clears that bit, for each packet of
/// `screened` that no earlier rule matches and that needs no matcher, which would charge it again. Removes the refused
/// ones.
[[gnu::flatten, gnu::noinline]] void apply_source_limit(PacketBatch& batch, const rules::RuleSet& rules,
                                                        size_t position, RuleCounters& counters,
                                                        SourceGate& source_gate, Instant now,
                                                        ScreenedPackets& screened) {
  const HeaderScreen& screen = rules.get_header_screen();
  const RuleBits bit = RuleBits{1} << position;
  const RuleBits limit_bits = screen.get_certain_source_limits();
  const RuleBits uncertain_bits = ~screen.get_certain_denials();
  const RuleBits unusual_bits = get_unusual_bits(screen);
  const uint16_t rule_index = screen.get_rule_index(position);
  const uint32_t budget_index = rules.get_budget_index(rule_index);
  PerPacket<std::pair<ScreenedPackets::Item*, uint64_t>> charges;
  size_t charge_count = 0;
  for (ScreenedPackets::Item& item : screened.get_items()) {
    if ((item.bits & unusual_bits) != 0) [[unlikely]] {
      item.bits = finish_screening(batch, item.index, rules, item.bits);
    }
    const RuleBits other_bits = item.bits & ~limit_bits;
    if (((item.bits & -item.bits) ^ bit) != 0 || (other_bits & -other_bits & uncertain_bits) != 0) continue;
    charges[charge_count++] = {&item, source_gate.prefetch_tokens(batch.get_addresses(item.index).first, budget_index)};
  }
  if (charge_count == 0) return;
  counters.count_match(rule_index, charge_count);
  const uint32_t rate = rules.get_rules()[rule_index].rate_limit.value_or(rules::RateLimit{}).packets_per_second;
  constexpr uint32_t kRefused = UINT32_MAX;
  bool has_refusals = false;
  for (const auto& [item, hash] : std::span(charges.data(), charge_count)) {
    item->bits &= ~bit;
    if (source_gate.try_take_tokens(hash, rate, now)) continue;
    batch.verdicts[std::exchange(item->index, kRefused)] = {.reason = Reason::kRateLimit, .rule_index = rule_index};
    has_refusals = true;
  }
  if (has_refusals)
    screened.count -= std::ranges::remove(screened.get_items(), kRefused, &ScreenedPackets::Item::index).size();
}

/// Sorts `indexes`, which consist of a few ascending runs. A budget then serves packets in their order of arrival.
void merge_runs(IndexList& indexes) {
  for (const uint16_t* middle = nullptr; (middle = std::ranges::is_sorted_until(indexes)) != indexes.end();) {
    const uint16_t* const run_end = std::is_sorted_until(middle, indexes.end());
    IndexList merged;
    merged.set_end(std::merge(indexes.begin(), middle, middle, run_end, merged.get_end()));
    merged.append({run_end, indexes.end()});
    indexes.clear();
    indexes.append(merged);
  }
}

/// Calls `visit_undecided(index, bits)` for the packets of `screened` that it does not deny.
void apply_certain_denials(PacketBatch& batch, const rules::RuleSet& rules, ScreenedPackets& screened,
                           RuleCounters& counters, auto visit_undecided) {
  const HeaderScreen& screen = rules.get_header_screen();
  const std::span matched = screened.get_items();
  const RuleBits unusual_bits = get_unusual_bits(screen);
  for (size_t position = 0, count = matched.size(); position < count;) {
    const size_t index = matched[position].index;
    const RuleBits initial_bits = matched[position++].bits;
    const bool is_usual = (initial_bits & unusual_bits) == 0;
    const RuleBits bits = is_usual ? initial_bits : finish_screening(batch, index, rules, initial_bits);
    if ((bits & -bits & screen.get_certain_denials()) == 0) {
      visit_undecided(index, bits);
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

void deny_reflected_misses(PacketBatch& batch, const rules::RuleSet& rules, RuleCounters& counters) {
  if (rules.get_header_screen().get_certain_denials() == 0) return;
  IndexList reflected;
  batch.misses.move_if(reflected,
                       [&](size_t index) { return batch.keys[index].low_port_cell < LowPortIndex::kHighPortCell; });
  if (reflected.empty()) return;
  std::array<IndexList, 2> others;
  ScreenedPackets screened;
  screen_ordinary_misses(batch, reflected, rules, screened, batch.misses, others);
  for (const IndexList& indexes : others) batch.misses.append(indexes);
  apply_certain_denials(batch, rules, screened, counters,
                        [&](size_t index, RuleBits /*bits*/) { batch.misses.append(index); });
}

void screen_misses(PacketBatch& batch, const rules::RuleSet& rules, RuleCounters& counters, SourceGate& source_gate,
                   Instant now, AdmissibleMisses& admissible, IndexList& unscreened) {
  std::array<IndexList, 2> others;
  ScreenedPackets screened;
  screen_ordinary_misses(batch, batch.misses, rules, screened, admissible.ipv4, others);
  if (!others[0].empty()) screen_family<false>(batch, others[0], rules, screened, admissible.ipv4);
  if (!others[1].empty()) screen_family<true>(batch, others[1], rules, screened, admissible.ipv6);
  const HeaderScreen& screen = rules.get_header_screen();
  for (RuleBits bits = screen.get_certain_source_limits(); bits != 0; bits &= bits - 1) {
    apply_source_limit(batch, rules, std::countr_zero(bits), counters, source_gate, now, screened);
  }

  apply_certain_denials(batch, rules, screened, counters, [&](size_t index, RuleBits bits) {
    bits == 0 ? admissible.append(batch, index) : unscreened.append(index);
  });
  if (!others[0].empty() || screen.get_certain_source_limits() != 0) merge_runs(admissible.ipv4);
  merge_runs(unscreened);
}

}  // namespace seawall::filter
