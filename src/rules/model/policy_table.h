#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <cstdint>
#include <vector>

#include "rules/model/spec.h"

namespace seawall::rules {

/// Numbers the distinct policies of a spec in order of first use. Thousands of servers usually share a few.
class PolicyTable {
 public:
  /// `policy` must outlive the table.
  uint32_t add_policy(const Policy& policy) {
    // Servers usually share one object, whose address costs far less to hash than its content.
    if (const auto known = indexes_by_address_.find(&policy); known != indexes_by_address_.end()) return known->second;
    const auto [entry, is_new] = indexes_.try_emplace(&policy, policies_.size());
    if (is_new) {
      policies_.push_back(&policy);
      indexes_by_address_.emplace(&policy, entry->second);
    }
    return entry->second;
  }

  const std::vector<const Policy*>& get_policies() const { return policies_; }

 private:
  struct Hash {
    size_t operator()(const Policy* policy) const {
      size_t hash = absl::HashOf(policy->limits_name);
      for (const Service& service : policy->services) {
        hash = absl::HashOf(hash, service.transport, service.ports.first, service.ports.last, service.profile_name,
                            service.timeout_class);
      }
      return hash;
    }
  };
  struct Equal {
    bool operator()(const Policy* left, const Policy* right) const { return *left == *right; }
  };

  absl::flat_hash_map<const Policy*, uint32_t, Hash, Equal> indexes_;
  std::vector<const Policy*> policies_;
  absl::flat_hash_map<const Policy*, uint32_t> indexes_by_address_;
};

/// The policies of the servers that share an address. Most addresses have one.
using PolicyGroup = std::vector<const Policy*>;

/// Numbers the distinct policy groups of a spec in order of first use.
class PolicyGroupTable {
 public:
  /// Adds `policy`, which must outlive the table, to the current group.
  void add_member(const Policy& policy) {
    const uint32_t index = policies_.add_policy(policy);
    current_group_.push_back(policies_.get_policies()[index]);
  }

  /// Returns the number of the current group, and starts an empty one.
  uint32_t finish_group() {
    const auto [entry, is_new] = indexes_.try_emplace(current_group_, groups_.size());
    if (is_new) groups_.push_back(current_group_);
    current_group_.clear();
    return entry->second;
  }

  const std::vector<PolicyGroup>& get_groups() const { return groups_; }

 private:
  PolicyTable policies_;
  PolicyGroup current_group_;
  absl::flat_hash_map<PolicyGroup, uint32_t> indexes_;
  std::vector<PolicyGroup> groups_;
};

}  // namespace seawall::rules
