#include "rules/model/customer.h"

#include <fmt/format.h>

#include "base/error.h"
#include "rules/formats/syntax.h"
#include "rules/model/customer_rule.h"
#include "rules/model/flow_filter.h"

namespace seawall::rules {
namespace {

template <typename Item>
const Item* find_named_item(const std::vector<Item>& items, std::string Item::* key, std::string_view name) {
  const auto item = std::ranges::lower_bound(items, name, std::less<>(), key);
  return item != items.end() && (*item).*key == name ? &*item : nullptr;
}

void validate_time(std::optional<int64_t> time) {
  if (time && (*time < 0 || *time > kExpiryTimeMax)) throw Error("the time {} is not in the years 1970 to 9999", *time);
}

void validate_customer_rule(const CustomerRule& rule) {
  if (!rule.name.empty()) parse_name(rule.name);
  if (rule.action != Action::kDeny && rule.action != Action::kBlock) throw Error(R"(action must be "deny" or "block")");
  for (const auto* ranges : {&rule.source_ports, &rule.destination_ports, &rule.lengths}) {
    if (ranges->size() > kCustomerRangeCountMax)
      throw Error("a condition has {} ranges, and the limit is {}", ranges->size(), kCustomerRangeCountMax);
    for (const Range& range : *ranges) {
      if (range.first > range.last) throw Error("the range {} is out of order", format_range(range));
    }
  }
  if (rule.payload.size() > kPayloadPatternLengthMax)
    throw Error("payload has {} bytes, and the limit is {}", rule.payload.size(), kPayloadPatternLengthMax);
  if (rule.payload.empty() && rule.payload_offset != 0) throw Error("payload_offset needs a payload; add one");
  validate_time(rule.expiry_time);
  if (rule == CustomerRule{.name = rule.name, .action = rule.action, .expiry_time = rule.expiry_time}) {
    throw Error(R"(a rule without a condition drops every packet; add one, such as "source": ["0.0.0.0/0", "::/0"])");
  }
}

}  // namespace

const Customer* find_customer(const Spec& spec, std::string_view server_name) {
  return find_named_item(spec.customers, &Customer::server_name, server_name);
}

std::string_view get_tenant(const Spec& spec, std::string_view server_name) {
  const Customer* customer = find_customer(spec, server_name);
  return customer == nullptr ? std::string_view() : customer->tenant;
}

bool LaterAssignment::covers_flow(const SessionKey& key) const {
  return ports.empty() || std::ranges::any_of(ports, [&](const ServerPorts& range) {
           return range.address == key.server && range.transport == key.transport && range.first <= key.server_port &&
                  key.server_port <= range.last;
         });
}

bool is_former_flow(const Customer& customer, const SessionKey& key) {
  const uint64_t flow_hash = hash_flow(key);
  return may_contain_flow(customer.former_flows, flow_hash) ||
         std::ranges::any_of(customer.later_assignments, [&](const LaterAssignment& later) {
           return later.covers_flow(key) && may_contain_flow(later.former_flows, flow_hash);
         });
}

int64_t get_assignment_time(const Customer& customer, const SessionKey& key) {
  int64_t time = customer.assignment_time;
  for (const LaterAssignment& later : customer.later_assignments) {
    if (later.covers_flow(key)) time = std::max(time, later.time);
  }
  return time;
}

const ApiToken* find_token(const Spec& spec, std::string_view name) {
  return find_named_item(spec.tokens, &ApiToken::name, name);
}

std::string get_rule_name(const CustomerRule& rule, size_t index) {
  return rule.name.empty() ? fmt::format("rule-{}", index + 1) : rule.name;
}

void validate_customer_rules(std::span<const CustomerRule> rules) {
  if (rules.size() > kCustomerRuleCountMax)
    throw Error("{} rules exceed the limit of {} per server; merge some", rules.size(), kCustomerRuleCountMax);
  size_t prefix_count = 0;
  for (size_t index = 0; index < rules.size(); ++index) {
    const CustomerRule& rule = rules[index];
    try {
      validate_customer_rule(rule);
    } catch (const Error& error) {
      throw Error("rules[{}]: {}", index, error.what());
    }
    if (!rule.name.empty() && std::ranges::count(rules.first(index), rule.name, &CustomerRule::name) != 0)
      throw Error("two rules are named {}; rename one", rule.name);
    prefix_count += rule.sources.size() + rule.excluded_sources.size();
  }
  if (prefix_count > kCustomerPrefixCountMax)
    throw Error("{} prefixes exceed the limit of {} per server; merge some", prefix_count, kCustomerPrefixCountMax);
}

void validate_token(const ApiToken& token) {
  parse_name(token.name);
  if (!token.tenant.empty()) parse_name(token.tenant);
  if (token.hash.size() != kTokenHashSize)
    throw Error("the hash of the token {} has {} bytes, not {}", token.name, token.hash.size(), kTokenHashSize);
  if (list_scope_names(token.scopes).empty()) throw Error("the token {} has no scope; give at least one", token.name);
  if (!token.tenant.empty() && (token.scopes & ~kTenantScopes) != 0) {
    throw Error("a tenant's token cannot have the scope {}; choose from {}",
                fmt::join(list_scope_names(token.scopes & ~kTenantScopes), ", "),
                fmt::join(list_scope_names(kTenantScopes), ", "));
  }
  validate_time(token.creation_time);
  validate_time(token.expiry_time);
}

void validate_customers(const Spec& spec) {
  if (std::ranges::adjacent_find(spec.customers, std::greater_equal(), &Customer::server_name) !=
          spec.customers.end() ||
      std::ranges::adjacent_find(spec.tokens, std::greater_equal(), &ApiToken::name) != spec.tokens.end()) {
    throw Error("the customers or the tokens are repeated or not in ascending order");
  }
  for (const Customer& customer : spec.customers) {
    if (customer.server_name.empty()) throw Error("a customer has no server name");
    if (!customer.tenant.empty()) parse_name(customer.tenant);
    validate_time(customer.assignment_time);
    for (const LaterAssignment& later : customer.later_assignments) validate_time(later.time);
  }
  if (std::ranges::adjacent_find(spec.once_shared_addresses, std::greater_equal()) != spec.once_shared_addresses.end())
    throw Error("once_shared_addresses are repeated or not in ascending order");
  std::ranges::for_each(spec.tokens, validate_token);
}

}  // namespace seawall::rules
