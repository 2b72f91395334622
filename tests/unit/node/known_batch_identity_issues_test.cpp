// An open bug; journal/bugs/closing-3-change-log-of-a-discarded-batch.md describes it.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "node/replica/rule_batch_editor.h"
#include "rules/parser.h"
#include "rules/syntax.h"

namespace seawall::rules {
namespace {

/// Returns version 2, in which the request `request_id` has added a fixed server.
replication::RuleSet apply_server_edit(uint64_t request_id) {
  const RuleEditor base(parse_rules("version = 1\n[[protected]]\nprefix = '192.0.2.0/24'\n", "test"), {});
  ServerEdit edit;
  edit.added_servers.push_back({Address::from_ipv4(0xc000'0201), "", Policy{.services = {parse_service("udp/1")}}});
  const auto request = std::make_shared<const Bytes>(encode_request({request_id, 1, "panel", {}, false, edit}));
  const auto outcome = RuleBatchEditor().apply_batch({request_id, encode_edited_rules(base), 0, {request}, 1}, 0);
  return outcome.rule_set.value_or(replication::RuleSet{});
}

TEST(KnownBatchIdentityIssues, BatchesWithDifferentChangeLogsHaveDifferentIds) {
  const replication::RuleSet discarded = apply_server_edit(1);
  const replication::RuleSet accepted = apply_server_edit(2);
  ASSERT_EQ(discarded.id.version, 2U);
  ASSERT_EQ(accepted.id.version, 2U);
  ASSERT_NE(*discarded.change_log, *accepted.change_log);
  const bool has_same_id = discarded.id == accepted.id;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_same_id), "has_same_id");
}

}  // namespace
}  // namespace seawall::rules
