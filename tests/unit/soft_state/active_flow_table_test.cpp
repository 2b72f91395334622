#include "soft_state/active_flow_table.h"

#include "rules/formats/parser.h"
#include "rules/lookup/rule_set.h"
#include "tests/unit/soft_state/test_context.h"

namespace seawall::soft_state {
namespace {

using enum ActiveFlowTable::Decision;

class ActiveFlowTableTest : public testing::Test {
 protected:
  ActiveFlowTableTest() { context.rules = &rule_set; }

  /// Reports the flows from `first_index` on, and returns how many are hinted.
  uint32_t report_flows(uint32_t first_index, uint32_t count, uint32_t packet_rate, uint32_t server_index = 0,
                        uint16_t port = 27015) {
    uint32_t hinted_count = 0;
    for (uint32_t index = first_index; index < first_index + count; ++index) {
      hinted_count += table.add_report({make_key(index, server_index, port), packet_rate}, context) != kRefused ? 1 : 0;
    }
    return hinted_count;
  }

  rules::RuleSet rule_set{rules::parse_rules(
      "version = 1\nprotected = [{ prefix = '198.18.0.0/16', services = ['udp/27015', 'udp/7777'] }]", "test.toml")};
  TestContext context;
  ActiveFlowTable table;
};

TEST_F(ActiveFlowTableTest, RenewsEveryFiveSecondsAndForgetsAFlowThatStops) {
  for (int second = 0; second <= 20; ++second, context.now += 1s) {
    table.remove_expired_flows(context.now);
    EXPECT_EQ(table.add_report({make_key(1), 20}, context), second % 5 == 0 ? kSendHint : kAlreadyHinted) << second;
  }
  EXPECT_EQ(table.list_hints(), (std::vector<Hint>{{make_key(1), HintKind::kActiveFlow}}));
  table.remove_expired_flows(context.now + 12s);
  EXPECT_TRUE(table.list_hints().empty());
}

TEST_F(ActiveFlowTableTest, TrackersDivideTheLimitOfEachService) {
  context.usable_tracker_count = 2;
  EXPECT_EQ(report_flows(0, 6000, 20), 5000);
  EXPECT_EQ(report_flows(0, 100, 20, 0, 7777), 100);
  EXPECT_EQ(report_flows(0, 100, 20, 0x1'0000), 0) << "an unprotected address";
}

TEST_F(ActiveFlowTableTest, TrackersAtOtherSitesTakeNoShareOfAService) {
  context.usable_tracker_count = 6;
  context.remote_tracker_count = 4;
  EXPECT_EQ(report_flows(0, 6000, 20), 5000);
}

TEST_F(ActiveFlowTableTest, ReplacesOnlySlowOrSilentFlowsAndOnlyByFastOnes) {
  ASSERT_EQ(report_flows(0, 9900, 5), 9900);
  ASSERT_EQ(report_flows(10'000, 100, 4), 100);
  EXPECT_EQ(report_flows(20'000, 500, 4), 0);
  EXPECT_EQ(report_flows(30'000, 500, 1000), 100);
  context.now += 4s;
  EXPECT_EQ(report_flows(0, 9900, 5), 9900);
  EXPECT_EQ(report_flows(40'000, 500, 5), 100);
  EXPECT_EQ(table.get_flow_count(), 10'000);
}

TEST_F(ActiveFlowTableTest, HostsThatFillAServiceMakeRoomForOtherAddresses) {
  for (const uint32_t host_count : {1, 1000}) {
    const auto report_flood = [&] {
      for (uint16_t port = 0; port < 30'000; ++port) {
        SessionKey key = make_key(1'000'000 + port % host_count, host_count);
        key.remote_port = port;
        table.add_report({key, 20}, context);
      }
    };
    report_flood();
    EXPECT_EQ(report_flows(0, 1000, 1, host_count), 1000);
    report_flood();
    EXPECT_EQ(table.add_report({make_key(999, host_count), 1}, context), kAlreadyHinted);
  }
}

TEST_F(ActiveFlowTableTest, HeaviestServicesMakeRoomWhenTheSiteIsFull) {
  constexpr uint32_t kFloodedCount = 300;
  context.usable_tracker_count = 10;
  for (int round = 0; round < 3; ++round) {
    for (uint32_t server_index = 0; server_index < kFloodedCount; ++server_index)
      report_flows(0, 1000, 20, server_index);
  }
  EXPECT_GT(table.get_flow_count(), 99'000);
  for (uint32_t light_index = kFloodedCount; light_index < kFloodedCount + 100; ++light_index) {
    EXPECT_EQ(report_flows(0, 20, 20, light_index), 20);
    report_flows(0, 1000, 20, light_index - kFloodedCount);
  }
  EXPECT_LE(table.get_flow_count(), ActiveFlowTable::kSiteFlowCountMax / 10);
}

}  // namespace
}  // namespace seawall::soft_state
