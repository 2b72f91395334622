#include <xxhash.h>

#include <filesystem>

#include "base/file.h"
#include "tests/unit/storage/storage_fixture.h"

namespace seawall::storage {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Opens the files that commit 1fad856 wrote. They must never be regenerated.
class DiskFormatTest : public StorageTest {
 protected:
  DiskFormatTest() {
    for (const auto& entry : std::filesystem::directory_iterator("tests/fixtures/disk-v1")) {
      disk.append_to_file(entry.path().filename(), 0, to_byte_view(read_file(entry.path())));
    }
  }

  const replication::Roster roster{{{0, replication::NodeKind::kVoter, "tracker-1", "descriptor"},
                                    {7, replication::NodeKind::kFilter, "filter-1", ""}}};
};

TEST_F(DiskFormatTest, ReadsVersion1) {
  EXPECT_EQ(load_rule_version(), 8);
  ASSERT_EQ(rules.list_history().size(), 1);
  EXPECT_EQ(rules.list_history()[0].id, make_rule_set(7).id);
  EXPECT_EQ(load_roster(directory), roster);
  EXPECT_THAT(problems, testing::IsEmpty());
}

TEST_F(DiskFormatTest, WritesVersion1) {
  const auto fixture = std::exchange(disk.files, {});
  rules.store_rules(make_rule_set(8));
  rules.add_to_history(make_rule_set(7));
  store_roster(directory, roster);
  for (const auto& [name, file] : disk.files) EXPECT_EQ(file.content, fixture.at(name).content) << name;
}

TEST_F(DiskFormatTest, RefusesAnotherCluster) {
  const DataDirectory other(disk, kClusterId + 1, nullptr);
  EXPECT_THAT([&] { load_roster(other); }, ThrowsMessage<ForeignFileError>(HasSubstr("cluster 1122334455667788")));
  EXPECT_THROW(std::ignore = RuleStore(other).load_rules(), ForeignFileError);
}

TEST_F(DiskFormatTest, RefusesAnotherFormatVersion) {
  Bytes& content = disk.files.at("roster").content;
  content[8] = 2;
  const uint64_t checksum = XXH3_64bits(content.data(), 24);
  std::memcpy(&content[24], &checksum, sizeof(checksum));
  EXPECT_THAT([&] { load_roster(directory); }, ThrowsMessage<ForeignFileError>(HasSubstr("format version 2")));
}

TEST_F(DiskFormatTest, IgnoresAFileOfAnotherKind) {
  disk.files["roster"] = disk.files.at("rules");
  EXPECT_FALSE(load_roster(directory));
  EXPECT_THAT(problems, testing::ElementsAre(HasSubstr("file kind")));
}

}  // namespace
}  // namespace seawall::storage
