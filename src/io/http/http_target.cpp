#include "io/http/http_target.h"

#include <boost/url/parse.hpp>
#include <boost/url/src.hpp>
#include <boost/url/url.hpp>

namespace seawall {

std::string format_http_target(std::string_view path, const HttpQuery& query) {
  std::string target(path);
  char separator = '?';
  for (const auto& [name, value] : query) {
    target += fmt::format("{}{}={}", std::exchange(separator, '&'), name,
                          boost::urls::encode(value, boost::urls::unreserved_chars));
  }
  return target;
}

std::string encode_path_segment(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

void parse_http_target(std::string_view target, HttpRequest& request) {
  const auto url =
      target.starts_with('/') ? boost::urls::parse_origin_form(target) : boost::urls::parse_absolute_uri(target);
  if (!url) throw Error("the request target is not a valid URL; percent-encode its parameters");
  request.path = url->path();
  request.path_segments.assign(url->segments().begin(), url->segments().end());
  const auto decode = [](boost::urls::pct_string_view text) {
    return text.decode(boost::urls::encoding_opts(/*space_as_plus=*/true));
  };
  for (const auto parameter : url->encoded_params()) {
    if (parameter.key.empty() && !parameter.has_value) continue;
    const auto [entry, is_new] = request.query.try_emplace(decode(parameter.key), decode(parameter.value));
    if (!is_new) throw Error("the query parameter {:?} is repeated; give it once", entry->first);
  }
}

}  // namespace seawall
