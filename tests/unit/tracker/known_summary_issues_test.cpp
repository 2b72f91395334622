// Each test shows a known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.

#include <gtest/gtest-spi.h>

#include "tracker/summary_router.h"
#include "tracker_fixture.h"

namespace seawall::tracker {
namespace {

/// Tracker 0 loses one summary on its way to tracker 1. Returns how many it resends with `later_usable_trackers`.
size_t count_resent_summaries(unsigned later_usable_trackers) {
  ClusterConfig cluster;
  for (const NodeId id : {0, 1, 2}) {
    cluster.nodes.push_back({.id = id, .role = Role::kTracker, .summary_address = {Address::from_ipv4(id), 9000}});
  }
  const SessionTable table({.max_sessions = 10'000});
  SummaryRouter router({}, cluster.nodes[0].summary_address);
  router.set_trackers(cluster, 0b010, Instant{});
  std::array<FlowSummary, 1> summaries{};
  summaries[0].key = {kRemote, kServer};
  std::vector<FlowSummary> owned;
  router.route_summaries(summaries, Instant{3s}, owned);
  for (SummaryRouter::Outbox& outbox : router.get_outboxes()) outbox.size = 0;
  router.set_trackers(cluster, later_usable_trackers, Instant{4s});
  return router.is_resending() ? router.resend_summaries(table, Instant{4s}, 30s, owned) : 0;
}

TEST(KnownSummaryIssues, SummaryThatIsLostWithoutASilenceIsResent) {
  EXPECT_EQ(count_resent_summaries(0b100), 1);
  const size_t resent_count = count_resent_summaries(0b010);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(resent_count, 1), "resent_count");
}

}  // namespace
}  // namespace seawall::tracker
