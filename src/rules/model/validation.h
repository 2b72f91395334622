#pragma once

#include "rules/lookup/prefix_map.h"
#include "rules/model/spec.h"

namespace seawall::rules {

/// Throws an Error unless `spec` is canonical and valid.
void validate_spec(const Spec& spec);

void validate_server_totals(size_t server_count, size_t service_total);
/// Throws an Error unless `servers`, which have one address, may share it.
void validate_shared_address(std::span<const Server> servers);

/// Checks single normalized items against a spec's limits, profiles, lists and protected prefixes, so that a reader
/// can add the item's file and line to the Error. A shipped profile counts as defined.
class ItemValidator {
 public:
  /// `spec` must outlive the validator, and its protected prefixes must not change.
  explicit ItemValidator(const Spec& spec);

  void validate_limits_name(const std::string& name) const;
  void validate_list_name(const std::string& name) const;
  void validate_service(const Service& service) const;
  void validate_policy(const Policy& policy) const;
  void validate_server_address(const Address& address) const;
  void validate_rule(const Rule& rule) const;

 private:
  const Spec& spec_;
  PrefixMap protected_addresses_;
};
/// Throws an Error above kRuleCountMax, kTimedBlockCountMax or kPrefixCountMax. Reads only the rules and the lists.
void validate_rule_totals(const Spec& spec);

}  // namespace seawall::rules
