#include "rules/changes/class_change.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace seawall::rules {

bool may_change_timeout_classes(const RuleSet& old_rules, const RuleSet& new_rules) {
  const Spec& old_spec = old_rules.get_spec();
  const Spec& new_spec = new_rules.get_spec();
  const auto has_same_services = [](const ProtectedPrefix& left, const ProtectedPrefix& right) {
    return left.prefix == right.prefix && left.policy.services == right.policy.services;
  };
  if (old_spec.timeouts != new_spec.timeouts || old_spec.profiles != new_spec.profiles ||
      !std::ranges::equal(old_spec.protected_prefixes, new_spec.protected_prefixes, has_same_services)) {
    return true;
  }
  absl::flat_hash_set<std::pair<const CompiledPolicy*, const CompiledPolicy*>> compared_policies;
  const auto has_changed = [&](const Server& server) {
    const CompiledPolicy* old_policy = old_rules.find_server(server.address).policy;
    const CompiledPolicy* new_policy = new_rules.find_server(server.address).policy;
    return compared_policies.emplace(old_policy, new_policy).second && !old_policy->has_same_classes(*new_policy);
  };
  return std::ranges::any_of(old_spec.servers, has_changed) || std::ranges::any_of(new_spec.servers, has_changed);
}

bool raise_timeout_class(const RuleSet& rules, SessionEntry& session) {
  const Timeouts& timeouts = rules.get_spec().timeouts;
  if (timeouts[session.value.timeout_class] >= rules.get_longest_timeout(session.key.transport)) return false;
  const CompiledService* service = rules.find_service(session.key).service;
  if (service == nullptr) return false;
  const auto service_class = static_cast<uint8_t>(service->timeout_class);
  if (timeouts[service_class] <= timeouts[session.value.timeout_class]) return false;
  session.value.timeout_class = service_class;
  return true;
}

}  // namespace seawall::rules
