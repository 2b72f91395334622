/// How updates and pushes change the prefixes of feeds.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "rules/changes/change_log.h"
#include "rules/changes/change_request.h"

namespace seawall::rules {

/// Returns whether `spec` has a feed `name` with `source`, in any order of the URLs.
bool has_feed_source(const Spec& spec, const std::string& name, const FeedSource& source);

/// Returns a hash below 2^63.
uint64_t hash_feed_prefixes(const std::vector<Prefix>& prefixes);

/// Gives each feed of `file` the prefixes that it has in `current`, if its source is the same. Throws an Error if
/// another feed has no prefix.
void keep_feed_prefixes(const Spec& current, Spec& file);

/// Returns the sizes that `log` has recorded for the feed `name`, or none.
FeedPartSizes load_part_sizes(const ChangeLog& log, const std::string& name, const FeedSource& source);
void store_part_sizes(const std::string& name, const FeedSource& source, const FeedPartSizes& sizes, ChangeLog& log);
/// Stores the sizes of the new sources of `push`, which turns `current` into `merged`, and forgets the replaced ones.
void record_feed_parts(const Spec& current, const Spec& merged, const Push& push, ChangeLog& log);

/// Returns the reasons for which the change of the feed `name` from `old_prefixes` needs confirmation. Both are sorted.
std::vector<std::string> find_feed_hazards(const std::string& name, const Feed& feed,
                                           std::span<const Prefix> old_prefixes, std::span<const Prefix> new_prefixes);

}  // namespace seawall::rules
