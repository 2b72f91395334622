#include "rules/lookup/block_matcher.h"

#include <cmath>
#include <set>

namespace seawall::rules {
namespace {

std::vector<uint32_t> list_rule_indexes(const Spec& spec, bool is_for_blocks) {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < spec.rules.size(); ++index) {
    if ((spec.rules[index].action == Action::kBlock) == is_for_blocks) indexes.push_back(index);
  }
  return indexes;
}

std::set<std::string> list_used_lists(const Spec& spec, bool is_for_blocks) {
  std::set<std::string> names;
  for (const uint32_t index : list_rule_indexes(spec, is_for_blocks)) {
    for (const AddressMatch* addresses : {&spec.rules[index].match.source, &spec.rules[index].match.destination})
      names.insert(addresses->list_names.begin(), addresses->list_names.end());
  }
  return names;
}

/// Calls `compile` with `spec`, or with its rules and empty lists if no content of those could make it fail.
void validate_overlap(const Spec& spec, bool is_for_blocks, auto compile) {
  // The row of an address follows from the longest inline prefix and the lists that contain it.
  const std::set<std::string> names = list_used_lists(spec, is_for_blocks);
  double row_count_max = 1;
  for (const Rule& rule : spec.rules)
    row_count_max += static_cast<double>(rule.match.source.prefixes.size() + rule.match.destination.prefixes.size());
  if (names.empty() || std::ldexp(row_count_max, static_cast<int>(names.size())) > Matcher::kAddressRowCountMin)
    return compile(spec);
  Spec reduced{.rules = spec.rules};
  for (const std::string& name : names) reduced.lists[name] = {};
  compile(reduced);
}

}  // namespace

BlockMatcher::BlockMatcher(const Spec& spec) {
  const std::vector<uint32_t> indexes = list_rule_indexes(spec, /*is_for_blocks=*/true);
  for (size_t offset = 0; offset < indexes.size(); offset += Matcher::kCapacity) {
    const auto part = std::span(indexes).subspan(offset, std::min(Matcher::kCapacity, indexes.size() - offset));
    (offset == 0 ? first_part_ : later_parts_.emplace_back()) = Matcher(spec, {part.begin(), part.end()});
  }
}

BlockMatcher BlockMatcher::copy_for_spec(const Spec& spec) const {
  BlockMatcher copy;
  copy.first_part_ = first_part_.copy_for_spec(spec);
  for (const Matcher& part : later_parts_) copy.later_parts_.push_back(part.copy_for_spec(spec));
  return copy;
}

void BlockMatcher::add_later_screenings(std::span<const Packet* const> packets, Screening* screenings) const {
  std::array<Screening, PrefixMap::kBatchSizeMax> later;  // NOLINT(*-member-init): written before it is read
  for (const Matcher& part : later_parts_) {
    for (size_t offset = 0; offset < packets.size(); offset += later.size()) {
      const auto batch = packets.subspan(offset, std::min(later.size(), packets.size() - offset));
      part.screen_packets(batch, later.data());
      for (size_t index = 0; index < batch.size(); ++index) screenings[offset + index].bits |= later[index].bits;
    }
  }
}

Matcher compile_other_rules(const Spec& spec) { return {spec, list_rule_indexes(spec, /*is_for_blocks=*/false)}; }

void validate_block_overlap(const Spec& spec) {
  validate_overlap(spec, /*is_for_blocks=*/true, [](const Spec& rules) { std::ignore = BlockMatcher(rules); });
}

void validate_rule_overlap(const Spec& spec) {
  validate_block_overlap(spec);
  validate_overlap(spec, /*is_for_blocks=*/false, [](const Spec& rules) { compile_other_rules(rules); });
}

bool have_same_rules(const Spec& left, const Spec& right, bool is_for_blocks) {
  const std::vector<uint32_t> indexes = list_rule_indexes(left, is_for_blocks);
  return indexes == list_rule_indexes(right, is_for_blocks) &&
         std::ranges::all_of(indexes, [&](uint32_t index) { return left.rules[index] == right.rules[index]; }) &&
         std::ranges::all_of(list_used_lists(left, is_for_blocks),
                             [&](const std::string& name) { return left.lists.at(name) == right.lists.at(name); });
}

}  // namespace seawall::rules
