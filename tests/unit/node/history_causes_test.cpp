#include "node/history/history_causes.h"

#include <nlohmann/json.hpp>

#include "rules/codec.h"
#include "rules/parser.h"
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

TEST_F(HistoryCausesTest, ListsAModeSetInTheFirstSecondOnce) { EXPECT_EQ(count_mode_periods(kFirstSecond + 600ms), 1); }

}  // namespace
}  // namespace seawall::storage
