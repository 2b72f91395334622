#include "node/feeds/feed_fetcher.h"

#include <gtest/gtest.h>

#include "node/feeds/feed_backoff.h"
#include "rules/formats/codec.h"
#include "rules/formats/parser.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;

TEST(FetchNewFeeds, SendsAnUnchangedFeedWithTheActiveOrderOfItsUrls) {
  const auto make_spec = [](const std::string& urls) {
    return rules::parse_rules("version = 1\nprotected = [{prefix = '192.0.2.0/24'}]\nlists.a.url = " + urls, "test");
  };
  const rules::Spec active = make_spec("['http://127.0.0.1:1/a', 'http://127.0.0.1:1/z']");
  rules::Push push{rules::encode(make_spec("['http://127.0.0.1:1/z', 'http://127.0.0.1:1/a']"))};
  fetch_new_feeds(&active, push, /*is_confirmed=*/false, [] { throw std::logic_error("unexpected download"); });
  EXPECT_EQ(rules::decode(push.encoded_spec).feeds.at("a").source.urls, active.feeds.at("a").source.urls);
}

TEST(FeedBackoff, DoublesTheDelayUpToTheRefreshInterval) {
  FeedBackoff backoff;
  for (const auto delay : {5min, 10min, 20min, 30min, 30min}) {
    EXPECT_EQ(backoff.schedule_retry(30min, Instant{}), Instant{} + delay);
  }
}

TEST(FeedBackoff, RepeatsASuccessfulDownloadAfterAnHourAtTheEarliest) {
  FeedBackoff backoff;
  backoff.record_reply({.status = 200}, Instant{});
  backoff.record_reply({.status = 500}, Instant{});
  EXPECT_EQ(backoff.schedule_retry(24h, Instant{}), Instant{} + 1h);
}

TEST(FeedBackoff, FollowsRetryAfterBeyondTheRefreshIntervalForUpToADay) {
  FeedBackoff backoff;
  backoff.record_reply({.status = 429, .retry_after = 2h}, Instant{});
  EXPECT_EQ(backoff.schedule_retry(1min, Instant{}), Instant{} + 2h);
  backoff.record_reply({.status = 429, .retry_after = std::chrono::seconds::max()}, Instant{});
  EXPECT_EQ(backoff.schedule_retry(1min, Instant{}), Instant{} + 24h);
}

}  // namespace
}  // namespace seawall
