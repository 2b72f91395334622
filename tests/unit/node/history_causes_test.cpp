#include "node/history/history_causes.h"

#include <nlohmann/json.hpp>

#include "rules/changes/overrides.h"
#include "rules/formats/codec.h"
#include "rules/formats/parser.h"
#include "tests/unit/storage/storage_fixture.h"

namespace seawall::storage {
namespace {

using namespace std::chrono_literals;
using seawall::rules::Spec;

class HistoryCausesTest : public StorageTest {
 protected:
  static constexpr WallTime kFirstSecond{1'700'000'000s};

  /// Stores `spec` and records its events, as a tracker does. `old_spec` is null at the tracker's start.
  void activate_rules(const Spec* old_spec, const Spec& spec, WallTime time) {
    rules.add_to_history({.id = {spec.version},
                          .push_time = time.time_since_epoch() / 1s,
                          .content = std::make_shared<const Bytes>(encode(spec))});
    std::ranges::move(make_rule_events(old_spec, spec, time), std::back_inserter(events));
  }

  /// The tracker starts 200 ms into kFirstSecond, and a session 100 ms later. Its server gets a mode at `mode_time`.
  ptrdiff_t count_mode_periods(WallTime mode_time) {
    const Spec initial = seawall::rules::parse_rules(
        "version = 1\nprotected = [{ prefix = '198.51.100.0/24', services = 'udp/*' }]", "rules.toml");
    activate_rules(nullptr, initial, kFirstSecond + 200ms);
    const SessionKey key{parse_address("192.0.2.1"), parse_address("198.51.100.7"), 1000, 27015};
    const std::array records{SessionRecord{.entry = {key}, .start = kFirstSecond + 300ms, .is_live = true}};
    Spec edited = initial;
    ++edited.version;
    edited.modes.push_back({key.server, seawall::rules::Mode::kObserve});
    activate_rules(&initial, edited, mode_time);
    return std::ranges::count_if(find_causes({{}, {}, WallTime::max(), records, events}, rules),
                                 [](const nlohmann::json& cause) { return cause["kind"] == "mode"; });
  }

  std::vector<SiteEvent> events;
};

TEST_F(HistoryCausesTest, ListsAModeSetAfterTheFirstSecondOnce) {
  EXPECT_EQ(count_mode_periods(kFirstSecond + 1600ms), 1);
}

TEST_F(HistoryCausesTest, NamesTheVersionsThatStartedAndEndedAMode) {
  Spec spec = seawall::rules::parse_rules("version = 1\nprotected = [{ prefix = '198.51.100.0/24' }]", "rules.toml");
  activate_rules(nullptr, spec, kFirstSecond);
  const SessionKey key{parse_address("192.0.2.1"), parse_address("198.51.100.7"), 1000, 27015};
  for (const auto delay : {1200ms, 1500ms, 1800ms}) {
    const Spec old_spec = spec;
    ++spec.version;
    spec.modes.resize(1 - spec.modes.size(), {key.server, seawall::rules::Mode::kObserve});
    activate_rules(&old_spec, spec, kFirstSecond + delay);
  }
  const std::array records{SessionRecord{.entry = {key}, .start = kFirstSecond, .is_live = true}};
  nlohmann::json versions;
  for (nlohmann::json cause : find_causes({{}, {}, WallTime::max(), records, events}, rules)) {
    if (cause["kind"] == "mode") versions.push_back({cause["start_version"], cause["end_version"]});
  }
  EXPECT_EQ(versions, nlohmann::json::parse("[[2, 3], [4, null]]"));
}

TEST_F(HistoryCausesTest, ListsAModeSetInTheFirstSecondOnce) { EXPECT_EQ(count_mode_periods(kFirstSecond + 600ms), 1); }

TEST_F(HistoryCausesTest, ReportsTheSameBoundsOfACauseForEveryPeriod) {
  for (int version = 1; version <= 5; ++version) {
    const char* rule =
        version == 1 || version == 5 ? "" : "rule = [{ name = 'ban', action = 'block', source = '192.0.2.1' }]";
    const std::string text =
        fmt::format("version = {}\nprotected = [{{ prefix = '198.51.100.0/24' }}]\n{}", version, rule);
    activate_rules(nullptr, seawall::rules::parse_rules(text, "rules.toml"), kFirstSecond + version * 10s);
  }
  const nlohmann::json expected = find_causes({.until = WallTime::max()}, rules);
  ASSERT_EQ(expected.size(), 1);
  for (const auto offset : {15s, 25s, 35s, 45s, 55s}) {
    const nlohmann::json causes = find_causes({.since = kFirstSecond + offset, .until = kFirstSecond + offset}, rules);
    EXPECT_EQ(causes, offset < 20s || offset > 50s ? nlohmann::json::array() : expected) << offset.count();
  }
}

TEST_F(HistoryCausesTest, CauseStartsWithTheFirstSessionAlthoughAnotherEndedEarlier) {
  activate_rules(nullptr,
                 seawall::rules::parse_rules(
                     "version = 1\nprotected = [{ prefix = '198.51.100.0/24', mode = 'observe' }]", "rules.toml"),
                 kFirstSecond);
  const SessionKey key{parse_address("192.0.2.1"), parse_address("198.51.100.7"), 1000, 27015};
  std::array records{SessionRecord{.entry = {key}, .start = kFirstSecond + 20s, .end = kFirstSecond + 30s},
                     SessionRecord{.entry = {key}, .start = kFirstSecond + 10s, .is_live = true}};
  ++records[1].entry.key.remote_port;
  const nlohmann::json cause = find_causes({{}, {}, WallTime::max(), records, events}, rules).at(0);
  EXPECT_EQ(cause["kind"], "mode");
  EXPECT_EQ(cause["start"], (kFirstSecond + 10s).time_since_epoch().count());
}

TEST_F(HistoryCausesTest, NamesThePortsAndTheProtocolThatTheQueryLeavesOpen) {
  activate_rules(nullptr,
                 seawall::rules::parse_rules(
                     "version = 1\nprotected = [{ prefix = '198.51.100.0/24' }]\n"
                     "rule = [{ name = 'reflection', action = 'deny', protocol = 'udp', source_port = [19, 1900] }]",
                     "rules.toml"),
                 kFirstSecond);
  EXPECT_EQ(find_causes({.until = WallTime::max()}, rules).at(0)["description"],
            "the rule reflection drops every packet of protocol udp from port 19 or 1900 outside a session");
}

TEST_F(HistoryCausesTest, ListsAKickOnceFromItsEventsOrElseFromTheStoredSets) {
  const std::string head = "protected = [{ prefix = '198.51.100.0/24' }]\n";
  const Spec initial = seawall::rules::parse_rules(head + "version = 1", "rules.toml");
  const Spec kicked = seawall::rules::parse_rules(
      head +
          "version = 2\nrule = [{ name = 'kick', action = 'block', source = '192.0.2.1', source_port = 1000, "
          "until = '2023-11-14T22:14:00Z' }]",
      "rules.toml");
  ASSERT_TRUE(seawall::rules::is_timed_block(kicked.rules.at(0)));
  activate_rules(nullptr, initial, kFirstSecond);
  std::ranges::move(make_rule_events(&initial, kicked, kFirstSecond + 10s), std::back_inserter(events));
  std::ranges::move(make_rule_events(&kicked, initial, kFirstSecond + 20s), std::back_inserter(events));
  const nlohmann::json causes = find_causes({.until = WallTime::max(), .events = events}, rules);
  ASSERT_EQ(causes.size(), 1);
  EXPECT_EQ(causes[0]["end"], (kFirstSecond + 20s).time_since_epoch().count());

  rules.add_to_history({.id = {2},
                        .push_time = (kFirstSecond + 10s).time_since_epoch() / 1s,
                        .content = std::make_shared<const Bytes>(encode(kicked))});
  EXPECT_EQ(find_causes({.until = WallTime::max(), .events = events}, rules), causes);
  EXPECT_EQ(find_causes({.until = WallTime::max()}, rules).size(), 1);
}

}  // namespace
}  // namespace seawall::storage
