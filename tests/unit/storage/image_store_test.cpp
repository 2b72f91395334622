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

replication::SharedBytes encode_snapshot_start(uint64_t view_id) {
  return replication::encode_message(
      replication::SnapshotStart{.state = replication::make_initial_state({}, Tick{}, 1000, view_id)});
}

TEST_F(ImageStoreTest, UnrelatedImageSurvivesAFailureAtEachStepOfItsReplacement) {
  images.append_record(1, *encode_snapshot_start(0xa));
  images.commit_image(1);
  images.close_image(1);
  const auto original_files = disk.files;
  replication::ImageId image = 1;
  for (size_t write_count = 0; write_count <= 4; ++write_count) {
    disk.files = original_files;
    problems.clear();
    for (const size_t remaining_count : {write_count, simulation::MemoryFileSystem::kUnlimitedWrites}) {
      disk.remaining_write_count = remaining_count;
      images.append_record(++image, *encode_snapshot_start(0xb));
      images.commit_image(image);
      images.close_image(image);
      disk.lose_power(random);
    }
    const std::string kept_name = "image-unrelated-000000000000000a-1";
    ASSERT_THAT(disk.list_files(), ElementsAre("image", kept_name)) << write_count;
    EXPECT_EQ(disk.files.at(kept_name).content, original_files.at("image").content);
    EXPECT_THAT(problems, ElementsAre(testing::HasSubstr(kept_name)));
  }
}

TEST_F(ImageStoreTest, RewriteAfter64ViewsKeepsNoCopyOfTheImage) {
  replication::SnapshotStart start{.state = replication::make_initial_state({}, Tick{}, 1000, 0xa)};
  replication::ViewChain& chain = start.state.chain;
  images.append_record(1, *replication::encode_message(start));
  images.commit_image(1);
  for (uint32_t view_count = 1; view_count <= replication::ViewChain::kLinkCountMax; ++view_count) {
    replication::Batch batch;
    batch.previous = chain.tip;
    batch.version = {.view = {.epoch = 1, .count = view_count, .id = view_count}, .index = chain.tip.index + 1};
    images.append_record(1, *replication::encode_message(batch));
    chain.extend(batch.version);
  }
  images.sync_images();
  images.append_record(2, *replication::encode_message(start));
  images.commit_image(2);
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
