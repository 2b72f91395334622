#include "base/file.h"
#include "node/replica/rule_batch_editor.h"
#include "node/replica/rule_history_policy.h"
#include "rules/formats/codec.h"
#include "tests/unit/storage/storage_fixture.h"

namespace seawall::storage {
namespace {

using namespace std::chrono_literals;
using seawall::rules::ChangeLog;
using seawall::rules::RuleEditor;
using seawall::rules::Spec;

using RuleHistoryTest = StorageTest;

// The file has a set of format 2 with a change log of format 1. It must never be regenerated.
TEST_F(RuleHistoryTest, ReadsFormat2WithItsChangeLog) {
  const std::string name = "rules-edit-00000000000000000005";
  disk.append_to_file(name, 0, to_byte_view(read_file("tests/fixtures/rules-v2/" + name)));
  const RuleEditor editor = open_rule_editor(rules.find_in_history(5).value());
  const Spec& spec = editor.get_spec();
  EXPECT_EQ(spec.site.flows_per_second, 7);
  EXPECT_EQ(spec.profiles.at("generic").prerequisite, seawall::rules::Prerequisite::kRetry);
  ASSERT_EQ(find_servers(spec, parse_address("198.51.100.1")).size(), 2);
  EXPECT_FALSE(spec.servers[0].origin.is_edit);
  EXPECT_TRUE(spec.servers[1].origin.is_edit);
  EXPECT_EQ(spec.modes.at(0).address, parse_address("198.51.100.3"));

  const ChangeLog& log = editor.get_log();
  EXPECT_EQ(log.policy_version, 1);
  ASSERT_EQ(log.records.size(), 4);
  EXPECT_EQ(log.records[1].summary, "removed server 198.51.100.2");
  EXPECT_EQ(spec.rules.at(0).expiry_time, log.records[2].time + 3601);
  const seawall::rules::Server removed{parse_address("198.51.100.2"), "", spec.servers[0].policy};
  EXPECT_THAT(log.list_replaced_items(), testing::ElementsAre(hash_item(removed)));
}

TEST_F(RuleHistoryTest, FrequentEditsDisplaceNeitherAPolicyNorTheSetBeforeABulkChange) {
  RuleHistoryPolicy policy;
  size_t write_count = 0;
  for (uint64_t version = 1; version <= 60'000; ++version) {
    const MajorVersions major{version < 500 ? 1U : 500U, version < 900 ? 0U : 900U};
    const replication::RuleSet activated{.id = {version}, .content = std::make_shared<const Bytes>()};
    for (const auto& [entry, kind] :
         policy.select_entries(activated, major, Instant(1h + static_cast<int>(version) * 40ms))) {
      rules.add_to_history(entry, kind);
      ++write_count;
    }
  }
  EXPECT_LT(write_count, 100);
  EXPECT_EQ(rules.list_history().size(), RuleStore::kHistorySizeMax + 3);
  for (const uint64_t version : {1, 500, 899}) EXPECT_TRUE(rules.find_in_history(version)) << version;
}

TEST_F(RuleHistoryTest, SetWithOtherListsIsStoredAlthoughEditsHaveSpentTheBudget) {
  RuleHistoryPolicy policy;
  for (uint64_t version = 1; version <= 40; ++version) {
    const MajorVersions major{.policy_version = 1, .list_hash = version < 30 ? 1U : 2U};
    EXPECT_EQ(policy.select_entries({.id = {version}}, major, Instant(1h)).size(),
              version <= 17 || version == 30 ? 1 : 0)
        << version;
  }
}

}  // namespace
}  // namespace seawall::storage
