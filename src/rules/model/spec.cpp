#include "rules/model/spec.h"

#include <fmt/format.h>

#include <algorithm>

#include "rules/model/added_fields.h"

namespace seawall::rules {
namespace {

/// Merges overlapping ranges. Adjacent ones stay apart, so that protocols keep their names.
void normalize_ranges(std::vector<Range>& ranges) {
  std::ranges::sort(ranges);
  std::vector<Range> merged;
  for (const Range& range : ranges) {
    if (merged.empty() || range.first > merged.back().last) merged.push_back(range);
    merged.back().last = std::max(merged.back().last, range.last);
  }
  ranges = std::move(merged);
}

void copy_shipped_profile(Spec& spec, const std::string& name) {
  if (spec.profiles.contains(name)) return;
  const auto shipped = std::ranges::find(get_shipped_profiles(), name, &Profile::name);
  if (shipped != get_shipped_profiles().end()) spec.profiles.emplace(name, *shipped);
}

}  // namespace

std::span<const Server> find_servers(const Spec& spec, const Address& address) {
  return std::ranges::equal_range(spec.servers, address, {}, &Server::address);
}

size_t count_all_services(const Spec& spec) {
  size_t count = 0;
  for (const Server& server : spec.servers) count += server.policy->services.size();
  for (const ProtectedPrefix& entry : spec.protected_prefixes) count += entry.policy.services.size();
  return count;
}

std::optional<Prefix> find_parent_prefix(Prefix prefix) {
  if (prefix.length == 0) return std::nullopt;
  const unsigned bit_index = make_host_prefix(prefix.address).length - prefix.length--;
  (bit_index < 64 ? prefix.address.low : prefix.address.high) &= ~(uint64_t{1} << (bit_index % 64));
  return prefix;
}

bool contains_prefix(const Prefix& outer, const Prefix& inner) {
  return outer.length <= inner.length && outer.contains(inner.address);
}

const ProtectedPrefix* find_protected_prefix(const Spec& spec, const Prefix& prefix) {
  // In their order, a prefix precedes those within it.
  auto entry = std::ranges::upper_bound(spec.protected_prefixes, prefix, {}, &ProtectedPrefix::prefix);
  while (entry != spec.protected_prefixes.begin()) {
    if (contains_prefix((--entry)->prefix, prefix)) return &*entry;
  }
  return nullptr;
}

std::optional<Mode> find_prefix_mode(const Spec& spec, const Prefix& prefix) {
  const ProtectedPrefix* entry = find_protected_prefix(spec, prefix);
  return entry == nullptr ? std::nullopt : std::optional(entry->mode);
}

std::string describe_server(const Server& server) {
  if (server.name.empty()) return to_string(server.address);
  return fmt::format("{} {}", to_string(server.address), format_toml_string(server.name));
}

const Service* find_overlapping_service(const Policy& policy, const Policy& other) {
  for (const Service& service : policy.services) {
    const auto overlaps = [&](const Service& candidate) {
      return candidate.transport == service.transport && candidate.ports.first <= service.ports.last &&
             service.ports.first <= candidate.ports.last;
    };
    if (std::ranges::any_of(other.services, overlaps)) return &service;
  }
  return nullptr;
}

void copy_shipped_profiles(Spec& spec, const Policy& policy) {
  for (const Service& service : policy.services) copy_shipped_profile(spec, service.profile_name);
}

Policy normalize_policy(Policy policy) {
  sort_unique(policy.services);
  return policy;
}

void normalize_match(Match& match) {
  for (AddressMatch* addresses : {&match.source, &match.destination}) {
    sort_unique(addresses->prefixes);
    sort_unique(addresses->list_names);
  }
  for (auto* ranges : {&match.protocols, &match.source_ports, &match.destination_ports, &match.lengths, &match.ttls}) {
    normalize_ranges(*ranges);
  }
}

SharedPolicy::SharedPolicy() {
  static const Policy kDefaultPolicy;
  policy_ = {std::shared_ptr<void>(), &kDefaultPolicy};  // Without an owner, it has no reference count to update.
}

void normalize_spec(Spec& spec) {
  const auto complete_policy = [&](auto& policy) {
    policy = normalize_policy(policy);
    copy_shipped_profiles(spec, policy);
  };
  for (auto& [name, profile] : spec.profiles) complete_shipped_profile(profile);
  copy_shipped_profile(spec, kDefaultProfileName);
  for (ProtectedPrefix& entry : spec.protected_prefixes) complete_policy(entry.policy);
  for (Server& server : spec.servers) complete_policy(server.policy);
  for (Rule& rule : spec.rules) normalize_match(rule.match);
  for (auto& [name, prefixes] : spec.lists) sort_unique(prefixes);
  std::ranges::sort(spec.protected_prefixes, {}, &ProtectedPrefix::prefix);
  std::ranges::sort(spec.modes, {}, &ServerMode::address);
  if (!std::ranges::is_sorted(spec.servers, {}, &Server::get_key))
    std::ranges::sort(spec.servers, {}, &Server::get_key);
}

}  // namespace seawall::rules
