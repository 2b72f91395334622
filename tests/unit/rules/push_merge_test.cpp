// Compares random edits, pushes, rollbacks and restores with a model of "Pushes keep edits" in docs/rule-commands.md.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "rules/changes/push_merge.h"
#include "rules/changes/rule_editor.h"
#include "rules/formats/codec.h"
#include "rules/formats/formatter.h"
#include "rules/formats/parser.h"
#include "rules/formats/syntax.h"

namespace seawall::rules {
namespace {

/// The server with index `i` has the name `i`, and shares its address with the one whose index differs in bit 0.
using PortsByIndex = std::map<uint32_t, uint32_t>;
constexpr uint32_t kServerCount = 4;
constexpr uint32_t kPortCount = 3;

struct Model {
  PortsByIndex ports;
  std::set<uint32_t> edited_indexes;
  std::set<uint32_t> removed_indexes;  ///< Of the absent servers that an edit, and not a push, removed.
  /// The states that an edit, and no later push, has replaced or removed.
  std::set<PortsByIndex::value_type> outdated_states;

  void apply_edit(uint32_t index, std::optional<uint32_t> port) {
    if (const auto old = ports.extract(index)) outdated_states.emplace(index, old.mapped());
    edited_indexes.erase(index);
    removed_indexes.insert(index);
    if (!port) return;
    removed_indexes.erase(index);
    ports[index] = *port;
    edited_indexes.insert(index);
  }

  void apply_push(const PortsByIndex& file, ServerChoice choice) {
    PortsByIndex merged;
    for (const uint32_t index : edited_indexes) {
      if (choice == ServerChoice::kMerge) merged[index] = ports.at(index);
    }
    for (const auto& state : file) {
      const bool is_edit_last = edited_indexes.contains(state.first) || removed_indexes.contains(state.first);
      if (choice == ServerChoice::kMerge && is_edit_last && outdated_states.contains(state)) continue;
      merged[state.first] = state.second;
      removed_indexes.erase(state.first);
    }
    for (const auto& state : ports) {
      if (merged.contains(state.first) && merged.at(state.first) == state.second) continue;
      outdated_states.erase(state);
      edited_indexes.erase(state.first);
    }
    ports = merged;
  }
};

/// No two servers have a port in common.
std::vector<Server> make_servers(const PortsByIndex& ports) {
  std::vector<Server> servers;
  for (const auto& [index, port] : ports) {
    servers.push_back({Address::from_ipv4(0xc000'0201 + index / 2), fmt::format("server {}", index),
                       Policy{.services = {parse_service(fmt::format("udp/{}", 1 + index * kPortCount + port))}}});
  }
  return servers;
}

RuleEditor restore_backup(const Spec& shown) {
  const Spec file = parse_rules(format_rules(shown), "backup");
  return {decode(encode(file)), encode_change_log(make_initial_log(file), file)};
}

Spec make_policy() { return parse_rules("version = 1\nprotected = [{prefix = '192.0.2.0/24'}]", "test"); }

/// Reopens `editor` afterwards, as after a change of the primary.
ChangeResult apply_change(RuleEditor& editor, Operation operation) {
  const uint64_t version = editor.get_spec().version;
  ChangeResult result = editor.apply_request({draw_request_id(), version, "", {}, false, std::move(operation)}, 0);
  editor = RuleEditor(decode(encode(editor.get_spec())), encode_change_log(editor.get_log(), editor.get_spec()));
  return result;
}

/// Returns a rollback to the current version of `editor`.
Push make_rollback(const RuleEditor& editor) {
  return {.encoded_spec = encode(editor.get_spec()),
          .is_rollback = true,
          .encoded_log = encode_change_log(editor.get_log(), editor.get_spec())};
}

/// Includes the origins.
std::string describe_servers(const RuleEditor& editor) {
  std::string text;
  for (const Server& server : editor.get_spec().servers)
    text += format_server_section(server, true).text + (server.origin.is_edit ? "edited\n" : "");
  return text;
}

TEST(PushMerge, MatchesTheModel) {
  const Spec policy = make_policy();
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    RuleEditor editor = restore_backup(policy);
    Model model;
    uint64_t request_id = 0;
    const auto encode_log = [&] { return encode_change_log(editor.get_log(), editor.get_spec()); };
    const auto apply_operation = [&](Operation operation) {
      const ChangeResult result =
          editor.apply_request({++request_id, editor.get_spec().version, "", {}, false, std::move(operation)}, 0);
      EXPECT_EQ(result.error, "");
      editor = RuleEditor(decode(encode(editor.get_spec())), encode_log());
    };
    for (int step = 0; step < 40; ++step) {
      const uint32_t index = random() % kServerCount;
      const uint32_t port = random() % kPortCount;
      const uint32_t kind = random() % 10;
      if (kind < 3) {
        apply_operation(ServerEdit{.added_servers = make_servers({{index, port}}), .replaces_existing = true});
        model.apply_edit(index, port);
      } else if (kind < 5 && model.ports.contains(index)) {
        apply_operation(ServerEdit{.removed_servers = {fmt::format("server {}", index)}});
        model.apply_edit(index, std::nullopt);
      } else if (kind == 5) {
        editor = restore_backup(editor.get_spec());
      } else {
        PortsByIndex ports;
        for (uint32_t count = random() % 5; count > 0; --count) ports.emplace(random() % kServerCount, port);
        Spec file = policy;
        file.version = editor.get_spec().version + 1;
        file.servers = make_servers(ports);
        const ServerChoice choice = kind == 6 ? ServerChoice::kReplace : ServerChoice::kMerge;
        const Push rollback{
            .encoded_spec = encode(editor.get_spec()), .is_rollback = true, .encoded_log = encode_log()};
        RuleEditor kept = editor;
        ASSERT_EQ(apply_change(kept, Push{encode(file), ServerChoice::kKeep}).error, "");
        ASSERT_EQ(apply_change(kept, rollback).error, "");
        ASSERT_EQ(describe_servers(kept), describe_servers(editor)) << "seed " << seed << ", step " << step;
        apply_operation(Push{encode(file), choice});
        const RuleEditor after_push = editor;
        apply_operation(rollback);
        ASSERT_EQ(editor.get_spec().servers, make_servers(model.ports)) << "seed " << seed << ", step " << step;
        editor = after_push;
        model.apply_push(ports, choice);
      }
      ASSERT_EQ(editor.get_spec().servers, make_servers(model.ports)) << "seed " << seed << ", step " << step;
    }
  }
}

// Servers of three names compete for the ports of one address, so edits and pushes rename them.
TEST(PushMerge, RepeatsUndoesAndRestoresAnyPushBesideRenames) {
  const Spec policy = make_policy();
  for (unsigned seed = 0; seed < 60; ++seed) {
    std::mt19937 random(seed);
    const auto draw_server = [&] {
      return Server{Address::from_ipv4(0xc000'0201), fmt::format("server {}", random() % 3),
                    Policy{.services = {parse_service(fmt::format("udp/{}", 1 + random() % kPortCount))}}};
    };
    RuleEditor editor = restore_backup(policy);
    RuleEditor restored = editor;
    for (int step = 0; step < 30; ++step) {
      SCOPED_TRACE(fmt::format("seed {}, step {}", seed, step));
      if (random() % 4 == 0) restored = restore_backup(editor.get_spec());
      Operation operation = ServerEdit{.added_servers = {draw_server()}, .replaces_existing = true};
      const uint32_t kind = random() % 6;
      if (kind == 0) operation = ServerEdit{.removed_servers = {draw_server().name}};
      if (kind >= 3) {
        Spec file = policy;
        file.version = editor.get_spec().version + 1;
        for (uint32_t count = random() % 4; count > 0; --count) {
          const Server server = draw_server();
          if (std::ranges::none_of(file.servers, std::bind_front(is_conflicting, server)))
            file.servers.push_back(server);
        }
        normalize_spec(file);
        operation = Push{encode(file)};
      }
      const RuleEditor before = editor;
      const ChangeStatus status = apply_change(editor, operation).status;
      ASSERT_EQ(apply_change(restored, operation).status, status);
      ASSERT_EQ(describe_servers(restored), describe_servers(editor));
      if (kind < 3 || status != ChangeStatus::kApplied) continue;
      RuleEditor after = editor;
      ASSERT_EQ(apply_change(after, operation).status, ChangeStatus::kUnchanged);
      ASSERT_EQ(apply_change(after, make_rollback(before)).error, "");
      ASSERT_EQ(describe_servers(after), describe_servers(before));
      RuleEditor undone = editor;
      for (int rollback_count = 0; rollback_count < 3; ++rollback_count) {
        const RuleEditor restored_version = std::exchange(undone, after);
        ASSERT_EQ(apply_change(after, make_rollback(restored_version)).error, "");
        ASSERT_EQ(describe_servers(after), describe_servers(restored_version));
      }
    }
  }
}

std::optional<Server> find_server(const RuleEditor& editor, uint32_t index) {
  const std::vector<Server>& servers = editor.get_spec().servers;
  const auto server = std::ranges::find(servers, fmt::format("server {}", index), &Server::name);
  return server == servers.end() ? std::nullopt : std::optional(*server);
}

// A rollback keeps each edit that is in effect and newer than the restored version, and restores every other server.
TEST(PushMerge, ChainsOfRollbacksMatchTheModel) {
  struct Snapshot {
    RuleEditor editor;
    std::array<uint64_t, kServerCount> edit_versions{};  ///< Of the edit that is in effect, or 0.
    /// The record of a removal ends when a push or a rollback replaces the server again, unless it restores that
    /// record.
    std::array<bool, kServerCount> has_removal_record{};
  };
  const Spec policy = make_policy();
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    std::vector<Snapshot> history{{restore_backup(policy)}};
    for (int step = 0; step < 25; ++step) {
      SCOPED_TRACE(fmt::format("seed {}, step {}", seed, step));
      const Snapshot before = history.back();
      Snapshot after = before;
      const uint64_t version = before.editor.get_spec().version + 1;
      const uint32_t kind = random() % 8;
      if (kind < 2) {
        const uint32_t index = random() % kServerCount;
        ServerEdit edit{.added_servers = make_servers({{index, random() % kPortCount}}), .replaces_existing = true};
        if (kind == 0) edit = {.removed_servers = {fmt::format("server {}", index)}};
        if (apply_change(after.editor, edit).status != ChangeStatus::kApplied) continue;
        after.edit_versions[index] = version;
        after.has_removal_record[index] |= kind == 0;
      } else if (kind < 4) {
        PortsByIndex ports;
        for (uint32_t count = random() % 5; count > 0; --count) {
          const uint32_t index = random() % kServerCount;
          ports[index] = random() % kPortCount;
        }
        Spec file = policy;
        file.version = version;
        file.servers = make_servers(ports);
        const ServerChoice choice = random() % 3 == 0 ? ServerChoice::kReplace : ServerChoice::kMerge;
        ASSERT_EQ(apply_change(after.editor, Push{encode(file), choice}).error, "");
        for (uint32_t index = 0; index < kServerCount; ++index) {
          const std::optional<Server> previous = find_server(before.editor, index);
          if (find_server(after.editor, index) == previous) continue;
          after.edit_versions[index] = 0;
          after.has_removal_record[index] &= !previous;
        }
      } else {
        const Snapshot& restored =
            history[kind < 6 && history.size() > 1 ? history.size() - 2 : random() % history.size()];
        const uint64_t restored_version = restored.editor.get_spec().version;
        ASSERT_EQ(apply_change(after.editor, make_rollback(restored.editor)).error, "");
        for (uint32_t index = 0; index < kServerCount; ++index) {
          const std::optional<Server> previous = find_server(before.editor, index);
          const std::optional<Server> actual = find_server(after.editor, index);
          const bool is_kept = before.edit_versions[index] > restored_version &&
                               (previous || before.has_removal_record[index] || !actual);
          const std::optional<Server> expected = is_kept ? previous : find_server(restored.editor, index);
          ASSERT_EQ(actual, expected) << "index " << index << ", restored version " << restored_version;
          ASSERT_TRUE(!actual || actual->origin.is_edit == expected->origin.is_edit);
          if (!is_kept) after.edit_versions[index] = restored.edit_versions[index];
          if (previous && actual != previous) after.has_removal_record[index] &= restored.has_removal_record[index];
          if (!is_kept) after.has_removal_record[index] |= restored.has_removal_record[index];
        }
      }
      history.push_back(std::move(after));
    }
  }
}

/// Returns a push of the output of `rules show` for `shown`.
Push make_copy_push(const Spec& shown, uint64_t version) {
  Spec copy = parse_rules(format_rules(shown), "copy");
  copy.version = version;
  return {.encoded_spec = encode(copy),
          .has_unknown_origins = copy.replaced_items.is_incomplete,
          .unrecorded_version = copy.replaced_items.unrecorded_version};
}

TEST(PushMerge, NoOlderVersionUndoesAnUnrecordedEditUnconfirmed) {
  const Spec policy = make_policy();
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    std::vector<RuleEditor> released_versions;
    PortsByIndex ports;
    for (Spec spec = policy; spec.version <= 6; ++spec.version) {
      ports[random() % kServerCount] = random() % kPortCount;
      if (random() % 2 == 0) ports.erase(random() % kServerCount);
      spec.servers = make_servers(ports);
      released_versions.emplace_back(spec, ByteView());
    }
    released_versions[0].record_initial_file();
    RuleEditor editor = released_versions.back();
    for (int step = 0; step < 10; ++step) {
      SCOPED_TRACE(fmt::format("seed {}, step {}", seed, step));
      const Spec before = editor.get_spec();
      const uint32_t kind = random() % 7;
      if (kind == 0) {
        editor = restore_backup(before);
      } else if (kind < 3) {
        Push push = make_copy_push(before, before.version + 1);
        push.has_unknown_origins &= kind == 1;  // Otherwise it is a maintained file with the same servers.
        ASSERT_EQ(apply_change(editor, push).error, "");
      } else if (kind == 3) {
        const std::vector<Server> servers = make_servers({{random() % kServerCount, random() % kPortCount}});
        ASSERT_EQ(apply_change(editor, ServerEdit{.added_servers = servers, .replaces_existing = true}).error, "");
      } else {
        // A rollback to version 5 may undo the last change entirely, and version 1 is shown as a plain file.
        const RuleEditor& older = released_versions[kind == 4 ? random() % 4 : 1 + random() % 4];
        Push push = kind == 4 ? make_rollback(older) : make_copy_push(older.get_spec(), before.version + 1);
        if (kind == 6) push.unrecorded_version = 0;  // Commit 1fad856 printed the copy.
        const RuleEditor previous = editor;
        apply_change(editor, push);
        ASSERT_TRUE(list_missing_servers(before.servers, editor.get_spec()).empty());
        if (list_missing_servers(editor.get_spec().servers, before).empty()) continue;
        ASSERT_TRUE(may_undo_unrecorded_edits(previous.get_log(), push));  // The node then consults its history.
        editor = previous;
      }
    }
  }
}

// Commit 1fad856 added the server with index 3 in version 4. No later change removes it on purpose.
TEST(PushMerge, UnrecordedServerSurvivesAnySequenceOfPushesAndRollbacks) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    Spec spec = make_policy();
    std::vector<RuleEditor> history{restore_backup(spec)};
    spec.version = 2;
    history.emplace_back(spec, ByteView());
    spec.version = 4;
    spec.servers = make_servers({{3, 0}});
    history.emplace_back(spec, ByteView());
    for (int step = 0; step < 8; ++step) {
      RuleEditor editor = history.back();
      const RuleEditor& earlier = history[random() % history.size()];
      const uint64_t version = editor.get_spec().version + 1;
      const uint32_t kind = random() % 7;
      Push push = kind < 3 ? make_rollback(earlier) : make_copy_push(earlier.get_spec(), version);
      if (kind == 3 || kind == 4) {  // A copy that commit 1fad856 printed, or a file that is no copy.
        spec.version = version;
        spec.servers = make_servers({{random() % 3, 0}});
        push = {.encoded_spec = encode(spec), .has_unknown_origins = kind == 3};
      }
      if (random() % 8 == 0) editor = restore_backup(editor.get_spec());
      apply_change(editor, push);
      ASSERT_TRUE(find_server(editor, 3)) << "seed " << seed << ", step " << step;
      history.push_back(std::move(editor));
    }
  }
}

}  // namespace
}  // namespace seawall::rules
