#include "rules/changes/hazards.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "rules/changes/server_edit.h"
#include "rules/lookup/source_limits.h"

namespace seawall::rules {
namespace {

constexpr size_t kListedHazardCountMax = 10;
constexpr uint64_t kLargeCountMin = 100;
constexpr std::array kHazardousEffects{Effect::kBlocked, Effect::kUnprotected, Effect::kCannotReconnect,
                                       Effect::kRateCapTightened};

std::vector<Prefix> list_prefixes(const Spec& spec, const AddressMatch& addresses) {
  std::vector<Prefix> prefixes = addresses.prefixes;
  for (const std::string& name : addresses.list_names)
    std::ranges::copy(spec.lists.at(name), std::back_inserter(prefixes));
  return prefixes;
}

/// Half of IPv4, or as much as the global unicast range of IPv6, 2000::/3.
bool covers_most_sources(const Spec& spec, const AddressMatch& sources) {
  double share = 0;
  for (const Prefix& prefix : list_prefixes(spec, sources)) {
    share += std::ldexp(prefix.address.is_ipv4() ? 2 : 8, -prefix.length);
  }
  return sources.matches_all() || share >= 1;
}

bool covers_protected_prefix(const Spec& spec, const AddressMatch& destinations) {
  const auto contains_protected_prefix = [&](const Prefix& prefix) {
    const auto entry = std::ranges::lower_bound(spec.protected_prefixes, prefix, {}, &ProtectedPrefix::prefix);
    return entry != spec.protected_prefixes.end() && contains_prefix(prefix, entry->prefix);
  };
  return destinations.matches_all() ||
         std::ranges::any_of(list_prefixes(spec, destinations), contains_protected_prefix);
}

bool covers_most_ports(const std::vector<Range>& ranges) {
  size_t port_count = 0;
  for (const Range& range : ranges) port_count += range.last - range.first + 1;
  return ranges.empty() || port_count > 32'768;
}

bool covers_value(const std::vector<Range>& ranges, uint32_t value) {
  return ranges.empty() || std::ranges::any_of(ranges, [value](const Range& range) { return range.contains(value); });
}

bool matches_most_packets(const Spec& spec, const Match& match) {
  const bool covers_usual_lengths = covers_value(match.lengths, 60) && covers_value(match.lengths, 1000);
  const bool covers_usual_ttls = covers_value(match.ttls, 50) && covers_value(match.ttls, 120);
  return (covers_value(match.protocols, kProtocolTcp) || covers_value(match.protocols, kProtocolUdp)) &&
         covers_most_ports(match.source_ports) && covers_most_ports(match.destination_ports) && covers_usual_lengths &&
         covers_usual_ttls && match.tcp_flags.mask == 0 && match.payload.empty() &&
         (match.fragment == FragmentMatch::kAll || match.fragment == FragmentMatch::kNone) &&
         covers_most_sources(spec, match.source) && covers_protected_prefix(spec, match.destination);
}

/// Unnamed rules are numbered by position, so the name does not count.
bool has_equivalent_rule(const Spec& spec, const Rule& rule) {
  return std::ranges::any_of(spec.rules, [&](const Rule& other) {
    return other.action == rule.action && other.rate_limit == rule.rate_limit && other.match == rule.match;
  });
}

void append_mode_hazards(const Spec& old_spec, const Spec& new_spec, std::vector<std::string>& hazards) {
  std::vector<Prefix> prefixes;
  for (const Spec* spec : {&old_spec, &new_spec}) {
    std::ranges::transform(spec->protected_prefixes, std::back_inserter(prefixes), &ProtectedPrefix::prefix);
  }
  sort_unique(prefixes);
  for (const Prefix& prefix : prefixes) {
    const Mode new_mode = find_prefix_mode(new_spec, prefix).value_or(Mode::kEnforce);
    if (new_mode == Mode::kEnforce || find_prefix_mode(old_spec, prefix) != Mode::kEnforce) continue;
    hazards.push_back(fmt::format("forward every packet to {}, in the mode {}", to_string(prefix),
                                  format_enum(new_mode, kModeNames)));
  }
}

/// A number that has lost its last digit is at most a tenth of what it was.
template <typename Limits>
void append_rate_hazards(const std::string& table, const Limits& old_limits, const Limits& new_limits,
                         const auto& fields, std::vector<std::string>& hazards) {
  for (const auto& field : fields) {
    const uint32_t old_rate = old_limits.*field.member;
    const uint32_t new_rate = new_limits.*field.member;
    // A rate per minute of 0 leaves it to the profile.
    const bool is_rate = field.key.ends_with("_per_second") || (field.key.ends_with("_per_minute") && new_rate != 0);
    if (!is_rate || old_rate == 0 || new_rate > old_rate / 10) continue;
    hazards.push_back(fmt::format("lower {}.{} from {} to {}", table, field.key, old_rate, new_rate));
  }
}

/// Returns the limits `name` of `spec`. An unset source_flows_per_minute becomes the highest rate that the profiles of
/// their services allow.
ServerLimits resolve_limits(const Spec& spec, const std::string& name) {
  ServerLimits limits = spec.limits.at(name);
  uint32_t& rate = limits.source_flows_per_minute;
  if (rate != 0) return limits;
  const auto add_policy = [&](const Policy& policy) {
    if (policy.limits_name != name) return;
    for (const Service& service : policy.services) {
      const auto profile = spec.profiles.find(service.profile_name);
      const uint32_t profile_rate = profile == spec.profiles.end() ? 0 : profile->second.source_flows_per_minute;
      rate = std::max(rate, profile_rate != 0 ? profile_rate : kDefaultSourceFlowsPerMinute);
    }
  };
  for (const ProtectedPrefix& prefix : spec.protected_prefixes) add_policy(prefix.policy);
  for (const Server& server : spec.servers) add_policy(server.policy);
  return limits;
}

/// Returns whether the rules that decide for a flow are the same, and in the same order.
bool have_equal_deciding_rules(const Spec& old_spec, const Spec& new_spec) {
  const auto select_deciding = std::views::filter(
      [](const Rule& rule) { return rule.action == Action::kAllow || rule.action == Action::kDeny; });
  const auto get_meaning = [](const Rule& rule) { return std::tie(rule.action, rule.match); };
  return std::ranges::equal(old_spec.rules | select_deciding, new_spec.rules | select_deciding, {}, get_meaning,
                            get_meaning);
}

/// Returns the counts that decide whether `effect` is a hazard.
const EffectCounts& select_counts(const Spec& old_spec, const Spec& new_spec, const Impact& impact, Effect effect) {
  // Unchanged caps and closed ports begin to apply when a server starts to enforce, which is the purpose of that step.
  const bool exempts_mode_changes = (effect == Effect::kCannotReconnect || effect == Effect::kRateCapTightened) &&
                                    impact.effects.counts[static_cast<size_t>(Effect::kModeChanged)] != 0 &&
                                    old_spec.limits == new_spec.limits &&
                                    std::ranges::equal(old_spec.protected_prefixes, new_spec.protected_prefixes, {},
                                                       &ProtectedPrefix::policy, &ProtectedPrefix::policy);
  return exempts_mode_changes ? impact.same_mode_effects : impact.effects;
}

}  // namespace

bool is_large_share(uint64_t count, uint64_t total_count) {
  return count >= kLargeCountMin || (count >= 10 && count * 10 >= total_count);
}

std::optional<std::string> find_removal_hazard(size_t removed_count, size_t server_count) {
  if (!is_large_share(removed_count, server_count)) return std::nullopt;
  return fmt::format("remove {} of the {} listed servers", removed_count, server_count);
}

std::optional<std::string> find_rule_hazard(const Spec& spec, const Rule& rule) {
  if (rule.action == Action::kCount || rule.action == Action::kExempt || !matches_most_packets(spec, rule.match))
    return std::nullopt;
  const bool has_tcp = covers_value(rule.match.protocols, kProtocolTcp);
  const bool has_udp = covers_value(rule.match.protocols, kProtocolUdp);
  const std::string_view consequence = rule.action == Action::kBlock  ? "disconnects the players"
                                       : rule.action == Action::kDeny ? "keeps new players out"
                                       : rule.rate_limit              ? "lets any flood keep new players out"
                                                                      : "forwards floods";
  return fmt::format("{} nearly all {} traffic by the rule {}, which {}", format_enum(rule.action, kActionNames),
                     has_tcp && has_udp ? "TCP and UDP" : (has_tcp ? "TCP" : "UDP"), rule.name, consequence);
}

size_t count_removed_servers(const Spec& old_spec, const Spec& new_spec) {
  size_t removed_count = 0;
  for (size_t index = 0; index < old_spec.servers.size();) {
    const std::span<const Server> old_servers = find_servers(old_spec, old_spec.servers[index].address);
    const std::span<const Server> new_servers = find_servers(new_spec, old_servers[0].address);
    const size_t replaced_count = std::ranges::count_if(old_servers, [&](const Server& server) {
      return std::ranges::any_of(new_servers, [&](const Server& other) { return is_conflicting(server, other); });
    });
    removed_count += old_servers.size() - std::min(replaced_count, new_servers.size());  // Each replaces at most one.
    index += old_servers.size();
  }
  return removed_count;
}

std::vector<std::string> find_hazards(const Spec& old_spec, const Spec& new_spec) {
  std::vector<std::string> hazards;
  if (auto hazard = find_removal_hazard(count_removed_servers(old_spec, new_spec), old_spec.servers.size())) {
    hazards.push_back(*hazard + " (--servers keep leaves them)");
  }
  for (const Rule& rule : new_spec.rules) {
    std::optional<std::string> hazard = find_rule_hazard(new_spec, rule);
    // An unchanged rule can become a hazard through its lists.
    if (!hazard || (has_equivalent_rule(old_spec, rule) && find_rule_hazard(old_spec, rule))) continue;
    hazards.push_back(std::move(*hazard));
  }
  append_mode_hazards(old_spec, new_spec, hazards);
  append_rate_hazards("site", old_spec.site, new_spec.site, kSiteLimitFields, hazards);
  for (const auto& [name, limits] : new_spec.limits) {
    if (old_spec.limits.contains(name) && old_spec.limits.at(name) != limits)
      append_rate_hazards("limits." + name, resolve_limits(old_spec, name), limits, kServerLimitFields, hazards);
  }
  return hazards;
}

bool can_have_session_hazards(const Spec& old_spec, const Spec& new_spec) {
  const auto select_parts = [](const Spec& spec) {
    return std::tie(spec.limits, spec.profiles, spec.lists, spec.protected_prefixes, spec.modes, spec.servers);
  };
  const auto is_new_block = [&](const Rule& rule) {
    return rule.action == Action::kBlock && !has_equivalent_rule(old_spec, rule);
  };
  return select_parts(old_spec) != select_parts(new_spec) || std::ranges::any_of(new_spec.rules, is_new_block) ||
         !have_equal_deciding_rules(old_spec, new_spec);
}

bool is_conclusive_sample(const Spec& old_spec, const Spec& new_spec, const Impact& sample, double fraction) {
  // Reading this many takes a few milliseconds, and gives a small site exact counts.
  constexpr uint64_t kSessionCountMin = 200'000;
  // Such a sample misses all of kLargeCountMin sessions with a probability of 0.8^100 = 2e-10.
  constexpr double kUnaffectedFractionMin = 0.2;
  if (sample.session_count < kSessionCountMin) return false;
  uint64_t largest_count = 0;
  for (const Effect effect : kHazardousEffects) {
    largest_count =
        std::max(largest_count, select_counts(old_spec, new_spec, sample, effect).counts[static_cast<size_t>(effect)]);
  }
  return largest_count >= kLargeCountMin || (largest_count == 0 && fraction >= kUnaffectedFractionMin);
}

std::vector<std::string> find_session_hazards(const Spec& old_spec, const Spec& new_spec, const Impact& impact,
                                              double share_min) {
  std::vector<std::string> hazards;
  for (const Effect effect : kHazardousEffects) {
    const auto index = static_cast<size_t>(effect);
    const auto& [counts, examples] = select_counts(old_spec, new_spec, impact, effect);
    const std::optional<SessionKey>& example = examples[index];
    if (!example || !is_large_share(counts[index], impact.session_count)) continue;
    if (static_cast<double>(counts[index]) < share_min * static_cast<double>(impact.session_count)) continue;
    hazards.push_back(fmt::format("affect {}{} of the {} established sessions, such as {}: they {}",
                                  impact.is_estimate ? "about " : "", counts[index], impact.session_count,
                                  to_string(*example), kEffectNames[index].description));
  }
  return hazards;
}

std::string describe_hazards(std::span<const std::string> hazards) {
  std::string text = "the change is refused, because it would";
  for (const std::string& hazard : hazards.first(std::min(hazards.size(), kListedHazardCountMax)))
    text += "\n  - " + hazard;
  if (hazards.size() > kListedHazardCountMax)
    text += fmt::format("\n  ({} more)", hazards.size() - kListedHazardCountMax);
  return text +
         "\nCheck that the input is complete. If this is intended, repeat it with --confirm, or confirm=1 in the API";
}

}  // namespace seawall::rules
