#include "rules/changes/rule_editor.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <random>

#include "rules/changes/hazards.h"
#include "rules/formats/codec.h"
#include "rules/formats/formatter.h"
#include "rules/formats/parser.h"
#include "rules/formats/syntax.h"
#include "rules/model/validation.h"
#include "tests/unit/rules/rule_editor_fixture.h"

namespace seawall::rules {
namespace {

using namespace editor_testing;
using enum ChangeStatus;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(RuleEditorTest, OnlyAChangeOfItsDependenciesOutdatesASessionCheck) {
  const auto make_edit = [](uint32_t host, const std::string& service) {
    return ServerEdit{.added_servers = {make_server(host, service), make_server(host + 1, service)},
                      .replaces_existing = true};
  };
  const auto apply_after = [&](const Operation& concurrent, const Operation& checked) {
    editor = {make_spec(1), {}};
    ChangeRequest request{.id = ++last_request_id, .known_version = 1, .operation = checked};
    request.session_check = {1, RuleEditor(editor).apply_request(request, now).dependency_hash};
    EXPECT_EQ(apply_operation(concurrent).status, kApplied);
    return apply_request(request).status;
  };
  const Push prefix_push{encode(make_spec(10, "[[protected]]\nprefix = '192.0.2.0/25'"))};
  const Push rule_push{encode(make_spec(10, "[[rule]]\naction = 'deny'\nttl = 1"))};
  const ServerEdit single_edit{.added_servers = {make_server(1, "udp/1")}};
  EXPECT_EQ(apply_after(make_edit(1, "udp/1"), prefix_push), kCheckOutdated);
  EXPECT_EQ(apply_after(prefix_push, make_edit(1, "udp/1")), kCheckOutdated);
  EXPECT_EQ(apply_after(make_edit(1, "udp/1"), make_edit(2, "udp/2")), kCheckOutdated);
  EXPECT_EQ(apply_after(make_edit(1, "udp/1"), make_edit(3, "udp/2")), kApplied);
  EXPECT_EQ(apply_after(make_edit(1, "udp/1"), rule_push), kApplied);
  EXPECT_EQ(apply_after(single_edit, prefix_push), kApplied);
}

TEST_F(RuleEditorTest, PushOfAnOutdatedCopyRevertsNoEdit) {
  Spec file = make_spec(2);
  file.servers = {make_server(1, "udp/1"), make_server(2, "udp/2"), make_server(3, "udp/3")};
  ASSERT_EQ(push_spec(file).version, 2);
  put_server(make_server(1, "udp/11"));
  apply_operation(ServerEdit{.removed_servers = {"192.0.2.2"}});
  put_server(make_server(4, "udp/4"));
  apply_operation(SetMode{"192.0.2.9", Mode::kObserve});
  apply_operation(Block{parse_prefix("203.0.113.1"), "", 60});

  file.servers.pop_back();
  file.rules = {{"new", Action::kDeny, {}, {.ttls = {{1, 1}}}}};
  for (const uint64_t version : {3, 1000}) {
    file.version = version;
    const ChangeResult result = push_spec(file);
    EXPECT_EQ(result.version, std::max<uint64_t>(version, 8)) << result.error;
    EXPECT_THAT(result.notes, Contains(HasSubstr("192.0.2.1 and 2 more")));
    EXPECT_THAT(get_spec().servers, ElementsAre(make_server(1, "udp/11"), make_server(4, "udp/4")));
    EXPECT_EQ(get_spec().rules.size(), 2);
    EXPECT_EQ(get_spec().modes.size(), 1);
  }
  EXPECT_EQ(push_spec(file).status, kUnchanged);

  file.servers[0] = make_server(1, "udp/12");
  EXPECT_THAT(push_spec(file).error, HasSubstr("set version = 1001"));
  EXPECT_THAT(push_spec(file).error, HasSubstr("already in use for other content"));
  ++file.version;
  push_spec(file);
  EXPECT_THAT(get_spec().servers, ElementsAre(make_server(1, "udp/12"), make_server(4, "udp/4")));
  ++file.version;
  push_spec(file, ServerChoice::kReplace);
  EXPECT_EQ(get_spec().servers, file.servers);
}

TEST_F(RuleEditorTest, PushDoesNotRestoreAnEndedBlock) {
  apply_operation(Block{parse_prefix("203.0.113.1"), "", 60});
  Spec file = parse_rules(format_rules(get_spec()), "shown");
  ++file.version;
  ASSERT_EQ(apply_operation(Unblock{parse_prefix("203.0.113.1")}).status, kApplied);
  EXPECT_EQ(push_spec(file).status, kApplied);
  EXPECT_THAT(get_spec().rules, IsEmpty());
}

TEST_F(RuleEditorTest, RepeatedRequestTakesEffectOnce) {
  const ChangeRequest addition{.id = 1'000'000, .known_version = 1, .operation = ServerEdit{{make_server(1, "udp/1")}}};
  ASSERT_EQ(apply_request(addition).version, 2);
  apply_operation(ServerEdit{.removed_servers = {"192.0.2.1"}});
  EXPECT_EQ(apply_request(addition).version, 2);
  EXPECT_THAT(get_spec().servers, IsEmpty());

  push_spec(make_spec(4));
  for (int port = 0; port < 1100; ++port) put_server(make_server(2, fmt::format("udp/{}", port)));
  EXPECT_EQ(apply_request(addition).status, kUnknown);
  EXPECT_EQ(editor.get_log().records.at(1).summary, "push: no change");
}

TEST_F(RuleEditorTest, RandomServerEditsAreAtomicAndKeepTheSetValid) {
  EXPECT_TRUE(rc::check([&](uint64_t seed) {
    std::mt19937_64 random(seed);
    const auto draw_server = [&] {
      return make_server(random() % 8, fmt::format("udp/{}", random() % 6), std::string(random() % 5, 'n'));
    };
    for (int round = 0; round < 20; ++round) {
      ServerEdit edit{{draw_server(), draw_server()}, {}, random() % 4 != 0, random() % 50 == 0};
      if (random() % 2 == 0) edit.removed_servers = {to_string(draw_server().address)};
      const Spec before = get_spec();
      const ChangeResult result = apply_operation(edit, true);
      validate_spec(get_spec());
      RC_ASSERT((get_spec() == before) == (result.status != kApplied));
      if (result.status != kApplied) continue;
      RC_ASSERT(result.version == before.version + 1);
      for (const Server& server : edit.added_servers) RC_ASSERT(std::ranges::count(get_spec().servers, server) == 1);
      for (const Server& server : before.servers) {
        const auto is_removed = [&](const Server& other) {
          return std::ranges::count(edit.removed_servers, to_string(other.address)) != 0;
        };
        const auto has_same_name = [&](const Server& other) { return other.name == server.name; };
        const auto stays_with_same_name = [&](const Server& other) {
          return has_same_name(other) && !is_removed(other);
        };
        const auto is_at_new_address = [&](const Server& added) {
          return has_same_name(added) && std::ranges::none_of(find_servers(before, added.address), has_same_name);
        };
        const bool is_transferred = edit.replaces_existing && !server.name.empty() &&
                                    std::ranges::count_if(before.servers, stays_with_same_name) == 1 &&
                                    std::ranges::count_if(edit.added_servers, has_same_name) == 1 &&
                                    std::ranges::any_of(edit.added_servers, is_at_new_address);
        const bool is_affected = edit.removes_all_others || is_transferred || is_removed(server) ||
                                 std::ranges::any_of(edit.added_servers, std::bind_front(is_conflicting, server));
        const bool is_listed = std::ranges::count(get_spec().servers, server) == 1;
        RC_ASSERT(is_listed == (!is_affected || std::ranges::count(edit.added_servers, server) != 0));
      }
    }
  }));
}

TEST_F(RuleEditorTest, NoTruncatedFileOpensOrClosesTheSiteUnconfirmed) {
  const std::string text = R"(version = 2
[[protected]]
prefix = "192.0.2.0/24"
services = "udp/27015"
[[rule]]
action = "block"
protocol = "udp"
destination = "192.0.2.0/24"
source = "203.0.113.0/24"
[[rule]]
action = "allow"
protocol = "udp"
destination_port = "1024-65535"
source_port = 53
[[rule]]
action = "deny"
ttl = "0-4"
)";
  const Packet player{.source = parse_address("198.51.100.1"),
                      .destination = parse_address("192.0.2.1"),
                      .source_port = 40000,
                      .destination_port = 27015,
                      .protocol = kProtocolUdp};
  size_t refused_count = 0;
  for (size_t size = 0; size <= text.size(); ++size) {
    std::optional<Spec> file;
    try {
      file = parse_rules(text.substr(0, size), "cut");
    } catch (const Error&) {
      continue;
    }
    editor = RuleEditor(make_spec(1), {});
    const TupleEvaluator::Outcome outcome = TupleEvaluator(*file).evaluate_tuple(player);
    const bool is_harmful = outcome.is_allowed || outcome.blocking != TupleEvaluator::Blocking::kNone;
    EXPECT_EQ(push_spec(*file).status, is_harmful ? kRefused : kApplied) << text.substr(0, size);
    if (!is_harmful) continue;
    ++refused_count;
    EXPECT_EQ(apply_operation(Push{encode(*file)}, true).status, kApplied);
    ++file->version;
    EXPECT_EQ(push_spec(*file).status, kApplied);
  }
  EXPECT_GE(refused_count, 6);
}

TEST_F(RuleEditorTest, RemovingManyServersOrEndingEnforcementNeedsConfirmation) {
  Spec file = make_spec(2);
  for (uint32_t host = 0; host < 20; ++host) file.servers.push_back(make_server(host, "udp/1"));
  push_spec(file);
  EXPECT_THAT(push_spec(make_spec(3)).error, HasSubstr("remove 20 of the 20 listed servers"));
  EXPECT_THAT(apply_operation(ServerEdit{{file.servers[0]}, {}, true, true}).error, HasSubstr("remove 19 of the 20"));
  for (const char* tables : {"mode = 'bypass'", "[[protected]]\nprefix = '192.0.2.0/25'\nmode = 'observe'"}) {
    EXPECT_THAT(push_spec(make_spec(3, tables), ServerChoice::kKeep).error, HasSubstr("forward every packet"));
  }
  EXPECT_EQ(push_spec(make_spec(3), ServerChoice::kKeep).server_count, 20);
  EXPECT_EQ(push_spec(make_spec(4)).server_count, 20);
}

TEST_F(RuleEditorTest, TruncatedRateNeedsConfirmation) {
  ASSERT_EQ(push_spec(make_spec(2, "[site]\nflows_per_second = 400009")).status, kApplied);
  EXPECT_THAT(push_spec(make_spec(3, "[site]\nflows_per_second = 40000")).error, HasSubstr("from 400009 to 40000"));
}

TEST_F(RuleEditorTest, HighVersionsBlockNoLaterChange) {
  EXPECT_THAT(push_spec(make_spec(kFormat1VersionMax)).error, HasSubstr("set version = 2"));
  editor = RuleEditor(make_spec(kFormat1VersionMax), {});
  EXPECT_EQ(put_server(make_server(1, "udp/1")).version, kFormat1VersionMax + 1);
  EXPECT_EQ(push_spec(make_spec(kFormat1VersionMax + 2)).status, kApplied);
}

TEST_F(RuleEditorTest, BlockCoversOneServerOfASharedAddressUntilItExpires) {
  put_server(make_server(1, "udp/1", "a"));
  put_server(make_server(1, "udp/2", "b"));
  const Prefix source = parse_prefix("2001:db8:1111:2222:3333:4444:5555:6660/127");
  ASSERT_EQ(apply_operation(Block{source, "b", 60}).status, kApplied);
  ASSERT_EQ(apply_operation(Block{source, "b", 120}).status, kApplied);
  ASSERT_EQ(get_spec().rules.size(), 1);
  EXPECT_THAT(get_spec().rules[0].match.destination_ports, ElementsAre(Range{2, 2}));
  EXPECT_THAT(apply_operation(Unblock{source, "a"}).error, HasSubstr("no timed block"));
  EXPECT_THAT(apply_operation(SetMode{"a", Mode::kBypass}).error, HasSubstr("shares its address"));
  EXPECT_EQ(apply_operation(Block{parse_prefix("0.0.0.0/0"), "", 60}).status, kRefused);
  now += 120;
  EXPECT_EQ(apply_operation(RemoveExpiredRules{}).status, kUnchanged);
  now += 1;
  EXPECT_EQ(apply_operation(RemoveExpiredRules{}).status, kApplied);
  EXPECT_THAT(get_spec().rules, IsEmpty());
}

TEST_F(RuleEditorTest, BlockOmitsAPortThatAnotherServerHasInTheOtherProtocol) {
  Server target = make_server(1, "udp/1", "a");
  target.policy = Policy{.services = {parse_service("tcp/2"), parse_service("udp/1")}};
  put_server(target);
  ASSERT_EQ(put_server(make_server(1, "tcp/1", "b")).status, kApplied);
  const Prefix source = parse_prefix("203.0.113.1");
  const auto is_blocked = [&](uint8_t protocol, uint16_t port) {
    const Packet packet{
        .source = source.address, .destination = target.address, .destination_port = port, .protocol = protocol};
    return RuleSet(get_spec()).find_block_rule(packet).has_value();
  };
  ASSERT_EQ(apply_operation(Block{source, "a", 60}).status, kApplied);
  ASSERT_EQ(apply_operation(Block{source, "a", 120}).status, kApplied);
  EXPECT_EQ(find_next_expiry_time(get_spec()), now + 121);
  EXPECT_TRUE(is_blocked(kProtocolUdp, 1));
  EXPECT_TRUE(is_blocked(kProtocolTcp, 2));
  EXPECT_FALSE(is_blocked(kProtocolTcp, 1));

  ASSERT_EQ(put_server(make_server(1, "udp/1", "a")).status, kApplied);
  EXPECT_EQ(apply_operation(Unblock{source, "a"}).status, kApplied);
  EXPECT_THAT(get_spec().rules, IsEmpty());
}

TEST_F(RuleEditorTest, RollbackReachesNoFurtherThanTheLastPush) {
  editor = RuleEditor(make_spec(11), {});  // As an earlier release made it, without a log.
  EXPECT_EQ(editor.get_log().find_rollback_version_min(false), 10);
  put_server(make_server(1, "udp/1"));
  push_spec(make_spec(20));
  EXPECT_EQ(editor.get_log().find_rollback_version_min(false), 11);
  EXPECT_EQ(editor.get_log().find_rollback_version_min(true), 12);
  const Push rollback{.encoded_spec = encode(make_spec(11)), .is_rollback = true, .undone_policy_version = 20};
  EXPECT_EQ(apply_operation(rollback).status, kApplied);
  EXPECT_EQ(apply_operation(rollback).status, kRefused);
}

TEST_F(RuleEditorTest, RollbackRestoresWhatAPushOverwroteAndUndoesNoEdit) {
  Spec file = make_spec(2);
  file.servers = {make_server(2, "udp/2")};
  push_spec(file);
  put_server(make_server(1, "udp/1"));
  const Push rollback = make_rollback();
  file.version = 4;
  file.servers = {make_server(1, "udp/11"), make_server(2, "udp/12")};
  push_spec(file);
  put_server(make_server(2, "udp/22"));
  ASSERT_EQ(apply_operation(rollback).status, kApplied);
  ASSERT_EQ(push_spec(make_spec(10)).status, kApplied);
  EXPECT_THAT(get_spec().servers, ElementsAre(make_server(1, "udp/1"), make_server(2, "udp/22")));
}

TEST_F(RuleEditorTest, KeepingTheServersWorksWithAnUnchangedFile) {
  Spec file = make_spec(2);
  file.servers = {make_server(1, "udp/1")};
  editor = RuleEditor(file, {});
  EXPECT_EQ(push_spec(file, ServerChoice::kKeep).status, kApplied);
  EXPECT_EQ(push_spec(file, ServerChoice::kKeep).status, kUnchanged);
  EXPECT_EQ(push_spec(make_spec(10)).server_count, 1);
}

TEST_F(RuleEditorTest, PushKeepsAnAddedServerAfterAChangeAtANodeOfFormat1) {
  ASSERT_EQ(put_server(make_server(1, "udp/1")).status, kApplied);
  ASSERT_EQ(push_spec(make_spec(3)).server_count, 1);
  Spec changed = get_spec();
  ++changed.version;
  ASSERT_EQ(decode_header(encode(changed)).format, 1);
  editor = RuleEditor(decode(encode(changed)), {});  // Commit 1fad856 pushes the whole set without the change log.
  const ChangeResult result = push_spec(make_spec(5));
  ASSERT_EQ(result.status, kApplied);
  EXPECT_EQ(result.server_count, 1);
}

TEST_F(RuleEditorTest, BlockFollowsItsServerWhenTheAddressBecomesShared) {
  const Prefix source = parse_prefix("203.0.113.1");
  put_server(make_server(1, "udp/1", "a"));
  apply_operation(Block{source, "a", 60});
  put_server(make_server(1, "udp/2", "b"));
  EXPECT_THAT(get_spec().rules.at(0).match.destination_ports, ElementsAre(Range{1, 1}));
  put_server(make_server(1, "udp/3", "a"));
  ASSERT_EQ(apply_operation(Block{source, "a", 120}).status, kApplied);
  EXPECT_THAT(get_spec().rules.at(0).match.destination_ports, ElementsAre(Range{3, 3}));
  apply_operation(ServerEdit{.removed_servers = {"b"}});
  EXPECT_EQ(apply_operation(Unblock{source, "a"}).status, kApplied);
  EXPECT_THAT(get_spec().rules, IsEmpty());
}

TEST_F(RuleEditorTest, RollbackKeepsAServerWhosePreviousPortsAnEditHasTaken) {
  Spec file = make_spec(2);
  file.servers = {make_server(1, "udp/1-2", "a")};
  push_spec(file);
  const Push rollback = make_rollback();
  file.version = 3;
  file.servers = {make_server(1, "udp/1", "a")};
  push_spec(file);
  put_server(make_server(1, "udp/2", "b"));
  ASSERT_EQ(apply_operation(rollback).status, kApplied);
  EXPECT_THAT(get_spec().servers, ElementsAre(make_server(1, "udp/1", "a"), make_server(1, "udp/2", "b")));
}

TEST_F(RuleEditorTest, PushRemovesOnlyServersThatCertainlyCameFromAFile) {
  for (const bool is_initial_file : {false, true}) {
    Spec file = make_spec(1);
    file.servers = {make_server(1, "udp/1"), make_server(2, "udp/2")};
    editor = RuleEditor(file, {});
    if (is_initial_file) editor.record_initial_file();
    put_server(make_server(3, "udp/3"));
    file.version = 3;
    file.servers.pop_back();
    EXPECT_EQ(push_spec(file).server_count, is_initial_file ? 2 : 3);
    EXPECT_EQ(push_spec(make_spec(4)).server_count, is_initial_file ? 1 : 2);
  }
}

TEST_F(RuleEditorTest, RollbackRequiresTheVersionWithTheEditThatThePushOverwrote) {
  put_server(make_server(1, "udp/1"));
  Spec file = make_spec(10);
  file.servers = {make_server(1, "udp/2")};
  ASSERT_EQ(push_spec(file).status, kApplied);
  EXPECT_EQ(editor.get_log().find_rollback_version_min(false), 2);
}

TEST_F(RuleEditorTest, BlockFollowsTheNameAndPortsOfItsServer) {
  const Prefix source = parse_prefix("203.0.113.1");
  const auto get_blocked_ports = [&] {
    EXPECT_EQ(get_spec().rules.size(), 1);
    return get_spec().rules.at(0).match.destination_ports;
  };
  put_server(make_server(1, "udp/1", "a"));
  apply_operation(Block{source, "a", 60});
  put_server(make_server(1, "udp/1", "renamed"));
  put_server(make_server(1, "udp/2", "b"));
  EXPECT_THAT(get_blocked_ports(), ElementsAre(Range{1, 1}));
  put_server(make_server(1, "udp/3", "renamed"));
  EXPECT_THAT(get_blocked_ports(), ElementsAre(Range{3, 3}));
  apply_operation(ServerEdit{.removed_servers = {"b"}});
  EXPECT_THAT(get_blocked_ports(), IsEmpty());
  apply_operation(Block{source, "renamed", 120});
  put_server(make_server(1, "udp/2", "c"));
  EXPECT_THAT(get_blocked_ports(), ElementsAre(Range{3, 3}));
  EXPECT_EQ(find_next_expiry_time(get_spec()), now + 121);
  EXPECT_EQ(apply_operation(Unblock{source, "renamed"}).status, kApplied);
}

TEST_F(RuleEditorTest, EditThatEqualsAServerOfTheFileSurvivesAPush) {
  Spec file = make_spec(2);
  file.servers = {make_server(1, "udp/1")};
  file.modes = {{file.servers[0].address, Mode::kObserve}};
  ASSERT_EQ(push_spec(file).status, kApplied);
  for (const ChangeStatus expected_status : {kApplied, kUnchanged}) {
    EXPECT_EQ(put_server(file.servers[0]).status, expected_status);
    EXPECT_EQ(apply_operation(SetMode{"192.0.2.1", Mode::kObserve}).status, expected_status);
  }
  const ChangeResult result = push_spec(make_spec(10));
  ASSERT_EQ(result.status, kApplied);
  EXPECT_EQ(result.server_count, 1);
  EXPECT_EQ(get_spec().modes, file.modes);
}

TEST_F(RuleEditorTest, EditOfAServerOfTheFileSurvivesTheLossOfTheChangeLog) {
  Spec file = make_spec(2);
  file.servers = {make_server(1, "udp/1"), make_server(2, "udp/2")};
  push_spec(file);
  const Server edited = make_server(1, "udp/2");
  put_server(edited);
  apply_operation(ServerEdit{.removed_servers = {"192.0.2.2"}});
  editor = RuleEditor(decode(encode(get_spec())), {});  // As commit 1fad856 stores it.
  const RuleEditor upgraded = editor;
  file.version = 5;
  EXPECT_THAT(push_spec(file).error, HasSubstr("--servers keep"));
  EXPECT_THAT(get_spec().servers, ElementsAre(edited));

  ASSERT_EQ(push_spec(file, ServerChoice::kKeep).status, kApplied);
  ++file.version;
  ASSERT_EQ(push_spec(file).status, kApplied);
  EXPECT_THAT(get_spec().servers, ElementsAre(edited));

  editor = upgraded;
  ASSERT_EQ(apply_operation(Push{encode(file)}, /*is_confirmed=*/true).status, kApplied);
  EXPECT_EQ(get_spec().servers, file.servers);
}

TEST_F(RuleEditorTest, ServerThatAPushRemovedLastCanReturn) {
  Spec file = make_spec(2);
  file.servers = {make_server(1, "udp/1")};
  push_spec(file);
  apply_operation(ServerEdit{.removed_servers = {"192.0.2.1"}});
  file.version = 4;
  ASSERT_EQ(push_spec(file, ServerChoice::kReplace).server_count, 1);
  const Push rollback = make_rollback();
  ASSERT_EQ(push_spec(make_spec(5)).server_count, 0);
  const RuleEditor before_return = editor;
  EXPECT_EQ(apply_operation(rollback).server_count, 1);
  editor = before_return;
  file.version = 6;
  EXPECT_EQ(push_spec(file).server_count, 1);
}

TEST_F(RuleEditorTest, PushIsRefusedIfItsNewServerOverlapsAnEditThatItKeeps) {
  Spec file = make_spec(2);
  file.servers = {make_server(1, "udp/1", "a")};
  push_spec(file);
  put_server(make_server(1, "udp/1-2", "a"));
  file.version = 4;
  file.servers.push_back(make_server(1, "udp/2", "b"));
  EXPECT_THAT(push_spec(file).error, HasSubstr("does not fit"));
  EXPECT_THAT(get_spec().servers, ElementsAre(make_server(1, "udp/1-2", "a")));
}

TEST_F(RuleEditorTest, RollbackRestoresNoOlderStateOfAnItemThatAnEditRemoved) {
  Spec file = make_spec(2);
  file.servers = {make_server(1, "udp/1")};
  file.modes = {{file.servers[0].address, Mode::kObserve}};
  push_spec(file);
  const Push rollback = make_rollback();
  file.version = 3;
  file.servers = {make_server(1, "udp/2")};
  file.modes[0].mode = Mode::kBypass;
  ASSERT_EQ(push_spec(file).status, kApplied);
  apply_operation(ServerEdit{.removed_servers = {"192.0.2.1"}});
  apply_operation(SetMode{"192.0.2.1", std::nullopt});
  ASSERT_EQ(apply_operation(rollback).status, kApplied);
  EXPECT_THAT(get_spec().servers, IsEmpty());
  EXPECT_THAT(get_spec().modes, IsEmpty());
}

TEST_F(RuleEditorTest, OriginsStayUnknownAfterARollbackToASetWithoutALog) {
  Spec spec = make_spec(3);
  spec.servers = {make_server(1, "udp/1")};
  editor = RuleEditor(spec, {});
  spec.version = 2;
  ASSERT_EQ(apply_operation(Push{.encoded_spec = encode(spec), .is_rollback = true}).status, kApplied);
  EXPECT_EQ(push_spec(make_spec(5)).server_count, 1);
}

TEST_F(RuleEditorTest, OneServerOfAFileReplacesNoSharedAddressUnconfirmed) {
  Spec file = make_spec(2);
  for (int port = 1; port <= 20; ++port) {
    file.servers.push_back(make_server(1, fmt::format("udp/{}", port), fmt::format("name-{:02}", port)));
  }
  ASSERT_EQ(apply_operation(ServerEdit{file.servers}).status, kApplied);
  file.servers = {make_server(1, "tcp/22")};
  EXPECT_THAT(push_spec(file).error, HasSubstr("does not fit"));
  EXPECT_THAT(push_spec(file, ServerChoice::kReplace).error, HasSubstr("remove 19 of the 20"));
}

TEST_F(RuleEditorTest, BlockByAddressSetsANewEndForTheBlockByName) {
  put_server(make_server(1, "udp/1", "a"));
  apply_operation(Block{parse_prefix("203.0.113.1"), "a", 3600});
  apply_operation(Block{parse_prefix("203.0.113.1"), "192.0.2.1", 1});
  ASSERT_EQ(get_spec().rules.size(), 1);
  EXPECT_EQ(get_spec().rules[0].expiry_time, now + 2);
}

TEST_F(RuleEditorTest, RollbackRestoresOrReportsAnEditedServerThatPushesRemoved) {
  for (const bool has_later_edit : {false, true}) {
    editor = RuleEditor(make_spec(1), {});
    put_server(make_server(1, "udp/1"));
    const Push rollback = make_rollback();
    Spec file = make_spec(3);
    file.servers = {make_server(1, "udp/2")};
    push_spec(file);
    has_later_edit ? apply_operation(ServerEdit{.removed_servers = {"192.0.2.1"}}) : push_spec(make_spec(4));
    const ChangeResult result = apply_operation(rollback);
    EXPECT_EQ(result.server_count, has_later_edit ? 0 : 1);
    EXPECT_THAT(result.notes, Contains(HasSubstr("not restored")).Times(has_later_edit ? 1 : 0));
  }
}

}  // namespace
}  // namespace seawall::rules
