#include "replication/core/peer_table.h"

#include <gtest/gtest.h>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

class PeerTableTest : public testing::Test {
 protected:
  void record_filter(NodeId filter, Health health, const Routing& routing) {
    peers.record_summary(filter, {.incarnation = 1, .health = health, .routing = routing});
  }

  Clock clock{Instant(1h)};
  PeerTable peers{clock, 0, TestCluster(3, 4).options.roster};
};

TEST_F(PeerTableTest, FiltersInUseAreThoseThatARouterMaySendTo) {
  record_filter(3, Health::kReady, kRouted);
  record_filter(4, Health::kDegraded, kRouted);
  record_filter(5, Health::kDown, kRouted);
  record_filter(6, Health::kReady, kUnrouted);
  EXPECT_EQ(peers.find_used_filters(kPeerTimeout), NodeSet().set(3).set(4));
}

TEST_F(PeerTableTest, LateFilterIsInUseUntilTheCallersTimeout) {
  record_filter(3, Health::kDegraded, kRouted);
  clock.advance_to(clock.get_now() + 2 * kPeerTimeout);
  EXPECT_TRUE(peers.find_used_filters(kPeerTimeout).none());
  EXPECT_EQ(peers.find_used_filters(kMemberLease), NodeSet().set(3));
  clock.advance_to(clock.get_now() + kMemberLease);
  EXPECT_TRUE(peers.find_used_filters(kMemberLease).none());
}

}  // namespace
}  // namespace seawall::replication
