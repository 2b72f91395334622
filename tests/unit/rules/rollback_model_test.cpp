// Compares random pushes, edits, expiries, transfers, feed updates and rollbacks with "Pushes keep edits" and
// "Overrides belong to their server" in docs/rule-commands.md. `--gtest_repeat=N` continues with further seeds.
#include <fmt/ranges.h>

#include <random>
#include <set>

#include "rule_editor_fixture.h"
#include "rules/changes/push_merge.h"
#include "rules/formats/formatter.h"

namespace seawall::rules {
namespace {

using editor_testing::make_server;
using editor_testing::make_spec;

constexpr unsigned kSeedCount = 100;
constexpr int kStepCount = 40;
constexpr uint32_t kHostCount = 5;
const std::array<std::string, 3> kNames{"a", "b", "c"};
const std::array<std::string, 2> kSources{"203.0.113.1", "203.0.113.2"};
constexpr const char* kModeKind = "mode";
constexpr const char* kUnlistedAddress = "192.0.2.200";

std::string format_host(uint32_t host) { return fmt::format("192.0.2.{}", host); }

/// A value, or its absence, with the version of the edit that is in effect. That is 0 if a push was last.
template <typename Value>
struct Versioned {
  std::optional<Value> value;
  uint64_t edit_version = 0;
};

struct Placement {
  uint32_t host = 0;
  uint32_t port = 0;

  auto operator<=>(const Placement&) const = default;
};

struct File {
  std::map<std::string, Placement> servers;
  std::vector<std::pair<uint32_t, std::optional<int64_t>>> unnamed_rules;  ///< The TTL that it blocks, and `until`.
  uint32_t feed_index = 0;
};

/// Identifies a server by its name, and an override by its owner, whatever their addresses are.
struct Model {
  /// The owner is a server's name, kUnlistedAddress or empty. The kind is the source of a block, or kModeKind.
  using OverrideKey = std::pair<std::string, std::string>;

  File file;  ///< Of the policy in effect.
  uint32_t feed_size = 1;
  std::map<std::string, Versioned<Placement>> servers;
  std::map<OverrideKey, Versioned<int64_t>> overrides;  ///< The expiry time or the Mode.

  void edit_server(const std::string& name, std::optional<Placement> placement, uint64_t version) {
    const std::optional<Placement> previous = std::exchange(servers[name], {placement, version}).value;
    if (placement && previous && placement->host == previous->host) return;
    for (auto& [key, entry] : overrides) {
      if (key.first == name && entry.value) entry = {placement ? entry.value : std::nullopt, version};
    }
  }

  void apply_push(const File& pushed, ServerChoice choice) {
    for (const std::string& name : kNames) {
      const auto stated = pushed.servers.contains(name) ? std::optional(pushed.servers.at(name)) : std::nullopt;
      Versioned<Placement>& server = servers[name];
      if (stated != server.value && (stated || choice == ServerChoice::kReplace || server.edit_version == 0))
        server = {stated};
    }
    if (pushed.feed_index != file.feed_index) feed_size = 1;
    file = pushed;
    end_overrides_without_owner();
  }

  void apply_rollback(Model restored, uint64_t version) {
    for (const std::string& name : kNames) {
      if (servers[name].edit_version <= version) servers[name] = restored.servers[name];
    }
    for (const auto& [key, entry] : restored.overrides) overrides.try_emplace(key);
    for (auto& [key, entry] : overrides) {
      const bool has_later_owner = entry.value && servers.contains(key.first) && !restored.servers[key.first].value;
      if (entry.edit_version <= version && !has_later_owner) entry = restored.overrides[key];
    }
    if (restored.file.feed_index != file.feed_index) feed_size = restored.feed_size;
    file = restored.file;
    end_overrides_without_owner();
  }

  void end_overrides_without_owner() {
    for (auto& [key, entry] : overrides) {
      if (entry.value && servers.contains(key.first) && !servers[key.first].value) entry = {};
    }
  }

  bool has_shared_address() const {
    std::set<uint32_t> hosts;
    return std::ranges::any_of(servers, [&](const auto& entry) {
      return entry.second.value && !hosts.insert(entry.second.value->host).second;
    });
  }

  void remove_expired_blocks(int64_t now) {
    for (auto& [key, entry] : overrides) {
      if (key.second != kModeKind && entry.value <= now) entry.value.reset();
    }
  }

  std::multiset<std::string> describe_items(int64_t now) const {
    std::multiset<std::string> lines{fmt::format("feed {} of {}", file.feed_index, feed_size)};
    for (const auto& [name, server] : servers) {
      if (server.value)
        lines.insert(fmt::format("{} at {}:{}", name, format_host(server.value->host), server.value->port));
    }
    for (const auto& [key, entry] : overrides) {
      if (!entry.value) continue;
      const std::string address =
          servers.contains(key.first) ? format_host(servers.at(key.first).value.value_or(Placement{}).host) : key.first;
      lines.insert(fmt::format("{} at {}: {}", key.second, address, *entry.value));
    }
    for (const auto& [ttl, until] : file.unnamed_rules) {
      if (!until || *until > now) lines.insert(fmt::format("ttl {}", ttl));
    }
    return lines;
  }
};

std::multiset<std::string> describe_items(const Spec& spec) {
  std::multiset<std::string> lines{
      fmt::format("feed {} of {}", spec.feeds.at("feed").source.asns[0] - 1, spec.lists.at("feed").size())};
  for (const Server& server : spec.servers)
    lines.insert(
        fmt::format("{} at {}:{}", server.name, to_string(server.address), server.policy->services[0].ports.first));
  for (const ServerMode& mode : spec.modes)
    lines.insert(fmt::format("{} at {}: {}", kModeKind, to_string(mode.address), static_cast<int>(mode.mode)));
  for (const Rule& rule : spec.rules) {
    const std::vector<Prefix>& destinations = rule.match.destination.prefixes;
    lines.insert(!rule.match.ttls.empty()
                     ? fmt::format("ttl {}", rule.match.ttls[0].first)
                     : fmt::format("{} at {}: {}", to_string(rule.match.source.prefixes[0].address),
                                   destinations.empty() ? "" : to_string(destinations[0].address),
                                   rule.expiry_time.value_or(0)));
  }
  return lines;
}

Spec convert_file(const File& file, uint64_t version) {
  std::string tables = fmt::format("[lists.feed]\nasns = {}\nfetched = '10.0.0.0'\n", file.feed_index + 1);
  for (const auto& [ttl, until] : file.unnamed_rules) {
    tables += fmt::format("[[rule]]\naction = 'block'\nttl = {}\n", ttl);
    if (until) tables += fmt::format("until = '{}'\n", format_utc_time(*until));
  }
  Spec spec = make_spec(version, tables);
  for (const auto& [name, placement] : file.servers)
    spec.servers.push_back(make_server(placement.host, fmt::format("udp/{}", placement.port), name));
  normalize_spec(spec);
  return spec;
}

class RollbackModelTest : public editor_testing::RuleEditorTest {
 protected:
  void start_cluster(unsigned seed) {
    random.seed(seed);
    editor = {convert_file({}, 1), {}};
    editor.record_initial_file();
    steps = fmt::format("seed {}", seed);
  }
  uint32_t draw_index(size_t count) { return random() % count; }
  const std::string& draw_item(const auto& items) { return items[draw_index(items.size())]; }
  bool try_step(const std::string& description, Operation operation) {
    const ChangeResult result = apply_operation(std::move(operation), /*is_confirmed=*/true);
    steps += fmt::format("\n{}: {} {}", result.version, description, result.error);
    return result.error.empty();
  }
  void advance_time() {
    now += 10;
    EXPECT_TRUE(try_step("expiry", RemoveExpiredRules{}));
  }
  void draw_policy(File& file) {
    file.feed_index = draw_index(2);
    file.unnamed_rules.clear();
    for (uint32_t count = draw_index(3); count > 0; --count)
      file.unnamed_rules.emplace_back(1 + draw_index(200), draw_index(2) == 0 ? std::optional(now + 15) : std::nullopt);
  }
  bool try_push(const Spec& file, ServerChoice choice) {
    return try_step(
        fmt::format("push {} of {}", format_enum(choice, kServerChoiceNames), fmt::join(describe_items(file), ", ")),
        Push{encode(file), choice});
  }

  /// Applies one edit to both the editor and `model`.
  void apply_model_edit(Model& model) {
    const uint64_t version = get_spec().version + 1;
    const std::string& name = draw_item(kNames);
    const std::optional<Placement> listed = model.servers[name].value;
    const uint32_t kind = draw_index(10);
    if (kind < 2) {
      const Placement placement{listed && kind == 0 ? listed->host : 1 + draw_index(kHostCount), ++last_port};
      Model edited = model;
      edited.edit_server(name, placement, version);
      if (edited.has_shared_address()) return;
      model = edited;
      const Server server = make_server(placement.host, fmt::format("udp/{}", placement.port), name);
      EXPECT_TRUE(
          try_step("put " + describe_server(server), ServerEdit{.added_servers = {server}, .replaces_existing = true}));
    } else if (kind == 2 && listed) {
      model.edit_server(name, std::nullopt, version);
      EXPECT_TRUE(try_step("remove " + name, ServerEdit{.removed_servers = {name}}));
    } else if (kind == 3) {
      model.feed_size = 1 + draw_index(9);
      FeedUpdate update{"feed", get_spec().feeds.at("feed").source};
      for (uint32_t index = 0; index < model.feed_size; ++index)
        update.prefixes.push_back(make_host_prefix(Address::from_ipv4(0x0a00'0000 + index)));
      EXPECT_TRUE(try_step("feed update", update));
    } else if (kind > 3) {
      const std::string owner = listed ? name : (kind < 8 && draw_index(2) == 0 ? "" : kUnlistedAddress);
      const std::string server = listed && draw_index(2) == 0 ? format_host(listed->host) : owner;
      const std::string item = kind < 8 ? draw_item(kSources) : kModeKind;
      Versioned<int64_t>& entry = model.overrides[{owner, item}];
      const bool is_removal = entry.value && !owner.empty() && draw_index(2) == 0;
      const std::string description = fmt::format("{} {} at {}", is_removal ? "end" : "set", item, server);
      if (kind >= 8) {
        const Mode mode = entry.value == static_cast<int>(Mode::kBypass) ? Mode::kObserve : Mode::kBypass;
        entry = {static_cast<int>(mode), version};
        EXPECT_TRUE(try_step(description, SetMode{server, is_removal ? std::nullopt : std::optional(mode)}));
      } else {
        const uint32_t seconds = draw_index(2) == 0 ? 15 : 10'000;
        entry = {now + seconds + 1, version};
        EXPECT_TRUE(try_step(description, is_removal ? Operation(Unblock{parse_prefix(item), server})
                                                     : Block{parse_prefix(item), server, seconds}));
      }
      if (is_removal) entry.value.reset();
    }
  }

  /// Each server of the file is absent, is as it is listed, or has a port that it never had.
  void apply_model_push(Model& model) {
    const ServerChoice choice = draw_index(3) == 0 ? ServerChoice::kReplace : ServerChoice::kMerge;
    File file;
    draw_policy(file);
    for (const std::string& name : kNames) {
      const auto& [listed, edit_version] = model.servers[name];
      const uint32_t kind = draw_index(4);
      // A merge would list an edited server at both addresses.
      const bool keeps_host = listed && (kind == 2 || (edit_version != 0 && choice == ServerChoice::kMerge));
      if (kind == 1 && listed) file.servers[name] = *listed;
      if (kind > 1) file.servers[name] = {keeps_host ? listed->host : 1 + draw_index(kHostCount), ++last_port};
    }
    Model pushed = model;
    pushed.apply_push(file, choice);
    if (pushed.has_shared_address()) return;
    model = pushed;
    EXPECT_TRUE(try_push(convert_file(file, get_spec().version + 1), choice));
  }

  // These servers compete for addresses and ports, so they are renamed and share addresses.
  Server draw_server() {
    const uint32_t host = 1 + draw_index(3);
    const uint32_t port = 1 + draw_index(3);
    return make_server(host, fmt::format("udp/{}", port), draw_index(6) == 0 ? "" : draw_item(kNames));
  }
  void apply_any_edit() {
    const Server server = draw_server();
    const std::string target = draw_index(2) == 0 ? server.name : to_string(server.address);
    const Prefix source = parse_prefix(draw_item(kSources));
    const uint32_t kind = draw_index(10);
    if (kind < 3) {
      try_step(fmt::format("put {} {}", describe_server(server), server.policy->services[0].ports.first),
               ServerEdit{.added_servers = {server}, .replaces_existing = kind != 0});
    }
    if (kind == 3) try_step("remove " + target, ServerEdit{.removed_servers = {target}});
    if (kind == 4 || kind == 5)
      try_step(fmt::format("block {} at {}", to_string(source), target),
               Block{source, target, kind == 4 ? 15U : 10'000U});
    if (kind == 6) try_step(fmt::format("unblock {} at {}", to_string(source), target), Unblock{source, target});
    if (kind == 7) try_step("mode at " + target, SetMode{target, Mode::kBypass});
    if (kind == 8) try_step("default mode at " + target, SetMode{target, std::nullopt});
    if (kind == 9) advance_time();
  }
  /// Returns a new file, or a copy of `earlier` with other servers.
  Spec draw_any_file(const Spec& earlier) {
    File policy;
    draw_policy(policy);
    Spec file = draw_index(3) == 0 ? earlier : convert_file(policy, 1);
    file.version = get_spec().version + 1;
    std::erase_if(file.servers, [this](const Server& /*server*/) { return draw_index(2) == 0; });
    for (uint32_t count = draw_index(4); count > 0; --count) {
      const Server server = draw_server();
      if (std::ranges::none_of(file.servers, std::bind_front(is_conflicting, server))) file.servers.push_back(server);
    }
    if (file.modes.empty() && draw_index(3) == 0) file.modes.push_back({draw_server().address, Mode::kObserve});
    normalize_spec(file);
    return file;
  }
  /// Returns the text of `spec` without what has expired, and without its version and its record of edits.
  std::string format_content(Spec spec) const {
    std::erase_if(spec.rules, [this](const Rule& rule) { return rule.expiry_time && *rule.expiry_time <= now; });
    spec.version = 1;
    return format_rules(decode(encode(spec)));
  }

  std::mt19937 random{0};  // NOLINT(cert-msc32-c,cert-msc51-cpp): each run sets its seed
  std::string steps;
  uint32_t last_port = 0;
};

TEST_F(RollbackModelTest, EveryStepMatchesTheModel) {
  static unsigned seed = 0;
  for (const unsigned end_seed = seed + kSeedCount; seed < end_seed;) {
    start_cluster(seed++);
    last_port = 0;
    Model model;
    for (const std::string& name : kNames) model.servers[name] = {};
    std::vector<std::pair<Model, Push>> history;
    size_t previous_policy_index = 0;
    for (int step = 0; step < kStepCount; ++step) {
      const uint64_t version = get_spec().version;
      if (history.empty() || decode_header(history.back().second.encoded_spec).version != version)
        history.emplace_back(model, make_rollback());
      const uint32_t kind = draw_index(12);
      if (kind < 6) {
        apply_model_edit(model);
      } else if (kind == 6) {
        advance_time();
      } else if (kind < 9) {
        apply_model_push(model);
      } else {
        const auto& [restored, rollback] = history[kind < 11 ? previous_policy_index : draw_index(history.size())];
        const uint64_t restored_version = decode_header(rollback.encoded_spec).version;
        Model expected = model;
        expected.apply_rollback(restored, restored_version);
        if (expected.has_shared_address()) continue;
        model = expected;
        EXPECT_TRUE(try_step(fmt::format("rollback to {}", restored_version), rollback));
      }
      if (editor.get_log().policy_version > version) previous_policy_index = history.size() - 1;
      model.remove_expired_blocks(now);
      ASSERT_EQ(describe_items(get_spec()), model.describe_items(now)) << steps;
    }
  }
}

TEST_F(RollbackModelTest, UndoesAnyPushOrRollbackExactly) {
  static unsigned seed = 0;
  for (const unsigned end_seed = seed + kSeedCount; seed < end_seed;) {
    start_cluster(seed++);
    std::vector<Push> history;
    for (int step = 0; step < kStepCount; ++step) {
      history.push_back(make_rollback());
      const uint32_t kind = draw_index(10);
      if (kind < 6) {
        apply_any_edit();
        continue;
      }
      const Push& earlier = history[draw_index(history.size())];
      const Spec earlier_spec = decode(earlier.encoded_spec);
      const ServerChoice choice =
          kind == 6 ? ServerChoice::kReplace : (draw_index(8) == 0 ? ServerChoice::kKeep : ServerChoice::kMerge);
      if (!(kind == 9 ? try_step(fmt::format("rollback to {}", earlier_spec.version), earlier)
                      : try_push(draw_any_file(earlier_spec), choice)))
        continue;
      Push undo = history.back();
      for (uint32_t count = draw_index(4); count > 0; --count) {
        const Push redo = make_rollback();
        if (draw_index(3) == 0) advance_time();
        ASSERT_TRUE(try_step("undo", undo)) << steps;
        ASSERT_EQ(format_content(get_spec()), format_content(decode(undo.encoded_spec))) << steps;
        undo = redo;
      }
    }
  }
}

TEST_F(RollbackModelTest, KeepsAnyEditAfterThePush) {
  static unsigned seed = 0;
  for (const unsigned end_seed = seed + kSeedCount; seed < end_seed;) {
    start_cluster(seed++);
    for (int step = 0; step < kStepCount / 4; ++step) {
      for (uint32_t count = draw_index(5); count > 0; --count) apply_any_edit();
      const Push undo = make_rollback();
      const ServerChoice choice = draw_index(3) == 0 ? ServerChoice::kReplace : ServerChoice::kMerge;
      if (!try_push(draw_any_file(get_spec()), choice) || draw_index(3) == 0) continue;
      const Spec pushed = get_spec();
      for (uint32_t count = 1 + draw_index(3); count > 0; --count) apply_any_edit();
      const Spec edited = get_spec();
      if (!try_step("undo", undo)) continue;  // A restored server may overlap an edited one.
      const Spec& result = get_spec();
      ASSERT_THAT(list_missing_servers(list_missing_servers(edited.servers, pushed), result), testing::IsEmpty())
          << steps;
      for (const Server& removed : list_missing_servers(pushed.servers, edited))
        ASSERT_EQ(std::ranges::count(result.servers, removed), 0) << steps;
      const Spec restored = decode(undo.encoded_spec);
      const auto compare_overrides = [&](auto member, auto get_address) {
        for (const auto& item : edited.*member) {
          const auto has_item = [&](const Spec* spec) { return std::ranges::count(spec->*member, item) != 0; };
          const auto has_same_servers = [&](const Spec* spec) {
            return std::ranges::equal(find_servers(*spec, get_address(item)), find_servers(result, get_address(item)));
          };
          const std::array specs{&restored, &pushed, &edited};
          if (std::ranges::all_of(specs, has_item) && std::ranges::all_of(specs, has_same_servers)) {
            EXPECT_TRUE(has_item(&result)) << to_string(get_address(item)) << " after " << steps;
          }
        }
        for (const auto& [spec, other] : {std::pair{&edited, &pushed}, {&pushed, &edited}}) {
          for (const auto& item : spec->*member) {
            const Address address = get_address(item);
            // Other overrides move with their servers, or were restored for other ones.
            if (std::ranges::count(other->*member, item) != 0 ||
                !std::ranges::equal(find_servers(edited, address), find_servers(result, address)) ||
                !std::ranges::equal(find_servers(edited, address), find_servers(*spec, address))) {
              continue;
            }
            EXPECT_EQ(std::ranges::count(result.*member, item), spec == &edited ? 1 : 0)
                << to_string(address) << " after " << steps;
          }
        }
      };
      compare_overrides(&Spec::modes, [](const ServerMode& mode) { return mode.address; });
      compare_overrides(&Spec::rules, [](const Rule& rule) {
        return rule.match.destination.prefixes.empty() ? Address{} : rule.match.destination.prefixes[0].address;
      });
      ASSERT_FALSE(HasFailure());
    }
  }
}

}  // namespace
}  // namespace seawall::rules
