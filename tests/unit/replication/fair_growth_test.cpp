// Floods at some services must leave room for new sessions at all others.
#include <gtest/gtest.h>

#include <algorithm>

#include "tests/unit/replication/test_cluster.h"

namespace seawall::replication {
namespace {

using enum ProofLevel;

class FairGrowthTest : public testing::Test {
 protected:
  static constexpr uint32_t kCapacity = 102'400;
  static constexpr uint32_t kMark = kCapacity / 10 * 9;
  static constexpr uint16_t kListedPort = 27015;

  /// Each server has a service at kListedPort, and a wildcard service around it.
  FairGrowthTest() {
    cluster.options.max_sessions = kCapacity;
    cluster.limits.timeouts.fill(10s);
    cluster.limits.timeouts[1] = 1000s;
    cluster.limits.find_quota = [this](const SessionKey& key) {
      if (key.server_port == kListedPort) {
        return ServiceQuota{2 * key.server.low + 1, kListedPort, kListedPort, kListedPort, kUnlimited, weak_quota};
      }
      const uint16_t first_contiguous_port = key.server_port > kListedPort ? kListedPort + 1 : 0;
      return ServiceQuota{2 * key.server.low, 0, UINT16_MAX, first_contiguous_port, kUnlimited, weak_quota};
    };
  }

  struct Flows {
    uint32_t count;
    uint32_t server;
    ProofLevel proof = kStrong;
    uint32_t source = 0;  ///< Zero gives each flow its own remote address.
    uint16_t port = kListedPort;
    uint8_t timeout_class = 1;
  };

  /// Returns how many of `flows` became sessions.
  size_t insert_flows(const Flows& flows) {
    std::vector<SessionEntry> entries;
    for (uint32_t index = 0; index < flows.count; ++index, ++flow_number) {
      entries.push_back({{Address::from_ipv4(flows.source != 0 ? flows.source : flow_number),
                          Address::from_ipv4(flows.server), static_cast<uint16_t>(flow_number), flows.port},
                         {.proof = flows.proof, .timeout_class = flows.timeout_class}});
    }
    TestNode& primary = cluster.get_node(cluster.get_primary());
    for (size_t offset = 0; offset < entries.size(); offset += 500) {
      primary.replica.submit_inserts(std::span(entries).subspan(offset, std::min<size_t>(500, entries.size() - offset)),
                                     InsertKind::kConfirmed, cluster.now);
      cluster.run_for(10ms);
    }
    cluster.run_for(50ms);
    return std::ranges::count_if(entries, [&](const auto& entry) { return primary.table.find(entry.key).has_value(); });
  }

  TestCluster cluster{3, 1};
  uint64_t weak_quota = kUnlimited;
  uint32_t flow_number = 1000;
};

TEST_F(FairGrowthTest, OneServiceUsesTheFreeTableAndThenGrowsNoMoreThanTheOthers) {
  cluster.start_all();
  EXPECT_EQ(insert_flows({kMark, 1}), kMark);
  for (uint32_t server = 1; server <= 20; ++server) {
    EXPECT_EQ(insert_flows({100, server, kStrong, 7}), server == 1 ? 10 + 8 : 10) << server;
  }
}

TEST_F(FairGrowthTest, NewAddressesGetStrongSessionsAtAFloodedServiceUpTo95Percent) {
  cluster.start_all();
  EXPECT_EQ(insert_flows({kMark + 100, 1}), kMark + 100);
  EXPECT_EQ(insert_flows({100, 1, kWeak}), 0);
  EXPECT_EQ(insert_flows({10'000, 1}), kCapacity / 20 - 100);
  EXPECT_EQ(insert_flows({100, 2}), 5);
}

// Weak sessions prove nothing, so a busy service looks like a flooded one. Its share is 1/1024 of the free tenth.
TEST_F(FairGrowthTest, BusyServiceGetsOnlyItsShareOfWeakSessionsInTheLastTenth) {
  cluster.start_all();
  ASSERT_EQ(insert_flows({kMark, 1}), kMark);
  EXPECT_EQ(insert_flows({100, 2, kWeak}), 10);
  EXPECT_EQ(insert_flows({100, 3, kWeak}), 10);
  EXPECT_EQ(insert_flows({100, 2}), 100);
}

TEST_F(FairGrowthTest, SessionsThatReturnWithTheirOldKeysUseNoShare) {
  cluster.start_all();
  ASSERT_EQ(insert_flows({kMark + 100, 1}), kMark + 100);
  const uint32_t first_flow_number = flow_number;
  for (int round = 0; round < 4; ++round) {
    flow_number = first_flow_number;
    EXPECT_EQ(insert_flows({.count = 4, .server = 2, .proof = kWeak, .timeout_class = 0}), 4) << round;
    ASSERT_TRUE(cluster.run_until([this] { return cluster.get_node(0).table.get_counts().weak == 0; }, 25s));
  }
}

TEST_F(FairGrowthTest, ServiceReplacesOnlyItsOwnExpiredSessions) {
  cluster.start_all();
  ASSERT_EQ(insert_flows({kMark - 1000, 1}), kMark - 1000);
  ASSERT_EQ(insert_flows({.count = 1000, .server = 2, .timeout_class = 0}), 1000);
  ASSERT_EQ(insert_flows({4000, 1}), 4000);
  cluster.run_for(25s);
  EXPECT_EQ(insert_flows({2000, 1, kStrong, 7}), 8);
  EXPECT_NEAR(static_cast<double>(insert_flows({2000, 2, kStrong, 7})), 1006, 1);
}

TEST_F(FairGrowthTest, FloodLeavesRoomInBothPartsOfTheWeakQuota) {
  cluster.limits.weak_count_max = 81'920;
  cluster.start_all();
  EXPECT_EQ(insert_flows({70'000, 1, kWeak}), 61'440 / 10 * 9 + 6);
  EXPECT_EQ(insert_flows({100, 2, kWeak}), 6);
  EXPECT_LT(insert_flows({30'000, 1, kMature}), 20'480);
  EXPECT_EQ(insert_flows({100, 3, kWeak}), 6);
  EXPECT_EQ(insert_flows({100, 2, kMature}), 8);
}

TEST_F(FairGrowthTest, OnlySmallServicesGrowWhereTheShareIsBelowOneSession) {
  cluster.limits.weak_count_max = 8000;
  cluster.start_all();
  ASSERT_EQ(insert_flows({4, 2, kWeak}), 4);
  EXPECT_EQ(insert_flows({6000, 1, kWeak}), 5400 - 4);
  EXPECT_EQ(insert_flows({100, 2, kWeak}), 0);
  EXPECT_EQ(insert_flows({100, 3, kWeak}), 4);
}

TEST_F(FairGrowthTest, WeakQuotaCountsTheSessionsOfOneServiceAtAllOfItsPorts) {
  weak_quota = 100;
  cluster.start_all();
  EXPECT_EQ(insert_flows({200, 1, kMature}), 100);
  EXPECT_EQ(insert_flows({40, 1, kMature, 0, kListedPort - 1}), 40);
  EXPECT_EQ(insert_flows({40, 1, kMature, 0, kListedPort + 1}), 40);
  EXPECT_EQ(insert_flows({40, 1, kMature, 0, 5}), 20);
  EXPECT_EQ(insert_flows({40, 1, kMature, 0, UINT16_MAX}), 0);
}

}  // namespace
}  // namespace seawall::replication
