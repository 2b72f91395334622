#include "rules/lookup/rule_set.h"

#include <map>
#include <utility>
#include <vector>

#include "rules/lookup/customer_matcher.h"
#include "rules/lookup/stable_indexes.h"

namespace seawall::rules {
namespace {

std::vector<uint32_t> assign_budget_indexes(const Spec& spec, const RuleSet* previous) {
  std::map<std::string_view, uint32_t> indexes_by_name;
  for (uint32_t index = 0; previous != nullptr && index < previous->get_rules().size(); ++index) {
    const Rule& rule = previous->get_rules()[index];
    if (!is_timed_block(rule)) indexes_by_name[rule.name] = previous->get_budget_index(index);
  }
  std::vector<std::optional<uint32_t>> previous_indexes;
  for (const Rule& rule : spec.rules) {
    if (is_timed_block(rule)) continue;
    const auto earlier = indexes_by_name.extract(rule.name);
    previous_indexes.push_back(earlier ? std::optional(earlier.mapped()) : std::nullopt);
  }
  const std::vector<uint32_t> assigned = assign_stable_indexes(previous_indexes, 0, kRuleCountMax);
  std::vector<uint32_t> indexes;
  indexes.reserve(spec.rules.size());
  auto next = assigned.begin();
  for (const Rule& rule : spec.rules) indexes.push_back(is_timed_block(rule) ? 0 : *next++);
  return indexes;
}

bool are_enforced(const auto& entries) {
  return std::ranges::all_of(entries, [](const auto& entry) { return entry.mode == Mode::kEnforce; });
}

std::shared_ptr<const CustomerMatcher> compile_customers(const Spec& spec, const RuleSet* previous) {
  if (std::ranges::all_of(spec.customers, &Bytes::empty, &Customer::encoded_rules)) return nullptr;
  if (previous == nullptr) return std::make_shared<const CustomerMatcher>(spec, nullptr, nullptr);
  return std::make_shared<const CustomerMatcher>(spec, previous->get_customer_rules(), &previous->get_spec());
}

}  // namespace

RuleSet::RuleSet(Spec spec, const RuleSet* previous)
    : spec_(std::move(spec)),
      servers_(spec_, previous == nullptr ? nullptr : &previous->servers_),
      budget_indexes_(assign_budget_indexes(spec_, previous)),
      is_enforced_everywhere_(are_enforced(spec_.protected_prefixes) && are_enforced(spec_.modes)),
      customer_rules_(compile_customers(spec_, previous)) {
  const bool keeps_blocks = previous != nullptr && have_same_rules(previous->spec_, spec_, /*is_for_blocks=*/true);
  const bool keeps_others = previous != nullptr && have_same_rules(previous->spec_, spec_, /*is_for_blocks=*/false);
  block_rules_ = keeps_blocks ? previous->block_rules_.copy_for_spec(spec_) : BlockMatcher(spec_);
  other_rules_ = keeps_others ? previous->other_rules_.copy_for_spec(spec_) : compile_other_rules(spec_);
  header_screen_ = keeps_blocks && keeps_others ? previous->header_screen_ : HeaderScreen(spec_);
  for (uint32_t network = 0; network < are_special_networks_.size(); ++network) {
    const uint32_t first = network << 24;
    const uint32_t last = first | 0xff'ffff;
    are_special_networks_[network] = servers_.get_protected_addresses().may_contain_any(first, last) ||
                                     block_rules_.may_list_any_source(first, last) ||
                                     other_rules_.get_sources().may_contain_any(first, last);
  }
}

static bool may_allow_protocol(const Rule& rule, uint8_t protocol) {
  const auto has_protocol = [&](const Range& range) { return range.contains(protocol); };
  return rule.action == Action::kAllow &&
         (rule.match.protocols.empty() || std::ranges::any_of(rule.match.protocols, has_protocol));
}

bool RuleSet::may_allow_flow(const Packet& packet) const {
  return other_rules_.visit_endpoint_matches(
      packet, [&](uint32_t rule_index) { return may_allow_protocol(spec_.rules[rule_index], packet.protocol); });
}

std::optional<uint32_t> RuleSet::find_source_allow_rule(const Packet& packet) const {
  std::optional<uint32_t> found;
  other_rules_.visit_endpoint_matches(packet, [&](uint32_t rule_index) {
    const Rule& rule = spec_.rules[rule_index];
    if (may_allow_protocol(rule, packet.protocol) && !rule.match.source.matches_all())
      found = std::min(found.value_or(rule_index), rule_index);
    return false;
  });
  return found;
}

}  // namespace seawall::rules
