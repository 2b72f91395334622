#pragma once

#include <algorithm>

#include "rules/lookup/matcher.h"

namespace seawall::rules {

/// Matches the block rules of a spec, which may be more than one Matcher holds.
class BlockMatcher {
 public:
  BlockMatcher() = default;
  /// `spec` must outlive the matcher. Throws an Error if its rules overlap in too many ways.
  explicit BlockMatcher(const Spec& spec);
  /// See Matcher::copy_for_spec.
  BlockMatcher copy_for_spec(const Spec& spec) const;

  bool is_empty() const { return first_part_.is_empty(); }

  /// Quick tests: if one is false, no rule with a condition on that address matches.
  bool may_list_source(const Address& address) const { return may_list<&Matcher::get_sources>(address); }
  bool may_list_destination(const Address& address) const { return may_list<&Matcher::get_destinations>(address); }

  /// See PrefixMap::may_contain_any.
  bool may_list_any_source(uint32_t first, uint32_t last) const {
    const auto may_list_any = [&](const Matcher& part) { return part.get_sources().may_contain_any(first, last); };
    return may_list_any(first_part_) || std::ranges::any_of(later_parts_, may_list_any);
  }

  /// See Matcher::screen_packets.
  void screen_packets(std::span<const Packet* const> packets, Screening* screenings) const {
    first_part_.screen_packets(packets, screenings);
    if (!later_parts_.empty()) add_later_screenings(packets, screenings);
  }

  /// See Matcher::visit_matches.
  template <typename Visit>
  bool visit_matches(const Packet& packet, Screening screening, Visit&& visit) const {
    if (screening.bits == 0) return false;
    // Beside later parts the first is full, and so reads its rows again instead of the bits of `screening`.
    return first_part_.visit_matches(packet, screening, visit) ||
           std::ranges::any_of(later_parts_, [&](const Matcher& part) { return part.visit_matches(packet, visit); });
  }

  /// See Matcher::visit_endpoint_matches.
  template <typename Visit>
  bool visit_endpoint_matches(const Packet& packet, Visit&& visit) const {
    const auto visit_part = [&](const Matcher& part) { return part.visit_endpoint_matches(packet, visit); };
    return visit_part(first_part_) || std::ranges::any_of(later_parts_, visit_part);
  }

 private:
  template <auto GetAddresses>
  [[gnu::always_inline]] bool may_list(const Address& address) const {
    bool is_listed = (first_part_.*GetAddresses)().may_contain(address);
    for (const Matcher& part : later_parts_) is_listed |= (part.*GetAddresses)().may_contain(address);
    return is_listed;
  }
  void add_later_screenings(std::span<const Packet* const> packets, Screening* screenings) const;

  Matcher first_part_;
  std::vector<Matcher> later_parts_;
};

/// Compiles the rules of `spec` that are no block rules. Throws an Error if they overlap in too many ways.
Matcher compile_other_rules(const Spec& spec);

/// Throws the Error that compiling the rules of `spec` would.
void validate_rule_overlap(const Spec& spec);
/// The same for only the block rules.
void validate_block_overlap(const Spec& spec);

/// Returns whether the block rules, or else the other rules, have the same indexes, content and lists in both specs.
bool have_same_rules(const Spec& left, const Spec& right, bool is_for_blocks);

}  // namespace seawall::rules
