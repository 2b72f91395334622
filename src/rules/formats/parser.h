#pragma once

#include <filesystem>
#include <string_view>

#include "rules/model/spec.h"

namespace seawall::rules {

/// Reads a rule file and the prefix list files that it names. Returns a valid spec, or throws an Error that names the
/// file, the line and the value.
Spec load_rules(const std::filesystem::path& path);

/// The same for self-contained text, such as a request body. It opens no file.
Spec parse_rules(std::string_view text, std::string_view source_name);

}  // namespace seawall::rules
