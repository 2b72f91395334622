#include "rule_editor_fixture.h"
#include "rules/changes/feed_changes.h"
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

TEST(PrefixListForms, RefusesErrorMessages) {
  for (const char* text : {
           "<html><body><p>The address 192.0.2.11 must wait.</p></body></html>\n",
           "Too many requests from 192.0.2.11, try again in 30 minutes.\n",
           "192.0.2.11 is rate limited\n",
           "Error,192.0.2.11\n",
           "Error, too many requests\n",
           "Error; too many requests\n",
           "Error, too many requests\nYour address is 192.0.2.11\nThe address 192.0.2.11 must wait\n",
           "# Too many requests\nYour address is 192.0.2.11\n",
           R"({"error": "quota exceeded"})",
           R"({"message": "quota exceeded", "details": []})",
           R"({"success": false, "error": "quota exceeded", "ip": "192.0.2.11"})",
           R"({"status": 429, "hints": ["wait"], "client": {"ip": "192.0.2.11"}})",
           R"({"errors": [{"detail": "quota exceeded", "ip": "192.0.2.11"}]})",
       }) {
    EXPECT_THROW(read_list(text), Error) << text;
  }
}

TEST(PrefixListForms, RefusesLayoutsThatItWouldReadAsOtherRanges) {
  for (const char* text : {
           "ripencc|DE|ipv4|192.0.2.0|256|20100101|allocated\nripencc|DE|ipv4|198.51.100.8|24|20100101|assigned\n",
           "192.0.2.0,24\n198.51.100.1,32\n",
           "192.0.2.0\t24\t64500\n2001:db8::\t32\t64501\n",
           "192.0.2.0 256\n198.51.100.0 512\n",
           "192.0.2.0;192.0.2.255;DE\n",
           "192.0.2.0 255.255.255.0\n",
           "Some network:192.0.2.0-192.0.2.255\n",
           "192.000.002.000 - 192.000.002.255 , 000 , Some network\n",
           "192.0.2.1:51234,203.0.113.9\n192.0.2.2:51234,203.0.113.10\n",
           "192.0.2.1,[2001:db8::1]:80\n192.0.2.2,[2001:db8::1]:80\n",
           "scanner,192.0.2.300\nbotnet,192.0.2.3\nbotnet,192.0.2.4\n",
           "scanner,192.0.2\nbotnet,192.0.2.3\nbotnet,192.0.2.4\n",
           R"([{"start_ip": "192.0.2.0", "end_ip": "192.0.2.255"}])",
           R"([{"network": "192.0.2.0", "prefix_length": 24}])",
           R"(["192.0.2.1", "192.0.2.2:80"])",
           R"(["192.0.2.1", "192.0.2.300"])",
       }) {
    EXPECT_THROW(read_list(text), Error) << text;
  }
}

TEST(PrefixListForms, ReadsWhatPublishersWrite) {
  for (const auto& [text, count] : std::to_array<std::pair<const char*, size_t>>({
           {"192.0.2.1\n", 1},
           {"192.0.2.7,12,2027-01-09\n", 1},
           {"192.0.2.1 ; replaces 192.0.2.2\n", 1},
           {"# Scanners\n192.0.2.1,seen on port 22,https://lists.example/192.0.2.1\n", 1},
           {"first_seen,dst_ip,dst_port,malware\n\"2027-01-09 21:24:53\",\"192.0.2.1\",\"443\",\"Bot\"\n", 1},
           {"192.0.2.4\t30\n192.0.2.9\t8\n", 2},
           {"deny 192.0.2.1;\ndeny 192.0.2.2;\n", 2},
           {"192.0.2.1#4#2#Malicious Host#US\n192.0.2.2#4#2#Malicious Host#US\n", 2},
           {"192.0.2.0/24,US,US-CA,San Jose,\n", 1},
           {R"({"cidr": "192.0.2.0/24", "sblid": "SBL1"})", 1},
           {"{\"ip\": \"192.0.2.1\"}\n{\"ip\": \"192.0.2.2\"}", 2},
           {R"({"meta": {"at": "2027-01-09T00:00:00+00:00"}, "data": [{"tags": [], "ipAddress": "192.0.2.1"}]})", 1},
           {R"({"result": {"ipv4_cidrs": ["192.0.2.0/24"]}, "success": true, "errors": [], "messages": []})", 1},
           {R"({"data": {"resources": {"asn": ["64500"], "ipv4": ["192.0.2.0/24", "198.51.100.0-198.51.100.191"]}}})",
            3},
       })) {
    EXPECT_EQ(read_list(text).size(), count) << text;
  }
}

TEST(PrefixListForms, IgnoresJsonMembersThatDescribeAnEntry) {
  for (const auto& [text, expected] : std::to_array<std::pair<const char*, const char*>>({
           {R"([{"network": "192.0.2.64", "mask_len": 26, "cidr": "192.0.2.64/26", "mask": "255.255.255.192"}])",
            "192.0.2.64\n192.0.2.64/26"},
           {R"([{"prefix": "192.0.2.0/24", "parent": {}, "ip": "192.0.2.0", "cidr": 24}])", "192.0.2.0/24\n192.0.2.0"},
           {R"([{"or_addresses": ["192.0.2.9:9001", "[2001:db8::1]:9001"], "exit_addresses": ["192.0.2.1"]}])",
            "192.0.2.1"},
           {R"([{"ip_address": "192.0.2.7", "hostname": "192.0.2.7-static.reverse.example.com"}])", "192.0.2.7"},
       })) {
    EXPECT_EQ(read_list(text), read_list(expected)) << text;
  }
  for (const char* text : {
           R"([{"prefix": "192.0.2.0/24"}, {"ip": "198.51.100.0", "cidr": 24}])",
           R"([{"parent": "192.0.2.0/24", "ip": "198.51.100.0", "cidr": 24}])",
           R"([{"ip": "192.0.2.1:80"}, {"ip": "192.0.2.2"}])",
           R"(["192.0.2.1:80", "192.0.2.2:80"])",
           R"(["192.0.2.1", "192.0.2.2-192.0.2.x"])",
       }) {
    EXPECT_THROW(read_list(text), Error) << text;
  }
}

TEST(PrefixListForms, RefusesALongLineOrValueBeforeItIsSplit) {
  for (const char* start : {"", "[\""}) {
    EXPECT_THAT([&] { read_list(start + std::string(2 << 20, ',')); },
                ThrowsMessage<Error>(HasSubstr("exceeds 1048576 bytes")));
  }
}

TEST(FeedFormat, KeepsTheOrderOfItsUrlsWithoutMakingItPartOfTheSource) {
  const Spec spec = make_spec(1, "[lists.a]\nurl = ['https://z.example', 'https://a.example']");
  EXPECT_THAT(spec.feeds.at("a").source.urls, ElementsAre("https://z.example", "https://a.example"));
  EXPECT_TRUE(has_feed_source(spec, "a", {.urls = {"https://a.example", "https://z.example"}}));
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

TEST_F(FeedUpdateTest, NeedsConfirmationIfOneOtherAddressReplacesASmallList) {
  ASSERT_EQ(update_feed(make_hosts(12), /*is_confirmed=*/true).status, kApplied);
  EXPECT_THAT(update_feed({parse_prefix("203.0.113.11")}).error, HasSubstr("from 12 to 1 prefixes"));
  EXPECT_EQ(update_feed(make_hosts(1)).status, kApplied);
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
