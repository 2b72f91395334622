#include "rules/formats/parser.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <utility>

#include "config/toml_reader.h"
#include "rules/formats/customer_format.h"
#include "rules/formats/feed_format.h"
#include "rules/formats/prefix_list.h"
#include "rules/formats/syntax.h"
#include "rules/model/validation.h"

namespace seawall::rules {
namespace {

/// Calls `check`, and adds the location of `item`, a TomlValue or a TomlTable, to an Error that it throws.
template <typename Item, typename Check>
void check_at(const Item& item, Check&& check) {
  try {
    check();
  } catch (const Error& error) {
    item.fail(error.what());
  }
}

/// Refuses a value that an earlier table has.
template <typename Key>
class DuplicateDetector {
 public:
  template <typename Item>
  void add_key(const Key& key, const Item& item) {
    const auto [entry, is_new] = lines_.try_emplace(key, item.get_line());
    if (!is_new) item.fail(fmt::format("line {} already has this value; remove or change one of them", entry->second));
  }

 private:
  absl::flat_hash_map<Key, uint32_t> lines_;
};

std::string read_entry_name(const TomlValue& entry) {
  check_at(entry, [&] { parse_name(entry.get_key()); });
  return std::string(entry.get_key());
}

template <typename Limits, typename Fields>
void read_limit_fields(const TomlTable& table, const Fields& fields, Limits& limits) {
  for (const auto& field : fields) {
    limits.*field.member = table.get_integer<uint32_t>(field.key, 0, field.maximum, limits.*field.member);
  }
}

/// `limits` holds the values that `table` inherits from `parent`, which is `table` itself for the default limits.
ServerLimits read_server_limits(const TomlTable& table, const TomlTable& parent, ServerLimits limits) {
  read_limit_fields(table, kServerLimitFields, limits);
  if (table.contains("flows_per_second") && limits.flows_per_second == kUnstatedFlowRate) --limits.flows_per_second;
  limits.raise_weak_limits([&](std::string_view key) { return table.contains(key) || parent.contains(key); });
  limits.session_cap = table.get_enum("session_cap", kSessionCapNames, limits.session_cap);
  limits.tcp_challenge = table.get_boolean("tcp_challenge", limits.tcp_challenge);
  return limits;
}

void read_settings(const TomlTable& root, Spec& spec) {
  spec.version = root.get_integer<uint64_t>("version", 1, kVersionMax);
  const TomlTable timeouts = root.get_table("timeouts");
  for (size_t index = 0; index < kTimeoutClassCount; ++index) {
    spec.timeouts[index] =
        timeouts.get_duration(kTimeoutClassNames[index].name, kTimeoutMin, kTimeoutMax, spec.timeouts[index]);
  }
  read_limit_fields(root.get_table("site"), kSiteLimitFields, spec.site);
  const TomlTable limits = root.get_table("limits");
  const TomlTable default_table = limits.get_table(kDefaultLimitsName);
  const ServerLimits defaults = read_server_limits(default_table, default_table, {});
  for (const TomlValue& entry : limits.get_entries()) {
    if (!entry.is_table()) entry.fail("limits belong to a named table; put this under [limits.default]");
    spec.limits[read_entry_name(entry)] = read_server_limits(entry.as_table(), default_table, defaults);
  }
  for (auto& [name, server_limits] : spec.limits)
    server_limits.max_weak_sessions = server_limits.compute_weak_session_quota();
  for (const TomlValue& entry : root.get_table("profiles").get_entries()) {
    const std::string name = read_entry_name(entry);
    spec.profiles[name] = parse_profile(name, entry.as_table());
  }
}

std::vector<Prefix> read_list(const TomlTable& table, const std::optional<std::filesystem::path>& directory) {
  std::vector<Prefix> prefixes;
  for (const char* key : {"prefixes", "fetched"}) {
    for (const TomlValue& value : table.get_list(key)) prefixes.push_back(value.parse_with(parse_prefix));
  }
  for (const TomlValue& value : table.get_list("files")) {
    if (!directory) value.fail("a node reads no list files; use `seawall rules push`, or list the prefixes inline");
    const std::filesystem::path path = *directory / value.as_string();
    std::string text;
    check_at(value, [&] { text = read_text_file(path); });
    const std::vector<Prefix> loaded = parse_prefix_list(text, path.string());
    prefixes.insert(prefixes.end(), loaded.begin(), loaded.end());
  }
  return prefixes;
}

Policy read_policy(const TomlTable& table, const ItemValidator& validator) {
  Policy policy;
  if (const auto value = table.find("limits")) {
    policy.limits_name = value->as_string();
    check_at(*value, [&] { validator.validate_limits_name(policy.limits_name); });
  }
  for (const TomlValue& value : table.get_list("services")) {
    policy.services.push_back(value.parse_with(parse_service));
    check_at(value, [&] { validator.validate_service(policy.services.back()); });
  }
  policy = normalize_policy(std::move(policy));
  check_at(table, [&] { validator.validate_policy(policy); });
  return policy;
}

std::vector<ProtectedPrefix> read_protected_prefixes(const TomlTable& root, const ItemValidator& validator) {
  static constexpr std::array<EnumName<bool>, 2> kDiversionNames{{{"always", false}, {"on_demand", true}}};
  std::vector<ProtectedPrefix> entries;
  DuplicateDetector<std::pair<Address, uint8_t>> duplicates;
  for (const TomlValue& element : root.require("protected").as_list()) {
    const TomlTable table = element.as_table();
    const TomlValue value = table.require("prefix");
    const Prefix prefix = value.parse_with(parse_prefix);
    duplicates.add_key({prefix.address, prefix.length}, value);
    entries.push_back({prefix, table.get_enum("mode", kModeNames, Mode::kEnforce), read_policy(table, validator),
                       table.get_enum("diversion", kDiversionNames, false), table.get_boolean("blackhole", false)});
  }
  return entries;
}

std::vector<Server> read_servers(const TomlTable& root, const ItemValidator& validator) {
  const std::vector<TomlTable> tables = root.get_tables("server");
  std::vector<Server> servers;
  absl::flat_hash_map<Address, absl::InlinedVector<size_t, 1>> indexes_by_address;
  for (const TomlTable& table : tables) {
    const TomlValue value = table.require("address");
    Server& server = servers.emplace_back(Server{value.parse_with(parse_address)});
    check_at(value, [&] { validator.validate_server_address(server.address); });
    indexes_by_address[server.address].push_back(servers.size() - 1);
    if (const auto name = table.find("name")) server.name = name->parse_with(parse_free_text);
    table.require("services");
    server.policy = read_policy(table, validator);
  }
  for (size_t index = 0; index < servers.size(); ++index) {
    const auto& indexes = indexes_by_address[servers[index].address];
    if (indexes.size() == 1 || index != indexes.back()) continue;
    std::vector<Server> sharing;
    for (const size_t other_index : indexes) sharing.push_back(servers[other_index]);
    try {
      validate_shared_address(sharing);
    } catch (const Error& error) {
      const uint32_t first_line = tables[indexes.front()].require("address").get_line();
      tables[index].require("address").fail(
          fmt::format("line {} already has this value; {}", first_line, error.what()));
    }
  }
  return servers;
}

std::vector<ServerMode> read_modes(const TomlTable& root, const ItemValidator& validator) {
  std::vector<ServerMode> modes;
  DuplicateDetector<Address> duplicates;
  for (const TomlValue& entry : root.get_table("modes").get_entries()) {
    if (entry.is_table()) entry.fail(R"(put the address in quotes, as in "203.0.113.10" = "observe")");
    ServerMode& mode = modes.emplace_back(ServerMode{.mode = entry.as_enum(kModeNames)});
    check_at(entry, [&] { validator.validate_server_address(mode.address = parse_address(entry.get_key())); });
    duplicates.add_key(mode.address, entry);
  }
  return modes;
}

/// An empty list is refused: read as "no condition", it would make the rule match every packet.
std::vector<TomlValue> get_condition_values(const TomlTable& table, std::string_view key) {
  std::vector<TomlValue> values = table.get_list(key);
  if (values.empty() && table.contains(key))
    table.require(key).fail("the list is empty; add a value or remove the rule");
  return values;
}

AddressMatch read_addresses(const TomlTable& table, std::string_view key, const ItemValidator& validator) {
  AddressMatch addresses;
  for (const TomlValue& value : get_condition_values(table, key)) {
    value.parse_with([&](std::string_view text) {
      text = trim_spaces(text);
      if (text.starts_with('@')) {
        validator.validate_list_name(addresses.list_names.emplace_back(text.substr(1)));
      } else {
        addresses.prefixes.push_back(parse_prefix(text));
      }
    });
  }
  return addresses;
}

std::vector<Range> read_ranges(const TomlTable& table, std::string_view key, uint16_t maximum) {
  std::vector<Range> ranges;
  for (const TomlValue& value : get_condition_values(table, key)) {
    ranges.push_back(value.parse_with([&](std::string_view text) { return parse_range(text, maximum); }));
  }
  return ranges;
}

Match read_match(const TomlTable& table, const ItemValidator& validator) {
  Match match{read_addresses(table, "source", validator), read_addresses(table, "destination", validator)};
  for (const TomlValue& value : get_condition_values(table, "protocol")) {
    match.protocols.push_back(value.parse_with(parse_protocol));
  }
  match.source_ports = read_ranges(table, "source_port", UINT16_MAX);
  match.destination_ports = read_ranges(table, "destination_port", UINT16_MAX);
  if (const auto value = table.find("tcp_flags")) match.tcp_flags = value->parse_with(parse_tcp_flags);
  match.lengths = read_ranges(table, "length", UINT16_MAX);
  match.ttls = read_ranges(table, "ttl", UINT8_MAX);
  match.fragment = table.get_enum("fragment", kFragmentMatchNames, FragmentMatch::kAll);
  if (const auto value = table.find("payload")) match.payload = value->parse_string_with(parse_masked_bytes);
  match.payload_offset = table.get_integer<uint16_t>("payload_offset", 0, UINT16_MAX, 0);
  normalize_match(match);
  return match;
}

std::optional<RateLimit> read_rate_limit(const TomlTable& table) {
  const bool has_rate = table.contains("packets_per_second");
  if (!table.contains("per") && !has_rate) return std::nullopt;
  if (!table.contains("per"))
    table.fail(R"(packets_per_second needs a scope; add per = "site", per = "filter" or per = "source")");
  return RateLimit{table.get_integer<uint32_t>("packets_per_second", 0, UINT32_MAX),
                   table.get_enum("per", kRateScopeNames)};
}

std::vector<Rule> read_rules(const std::vector<TomlTable>& tables, const ItemValidator& validator) {
  std::vector<Rule> rules;
  std::array<size_t, 2> counts{};
  DuplicateDetector<std::string> duplicates;
  for (const TomlTable& table : tables) {
    const auto name = table.find("name");
    Rule rule{name ? name->parse_with(parse_name) : fmt::format("rule-{}", rules.size() + 1)};
    name ? duplicates.add_key(rule.name, *name) : duplicates.add_key(rule.name, table);
    rule.action = table.get_enum("action", kActionNames);
    rule.rate_limit = read_rate_limit(table);
    rule.match = read_match(table, validator);
    if (const auto value = table.find("until")) rule.expiry_time = value->parse_with(parse_utc_time);
    const bool is_timed = is_timed_block(rule);
    if (const size_t count_max = is_timed ? kTimedBlockCountMax : kRuleCountMax; ++counts[is_timed ? 1 : 0] > count_max)
      table.fail(fmt::format("more than {} {}; merge some with lists", count_max, is_timed ? "timed blocks" : "rules"));
    rules.push_back(std::move(rule));
  }
  return rules;
}

/// An entry whose item is no longer in the file has no effect.
void read_origins(const TomlTable& table, Spec& spec) {
  const auto mark_items = [&](std::string_view key, auto& items, auto parse, auto member) {
    absl::flat_hash_set<decltype(parse(""))> identifiers;
    for (const TomlValue& value : table.get_list(key)) identifiers.insert(value.parse_with(parse));
    for (auto& item : items) item.origin.is_edit = identifiers.contains(item.*member);
  };
  absl::flat_hash_set<std::pair<Address, std::string>> edited_servers;  // An empty name stands for any.
  for (const TomlValue& value : table.get_list("servers")) {
    edited_servers.insert(value.parse_with([](std::string_view text) {
      const size_t end = std::min(text.find(' ', text.find_first_not_of(' ')), text.size());
      return std::pair{parse_address(text.substr(0, end)), std::string(text.substr(std::min(end + 1, text.size())))};
    }));
  }
  for (Server& server : spec.servers) {
    server.origin.is_edit =
        edited_servers.contains({server.address, ""}) || edited_servers.contains({server.address, server.name});
  }
  spec.replaced_items.is_incomplete = table.get_boolean("incomplete", spec.replaced_items.is_incomplete);
  if (table.contains("unrecorded_version"))
    spec.replaced_items.unrecorded_version = table.get_integer<uint64_t>("unrecorded_version", 1, kVersionMax);
  mark_items("rules", spec.rules, parse_name, &Rule::name);
  mark_items("modes", spec.modes, parse_address, &ServerMode::address);
  const auto parse_hash = [](std::string_view text) { return parse_unsigned(text, 0, UINT64_MAX, "the hash"); };
  for (const TomlValue& value : table.get_list("replaced"))
    spec.replaced_items.hashes.push_back(value.parse_with(parse_hash));
  for (const TomlValue& value : table.get_list("renamed")) {
    spec.replaced_items.renames.push_back(value.parse_with([&](std::string_view text) {
      const size_t separator = text.find(':');
      if (separator == std::string_view::npos) throw Error("{} is not of the form HASH:HASH", quote_value(text));
      return ServerRename{parse_hash(text.substr(0, separator)), parse_hash(text.substr(separator + 1))};
    }));
  }
}

/// Returns whether the file states exactly the limits of format 1, as `rules show` of commit 1fad856 prints them.
bool is_format1_copy(const TomlTable& root) {
  const auto has_format1_fields = [](const TomlTable& table, const auto& fields) {
    return std::ranges::all_of(
        fields, [&](const auto& field) { return table.contains(field.key) == (field.first_format_version == 1); });
  };
  return has_format1_fields(root.get_table("site"), kSiteLimitFields) &&
         has_format1_fields(root.get_table("limits").get_table(kDefaultLimitsName), kServerLimitFields);
}

Spec read_spec(const TomlDocument& document, const std::optional<std::filesystem::path>& list_directory) {
  const TomlTable root = document.get_root();
  Spec spec;
  read_settings(root, spec);
  for (const TomlValue& entry : root.get_table("lists").get_entries()) {
    const std::string name = read_entry_name(entry);
    if (auto feed = read_feed(entry.as_table())) spec.feeds[name] = std::move(*feed);
    spec.lists[name] = read_list(entry.as_table(), list_directory);
  }
  spec.protected_prefixes = read_protected_prefixes(root, ItemValidator(spec));
  const ItemValidator validator(spec);
  spec.servers = read_servers(root, validator);
  read_customer_tables(root, spec);
  spec.modes = read_modes(root, validator);
  const std::vector<TomlTable> rule_tables = root.get_tables("rule");
  spec.rules = read_rules(rule_tables, validator);
  spec.replaced_items.is_incomplete = spec.version > 1 && is_format1_copy(root);  // No edit makes version 1.
  read_origins(root.get_table("edited"), spec);

  // A mistyped key comes first, because it is often why a rule is invalid.
  document.refuse_unknown_keys();
  for (size_t index = 0; index < rule_tables.size(); ++index) {
    check_at(rule_tables[index], [&] { validator.validate_rule(spec.rules[index]); });
  }
  normalize_spec(spec);
  check_at(root, [&] { validate_spec(spec); });
  return spec;
}

}  // namespace

Spec load_rules(const std::filesystem::path& path) {
  return read_spec(TomlDocument::parse(read_text_file(path, kRuleFileBytesMax), path.string()), path.parent_path());
}

Spec parse_rules(std::string_view text, std::string_view source_name) {
  return read_spec(TomlDocument::parse(text, source_name), std::nullopt);
}

}  // namespace seawall::rules
