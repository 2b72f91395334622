#include <gtest/gtest-spi.h>

#include "replication/model/messages.h"
#include "tests/unit/storage/storage_fixture.h"

namespace seawall::storage {
namespace {

using KnownImageIssues = StorageTest;

// Expected to fail: a known issue of the README.
TEST_F(KnownImageIssues, RewriteAfter64ViewsKeepsNoCopyOfTheImage) {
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
  const size_t file_count = disk.list_files().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(file_count, 1U), "file_count");
}

}  // namespace
}  // namespace seawall::storage
