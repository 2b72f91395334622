#include "rules/model/feed.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/error.h"
#include "config/text_input.h"

namespace seawall::rules {
namespace {

bool is_printable(std::string_view text) {
  return is_valid_utf8(text) && std::ranges::none_of(text, absl::ascii_iscntrl);
}

}  // namespace

void validate_feed(const Feed& feed) {
  const FeedSource& source = feed.source;
  const bool uses_database = !source.countries.empty() || !source.asns.empty();
  if (source.urls.empty() && !uses_database) throw Error("a feed needs url, countries or asns");
  for (const std::string& url : source.urls) {
    if ((!url.starts_with("https://") && !url.starts_with("http://")) || !is_printable(url))
      throw Error("url {} must start with https:// or http://; use files for a local list",
                  &url - source.urls.data() + 1);
  }
  for (const std::string& country : source.countries) {
    if (country.size() != 2 || !std::ranges::all_of(country, absl::ascii_isupper))
      throw Error(R"({} is not a two-letter country code, such as "DE")", quote_value(country));
  }
  if (!source.database.empty() && !uses_database) throw Error("database needs countries or asns");
  if (!source.database.empty() && (!source.database.starts_with('/') || !is_printable(source.database)))
    throw Error("database {} must be an absolute path, because the trackers read it", quote_value(source.database));
  if (feed.refresh_seconds == 0 || feed.refresh_seconds > Feed::kRefreshSecondsMax)
    throw Error("refresh must be from 1 to {} s", Feed::kRefreshSecondsMax);
  if (feed.max_change_percent > 100) throw Error("max_change_percent must be at most 100");
}

}  // namespace seawall::rules
