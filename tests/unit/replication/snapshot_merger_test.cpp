// Snapshots from a growing or a damaged table.

#include <gtest/gtest.h>

#include <ctime>
#include <deque>

#include "replication/store/snapshot_merger.h"
#include "session/slot.h"
#include "tests/unit/session/session_builder.h"

namespace seawall::replication {
namespace {

constexpr uint32_t kCapacity = 20'000;
constexpr uint32_t kSessionCount = kCapacity * 90 / 100;
constexpr uint32_t kResubmittedCount = kCapacity * 40 / 100;

void merge_sessions(SessionTable& table, uint32_t first_index, uint32_t count) {
  for (uint32_t index = first_index; index < first_index + count; ++index) {
    const SessionEntry entry{make_test_key(index), {{100}, ProofLevel::kStrong, 0}};
    table.merge({&entry, 1}, true);
  }
}

Bytes encode_partition(SessionTable& table, size_t partition_index) {
  Bytes entries;
  EXPECT_TRUE(table.encode_verified_partition(partition_index, entries));
  return entries;
}

/// The donor has its own sessions and some of the receiver's. Its snapshot announces `announced_count` sessions.
std::clock_t measure_reload_cpu_time(uint64_t announced_count) {
  SessionTable donor({.max_sessions = kCapacity});
  merge_sessions(donor, kSessionCount - kResubmittedCount, kSessionCount + kResubmittedCount);
  SessionTable receiver({.max_sessions = kCapacity});
  merge_sessions(receiver, 0, kSessionCount);
  receiver.reset_for_reload(donor.get_clock(), /*restarts_timeouts=*/true);

  const std::clock_t start_time = std::clock();
  SnapshotMerger merger(receiver, {donor.get_partition_count(), announced_count}, UnexpiredAction::kKeep);
  for (size_t index = 0; index < donor.get_partition_count(); ++index) {
    merger.merge_part(encode_partition(donor, index));
  }
  merger.finish_merge();
  return std::clock() - start_time;
}

TEST(SnapshotMerge, DonorThatGrowsDuringASnapshotStallsNoReload) {
  const std::clock_t control_time = measure_reload_cpu_time(kSessionCount + kResubmittedCount);
  const std::clock_t reload_time = measure_reload_cpu_time(kSessionCount);
  EXPECT_LT(reload_time, 5 * control_time);
}

TEST(SnapshotMerge, DonorDetectsAnInvertedLocalOnlyBit) {
  std::deque<HugeArray<uint8_t>> arrays;
  SessionTable donor(
      {.max_sessions = kCapacity, .allocator = [&](size_t size) { return arrays.emplace_back(size).data(); }});
  merge_sessions(donor, 0, 100);
  auto* state_word = reinterpret_cast<uint64_t*>(arrays.front().data());
  while (SlotState{*state_word}.is_empty()) state_word += 2;
  *state_word ^= SlotState::kLocalOnly;

  bool is_detected = false;
  for (size_t index = 0; index < donor.get_partition_count(); ++index) {
    is_detected |= !donor.scan_next_partition();
  }
  EXPECT_TRUE(is_detected);

  donor.reset_for_reload(donor.get_clock(), /*restarts_timeouts=*/false);
  donor.discard_suspect_entries();
  size_t kept_count = 0;
  for (size_t index = 0; index < donor.get_partition_count(); ++index) {
    kept_count += donor.resolve_unconfirmed(index, UnexpiredAction::kKeep, /*includes_wrapped=*/true);
    EXPECT_TRUE(donor.verify_partition(index));
  }
  EXPECT_EQ(kept_count, 100);
}

TEST(SnapshotMerge, InvertedIpv6BitDiscardsNoOtherSession) {
  for (const bool is_ipv6 : {false, true}) {
    std::deque<HugeArray<uint8_t>> arrays;
    SessionTable table(
        {.max_sessions = kCapacity, .allocator = [&](size_t size) { return arrays.emplace_back(size).data(); }});
    merge_sessions(table, 0, 1000);
    const SessionEntry ipv6_entry{{Address{1, 2}, Address{3, 4}, 5, 6, Transport::kUdp},
                                  {{100}, ProofLevel::kStrong, 0}};
    table.merge({&ipv6_entry, 1}, true);
    auto* state_word = reinterpret_cast<uint64_t*>(arrays.front().data());
    while (SlotState{*state_word}.is_empty() || SlotState{*state_word}.has(SlotState::kIpv6) != is_ipv6) {
      state_word += 2;
    }
    *state_word ^= SlotState::kIpv6;

    table.reset_for_reload(table.get_clock(), /*restarts_timeouts=*/false);
    table.discard_suspect_entries();
    size_t kept_count = 0;
    for (size_t index = 0; index < table.get_partition_count(); ++index) {
      kept_count += table.resolve_unconfirmed(index, UnexpiredAction::kKeep, /*includes_wrapped=*/true);
    }
    EXPECT_EQ(kept_count, 1000) << "is_ipv6 = " << is_ipv6;
  }
}

}  // namespace
}  // namespace seawall::replication
