#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace seawall::rules {

/// Where the prefixes of a feed come from. They are the union of all parts.
struct FeedSource {
  std::vector<std::string> urls;
  std::vector<std::string> countries;  ///< ISO 3166-1 alpha-2 codes, in capitals.
  std::vector<uint32_t> asns;
  std::string database;  ///< The path of an MMDB file on the trackers. Empty for the paths that geoipupdate writes.

  bool operator==(const FeedSource&) const = default;
};

/// A prefix list that the cluster keeps up to date. This declaration is policy. The prefixes are not: while the source
/// stays the same, only a FeedUpdate changes them.
struct Feed {
  static constexpr uint32_t kRefreshSecondsMax = 30 * 24 * 3600;

  FeedSource source;
  uint32_t refresh_seconds = 3600;
  uint32_t max_change_percent = 50;

  bool operator==(const Feed&) const = default;
};

/// Throws an Error that names the invalid value.
void validate_feed(const Feed& feed);

}  // namespace seawall::rules
