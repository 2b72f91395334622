#include "rules/formats/feed_format.h"

#include <absl/strings/ascii.h>

#include "rules/model/spec.h"

namespace seawall::rules {
namespace {

std::string to_upper_case(std::string_view text) { return absl::AsciiStrToUpper(std::string(trim_spaces(text))); }

uint32_t parse_asn(std::string_view text) {
  const std::string number = to_upper_case(text);
  return parse_unsigned(std::string_view(number).substr(number.starts_with("AS") ? 2 : 0), 1, UINT32_MAX, "the ASN");
}

}  // namespace

std::optional<Feed> read_feed(const TomlTable& table) {
  constexpr std::array kKeys{"url", "countries", "asns", "database", "refresh", "max_change_percent", "fetched"};
  if (std::ranges::none_of(kKeys, [&](const char* key) { return table.contains(key); })) return std::nullopt;
  if (table.contains("prefixes") || table.contains("files"))
    table.fail("a feed takes no prefixes or files; put them into a second list, and name both in the rule");
  Feed feed;
  FeedSource& source = feed.source;
  for (const TomlValue& value : table.get_list("url")) {  // Errors name a URL by its index.
    const std::string url(trim_spaces(value.as_string()));
    if (std::ranges::count(source.urls, url) == 0) source.urls.push_back(url);
  }
  for (const TomlValue& value : table.get_list("countries"))
    source.countries.push_back(value.parse_with(to_upper_case));
  for (const TomlValue& value : table.get_list("asns")) source.asns.push_back(value.parse_with(parse_asn));
  sort_unique(source.countries);
  sort_unique(source.asns);
  source.database = table.get_string("database", "");
  using std::chrono::seconds;
  const Duration refresh =
      table.get_duration("refresh", seconds(1), seconds(Feed::kRefreshSecondsMax), seconds(feed.refresh_seconds));
  feed.refresh_seconds = std::chrono::ceil<seconds>(refresh).count();
  feed.max_change_percent = table.get_integer<uint32_t>("max_change_percent", 0, 100, feed.max_change_percent);
  try {
    validate_feed(feed);
  } catch (const Error& error) {
    table.fail(error.what());
  }
  return feed;
}

}  // namespace seawall::rules
