#include <gtest/gtest.h>

#include <deque>

#include "session/slot.h"
#include "session/table.h"
#include "tests/unit/session/session_builder.h"

namespace seawall {
namespace {

constexpr uint32_t kEntryCount = 3000;

void run_in_reverse(size_t count, const std::function<void(size_t)>& task) {
  while (count > 0) task(--count);
}

SessionEntry make_entry(uint32_t index) {
  return {make_test_key(index),
          {{100 + index % 50}, index % 2 == 0 ? ProofLevel::kStrong : ProofLevel::kWeak, uint8_t(index % 4)}};
}

ExpiryClock make_clock(uint32_t horizon) {
  ExpiryClock clock{{horizon + 30}};
  clock.horizons.fill({horizon});
  return clock;
}

/// `reference_` receives the same changes as `table_`, but is never restarted.
class TableAdoptionTest : public testing::Test {
 protected:
  TableAdoptionTest() {
    restart_table();
    set_clocks(90);
    merge_entries(0, kEntryCount);
    set_clocks(110);
    for (SessionTable* table : {table_.get(), &reference_}) {
      for (size_t count = table->get_partition_count() / 2; count > 0; --count)
        EXPECT_TRUE(table->scan_next_partition());
    }
  }

  static TableOptions make_options(HugeAllocator allocator = nullptr) {
    return {.max_sessions = 2 * kEntryCount,
            .count_servers = true,
            .slots_per_partition = 256,
            .allocator = std::move(allocator)};
  }

  void restart_table() {
    table_ = std::make_unique<SessionTable>(make_options([this, index = size_t{0}](size_t size) mutable {
      if (index == arrays_.size()) arrays_.emplace_back(size);
      return arrays_[index++].data();
    }));
  }

  bool adopt_table(Bytes derived_state = {}) {
    restart_table();
    table_->offer_derived_state(std::move(derived_state));
    return table_->adopt_memory(reference_.get_clock(), reference_.get_digest(), run_in_reverse);
  }

  void set_clocks(uint32_t horizon) {
    for (SessionTable* table : {table_.get(), &reference_}) table->set_clock(make_clock(horizon));
  }

  void merge_entries(uint32_t first_index, uint32_t end_index) {
    for (uint32_t index = first_index; index < end_index; ++index) {
      const SessionEntry entry = make_entry(index);
      for (SessionTable* table : {table_.get(), &reference_}) table->merge({&entry, 1}, true);
    }
  }

  /// Inverts `mask` in the word at `word_index` of the first occupied IPv4 slot, and reloads without a snapshot's
  /// entries. Returns the number of sessions that are lost.
  size_t count_lost_after_damage(size_t word_index, uint64_t mask) {
    table_->clear(make_clock(90));
    merge_entries(0, kEntryCount);
    auto* words = reinterpret_cast<uint64_t*>(arrays_[0].data());
    while (SlotState{*words}.is_empty() || SlotState{*words}.has(SlotState::kIpv6)) words += 2;
    const uint64_t original_state = words[0];
    words[word_index] ^= mask;
    EXPECT_FALSE(table_->verify_partition(0));
    const bool has_original_value = word_index == 0 && words[0] == original_state;
    table_->reset_for_reload(table_->get_clock(), /*restarts_timeouts=*/false);
    table_->discard_suspect_entries();
    EXPECT_TRUE(table_->verify_partition(0));
    EXPECT_TRUE(has_original_value || SlotState{words[0]}.is_empty());
    size_t lost_count = 0;
    for (uint32_t index = 0; index < kEntryCount; ++index) lost_count += table_->find(make_test_key(index)) ? 0 : 1;
    return lost_count;
  }

  void expect_equal_tables() {
    EXPECT_EQ(table_->get_digest(), reference_.get_digest());
    EXPECT_EQ(table_->get_counts().weak, reference_.get_counts().weak);
    for (SessionTable* table : {table_.get(), &reference_}) {
      for (size_t count = table->get_partition_count(); count > 0; --count) ASSERT_TRUE(table->scan_next_partition());
    }
    for (uint32_t index = 0; index < 2 * kEntryCount; ++index) {
      const SessionKey key = make_test_key(index);
      const StoredSession actual = table_->find(key).value_or(StoredSession{});
      ASSERT_EQ(actual.entry, reference_.find(key).value_or(StoredSession{}).entry) << index;
      ASSERT_FALSE(actual.is_dirty) << index;
      StoredSession batched;
      table_->find_batch({&key, 1}, {&batched, 1});
      ASSERT_EQ(batched.entry.value, actual.entry.value) << index;
      ASSERT_TRUE(std::ranges::equal(table_->get_server_counts(key.server), reference_.get_server_counts(key.server),
                                     {}, &PortCounts::total, &PortCounts::total));
    }
  }

  std::deque<HugeArray<uint8_t>> arrays_;
  std::unique_ptr<SessionTable> table_;
  SessionTable reference_{make_options()};
};

TEST_F(TableAdoptionTest, AnAdoptedTableContinuesLikeOneThatNeverStopped) {
  ASSERT_TRUE(adopt_table());
  merge_entries(kEntryCount, 2 * kEntryCount);
  expect_equal_tables();
  for (const uint32_t horizon : {111, 130, 160}) {
    set_clocks(horizon);
    expect_equal_tables();
  }
  EXPECT_EQ(table_->get_counts().total, 0);
}

TEST_F(TableAdoptionTest, OnlyUnexpiredExtraSessionsStayDirty) {
  for (uint32_t index = 0; index < kEntryCount + 100; index += 7) table_->mark_dirty(make_entry(index));
  ASSERT_TRUE(adopt_table());
  size_t extra_count = 0;
  for (uint32_t index = kEntryCount; index < kEntryCount + 100; ++index) {
    const bool is_extra = index % 7 == 0 && !reference_.get_clock().is_expired(make_entry(index).value);
    ASSERT_EQ(table_->find(make_test_key(index)).has_value(), is_extra) << index;
    extra_count += is_extra ? 1 : 0;
  }
  EXPECT_TRUE(table_->has_local_entries());
  std::vector<SlotIndex> slot_indexes;
  ASSERT_TRUE(table_->take_dirty(kEntryCount, slot_indexes));
  EXPECT_EQ(slot_indexes.size(), extra_count);
  table_->drop_unreplicated(slot_indexes);
  EXPECT_FALSE(table_->has_local_entries());
  expect_equal_tables();
}

TEST_F(TableAdoptionTest, ATableWithItsDerivedStateContinuesLikeOneThatNeverStopped) {
  for (uint32_t index = 0; index < kEntryCount; index += 7) table_->mark_dirty(make_entry(index));
  ASSERT_TRUE(adopt_table(table_->encode_derived_state(run_in_reverse)));
  merge_entries(kEntryCount, 2 * kEntryCount);
  for (const uint32_t horizon : {111, 130, 160}) {
    set_clocks(horizon);
    expect_equal_tables();
  }
}

TEST_F(TableAdoptionTest, DerivedStateKeepsExtraSessionsAndThoseFromLowPorts) {
  SessionEntry entry = make_entry(kEntryCount + 49);
  entry.key.remote_port = 53;
  for (SessionTable* table : {table_.get(), &reference_}) table->merge({&entry, 1}, true);
  table_->mark_dirty(make_entry(kEntryCount + 48));
  ASSERT_TRUE(adopt_table(table_->encode_derived_state(run_in_reverse)));
  SessionHit hit;
  table_->observe({&entry.key, 1}, {}, {&hit, 1});
  EXPECT_TRUE(hit);
  EXPECT_TRUE(table_->has_local_entries());
  EXPECT_TRUE(table_->find(make_test_key(kEntryCount + 48)).value().is_dirty);
}

class KeyFilterAdoptionTest : public TableAdoptionTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(HasDerivedState, KeyFilterAdoptionTest, testing::Bool());

TEST_P(KeyFilterAdoptionTest, KeyFilterHidesNoSession) {
  ASSERT_TRUE(adopt_table(GetParam() ? table_->encode_derived_state(run_in_reverse) : Bytes{}));
  std::vector<SessionKey> keys(2 * kEntryCount);
  std::ranges::generate(keys, [index = 0U]() mutable { return make_test_key(index++); });
  std::vector<SessionHit> hits(keys.size());
  std::vector<SessionHit> expected_hits(keys.size());
  for (uint32_t step = 0; step < 2 * table_->get_partition_count(); ++step) {
    merge_entries(kEntryCount + step, kEntryCount + step + 1);
    if (step == table_->get_partition_count() * 3 / 2) set_clocks(120);
    for (SessionTable* table : {table_.get(), &reference_}) ASSERT_TRUE(table->scan_next_partition());
    table_->observe(keys, {.expects_misses = true}, hits);
    reference_.observe(keys, {}, expected_hits);
    ASSERT_TRUE(std::ranges::equal(hits, expected_hits, {}, &SessionHit::proof, &SessionHit::proof)) << step;
  }
}

TEST_F(TableAdoptionTest, DerivedStateLeavesEarlierDamageToTheBackgroundScan) {
  for (size_t offset = 15; offset < 2048; offset += 16) arrays_[0][offset] ^= 1;  // In each slot's address word.
  ASSERT_TRUE(adopt_table(table_->encode_derived_state(run_in_reverse)));
  EXPECT_FALSE(table_->verify_partition(0));
}

TEST_F(TableAdoptionTest, DerivedStateHidesNoLaterDamage) {
  Bytes derived_state = table_->encode_derived_state(run_in_reverse);
  for (size_t offset = 15; offset < 2048; offset += 16) arrays_[0][offset] ^= 1;
  EXPECT_FALSE(adopt_table(std::move(derived_state)));
}

TEST_F(TableAdoptionTest, OutdatedOrDamagedDerivedStateIsIgnored) {
  const Bytes outdated_state = table_->encode_derived_state(run_in_reverse);
  merge_entries(kEntryCount, kEntryCount + 100);
  ASSERT_TRUE(adopt_table(outdated_state));
  Bytes damaged_state = table_->encode_derived_state(run_in_reverse);
  damaged_state[30] ^= 1;
  ASSERT_TRUE(adopt_table(damaged_state));
  expect_equal_tables();
}

TEST_F(TableAdoptionTest, OneEntryOfAnInterruptedBatchPreventsAdoption) {
  const SessionEntry entry = make_entry(kEntryCount + 49);
  table_->merge({&entry, 1}, true);
  EXPECT_FALSE(adopt_table());
  EXPECT_EQ(table_->get_counts().total, 0);
}

TEST_F(TableAdoptionTest, ReclaimPassRemovesTheSameEntriesAsTheScan) {
  set_clocks(130);
  for (size_t index = 0; index < table_->get_partition_count(); ++index) {
    table_->reclaim_partition(index);
    ASSERT_TRUE(reference_.scan_next_partition());
  }
  for (uint32_t index = 0; index < kEntryCount; ++index) {
    const Address server = make_test_key(index).server;
    ASSERT_TRUE(std::ranges::equal(table_->get_server_counts(server), reference_.get_server_counts(server)));
  }
  expect_equal_tables();
}

TEST_F(TableAdoptionTest, ReclaimPassDoesNotHideACorruptedKey) {
  set_clocks(200);
  for (size_t offset = 15; offset < 2048; offset += 16) arrays_[0][offset] ^= 1;  // In each slot's address word.
  table_->reclaim_partition(0);
  Bytes entries;
  EXPECT_FALSE(table_->encode_verified_partition(0, entries));
  EXPECT_TRUE(table_->encode_verified_partition(1, entries));
}

TEST_F(TableAdoptionTest, SingleBitErrorCostsNoOtherSession) {
  for (unsigned bit = 0; bit < 64; ++bit) {
    const uint64_t mask = uint64_t{1} << bit;
    EXPECT_EQ(count_lost_after_damage(1, mask), 1) << "address bit " << bit;
    if (bit <= 32 || bit >= 42) {
      EXPECT_EQ(count_lost_after_damage(0, mask), bit <= 32 ? 1 : 0) << "state bit " << bit;
    }
  }
}

TEST_F(TableAdoptionTest, UnexplainedDamageDiscardsThePartition) {
  for (const size_t word_index : {0, 1}) EXPECT_GT(count_lost_after_damage(word_index, uint64_t{0x15} << 44), 1);
}

TEST_F(TableAdoptionTest, LostOverflowCountsPreventAdoption) {
  std::ranges::fill(arrays_[2], 0);  // The last array, which a truncated file loses first.
  EXPECT_FALSE(adopt_table());
}

TEST_F(TableAdoptionTest, LostOverflowFlagsPreventAdoption) {
  for (size_t offset = 5; offset < arrays_[0].size(); offset += 64) arrays_[0][offset] &= ~2U;  // Bit 41 of a bucket.
  EXPECT_FALSE(adopt_table());
}

TEST_F(TableAdoptionTest, DamagedMemoryPreventsAdoption) {
  for (size_t array_index : {0, 1}) {  // The slots and the IPv6 addresses.
    const auto invert_bytes = [&] {
      for (uint8_t& byte : std::span(arrays_[array_index].data(), 2048)) byte = ~byte;
    };
    invert_bytes();
    EXPECT_FALSE(adopt_table()) << array_index;
    invert_bytes();
  }
  EXPECT_TRUE(adopt_table());
}

}  // namespace
}  // namespace seawall
