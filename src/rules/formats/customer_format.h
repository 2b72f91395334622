/// The binary, JSON and TOML forms of customers, their rules and tokens.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "rules/model/customer_rule.h"

namespace seawall {
class TomlTable;
}

namespace seawall::rules {

/// Returns no bytes for no rules.
Bytes encode_customer_rules(const std::vector<CustomerRule>& rules);
/// Returns valid rules, or throws an Error.
std::vector<CustomerRule> decode_customer_rules(ByteView encoded);
size_t count_customer_rules(const Customer& customer);
/// Sets `encoded_rules` and `expiry_time`.
void set_customer_rules(Customer& customer, const std::vector<CustomerRule>& rules);

/// Returns valid rules, or throws an Error that names the index and the key.
std::vector<CustomerRule> parse_customer_rules(const nlohmann::json& array);
nlohmann::json format_customer_rules(std::span<const CustomerRule> rules);

/// Omits the hash.
nlohmann::json format_token_json(const ApiToken& token);

/// Returns the `[[customer]]` and `[[token]]` tables of a backup.
std::string format_customer_tables(const Spec& spec);
/// Reads them into `spec`, whose servers must be set.
void read_customer_tables(const TomlTable& root, Spec& spec);

}  // namespace seawall::rules
