#include "rules/formats/customer_format.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "config/toml_reader.h"
#include "rules/formats/field_codec.h"
#include "rules/formats/server_edit_json.h"
#include "rules/formats/syntax.h"

namespace seawall::rules {

// The codec finds this by argument-dependent lookup, which an unnamed namespace would prevent.
static void visit_fields(auto& codec, Is<CustomerRule> auto& rule) {
  codec(rule.name, rule.action, rule.sources, rule.excluded_sources, rule.transport, rule.source_ports,
        rule.destination_ports, rule.lengths, rule.payload_offset, rule.payload, rule.expiry_time);
}

namespace {

using nlohmann::json;

std::string get_text(const json& value) {
  if (value.is_number_unsigned()) return value.dump();
  if (!value.is_string()) throw Error("expected a string or an unsigned integer, not {}", value.type_name());
  return value.get<std::string>();
}

/// Accepts one value or an array. An empty one is refused: read as "no condition", it would match every packet.
auto parse_list(const json& value, auto parse) {
  std::vector<decltype(parse(""))> elements;
  for (const json& element : value.is_array() ? value : json::array({value}))
    elements.push_back(parse(get_text(element)));
  if (elements.empty()) throw Error("the list is empty; add a value or remove the rule");
  sort_unique(elements);
  return elements;
}

Range parse_port_range(std::string_view text) { return parse_range(text, UINT16_MAX); }

CustomerRule parse_rule(const json& object) {
  require_json_object(object, {"name", "action", "source", "source_not", "protocol", "source_port", "destination_port",
                               "length", "payload", "payload_offset", "until"});
  if (!object.contains("action")) throw Error(R"(action is missing; add "action": "deny" or "block")");
  CustomerRule rule;
  const auto read_key = [&](const char* key, auto& member, auto parse) {
    try {
      if (object.contains(key)) member = parse(object.at(key));
    } catch (const Error& error) {
      throw Error("{}: {}", key, error.what());
    }
  };
  const auto parse_prefixes = [](const json& value) { return parse_list(value, parse_prefix); };
  const auto parse_ranges = [](const json& value) { return parse_list(value, parse_port_range); };
  read_key("name", rule.name, [](const json& value) { return parse_name(get_text(value)); });
  read_key("action", rule.action, [](const json& value) { return parse_enum(get_text(value), kCustomerActionNames); });
  read_key("source", rule.sources, parse_prefixes);
  read_key("source_not", rule.excluded_sources, parse_prefixes);
  read_key("protocol", rule.transport, [](const json& value) { return parse_enum(get_text(value), kTransportNames); });
  read_key("source_port", rule.source_ports, parse_ranges);
  read_key("destination_port", rule.destination_ports, parse_ranges);
  read_key("length", rule.lengths, parse_ranges);
  read_key("payload", rule.payload, [](const json& value) {
    if (!value.is_string()) throw Error("expected a string of hexadecimal bytes, not {}", value.type_name());
    return parse_masked_bytes(get_text(value));
  });
  read_key("payload_offset", rule.payload_offset,
           [](const json& value) { return parse_unsigned(get_text(value), 0, UINT16_MAX, "the offset"); });
  read_key("until", rule.expiry_time, [](const json& value) { return parse_utc_time(get_text(value)); });
  return rule;
}

json format_rule(const CustomerRule& rule) {
  json object{{"action", format_enum(rule.action, kCustomerActionNames)}};
  if (!rule.name.empty()) object["name"] = rule.name;
  for (const Prefix& prefix : rule.sources) object["source"].push_back(to_string(prefix));
  for (const Prefix& prefix : rule.excluded_sources) object["source_not"].push_back(to_string(prefix));
  if (rule.transport) object["protocol"] = format_enum(*rule.transport, kTransportNames);
  for (const Range& range : rule.source_ports) object["source_port"].push_back(format_range(range));
  for (const Range& range : rule.destination_ports) object["destination_port"].push_back(format_range(range));
  for (const Range& range : rule.lengths) object["length"].push_back(format_range(range));
  if (!rule.payload.empty()) object["payload"] = format_masked_bytes(rule.payload);
  if (rule.payload_offset != 0) object["payload_offset"] = rule.payload_offset;
  if (rule.expiry_time) object["until"] = format_utc_time(*rule.expiry_time);
  return object;
}

std::vector<CustomerRule> parse_rule_text(std::string_view text) {
  // Copying a JSON value recurses, so deep nesting could overflow the stack.
  const auto limit_depth = [](int depth, json::parse_event_t /*event*/, json& /*value*/) {
    if (depth > 3) throw Error("the JSON text is nested more than 3 levels deep");
    return true;
  };
  const json array = json::parse(text, limit_depth, /*allow_exceptions=*/false);
  if (array.is_discarded()) throw Error("the text is not valid JSON");
  return parse_customer_rules(array);
}

Bytes parse_hash(std::string_view text) {
  if (text.size() != 2 * kTokenHashSize || !std::ranges::all_of(text, absl::ascii_isxdigit))
    throw Error("expected {} hexadecimal digits", 2 * kTokenHashSize);
  const std::string hash = absl::HexStringToBytes(std::string(text));
  return {hash.begin(), hash.end()};
}

std::string read_tenant(const TomlTable& table) {
  return table.contains("tenant") ? table.require("tenant").parse_with(parse_name) : "";
}

ApiToken read_token(const TomlTable& table) {
  ApiToken token{.name = table.require("name").parse_with(parse_name),
                 .hash = table.require("sha256").parse_string_with(parse_hash),
                 .tenant = read_tenant(table),
                 .creation_time = table.require("created").parse_with(parse_utc_time)};
  for (const TomlValue& value : table.get_list("scopes")) token.scopes |= get_scope_bit(value.as_enum(kScopeNames));
  if (const auto value = table.find("expires")) token.expiry_time = value->parse_with(parse_utc_time);
  table.require("name").parse_with([&](std::string_view /*name*/) { validate_token(token); });
  return token;
}

Bytes parse_base64(std::string_view text) {
  std::string decoded;
  if (!absl::Base64Unescape(std::string(text), &decoded)) throw Error("{} is not Base64", quote_value(text));
  return {decoded.begin(), decoded.end()};
}

std::vector<LaterAssignment> parse_later_assignments(std::string_view text) {
  return decode_fields<std::vector<LaterAssignment>>(parse_base64(text));
}

}  // namespace

Bytes encode_customer_rules(const std::vector<CustomerRule>& rules) {
  return rules.empty() ? Bytes() : encode_fields(rules);
}

std::vector<CustomerRule> decode_customer_rules(ByteView encoded) {
  if (encoded.empty()) return {};
  if (encoded[0] > kCustomerRuleCountMax) throw DecodeError("a server has over {} rules", kCustomerRuleCountMax);
  auto rules = decode_fields<std::vector<CustomerRule>>(encoded);
  validate_customer_rules(rules);
  return rules;
}

size_t count_customer_rules(const Customer& customer) {
  return customer.encoded_rules.empty() ? 0 : customer.encoded_rules[0];
}

void set_customer_rules(Customer& customer, const std::vector<CustomerRule>& rules) {
  customer.encoded_rules = encode_customer_rules(rules);
  customer.expiry_time.reset();
  for (const CustomerRule& rule : rules) {
    if (rule.expiry_time) customer.expiry_time = std::min(*rule.expiry_time, customer.expiry_time.value_or(INT64_MAX));
  }
}

std::vector<CustomerRule> parse_customer_rules(const json& array) {
  if (!array.is_array()) throw Error(R"("rules" is not an array; write "rules": [{{...}}])");
  std::vector<CustomerRule> rules;
  for (const json& object : array) {
    try {
      rules.push_back(parse_rule(object));
    } catch (const Error& error) {
      throw Error("rules[{}]: {}", rules.size(), error.what());
    }
  }
  validate_customer_rules(rules);
  return rules;
}

json format_customer_rules(std::span<const CustomerRule> rules) {
  json array = json::array();
  for (const CustomerRule& rule : rules) array.push_back(format_rule(rule));
  return array;
}

json format_token_json(const ApiToken& token) {
  return {{"name", token.name},
          {"scopes", list_scope_names(token.scopes)},
          {"tenant", token.tenant.empty() ? json() : json(token.tenant)},
          {"created", format_utc_time(token.creation_time)},
          {"expires", token.expiry_time ? json(format_utc_time(*token.expiry_time)) : json()}};
}

std::string format_customer_tables(const Spec& spec) {
  std::string text;
  const auto append_key = [&text](std::string_view key, std::string_view value) {
    if (!value.empty()) text += fmt::format("{} = {}\n", key, format_toml_string(value));
  };
  for (const Customer& customer : spec.customers) {
    text += "\n[[customer]]\n";
    append_key("server", customer.server_name);
    append_key("tenant", customer.tenant);
    append_key("assigned", format_utc_time(customer.assignment_time));
    text += fmt::format("rules_version = {}\n", customer.rules_version);
    if (!customer.encoded_rules.empty())
      append_key("rules", format_customer_rules(decode_customer_rules(customer.encoded_rules)).dump());
    append_key("former_flows", absl::Base64Escape(std::string(to_string_view(customer.former_flows))));
    if (customer.had_neighbours) text += "had_neighbours = true\n";
    if (!customer.later_assignments.empty()) {
      append_key("later_assignments",
                 absl::Base64Escape(std::string(to_string_view(encode_fields(customer.later_assignments)))));
    }
  }
  if (!spec.once_shared_addresses.empty()) {
    text += "\n[[once_shared]]\naddresses = [\n";
    for (const Address& address : spec.once_shared_addresses) text += fmt::format("  \"{}\",\n", to_string(address));
    text += "]\n";
  }
  for (const ApiToken& token : spec.tokens) {
    text += "\n[[token]]\n";
    append_key("name", token.name);
    append_key("sha256", absl::BytesToHexString(std::string(to_string_view(token.hash))));
    text += fmt::format("scopes = [\"{}\"]\n", fmt::join(list_scope_names(token.scopes), "\", \""));
    append_key("tenant", token.tenant);
    append_key("created", format_utc_time(token.creation_time));
    if (token.expiry_time) append_key("expires", format_utc_time(*token.expiry_time));
  }
  return text;
}

void read_customer_tables(const TomlTable& root, Spec& spec) {
  const std::vector<TomlTable> tables = root.get_tables("customer");
  absl::flat_hash_set<std::string_view> unclaimed_names;
  for (size_t index = 0; !tables.empty() && index < spec.servers.size(); ++index)
    unclaimed_names.insert(spec.servers[index].name);
  for (const TomlTable& table : tables) {
    Customer customer{table.get_string("server"), read_tenant(table),
                      table.require("assigned").parse_with(parse_utc_time),
                      table.get_integer<uint64_t>("rules_version", 0, static_cast<int64_t>(kVersionMax))};
    if (unclaimed_names.erase(customer.server_name) == 0) {
      table.require("server").fail(
          "no [[server]] has this name, or another [[customer]] has it too; a push removes no customer's server, so "
          "use "
          "`seawall rules remove-server`");
    }
    if (const auto value = table.find("rules")) set_customer_rules(customer, value->parse_string_with(parse_rule_text));
    if (const auto value = table.find("former_flows")) customer.former_flows = value->parse_string_with(parse_base64);
    customer.had_neighbours = table.get_boolean("had_neighbours", false);
    if (const auto value = table.find("later_assignments"))
      customer.later_assignments = value->parse_string_with(parse_later_assignments);
    spec.customers.push_back(std::move(customer));
  }
  std::set<Address> addresses;
  for (const TomlTable& table : root.get_tables("once_shared")) {
    for (const TomlValue& value : table.get_list("addresses")) addresses.insert(value.parse_string_with(parse_address));
  }
  spec.once_shared_addresses.assign(addresses.begin(), addresses.end());
  for (const TomlTable& table : root.get_tables("token")) spec.tokens.push_back(read_token(table));
  std::ranges::sort(spec.customers, {}, &Customer::server_name);
  std::ranges::sort(spec.tokens, {}, &ApiToken::name);
}

}  // namespace seawall::rules
