#pragma once

#include <string_view>
#include <vector>

#include "base/address.h"

namespace seawall::rules {

/// Parses normalized text with one prefix or address per line. "#" and ";" start a comment.
std::vector<Prefix> parse_prefix_list(std::string_view text, std::string_view source_name);

}  // namespace seawall::rules
