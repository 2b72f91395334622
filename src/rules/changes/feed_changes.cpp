#include "rules/changes/feed_changes.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <cmath>

#include "rules/formats/field_codec.h"

namespace seawall::rules {
namespace {

/// One figure of a list's size.
struct SizeMeasure {
  std::string_view unit;
  double negligible_change;  ///< Small lists vary by large factors.
  double (*get_size)(const Prefix& prefix);
};

constexpr std::array kSizeMeasures{
    SizeMeasure{"prefixes", 20, [](const Prefix& /*prefix*/) { return 1.0; }},
    SizeMeasure{"IPv4 addresses", 65'536,
                [](const Prefix& prefix) { return prefix.address.is_ipv4() ? std::ldexp(1, 32 - prefix.length) : 0; }},
    SizeMeasure{"IPv6 /48 networks", 1 << 20,
                [](const Prefix& prefix) { return prefix.address.is_ipv4() ? 0 : std::ldexp(1, 48 - prefix.length); }}};

double sum_sizes(std::span<const Prefix> prefixes, const SizeMeasure& measure) {
  double sum = 0;
  for (const Prefix& prefix : prefixes) sum += measure.get_size(prefix);
  return sum;
}

}  // namespace

bool has_feed_source(const Spec& spec, const std::string& name, const FeedSource& source) {
  const auto feed = spec.feeds.find(name);
  if (feed == spec.feeds.end()) return false;
  FeedSource listed = feed->second.source;
  if (std::ranges::is_permutation(listed.urls, source.urls)) listed.urls = source.urls;
  return listed == source;
}

uint64_t hash_feed_prefixes(const std::vector<Prefix>& prefixes) {
  const Bytes encoded = encode_fields(prefixes);
  return XXH3_64bits(encoded.data(), encoded.size()) >> 1;
}

void keep_feed_prefixes(const Spec& current, Spec& file) {
  for (auto& [name, feed] : file.feeds) {
    if (has_feed_source(current, name, feed.source)) {
      feed.source = current.feeds.at(name).source;
      file.lists.at(name) = current.lists.at(name);
    } else if (file.lists.at(name).empty()) {
      throw Error("the list {} was not fetched, because another push has changed it meanwhile; repeat the push", name);
    }
  }
}

FeedPartSizes load_part_sizes(const ChangeLog& log, const std::string& name, const FeedSource& source) {
  FeedPartSizes sizes;
  while (const auto size = log.find_annotation(make_feed_part_key(name, source, sizes.size()))) sizes.push_back(*size);
  return sizes;
}

void store_part_sizes(const std::string& name, const FeedSource& source, const FeedPartSizes& sizes, ChangeLog& log) {
  for (size_t index = 0; log.annotations.erase(make_feed_part_key(name, source, index)) != 0;) ++index;
  for (size_t index = 0; index < sizes.size(); ++index)
    log.annotations[make_feed_part_key(name, source, index)] = sizes[index];
}

void record_feed_parts(const Spec& current, const Spec& merged, const Push& push, ChangeLog& log) {
  for (const auto& [name, feed] : current.feeds) {
    if (has_feed_source(merged, name, feed.source)) continue;
    store_part_sizes(name, feed.source, {}, log);
    log.annotations.erase(make_feed_retry_key(name, feed.source));
  }
  for (const auto& [name, feed] : merged.feeds) {
    const auto sizes = push.part_sizes_by_feed.find(name);
    if (sizes != push.part_sizes_by_feed.end() && !has_feed_source(current, name, feed.source))
      store_part_sizes(name, feed.source, sizes->second, log);
  }
}

std::vector<std::string> find_feed_hazards(const std::string& name, const Feed& feed,
                                           std::span<const Prefix> old_prefixes, std::span<const Prefix> new_prefixes) {
  std::vector<std::string> hazards;
  if (old_prefixes.empty()) return hazards;  // A cluster's initial file is not fetched by a push.
  // A message that parses as a list names few addresses, and none of the listed ones.
  const bool is_replaced =
      new_prefixes.size() < old_prefixes.size() &&
      std::ranges::none_of(
          new_prefixes, [&](const Prefix& prefix) { return std::ranges::binary_search(old_prefixes, prefix); });
  for (const SizeMeasure& measure : kSizeMeasures) {
    const double old_size = sum_sizes(old_prefixes, measure);
    const double new_size = sum_sizes(new_prefixes, measure);
    const double change = std::abs(new_size - old_size);
    if ((is_replaced || change > measure.negligible_change) &&
        100 * change > feed.max_change_percent * std::max(old_size, new_size)) {
      hazards.push_back(fmt::format("change the list {} from {:.0f} to {:.0f} {}, more than max_change_percent = {}",
                                    name, old_size, new_size, measure.unit, feed.max_change_percent));
    }
  }
  return hazards;
}

}  // namespace seawall::rules
