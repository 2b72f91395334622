#include <gmock/gmock.h>

#include "base/file.h"
#include "session/entry_codec.h"
#include "storage/history_query.h"
#include "tests/simulation/memory_file_system.h"

namespace seawall::storage {
namespace {

using namespace std::chrono_literals;

const WallTime kEpoch{1'700'000'000s};
const SessionKey kKey{parse_address("192.0.2.1"), parse_address("198.51.100.7"), 50000, 27015};

class HistoryTest : public testing::Test {
 protected:
  static constexpr uint64_t kClusterId = 7;

  HistoryWriter open_writer(HistoryLimits limits = {1U << 20U, 24h}) {
    return {disk, kClusterId, limits, [this](const std::string& name) { return disk.files.at(name).content.size(); }};
  }

  /// Ticks last 500 ms here, twice their nominal length, and wrap after 50 s. The timeout is 40 ticks.
  static Tick get_tick(int second) { return Tick{UINT32_MAX - 99} + 2 * second; }

  static HistoryBlock make_block(int second) {
    return {kEpoch + std::chrono::seconds(second), {get_tick(second), {get_tick(second) - 40}}};
  }

  /// Writes 200 s in which one tuple has a session from 10 s to 80 s, and another from 120 s.
  void write_two_sessions() {
    for (int second = 0; second < 200; ++second) {
      HistoryBlock block = make_block(second);
      const auto add_entry = [](Bytes& entries, int active_second, ProofLevel proof) {
        encode_entries(std::array{SessionEntry{kKey, {get_tick(active_second), proof}}}, entries);
      };
      if (second == 10) add_entry(block.started_entries, 18, ProofLevel::kWeak);
      if (second == 70) block.events.push_back({block.time, "member_lost", "filter-1 was lost"});
      if (second == 120) add_entry(block.ended_entries, 60, ProofLevel::kStrong);
      if (second == 120) add_entry(block.started_entries, 128, ProofLevel::kWeak);
      open_writer().append_block(block);  // As after a restart.
    }
  }

  std::vector<SessionRecord> run_query(HistoryQuery query) {
    EXPECT_THAT(read_history(disk, kClusterId, [&](const HistoryBlock& block, double) { query.add_block(block); }),
                testing::IsEmpty());
    EXPECT_EQ(query.get_events().size(), 1);
    return query.take_records();
  }

  std::vector<int> read_seconds() {
    std::vector<int> seconds;
    problems = read_history(disk, kClusterId, [&](const HistoryBlock& block, double) {
      seconds.push_back(static_cast<int>((block.time - kEpoch) / 1s));
    });
    return seconds;
  }

  simulation::MemoryFileSystem disk;
  std::vector<std::string> problems;
};

TEST_F(HistoryTest, ConvertsTicksToTheTimesAtWhichTheyPassed) {
  write_two_sessions();
  const auto records = run_query({{}, kEpoch, kEpoch + 1h});
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records[0].entry.value.proof, ProofLevel::kStrong);
  EXPECT_EQ(records[0].start, kEpoch + 10s);
  EXPECT_EQ(records[0].last_activity_min, kEpoch + 45s);
  EXPECT_EQ(records[0].last_activity_max, kEpoch + 60s);
  EXPECT_EQ(records[0].end, kEpoch + 80s);
  EXPECT_EQ(records[1].start, kEpoch + 120s);
  EXPECT_EQ(records[1].end, std::nullopt);
}

TEST_F(HistoryTest, BoundsTheLastActivityByTheTimeoutWhileTheHorizonIsStillClose) {
  HistoryQuery query({}, kEpoch, kEpoch + 1h);
  for (int second = 0; second < 100; ++second) {
    HistoryBlock block = make_block(second);
    block.timeouts = {4000};
    query.add_block(block);
  }
  query.add_live_session({kKey, {get_tick(1310), ProofLevel::kWeak}});
  EXPECT_EQ(query.take_records().at(0).last_activity_min, kEpoch + 48s);
}

TEST_F(HistoryTest, BoundsTheLastActivityByTheTimeoutThatAppliedThen) {
  for (const auto& [active_second, expected_min] : {std::pair{140, 12s}, {190, 175s}}) {
    HistoryQuery query({}, kEpoch, kEpoch + 1h);
    for (int second = 0; second < 200; ++second) {
      HistoryBlock block = make_block(second);
      block.timeouts = {second < 50 ? 400 : 40};
      query.add_block(block);
    }
    query.add_live_session({kKey, {get_tick(active_second), ProofLevel::kWeak}});
    EXPECT_EQ(query.take_records().at(0).last_activity_min, kEpoch + expected_min);
  }
}

TEST_F(HistoryTest, ExtendsOnlyTheRangesThatContainTheReturnOfALostNode) {
  for (const auto& [active_second, expected_min] : {std::pair{60, 45s}, {88, 18s}, {120, 105s}}) {
    HistoryQuery query({}, kEpoch, kEpoch + 1h);
    for (int second = 0; second < 130; ++second) {
      HistoryBlock block = make_block(second);
      if (second == 10) block.events.push_back({block.time, "member_lost", "filter-2 was lost"});
      if (second == 20) block.events.push_back({block.time, "member_lost", "filter-1 was lost"});
      if (second == 80) block.events.push_back({block.time, "member_joined", "filter-1 joined"});
      query.add_block(block);
    }
    query.add_live_session({kKey, {get_tick(active_second), ProofLevel::kWeak}});
    EXPECT_EQ(query.take_records().at(0).last_activity_min, kEpoch + expected_min);
  }
}

TEST_F(HistoryTest, GapLastsFromTheLastRecordUntilTheTableIsVerified) {
  for (const char* event_kind : {"snapshot_started", "health_changed"}) {
    std::array blocks{make_block(1), make_block(5), make_block(6), make_block(7), make_block(8)};
    blocks[1].events.push_back({blocks[1].time, event_kind, ""});
    // A tracker that reloads its table while it is in service keeps sampling the clock.
    if (std::string_view(event_kind) != "snapshot_started") blocks[2].events = blocks[1].events;
    blocks[3].events.push_back({blocks[3].time, "verified", ""});
    HistoryQuery query({}, kEpoch, kEpoch + 1h);
    for (const HistoryBlock& block : blocks) query.add_block(block);
    EXPECT_THAT(query.get_gaps(), testing::ElementsAre(testing::FieldsAre(kEpoch + 1s, kEpoch + 7s))) << event_kind;
  }
}

class HoldHistoryTest : public HistoryTest {
 protected:
  /// The session is active until 30 s, and is live or has ended at `query_second`. A hold starts at 40 s.
  static std::optional<WallTime> find_last_activity_max(int hold_seconds, int query_second, int32_t new_timeout = 40,
                                                        int change_second = 25) {
    const SessionEntry entry{kKey, {get_tick(30), ProofLevel::kStrong}};
    HistoryQuery query({}, kEpoch, kEpoch + 1h);
    HistoryBlock block;
    for (int second = 0; second <= query_second; ++second) {
      block = make_block(second);
      block.timeouts = {second < change_second ? 40 : new_timeout};
      block.clock.horizons = {get_tick(second < 40 + hold_seconds ? std::min(second, 40) : second) - 41};
      if (second == query_second && block.clock.is_expired(entry.value)) {
        encode_entries(std::array{entry}, block.ended_entries);
      }
      query.add_block(block);
    }
    if (block.ended_entries.empty()) query.add_live_session(entry);
    return query.take_records().at(0).last_activity_max;
  }
};

TEST_F(HoldHistoryTest, RangeIncludesTheStartOfAHoldThatDelayedTheExpiry) {
  EXPECT_EQ(find_last_activity_max(23, 70), kEpoch + 42s);
  EXPECT_EQ(find_last_activity_max(23, 45), std::nullopt);
}

TEST_F(HoldHistoryTest, RangeEndsOneNewTimeoutBeforeADelayedExpiryAfterADecrease) {
  EXPECT_EQ(find_last_activity_max(23, 70, 8), kEpoch + 58s);
}

TEST_F(HoldHistoryTest, LiveRangeStaysOpenAfterATimeoutIncreaseDuringAHold) {
  const bool is_open = !find_last_activity_max(23, 45, 80, 41);
  EXPECT_TRUE(is_open);
}

TEST_F(HoldHistoryTest, RangeEndsAtActiveUntilWithoutAHold) {
  for (const int32_t new_timeout : {40, 8}) {
    EXPECT_EQ(find_last_activity_max(0, 70, new_timeout), kEpoch + 30s);
    EXPECT_EQ(find_last_activity_max(0, 45, new_timeout), kEpoch + 30s);
  }
}

TEST_F(HoldHistoryTest, HoldThatEndsBeforeTheExpiryDoesNotExtendTheRange) {
  EXPECT_EQ(find_last_activity_max(5, 70), kEpoch + 30s);
}

class ClassChangeHistoryTest : public HistoryTest {
 protected:
  /// The session's only packet is at 10 s, and a later change to class 0 has raised its active_until.
  static std::optional<WallTime> find_last_activity_min(uint8_t first_class, std::optional<SiteEvent> event = {}) {
    HistoryQuery query({}, kEpoch, kEpoch + 1h);
    for (int second = 0; second < 100; ++second) {
      HistoryBlock block = make_block(second);
      const SessionEntry started{kKey, {get_tick(18), ProofLevel::kStrong, first_class}};
      if (second == 10) encode_entries(std::array{started}, block.started_entries);
      block.timeouts = {40};
      if (event && event->time == block.time) block.events.push_back(*event);
      query.add_block(block);
    }
    query.add_live_session({kKey, {get_tick(90), ProofLevel::kStrong}});
    return query.take_records().at(0).last_activity_min;
  }
};

TEST_F(ClassChangeHistoryTest, ChangeOfClassIsNoPacket) { EXPECT_EQ(find_last_activity_min(1), kEpoch + 10s); }

TEST_F(ClassChangeHistoryTest, ReturnToTheFirstClassIsNoPacket) {
  for (const char* services : {"198.51.100.7:1 198.51.100.7:27015 ", ""}) {
    EXPECT_EQ(find_last_activity_min(0, {{kEpoch + 80s, kTimeoutClassesChanged, services}}), kEpoch + 10s) << services;
  }
}

TEST_F(ClassChangeHistoryTest, IgnoresAChangeAtAnotherServiceOrBeforeTheLastRefresh) {
  EXPECT_EQ(find_last_activity_min(0, {{kEpoch + 80s, kTimeoutClassesChanged, "198.51.100.7:1 "}}), kEpoch + 75s);
  EXPECT_EQ(find_last_activity_min(0, {{kEpoch + 50s, kTimeoutClassesChanged, ""}}), kEpoch + 75s);
}

TEST_F(HistoryTest, SelectsByPeriodAndByEitherEnd) {
  write_two_sessions();
  EXPECT_EQ(run_query({{}, kEpoch + 20s, kEpoch + 30s}).size(), 1);
  EXPECT_EQ(run_query({{}, kEpoch + 90s, kEpoch + 110s}).size(), 0);
  for (const auto& [client, server, expected_count] : {std::tuple{"192.0.2.0/24", "198.51.100.7:27015", 2},
                                                       {"192.0.2.1:50001", "198.51.100.7", 0},
                                                       {"192.0.2.1", "[2001:db8::1]:27015", 0},
                                                       {"192.0.2.2", "0.0.0.0/0", 0}}) {
    const SessionSelector selector{EndpointSelector::parse_text(client), EndpointSelector::parse_text(server)};
    EXPECT_EQ(run_query({selector, kEpoch, kEpoch + 1h}).size(), expected_count) << client << " " << server;
  }
}

TEST_F(HistoryTest, ReadsTheFixtureOfFormatVersion1) {
  const std::string name = "sessions-0000000001-1700000000000";
  disk.append_to_file(name, 0, to_byte_view(read_file("tests/fixtures/history-v1/" + name)));
  const auto records = run_query({{}, kEpoch, kEpoch + 1h});
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].entry, (SessionEntry{kKey, {Tick{118}, ProofLevel::kStrong}}));
  EXPECT_EQ(records[0].start, kEpoch);
  EXPECT_EQ(records[0].end, kEpoch + 20s);
}

TEST_F(HistoryTest, MarksARecordThatSpansARestartOrLostBlocks) {
  for (const auto& [second, event_kind, has_gap] : {std::tuple{1, "member_lost", false},
                                                    {2, "member_lost", false},
                                                    {1, "verified", true},
                                                    {60, "member_lost", true}}) {
    const SessionEntry entry{kKey, {get_tick(0), ProofLevel::kWeak}};
    std::array blocks{make_block(0), make_block(second)};
    encode_entries(std::array{entry}, blocks[0].started_entries);
    blocks[1].events.push_back({blocks[1].time, event_kind, ""});
    HistoryQuery query({}, kEpoch, kEpoch + 1h);
    for (const HistoryBlock& block : blocks) query.add_block(block);
    query.add_live_session(entry);
    EXPECT_EQ(query.take_records().at(0).has_gap, has_gap) << second << event_kind;
  }
}

TEST_F(HistoryTest, OnlySessionsInThePeriodCountTowardsTheLimit) {
  HistoryBlock block = make_block(10);
  SessionEntry entry{kKey, {get_tick(10), ProofLevel::kWeak}};
  for (uint32_t index = 0; index <= HistoryQuery::kRecordCountMax; ++index) {
    entry.key.remote = Address::from_ipv4(index);
    encode_entries(std::array{entry}, block.started_entries);
  }
  const auto count_records = [&](WallTime until) {
    HistoryQuery query({}, kEpoch, until);
    query.add_block(block);
    return query.take_records().size();
  };
  EXPECT_EQ(count_records(kEpoch + 5s), 0);
  EXPECT_THROW(count_records(kEpoch + 15s), Error);
}

TEST(EndpointSelector, AnIpv6PrefixSelectsNoIpv4Address) {
  EXPECT_FALSE(EndpointSelector::parse_text("::/0").matches(kKey.remote, 1));
  EXPECT_TRUE(EndpointSelector::parse_text("::/0").matches(parse_address("2001:db8::1"), 1));
  EXPECT_TRUE(EndpointSelector::parse_text("0.0.0.0/0").matches(kKey.remote, 1));
}

TEST_F(HistoryTest, StaysWithinItsSizeAcrossRestarts) {
  for (int run = 0; run < 4; ++run) {
    HistoryWriter writer = open_writer({32'000, 24h});
    for (int second = 0; second < 500; ++second) writer.append_block(make_block(run * 500 + second));
  }
  size_t total_size = 0;
  for (const auto& [name, file] : disk.files) total_size += file.content.size();
  EXPECT_THAT(total_size, testing::AllOf(testing::Gt(30'000), testing::Le(32'000)));
  EXPECT_EQ(read_seconds().back(), 1999);
}

TEST_F(HistoryTest, KeepsTheRetentionPeriodAndLittleMore) {
  HistoryWriter writer = open_writer({1U << 20U, 320s});
  for (int second = 0; second <= 1000; ++second) writer.append_block(make_block(second));
  EXPECT_THAT(read_seconds().front(), testing::AllOf(testing::Ge(670), testing::Le(680)));
}

TEST_F(HistoryTest, AStepOfTheWallClockNeitherErasesNorPreservesTheHistory) {
  for (const auto step : {8760h, -8760h}) {
    disk.files.clear();
    HistoryWriter writer = open_writer({1U << 20U, 320s});
    const auto append_blocks = [&](int first_second, int end_second, std::chrono::hours offset) {
      for (int second = first_second; second < end_second; ++second) {
        HistoryBlock block = make_block(second);
        block.time += offset;
        writer.append_block(block);
      }
    };
    append_blocks(0, 200, 0h);
    append_blocks(200, 210, step);
    EXPECT_EQ(read_seconds().size(), 210) << step.count();
    append_blocks(210, 1000, step);
    EXPECT_THAT(read_seconds().size(), testing::AllOf(testing::Ge(320), testing::Le(331))) << step.count();
  }
}

TEST_F(HistoryTest, ContinuesAfterAFullDiskAndReportsTheTornSegment) {
  HistoryWriter writer = open_writer();
  writer.append_block(make_block(0));
  disk.remaining_write_count = 0;
  for (int second = 1; second < 100; ++second) EXPECT_THROW(writer.append_block(make_block(second)), Error);
  disk.remaining_write_count = simulation::MemoryFileSystem::kUnlimitedWrites;
  writer.append_block(make_block(100));
  EXPECT_THAT(read_seconds(), testing::ElementsAre(0, 100));
  EXPECT_EQ(problems.size(), 1);
  EXPECT_EQ(disk.files.size(), 2);
}

TEST_F(HistoryTest, IgnoresAndReportsSegmentsOfAnotherCluster) {
  HistoryWriter(disk, kClusterId + 1, {1U << 20U, 24h}, {}).append_block(make_block(0));
  open_writer().append_block(make_block(1));
  EXPECT_THAT(read_seconds(), testing::ElementsAre(1));
  EXPECT_EQ(problems.size(), 1);
}

}  // namespace
}  // namespace seawall::storage
