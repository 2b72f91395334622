#include "io/http/json_stream.h"

#include <nlohmann/json.hpp>

namespace seawall {

using nlohmann::json;

void write_json_list(HttpResponse& response, const json& fields, std::string_view key, size_t item_count,
                     const std::function<json(size_t index)>& format_item) {
  constexpr size_t kChunkSize = size_t{64} << 10;
  const auto format_value = [](const json& value) {
    return value.dump(-1, ' ', false, json::error_handler_t::replace);
  };
  std::string chunk = "{";
  for (const auto& [name, value] : fields.items()) chunk += format_value(name) + ':' + format_value(value) + ',';
  chunk += format_value(key) + ":[";
  for (size_t index = 0; index < item_count; ++index) {
    if (index > 0) chunk += ',';
    chunk += format_value(format_item(index));
    if (chunk.size() < kChunkSize) continue;
    response.write(chunk);
    chunk.clear();
  }
  response.write(chunk + "]}\n");
}

void send_json_list(HttpResponse& response, const json& fields, std::string_view key, size_t item_count,
                    const std::function<json(size_t index)>& format_item) {
  response.begin_stream("application/json");
  write_json_list(response, fields, key, item_count, format_item);
}

}  // namespace seawall
