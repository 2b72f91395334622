#include <gtest/gtest-spi.h>

#include "rules/formats/codec.h"
#include "rules/formats/parser.h"
#include "tests/unit/storage/storage_fixture.h"

namespace seawall::storage {
namespace {

using RuleStoreTest = StorageTest;

TEST_F(RuleStoreTest, EmptyDirectoryHasNoRulesAndNoProblem) {
  EXPECT_EQ(load_rule_version(), 0);
  EXPECT_THAT(rules.list_history(), testing::IsEmpty());
  EXPECT_THAT(problems, testing::IsEmpty());
}

TEST_F(RuleStoreTest, FailureAtAnyWriteKeepsTheOldSet) {
  rules.store_rules(make_rule_set(1));
  for (size_t write_count = 0; write_count < 3; ++write_count) {
    disk.remaining_write_count = write_count;
    EXPECT_THROW(rules.store_rules(make_rule_set(2)), Error);
    disk.lose_power(random);
    EXPECT_EQ(load_rule_version(), 1);
    EXPECT_THAT(disk.list_files(), testing::ElementsAre("rules"));
  }
  disk.remaining_write_count = 3;
  rules.store_rules(make_rule_set(2));
  disk.lose_power(random);
  EXPECT_EQ(load_rule_version(), 2);
}

TEST_F(RuleStoreTest, EveryBitFlipAndTruncationIsDetected) {
  rules.store_rules(make_rule_set(1));
  Bytes& content = disk.files.at("rules").content;
  const Bytes original = content;
  for (size_t bit = 0; bit < original.size() * 8; ++bit) {
    content = original;
    content[bit / 8] ^= 1 << bit % 8;
    EXPECT_EQ(load_rule_version(), 0) << "bit " << bit;
  }
  for (size_t size = 0; size < original.size(); ++size) {
    content = original;
    content.resize(size);
    EXPECT_EQ(load_rule_version(), 0) << "size " << size;
  }
  EXPECT_EQ(problems.size(), original.size() * 9);
}

TEST_F(RuleStoreTest, DamagedFileFallsBackToTheHistory) {
  for (const uint64_t version : {9, 10}) {
    rules.store_rules(make_rule_set(version));
    rules.add_to_history(make_rule_set(version));
  }
  disk.files.at("rules").content.pop_back();
  EXPECT_EQ(load_rule_version(), 10);
}

TEST_F(RuleStoreTest, HistoryHasSetsOfFormat4UnderNamesThatEarlierReleasesIgnore) {
  rules::Spec spec = rules::parse_rules("version = 1\n[[protected]]\nprefix = '192.0.2.0/24'\n", "test");
  spec.tokens = {{.name = "panel", .hash = Bytes(32), .scopes = kTenantScopes}};
  for (uint64_t version = 1; version <= 40; ++version) {
    replication::RuleSet rule_set = make_rule_set(version);
    if (version < 40) rule_set.content = std::make_shared<const Bytes>(rules::encode(spec));
    rules.add_to_history(rule_set);
  }
  EXPECT_THAT(disk.list_files(), testing::Contains(testing::MatchesRegex("rules-history-[0-9]{20}")).Times(1));
  EXPECT_EQ(rules.list_history().size(), RuleStore::kHistorySizeMax);
  EXPECT_EQ(rules::decode(*rules.find_in_history(39).value().content), spec);
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_F(RuleStoreTest, HistoryHasSetsOfFormat3UnderNamesThatCommit6a3d1ebIgnores) {
  const rules::Spec spec = rules::parse_rules(
      "version = 1\n[[protected]]\nprefix = '192.0.2.0/24'\n[[rule]]\nname = 'a'\naction = 'exempt'\nsource = "
      "'198.51.100.1'\n",
      "test");
  ASSERT_EQ(rules::choose_format(spec), 3);
  rules.add_to_history({.id = {1}, .content = std::make_shared<const Bytes>(rules::encode(spec))});
  const bool is_listed = disk.files.contains("rules-history-00000000000000000001");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_listed), "is_listed");
}

TEST_F(RuleStoreTest, HistoryKeepsTheNewestSets) {
  for (uint64_t version = 1; version <= 100; ++version) rules.add_to_history(make_rule_set(version));
  const std::vector<replication::RuleSet> history = rules.list_history();
  ASSERT_EQ(history.size(), RuleStore::kHistorySizeMax);
  EXPECT_EQ(history.front().id.version, 100);
  EXPECT_EQ(history.front().author, "operator");
  EXPECT_EQ(history.back().id.version, 69);
  EXPECT_FALSE(rules.find_in_history(68));
  EXPECT_EQ(*rules.find_in_history(69).value_or(make_rule_set(1)).content, *make_rule_set(69).content);
}

TEST_F(RuleStoreTest, FileThatIsRemovedDuringItsReadIsNoProblem) {
  rules.store_rules(make_rule_set(1));
  directory.read_file("rules", FileKind::kRules, [&](RecordReader& /*records*/) {
    disk.remove_file("rules");
    throw Error("cannot open the file");  // As the next read of a real disk does.
  });
  EXPECT_THAT(problems, testing::IsEmpty());
}

}  // namespace
}  // namespace seawall::storage
