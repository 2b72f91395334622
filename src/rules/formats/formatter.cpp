#include "rules/formats/formatter.h"

#include <fmt/format.h>

#include "rules/formats/customer_format.h"
#include "rules/formats/syntax.h"

namespace seawall::rules {
namespace {

constexpr size_t kInlineElementCountMax = 6;

std::string format_string_key(std::string_view key, std::string_view value) {
  return fmt::format("{} = {}\n", key, format_toml_string(value));
}

template <typename Elements, typename Format>
std::vector<std::string> format_elements(const Elements& elements, Format&& format) {
  std::vector<std::string> literals;
  literals.reserve(elements.size());
  for (const auto& element : elements) literals.push_back(format_toml_string(format(element)));
  return literals;
}

/// Returns nothing for an empty list. A long list has one element per line, so that line-based tools work on it.
std::string format_list_key(std::string_view key, const std::vector<std::string>& literals) {
  if (literals.empty()) return "";
  if (literals.size() <= kInlineElementCountMax) return fmt::format("{} = [{}]\n", key, fmt::join(literals, ", "));
  return fmt::format("{} = [\n  {},\n]\n", key, fmt::join(literals, ",\n  "));
}

std::vector<std::string> format_prefixes(const std::vector<Prefix>& prefixes) {
  return format_elements(prefixes, [](const Prefix& prefix) { return to_string(prefix); });
}

std::string format_named_header(std::string_view table, std::string_view name) {
  const bool needs_quotes = name.find('.') != std::string_view::npos;
  return fmt::format("[{}.{}]\n", table, needs_quotes ? format_toml_string(name) : std::string(name));
}

/// Returns whether `field` is a limit on weak traffic that a file should leave to the parser, which raises it from
/// `inherited` to fit max_weak_sessions. A stated limit would instead lower that quota, now or after an edit.
bool is_derived_limit(const LimitField<ServerLimits>& field, const ServerLimits& limits, ServerLimits inherited) {
  if (!field.key.starts_with("weak_")) return false;
  ServerLimits raised = limits;
  raised.raise_weak_limits([&](std::string_view key) { return key == field.key; });
  if (raised.compute_weak_session_quota() < limits.max_weak_sessions) return true;  // Earlier releases allowed that.
  inherited.max_weak_sessions = limits.max_weak_sessions;
  inherited.raise_weak_limits([](std::string_view /*key*/) { return false; });
  return limits.*field.member == inherited.*field.member;
}

/// Such a field is omitted, so that commit 6a3d1eb can read the text of every set that it can decode.
template <typename Limits>
bool is_implied(const LimitField<Limits>& field, const Limits& limits) {
  return field.first_format_version > 2 && limits.*field.member == Limits{}.*field.member;
}

std::string format_site_limits(const SiteLimits& limits) {
  std::string text = "[site]\n";
  for (const auto& field : kSiteLimitFields) {
    if (!is_implied(field, limits)) text += fmt::format("{} = {}\n", field.key, limits.*field.member);
  }
  return text;
}

/// Omits the values that come from `inherited`, which is null for the default limits. A derived value is a comment.
std::string format_server_limits(const std::string& name, const ServerLimits& limits, const ServerLimits* inherited) {
  std::string text = format_named_header("limits", name);
  for (const auto& field : kServerLimitFields) {
    const uint32_t value = limits.*field.member;
    if (field.key == "flows_per_second" && value == kUnstatedFlowRate) continue;
    const bool is_unstated = inherited == nullptr || is_derived_limit(field, *inherited, {});
    const bool is_derived =
        is_unstated && is_derived_limit(field, limits, inherited == nullptr ? ServerLimits{} : *inherited);
    const bool is_inherited = inherited != nullptr && value == inherited->*field.member && is_derived == is_unstated;
    if (!is_inherited && (inherited != nullptr || !is_implied(field, limits)))
      text += fmt::format("{}{} = {}\n", is_derived ? "# " : "", field.key, value);
  }
  if (inherited == nullptr || limits.session_cap != inherited->session_cap) {
    text += format_string_key("session_cap", format_enum(limits.session_cap, kSessionCapNames));
  }
  if (inherited == nullptr || limits.tcp_challenge != inherited->tcp_challenge) {
    text += fmt::format("tcp_challenge = {}\n", limits.tcp_challenge);
  }
  return text;
}

std::string format_timeouts(const Timeouts& timeouts) {
  std::string text = "[timeouts]\n";
  for (size_t index = 0; index < kTimeoutClassCount; ++index) {
    text += format_string_key(kTimeoutClassNames[index].name, format_duration(timeouts[index]));
  }
  return text;
}

std::string format_policy(const Policy& policy) {
  std::string text = format_list_key("services", format_elements(policy.services, format_service));
  if (text.empty()) text = "services = []\n";
  if (policy.limits_name != kDefaultLimitsName) text += format_string_key("limits", policy.limits_name);
  return text;
}

std::string format_protected_prefix(const ProtectedPrefix& entry) {
  return "[[protected]]\n" + format_string_key("prefix", to_string(entry.prefix)) +
         format_string_key("mode", format_enum(entry.mode, kModeNames)) +
         (entry.is_on_demand ? format_string_key("diversion", "on_demand") : "") +
         (entry.allows_blackhole ? "blackhole = true\n" : "") + format_policy(entry.policy);
}

std::string format_addresses(std::string_view key, const AddressMatch& addresses) {
  std::vector<std::string> literals = format_prefixes(addresses.prefixes);
  for (const std::string& name : addresses.list_names) literals.push_back(format_toml_string("@" + name));
  return format_list_key(key, literals);
}

std::string format_match(const Match& match) {
  std::string text = format_addresses("source", match.source) + format_addresses("destination", match.destination);
  text += format_list_key("protocol", format_elements(match.protocols, format_protocol));
  text += format_list_key("source_port", format_elements(match.source_ports, format_range));
  text += format_list_key("destination_port", format_elements(match.destination_ports, format_range));
  if (match.tcp_flags.mask != 0) text += format_string_key("tcp_flags", format_tcp_flags(match.tcp_flags));
  text += format_list_key("length", format_elements(match.lengths, format_range));
  text += format_list_key("ttl", format_elements(match.ttls, format_range));
  if (match.fragment != FragmentMatch::kAll) {
    text += format_string_key("fragment", format_enum(match.fragment, kFragmentMatchNames));
  }
  if (!match.payload.empty()) text += format_string_key("payload", format_masked_bytes(match.payload));
  if (match.payload_offset != 0) text += fmt::format("payload_offset = {}\n", match.payload_offset);
  return text;
}

std::string format_rule(const Rule& rule) {
  std::string text = "[[rule]]\n" + format_string_key("name", rule.name);
  text += format_string_key("action", format_enum(rule.action, kActionNames));
  if (rule.rate_limit) {
    text += fmt::format("packets_per_second = {}\n", rule.rate_limit->packets_per_second);
    text += format_string_key("per", format_enum(rule.rate_limit->scope, kRateScopeNames));
  }
  if (rule.expiry_time) text += format_string_key("until", format_utc_time(*rule.expiry_time));
  return text + format_match(rule.match);
}

std::string format_feed(const Feed& feed) {
  const FeedSource& source = feed.source;
  const auto format_asn = [](uint32_t asn) { return fmt::format("AS{}", asn); };
  return format_list_key("url", format_elements(source.urls, std::identity())) +
         format_list_key("countries", format_elements(source.countries, std::identity())) +
         format_list_key("asns", format_elements(source.asns, format_asn)) +
         (source.database.empty() ? "" : format_string_key("database", source.database)) +
         format_string_key("refresh", format_duration(std::chrono::seconds(feed.refresh_seconds))) +
         fmt::format("max_change_percent = {}\n", feed.max_change_percent);
}

std::string format_modes(const std::vector<ServerMode>& modes) {
  std::string text = "[modes]\n";
  for (const ServerMode& entry : modes) {
    text += format_string_key(format_toml_string(to_string(entry.address)), format_enum(entry.mode, kModeNames));
  }
  return text;
}

std::string format_edited_items(const Spec& spec) {
  const auto format_key = [](std::string_view key, const auto& items, auto get_identifier) {
    std::vector<std::string> literals;
    for (const auto& item : items) {
      if (item.origin.is_edit) literals.push_back(format_toml_string(get_identifier(item)));
    }
    return format_list_key(key, literals);
  };
  const auto get_address = [](const auto& item) { return to_string(item.address); };
  std::vector<std::string> hash_literals;
  hash_literals.reserve(spec.replaced_items.hashes.size());
  for (const uint64_t hash : spec.replaced_items.hashes)
    hash_literals.push_back(format_toml_string(std::to_string(hash)));
  const auto identify_server = [&](const Server& server) {
    return get_address(server) + (find_servers(spec, server.address).size() > 1 ? " " + server.name : "");
  };
  const auto format_rename = [](const ServerRename& rename) {
    return fmt::format("{}:{}", rename.former_identity, rename.latest_identity);
  };
  const ReplacedItems& replaced = spec.replaced_items;
  const bool has_unrecorded_version = replaced.unrecorded_version != 0;
  const bool is_incomplete = replaced.is_incomplete && (replaced.unrecorded_version > 1 || !spec.servers.empty());
  const std::string text =
      (is_incomplete ? "incomplete = true\n" : "") +
      (has_unrecorded_version ? fmt::format("unrecorded_version = {}\n", replaced.unrecorded_version) : "") +
      format_key("servers", spec.servers, identify_server) +
      format_key("rules", spec.rules, [](const Rule& rule) { return rule.name; }) +
      format_key("modes", spec.modes, get_address) + format_list_key("replaced", hash_literals) +
      format_list_key("renamed", format_elements(replaced.renames, format_rename));
  return text.empty() ? "" : "\n[edited]\n" + text;
}

}  // namespace

Section format_server_section(const Server& server, bool is_address_shared) {
  std::string text = "[[server]]\n" + format_string_key("address", to_string(server.address));
  if (!server.name.empty()) text += format_string_key("name", server.name);
  return {"server", is_address_shared ? describe_server(server) : to_string(server.address),
          text + format_policy(server.policy)};
}

std::vector<Section> format_sections(const Spec& spec) {
  std::vector<Section> sections{{"timeouts", "", format_timeouts(spec.timeouts)},
                                {"site", "", format_site_limits(spec.site)}};
  const ServerLimits& defaults = spec.limits.at(kDefaultLimitsName);
  for (const auto& [name, limits] : spec.limits) {
    sections.push_back(
        {"limits", name, format_server_limits(name, limits, &limits == &defaults ? nullptr : &defaults)});
  }
  for (const auto& [name, profile] : spec.profiles) {
    sections.push_back({"profile", name, format_named_header("profiles", name) + format_profile(profile)});
  }
  for (const ProtectedPrefix& entry : spec.protected_prefixes) {
    sections.push_back({"protected", to_string(entry.prefix), format_protected_prefix(entry)});
  }
  for (const Rule& rule : spec.rules) sections.push_back({"rule", rule.name, format_rule(rule)});
  if (!spec.modes.empty()) sections.push_back({"modes", "", format_modes(spec.modes)});
  for (const Server& server : spec.servers) {
    const bool is_shared = find_servers(spec, server.address).size() > 1;
    sections.push_back(format_server_section(server, is_shared));
  }
  for (const auto& [name, prefixes] : spec.lists) {
    const auto feed = spec.feeds.find(name);
    const bool is_feed = feed != spec.feeds.end();
    sections.push_back({"list", name,
                        format_named_header("lists", name) + (is_feed ? format_feed(feed->second) : "") +
                            format_list_key(is_feed ? "fetched" : "prefixes", format_prefixes(prefixes))});
  }
  return sections;
}

std::string format_rules(const Spec& spec) {
  std::string text = fmt::format("version = {}\n", spec.version);
  for (const Section& section : format_sections(spec)) text.append("\n").append(section.text);
  return text + format_customer_tables(spec) + format_edited_items(spec);
}

std::string format_initial_rules(std::span<const Prefix> prefixes, Mode mode) {
  const ServerLimits limits;
  std::string text =
      fmt::format(R"(# The rule set. Whatever it does not allow, and is not an established session, is dropped.
# To change it, raise the version and run `seawall rules push rules.toml`.
version = 1

# A session expires after this long without a packet.
[timeouts]
udp = "{}"
tcp = "{}"

# Each server's site-wide budgets for traffic that is not yet a session. Every service keeps a share of them.
[limits.default]
# flows_per_second = {}  # Without it, each service has its profile's budget.
packets_per_second = {}
)",
                  format_duration(kDefaultTimeouts[0]), format_duration(kDefaultTimeouts[1]), kDefaultFlowRate,
                  limits.packets_per_second);
  std::vector<Prefix> distinct(prefixes.begin(), prefixes.end());
  sort_unique(distinct);
  const Policy policy{.services = {{Transport::kTcp, {0, UINT16_MAX}}, {Transport::kUdp, {0, UINT16_MAX}}}};
  for (const Prefix& prefix : distinct) text += "\n" + format_protected_prefix({prefix, mode, policy});
  return text + R"(
# A listed server admits new flows only on its own services.
# [[server]]
# address = "203.0.113.10"
# services = ["udp/27015-27020:source", "tcp/22@long"]

# Rules apply, in order, to packets that belong to no session.
# [[rule]]
# name = "reflection"
# action = "deny"
# protocol = "udp"
# source_port = [19, 1900, 11211]
)";
}

}  // namespace seawall::rules
