// What pushes and rollbacks keep of earlier edits.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "rules/changes/rule_editor.h"
#include "rules/formats/codec.h"
#include "rules/formats/formatter.h"
#include "rules/formats/parser.h"
#include "rules/formats/syntax.h"

namespace seawall::rules {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Server make_server(uint32_t host, const std::string& name, int port) {
  return {Address::from_ipv4(0x0a00'0000 + host), name,
          Policy{.services = {parse_service(fmt::format("udp/{}", port))}}};
}

Spec make_spec(uint64_t version, std::vector<Server> servers) {
  Spec spec = parse_rules("version = 1\nprotected = [{prefix = '10.0.0.0/8'}]", "test");
  spec.version = version;
  spec.servers = std::move(servers);
  return spec;
}

class EditRecordTest : public testing::Test {
 protected:
  void start_cluster(std::vector<Server> servers) {
    editor = RuleEditor(make_spec(1, std::move(servers)), {});
    editor.record_initial_file();
  }
  void reopen_editor() {
    editor = RuleEditor(editor.get_spec(), encode_change_log(editor.get_log(), editor.get_spec()));
  }
  ChangeResult apply_operation(Operation operation) {
    reopen_editor();
    return editor.apply_request({++last_request_id, editor.get_spec().version, "", {}, false, std::move(operation)}, 0);
  }
  void put_servers(std::vector<Server> servers) {
    EXPECT_EQ(apply_operation(ServerEdit{.added_servers = std::move(servers), .replaces_existing = true}).error, "");
  }
  void remove_server(const std::string& name) {
    EXPECT_EQ(apply_operation(ServerEdit{.removed_servers = {name}}).error, "");
  }
  /// Returns the error of the push.
  std::string push_servers(std::vector<Server> servers) {
    return apply_operation(Push{encode(make_spec(editor.get_spec().version + 1, std::move(servers)))}).error;
  }
  /// Pushes the output of `rules show` with `servers`, and returns the error.
  std::string push_copy(std::vector<Server> servers) {
    reopen_editor();
    Spec copy = parse_rules(format_rules(editor.get_spec()), "copy");
    ++copy.version;
    copy.servers = std::move(servers);
    return apply_operation(Push{.encoded_spec = encode(copy),
                                .has_unknown_origins = copy.replaced_items.is_incomplete,
                                .unrecorded_version = copy.replaced_items.unrecorded_version})
        .error;
  }
  /// Returns a rollback to the current version.
  Push make_rollback() const {
    return {.encoded_spec = encode(editor.get_spec()),
            .is_rollback = true,
            .encoded_log = encode_change_log(editor.get_log(), editor.get_spec())};
  }
  const std::vector<Server>& get_servers() const { return editor.get_spec().servers; }

  RuleEditor editor{make_spec(1, {}), {}};
  uint64_t last_request_id = 0;
  const Server alice = make_server(1, "alice", 1);
  const Server bob = make_server(2, "bob", 1);
};

TEST_F(EditRecordTest, IdenticalImportEvictsNoRecord) {
  std::vector<Server> file{alice};
  for (uint32_t host = 2; host <= 45'000; ++host) file.push_back(make_server(host, "", 1));
  start_cluster(file);
  remove_server("alice");
  put_servers(get_servers());
  ASSERT_EQ(push_servers(file), "");
  EXPECT_EQ(get_servers().size(), file.size() - 1);
}

TEST_F(EditRecordTest, RollbackAppliesBesideAnEditAtASharedAddress) {
  start_cluster({alice, make_server(1, "bob", 2)});
  const Push rollback = make_rollback();
  ASSERT_EQ(push_servers({make_server(1, "alice", 2), make_server(1, "bob", 1)}), "");
  put_servers({make_server(1, "alice", 3)});
  ASSERT_EQ(apply_operation(rollback).error, "");
  EXPECT_THAT(get_servers(), ElementsAre(make_server(1, "alice", 3), make_server(1, "bob", 2)));
}

TEST_F(EditRecordTest, PushChangesAServerThatHasThePortOfAnIgnoredOne) {
  start_cluster({alice, make_server(1, "bob", 2)});
  remove_server("alice");
  put_servers({make_server(1, "bob", 1)});
  ASSERT_EQ(push_servers({alice, make_server(1, "bob", 3)}), "");
  EXPECT_THAT(get_servers(), ElementsAre(make_server(1, "bob", 3)));
}

TEST_F(EditRecordTest, OriginsStayUnknownAfterARollbackThatKeepsTheServers) {
  const Server edited = make_server(1, "alice", 2);
  editor = RuleEditor(make_spec(4, {edited}), {});
  ASSERT_EQ(apply_operation(Push{encode(make_spec(3, {edited})), ServerChoice::kKeep, true}).error, "");
  EXPECT_THAT(push_servers({alice}), HasSubstr("--servers keep"));
}

TEST_F(EditRecordTest, RollbackRestoresNoServerThatEditsAddedAndRemoved) {
  start_cluster({alice});
  const Push rollback = make_rollback();
  ASSERT_EQ(push_servers({}), "");
  put_servers({make_server(1, "alice", 2)});
  remove_server("alice");
  ASSERT_EQ(apply_operation(rollback).error, "");
  EXPECT_THAT(get_servers(), IsEmpty());
}

TEST_F(EditRecordTest, RollbackRestoresNoServerThatAnEditRemovedUnderANewName) {
  start_cluster({alice});
  const Push rollback = make_rollback();
  ASSERT_EQ(push_servers({make_server(1, "renamed", 1)}), "");
  remove_server("renamed");
  ASSERT_EQ(apply_operation(rollback).error, "");
  EXPECT_THAT(get_servers(), IsEmpty());
}

TEST_F(EditRecordTest, RollbackFollowsSeveralRenamesAndRestoresTheNeighbour) {
  const Server neighbour = make_server(1, "bob", 2);
  start_cluster({alice, neighbour});
  const Push rollback = make_rollback();
  ASSERT_EQ(push_servers({neighbour, make_server(1, "second", 1)}), "");
  ASSERT_EQ(push_servers({make_server(1, "third", 1)}), "");
  remove_server("third");
  ASSERT_EQ(apply_operation(rollback).error, "");
  EXPECT_THAT(get_servers(), ElementsAre(neighbour));
}

TEST_F(EditRecordTest, RollbackRestoresAnotherServerWithAFormerName) {
  const Server renamed = make_server(1, "renamed", 1);
  start_cluster({alice});
  ASSERT_EQ(push_servers({renamed}), "");
  ASSERT_EQ(push_servers({make_server(1, "alice", 2), renamed}), "");
  const Push rollback = make_rollback();
  ASSERT_EQ(push_servers({renamed}), "");
  remove_server("renamed");
  ASSERT_EQ(apply_operation(rollback).error, "");
  EXPECT_THAT(get_servers(), ElementsAre(make_server(1, "alice", 2)));
}

TEST_F(EditRecordTest, ServerThatAPushRemovedCanReturnUnderItsFirstName) {
  start_cluster({alice});
  put_servers({make_server(1, "renamed", 1)});
  ASSERT_EQ(push_servers({make_server(1, "renamed", 2)}), "");
  ASSERT_EQ(push_servers({}), "");
  ASSERT_EQ(push_servers({alice}), "");
  EXPECT_THAT(get_servers(), ElementsAre(alice));
}

TEST_F(EditRecordTest, ServerThatAPushRemovedCanReturnInItsFirstForm) {
  start_cluster({alice});
  put_servers({make_server(1, "alice", 2)});
  ASSERT_EQ(push_servers({make_server(1, "alice", 3)}), "");
  ASSERT_EQ(push_servers({}), "");
  ASSERT_EQ(push_servers({alice}), "");
  EXPECT_THAT(get_servers(), ElementsAre(alice));
}

TEST_F(EditRecordTest, UnrecordedServerSurvivesAPushOfAllServers) {
  editor = RuleEditor(make_spec(2, {alice, bob}), {});  // Commit 1fad856 added bob.
  ASSERT_EQ(push_copy(get_servers()), "");
  ASSERT_EQ(push_servers({alice}), "");
  EXPECT_THAT(get_servers(), ElementsAre(alice, bob));
}

TEST_F(EditRecordTest, CopyThatIsPushedAgainChangesAndRemovesItsServers) {
  editor = RuleEditor(make_spec(2, {alice, bob}), {});
  ASSERT_EQ(push_copy(get_servers()), "");
  ASSERT_EQ(push_copy({make_server(1, "alice", 2)}), "");
  EXPECT_THAT(get_servers(), ElementsAre(make_server(1, "alice", 2)));
}

TEST_F(EditRecordTest, NewCopyRemovesAServerThatAnOutdatedCopyKept) {
  editor = RuleEditor(make_spec(2, {alice, bob}), {});
  for (const uint64_t version : {3, 4}) {
    const Push outdated_copy{.encoded_spec = encode(make_spec(version, {alice})), .has_unknown_origins = true};
    ASSERT_EQ(apply_operation(outdated_copy).error, "");
    EXPECT_EQ(apply_operation(outdated_copy).status, ChangeStatus::kUnchanged);
    EXPECT_THAT(get_servers(), ElementsAre(alice, bob));
  }
  const RuleEditor after_outdated_copy = editor;
  ASSERT_EQ(push_copy({alice}), "");
  EXPECT_THAT(get_servers(), ElementsAre(alice));

  editor = after_outdated_copy;
  for (int push_count = 0; push_count < 2; ++push_count) ASSERT_EQ(push_servers({alice}), "");
  EXPECT_THAT(get_servers(), ElementsAre(alice, bob));
}

TEST_F(EditRecordTest, NewCopyRemovesAServerThatACopyWithKnownOriginsKept) {
  editor = RuleEditor(make_spec(4, {alice, bob}), {});
  ASSERT_EQ(apply_operation(Push{.encoded_spec = encode(make_spec(5, {alice})), .unrecorded_version = 2}).error, "");
  ASSERT_EQ(push_copy({alice}), "");
  EXPECT_THAT(get_servers(), ElementsAre(alice));
}

TEST_F(EditRecordTest, NewCopyRemovesAServerThatARollbackKept) {
  editor = RuleEditor(make_spec(3, {alice}), {});
  ASSERT_EQ(push_copy({alice, bob}), "");
  ASSERT_EQ(apply_operation(Push{.encoded_spec = encode(make_spec(1, {})), .is_rollback = true}).error, "");
  ASSERT_EQ(push_copy({alice}), "");
  EXPECT_THAT(get_servers(), ElementsAre(alice));
}

// The endpoint sends an initial set with the log that record_initial_file() makes.
TEST_F(EditRecordTest, NewCopyRemovesAServerThatARollbackToVersion1Kept) {
  start_cluster({});
  const Push rollback = make_rollback();
  editor = RuleEditor(make_spec(3, {alice, bob}), {});
  ASSERT_EQ(apply_operation(rollback).error, "");
  ASSERT_THAT(get_servers(), ElementsAre(alice, bob));
  ASSERT_EQ(push_copy({alice}), "");
  EXPECT_THAT(get_servers(), ElementsAre(alice));
}

TEST_F(EditRecordTest, UndoneRollbackToAnUnrecordedVersionMarksNoServer) {
  editor = RuleEditor(make_spec(3, {alice}), {});
  ASSERT_EQ(push_copy({alice, bob}), "");
  const Push undo = make_rollback();
  ASSERT_EQ(apply_operation(Push{.encoded_spec = encode(make_spec(1, {})), .is_rollback = true}).error, "");
  EXPECT_THAT(get_servers(), ElementsAre(alice, bob));
  ASSERT_EQ(apply_operation(undo).error, "");
  ASSERT_EQ(push_copy({alice}), "");
  EXPECT_THAT(get_servers(), ElementsAre(alice));
}

TEST_F(EditRecordTest, UnrecordedServerSurvivesARollbackToKnownOrigins) {
  start_cluster({alice});
  const Push rollback = make_rollback();
  editor = RuleEditor(make_spec(3, {alice, bob}), {});  // After a downgrade, commit 1fad856 added bob.
  ASSERT_EQ(push_copy(get_servers()), "");
  ASSERT_EQ(apply_operation(rollback).error, "");
  ASSERT_EQ(push_servers({alice}), "");
  EXPECT_THAT(get_servers(), ElementsAre(alice, bob));
}

TEST_F(EditRecordTest, CopyWithKnownOriginsUndoesNoLaterUnrecordedEdit) {
  const Server edited = make_server(1, "alice", 2);
  editor = RuleEditor(make_spec(4, {edited, bob}), {});
  Push copy{.encoded_spec = encode(make_spec(5, {edited})), .unrecorded_version = 2};
  ASSERT_EQ(apply_operation(copy).error, "");
  ASSERT_EQ(push_servers({edited}), "");
  EXPECT_THAT(get_servers(), ElementsAre(edited, bob));
  copy.encoded_spec = encode(make_spec(7, {alice}));
  EXPECT_THAT(apply_operation(copy).error, HasSubstr("--servers keep"));
  copy.unrecorded_version = 4;
  EXPECT_EQ(apply_operation(copy).error, "");
}

TEST_F(EditRecordTest, UnrecordedServerSurvivesARestore) {
  // Commit 1fad856 added bob, and prints no `[edited]` table.
  editor = RuleEditor(parse_rules(format_rules(make_spec(2, {alice, bob})), "backup"), {});
  editor.record_initial_file();
  ASSERT_EQ(push_servers({alice}), "");
  EXPECT_THAT(get_servers(), ElementsAre(alice, bob));
}

TEST_F(EditRecordTest, RollbackRestoresAnEditedServerAfterAnUnrelatedEdit) {
  start_cluster({});
  put_servers({alice});
  const Push rollback = make_rollback();
  ASSERT_EQ(apply_operation(Push{encode(make_spec(3, {})), ServerChoice::kReplace}).error, "");
  put_servers({bob});
  ASSERT_EQ(apply_operation(rollback).error, "");
  EXPECT_THAT(get_servers(), ElementsAre(alice, bob));
}

TEST_F(EditRecordTest, RollbackOfAPushOverARemovalNeedsTheVersionOfTheRemoval) {
  for (const ServerChoice choice : {ServerChoice::kMerge, ServerChoice::kReplace}) {
    start_cluster({alice});
    remove_server("alice");
    ASSERT_EQ(apply_operation(Push{encode(make_spec(3, {make_server(1, "alice", 2)})), choice}).server_count, 1);
    EXPECT_EQ(editor.get_log().find_rollback_version_min(/*includes_servers=*/false), 2);
  }
}

TEST_F(EditRecordTest, RollbackKeepsTheRecordOfTheRemovalThatItRestores) {
  start_cluster({alice});
  remove_server("alice");
  const Push rollback = make_rollback();
  ASSERT_EQ(apply_operation(Push{encode(make_spec(3, {alice})), ServerChoice::kReplace}).server_count, 1);
  ASSERT_EQ(apply_operation(rollback).error, "");
  ASSERT_EQ(push_servers({alice}), "");
  EXPECT_THAT(get_servers(), IsEmpty());
}

TEST_F(EditRecordTest, RollbackRestoresNoRemovedServerWhosePortsAPushReused) {
  start_cluster({alice});
  const Push rollback = make_rollback();
  remove_server("alice");
  ASSERT_EQ(push_servers({make_server(1, "carol", 1)}), "");
  ASSERT_EQ(apply_operation(rollback).error, "");
  EXPECT_THAT(get_servers(), IsEmpty());
}

TEST_F(EditRecordTest, PushCanBeRepeatedAfterTheLastServerOfAProfileIsRemoved) {
  start_cluster({});
  const Push push{encode(make_spec(2, {}))};
  ASSERT_EQ(apply_operation(push).error, "");
  put_servers({{alice.address, alice.name, Policy{.services = {parse_service("udp/27015:source")}}}});
  remove_server("alice");
  EXPECT_EQ(apply_operation(push).status, ChangeStatus::kUnchanged);
}

TEST_F(EditRecordTest, RollbackRestoresAnEditedServerWhenTheRecordIsFull) {
  start_cluster({});
  for (size_t index = 0; index < ChangeLog::kReplacedItemCountMax; ++index) {
    for (const ServerEdit& edit : {ServerEdit{.added_servers = {bob}}, ServerEdit{.removed_servers = {"bob"}}})
      editor.apply_request({++last_request_id, editor.get_spec().version, "", {}, false, edit}, 0);
  }
  put_servers({alice});
  const Push rollback = make_rollback();
  ASSERT_EQ(apply_operation(Push{encode(make_spec(3, {})), ServerChoice::kReplace}).error, "");
  put_servers({bob});
  ASSERT_EQ(apply_operation(rollback).error, "");
  EXPECT_THAT(get_servers(), ElementsAre(alice, bob));
}

TEST_F(EditRecordTest, PushBesideARenamedServerCanBeRepeated) {
  start_cluster({alice});
  put_servers({make_server(1, "renamed", 1)});
  const Push push{encode(make_spec(3, {alice, make_server(1, "renamed", 2)}))};
  ASSERT_EQ(apply_operation(push).error, "");
  EXPECT_EQ(apply_operation(push).status, ChangeStatus::kUnchanged);
  ASSERT_EQ(push_servers({alice, make_server(1, "renamed", 2)}), "");
  EXPECT_THAT(get_servers(), ElementsAre(make_server(1, "renamed", 2)));

  const Push rollback = make_rollback();
  ASSERT_EQ(push_servers({alice}), "");
  ASSERT_EQ(apply_operation(rollback).error, "");
  EXPECT_THAT(get_servers(), ElementsAre(make_server(1, "renamed", 2)));
}

TEST_F(EditRecordTest, BackupHasTheRenames) {
  start_cluster({alice});
  put_servers({make_server(1, "renamed", 1)});
  reopen_editor();
  const Spec backup = parse_rules(format_rules(editor.get_spec()), "backup");
  editor = RuleEditor(backup, encode_change_log(make_initial_log(backup), backup));
  ASSERT_EQ(push_servers({make_server(1, "renamed", 2)}), "");
  ASSERT_EQ(push_servers({}), "");
  ASSERT_EQ(push_servers({alice}), "");
  EXPECT_THAT(get_servers(), ElementsAre(alice));
}

TEST_F(EditRecordTest, RollbackOfAPushThatKeptTheServersReturnsThemToTheFile) {
  start_cluster({alice, bob});
  const Push rollback = make_rollback();
  ASSERT_EQ(apply_operation(Push{encode(make_spec(2, {})), ServerChoice::kKeep}).error, "");
  put_servers({bob});
  ASSERT_EQ(apply_operation(rollback).error, "");
  ASSERT_EQ(push_servers({}), "");
  EXPECT_THAT(get_servers(), ElementsAre(bob));
}

TEST_F(EditRecordTest, RollbackOfARollbackRestoresThePushOverAnEdit) {
  for (const bool is_removed : {false, true}) {
    start_cluster({});
    put_servers({alice});
    ASSERT_EQ(apply_operation(SetMode{"10.0.0.9", Mode::kObserve}).error, "");
    if (is_removed) {
      remove_server("alice");
      ASSERT_EQ(apply_operation(SetMode{"10.0.0.9", std::nullopt}).error, "");
    }
    const Push undo = make_rollback();
    Spec file = make_spec(10, {make_server(1, "alice", 2)});
    file.modes = {{parse_address("10.0.0.9"), Mode::kBypass}};
    ASSERT_EQ(apply_operation(Push{encode(file)}).error, "");
    const Push redo = make_rollback();
    ASSERT_EQ(apply_operation(undo).error, "");
    put_servers({bob});
    ASSERT_EQ(apply_operation(redo).error, "");
    EXPECT_THAT(get_servers(), ElementsAre(file.servers[0], bob));
    EXPECT_EQ(editor.get_spec().modes, file.modes);
  }
}

TEST_F(EditRecordTest, RollbackKeepsAnEditThatRepeatsARestoredOne) {
  start_cluster({});
  const SetMode setting{"10.0.0.9", Mode::kObserve};
  put_servers({alice});
  ASSERT_EQ(apply_operation(setting).error, "");
  const Push undo = make_rollback();
  Spec file = make_spec(10, {make_server(1, "alice", 2)});
  file.modes = {{parse_address("10.0.0.9"), Mode::kBypass}};
  ASSERT_EQ(apply_operation(Push{encode(file)}).error, "");
  const Push redo = make_rollback();
  ASSERT_EQ(apply_operation(undo).error, "");
  put_servers({alice});
  ASSERT_EQ(apply_operation(setting).error, "");
  ASSERT_EQ(apply_operation(redo).error, "");
  EXPECT_THAT(get_servers(), ElementsAre(alice));
  EXPECT_EQ(editor.get_spec().modes.at(0).mode, Mode::kObserve);
}

TEST_F(EditRecordTest, RollbackPastAPushThatKeptTheServersRestoresThem) {
  start_cluster({alice});
  const Push rollback = make_rollback();
  ASSERT_EQ(push_servers({make_server(1, "alice", 2), bob}), "");
  ASSERT_EQ(apply_operation(Push{encode(make_spec(3, {})), ServerChoice::kKeep}).error, "");
  ASSERT_EQ(apply_operation(rollback).error, "");
  EXPECT_THAT(get_servers(), ElementsAre(alice));
}

TEST_F(EditRecordTest, RollbackRestoresTheRecordOfARemovalAfterTwoPushes) {
  start_cluster({alice});
  remove_server("alice");
  const Push rollback = make_rollback();
  for (const int port : {2, 3}) ASSERT_EQ(push_servers({make_server(1, "alice", port)}), "");
  ASSERT_EQ(apply_operation(rollback).error, "");
  ASSERT_THAT(get_servers(), IsEmpty());
  ASSERT_EQ(push_servers({alice}), "");
  EXPECT_THAT(get_servers(), IsEmpty());
}

TEST_F(EditRecordTest, UndoneRollbackEndsTheRecordThatItRestored) {
  start_cluster({alice});
  remove_server("alice");
  const Push rollback = make_rollback();
  ASSERT_EQ(push_servers({make_server(1, "alice", 2)}), "");
  ASSERT_EQ(push_servers({}), "");
  const Push undo = make_rollback();
  ASSERT_EQ(apply_operation(rollback).error, "");
  const RuleEditor after_rollback = editor;
  ASSERT_EQ(push_servers({alice}), "");
  EXPECT_THAT(get_servers(), IsEmpty());

  editor = after_rollback;
  ASSERT_EQ(apply_operation(undo).error, "");
  ASSERT_EQ(push_servers({alice}), "");
  EXPECT_THAT(get_servers(), ElementsAre(alice));
}

TEST_F(EditRecordTest, RollbackPastAPushThatKeptTheServersKeepsEdits) {
  const Server carol = make_server(3, "carol", 1);
  editor = RuleEditor(make_spec(3, {alice}), {});  // Commit 1fad856 added alice.
  const Push rollback = make_rollback();
  ASSERT_EQ(push_copy({alice, bob, carol}), "");
  ASSERT_EQ(apply_operation(Push{encode(make_spec(5, {})), ServerChoice::kKeep}).error, "");
  put_servers({carol});
  const RuleEditor after_edit = editor;
  ASSERT_EQ(apply_operation(Push{.encoded_spec = encode(make_spec(1, {})), .is_rollback = true}).error, "");
  EXPECT_THAT(get_servers(), ElementsAre(alice, bob, carol));

  editor = after_edit;
  ASSERT_EQ(apply_operation(rollback).error, "");
  ASSERT_EQ(push_servers({}), "");
  EXPECT_THAT(get_servers(), ElementsAre(alice, carol));
}

TEST_F(EditRecordTest, CopyFromBeforeAFirstDowngradeUndoesNoUnrecordedEdit) {
  start_cluster({alice});
  reopen_editor();
  Spec copy = parse_rules(format_rules(editor.get_spec()), "copy");
  editor = RuleEditor(make_spec(2, {make_server(1, "alice", 2)}), {});
  ASSERT_EQ(push_servers(get_servers()), "");
  copy.version = 4;
  const ChangeResult result = apply_operation(Push{.encoded_spec = encode(copy),
                                                   .has_unknown_origins = copy.replaced_items.is_incomplete,
                                                   .unrecorded_version = copy.replaced_items.unrecorded_version});
  EXPECT_THAT(result.error, HasSubstr("--servers keep"));
}

TEST_F(EditRecordTest, OutcomeOfARequestThatPrecedesALostLogIsUnknown) {
  const ChangeRequest request{.id = 1, .known_version = 1, .operation = ServerEdit{.added_servers = {alice}}};
  editor = RuleEditor(make_spec(2, {bob}), {});
  EXPECT_EQ(editor.apply_request(request, 0).status, ChangeStatus::kUnknown);
}

}  // namespace
}  // namespace seawall::rules
