
#include "rules/lookup/rule_set.h"
#include "tests/unit/rules/rule_editor_fixture.h"

namespace seawall::rules {
namespace {

using namespace editor_testing;
using enum ChangeStatus;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Prefix kSource = parse_prefix("203.0.113.1");

class OverrideMovesTest : public RuleEditorTest {
 protected:
  bool is_blocked(uint32_t host, uint16_t port) const {
    const Packet packet{.source = kSource.address,
                        .destination = make_server(host, "udp/1").address,
                        .destination_port = port,
                        .protocol = kProtocolUdp};
    return RuleSet(get_spec()).find_block_rule(packet).has_value();
  }
  std::vector<std::string> list_mode_addresses() const {
    std::vector<std::string> addresses;
    for (const ServerMode& mode : get_spec().modes) addresses.push_back(to_string(mode.address));
    return addresses;
  }
  void set_overrides(const std::string& server) {
    ASSERT_EQ(apply_operation(Block{kSource, server, 60}).status, kApplied);
    ASSERT_EQ(apply_operation(SetMode{server, Mode::kBypass}).status, kApplied);
  }
  Spec make_file(uint64_t version, std::vector<Server> servers) const {
    Spec file = make_spec(version);
    file.servers = std::move(servers);
    return file;
  }
};

TEST_F(OverrideMovesTest, BlockOfARemovedAddressShortensNoBlockOfTheRemainingOne) {
  ASSERT_EQ(apply_operation(ServerEdit{{make_server(1, "udp/1", "a"), make_server(2, "udp/1", "a")}}).status, kApplied);
  ASSERT_EQ(apply_operation(Block{kSource, "192.0.2.1:1", 60}).status, kApplied);
  ASSERT_EQ(apply_operation(Block{kSource, "192.0.2.2:1", 3600}).status, kApplied);
  const Rule longer_block = get_spec().rules.back();
  ASSERT_EQ(apply_operation(ServerEdit{.removed_servers = {"192.0.2.1"}}).status, kApplied);
  EXPECT_THAT(get_spec().rules, ElementsAre(longer_block));
}

TEST_F(OverrideMovesTest, EndWithTheirServer) {
  for (const std::string identifier : {"a", "192.0.2.1"}) {
    put_server(make_server(1, "udp/1", "a"));
    set_overrides(identifier);
    EXPECT_THAT(apply_operation(ServerEdit{.removed_servers = {"a"}}).notes, Contains(HasSubstr("end with")).Times(2));
    EXPECT_THAT(get_spec().rules, IsEmpty());
    EXPECT_THAT(get_spec().modes, IsEmpty());
  }
}

TEST_F(OverrideMovesTest, EndWhenOneRequestRemovesTheServerAndAddsAnother) {
  put_server(make_server(1, "udp/1", "a"));
  set_overrides("a");
  EXPECT_EQ(apply_operation(ServerEdit{{make_server(1, "udp/1", "next")}, {"a"}}).status, kApplied);
  EXPECT_FALSE(is_blocked(1, 1));
  EXPECT_THAT(get_spec().modes, IsEmpty());
}

TEST_F(OverrideMovesTest, EndWhenOneRequestReplacesAServerWithoutAName) {
  put_server(make_server(1, "udp/1"));
  set_overrides("192.0.2.1");
  EXPECT_EQ(apply_operation(ServerEdit{{make_server(1, "udp/2")}, {"192.0.2.1"}}).status, kApplied);
  EXPECT_THAT(get_spec().rules, IsEmpty());
  EXPECT_THAT(get_spec().modes, IsEmpty());
}

TEST_F(OverrideMovesTest, RollbackGivesNoneToTheNextServerAtTheAddress) {
  push_spec(make_file(2, {make_server(1, "udp/1", "a")}));
  set_overrides("a");
  const Push rollback = make_rollback();
  push_spec(make_file(10, {}));
  put_server(make_server(1, "udp/1", "next"));
  ASSERT_EQ(apply_operation(rollback).status, kApplied);
  EXPECT_THAT(get_spec().servers, ElementsAre(make_server(1, "udp/1", "next")));
  EXPECT_THAT(get_spec().rules, IsEmpty());
  EXPECT_THAT(get_spec().modes, IsEmpty());
}

TEST_F(OverrideMovesTest, RollbackListsAServerOnceAfterAPushAndAnEditHaveMovedIt) {
  push_spec(make_file(2, {make_server(1, "udp/1", "a")}));
  const Push rollback = make_rollback();
  push_spec(make_file(10, {make_server(2, "udp/1", "a")}));
  put_server(make_server(3, "udp/1", "a"));
  EXPECT_EQ(apply_operation(rollback).server_count, 1);
  EXPECT_THAT(get_spec().servers, ElementsAre(make_server(3, "udp/1", "a")));
}

TEST_F(OverrideMovesTest, RollbackRestoresNoServerThatAPushHasMovedAndAnEditHasRemoved) {
  push_spec(make_file(2, {make_server(1, "udp/1", "a")}));
  const Push rollback = make_rollback();
  push_spec(make_file(10, {make_server(2, "udp/1", "a")}));
  const Push second_rollback = make_rollback();
  apply_operation(rollback);
  EXPECT_THAT(get_spec().servers, ElementsAre(make_server(1, "udp/1", "a")));
  apply_operation(second_rollback);
  EXPECT_THAT(get_spec().servers, ElementsAre(make_server(2, "udp/1", "a")));
  apply_operation(ServerEdit{.removed_servers = {"a"}});
  EXPECT_EQ(apply_operation(rollback).server_count, 0);
}

TEST_F(OverrideMovesTest, ThoseOfASharedAddressEndWithItsLastServer) {
  put_server(make_server(1, "udp/1", "a"));
  put_server(make_server(1, "udp/2", "b"));
  set_overrides("192.0.2.1");
  EXPECT_EQ(put_server(make_server(1, "udp/3", "c")).status, kApplied);
  apply_operation(ServerEdit{.removed_servers = {"a", "b"}});
  EXPECT_TRUE(is_blocked(1, 3));
  EXPECT_THAT(list_mode_addresses(), ElementsAre("192.0.2.1"));
  apply_operation(ServerEdit{.removed_servers = {"c"}});
  EXPECT_FALSE(is_blocked(1, 3));
  EXPECT_THAT(get_spec().modes, IsEmpty());
}

TEST_F(OverrideMovesTest, NextServerAtASharedPortIsNotBlocked) {
  put_server(make_server(1, "udp/1", "a"));
  put_server(make_server(1, "udp/2", "b"));
  apply_operation(Block{kSource, "a", 60});
  apply_operation(ServerEdit{.removed_servers = {"a"}});
  put_server(make_server(1, "udp/1", "c"));
  EXPECT_FALSE(is_blocked(1, 1));
}

TEST_F(OverrideMovesTest, KicksKeepTheirPortsAcrossATransfer) {
  put_server(make_server(1, "udp/1", "a"));
  for (const uint16_t port : {5, 6}) ASSERT_EQ(apply_operation(Kick{{kSource, "a", 60}, port}).status, kApplied);
  ASSERT_EQ(apply_operation(ServerEdit{{make_server(2, "udp/1", "a")}, {}, /*replaces_existing=*/true}).status,
            kApplied);
  const RuleSet rules(get_spec());
  for (const uint16_t port : {5, 6, 7}) {
    const Packet packet{.source = kSource.address,
                        .destination = make_server(2, "udp/1").address,
                        .source_port = port,
                        .protocol = kProtocolUdp};
    EXPECT_EQ(rules.find_block_rule(packet).has_value(), port != 7) << port;
  }
  EXPECT_EQ(apply_operation(Unblock{kSource, "a"}).status, kApplied);
  EXPECT_THAT(get_spec().rules, IsEmpty());
}

TEST_F(OverrideMovesTest, FollowTwoServersThatSwapAddresses) {
  put_server(make_server(1, "udp/1", "a"));
  put_server(make_server(2, "udp/1", "b"));
  set_overrides("a");
  const ServerEdit swap{{make_server(2, "udp/1", "a"), make_server(1, "udp/1", "b")}, {}, /*replaces_existing=*/true};
  ASSERT_EQ(apply_operation(swap).status, kApplied);
  EXPECT_THAT(get_spec().servers, ElementsAre(make_server(1, "udp/1", "b"), make_server(2, "udp/1", "a")));
  EXPECT_TRUE(is_blocked(2, 1));
  EXPECT_FALSE(is_blocked(1, 1));
  EXPECT_THAT(list_mode_addresses(), ElementsAre("192.0.2.2"));
  EXPECT_EQ(find_next_expiry_time(get_spec()), now + 61);
  EXPECT_EQ(apply_operation(Unblock{kSource, "a"}).status, kApplied);
}

TEST_F(OverrideMovesTest, TransferToASharedAddressNarrowsTheBlockAndAsksBeforeItEndsTheMode) {
  put_server(make_server(1, "udp/1", "a"));
  put_server(make_server(2, "udp/1", "b"));
  set_overrides("192.0.2.1");
  const ServerEdit transfer{{make_server(2, "udp/2", "a")}, {}, /*replaces_existing=*/true};
  EXPECT_THAT(apply_operation(transfer).error, HasSubstr("end the mode"));
  ASSERT_EQ(apply_operation(transfer, /*is_confirmed=*/true).status, kApplied);
  EXPECT_TRUE(is_blocked(2, 2));
  EXPECT_FALSE(is_blocked(2, 1) || is_blocked(1, 1));
  EXPECT_THAT(get_spec().modes, IsEmpty());
}

TEST_F(OverrideMovesTest, ServerGetsAnEarlierModeOfItsAddressOnlyWithConfirmation) {
  put_server(make_server(1, "udp/1", "a"));
  set_overrides("a");
  set_overrides("192.0.2.2");
  for (const Server& server :
       {make_server(1, "udp/1", "renamed"), make_server(1, "udp/2", "neighbour"), make_server(2, "udp/1", "first")}) {
    EXPECT_THAT(put_server(server).error, HasSubstr("rules mode ADDRESS default")) << server.name;
  }
  EXPECT_EQ(put_server(make_server(1, "udp/9", "a")).status, kApplied);
  EXPECT_EQ(apply_operation(ServerEdit{{make_server(1, "udp/9", "renamed")}, {}, true}, true).status, kApplied);
  EXPECT_THAT(list_mode_addresses(), ElementsAre("192.0.2.1", "192.0.2.2"));
}

TEST_F(OverrideMovesTest, OnlyAUniqueNameOfOneAddressFamilyIsTransferred) {
  editor = {make_spec(1, "[[protected]]\nprefix = '2001:db8::/32'\n[limits.large]"), {}};
  Server first = make_server(1, "udp/1", "a");
  first.policy = Policy{"large", first.policy->services};
  put_server(first);
  EXPECT_EQ(put_server({parse_address("2001:db8::1"), "a", first.policy}).server_count, 2);
  const ChangeResult result = apply_operation(ServerEdit{
      .added_servers = {make_server(2, "udp/2", "a")}, .replaces_existing = true, .omitted_settings = {{false, true}}});
  EXPECT_EQ(result.server_count, 2);
  EXPECT_THAT(result.notes, ElementsAre(HasSubstr("move to a new address: 192.0.2.1")));
  EXPECT_EQ(find_servers(get_spec(), parse_address("192.0.2.2"))[0].policy->limits_name, "large");
  EXPECT_EQ(
      apply_operation(ServerEdit{{make_server(2, "udp/2", "a"), make_server(3, "udp/2", "a")}, {}, true}).server_count,
      3);
  EXPECT_EQ(put_server(make_server(4, "udp/2", "a")).server_count, 4);
}

TEST_F(OverrideMovesTest, FollowAPushAndItsRollback) {
  for (const std::vector<Server>& servers : {std::vector{make_server(2, "udp/1", "a")}, {}}) {
    editor = {make_spec(1), {}};
    push_spec(make_file(2, {make_server(1, "udp/1", "a")}));
    set_overrides("a");
    const Push rollback = make_rollback();
    ASSERT_EQ(push_spec(make_file(10, servers)).status, kApplied);
    EXPECT_EQ(push_spec(make_file(10, servers)).status, kUnchanged);
    EXPECT_FALSE(is_blocked(1, 1));
    EXPECT_EQ(is_blocked(2, 1), !servers.empty());
    EXPECT_THAT(list_mode_addresses(), testing::Each("192.0.2.2"));
    EXPECT_EQ(get_spec().modes.size(), servers.size());
    ASSERT_EQ(apply_operation(rollback).status, kApplied);
    EXPECT_TRUE(is_blocked(1, 1));
    EXPECT_FALSE(is_blocked(2, 1));
    EXPECT_THAT(list_mode_addresses(), ElementsAre("192.0.2.1"));
  }
}

TEST_F(OverrideMovesTest, CopyWithoutTheServerEndsThemAndCanBeRepeated) {
  push_spec(make_file(2, {make_server(1, "udp/1", "a")}));
  set_overrides("a");
  Spec copy = get_spec();
  copy.version = 10;
  copy.servers.clear();
  ASSERT_EQ(push_spec(copy).status, kApplied);
  EXPECT_EQ(push_spec(copy).status, kUnchanged);
  EXPECT_THAT(get_spec().rules, IsEmpty());
  EXPECT_THAT(get_spec().modes, IsEmpty());
}

TEST_F(OverrideMovesTest, TimedBlocksHaveALimitOfTheirOwn) {
  Spec spec = make_spec(1);
  for (uint32_t index = 0; index + 1 < kTimedBlockCountMax + kRuleCountMax; ++index) {
    Rule& rule = spec.rules.emplace_back(Rule{.name = fmt::format("rule-{}", index), .action = Action::kBlock});
    rule.match.source.prefixes = {make_host_prefix(Address::from_ipv4(0x0a00'0000 + index))};
    if (index + 1 < kTimedBlockCountMax) rule.expiry_time = now + 60;
  }
  spec.rules.back().action = Action::kDeny;
  editor = {spec, {}};
  RuleEditor upgrading_editor = editor;
  upgrading_editor.set_format_max(2);
  EXPECT_THAT(upgrading_editor.apply_request({1, 1, "author", {}, false, Block{kSource, "", 60}}, now).error,
              HasSubstr("finish the upgrade"));
  ASSERT_EQ(apply_operation(Block{kSource, "", 60}).status, kApplied);
  EXPECT_THAT(apply_operation(Block{parse_prefix("203.0.113.2"), "", 60}).error, HasSubstr("16384 timed blocks"));

  const RuleSet rules(get_spec());
  for (uint32_t index = 0; index < get_spec().rules.size(); ++index) {
    const Rule& rule = get_spec().rules[index];
    const Packet packet{.source = rule.match.source.prefixes[0].address, .protocol = kProtocolUdp};
    ASSERT_EQ(rules.find_block_rule(packet), rule.action == Action::kBlock ? std::optional(index) : std::nullopt);
    ASSERT_EQ(rules.visit_rules(packet, [&](uint32_t match) { return match == index; }), rule.action == Action::kDeny);
  }
}

}  // namespace
}  // namespace seawall::rules
