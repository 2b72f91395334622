#include <gtest/gtest-spi.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "rules/changes/customer_changes.h"
#include "rules/formats/customer_format.h"
#include "rules/formats/formatter.h"
#include "rules/formats/inventory.h"
#include "rules/formats/server_edit_json.h"
#include "rules/lookup/customer_matcher.h"
#include "rules/lookup/rule_set.h"
#include "rules/model/flow_filter.h"
#include "tests/unit/rules/random_spec.h"
#include "tests/unit/rules/rule_editor_fixture.h"

namespace seawall::rules::editor_testing {
namespace {

using nlohmann::json;
using testing::HasSubstr;

constexpr const char* kDenyRule = R"([{"action": "deny", "source": "198.51.100.0/24"}])";

Bytes encode_rules(const std::string& text) { return encode_customer_rules(parse_customer_rules(json::parse(text))); }

ApiToken make_token(const std::string& name) { return {name, Bytes(kTokenHashSize, 7), kTenantScopes, "acme"}; }

class CustomerTest : public RuleEditorTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(put_named("a", "acme", 1, "udp/1000").error, "");
    ASSERT_EQ(put_named("b", "bolt", 1, "udp/2000").error, "");
    ASSERT_EQ(set_rules("a", kDenyRule).error, "");
  }

  ChangeResult put_named(const std::string& name, const std::optional<std::string>& tenant, uint32_t host,
                         const std::string& service) {
    ServerEdit edit{.added_servers = {make_server(host, service, name)}, .replaced_names = {name}};
    if (tenant) set_tenant(edit, name, *tenant);
    return apply_operation(edit);
  }
  ChangeResult set_rules(const std::string& name, const std::string& text, const std::string& tenant = "",
                         std::optional<uint64_t> rules_version = {}) {
    return apply_operation(SetCustomerRules{name, tenant, rules_version, encode_rules(text)});
  }
  ChangeResult record_scan(const std::string& name, const Bytes& filter, std::optional<uint64_t> scan_version = {}) {
    return apply_operation(
        ServerEdit{.former_flows = {{name, filter}}, .scan_version = scan_version.value_or(get_spec().version)});
  }
  /// Returns the tenant and the number of rules.
  std::string describe_customer(const std::string& name) const {
    const Customer* customer = find_customer(get_spec(), name);
    return customer == nullptr ? "none" : fmt::format("{} {}", customer->tenant, count_customer_rules(*customer));
  }
};

TEST_F(CustomerTest, RepeatedChangesMakeNoVersion) {
  EXPECT_EQ(put_named("a", "acme", 1, "udp/1000").status, ChangeStatus::kUnchanged);
  EXPECT_EQ(put_named("a", std::nullopt, 1, "udp/1000").status, ChangeStatus::kUnchanged);
  EXPECT_EQ(set_rules("a", kDenyRule, "acme", 1).status, ChangeStatus::kUnchanged);
  EXPECT_EQ(set_rules("b", "[]").status, ChangeStatus::kUnchanged);
  EXPECT_EQ(apply_operation(ServerEdit{.replaced_names = {"unknown"}}).status, ChangeStatus::kUnchanged);
}

TEST_F(CustomerTest, RulesFollowATransferWhichRestartsTheAssignment) {
  now += 100;
  ASSERT_EQ(put_server(make_server(2, "udp/1000", "a")).error, "");
  EXPECT_EQ(describe_customer("a"), "acme 1");
  EXPECT_EQ(find_customer(get_spec(), "a")->assignment_time, now);
  now += 100;
  ASSERT_EQ(put_named("a", std::nullopt, 2, "udp/1000:source").error, "");
  EXPECT_EQ(find_customer(get_spec(), "a")->assignment_time, now - 100) << "the ports are the same";
}

TEST(FlowFilter, ContainsItsFlowsAndFewOthers) {
  for (const uint64_t flow_count : {0, 1, 20, 10'000}) {
    std::vector<uint64_t> flow_hashes(flow_count);
    std::iota(flow_hashes.begin(), flow_hashes.end(), 0);
    const Bytes filter = make_flow_filter(flow_hashes);
    for (const uint64_t flow_hash : flow_hashes) ASSERT_TRUE(may_contain_flow(filter, flow_hash));
    size_t match_count = 0;
    for (uint64_t index = 0; index < 100'000; ++index)
      match_count += may_contain_flow(filter, flow_count + index) ? 1 : 0;
    EXPECT_LT(match_count, 100) << flow_count;
  }
}

TEST_F(CustomerTest, AssignmentRecordsTheFormerFlowsOrElseAllFlows) {
  EXPECT_TRUE(may_contain_flow(find_customer(get_spec(), "a")->former_flows, 7));
  const Bytes filter = make_flow_filter(std::array<uint64_t, 1>{8});
  ASSERT_EQ(put_named("a", "acme", 1, "udp/1001").error, "");
  ASSERT_EQ(record_scan("a", filter).error, "");
  ASSERT_EQ(put_named("a", "acme", 1, "udp/1001:source").error, "");
  EXPECT_EQ(find_customer(get_spec(), "a")->former_flows, filter);
  EXPECT_EQ(parse_rules(format_rules(get_spec()), "backup").customers, get_spec().customers);
}

TEST_F(CustomerTest, AssignmentHidesEveryFlowUntilALaterScanIsRecorded) {
  const SessionKey key{parse_address("203.0.113.1"), get_spec().servers.front().address, 5, 1000, Transport::kUdp};
  const auto is_hidden = [&] { return is_former_flow(*find_customer(get_spec(), "a"), key); };
  const uint64_t earlier_version = get_spec().version;
  ASSERT_EQ(put_named("a", "next", 1, "udp/1000").error, "");
  ASSERT_EQ(put_named("a", "acme", 1, "udp/1000").error, "");
  EXPECT_TRUE(is_hidden());
  EXPECT_EQ(record_scan("a", {}, earlier_version).status, ChangeStatus::kUnchanged);
  EXPECT_TRUE(has_pending_scan(parse_rules(format_rules(get_spec()), "backup").customers.at(0)));

  const uint64_t scan_version = get_spec().version;
  ASSERT_EQ(put_named("b", "next", 1, "udp/2000").error, "");
  EXPECT_EQ(record_scan("a", {}, scan_version).status, ChangeStatus::kApplied);
  EXPECT_FALSE(is_hidden());
  EXPECT_EQ(record_scan("a", make_full_flow_filter()).status, ChangeStatus::kUnchanged);
  EXPECT_EQ(editor.get_log().annotations.size(), 1) << "only the scan of b is pending";
}

TEST_F(CustomerTest, ScanKeepsTheFlowsThatWereImportedWhileItWasPending) {
  const SessionKey key{parse_address("203.0.113.1"), get_spec().servers.front().address, 5, 1000, Transport::kUdp};
  ASSERT_EQ(apply_operation(ServerEdit{.imported_flows = {{"a", {hash_flow(key)}}}}).error, "");
  ASSERT_EQ(record_scan("a", {}).status, ChangeStatus::kApplied);
  EXPECT_TRUE(is_former_flow(*find_customer(get_spec(), "a"), key));
}

using FirstCustomerTest = RuleEditorTest;

TEST_F(FirstCustomerTest, FindsTheAddressesThatWereSharedWithoutCustomers) {
  const std::string neighbour = "[[server]]\naddress = '192.0.2.2'\nname = 'pushed'\nservices = 'udp/2000'";
  ASSERT_EQ(push_spec(make_spec(10, neighbour)).error, "");
  const std::vector servers{make_server(1, "udp/1000", "a"), make_server(2, "udp/1000", "b"),
                            make_server(3, "udp/1000", "c"), make_server(1, "udp/2000", "edited")};
  ASSERT_EQ(apply_operation(ServerEdit{.added_servers = servers}).error, "");
  ASSERT_EQ(apply_operation(ServerEdit{.removed_servers = {"edited"}}, /*is_confirmed=*/true).error, "");
  ASSERT_EQ(apply_operation(Push{encode(make_spec(20))}, /*is_confirmed=*/true).error, "");
  EXPECT_EQ(find_unreadable_feature(get_spec(), 3), std::nullopt);

  ServerEdit assignment{.added_servers = {servers[0]}, .replaced_names = {"a"}};
  set_tenant(assignment, "a", "acme");
  ASSERT_EQ(apply_operation(assignment).error, "");
  EXPECT_THAT(get_spec().once_shared_addresses, testing::ElementsAre(servers[0].address, servers[1].address));
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_F(FirstCustomerTest, FindsAnAddressThatWasSharedBeforeARestore) {
  const std::vector servers{make_server(1, "udp/1000", "a"), make_server(1, "udp/2000", "b")};
  ASSERT_EQ(apply_operation(ServerEdit{.added_servers = servers}).error, "");
  ASSERT_EQ(apply_operation(ServerEdit{.removed_servers = {"b"}}, /*is_confirmed=*/true).error, "");
  const Spec backup = parse_rules(
      format_rules(RuleEditor(get_spec(), encode_change_log(editor.get_log(), get_spec())).get_spec()), "backup");
  editor = RuleEditor(backup, encode_change_log(make_initial_log(backup), backup));
  ASSERT_EQ(apply_operation(CreateToken{make_token("panel")}).error, "");
  const size_t address_count = get_spec().once_shared_addresses.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(address_count, 1), "address_count");
}

TEST_F(CustomerTest, AddedPortKeepsTheAssignmentOfTheOthers) {
  const auto make_key = [&](uint16_t port) {
    return SessionKey{parse_address("203.0.113.1"), make_server(3, "udp/1", "c").address, 5, port, Transport::kUdp};
  };
  ASSERT_EQ(put_named("c", "acme", 3, "udp/1000").error, "");
  ASSERT_EQ(record_scan("c", {}).error, "");
  now += 100;
  ASSERT_EQ(put_named("c", std::nullopt, 3, "udp/999-1001").error, "");  // Without a scan, every flow counts.
  for (const uint16_t port : {999, 1000, 1001}) {
    const Customer& customer = *find_customer(get_spec(), "c");
    EXPECT_EQ(is_former_flow(customer, make_key(port)), port != 1000) << port;
    EXPECT_EQ(get_assignment_time(customer, make_key(port)), port == 1000 ? now - 100 : now) << port;
  }
  EXPECT_EQ(parse_rules(format_rules(get_spec()), "backup").customers, get_spec().customers);
  EXPECT_EQ(decode(encode(get_spec())).customers, get_spec().customers);

  ASSERT_EQ(apply_operation(ServerEdit{.imported_flows = {{"c", {hash_flow(make_key(1000))}}}}).error, "");
  EXPECT_TRUE(is_former_flow(*find_customer(get_spec(), "c"), make_key(1000)));
  ASSERT_EQ(put_named("c", "next", 3, "udp/999-1001").error, "");
  EXPECT_TRUE(find_customer(get_spec(), "c")->later_assignments.empty());
}

TEST_F(CustomerTest, ImportInManyBatchesHidesOnlyItsFlows) {
  const Server server = make_server(3, "udp/1000", "c");
  const auto make_key = [&](const char* client, int port) {
    return SessionKey{parse_address(client), server.address, static_cast<uint16_t>(port), 1000, Transport::kUdp};
  };
  ASSERT_EQ(put_named("c", "acme", 3, "udp/1000").error, "");
  ASSERT_EQ(record_scan("c", {}).error, "");
  constexpr int kFlowCount = 20'000;
  for (int port = 0; port < kFlowCount;) {
    ServerEdit edit;
    for (const int end = port + 100; port < end; ++port)
      edit.imported_flows["c"].push_back(hash_flow(make_key("203.0.113.1", port)));
    ASSERT_EQ(apply_operation(edit).error, "");
  }
  const Customer& customer = *find_customer(get_spec(), "c");
  int false_positive_count = 0;
  for (int port = 0; port < kFlowCount; ++port) {
    ASSERT_TRUE(is_former_flow(customer, make_key("203.0.113.1", port))) << port;
    false_positive_count += is_former_flow(customer, make_key("203.0.113.2", port)) ? 1 : 0;
  }
  EXPECT_LT(false_positive_count, kFlowCount / 1000);
  EXPECT_LE(customer.later_assignments.size(), 10);
}

TEST_F(CustomerTest, ImportBeyondTheSizeLimitHidesAllFlows) {
  ASSERT_EQ(put_named("c", "acme", 3, "udp/1000").error, "");
  ASSERT_EQ(record_scan("c", {}).error, "");
  Spec spec = get_spec();
  spec.customers.front().later_assignments.push_back({.former_flows = Bytes(size_t{32} << 20)});
  const ServerEdit edit{.imported_flows = {{"c", {7}}}};
  const CustomerPlan plan = plan_customer_changes(spec, edit, plan_server_edit(spec, edit), spec.version + 1, now);
  EXPECT_EQ(plan.customers.at(0).former_flows, make_full_flow_filter());
}

TEST_F(CustomerTest, OnceSharedAddressOutlivesItsServersUntilTheLastCustomerEnds) {
  const std::vector expected{get_spec().servers.front().address};
  ASSERT_EQ(put_named("c", "acme", 3, "udp/1000").error, "");
  ASSERT_EQ(apply_operation(ServerEdit{.replaced_names = {"a", "b"}}, /*is_confirmed=*/true).error, "");
  EXPECT_EQ(get_spec().once_shared_addresses, expected);
  ASSERT_EQ(apply_operation(Push{encode(make_spec(30))}, /*is_confirmed=*/true).error, "");
  EXPECT_EQ(parse_rules(format_rules(get_spec()), "backup").once_shared_addresses, expected);
  EXPECT_EQ(decode(encode(get_spec())).once_shared_addresses, expected);
  ASSERT_EQ(apply_operation(ServerEdit{.replaced_names = {"c"}}, /*is_confirmed=*/true).error, "");
  EXPECT_EQ(find_unreadable_feature(get_spec(), 3), std::nullopt);
}

TEST_F(CustomerTest, RemovedNeighbourIsRecordedUntilTheServerLeavesTheAddress) {
  const auto had_neighbours = [&] { return find_customer(get_spec(), "a")->had_neighbours; };
  ASSERT_EQ(apply_operation(ServerEdit{.replaced_names = {"b"}}, /*is_confirmed=*/true).error, "");
  EXPECT_TRUE(had_neighbours());
  ASSERT_EQ(put_named("a", "next", 1, "udp/1000").error, "");
  EXPECT_TRUE(had_neighbours());
  EXPECT_EQ(parse_rules(format_rules(get_spec()), "backup").customers, get_spec().customers);
  ASSERT_EQ(put_named("a", "next", 2, "udp/1000").error, "");
  EXPECT_FALSE(had_neighbours());

  ASSERT_EQ(push_spec(make_spec(20, "[[server]]\naddress = '192.0.2.2'\nname = 'c'\nservices = 'udp/1'")).error, "");
  ASSERT_EQ(apply_operation(Push{encode(make_spec(30))}, /*is_confirmed=*/true).error, "");
  EXPECT_TRUE(had_neighbours());
}

TEST_F(CustomerTest, ReplacementOfOneOfTwoAddressesNeedsConfirmation) {
  ServerEdit second_address{.added_servers = {make_server(2, "udp/1000", "a")}};
  set_tenant(second_address, "a", "acme");
  ASSERT_EQ(apply_operation(second_address).error, "");
  ServerEdit replacement{.added_servers = {make_server(2, "udp/1000", "c")}, .replaces_existing = true};
  set_tenant(replacement, "c", "next");
  EXPECT_THAT(apply_operation(replacement).error, HasSubstr("get another name"));
  EXPECT_EQ(apply_operation(replacement, /*is_confirmed=*/true).status, ChangeStatus::kApplied);
  EXPECT_EQ(describe_customer("a"), "acme 1");
}

TEST_F(CustomerTest, TheNextCustomerInheritsNothing) {
  EXPECT_THAT(put_named("a", "next", 1, "udp/1000").notes, testing::Contains(HasSubstr("customer rules end")));
  EXPECT_EQ(describe_customer("a"), "next 0");
  set_rules("a", kDenyRule);
  apply_operation(ServerEdit{.removed_servers = {"192.0.2.1:1000"}});
  put_named("a", std::nullopt, 1, "udp/1000");
  EXPECT_EQ(describe_customer("a"), "none");
  EXPECT_EQ(describe_customer("b"), "bolt 0");
}

TEST_F(RuleEditorTest, OnlyARuleFileIntroducesANameThatIsADotSegment) {
  for (const char* name : {".", ".."})
    EXPECT_THAT(put_server(make_server(1, "udp/1", name)).error, HasSubstr("cannot be part of a URL"));
  EXPECT_TRUE(get_spec().servers.empty());

  ASSERT_EQ(push_spec(make_spec(2, "[[server]]\naddress = '192.0.2.1'\nname = '..'\nservices = 'udp/1'")).error, "");
  EXPECT_EQ(put_server(make_server(1, "udp/2", "..")).error, "");
  ASSERT_EQ(put_server(make_server(1, "udp/2", "...")).error, "");
  ASSERT_EQ(get_spec().servers.size(), 1);
  EXPECT_EQ(get_spec().servers[0].name, "...");
}

TEST_F(CustomerTest, AmbiguousEditsAreRefused) {
  const Spec before = get_spec();
  EXPECT_THAT(put_named("c", "next", 1, "udp/1000").error, HasSubstr("overlaps"));
  ServerEdit second_address{.added_servers = {make_server(2, "udp/1000", "a")}};
  EXPECT_THAT(apply_operation(second_address).error, HasSubstr("state the tenant"));
  set_tenant(second_address, "a", "next");
  EXPECT_THAT(apply_operation(second_address).error, HasSubstr("different tenant"));
  const ServerEdit replacement{.added_servers = {make_server(1, "udp/1000", "a")}, .removed_servers = {"a"}};
  EXPECT_THAT(apply_operation(replacement).error, HasSubstr("state the tenant"));
  ServerEdit empty_cell{.added_servers = {make_server(1, "udp/1000", "a")}, .replaces_existing = true};
  set_tenant(empty_cell, "a", "");
  EXPECT_THAT(apply_operation(empty_cell).error, HasSubstr("end the customer rules"));
  EXPECT_EQ(get_spec(), before);

  put_named("a", std::nullopt, 2, "udp/1000");
  EXPECT_THAT(put_named("c", "next", 2, "udp/1000").error, HasSubstr("overlaps"));
  const ServerEdit rename{.added_servers = {make_server(2, "udp/1000", "c")}, .replaces_existing = true};
  EXPECT_EQ(apply_operation(rename).status, ChangeStatus::kRefused);
  EXPECT_EQ(apply_operation(rename, /*is_confirmed=*/true).status, ChangeStatus::kApplied);
  EXPECT_EQ(describe_customer("a") + describe_customer("c"), "nonenone");
}

TEST_F(CustomerTest, ThePrimaryChecksTheTenantAndTheVersion) {
  EXPECT_EQ(set_rules("a", "[]", "bolt").error, "no server is named \"a\"");
  const uint64_t version = find_customer(get_spec(), "a")->rules_version;
  set_rules("b", kDenyRule);
  EXPECT_EQ(set_rules("a", "[]", "acme", version - 1).status, ChangeStatus::kRefused);
  EXPECT_EQ(set_rules("a", "[]", "acme", version).status, ChangeStatus::kApplied);
}

TEST_F(CustomerTest, ATenantCannotChangeItsRulesWithoutPause) {
  now += 60;
  for (int count = 0; count < 60; ++count)
    ASSERT_EQ(set_rules("b", count % 2 == 0 ? kDenyRule : "[]", "bolt").error, "");
  EXPECT_THAT(set_rules("b", kDenyRule, "bolt").error, HasSubstr("60 changes per minute"));
  EXPECT_EQ(set_rules("a", "[]").status, ChangeStatus::kApplied);
  now += 60;
  EXPECT_EQ(set_rules("b", kDenyRule, "bolt").status, ChangeStatus::kApplied);
}

TEST_F(CustomerTest, ChangesOfRulesAndTokensDisplaceNoOtherRecord) {
  apply_operation(Block{parse_prefix("10.0.0.1"), "", 60});
  const uint64_t block_version = get_spec().version;
  for (int count = 0; count < 1100; ++count) {
    for (const Operation& operation :
         {Operation(SetCustomerRules{"b", "", {}, encode_rules(count % 2 == 0 ? kDenyRule : "[]")}),
          count % 2 == 0 ? Operation(CreateToken{make_token("t")}) : Operation(RevokeToken{"t"})}) {
      ASSERT_EQ(editor.apply_request({++last_request_id, get_spec().version, "", {}, false, operation}, now).error, "");
    }
  }
  EXPECT_EQ(editor.get_log().records.size(), 3 + 1024 + 256);
  EXPECT_NE(editor.get_log().find_record(2), nullptr);
  EXPECT_NE(editor.get_log().find_record(block_version), nullptr);
}

TEST_F(CustomerTest, NoPushOrRollbackTouchesCustomersOrTokens) {
  apply_operation(CreateToken{make_token("revoked")});
  const Push rollback = make_rollback();
  const Spec copy = get_spec();
  apply_operation(RevokeToken{"revoked"});
  apply_operation(CreateToken{make_token("new")});
  put_named("a", "next", 1, "udp/2000-2001");  // Refused, because b has a port.
  put_named("b", std::nullopt, 3, "udp/3000");
  put_named("a", "next", 1, "udp/2000");
  set_rules("b", kDenyRule);
  const Spec expected = get_spec();
  for (const ServerChoice choice : {ServerChoice::kMerge, ServerChoice::kKeep, ServerChoice::kReplace}) {
    for (Spec file :
         {make_spec(1), copy, make_spec(1, "[[server]]\naddress = '192.0.2.9'\nname = 'a'\nservices = []")}) {
      file.version = get_spec().version + 1;
      Push restoration = rollback;
      restoration.server_choice = choice;
      for (const Push& push : {Push{encode(file), choice}, restoration}) {
        ASSERT_EQ(apply_operation(push, /*is_confirmed=*/true).error, "");
        EXPECT_EQ(get_spec().customers, expected.customers);
        EXPECT_EQ(get_spec().tokens, expected.tokens);
        EXPECT_EQ(get_spec().servers, expected.servers);
      }
    }
    const Spec overlapping = make_spec(99, "[[server]]\naddress = '192.0.2.3'\nname = 'c'\nservices = 'udp/3000'");
    if (choice == ServerChoice::kKeep) continue;
    EXPECT_EQ(push_spec(overlapping, choice).status, ChangeStatus::kInvalid);
  }
}

TEST_F(CustomerTest, ARuleEndsAtItsTime) {
  set_rules(
      "b", fmt::format(R"([{{"action": "block", "source": "::/0", "until": "{}"}}, {{"action": "deny", "length": 9}}])",
                       format_utc_time(now + 60)));
  EXPECT_EQ(find_next_expiry_time(get_spec()), now + 60);
  now += 59;
  EXPECT_EQ(apply_operation(RemoveExpiredRules{}).status, ChangeStatus::kUnchanged);
  now += 1;
  EXPECT_EQ(apply_operation(RemoveExpiredRules{}).status, ChangeStatus::kApplied);
  EXPECT_EQ(describe_customer("b"), "bolt 1");
  EXPECT_EQ(find_next_expiry_time(get_spec()), std::nullopt);
}

TEST_F(CustomerTest, ABackupHasEverything) {
  set_rules("b", R"([{"name": "all", "action": "block", "source": ["::/0", "10.0.0.1"], "source_not": "10.0.0.0/8",
                      "protocol": "UDP", "source_port": [53, "1-2"], "destination_port": "2000", "length": "0-99",
                      "payload": "ff 'a\"b' ??", "payload_offset": 4, "until": "2099-01-01T00:00:00Z"}])");
  ApiToken token = make_token("panel");
  token.expiry_time = now + 5;
  apply_operation(CreateToken{token});
  ASSERT_EQ(get_spec().tokens.size(), 1);
  EXPECT_EQ(parse_rules(format_rules(get_spec()), "backup"), get_spec());
}

TEST_F(RuleEditorTest, CustomersAndTokensWaitForTheEndOfAnUpgrade) {
  put_server(make_server(1, "udp/1", "a"));
  ServerEdit edit{.added_servers = {make_server(2, "udp/1", "b")}};
  set_tenant(edit, "b", "acme");
  for (const Operation& operation : std::vector<Operation>{edit, SetCustomerRules{"a", "", {}, encode_rules(kDenyRule)},
                                                           CreateToken{make_token("t")}}) {
    for (const auto& [format_max, commit] : {std::pair{2U, "6a3d1eb"}, {3U, "f719d86"}}) {
      editor.set_format_max(format_max);
      EXPECT_THAT(editor.apply_request({++last_request_id, 2, "", {}, false, operation}, now).error, HasSubstr(commit));
    }
    EXPECT_FALSE(is_readable_by_previous_release(operation));
  }
  EXPECT_TRUE(is_readable_by_previous_release(ServerEdit{.added_servers = {make_server(2, "udp/1", "b")}}));
  EXPECT_TRUE(is_readable_by_previous_release(Kick{}));
  EXPECT_LT(choose_format(get_spec()), 3);
}

TEST(CustomerRules, BadInputNamesItsCause) {
  const json too_many(std::vector(kCustomerRuleCountMax + 1, json::parse(kDenyRule)[0]));
  for (const auto& [text, message] : std::vector<std::pair<std::string, std::string>>{
           {R"([{"action": "allow", "source": "10.0.0.1"}])", "rules[0]: action"},
           {R"([{"action": "deny", "destination": "10.0.0.1"}])", "unknown key \"destination\""},
           {R"([{"action": "deny", "source_not": []}])", "source_not: the list is empty"},
           {R"([{"action": "deny", "source": null}])", "source: expected a string"},
           {R"([{"action": "deny", "source_port": 65536}])", "source_port"},
           {R"([{"action": "block"}])", "without a condition"},
           {too_many.dump(), "limit of 32"}}) {
    EXPECT_THAT([&] { encode_rules(text); }, testing::ThrowsMessage<Error>(HasSubstr(message))) << text;
  }
}

TEST(Inventory, ANameHasOneTenant) {
  const std::string rows = "ip:port,name,Tenant\n192.0.2.1:1,a,acme\n192.0.2.1:2,b,\n";
  EXPECT_THAT(parse_inventory(rows, "file", make_spec(1)).tenants,
              testing::ElementsAre(std::pair("a", "acme"), std::pair("b", "")));
  EXPECT_THAT([&] { parse_inventory(rows + "192.0.2.2:1,a,bolt\n", "file", make_spec(1)); },
              testing::ThrowsMessage<Error>(HasSubstr("file:4: the servers named \"a\" have the tenants")));
}

bool matches_rule(const CustomerRule& rule, const CustomerPacket& packet) {
  const auto has_source = [&](const Prefix& prefix) { return prefix.contains(packet.source); };
  const auto is_met = [](const std::vector<Range>& ranges, uint16_t value) {
    return ranges.empty() || std::ranges::any_of(ranges, [&](const Range& range) { return range.contains(value); });
  };
  return (rule.sources.empty() || std::ranges::any_of(rule.sources, has_source)) &&
         std::ranges::none_of(rule.excluded_sources, has_source) &&
         rule.transport.value_or(packet.transport) == packet.transport &&
         is_met(rule.source_ports, packet.source_port) && is_met(rule.destination_ports, packet.destination_port) &&
         is_met(rule.lengths, packet.ip_length);
}

CustomerRule draw_rule(SpecGenerator& generator) {
  CustomerRule rule{.action = generator.draw_below(2) == 0 ? Action::kDeny : Action::kBlock};
  for (auto* prefixes : {&rule.sources, &rule.excluded_sources}) {
    for (size_t count = generator.draw_below(5); count > 0; --count) prefixes->push_back(generator.draw_prefix());
  }
  for (auto* ranges : {&rule.source_ports, &rule.destination_ports, &rule.lengths}) {
    for (size_t count = generator.draw_below(4); count > 0; --count) {
      const auto first = static_cast<uint16_t>(generator.draw_below(12));
      ranges->push_back({first, static_cast<uint16_t>(first + generator.draw_below(8))});
    }
  }
  if (rule.sources.empty()) rule.transport = generator.draw_below(2) == 0 ? Transport::kTcp : Transport::kUdp;
  return rule;
}

TEST(CustomerMatcher, AgreesWithALinearSearchAcrossEdits) {
  SpecGenerator generator(1);
  Spec spec = make_spec(1, R"(
    [[server]]
    address = '192.0.2.1'
    name = 'a'
    services = ['udp/1-6', 'udp/2-3', 'tcp/8']
    [[server]]
    address = '192.0.2.1'
    name = 'b'
    services = ['udp/8', 'tcp/0-5', 'udp/10-11']
    [[server]]
    address = '192.0.2.2'
    name = 'a'
    services = 'udp/*')");
  spec.customers = {{"a", "acme"}, {"b", "bolt"}};
  std::unique_ptr<RuleSet> compiled;
  size_t match_count = 0;
  for (int round = 0; round < 200; ++round) {
    std::vector<CustomerRule> new_rules(1 + generator.draw_below(8));
    std::ranges::generate(new_rules, [&] { return draw_rule(generator); });
    set_customer_rules(spec.customers[generator.draw_below(2)], new_rules);
    compiled = std::make_unique<RuleSet>(spec, compiled.get());
    const CustomerMatcher& matcher = *compiled->get_customer_rules();
    for (int number = 0; number < 300; ++number) {
      const auto draw_value = [&] { return static_cast<uint16_t>(generator.draw_below(14)); };
      const CustomerPacket packet{generator.draw_address(),
                                  Address::from_ipv4(0xc000'0201 + number % 3),
                                  number % 2 == 0 ? Transport::kTcp : Transport::kUdp,
                                  draw_value(),
                                  draw_value(),
                                  draw_value()};
      const Policy port{.services = {{packet.transport, {packet.destination_port, packet.destination_port}}}};
      std::vector<CustomerRule> rules;
      for (const Server& server : find_servers(spec, packet.destination)) {
        if (find_overlapping_service(server.policy, port) != nullptr)
          rules = decode_customer_rules(find_customer(spec, server.name)->encoded_rules);
      }
      for (const CustomerRuleSelection selection : {CustomerRuleSelection::kAll, CustomerRuleSelection::kBlocks}) {
        const auto expected = std::ranges::find_if(rules, [&](const CustomerRule& rule) {
          return (selection == CustomerRuleSelection::kAll || rule.action == Action::kBlock) &&
                 matches_rule(rule, packet);
        });
        const CustomerProgram program =
            matcher.find_program({packet.destination, packet.transport, packet.destination_port});
        ASSERT_EQ(program.is_null(), rules.empty());
        if (rules.empty()) continue;
        ASSERT_EQ(program.find_rule(packet, selection).value_or(rules.size()), expected - rules.begin());
        if (expected == rules.end() || expected->action != Action::kBlock || !packet.source.is_ipv4()) continue;
        ASSERT_TRUE(matcher.may_block(get_ipv4_network(packet.source.to_ipv4()), packet.destination));
        ++match_count;
      }
    }
  }
  EXPECT_GT(match_count, 500);
}

}  // namespace
}  // namespace seawall::rules::editor_testing
