#include <absl/strings/numbers.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "config/text_input.h"
#include "io/http/http_message.h"
#include "io/http/memory_budget.h"

namespace seawall {

std::optional<std::string> HttpRequest::find_parameter(std::string_view name) const {
  const auto found = query.find(name);
  if (found == query.end()) return std::nullopt;
  return found->second;
}

std::string HttpRequest::get_parameter(std::string_view name) const {
  if (auto value = find_parameter(name)) return *value;
  throw Error("{} {} requires the query parameter '{}'", method, path, name);
}

void HttpRequest::refuse_unknown_parameters(const std::vector<std::string_view>& names) const {
  for (const auto& [name, value] : query) {
    if (std::ranges::find(names, name) == names.end()) {
      throw Error("unknown parameter {}; {}", quote_value(name), suggest_word(name, names));
    }
  }
}

uint64_t HttpRequest::get_integer(std::string_view name, uint64_t default_value) const {
  const auto text = find_parameter(name);
  uint64_t value = default_value;
  if (text && !absl::SimpleAtoi(*text, &value)) {
    throw Error("the query parameter '{}' is '{}'; expected an unsigned integer", name, *text);
  }
  return value;
}

namespace {

constexpr size_t kJsonSizeMax = size_t{64} << 20;
/// Copying and printing a JSON value recurse, so unlimited nesting could overflow the stack.
constexpr size_t kJsonDepthMax = 64;
/// A parsed value takes this much beside its text, which may be as short as 3 bytes.
constexpr size_t kJsonValueBytesMax = 150;
constexpr size_t kJsonValueCountMax = 2'000'000;

/// Throws at the first syntax error or exceeded limit, and stores no value.
class JsonLimitChecker final : public nlohmann::json::json_sax_t {
 public:
  bool null() override { return count_value(); }
  bool boolean(bool /*value*/) override { return count_value(); }
  bool number_integer(int64_t /*value*/) override { return count_value(); }
  bool number_unsigned(uint64_t /*value*/) override { return count_value(); }
  bool number_float(double /*value*/, const std::string& /*text*/) override { return count_value(); }
  bool string(std::string& /*value*/) override { return count_value(); }
  bool binary(binary_t& /*value*/) override { return count_value(); }
  bool key(std::string& /*name*/) override { return true; }
  bool start_object(size_t size) override { return start_array(size); }
  bool end_object() override { return end_array(); }
  bool start_array(size_t /*size*/) override {
    if (++depth_ > kJsonDepthMax) throw Error("the JSON body is nested more than {} levels deep", kJsonDepthMax);
    return count_value();
  }
  bool end_array() override {
    --depth_;
    return true;
  }
  bool parse_error(size_t /*offset*/, const std::string& /*token*/, const nlohmann::json::exception& error) override {
    throw Error("the request body is not valid JSON: {:.300}", error.what());
  }

  size_t get_value_count() const { return value_count_; }

 private:
  bool count_value() {
    if (++value_count_ <= kJsonValueCountMax) return true;
    throw HttpError(kHttpContentTooLarge,
                    fmt::format("the JSON body has more than {} values; split the request", kJsonValueCountMax));
  }

  size_t depth_ = 0;
  size_t value_count_ = 0;
};

}  // namespace

nlohmann::json HttpRequest::parse_json() const {
  if (body.size() > kJsonSizeMax) {
    throw HttpError(kHttpContentTooLarge,
                    fmt::format("the JSON body exceeds the limit of {} bytes; split the request", kJsonSizeMax));
  }
  const size_t text_bytes = 4 * body.size();  // The parser keeps two growing copies of a token.
  memory->reserve_bytes(text_bytes);
  JsonLimitChecker checker;
  nlohmann::json::sax_parse(body, &checker);
  memory->reserve_bytes(text_bytes + kJsonValueBytesMax * checker.get_value_count());
  return nlohmann::json::parse(body);
}

void HttpResponse::send_json(const nlohmann::json& body, unsigned status) {
  send(status, "application/json", body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n');
}

}  // namespace seawall
