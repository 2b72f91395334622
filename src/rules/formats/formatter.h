#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "rules/model/spec.h"

namespace seawall::rules {

/// One TOML table of a rule set. Its kind and name identify it across versions.
struct Section {
  std::string_view kind;
  std::string name;
  std::string text;
};

/// The section's name includes the server's name if `is_address_shared`.
Section format_server_section(const Server& server, bool is_address_shared);

/// Returns every table of `spec`, with the rules in their order.
std::vector<Section> format_sections(const Spec& spec);

/// Returns self-contained TOML that parses to `spec`.
std::string format_rules(const Spec& spec);

/// Returns the commented rule file of a new cluster. It admits new TCP and UDP flows to `prefixes` within a budget.
std::string format_initial_rules(std::span<const Prefix> prefixes, Mode mode);

}  // namespace seawall::rules
