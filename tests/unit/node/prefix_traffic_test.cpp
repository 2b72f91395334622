#include "node/evidence/prefix_traffic.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <nlohmann/json.hpp>

#include "node/evidence/traffic_comparison.h"
#include "packet/builder.h"
#include "rules/formats/parser.h"
#include "rules/lookup/rule_set.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;
using enum TrafficStage;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr const char* kServer = "198.51.100.7";
constexpr const char* kNestedServer = "198.51.100.200";

struct TestNode {
  TestNode(size_t node_id, Role node_role, uint64_t used_bits)
      : id(node_id), role(node_role), used_nodes(used_bits), traffic(role, {&sampler}) {}

  size_t id;
  Role role;
  replication::NodeSet used_nodes;
  AddressSampler sampler;
  PrefixTraffic traffic;
  uint64_t loss_count = 0;
};

/// One filter and two trackers, on a simulated clock.
class PrefixTrafficTest : public testing::Test {
 protected:
  void add_packets(TestNode& node, TrafficStage stage, size_t count, const char* server = kServer,
                   const char* client = "203.0.113.9", const char* mirror_source = "::") {
    const Bytes datagram = build_datagram({.source = parse_address(client),
                                           .destination = parse_address(server),
                                           .protocol = kProtocolUdp,
                                           .source_port = 40000,
                                           .destination_port = 7777});
    node.sampler.sample_batch(
        count, now, [&](size_t /*index*/) { return std::pair{ByteView(datagram), stage}; },
        [&](size_t /*index*/) { return parse_address(mirror_source); });
  }

  /// Calls `add_traffic` once per read interval, and expects no mismatch at any time if `is_healthy`.
  void run_for(Duration duration, const std::function<void()>& add_traffic, bool is_healthy = false) {
    for (const Instant end = now + duration; now < end;) {
      add_traffic();
      now += PrefixTraffic::kReadInterval;
      for (TestNode* node : {&filter, &tracker, &other_tracker})
        node->traffic.read_samples(&rules, node->loss_count, node->used_nodes, now,
                                   [this](const Address& /*address*/) { return is_diverted; });
      if (!is_healthy) continue;
      const TrafficComparison comparison = compare_nodes();
      ASSERT_THAT(comparison.unfiltered, IsEmpty());
      ASSERT_THAT(comparison.unmirrored, IsEmpty());
    }
  }

  TrafficComparison compare_nodes() {
    auto nodes = nlohmann::json::array();
    for (const TestNode* node : {&filter, &tracker, &other_tracker}) {
      nodes.push_back(
          {{"id", node->id}, {"role", to_string(node->role)}, {"prefix_traffic", node->traffic.format_windows(now)}});
    }
    return compare_traffic(nodes);
  }

  const rules::RuleSet rules{rules::parse_rules(R"(version = 1
      protected = [{prefix = "198.51.100.0/24"}, {prefix = "198.51.100.128/25"},
                   {prefix = "192.0.2.0/24", diversion = "on_demand"}])",
                                                "test")};
  Instant now = Instant() + 1h;
  bool is_diverted = false;
  TestNode filter{0, Role::kFilter, 0b001};
  TestNode tracker{1, Role::kTracker, 0b110};
  TestNode other_tracker{2, Role::kTracker, 0b110};
};

TEST_F(PrefixTrafficTest, NamesOnlyThePrefixOfWhichAQuarterBypassesTheFilters) {
  run_for(40s, [&] {
    add_packets(filter, kReceived, 300, kServer);
    add_packets(filter, kReceived, 150, kNestedServer);
    add_packets(tracker, kMirrored, 300, kServer);
    add_packets(other_tracker, kMirrored, 200, kNestedServer);
  });
  EXPECT_THAT(compare_nodes().unfiltered, ElementsAre(Field(&TrafficMismatch::prefix, "198.51.100.128/25")));
  EXPECT_FALSE(compare_nodes().are_filters_unused);
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_F(PrefixTrafficTest, NamesAPrefixOfWhichATenthBypassesTheFilters) {
  run_for(40s, [&] {
    add_packets(filter, kReceived, 270);
    add_packets(tracker, kMirrored, 300);
  });
  const size_t unfiltered_count = compare_nodes().unfiltered.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unfiltered_count, 1), "unfiltered_count");
}

TEST_F(PrefixTrafficTest, ReportsUnusedFiltersWithinTenSeconds) {
  run_for(10s, [&] { add_packets(tracker, kTapped, 100); });
  EXPECT_TRUE(compare_nodes().are_filters_unused);
}

TEST_F(PrefixTrafficTest, ExpectsAnOnDemandAddressAtTheFiltersOnlyWhileItIsDiverted) {
  const auto mirror_packets = [&] { add_packets(tracker, kMirrored, 100, "192.0.2.7"); };
  run_for(40s, mirror_packets, /*is_healthy=*/true);
  const auto filter_packets = [&] {
    mirror_packets();
    for (const TrafficStage stage : {kReceived, kForwarded}) add_packets(filter, stage, 100, "192.0.2.7");
  };
  run_for(10s, filter_packets, /*is_healthy=*/true);
  is_diverted = true;
  run_for(40s, filter_packets, /*is_healthy=*/true);
  run_for(10s, mirror_packets);
  EXPECT_THAT(compare_nodes().unfiltered, ElementsAre(Field(&TrafficMismatch::prefix, "192.0.2.0/24")));
}

TEST_F(PrefixTrafficTest, ReportsForwardedPacketsThatTheMirrorLacks) {
  run_for(10s, [&] { add_packets(filter, kForwarded, 100); });
  EXPECT_THAT(compare_nodes().unmirrored, ElementsAre(Field(&TrafficMismatch::prefix, "198.51.100.0/24")));
}

TEST_F(PrefixTrafficTest, AcceptsTwoTapsOnOneLinkAndInternalTraffic) {
  const auto add_traffic = [&] {
    add_packets(filter, kReceived, 100);
    add_packets(filter, kForwarded, 100);
    for (TestNode* node : {&tracker, &other_tracker}) add_packets(*node, kTapped, 100);
    for (const char* client : {"10.0.0.1", kNestedServer}) add_packets(tracker, kMirrored, 150, kServer, client);
  };
  run_for(40s, add_traffic, /*is_healthy=*/true);
}

TEST_F(PrefixTrafficTest, SumsTheGreMirrorsOfTwoSwitchesButNotTwoCopiesOfOne) {
  const auto add_traffic = [&](const char* second_switch) {
    add_packets(filter, kReceived, 100);
    add_packets(tracker, kTapped, 100, kServer, "203.0.113.9", "192.0.2.9");
    add_packets(other_tracker, kTapped, 100, kServer, "203.0.113.9", second_switch);
  };
  run_for(40s, [&] { add_traffic("192.0.2.9"); }, /*is_healthy=*/true);
  EXPECT_TRUE(compare_nodes().unfiltered_or_duplicated.empty());
  run_for(40s, [&] { add_traffic("192.0.2.10"); }, /*is_healthy=*/true);
  EXPECT_THAT(compare_nodes().unfiltered_or_duplicated,
              ElementsAre(Field(&TrafficMismatch::prefix, "198.51.100.0/24")));
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST_F(PrefixTrafficTest, ReportsABypassBesideTheGreMirrorsOfTwoSwitches) {
  run_for(40s, [&] {
    add_packets(filter, kReceived, 100, kServer, "203.0.113.9");
    add_packets(tracker, kTapped, 100, kServer, "203.0.113.9", "192.0.2.9");
    add_packets(other_tracker, kTapped, 100, kServer, "203.0.113.10", "192.0.2.10");
  });
  const size_t unfiltered_count = compare_nodes().unfiltered.size();
  EXPECT_EQ(unfiltered_count + compare_nodes().unfiltered_or_duplicated.size(), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unfiltered_count, 1), "unfiltered_count");
}

TEST_F(PrefixTrafficTest, AcceptsAQuietPrefixThatAFloodHidesFromTheSample) {
  const auto add_traffic = [&] {
    add_packets(filter, kReceived, 2'500'000, kServer);
    add_packets(filter, kReceived, 50, kNestedServer);
    add_packets(tracker, kMirrored, 50, kNestedServer);
  };
  run_for(40s, add_traffic, /*is_healthy=*/true);
}

TEST_F(PrefixTrafficTest, AcceptsABurstThatTheMirrorDeliversEarlierOrLater) {
  run_for(35s, [] {}, /*is_healthy=*/true);
  for (const auto& [node, stage] : {std::pair{&tracker, kMirrored}, {&filter, kReceived}, {&filter, kForwarded}}) {
    add_packets(*node, stage, 400);
    run_for(500ms, [] {}, /*is_healthy=*/true);
  }
  run_for(35s, [] {}, /*is_healthy=*/true);
}

TEST_F(PrefixTrafficTest, WaitsForASilentFilterOnlyWhileItWasInUse) {
  const auto add_traffic = [&] { add_packets(tracker, kMirrored, 100); };
  filter.used_nodes.set(3);
  run_for(40s, add_traffic, /*is_healthy=*/true);
  filter.used_nodes.reset(3);
  run_for(8s, add_traffic, /*is_healthy=*/true);
  run_for(2s, add_traffic);
  EXPECT_TRUE(compare_nodes().are_filters_unused);
}

TEST_F(PrefixTrafficTest, ClaimsNothingFromIncompleteCounts) {
  const auto add_traffic = [&] {
    add_packets(tracker, kMirrored, 100);
    ++filter.loss_count;
  };
  run_for(40s, add_traffic, /*is_healthy=*/true);
}

}  // namespace
}  // namespace seawall
