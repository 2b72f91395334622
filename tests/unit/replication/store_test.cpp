#include "replication/store/store.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <list>
#include <numeric>

#include "session/entry_codec.h"
#include "tests/unit/replication/test_cluster.h"
#include "tests/unit/session/session_builder.h"

namespace seawall::replication {
namespace {

constexpr uint32_t kCapacity = 50'000;
constexpr int32_t kTimeoutTicks = 40;
constexpr View kView{.epoch = 1, .id = 1};

std::vector<SessionEntry> make_entries(uint32_t first_index, uint32_t count, Tick active_until) {
  std::vector<SessionEntry> entries(count);
  for (uint32_t index = 0; index < count; ++index) {
    entries[index] = {make_test_key(first_index + index), {active_until, ProofLevel::kStrong}};
  }
  return entries;
}

/// A store that has loaded a full table at index 10 and tick 1000.
class StoreTest : public testing::Test {
 protected:
  StoreTest() { load_snapshot(make_state({kView, 10}, {1000}), make_entries(0, kCapacity, {1010})); }

  ReplicatedState make_state(const Version& tip, Tick tick) const {
    ReplicatedState state = make_initial_state(cluster.options.roster, tick, kCapacity, 1);
    state.chain.extend({tip.view, 2});
    state.chain.extend(tip);
    state.clock = make_test_clock(tick, kTimeoutTicks);
    return state;
  }
  /// Loads and verifies a snapshot. The sessions that both tables have must be forwarded throughout.
  void load_snapshot(const ReplicatedState& state, const std::vector<SessionEntry>& entries,
                     size_t donor_capacity = kCapacity) {
    SessionTable donor({.max_sessions = donor_capacity});
    donor.set_clock(state.clock);
    donor.merge(entries, false);
    std::vector<SessionEntry> common_entries = entries;
    const auto is_absent = [this](const SessionEntry& entry) { return !table.find(entry.key); };
    std::erase_if(common_entries, is_absent);
    store.start_snapshot(state, false, {donor.get_partition_count(), entries.size()});
    for (size_t index = 0; index < donor.get_partition_count(); ++index) {
      Bytes part;
      donor.encode_partition(index, part);
      store.merge_snapshot_part({.partition_index = index, .version = state.chain.tip, .entries = part});
      ASSERT_TRUE(std::ranges::none_of(common_entries, is_absent)) << "after part " << index;
    }
    store.finish_snapshot();
    ASSERT_TRUE(store.check_digest({state.chain.tip, donor.get_digest()}));
    store.mark_verified();
  }
  /// Applies a batch with `entries` and the next tick.
  void apply_batch(const std::vector<SessionEntry>& entries) {
    Bytes encoded;
    encode_entries(entries, encoded);
    const Batch batch{.previous = store.get_applied(),
                      .version = {kView, store.get_applied().index + 1},
                      .records = {record::AdvanceTick{make_test_clock(table.get_clock().tick + 1, kTimeoutTicks)}},
                      .entries = encoded};
    store.apply_committed(batch, *encode_message(batch), Store::DirtyBits::kKeep);
  }
  /// Returns the number of entries that are forwarded but not replicated, which must all be dirty.
  size_t count_resubmitted() const {
    std::vector<StoredSession> sessions;
    for (size_t index = 0; index < table.get_partition_count(); ++index) table.read_partition(index, sessions);
    std::erase_if(sessions, [](const StoredSession& session) { return session.is_live; });
    EXPECT_TRUE(std::ranges::all_of(sessions, &StoredSession::is_dirty));
    return sessions.size();
  }
  /// Returns the total distance of the entries from their home buckets. The table allocates the overflow counts last.
  uint64_t sum_overflow_counts() const { return std::reduce(memory.back().begin(), memory.back().end(), uint64_t{0}); }

  TestCluster cluster{3, 1};
  std::list<HugeArray<uint8_t>> memory;
  SessionTable table{
      {.max_sessions = kCapacity, .allocator = [this](size_t size) { return memory.emplace_back(size).data(); }}};
  Counters counters;
  Store store{cluster.options, table, cluster.start_node(0), counters};
};

TEST_F(StoreTest, LookUpsAfterATurnoverProbeAsFewBucketsAsInAFreshTable) {
  const uint64_t fresh_sum = sum_overflow_counts();
  uint32_t round = 0;
  for (const size_t donor_capacity : {kCapacity, kCapacity * 7, kCapacity * 9 / 10}) {
    ++round;
    const Tick tick{1000 + round * 100};
    load_snapshot(make_state({kView, 10 + round}, tick), make_entries(round * (kCapacity - 2000), kCapacity, tick),
                  donor_capacity);
    EXPECT_LT(sum_overflow_counts(), fresh_sum * 5 / 4) << donor_capacity;
    EXPECT_EQ(count_resubmitted(), 0);
  }
}

TEST_F(StoreTest, SecondDonorBehindTheLiveStreamRevivesNothing) {
  store.start_snapshot(make_state({kView, 100}, {2000}), false, {table.get_partition_count(), 0});
  apply_batch({});
  load_snapshot(make_state({kView, 100}, {2000}), {});
  EXPECT_EQ(counters.divergences, 0);
  EXPECT_EQ(count_resubmitted(), 0);
}

TEST_F(StoreTest, TruncatedEntryThatTheTableCoversIsNotResubmitted) {
  Bytes entries;
  encode_entries(make_entries(0, 1, {1005}), entries);
  encode_entries(make_entries(1, 1, {1015}), entries);
  encode_entries(make_entries(kCapacity, 1, {1005}), entries);
  const Batch batch{.previous = store.get_applied(), .version = {kView, 11}, .entries = entries};
  ASSERT_TRUE(store.store_uncommitted(batch, encode_message(batch)));
  store.truncate_tail(10);
  store.resubmit_truncated_entries();
  EXPECT_FALSE(table.find(make_test_key(0)).value().is_dirty);
  EXPECT_TRUE(table.find(make_test_key(1)).value().is_dirty);
  EXPECT_TRUE(table.find(make_test_key(kCapacity)).value().is_dirty);
}

TEST_F(StoreTest, AbsenceBeyondTheRangeOfTruncatedTicksRevivesNothing) {
  store.diverge("a test");
  const ReplicatedState state = make_state({kView, 100}, {1000 + (1U << 22)});
  store.start_snapshot(state, false, {table.get_partition_count(), 0});
  load_snapshot(state, make_entries(0, 100, state.clock.tick));
  EXPECT_EQ(count_resubmitted(), 0);
}

TEST_F(StoreTest, SessionThatExpiredInAShorterClassIsNoDigestMismatch) {
  load_snapshot(make_state({kView, 100}, {1020}), make_entries(100, kCapacity - 100, {1010}));
  EXPECT_EQ(count_resubmitted(), 0);
}

TEST_F(StoreTest, RecoveryGetsTheSessionsOfAnAwaitedNodeWhateverItsClock) {
  ReplicatedState state = make_state({{.epoch = 2}, 5}, {9000});
  state.awaited_nodes.set(0);
  load_snapshot(state, make_entries(kCapacity, 1000, {9000}));
  EXPECT_EQ(counters.divergences, 1);
  EXPECT_EQ(count_resubmitted(), kCapacity);
}

TEST_F(StoreTest, FullTableOfAnotherBranchKeepsTheSessionsThatFit) {
  load_snapshot(make_state({{.epoch = 2}, 5}, {1000}), make_entries(kCapacity, kCapacity, {1010}));
  EXPECT_EQ(table.get_counts().total, kCapacity);
  EXPECT_GT(count_resubmitted(), kCapacity * 2 / 5);
}

// A known issue of the README: the sessions above 140% of the capacity are dropped.
TEST_F(StoreTest, FullTableOfAnotherBranchKeepsEverySession) {
  load_snapshot(make_state({{.epoch = 2}, 5}, {1000}), make_entries(kCapacity, kCapacity, {1010}));
  const auto resubmitted_count = count_resubmitted();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(resubmitted_count, kCapacity), "resubmitted_count");
}

TEST_F(StoreTest, SlowSnapshotOutlastsSeveralTurnovers) {
  store.discard();
  store.start_snapshot(make_state({kView, 100}, {2000}), true);
  for (uint32_t index = 0; index < 200; ++index) apply_batch(make_entries(index * 1000, 1000, {2002 + index}));
  EXPECT_EQ(store.get_applied().index, 300);
}

TEST_F(StoreTest, LogThatExceedsTheSlotsEndsTheVersionButNotTheProcess) {
  apply_batch(make_entries(kCapacity, kCapacity, {1010}));
  EXPECT_FALSE(store.has_version());
  EXPECT_TRUE(table.find(make_test_key(0)));
}

}  // namespace
}  // namespace seawall::replication
