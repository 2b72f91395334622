#pragma once

#include <absl/container/node_hash_map.h>

#include "rules/lookup/rule_set.h"

namespace seawall::attacks {

/// Names the longest protected prefix of many addresses, and searches once per prefix.
class PrefixNamer {
 public:
  explicit PrefixNamer(const rules::RuleSet& rules) : rules_(rules) {}

  /// Returns an empty string if `address` is not protected. The result lives as long as this object.
  const std::string& find_name(const Address& address) { return find_result(address).name; }
  /// Returns null if `address` is not protected.
  const rules::ProtectedPrefix* find_entry(const Address& address) { return find_result(address).entry; }

 private:
  struct Result {
    const rules::ProtectedPrefix* entry = nullptr;
    std::string name;
  };

  const Result& find_result(const Address& address) {
    const auto [position, is_new] = results_.try_emplace(rules_.find_prefix(address));
    Result& result = position->second;
    if (!is_new) return result;
    result.entry = rules::find_protected_prefix(rules_.get_spec(), rules::make_host_prefix(address));
    if (result.entry != nullptr) result.name = to_string(result.entry->prefix);
    return result;
  }

  const rules::RuleSet& rules_;
  absl::node_hash_map<const rules::CompiledPrefix*, Result> results_;
};

}  // namespace seawall::attacks
