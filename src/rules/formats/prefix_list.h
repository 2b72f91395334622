#pragma once

#include <string_view>
#include <vector>

#include "base/address.h"

namespace seawall::rules {

/// Reads a list of prefixes as block lists publish them; docs/lists.md describes the forms. `text` has been through
/// normalize_text. Errors name `source_name` and the line.
std::vector<Prefix> parse_prefix_list(std::string_view text, std::string_view source_name);

}  // namespace seawall::rules
