#include <gtest/gtest.h>

#include "base/file.h"
#include "replication/model/messages.h"
#include "tests/simulation/scenario_generator.h"
#include "tests/simulation/world.h"

namespace seawall::simulation {
namespace {

// An image's records are peer messages, so this file of commit 1fad856 also pins their encoding. Never regenerate it.
TEST(ImageFormat, VoterRestoresVersion1) {
  const Scenario scenario = make_site(1, 2, 1);
  World world(scenario, nullptr);
  Node& voter = world.nodes[0];
  voter.disk.get_files().append_to_file("image", 0, to_byte_view(read_file("tests/fixtures/image-v1/image")));
  voter.start_process();
  world.run_step();

  const replication::Status status = voter.get_status();
  EXPECT_EQ(status.version.index, 14);
  EXPECT_EQ(status.active_rule_version, 1);
  EXPECT_EQ(voter.get_sample().live, SessionMask(0b111111));
  EXPECT_FALSE(voter.get_sample().has_foreign_entry);
}

TEST(ImageFormat, VoterIgnoresAnImageThatActivatesUnstoredRules) {
  const Scenario scenario = make_site(1, 2, 1);
  World world(scenario, nullptr);
  Node& voter = world.nodes[0];
  MemoryFileSystem original;
  original.append_to_file("image", 0, to_byte_view(read_file("tests/fixtures/image-v1/image")));
  storage::RecordReader records(original, "image", storage::FileKind::kImage, NodeDisk::kClusterId);
  Bytes altered;
  storage::RecordEncoder encoder(storage::FileKind::kImage, NodeDisk::kClusterId, altered);
  while (const auto record = records.read_record()) {
    replication::Message message = replication::decode_message(*record);
    if (auto* start = std::get_if<replication::SnapshotStart>(&message)) start->state.active_rules.version = 9;
    encoder.encode_record(*replication::encode_message(message), altered);
  }
  voter.disk.get_files().append_to_file("image", 0, altered);
  voter.start_process();
  world.run_step();

  EXPECT_FALSE(voter.get_status().version.is_set());
}

}  // namespace
}  // namespace seawall::simulation
