#include "io/disk/disk_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <future>

#include "io/disk/disk_image_writer.h"
#include "tests/simulation/memory_file_system.h"

namespace seawall {
namespace {

replication::SharedBytes make_bytes(size_t size, uint8_t value) { return std::make_shared<const Bytes>(size, value); }

class DiskStoreTest : public testing::Test {
 protected:
  // ThreadSanitizer cannot see that the uninstrumented spdlog library guards the creation of its registry.
  DiskStoreTest() { spdlog::default_logger(); }
  ~DiskStoreTest() override { std::filesystem::remove_all(root); }

  const std::filesystem::path root = testing::TempDir() + fmt::format("seawall-disk-{}", getpid());
  const std::filesystem::path directory = root / "data" / "tracker-1";
};

TEST_F(DiskStoreTest, EverythingQueuedSurvivesARestart) {
  const replication::RuleSet rule_set{.id = {.version = 3}, .content = make_bytes(3'000'000, 1)};
  const replication::Roster roster{{{.id = 1, .name = "filter-1"}}};
  bool is_durable = false;
  {
    DiskStore store(directory, 1, nullptr);
    store.store_rules(rule_set, [&](bool value) { is_durable = value; });
    store.add_to_history(rule_set);
    store.store_roster(roster);
    for (uint8_t index = 0; index < 100; ++index) {
      store.append_to_image(1, make_bytes(100'000, index));
      if (index == 50) store.commit_image(1);
    }
  }
  EXPECT_TRUE(is_durable);

  const DiskStore store(directory, 1, nullptr);
  EXPECT_EQ(*store.load_rules().value_or(replication::RuleSet{.content = make_bytes(0, 0)}).content, *rule_set.content);
  EXPECT_EQ(store.get_rule_store().list_history().size(), 1);
  EXPECT_EQ(store.load_roster(), roster);
  uint8_t record_count = 0;
  store.read_image([&](ByteView record) { return std::ranges::equal(record, Bytes(100'000, record_count++)); });
  EXPECT_EQ(record_count, 100);
  EXPECT_EQ(store.get_error_count(), 0);
}

TEST_F(DiskStoreTest, RefusesADirectoryInUse) {
  const DiskStore store(directory, 1, nullptr);
  EXPECT_THROW(DiskStore(directory, 1, nullptr), Error);
}

TEST_F(DiskStoreTest, RemovesPartialFilesOnlyOfItsOwnCluster) {
  DiskStore(directory, 1, nullptr).store_rules({.content = make_bytes(1, 1)}, [](bool) {});
  const std::filesystem::path partial_path = directory / "image-1.partial";
  std::ofstream(partial_path) << "unfinished";

  EXPECT_THROW(DiskStore(directory, 2, nullptr), storage::ForeignFileError);
  EXPECT_TRUE(std::filesystem::exists(partial_path));
  const DiskStore store(directory, 1, nullptr);
  EXPECT_FALSE(std::filesystem::exists(partial_path));
}

TEST_F(DiskStoreTest, ReportsWriteErrors) {
  std::promise<replication::ImageId> failed_image;
  std::promise<bool> is_durable;
  DiskStore store(directory, 1, [&](replication::ImageId image) { failed_image.set_value(image); });
  std::filesystem::remove_all(directory);
  store.store_rules({.content = make_bytes(1, 1)}, [&](bool value) { is_durable.set_value(value); });
  store.append_to_image(5, make_bytes(1, 1));
  EXPECT_FALSE(is_durable.get_future().get());
  EXPECT_EQ(failed_image.get_future().get(), 5);
  EXPECT_EQ(store.get_error_count(), 2);
}

TEST_F(DiskStoreTest, FailedWriteOfTheLastInsertIsRepeated) {
  const replication::Version version{.view = {.epoch = 1}, .index = 7};
  {
    DiskStore store(directory, 1, nullptr);
    std::filesystem::create_directory(directory / "last-insert");
    store.store_last_insert(version);
    store.run_maintenance(Instant{});
    std::promise<void> is_attempted;
    store.post_write([&] { is_attempted.set_value(); });
    is_attempted.get_future().wait();
    ASSERT_EQ(store.get_error_count(), 1);
    std::filesystem::remove(directory / "last-insert");
  }
  EXPECT_EQ(DiskStore(directory, 1, nullptr).load_last_insert(), version);
}

TEST_F(DiskStoreTest, DeletedOrTruncatedImageFails) {
  std::vector<replication::ImageId> failed_images;
  DiskStore store(directory, 1, [&](replication::ImageId image) { failed_images.push_back(image); });
  const auto write_image = [&](replication::ImageId image) {
    store.append_to_image(image, make_bytes(1, 1));
    store.commit_image(image);
    store.sync_images().wait();
  };
  write_image(1);
  std::filesystem::remove(directory / "image");
  write_image(1);
  EXPECT_FALSE(std::filesystem::exists(directory / "image"));
  write_image(2);
  std::filesystem::resize_file(directory / "image", 0);
  store.sync_images().wait();
  EXPECT_THAT(failed_images, testing::ElementsAre(1, 2));
}

TEST_F(DiskStoreTest, StalledImageWriterIsReported) {
  std::promise<void> blocked;
  std::promise<void> release;
  // The failure handler blocks the writer's thread, as a stalled disk would.
  DiskStore store(directory, 1, [&](replication::ImageId) {
    blocked.set_value();
    release.get_future().wait();
  });
  std::filesystem::remove_all(directory);
  store.append_to_image(1, make_bytes(1, 1));
  blocked.get_future().wait();
  EXPECT_EQ(store.get_error_count(), 1);
  for (int second = 0; second < 10; ++second) store.run_maintenance(Instant{std::chrono::seconds(second)});
  EXPECT_EQ(store.get_error_count(), 2);
  release.set_value();
}

TEST_F(DiskStoreTest, FailedRosterWriteIsRepeated) {
  const replication::Roster roster{{{.id = 1, .name = "filter-1"}}};
  {
    std::promise<void> has_written;
    DiskStore store(directory, 1, nullptr);
    std::filesystem::create_directory(directory / "roster");
    store.store_roster(roster);
    store.store_rules({.content = make_bytes(1, 1)}, [&](bool) { has_written.set_value(); });
    has_written.get_future().wait();
    EXPECT_EQ(store.get_error_count(), 1);
    std::filesystem::remove(directory / "roster");
    store.run_maintenance(Instant{});
  }
  EXPECT_EQ(DiskStore(directory, 1, nullptr).load_roster(), roster);
}

TEST(DiskImageWriter, BlockedThreadNeitherBlocksTheCallerNorGrowsTheQueue) {
  constexpr size_t kQueuedBytesMax = 1'000'000;
  simulation::MemoryFileSystem disk;
  disk.remaining_write_count = 0;
  const storage::DataDirectory directory(disk, 1, nullptr);
  std::promise<void> blocked;
  std::promise<void> release;
  std::vector<replication::ImageId> overflowed_images;
  DiskImageWriter writer(directory, kQueuedBytesMax, [&](replication::ImageId image, const std::string& message) {
    if (message.find("too slow") != std::string::npos) overflowed_images.push_back(image);
    if (image != 1) return;
    blocked.set_value();
    release.get_future().wait();
  });
  // The failure handler of image 1 blocks the writer's thread, as a stalled disk would.
  writer.append_to_image(1, make_bytes(1, 1));
  blocked.get_future().wait();
  for (int index = 0; index < 1000; ++index) writer.append_to_image(2, make_bytes(100'000, 1));
  EXPECT_LE(writer.get_queued_bytes(), kQueuedBytesMax);
  EXPECT_THAT(overflowed_images, testing::ElementsAre(2));
  release.set_value();
}

}  // namespace
}  // namespace seawall
