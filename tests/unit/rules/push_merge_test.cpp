// Compares random edits, pushes, rollbacks and restores with a model of "Pushes keep edits" in docs/rule-commands.md.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "rules/codec.h"
#include "rules/formatter.h"
#include "rules/parser.h"
#include "rules/rule_editor.h"
#include "rules/syntax.h"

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

TEST(PushMerge, MatchesTheModel) {
  const Spec policy = parse_rules("version = 1\nprotected = [{prefix = '192.0.2.0/24'}]", "test");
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

}  // namespace
}  // namespace seawall::rules
