#include "rule_editor_fixture.h"
#include "rules/formats/formatter.h"
#include "rules/formats/prefix_list.h"

namespace seawall::rules {
namespace {

using namespace editor_testing;
using enum ChangeStatus;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<std::string> read_list(std::string_view text) {
  std::vector<std::string> prefixes;
  for (const Prefix& prefix : parse_prefix_list(text, "list")) prefixes.push_back(to_string(prefix));
  return prefixes;
}

TEST(PrefixListForms, GiveTheSamePrefixes) {
  for (const char* text : {
           "count,network\n9,192.0.2.0 /24\n3,2001:db8::/ 32\n",
           "network;count\n192.0.2.0/24;9\n2001:db8::/32;3\n",
           "192.0.2.0/24\t9\n2001:db8::/32\t3\n",
           "network,comment\n\"192.0.2.0/24\",\"seen at 12:30:45\"\n2001:db8::/32,\n",
           "Start\tEnd\tNetmask\n192.0.2.0\t192.0.2.255\t24\t77\n2001:db8:: / 32\n",
           "192.0.2.0-192.0.2.255\n2001:db8:: - 2001:db8:ffff:ffff:ffff:ffff:ffff:ffff\n",
           "{\"cidr\":\"192.0.2.0/24\",\"id\":\"1\"}\n\n{\"cidr\":\"2001:db8::/32\"}\n{\"type\":\"metadata\"}\n",
           "{\n\"date\": \"2027-01-09\", \"v4\": [{\"prefix\": \"192.0.2.0/24\"}],\n\"v6\": [[\"2001:db8::/32\"]]}\n",
       }) {
    EXPECT_THAT(read_list(text), ElementsAre("192.0.2.0/24", "2001:db8::/32")) << text;
  }
}

TEST(PrefixListForms, SplitsARangeIntoTheFewestPrefixes) {
  EXPECT_THAT(read_list("192.0.2.255-192.0.3.4"), ElementsAre("192.0.2.255/32", "192.0.3.0/30", "192.0.3.4/32"));
  EXPECT_THAT(read_list("0.0.0.0-255.255.255.255"), ElementsAre("0.0.0.0/0"));
}

TEST(PrefixListForms, RefusesAmbiguousOrIncompleteText) {
  for (const auto& [text, message] : std::to_array<std::pair<std::string, const char*>>({
           {"192.0.2.1 192.0.2.9", "several addresses"},
           {"192.0.2.0,192.0.2.255,DE", "several addresses"},
           {"192.0.2.9-192.0.2.1", "no range"},
           {"<html>Too many requests, try later</html>", "not an IP address"},
           {"Rate limit exceeded\n", "not an IP address"},
           {"{\n\"v4\": [\"192.0.2.0/24\",", "incomplete"},
           {"{\"cidr\":\"192.0.2.0/24\"}\n{\"cidr\":\"192.0", "list:2: the JSON"},
           {std::string(100'000, '['), "nested"},
       })) {
    EXPECT_THAT([source = text] { read_list(source); }, ThrowsMessage<Error>(HasSubstr(message)));
  }
}

TEST(FeedFormat, SurvivesTheCodecAndTheFormatter) {
  const Spec spec = make_spec(1,
                              "[lists.a]\nurl = 'https://lists.example/a'\ncountries = [' de', 'FR']\n"
                              "asns = ['as64500', 64501]\nrefresh = '90m'\nfetched = '203.0.113.0/24'");
  EXPECT_THAT(spec.feeds.at("a").source.countries, ElementsAre("DE", "FR"));
  EXPECT_THAT(spec.feeds.at("a").source.asns, ElementsAre(64'500, 64'501));
  EXPECT_EQ(decode_header(encode(spec)).format, 3);
  EXPECT_EQ(decode(encode(spec)), spec);
  EXPECT_EQ(parse_rules(format_rules(spec), "formatted"), spec);
}

TEST(FeedFormat, RefusesInvalidDeclarations) {
  for (const auto& [keys, message] : std::to_array<std::pair<const char*, const char*>>({
           {"url = 'file:///list.txt'", "https://"},
           {"url = 'https://lists.example'\nprefixes = '192.0.2.1'", "second list"},
           {"countries = 'Germany'", "two-letter"},
           {"countries = 'DE'\ndatabase = 'geo.mmdb'", "absolute"},
           {"refresh = '1h'", "needs url"},
       })) {
    EXPECT_THAT([table = keys] { make_spec(1, fmt::format("[lists.a]\n{}", table)); },
                ThrowsMessage<Error>(HasSubstr(message)));
  }
}

class FeedUpdateTest : public RuleEditorTest {
 protected:
  FeedUpdateTest() { EXPECT_EQ(push_spec(make_file(2)).status, kApplied); }

  static std::vector<Prefix> make_hosts(uint32_t count) {
    std::vector<Prefix> hosts;
    hosts.reserve(count);
    for (uint32_t index = 0; index < count; ++index)
      hosts.push_back(make_host_prefix(Address::from_ipv4(0xc612'0000 + index)));
    return hosts;
  }
  static Spec make_file(uint64_t version, const std::string& url = "https://lists.example/a") {
    Spec spec = make_spec(version, fmt::format("[lists.a]\nurl = '{}'\n[[rule]]\naction = 'deny'\nsource = '@a'", url));
    spec.lists.at("a") = make_hosts(100);
    return spec;
  }
  ChangeResult update_feed(std::vector<Prefix> prefixes, bool is_confirmed = false) {
    return apply_operation(FeedUpdate{"a", make_file(1).feeds.at("a").source, std::move(prefixes)}, is_confirmed);
  }
};

TEST_F(FeedUpdateTest, IsNoPolicyChangeAndOutlivesPushesAndRollbacks) {
  const Push rollback = make_rollback();
  ASSERT_EQ(update_feed(make_hosts(120)).status, kApplied);
  EXPECT_EQ(editor.get_log().policy_version, 2);
  EXPECT_EQ(update_feed(make_hosts(120)).status, kUnchanged);
  EXPECT_EQ(push_spec(make_file(2)).status, kUnchanged);
  Spec file = make_file(3);
  file.feeds.at("a").refresh_seconds = 60;
  ASSERT_EQ(push_spec(file).status, kApplied);
  ASSERT_EQ(apply_operation(rollback).status, kApplied);
  EXPECT_EQ(get_spec().feeds.at("a").refresh_seconds, 3600);
  EXPECT_EQ(get_spec().lists.at("a"), make_hosts(120));
}

TEST_F(FeedUpdateTest, NeedsConfirmationIfItIsDrastic) {
  std::vector<Prefix> with_network = make_hosts(100);
  with_network.insert(with_network.begin(), parse_prefix("10.0.0.0/8"));
  for (const std::vector<Prefix>& prefixes : {make_hosts(49), make_hosts(201), with_network}) {
    EXPECT_THAT(update_feed(prefixes).error, HasSubstr("max_change_percent"));
  }
  EXPECT_EQ(update_feed({}, /*is_confirmed=*/true).status, kInvalid);
  EXPECT_EQ(update_feed(make_hosts(50)).status, kApplied);
  EXPECT_EQ(update_feed(make_hosts(1), /*is_confirmed=*/true).status, kApplied);
  EXPECT_EQ(update_feed(make_hosts(21)).status, kApplied);
}

TEST_F(FeedUpdateTest, IsRefusedAfterAPushOfAnotherSource) {
  Spec file = make_file(3, "https://lists.example/b");
  file.lists.at("a").clear();
  EXPECT_THAT(push_spec(file).error, HasSubstr("repeat the push"));
  file.lists.at("a") = make_hosts(3);
  ASSERT_EQ(push_spec(file).status, kApplied);
  EXPECT_EQ(update_feed(make_hosts(4)).status, kRefused);
  EXPECT_EQ(get_spec().lists.at("a"), make_hosts(3));
}

TEST_F(FeedUpdateTest, FeedIsRefusedWhileANodeOfThePreviousReleaseRuns) {
  RuleEditor upgrading_editor(make_spec(1), {});
  upgrading_editor.set_format_max(2);
  EXPECT_THAT(upgrading_editor.apply_request({1, 1, "author", {}, true, Push{encode(make_file(2))}}, now).error,
              HasSubstr("finish the upgrade"));
}

}  // namespace
}  // namespace seawall::rules
