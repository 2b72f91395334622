#include "rules/model/validation.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/error.h"
#include "rules/formats/syntax.h"
#include "rules/model/policy_table.h"

namespace seawall::rules {
namespace {

void require_count(size_t count, size_t count_max, std::string_view description) {
  if (count > count_max) throw Error("{} {} exceed the limit of {}; remove some", count, description, count_max);
}

template <typename Elements, typename Projection = std::identity>
void require_ascending(const Elements& elements, std::string_view description, Projection projection = {}) {
  if (std::ranges::adjacent_find(elements, std::greater_equal(), projection) != elements.end()) {
    throw Error("the {} are repeated or not in ascending order", description);
  }
}

template <typename Map>
std::vector<std::string_view> get_keys(const Map& map) {
  std::vector<std::string_view> keys;
  keys.reserve(map.size());
  for (const auto& [key, value] : map) keys.push_back(key);
  return keys;
}

template <typename Map>
void validate_names(const Map& map, std::string_view description) {
  require_count(map.size(), kNamedItemCountMax, description);
  for (const auto& [name, value] : map) parse_name(name);
}

template <typename Limits, typename Fields>
void validate_limits(const Limits& limits, const Fields& fields) {
  for (const auto& field : fields) {
    if (limits.*field.member > field.maximum) {
      throw Error("{} = {} exceeds {}", field.key, limits.*field.member, field.maximum);
    }
  }
}

void validate_ranges(const std::vector<Range>& ranges, uint16_t maximum) {
  int previous_last = -1;
  for (const Range& range : ranges) {
    if (range.first <= previous_last || range.first > range.last || range.last > maximum) {
      throw Error("the range {} is out of order or exceeds {}", format_range(range), maximum);
    }
    previous_last = range.last;
  }
}

bool allows_protocol(const Match& match, uint8_t protocol) {
  return match.protocols.empty() ||
         std::ranges::any_of(match.protocols, [&](const Range& range) { return range.contains(protocol); });
}

/// A rule that no packet can match is a mistake that would silently let traffic pass or drop.
void require_satisfiable(const Match& match) {
  const bool has_ports = !match.source_ports.empty() || !match.destination_ports.empty();
  if (has_ports && !allows_protocol(match, kProtocolTcp) && !allows_protocol(match, kProtocolUdp)) {
    throw Error("only TCP and UDP have ports; change protocol or remove the condition on ports");
  }
  if (match.tcp_flags.mask != 0 && !allows_protocol(match, kProtocolTcp)) {
    throw Error("only TCP has flags; change protocol or remove tcp_flags");
  }
  if (match.fragment == FragmentMatch::kLater && (has_ports || match.tcp_flags.mask != 0)) {
    throw Error(R"(a later fragment has no ports or flags; remove those conditions or fragment = "later")");
  }
  if (match.payload.empty() && match.payload_offset != 0) throw Error("payload_offset needs a payload; add one");
}

void validate_match_values(const Match& match) {
  for (const auto* ranges : {&match.protocols, &match.ttls}) validate_ranges(*ranges, UINT8_MAX);
  for (const auto* ranges : {&match.source_ports, &match.destination_ports, &match.lengths}) {
    validate_ranges(*ranges, UINT16_MAX);
  }
  require_count(match.payload.size(), kPayloadPatternLengthMax, "payload bytes");
  const auto is_impossible = [](MaskedByte byte) { return (byte.value & ~byte.mask) != 0; };
  if (is_impossible(match.tcp_flags) || std::ranges::any_of(match.payload, is_impossible)) {
    throw Error("an expected byte has bits outside its mask");
  }
  if (match.fragment != FragmentMatch::kAll &&
      std::ranges::count(kFragmentMatchNames, match.fragment, &EnumName<FragmentMatch>::value) == 0) {
    throw Error("the fragment condition {} is unknown", static_cast<int>(match.fragment));
  }
}

void validate_settings(const Spec& spec) {
  if (spec.version == 0 || spec.version > kVersionMax)
    throw Error("version {} is not from 1 to {}", spec.version, kVersionMax);
  for (const Duration timeout : spec.timeouts) {
    if (timeout < kTimeoutMin || timeout > kTimeoutMax)
      throw Error("the timeout {} is out of range", format_duration(timeout));
  }
  validate_limits(spec.site, kSiteLimitFields);
  for (const auto& [name, limits] : spec.limits) validate_limits(limits, kServerLimitFields);
  validate_names(spec.limits, "limit sets");
  validate_names(spec.profiles, "profiles");
  for (const auto& [name, profile] : spec.profiles) {
    require_count(profile.get_cached_queries().size(), kPatternCountMax, "cached queries");
    std::ranges::for_each(profile.get_cached_queries(), validate_cached_query);
  }
  validate_names(spec.lists, "prefix lists");
  if (!spec.limits.contains(kDefaultLimitsName) || !spec.profiles.contains(kDefaultProfileName)) {
    throw Error("the default limits or the default profile are missing");
  }
}

void validate_servers(const Spec& spec, const ItemValidator& validator) {
  if (spec.protected_prefixes.empty()) throw Error("no prefix is protected; add a [[protected]] table");
  require_count(spec.protected_prefixes.size(), kProtectedPrefixCountMax, "protected prefixes");
  require_ascending(spec.protected_prefixes, "protected prefixes", &ProtectedPrefix::prefix);
  require_ascending(spec.servers, "servers", &Server::get_key);
  for (auto first = spec.servers.begin(); first != spec.servers.end();) {
    const auto last =
        std::find_if(first, spec.servers.end(), [&](const Server& server) { return server.address != first->address; });
    validate_shared_address({std::exchange(first, last), last});
  }
  require_count(spec.modes.size(), kNamedItemCountMax, "modes of servers");
  require_ascending(spec.modes, "addresses in [modes]", &ServerMode::address);
  for (const ServerMode& entry : spec.modes) validator.validate_server_address(entry.address);
  PolicyTable policies;
  for (const ProtectedPrefix& entry : spec.protected_prefixes) policies.add_policy(entry.policy);
  for (const Server& server : spec.servers) {
    validator.validate_server_address(server.address);
    parse_free_text(server.name);
    policies.add_policy(server.policy);
  }
  validate_server_totals(spec.servers.size(), count_all_services(spec));
  for (const Policy* policy : policies.get_policies()) {
    validator.validate_policy(*policy);
    for (const Service& service : policy->services) {
      if (!spec.profiles.contains(service.profile_name)) throw Error("the profile {} is missing", service.profile_name);
    }
  }
}

void validate_rules(const Spec& spec, const ItemValidator& validator) {
  validate_rule_totals(spec);
  for (const auto& [name, feed] : spec.feeds) {
    validator.validate_list_name(name);
    validate_feed(feed);
  }
  for (const auto& [name, prefixes] : spec.lists) require_ascending(prefixes, "prefixes of a list");
  absl::flat_hash_set<std::string_view> names;
  for (const Rule& rule : spec.rules) {
    validator.validate_rule(rule);
    if (!names.insert(rule.name).second) throw Error("two rules are named {}; rename one", rule.name);
  }
}

}  // namespace

void validate_rule_totals(const Spec& spec) {
  const std::vector<Rule>& rules = spec.rules;
  const size_t block_count = std::ranges::count_if(rules, is_timed_block);
  if (block_count > kTimedBlockCountMax)
    throw Error("more than {} timed blocks; put many sources into a list", kTimedBlockCountMax);
  if (rules.size() - block_count > kRuleCountMax)
    throw Error("more than {} rules; merge some with lists", kRuleCountMax);
  size_t prefix_count = 0;
  for (const auto& [name, prefixes] : spec.lists) prefix_count += prefixes.size();
  for (const Rule& rule : rules)
    prefix_count += rule.match.source.prefixes.size() + rule.match.destination.prefixes.size();
  require_count(prefix_count, kPrefixCountMax, "prefixes");
}

void validate_server_totals(size_t server_count, size_t service_total) {
  require_count(server_count, kServerCountMax, "servers");
  require_count(service_total, kServiceTotalMax, "services of all servers");
}

void validate_shared_address(std::span<const Server> servers) {
  if (servers.size() < 2) return;
  size_t service_count = 0;
  for (const Server& server : servers) service_count += server.policy->services.size();
  require_count(service_count, kServiceCountMax, "services at one address");
  for (size_t index = 0; index < servers.size(); ++index) {
    const Server& server = servers[index];
    if (!server.can_share_address() || std::ranges::count(servers.first(index), server.name, &Server::name) != 0) {
      throw Error("the servers at {} need names and ports of their own to share the address",
                  to_string(server.address));
    }
    for (const Server& other : servers.first(index)) {
      if (const Service* service = find_overlapping_service(server.policy, other.policy)) {
        throw Error("{} of {} overlaps the ports of {}; servers that share an address need different ports",
                    format_service(*service), describe_server(server), quote_value(other.name));
      }
    }
  }
}

void validate_spec(const Spec& spec) {
  const ItemValidator validator(spec);
  validate_settings(spec);
  validate_servers(spec, validator);
  validate_rules(spec, validator);
  validate_customers(spec);
}

ItemValidator::ItemValidator(const Spec& spec) : spec_(spec) {
  std::vector<PrefixMap::Item> items;
  items.reserve(spec.protected_prefixes.size());
  for (const ProtectedPrefix& entry : spec.protected_prefixes) items.push_back({entry.prefix});
  std::ranges::sort(items);
  protected_addresses_ = PrefixMap(items, [](uint32_t /*outer_value*/, uint32_t /*label*/) { return 1; });
}

void ItemValidator::validate_limits_name(const std::string& name) const {
  if (spec_.limits.contains(name)) return;
  throw Error("no [limits.NAME] table is named {}; {}", quote_value(name), suggest_word(name, get_keys(spec_.limits)));
}

void ItemValidator::validate_list_name(const std::string& name) const {
  if (spec_.lists.contains(name)) return;
  throw Error("no [lists.NAME] table is named {}; {}", quote_value(name), suggest_word(name, get_keys(spec_.lists)));
}

void ItemValidator::validate_service(const Service& service) const {
  validate_ranges({service.ports}, UINT16_MAX);
  if (spec_.profiles.contains(service.profile_name)) return;
  std::vector<std::string_view> names = get_keys(spec_.profiles);
  for (const Profile& profile : get_shipped_profiles()) {
    if (profile.name == service.profile_name) return;
    names.push_back(profile.name);
  }
  sort_unique(names);
  throw Error("unknown profile {}; {}", quote_value(service.profile_name), suggest_word(service.profile_name, names));
}

void ItemValidator::validate_policy(const Policy& policy) const {
  validate_limits_name(policy.limits_name);
  require_count(policy.services.size(), kServiceCountMax, "services");
  require_ascending(policy.services, "services");
  const Service* previous = nullptr;
  for (const Service& service : policy.services) {
    validate_service(service);
    if (previous != nullptr && previous->transport == service.transport && previous->ports == service.ports) {
      throw Error("the services {} and {} have the same ports; remove one", format_service(*previous),
                  format_service(service));
    }
    previous = &service;
  }
}

void ItemValidator::validate_server_address(const Address& address) const {
  if (protected_addresses_.find(address) != 0) return;
  throw Error("the server {} is outside every protected prefix; add a [[protected]] table that contains it",
              to_string(address));
}

void ItemValidator::validate_rule(const Rule& rule) const {
  parse_name(rule.name);
  if (rule.expiry_time && (*rule.expiry_time < 0 || *rule.expiry_time > kExpiryTimeMax)) {
    throw Error("the expiry time is not in the years 1970 to 9999");
  }
  if (rule.action == Action::kRateLimit && !rule.rate_limit) {
    throw Error(R"(the action "rate_limit" needs packets_per_second; add it)");
  }
  if (rule.rate_limit && rule.action != Action::kRateLimit && rule.action != Action::kAllow) {
    throw Error(R"(only the actions "allow" and "rate_limit" take packets_per_second; remove it)");
  }
  for (const AddressMatch* addresses : {&rule.match.source, &rule.match.destination}) {
    require_ascending(addresses->prefixes, "prefixes of a rule");
    require_ascending(addresses->list_names, "lists of a rule");
    for (const std::string& name : addresses->list_names) validate_list_name(name);
  }
  if (rule.action == Action::kBlock && rule.match == Match{}) {
    throw Error(
        R"(a "block" without a condition drops every session; add one, such as source = ["0.0.0.0/0", "::/0"])");
  }
  validate_match_values(rule.match);
  require_satisfiable(rule.match);
}

}  // namespace seawall::rules
