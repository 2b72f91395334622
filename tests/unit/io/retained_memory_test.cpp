#include "io/disk/retained_memory.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "session/table.h"

namespace seawall {
namespace {

constexpr size_t kSize = size_t{8} << 20;

class RetainedMemoryTest : public testing::Test {
 protected:
  /// Opens the file as a new process would, and returns the last byte of its array.
  uint8_t& reopen_memory(uint64_t layout_id = 1) {
    memory_.reset();
    return static_cast<uint8_t*>(memory_.emplace(file_.get_path(), layout_id, kSize).allocate(kSize))[kSize - 1];
  }

  MemoryFile file_;
  std::optional<RetainedMemory> memory_;
};

TEST_F(RetainedMemoryTest, KeepsItsContentWithACheckpoint) {
  reopen_memory() = 7;
  memory_->store_checkpoint(Bytes{1, 2, 3});
  EXPECT_EQ(reopen_memory(), 7);
  EXPECT_EQ(memory_->load_checkpoint(), (Bytes{1, 2, 3}));
}

TEST_F(RetainedMemoryTest, KeepsATrailerForOneProcess) {
  reopen_memory();
  memory_->store_trailer(Bytes{4, 5});
  reopen_memory();
  EXPECT_EQ(memory_->take_trailer(), (Bytes{4, 5}));
  reopen_memory();
  EXPECT_TRUE(memory_->take_trailer().empty());
}

TEST_F(RetainedMemoryTest, IsZeroWithoutACheckpoint) {
  reopen_memory() = 7;
  EXPECT_EQ(reopen_memory(), 0);
  EXPECT_FALSE(memory_->load_checkpoint());
}

TEST_F(RetainedMemoryTest, IsZeroForAnotherLayout) {
  reopen_memory() = 7;
  memory_->store_checkpoint(Bytes{1});
  EXPECT_EQ(reopen_memory(2), 0);
  EXPECT_FALSE(memory_->load_checkpoint());
}

TEST_F(RetainedMemoryTest, ErasesCommittedAndUncommittedPages) {
  uint8_t& last_byte = reopen_memory() = 7;
  uint8_t& first_byte = *(&last_byte + 1 - kSize) = 7;
  memory_->commit(&first_byte, kHugePageSize);
  memory_->erase();
  EXPECT_EQ(first_byte, 0);
  EXPECT_EQ(last_byte, 0);
}

/// An access beyond the end of the file raises SIGBUS, as one to a hole of a full tmpfs does.
TEST_F(RetainedMemoryTest, ATableKeepsGrowingWhenTheFileCannot) {
  constexpr uint32_t kEntryCount = 200'000;
  RetainedMemory& memory = memory_.emplace(file_.get_path(), 1, kEntryCount * 100);
  SessionTable table({.max_sessions = kEntryCount,
                      .allocator = [&](size_t size) { return memory.allocate(size); },
                      .committer = [&](void* start, size_t size) { memory.commit(start, size); }});
  // The header, the slots, and the first of four huge pages of IPv6 records.
  std::filesystem::resize_file(file_.get_path(), 5 * kHugePageSize);
  table.prefault_memory();
  std::vector<SessionEntry> entries;
  entries.reserve(kEntryCount);
  for (uint64_t index = 0; index < kEntryCount; ++index) {
    entries.push_back({{Address{1, index}, Address{2, 1}, 1, 1}, {{100}, ProofLevel::kStrong}});
  }
  table.merge(entries, false);
  EXPECT_TRUE(std::ranges::all_of(entries, [&](const auto& entry) { return table.find(entry.key).has_value(); }));
  memory.store_checkpoint(Bytes{1});
  EXPECT_FALSE(memory.load_checkpoint());
}

TEST_F(RetainedMemoryTest, RefusesASecondUser) {
  uint8_t& byte = reopen_memory() = 7;
  EXPECT_THROW(RetainedMemory(file_.get_path(), 2, kSize), Error);
  EXPECT_EQ(byte, 7);
}

}  // namespace
}  // namespace seawall
