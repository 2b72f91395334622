// Replicas that apply their edits with the production editor, and so keep real change logs.

#include <gmock/gmock.h>

#include "node/replica/rule_batch_editor.h"
#include "rules/formats/parser.h"
#include "rules/formats/syntax.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

using rules::ChangeResult;
using rules::ChangeStatus;

rules::ServerEdit make_server_edit(const std::string& service, const std::string& name = "") {
  const rules::Policy policy{.services = {rules::parse_service(service)}};
  return {.added_servers = {{parse_address("192.0.2.1"), name, policy}}, .replaces_existing = true};
}

rules::CreateToken make_token_creation(const std::string& name) {
  return {{.name = name, .hash = Bytes(32, static_cast<uint8_t>(name.front())), .scopes = kTenantScopes}};
}

class RuleBatchTest : public testing::Test {
 protected:
  void SetUp() override {
    const rules::Spec spec = rules::parse_rules("version = 1\n[[protected]]\nprefix = '192.0.2.0/24'\n", "test");
    cluster.options.initial_rules = encode_edited_rules(rules::RuleEditor(spec, {}));
    cluster.batch_editor = [](const RuleEditBatch& batch) { return RuleBatchEditor().apply_batch(batch, 0); };
    cluster.start_all();
  }
  RequestId start_edit(NodeId node, uint64_t request_id, const rules::Operation& edit) {
    const auto content =
        std::make_shared<const Bytes>(rules::encode_request({request_id, 1, "panel", {}, false, edit}));
    return cluster.start_request(
        node, [&](Replica& replica, RequestId id, Instant now) { replica.edit_rules(id, content, now); });
  }
  ChangeResult run_edit(uint64_t request_id, const rules::Operation& edit) {
    return rules::decode_result(to_byte_view(cluster.wait_for_result(start_edit(kFilter, request_id, edit)).message));
  }
  /// The primary applies request 1 while it is isolated, and its successor applies the equal request 2. Returns the
  /// former primary, which is still isolated.
  NodeId apply_equal_edits_in_two_views() {
    const NodeId primary = cluster.get_primary();
    for (const auto& [id, node] : cluster.nodes) {
      if (id != primary) cluster.cut_link(primary, id);
    }
    start_edit(primary, 1, make_server_edit("udp/1"));
    EXPECT_EQ(run_edit(2, make_server_edit("udp/1")).version, 2);
    EXPECT_EQ(cluster.get_node(primary).edit_batch_count, 1);
    return primary;
  }
  bool wait_for_version(uint64_t version) {
    const auto runs_version = [&](const auto& item) { return item.second->running_rules.id.version == version; };
    return cluster.run_until(
        [&] { return cluster.are_all_ready() && std::ranges::all_of(cluster.nodes, runs_version); });
  }

  static constexpr NodeId kFilter = 3;
  TestCluster cluster{3, 2};
};

// The second edit copies a shipped profile into a set that has the highest number of profiles.
TEST(RuleBatchEditor, RefusesOnlyTheEditWhoseResultNoNodeCouldLoad) {
  rules::Spec spec = rules::parse_rules("version = 1\n[[protected]]\nprefix = '192.0.2.0/24'\n", "test");
  while (spec.profiles.size() < rules::kNamedItemCountMax) {
    rules::Profile profile = spec.profiles.at(rules::kDefaultProfileName);
    profile.name = fmt::format("profile-{}", spec.profiles.size());
    spec.profiles.emplace(profile.name, profile);
  }
  RuleEditBatch batch{.base = encode_edited_rules(rules::RuleEditor(spec, {})),
                      .cluster_wire_version = kWireFormatVersion};
  for (const char* service : {"udp/1", "udp/2:source"}) {
    batch.edits.push_back(std::make_shared<const Bytes>(
        rules::encode_request({batch.edits.size() + 1, 1, "panel", {}, false, make_server_edit(service)})));
  }
  RuleBatchEditor editor;
  RuleEditOutcome outcome = editor.apply_batch(batch, 0);
  ASSERT_EQ(outcome.results.size(), 1);
  batch.base = outcome.rule_set.value_or(RuleSet{});
  ASSERT_EQ(batch.base.id.version, 2);
  batch.edits.erase(batch.edits.begin());
  outcome = editor.apply_batch(batch, 0);
  EXPECT_FALSE(outcome.rule_set);
  EXPECT_EQ(rules::decode_result(to_byte_view(outcome.results.at(0).message)).status, ChangeStatus::kInvalid);
}

TEST_F(RuleBatchTest, NodeThatThePrimaryHasNeverHeardDelaysOnlyAHigherFormat) {
  const auto restart_voters_without_last_filter = [&] {
    cluster.kill_node(4);
    for (const NodeId voter : {0, 1, 2}) {
      cluster.run_for(2s);
      cluster.start_node(voter);
      ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }, 20s));
    }
  };
  restart_voters_without_last_filter();
  const ChangeResult refusal = run_edit(1, make_token_creation("a"));
  EXPECT_EQ(refusal.status, ChangeStatus::kRefused);
  EXPECT_THAT(refusal.error, testing::StartsWith(cluster.options.roster.get_name(4) + " may return"));
  EXPECT_EQ(run_edit(2, make_server_edit("udp/1")).status, ChangeStatus::kApplied);

  cluster.start_node(4);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
  EXPECT_EQ(run_edit(3, make_token_creation("a")).status, ChangeStatus::kApplied);
  restart_voters_without_last_filter();
  EXPECT_EQ(run_edit(4, make_token_creation("b")).status, ChangeStatus::kApplied);
  EXPECT_EQ(run_edit(5, rules::RevokeToken{"a"}).status, ChangeStatus::kApplied);
}

TEST_F(RuleBatchTest, NodeThatStopsOnRequestDelaysAHigherFormatButACrashedOneDoesNot) {
  cluster.run_request(4, [](Replica& replica, RequestId id, Instant now) { replica.start_shutdown(id, now); });
  cluster.run_for(100ms);
  EXPECT_EQ(run_edit(1, make_token_creation("a")).status, ChangeStatus::kRefused);
  cluster.kill_node(4);
  cluster.run_for(1s);
  EXPECT_EQ(run_edit(2, make_token_creation("a")).status, ChangeStatus::kRefused);

  cluster.start_node(4);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.are_all_ready(); }));
  cluster.kill_node(4);
  cluster.run_for(1s);
  EXPECT_EQ(run_edit(3, make_token_creation("a")).status, ChangeStatus::kApplied);
}

TEST_F(RuleBatchTest, NodeThatCannotReadTheActiveRulesRestrictsNoChange) {
  ASSERT_EQ(run_edit(1, make_token_creation("a")).status, ChangeStatus::kApplied);
  cluster.start_node(4).has_wire_version_2 = true;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(kFilter).get_status().cluster_wire_version == 2; }));
  const rules::Spec file = rules::parse_rules("version = 9\n[[protected]]\nprefix = '192.0.0.0/16'\n", "test");
  const auto push =
      std::make_shared<const Bytes>(rules::encode_request({2, 2, "", {}, true, rules::Push{encode(file)}}));
  const RequestResult result = cluster.run_request(
      kFilter, [&](Replica& replica, RequestId id, Instant now) { replica.edit_rules(id, push, now); });
  EXPECT_EQ(rules::decode_result(to_byte_view(result.message)).error, "");
}

TEST_F(RuleBatchTest, FormerPrimaryDoesNotApplyAConfirmedRequestAgain) {
  const NodeId former_primary = apply_equal_edits_in_two_views();
  cluster.cut_links.clear();
  ASSERT_TRUE(wait_for_version(2));
  const TestNode& former = cluster.get_node(former_primary);
  EXPECT_EQ(*former.running_rules.change_log, *cluster.get_node(kFilter).running_rules.change_log);

  cluster.kill_node(cluster.get_primary());
  ASSERT_TRUE(cluster.run_until([&] { return former.get_status().primary == former_primary; }));
  ASSERT_EQ(run_edit(3, make_server_edit("udp/2")).version, 3);
  const ChangeResult repetition = run_edit(2, make_server_edit("udp/1"));
  EXPECT_TRUE(repetition.is_repeated);
  EXPECT_EQ(repetition.version, 2);
  EXPECT_EQ(cluster.get_node(kFilter).running_rules.id.version, 3);
}

TEST_F(RuleBatchTest, EqualInitialFileReplacesNoChangeLogOnADisk) {
  run_edit(1, make_server_edit("udp/1"));
  const RuleSet stored = cluster.get_node(kFilter).running_rules;
  cluster.options.initial_rules = RuleSet{{.version = 2}, kInitialRulesAuthor, 0, stored.content};
  cluster.nodes.clear();
  for (NodeId id = 0; id < 5; ++id) {
    if (id == kFilter) cluster.options.stored_rules = stored;
    cluster.start_node(id);
  }
  ASSERT_TRUE(wait_for_version(2));
  EXPECT_TRUE(run_edit(1, make_server_edit("udp/1")).is_repeated);
}

TEST_F(RuleBatchTest, CopyOfAnotherViewReplacesAnActiveSetThatEveryDiskHasLost) {
  run_edit(1, make_server_edit("udp/1"));
  cluster.run_for(2s);
  RuleSet copy = cluster.get_node(kFilter).running_rules;
  copy.id.view = {.id = 1};
  const std::vector<SharedBytes> image = cluster.get_node(0).get_image();
  cluster.nodes.clear();
  for (NodeId id = 0; id < 5; ++id) {
    if (id == 4) cluster.options.stored_rules = copy;
    TestNode& node = cluster.start_node(id);
    if (id >= kFilter) continue;
    for (const SharedBytes& record : image) ASSERT_TRUE(node.replica.restore_record(*record));
  }
  ASSERT_TRUE(wait_for_version(2));
  EXPECT_EQ(run_edit(2, make_server_edit("udp/2")).version, 3);
}

TEST_F(RuleBatchTest, PrimaryAppliesNoUncheckedRemovalOfASharedAddress) {
  const rules::ServerEdit removal{.removed_servers = {"192.0.2.1"}};
  run_edit(1, make_server_edit("udp/1", "first"));
  EXPECT_EQ(run_edit(2, removal).status, ChangeStatus::kApplied);
  run_edit(3, make_server_edit("udp/1", "first"));
  ASSERT_EQ(run_edit(4, make_server_edit("udp/2", "second")).server_count, 2);
  EXPECT_EQ(run_edit(5, removal).status, ChangeStatus::kCheckOutdated);
  EXPECT_EQ(run_edit(6, rules::ServerEdit{.removed_servers = {"second"}}).status, ChangeStatus::kApplied);
}

}  // namespace
}  // namespace seawall::replication
