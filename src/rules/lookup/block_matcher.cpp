#include "rules/lookup/block_matcher.h"

namespace seawall::rules {
namespace {

std::vector<uint32_t> list_rule_indexes(const Spec& spec, bool is_for_blocks) {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < spec.rules.size(); ++index) {
    if ((spec.rules[index].action == Action::kBlock) == is_for_blocks) indexes.push_back(index);
  }
  return indexes;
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

}  // namespace seawall::rules
