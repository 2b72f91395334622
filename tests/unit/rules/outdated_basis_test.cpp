// Changes that derive from an earlier read, and changes whose result no node could load.
#include "rule_editor_fixture.h"
#include "rules/changes/feed_changes.h"
#include "rules/formats/customer_format.h"

namespace seawall::rules {
namespace {

using namespace editor_testing;
using enum ChangeStatus;
using testing::HasSubstr;

using OutdatedBasisTest = RuleEditorTest;

TEST_F(OutdatedBasisTest, EditOfNamedServersIsRefusedOnlyIfOneOfThemHasChanged) {
  put_server(make_server(1, "udp/1", "a"));
  const auto make_edit = [this](const std::string& service) {
    ServerEdit edit{.added_servers = {make_server(1, service, "a")}, .replaced_names = {"a"}};
    edit.expected_hash = hash_named_servers(get_spec(), edit.replaced_names);
    return edit;
  };
  ServerEdit edit = make_edit("udp/2");
  put_server(make_server(2, "udp/1", "b"));
  EXPECT_EQ(apply_operation(edit).status, kApplied);
  edit = make_edit("udp/3");
  put_server(make_server(1, "udp/2:source", "a"));
  EXPECT_EQ(apply_operation(edit).status, kRefused);
  edit = make_edit("udp/3");
  apply_operation(
      ServerEdit{.added_servers = get_spec().servers, .replaces_existing = true, .tenants = {{"a", "acme"}}});
  EXPECT_EQ(apply_operation(edit).status, kRefused);
}

TEST_F(OutdatedBasisTest, DownloadDoesNotRevertAnUpdateThatOvertookIt) {
  editor = {make_spec(1, "[lists.a]\nurl = 'https://lists.example/a'\nfetched = '203.0.113.1'"), {}};
  const auto make_update = [this](const char* prefix) {
    return FeedUpdate{
        "a", get_spec().feeds.at("a").source, {parse_prefix(prefix)}, hash_feed_prefixes(get_spec().lists.at("a"))};
  };
  const FeedUpdate slow_update = make_update("203.0.113.2");
  ASSERT_EQ(apply_operation(make_update("203.0.113.3")).status, kApplied);
  EXPECT_EQ(apply_operation(slow_update).status, kRefused);
  EXPECT_EQ(get_spec().lists.at("a"), std::vector{parse_prefix("203.0.113.3")});
}

TEST_F(OutdatedBasisTest, CustomerRulesDoNotReturnAfterTheLastOneWasRemoved) {
  put_server(make_server(1, "udp/1", "a"));
  const Bytes encoded_rules =
      encode_customer_rules(std::vector{CustomerRule{.sources = {parse_prefix("203.0.113.1")}}});
  const uint64_t read_version = apply_operation(SetCustomerRules{"a", "", 0, encoded_rules}).version;
  const ChangeResult removal = apply_operation(SetCustomerRules{"a", "", read_version, {}});
  ASSERT_EQ(removal.status, kApplied);
  EXPECT_EQ(apply_operation(SetCustomerRules{"a", "", read_version, encoded_rules}).status, kRefused);
  EXPECT_EQ(apply_operation(SetCustomerRules{"a", "", removal.version, encoded_rules}).status, kApplied);
}

TEST_F(RuleEditorTest, BlockAboveThePrefixLimitIsInvalid) {
  Spec spec = make_spec(1);
  std::vector<Prefix>& prefixes = spec.lists["a"];
  for (uint32_t index = 0; index < kPrefixCountMax - 1; ++index)
    prefixes.push_back(make_host_prefix(Address::from_ipv4(0x0a00'0000 + index)));
  editor = {std::move(spec), {}};
  const auto block_source = [this](const char* source) {
    return editor.apply_request({++last_request_id, 1, "", {}, false, Block{parse_prefix(source), "", 60}}, now);
  };
  EXPECT_EQ(block_source("203.0.113.1").status, kApplied);
  EXPECT_THAT(block_source("203.0.113.2").error, HasSubstr("2000001 prefixes"));
  EXPECT_EQ(get_spec().rules.size(), 1);
}

}  // namespace
}  // namespace seawall::rules
