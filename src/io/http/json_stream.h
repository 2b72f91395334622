#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "io/http/http_message.h"

namespace seawall {

/// Writes the object `fields` and, under `key`, an array of `item_count` results of `format_item`, as one line. It
/// holds one item and one chunk at a time. The caller has begun the stream.
void write_json_list(HttpResponse& response, const nlohmann::json& fields, std::string_view key, size_t item_count,
                     const std::function<nlohmann::json(size_t index)>& format_item);

/// Sends that object as the whole reply.
void send_json_list(HttpResponse& response, const nlohmann::json& fields, std::string_view key, size_t item_count,
                    const std::function<nlohmann::json(size_t index)>& format_item);

}  // namespace seawall
