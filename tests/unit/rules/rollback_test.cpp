// Rollbacks beside reused positions, addresses and names.
#include "rule_editor_fixture.h"

namespace seawall::rules {
namespace {

using namespace editor_testing;
using enum ChangeStatus;
using testing::ElementsAre;
using testing::IsEmpty;

const Prefix kSource = parse_prefix("203.0.113.1");

class RollbackTest : public RuleEditorTest {
 protected:
  RollbackTest() { editor.record_initial_file(); }

  void push_servers(std::vector<Server> servers, ServerChoice choice = ServerChoice::kMerge) {
    Spec file = make_spec(get_spec().version + 1);
    file.servers = std::move(servers);
    apply_confirmed(Push{encode(file), choice});
  }
  void apply_confirmed(Operation operation) {
    EXPECT_EQ(apply_operation(std::move(operation), /*is_confirmed=*/true).status, kApplied);
  }
  /// Runs `change`, rolls it back, and expects the content from before it.
  void expect_exact_undo(const auto& change) {
    Spec expected = get_spec();
    const Push rollback = make_rollback();
    change();
    apply_confirmed(rollback);
    expected.version = get_spec().version;
    EXPECT_EQ(get_spec(), expected);
  }

  const Server alice = make_server(1, "udp/1", "alice");
};

TEST_F(RollbackTest, RestoresAnUnnamedRuleWhoseIndexATimedOneHad) {
  const std::string permanent = "[[rule]]\naction = 'block'\nsource = '198.51.100.0/24'\n";
  push_spec(make_spec(2, permanent));
  for (const Operation& removal : {Operation(Unblock{kSource}), Operation(RemoveExpiredRules{})}) {
    expect_exact_undo([&] {
      push_spec(make_spec(get_spec().version + 1,
                          fmt::format("[[rule]]\naction = 'block'\nsource = '203.0.113.1'\nuntil = '{}'\n{}",
                                      format_utc_time(now + 5), permanent)));
      if (std::holds_alternative<RemoveExpiredRules>(removal)) now += 10;
      apply_confirmed(removal);
    });
  }
}

TEST_F(RollbackTest, RestoresATransferThatThePushReverted) {
  push_servers({alice});
  put_server(make_server(2, "udp/1", "alice"));
  apply_confirmed(Block{kSource, "alice", 60});
  expect_exact_undo([&] { push_servers({alice}, ServerChoice::kReplace); });
}

TEST_F(RollbackTest, GivesNoBlockToTheServerThatHadTakenTheAddress) {
  push_servers({alice, make_server(2, "udp/2", "bob")});
  apply_confirmed(Block{kSource, "192.0.2.1", 60});
  expect_exact_undo([&] { push_servers({make_server(1, "udp/2", "bob")}); });
}

TEST_F(RollbackTest, KeepsTheOverridesOfAnAddressThatThePushListed) {
  apply_confirmed(Block{kSource, "192.0.2.1", 60});
  apply_confirmed(SetMode{"192.0.2.1", Mode::kObserve});
  expect_exact_undo([&] { push_servers({alice}); });

  const Push rollback = make_rollback();
  push_servers({alice});
  apply_confirmed(Block{kSource, "192.0.2.1", 600});
  const std::vector<Rule> extended = get_spec().rules;
  apply_confirmed(rollback);
  EXPECT_EQ(get_spec().rules, extended);
}

TEST_F(RollbackTest, FollowsEditsOfAServerThatThePushRenamed) {
  push_servers({alice});
  apply_confirmed(Block{kSource, "alice", 60});
  const Push rollback = make_rollback();
  push_servers({make_server(1, "udp/1", "renamed")});
  const RuleEditor after_push = editor;
  apply_confirmed(Unblock{kSource, "renamed"});
  apply_confirmed(rollback);
  EXPECT_THAT(get_spec().rules, IsEmpty());

  for (const Server& edited : {make_server(1, "udp/2", "renamed"), make_server(2, "udp/1", "renamed")}) {
    editor = after_push;
    put_server(edited);
    const std::vector<Rule> blocks = get_spec().rules;
    apply_confirmed(rollback);
    EXPECT_THAT(get_spec().servers, ElementsAre(edited));
    EXPECT_EQ(get_spec().rules, blocks);
  }
}

TEST_F(RollbackTest, RestoresNoServerThatEditsRenamedAndTransferred) {
  push_servers({alice});
  const Push rollback = make_rollback();
  push_servers({alice});
  put_server(make_server(1, "udp/1", "renamed"));
  put_server(make_server(2, "udp/1", "renamed"));
  apply_confirmed(rollback);
  EXPECT_THAT(get_spec().servers, ElementsAre(make_server(2, "udp/1", "renamed")));
}

TEST_F(RollbackTest, RestoresNoAddressThatAnEditTookFromAName) {
  push_servers({alice});
  const Push rollback = make_rollback();
  push_servers({alice, make_server(2, "udp/1", "alice")});
  apply_confirmed(ServerEdit{.removed_servers = {"192.0.2.1"}});
  apply_confirmed(rollback);
  EXPECT_THAT(get_spec().servers, IsEmpty());
}

TEST_F(RollbackTest, KeepsTheBlocksAtBothAddressesOfAName) {
  const std::vector servers{alice, make_server(2, "udp/1", "alice")};
  push_servers(servers);
  apply_confirmed(Block{kSource, "192.0.2.1", 60});
  const Push rollback = make_rollback();
  push_servers(servers);
  apply_confirmed(Block{kSource, "192.0.2.2", 60});
  const std::vector<Rule> blocks = get_spec().rules;
  apply_confirmed(rollback);
  EXPECT_EQ(get_spec().rules, blocks);
}

TEST_F(RollbackTest, RestoresNoOverrideThatWasEndedUnderANameInBetween) {
  push_servers({alice});
  apply_confirmed(Block{kSource, "alice", 60});
  apply_confirmed(SetMode{"alice", Mode::kBypass});
  const Push rollback = make_rollback();
  push_servers({make_server(1, "udp/1", "second")});
  apply_confirmed(Unblock{kSource, "second"});
  apply_confirmed(SetMode{"second", std::nullopt});
  push_servers({make_server(1, "udp/1", "third")});
  apply_confirmed(rollback);
  EXPECT_THAT(get_spec().servers, ElementsAre(alice));
  EXPECT_THAT(get_spec().rules, IsEmpty());
  EXPECT_THAT(get_spec().modes, IsEmpty());
}

class SharedNameRollbackTest : public RollbackTest {
 protected:
  void set_overrides(const char* address) {
    apply_confirmed(Block{kSource, address, 60});
    apply_confirmed(SetMode{address, Mode::kBypass});
  }
  void remove_overrides(const char* address) {
    apply_confirmed(Unblock{kSource, address});
    apply_confirmed(SetMode{address, std::nullopt});
  }
  void expect_overrides(const std::vector<Address>& expected) {
    std::vector<Address> block_addresses;
    std::vector<Address> mode_addresses;
    for (const Rule& rule : get_spec().rules) block_addresses.push_back(rule.match.destination.prefixes.at(0).address);
    for (const ServerMode& mode : get_spec().modes) mode_addresses.push_back(mode.address);
    EXPECT_THAT(block_addresses, testing::UnorderedElementsAreArray(expected));
    EXPECT_EQ(mode_addresses, expected);
  }

  const Server second = make_server(2, "udp/1", "alice");
};

TEST_F(SharedNameRollbackTest, RestoresTheOverridesOfARemovedServerBesideEditsOfTheOther) {
  push_servers({alice, second});
  set_overrides("192.0.2.1");
  const Push rollback = make_rollback();
  push_servers({second});
  set_overrides("192.0.2.2");
  apply_confirmed(rollback);
  expect_overrides({alice.address, second.address});
}

TEST_F(SharedNameRollbackTest, RestoresNoEndedOverrideAfterAPushRemovedTheOtherServer) {
  push_servers({alice, second});
  set_overrides("192.0.2.1");
  set_overrides("192.0.2.2");
  const Push rollback = make_rollback();
  remove_overrides("192.0.2.2");
  push_servers({second});
  apply_confirmed(rollback);
  expect_overrides({alice.address});
}

TEST_F(SharedNameRollbackTest, RestoresNoEndedBlockAfterTheBlockOfTheOtherServerExpired) {
  push_servers({alice, second});
  apply_confirmed(Block{kSource, "192.0.2.2", 600});
  apply_confirmed(Block{kSource, "192.0.2.1", 4});
  const Push rollback = make_rollback();
  push_servers({alice, second});
  apply_confirmed(Unblock{kSource, "192.0.2.2"});
  now += 10;
  apply_confirmed(RemoveExpiredRules{});
  apply_confirmed(rollback);
  expect_overrides({});
}

TEST_F(SharedNameRollbackTest, RestoresNoOverrideThatWasEndedWhileTheNameWasUnique) {
  push_servers({alice, second});
  set_overrides("192.0.2.1");
  set_overrides("192.0.2.2");
  const Push rollback = make_rollback();
  push_servers({second});
  remove_overrides("192.0.2.2");
  push_servers({alice, second});
  apply_confirmed(rollback);
  expect_overrides({alice.address});
}

TEST_F(SharedNameRollbackTest, RestoresNoOverrideThatWasEndedWhileTheNameWasShared) {
  push_servers({second});
  set_overrides("192.0.2.2");
  const Push rollback = make_rollback();
  push_servers({alice, second});
  remove_overrides("192.0.2.2");
  push_servers({second});
  apply_confirmed(rollback);
  expect_overrides({});
}

TEST_F(RollbackTest, NeedsTheLastUpdateOfAFeedThatThePushReplaced) {
  push_spec(make_spec(2, "[lists.a]\nasns = 1\nfetched = '10.0.0.1'"));
  apply_confirmed(FeedUpdate{"a", get_spec().feeds.at("a").source, {kSource}});
  push_spec(make_spec(4, "[lists.a]\nasns = 2\nfetched = '10.0.0.1'"));
  EXPECT_EQ(editor.get_log().find_rollback_version_min(/*includes_servers=*/false), 3);
}

}  // namespace
}  // namespace seawall::rules
