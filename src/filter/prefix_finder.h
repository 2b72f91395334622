#pragma once

#include "filter/packet_batch.h"
#include "rules/lookup/rule_set.h"

namespace seawall::filter {

inline bool is_enforced(const rules::CompiledPrefix* prefix) {
  return prefix != nullptr && prefix->mode == rules::Mode::kEnforce;
}

/// Finds the prefixes of a list of packets. A flood usually aims at one IPv4 prefix, which then needs one look-up.
class PrefixFinder {
 public:
  PrefixFinder(const rules::RuleSet& rules, const PacketBatch& batch, std::span<const uint16_t> indexes)
      : rules_(rules) {
    const auto first = std::ranges::find_if(indexes, [&](size_t index) { return !batch.keys[index].is_ipv6(); });
    if (first == indexes.end()) return;
    const Address destination = batch.get_addresses(*first).second;
    prefix_ = rules.find_prefix(destination);
    if (filter::is_enforced(prefix_)) range_ = rules.find_ipv4_range(destination);
  }

  [[gnu::always_inline]] const rules::CompiledPrefix* find_prefix(const Address& destination) const {
    return range_.contains(destination) ? prefix_ : rules_.find_prefix(destination);
  }
  [[gnu::always_inline]] bool is_enforced(const Address& destination) const {
    return range_.contains(destination) || filter::is_enforced(rules_.find_prefix(destination));
  }
  rules::Ipv4Range get_enforced_range() const { return range_; }

 private:
  const rules::RuleSet& rules_;
  const rules::CompiledPrefix* prefix_ = nullptr;
  rules::Ipv4Range range_;  ///< Of prefix_, if that is in enforce mode.
};

}  // namespace seawall::filter
