#include "node/feeds/feed_fetcher.h"

#include <gtest/gtest.h>

#include "rules/formats/codec.h"
#include "rules/formats/parser.h"

namespace seawall {
namespace {

TEST(FetchNewFeeds, SendsAnUnchangedFeedWithTheActiveOrderOfItsUrls) {
  const auto make_spec = [](const std::string& urls) {
    return rules::parse_rules("version = 1\nprotected = [{prefix = '192.0.2.0/24'}]\nlists.a.url = " + urls, "test");
  };
  const rules::Spec active = make_spec("['http://127.0.0.1:1/a', 'http://127.0.0.1:1/z']");
  rules::Push push{rules::encode(make_spec("['http://127.0.0.1:1/z', 'http://127.0.0.1:1/a']"))};
  fetch_new_feeds(&active, push, /*is_confirmed=*/false, [] { throw std::logic_error("unexpected download"); });
  EXPECT_EQ(rules::decode(push.encoded_spec).feeds.at("a").source.urls, active.feeds.at("a").source.urls);
}

}  // namespace
}  // namespace seawall
