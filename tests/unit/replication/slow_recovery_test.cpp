// Nothing expires without two voters that have loaded the table.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "replication/model/timing.h"
#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

bool has_live_session(TestCluster& cluster, const SessionKey& key) {
  return cluster.get_node(0).table.find(key).has_value();
}

void expect_expiry_after_load(Duration load_duration, bool includes_load) {
  constexpr auto kIdleTimeout = 1s;
  TestCluster cluster{2, 2};
  cluster.limits.timeouts.fill(kIdleTimeout);
  cluster.start_all();
  const SessionEntry entry{{Address::from_ipv4(1), Address::from_ipv4(2)}, {.proof = ProofLevel::kStrong}};
  cluster.get_node(0).replica.submit_inserts(std::array{entry}, InsertKind::kConfirmed, cluster.now);
  ASSERT_TRUE(cluster.run_until([&] { return has_live_session(cluster, entry.key); }));

  cluster.kill_node(1);
  cluster.run_for(100ms);
  cluster.start_node(1).replica.set_table_writable(false);
  const Instant expiry_deadline = cluster.now + (includes_load ? 0s : load_duration) + 2 * kIdleTimeout + 2s;
  cluster.run_for(load_duration);
  ASSERT_TRUE(has_live_session(cluster, entry.key));
  cluster.get_node(1).replica.set_table_writable(true);
  ASSERT_TRUE(cluster.run_until([&] { return !has_live_session(cluster, entry.key); }, 10s));
  EXPECT_LE(cluster.now, expiry_deadline);
}

TEST(SlowRecovery, SessionExpiresWithinItsBoundDespiteALoadOfUnderOneTimeout) {
  expect_expiry_after_load(900ms, /*includes_load=*/true);
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(SlowRecovery, SessionExpiresWithinItsBoundAfterASlowRecovery) {
  EXPECT_NONFATAL_FAILURE(expect_expiry_after_load(2s, /*includes_load=*/true), "expiry_deadline");
}

TEST(SlowRecovery, SessionExpiresWithinItsBoundFromTheEndOfALongerLoad) {
  for (const Duration load_duration : {2s, 10s}) expect_expiry_after_load(load_duration, /*includes_load=*/false);
}

}  // namespace
}  // namespace seawall::replication
