#pragma once

#include <string_view>

#include "base/error.h"

namespace seawall::rules {

/// HTTP clients remove these segments from a path, even if they are percent-encoded (RFC 3986, 5.2.4 and 6.2.2).
inline bool is_dot_segment(std::string_view name) { return name == "." || name == ".."; }

/// Throws an Error if no path of the admin API could address an item called `name`.
inline void validate_path_segment(std::string_view name) {
  if (is_dot_segment(name)) throw Error("the name {} cannot be part of a URL; choose another name", quote_value(name));
}

}  // namespace seawall::rules
