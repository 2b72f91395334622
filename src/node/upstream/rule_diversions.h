#pragma once

#include <string>
#include <vector>

#include "rules/model/spec.h"

namespace seawall::upstream {

/// The parts of on-demand prefixes that are diverted because a rule that drops packets names them. They follow from the
/// rule set alone, so they need no announcement, count towards no limit, and last exactly as long as their rule.
class RuleDiversions {
 public:
  struct Entry {
    Prefix prefix;
    std::string cause;  ///< Such as "the rule no-ssh".
  };

  explicit RuleDiversions(const rules::Spec& spec);

  uint64_t get_rule_version() const { return rule_version_; }
  /// They are in ascending order, and do not overlap.
  const std::vector<Entry>& get_entries() const { return entries_; }
  bool contains(const Address& address) const;

 private:
  void add_destination(const rules::Spec& spec, const Prefix& destination, const std::string& cause);

  uint64_t rule_version_;
  std::vector<Entry> entries_;
};

}  // namespace seawall::upstream
