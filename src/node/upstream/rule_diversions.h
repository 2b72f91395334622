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

/// Returns the prefixes whose routes divert `destination`. No part contains a longer protected prefix, because the
/// router's routes around that would take precedence. Also, where at most 256 parts suffice, they are longer than any
/// prefix that the Internet routes: FRR has one best path per prefix, so a diversion would displace the router's own.
std::vector<Prefix> list_diversion_routes(const Prefix& destination, const rules::Spec& spec);

}  // namespace seawall::upstream
