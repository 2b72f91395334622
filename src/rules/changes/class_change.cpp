#include "rules/changes/class_change.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace seawall::rules {
namespace {

bool is_server_removed(const RuleSet& old_rules, const RuleSet& new_rules, const Address& address) {
  return find_servers(new_rules.get_spec(), address).empty() && !find_servers(old_rules.get_spec(), address).empty();
}

}  // namespace

bool may_change_timeout_classes(const RuleSet& old_rules, const RuleSet& new_rules) {
  const Spec& old_spec = old_rules.get_spec();
  const Spec& new_spec = new_rules.get_spec();
  const auto has_same_services = [](const ProtectedPrefix& left, const ProtectedPrefix& right) {
    return left.prefix == right.prefix && left.policy.services == right.policy.services;
  };
  if (old_spec.profiles != new_spec.profiles ||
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

std::optional<TimeoutClass> find_new_timeout_class(const RuleSet* old_rules, const RuleSet& new_rules,
                                                   const SessionEntry& session) {
  const CompiledService* service = new_rules.find_service(session.key).service;
  if (service == nullptr) return std::nullopt;
  const auto new_class = static_cast<uint8_t>(service->timeout_class);
  if (new_class == session.value.timeout_class) return std::nullopt;
  const CompiledService* old_service = old_rules != nullptr ? old_rules->find_service(session.key).service : nullptr;
  if (old_service != nullptr && old_service->timeout_class == service->timeout_class) return std::nullopt;
  const Timeouts& timeouts = new_rules.get_spec().timeouts;
  if (timeouts[new_class] >= timeouts[session.value.timeout_class]) return service->timeout_class;
  if (old_rules == nullptr) return std::nullopt;
  // An imported session may have a longer class than its service on purpose. No operator chose the class that remains
  // for the sessions of a closed port or a removed server.
  const bool may_shorten = service->is_open && old_service != nullptr &&
                           static_cast<uint8_t>(old_service->timeout_class) == session.value.timeout_class &&
                           !is_server_removed(*old_rules, new_rules, session.key.server);
  if (!may_shorten) return std::nullopt;
  return service->timeout_class;
}

}  // namespace seawall::rules
