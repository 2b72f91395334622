#include "lab/traffic/packets/flow_space.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "lab/traffic/model/validation.h"

namespace seawall::lab {
namespace {

TrafficSettings make_settings() {
  TrafficSettings settings{.thread_count = 3};
  settings.population.classes = {{.session_count = 3000}, {.session_count = 3000, .sessions_per_address = 50}};
  return prepare_settings(settings);
}

TEST(FlowSpaceTest, PlayersHaveDistinctTuplesThatLeadBackToThem) {
  const FlowSpace flows(make_settings());
  std::set<std::pair<uint32_t, uint16_t>> tuples;
  for (uint32_t number = 0; number < 12'000; ++number) {
    const SessionId id{number / 12, static_cast<uint8_t>(number % 2), static_cast<uint8_t>(number / 2 % 2 * 15)};
    const unsigned shard = number / 4 % 3;
    const Flow flow = flows.get_player_flow(shard, id);
    EXPECT_TRUE(tuples.emplace(flow.remote, flow.remote_port).second);
    const auto owner = flows.find_player(flow.remote, flow.remote_port).value_or(FlowSpace::Owner{99});
    EXPECT_EQ(std::tie(owner.shard, owner.session.index, owner.session.class_index, owner.session.generation),
              std::tie(shard, id.index, id.class_index, id.generation));
  }
}

TEST(FlowSpaceTest, AttackAndControlFlowsAreNoPlayers) {
  const FlowSpace flows(make_settings());
  for (uint64_t number = 0; number < 10'000; ++number) {
    for (const Flow& flow : {flows.get_attack_flow(number), flows.get_control_flow(number)}) {
      EXPECT_FALSE(flows.find_player(flow.remote, flow.remote_port));
    }
  }
}

TEST(FlowSpaceTest, CgnatSessionsShareAddresses) {
  const FlowSpace flows(make_settings());
  std::set<uint32_t> addresses;
  for (uint32_t index = 0; index < 1000; ++index) addresses.insert(flows.get_player_flow(0, {index, 1}).remote);
  EXPECT_EQ(addresses.size(), 20);
}

TEST(FlowSpaceTest, ServerPopularityFollowsZipf) {
  const FlowSpace flows(make_settings());
  std::map<uint32_t, double> counts;
  for (uint32_t index = 0; index < 100'000; ++index) ++counts[flows.get_player_flow(0, {index}).server];
  constexpr double kHarmonicNumber = 5.187;  // Of 100 servers.
  for (const uint32_t server : {0, 1, 9}) {
    const double expected = 100'000 / kHarmonicNumber / (server + 1);
    EXPECT_NEAR(counts[server], expected, expected / 10);
  }
}

TEST(FlowSpaceTest, AClassWithAnothersAddressesHasItsOwnPortsThatLeadBackToIt) {
  TrafficSettings settings{.thread_count = 2};
  settings.population.classes = {{.session_count = 200, .ipv6_fraction = 0.5}, {.address_class_index = 0}};
  const FlowSpace flows(prepare_settings(settings));
  std::set<std::pair<uint32_t, uint16_t>> tuples;
  for (uint32_t index = 0; index < 300; ++index) {
    const Flow earlier = flows.get_player_flow(1, {index % 100, 0});
    const SessionId id{index, 1, 3};
    const Flow flow = flows.get_player_flow(1, id);
    EXPECT_EQ(std::pair(flow.remote, flow.is_ipv6), std::pair(earlier.remote, earlier.is_ipv6));
    tuples.insert({{flow.remote, flow.remote_port}, {earlier.remote, earlier.remote_port}});
    EXPECT_EQ(flows.find_player(flow.remote, flow.remote_port).value().session, id);
    EXPECT_EQ(flows.find_player(earlier.remote, earlier.remote_port).value().session, SessionId{index % 100});
  }
  EXPECT_EQ(tuples.size(), 400);
}

TEST(FlowSpaceTest, RealHostsKeepTheirAddressesAndChangePorts) {
  const FlowSpace flows(make_settings());
  std::set<uint32_t> addresses;
  for (uint64_t number = 0; number < 1000; ++number) {
    const Flow flow = flows.get_host_flow(number, 7);
    addresses.insert(flow.remote);
    EXPECT_EQ(flows.find_host_flow(flow.remote, flow.remote_port, 7), number);
    EXPECT_FALSE(flows.find_player(flow.remote, flow.remote_port));
  }
  EXPECT_EQ(addresses.size(), 7);
}

}  // namespace
}  // namespace seawall::lab
