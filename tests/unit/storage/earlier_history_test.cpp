#include <gmock/gmock.h>

#include "base/file.h"
#include "storage/history_query.h"
#include "tests/simulation/memory_file_system.h"

namespace seawall::storage {
namespace {

using namespace std::chrono_literals;
using testing::Field;

// tests/system/test_earlier_files.py describes the fixture.
void expect_earlier_history(const std::string& commit, const std::string& name, uint64_t cluster_id,
                            WallTime import_time, Duration session_duration, uint16_t server_port = 27015) {
  simulation::MemoryFileSystem disk;
  disk.append_to_file(
      name, 0, to_byte_view(read_file("tests/fixtures/commit-" + commit + "/site/data/tracker-1/history/" + name)));

  HistoryQuery query({}, import_time - 1h, import_time + 1h);
  EXPECT_THAT(read_history(disk, cluster_id, [&](const HistoryBlock& block, double) { query.add_block(block); }),
              testing::IsEmpty());
  EXPECT_THAT(query.get_events(), testing::Contains(Field(&SiteEvent::description, "rule set 3 activated")));
  const std::vector<SessionRecord> records = query.take_records();
  EXPECT_EQ(records.size(), 5);
  const auto expired =
      std::ranges::find_if(records, [](const SessionRecord& record) { return record.end.has_value(); });
  ASSERT_NE(expired, records.end());
  EXPECT_EQ(expired->entry.key,
            (SessionKey{parse_address("192.0.2.3"), parse_address("198.51.100.10"), 50000, server_port}));
  EXPECT_EQ(expired->entry.value.proof, ProofLevel::kStrong);
  EXPECT_EQ(expired->start, import_time);
  EXPECT_EQ(expired->end, import_time + session_duration);
}

TEST(EarlierHistory, HasTheSessionsAndEventsOfTheRun) {
  expect_earlier_history("a0f182e", "sessions-0000000001-1799354227172", 0x724758b6e57889c7,
                         WallTime{1'799'354'228'216ms}, 35'400ms);
}

TEST(EarlierHistory, HasTheSessionsAndEventsOfCommit1fad856) {
  expect_earlier_history("1fad856", "sessions-0000000001-1799395922694", 0x0152884b105d9302,
                         WallTime{1'799'395'923'602ms}, 35'404ms);
}

TEST(EarlierHistory, HasTheSessionsAndEventsOfCommit6a3d1eb) {
  expect_earlier_history("6a3d1eb", "sessions-0000000001-1799525534795", 0x1bcaa8b7df8645d5,
                         WallTime{1'799'525'535'403ms}, 35'276ms, 5000);
}

TEST(EarlierHistory, HasTheSessionsAndEventsOfCommitf719d86) {
  expect_earlier_history("f719d86", "sessions-0000000001-1799580482115", 0x2600e37340201daf,
                         WallTime{1'799'580'483'387ms}, 34'700ms, 5000);
}

}  // namespace
}  // namespace seawall::storage
