#include "node/feeds/feed_fetcher.h"

#include "io/http/http_message.h"
#include "node/feeds/geo_database.h"
#include "rules/changes/feed_changes.h"
#include "rules/changes/feed_redaction.h"
#include "rules/formats/codec.h"
#include "rules/formats/prefix_list.h"

namespace seawall {
namespace {

constexpr const char* kDefaultCountryDatabase = "/var/lib/GeoIP/GeoLite2-Country.mmdb";
constexpr const char* kDefaultAsnDatabase = "/var/lib/GeoIP/GeoLite2-ASN.mmdb";

std::vector<Prefix> download_prefixes(const std::string& url, const FetchOptions& options) {
  if (rules::is_redacted_url(url))
    throw Error("it is redacted; push the full URL, which `seawall rules show --with-feed-urls` prints at its source");
  std::string body;
  HttpCall call{
      .url = url, .idle_timeout = options.timeout, .total_timeout = options.timeout, .stop_token = options.stop_token};
  call.may_use_proxy = call.is_download = true;
  call.consume_body = [&](std::string_view part) {
    if (body.size() + part.size() > kTextFileBytesMax) throw Error("the reply exceeds {} MiB", kTextFileBytesMax >> 20);
    if (body.empty()) options.reserve_memory();
    body += part;
  };
  const HttpReply reply = send_http_call(call);
  options.record_reply(reply);
  if (reply.status != 200) throw Error("HTTP status {}", reply.status);
  if (trim_spaces(body).empty()) throw Error("the reply is empty");
  return rules::parse_prefix_list(normalize_text(body, "reply"), "reply");
}

struct FeedPart {
  std::string name;
  size_t prefix_count = 0;
  bool has_listed_prefix = false;
};

/// find_feed_hazards sees only the union of `parts`, with `prefix_count` prefixes, in which the other parts hide a
/// message that parses as a list. So this applies its rule for a replaced list to each part.
void refuse_replaced_parts(const std::string& name, const rules::Feed& feed, const FetchOptions& options,
                           const std::vector<FeedPart>& parts, size_t prefix_count) {
  constexpr size_t kNegligibleLossCount = 20;
  if (std::ranges::none_of(parts, &FeedPart::has_listed_prefix)) return;
  const size_t listed_count = options.listed_prefixes.size();
  // Without recorded sizes, any replaced part may have had all prefixes that the list loses.
  const size_t loss_count = listed_count > prefix_count + kNegligibleLossCount ? listed_count - prefix_count : 0;
  for (size_t index = 0; index < parts.size(); ++index) {
    const FeedPart& part = parts[index];
    const size_t old_count = options.listed_part_sizes.size() == parts.size() ? options.listed_part_sizes[index]
                                                                              : part.prefix_count + loss_count;
    if (part.has_listed_prefix || 100 * part.prefix_count >= (100 - feed.max_change_percent) * old_count) continue;
    throw Error(
        "{} of the list {} shrinks and has none of its prefixes, and the list would change from {} to {}; check that "
        "source, or confirm the update",
        part.name, name, listed_count, prefix_count);
  }
}

}  // namespace

FetchedFeed fetch_feed(const std::string& name, const rules::Feed& feed, const FetchOptions& options) {
  const rules::FeedSource& source = feed.source;
  const std::vector<Prefix>& listed = options.listed_prefixes;
  const bool is_checked = !options.is_confirmed && feed.max_change_percent < 100;
  std::vector<Prefix> prefixes;
  std::vector<FeedPart> parts;
  const auto add_part = [&](const std::string& part_name, const auto& list_prefixes) {
    try {
      std::vector<Prefix> part = list_prefixes();
      rules::sort_unique(part);
      if (part.empty() && is_checked) throw Error("the result is empty");
      const auto is_listed = [&](const Prefix& prefix) { return std::ranges::binary_search(listed, prefix); };
      parts.push_back({part_name, part.size(), std::ranges::any_of(part, is_listed)});
      prefixes.insert(prefixes.end(), part.begin(), part.end());
    } catch (const HttpError&) {
      throw;  // From `reserve_memory`.
    } catch (const Error& error) {
      throw Error("cannot fetch {} of the list {}: {}", part_name, name, error.what());
    }
  };
  for (size_t index = 0; index < source.urls.size(); ++index) {
    add_part(source.urls.size() == 1 ? "the url" : fmt::format("url {}", index + 1),
             [&] { return download_prefixes(source.urls[index], options); });
  }
  if (!source.countries.empty() || !source.asns.empty()) options.reserve_memory();
  const auto get_path = [&](const char* fallback) { return source.database.empty() ? fallback : source.database; };
  if (!source.countries.empty())
    add_part("the countries",
             [&] { return list_country_networks(get_path(kDefaultCountryDatabase), source.countries); });
  if (!source.asns.empty())
    add_part("the asns", [&] { return list_asn_networks(get_path(kDefaultAsnDatabase), source.asns); });
  if (prefixes.empty()) throw Error("cannot fetch the list {}: the result is empty", name);
  rules::sort_unique(prefixes);
  if (is_checked) refuse_replaced_parts(name, feed, options, parts, prefixes.size());
  FetchedFeed fetched{std::move(prefixes)};
  if (parts.size() > 1) std::ranges::transform(parts, std::back_inserter(fetched.part_sizes), &FeedPart::prefix_count);
  return fetched;
}

void fetch_new_feeds(const rules::Spec* active, rules::Push& push, bool is_confirmed,
                     const std::function<void()>& reserve_memory) {
  if (rules::decode_header(push.encoded_spec).format < 3) return;  // It has no feed, and may be slow to decode.
  rules::Spec spec = rules::decode(push.encoded_spec);
  for (auto& [name, feed] : spec.feeds) {
    std::vector<Prefix>& prefixes = spec.lists.at(name);
    if (active != nullptr && rules::has_feed_source(*active, name, feed.source)) {
      feed.source = active->feeds.at(name).source;  // The order of its URLs is no change.
      if (!push.is_rollback) prefixes.clear();      // The primary keeps its own, or refuses the push if it has none.
    } else if (prefixes.empty() || (active != nullptr && !push.is_rollback)) {
      FetchedFeed fetched = fetch_feed(name, feed, {.is_confirmed = is_confirmed, .reserve_memory = reserve_memory});
      prefixes = std::move(fetched.prefixes);
      if (!fetched.part_sizes.empty()) push.part_sizes_by_feed[name] = std::move(fetched.part_sizes);
    }
  }
  push.encoded_spec = rules::encode(spec);
}

}  // namespace seawall
