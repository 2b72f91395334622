#pragma once

#include <chrono>
#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/address.h"
#include "io/http/http_client.h"
#include "rules/changes/change_request.h"

namespace seawall {

/// Below the timeouts of `seawall rules`, with room for the change itself.
inline constexpr std::chrono::seconds kCommandFetchTimeout{20};

/// The peak memory of one download: the reply, and its normalized copy.
inline constexpr size_t kFetchBytesMax = 2 * kTextFileBytesMax;

struct FetchOptions {
  bool is_confirmed = false;
  std::vector<Prefix> listed_prefixes;                       ///< The sorted prefixes that the result would replace.
  rules::FeedPartSizes listed_part_sizes;                    ///< Of those. Empty if they are unknown.
  std::chrono::milliseconds timeout = kCommandFetchTimeout;  ///< Of each URL.
  std::stop_token stop_token;
  /// Runs before a reply's body or a database is stored, so a silent publisher holds no memory.
  std::function<void()> reserve_memory = [] {};
  /// Gets each publisher's status and Retry-After.
  std::function<void(const HttpReply&)> record_reply = [](const HttpReply& /*reply*/) {};
};

struct FetchedFeed {
  std::vector<Prefix> prefixes;  ///< Sorted.
  rules::FeedPartSizes part_sizes;
};

/// Throws an Error if a part of the feed `name` fails, or if all have no prefix. Unless `is_confirmed` or the feed
/// allows any change, it also throws if a part has none, or has no listed one and shrinks by more than
/// `max_change_percent`. The text omits the path and the credentials of a URL.
FetchedFeed fetch_feed(const std::string& name, const rules::Feed& feed, const FetchOptions& options);

/// Fetches the feeds of `push` whose source `active` lacks. A rollback, and the first push of a cluster, whose `active`
/// is null, may come when a source is down, so they keep the prefixes that they have. `reserve_memory` is as in
/// FetchOptions.
void fetch_new_feeds(const rules::Spec* active, rules::Push& push, bool is_confirmed,
                     const std::function<void()>& reserve_memory);

}  // namespace seawall
