#pragma once

#include <absl/container/node_hash_map.h>

#include "rules/lookup/rule_set.h"

namespace seawall::attacks {

/// Names the longest protected prefix of many addresses, and searches once per prefix.
class PrefixNamer {
 public:
  explicit PrefixNamer(const rules::RuleSet& rules) : rules_(rules) {}

  /// Returns an empty string if `address` is not protected. The result lives as long as this object.
  const std::string& find_name(const Address& address) {
    const auto [entry, is_new] = names_.try_emplace(rules_.find_prefix(address));
    if (!is_new) return entry->second;
    // Sorted by address, then length: of the prefixes that contain an address, the longest is the last.
    const auto& prefixes = rules_.get_spec().protected_prefixes;
    auto end = std::ranges::upper_bound(prefixes, Prefix{address, UINT8_MAX}, {}, &rules::ProtectedPrefix::prefix);
    while (end != prefixes.begin() && !(end - 1)->prefix.contains(address)) --end;
    if (end != prefixes.begin()) entry->second = to_string((end - 1)->prefix);
    return entry->second;
  }

 private:
  const rules::RuleSet& rules_;
  absl::node_hash_map<const rules::CompiledPrefix*, std::string> names_;
};

}  // namespace seawall::attacks
