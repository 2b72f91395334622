#pragma once

#include <string>
#include <string_view>

#include "io/http/http_message.h"

namespace seawall {

/// Returns "PATH?NAME=VALUE&...", with percent-encoding.
std::string format_http_target(std::string_view path, const HttpQuery& query);

std::string encode_path_segment(std::string_view text);

/// Sets the path, its segments and the query of `request`. Throws an Error on malformed percent-encoding.
void parse_http_target(std::string_view target, HttpRequest& request);

}  // namespace seawall
