#include "replication/model/messages.h"
#include "tests/unit/storage/storage_fixture.h"

namespace seawall::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using ImageStoreTest = StorageTest;

TEST_F(ImageStoreTest, OldImageServesUntilTheNewOneIsCommitted) {
  images.append_record(1, to_byte_view("old"));
  images.sync_images();
  EXPECT_THAT(read_image_records(), IsEmpty());
  images.commit_image(1);
  images.append_record(2, to_byte_view("new"));
  images.append_record(1, to_byte_view("log"));
  images.sync_images();
  EXPECT_THAT(read_image_records(), ElementsAre("old", "log"));

  images.commit_image(2);
  images.append_record(1, to_byte_view("late"));
  images.close_image(1);
  images.append_record(2, to_byte_view("tail"));
  images.close_image(2);
  disk.lose_power(random);
  EXPECT_THAT(read_image_records(), ElementsAre("new", "tail"));
  EXPECT_THAT(disk.list_files(), ElementsAre("image"));
}

TEST_F(ImageStoreTest, PowerLossLeavesAPrefixThatIncludesTheSyncedRecords) {
  std::vector<std::string> written;
  for (int index = 0; index < 20; ++index) {
    written.push_back(std::string(index * 500, 'x') + std::to_string(index));
    images.append_record(1, to_byte_view(written.back()));
    if (index == 4) images.commit_image(1);
  }
  images.flush_images();
  const auto original = disk.files;
  for (int attempt = 0; attempt < 200; ++attempt) {
    disk.files = original;
    disk.lose_power(random);
    const std::vector<std::string> records = read_image_records();
    ASSERT_GE(records.size(), 5);
    EXPECT_EQ(std::ranges::mismatch(records, written).in1, records.end());
  }
}

TEST_F(ImageStoreTest, FullDiskFailsTheNewImageOnceAndKeepsTheOld) {
  images.append_record(1, to_byte_view("old"));
  images.commit_image(1);
  for (replication::ImageId image = 2; image < 5; ++image) {
    disk.remaining_write_count = image - 2;
    images.append_record(image, to_byte_view("new"));
    images.commit_image(image);
    disk.remaining_write_count = simulation::MemoryFileSystem::kUnlimitedWrites;
    images.append_record(image, to_byte_view("after the gap"));
    images.commit_image(image);
  }
  EXPECT_THAT(failed_images, ElementsAre(2, 3, 4));
  EXPECT_THAT(read_image_records(), ElementsAre("old"));
  EXPECT_THAT(disk.list_files(), ElementsAre("image"));
}

TEST_F(ImageStoreTest, RewriteThatFillsTheDiskYieldsToTheCommittedImage) {
  images.append_record(1, to_byte_view("old"));
  images.commit_image(1);
  images.append_record(2, to_byte_view("new"));
  images.flush_images();
  disk.capacity = 2 * disk.files.at("image").content.size();
  images.append_record(1, to_byte_view("log"));
  images.sync_images();
  EXPECT_THAT(failed_images, ElementsAre(2));
  EXPECT_THAT(read_image_records(), ElementsAre("old", "log"));
}

TEST_F(ImageStoreTest, RemovedRecordInvalidatesThoseAfterIt) {
  for (const char* record : {"a", "b", "c"}) images.append_record(1, to_byte_view(record));
  images.commit_image(1);
  Bytes& content = disk.files.at("image").content;
  constexpr int kFramedRecordSize = 13;
  content.erase(content.end() - 2 * kFramedRecordSize, content.end() - kFramedRecordSize);
  EXPECT_THAT(read_image_records(), ElementsAre("a"));
}

TEST_F(ImageStoreTest, PartialImageIsRemovedAtTheNextStart) {
  images.append_record(1, to_byte_view("partial"));
  images.sync_images();
  DataDirectory(disk, kClusterId, nullptr).remove_partial_files();
  EXPECT_THAT(disk.list_files(), IsEmpty());
}

}  // namespace
}  // namespace seawall::storage
