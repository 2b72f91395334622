// The primary decides a session's timeout class, and never shortens it.

#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

constexpr uint8_t kShortClass = 0;
constexpr uint8_t kServiceClass = 1;
constexpr uint8_t kLongClass = 2;

class TimeoutClassTest : public testing::Test {
 protected:
  TimeoutClassTest() {
    cluster.limits.timeouts = {2s, 10s, 30s};
    cluster.limits.raise_timeout_class = [](SessionEntry& entry) {
      entry.value.timeout_class = std::max(entry.value.timeout_class, kServiceClass);
    };
    cluster.start_all();
    cluster.run_for(1s);
  }

  void submit_session(ProofLevel proof, uint8_t timeout_class, InsertKind kind) {
    const SessionEntry entry{key, {.proof = proof, .timeout_class = timeout_class}};
    cluster.get_node(1).replica.submit_inserts({&entry, 1}, kind, cluster.now);
    cluster.run_for(100ms);
  }
  SessionValue get_stored_value() { return cluster.get_node(4).table.find(key).value().entry.value; }

  TestCluster cluster{3, 2};
  SessionKey key{Address::from_ipv4(1), Address::from_ipv4(2)};
};

TEST_F(TimeoutClassTest, InsertGetsAtLeastTheClassOfItsService) {
  for (const InsertKind kind : {InsertKind::kConfirmed, InsertKind::kAdopted, InsertKind::kLate}) {
    for (const uint8_t timeout_class : {kShortClass, kLongClass}) {
      ++key.remote_port;
      submit_session(ProofLevel::kStrong, timeout_class, kind);
      EXPECT_EQ(get_stored_value().timeout_class, std::max(timeout_class, kServiceClass));
    }
  }
}

TEST_F(TimeoutClassTest, ResubmissionGetsTheClassOfItsService) {
  for (const NodeId peer : {0, 1, 2, 4}) cluster.cut_link(3, peer);
  cluster.run_for(4s);
  SessionTable& table = cluster.get_node(3).table;
  table.mark_dirty({key, {table.get_clock().tick, ProofLevel::kStrong, kShortClass}});
  cluster.cut_links.clear();
  ASSERT_TRUE(cluster.run_until([this] { return cluster.get_node(4).table.find(key).has_value(); }));
  EXPECT_EQ(get_stored_value().timeout_class, kServiceClass);
}

TEST_F(TimeoutClassTest, HigherProofKeepsALongerClass) {
  for (const InsertKind kind : {InsertKind::kConfirmed, InsertKind::kAdopted}) {
    ++key.remote_port;
    submit_session(ProofLevel::kWeak, kLongClass, InsertKind::kConfirmed);
    submit_session(ProofLevel::kStrong, kServiceClass, kind);
    EXPECT_EQ(get_stored_value().proof, ProofLevel::kStrong);
    EXPECT_EQ(get_stored_value().timeout_class, kLongClass);
  }
}

TEST_F(TimeoutClassTest, HigherProofBringsALongerClass) {
  submit_session(ProofLevel::kWeak, kServiceClass, InsertKind::kConfirmed);
  submit_session(ProofLevel::kStrong, kLongClass, InsertKind::kConfirmed);
  EXPECT_EQ(get_stored_value().timeout_class, kLongClass);
}

TEST_F(TimeoutClassTest, ImportKeepsALongerClass) {
  submit_session(ProofLevel::kStrong, kLongClass, InsertKind::kConfirmed);
  submit_session(ProofLevel::kStrong, kServiceClass, InsertKind::kAdopted);
  EXPECT_EQ(get_stored_value().timeout_class, kLongClass);
}

}  // namespace
}  // namespace seawall::replication
