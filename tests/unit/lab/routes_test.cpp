#include "lab/traffic/router/routes.h"

#include <gtest/gtest.h>

#include "lab/scenario/site_layout.h"

namespace seawall::lab {
namespace {

/// Nodes 0 to 2 are trackers, and 3 to 6 are filters.
Routes build_routes(const RouterSettings& settings, uint64_t ready, uint64_t usable = 0x7f) {
  return RouteBuilder(settings, make_loopback_cluster(3, 4, 20'000)).build_routes({ready, usable}, 1);
}

double get_share(const Routes& routes, NodeId filter) {
  return static_cast<double>(std::ranges::count(routes.buckets, filter)) / Routes::kBucketCount;
}

size_t count_needless_moves(Hashing hashing) {
  const Routes before = build_routes({hashing}, 0x7f);
  const Routes after = build_routes({hashing}, 0x3f);
  size_t count = 0;
  for (size_t bucket = 0; bucket < Routes::kBucketCount; ++bucket) {
    if (before.buckets[bucket] != 6 && before.buckets[bucket] != after.buckets[bucket]) ++count;
  }
  return count;
}

TEST(RoutesTest, DegradedNodesAreUsedOnlyIfNoneOfTheirRoleIsReady) {
  const Routes routes = build_routes({}, 0b0010'000, 0b1111'011);
  EXPECT_EQ(routes.filters, std::vector<NodeId>{4});
  EXPECT_EQ(routes.trackers, (std::vector<NodeId>{0, 1}));
  EXPECT_EQ(build_routes({}, 0, 0).select_filter({}), kNoRoute);
}

TEST(RoutesTest, OnlyResilientHashingKeepsTheFlowsOfSurvivors) {
  EXPECT_EQ(count_needless_moves(Hashing::kResilient), 0);
  EXPECT_GT(count_needless_moves(Hashing::kModulo), Routes::kBucketCount / 3);
}

TEST(RoutesTest, EqualFiltersHaveEqualSharesAndTakeTurns) {
  const Routes routes = build_routes({}, 0x7f);
  for (NodeId filter = 3; filter < 7; ++filter) EXPECT_EQ(get_share(routes, filter), 0.25);
  EXPECT_NE(routes.select_filter_in_turn(0), routes.select_filter_in_turn(1));
  EXPECT_EQ(routes.select_filter_in_turn(0), routes.select_filter_in_turn(4));
}

TEST(RoutesTest, SharesFollowWeights) {
  for (const Hashing hashing : {Hashing::kModulo, Hashing::kResilient}) {
    const Routes routes = build_routes({hashing, {5}}, 0x7f);
    EXPECT_NEAR(get_share(routes, 3), 0.625, 0.03);
    EXPECT_NEAR(get_share(routes, 6), 0.125, 0.03);
  }
}

/// Site `id % 3` has node `id`: a tracker and two filters each.
RouteBuilder make_three_site_builder() {
  ClusterConfig cluster = make_loopback_cluster(3, 6, 20'000);
  SiteLayout{{"a", "b", "c"}}.assign_sites(cluster);
  return {{}, cluster};
}

double get_moved_fraction(const Routes& before, const Routes& after) {
  double count = 0;
  for (size_t bucket = 0; bucket < Routes::kBucketCount; ++bucket) {
    count += before.buckets[bucket] % 3 != after.buckets[bucket] % 3 ? 1 : 0;
  }
  return count / Routes::kBucketCount;
}

TEST(RoutesTest, FlowsLeaveASiteOnlyWhenItHasNoReadyFilter) {
  const RouteBuilder builder = make_three_site_builder();
  const Routes complete = builder.build_routes({0x1ff, 0x1ff}, 1);
  EXPECT_EQ(get_moved_fraction(complete, builder.build_routes({0b111'110'111, 0x1ff}, 1)), 0);
  EXPECT_NEAR(get_moved_fraction(complete, builder.build_routes({0b110'110'111, 0x1ff}, 1)), 1.0 / 3, 0.001);
}

TEST(RoutesTest, AMoveSendsItsFractionToOtherSites) {
  RouteBuilder builder = make_three_site_builder();
  const Routes before = builder.build_routes({0x1ff, 0x1ff}, 1);
  Random random(1);
  builder.move_flows(0.5, random);
  EXPECT_NEAR(get_moved_fraction(before, builder.build_routes({0x1ff, 0x1ff}, 1)), 0.5, 0.03);
}

TEST(RoutesTest, AServerIsMirroredAtItsSiteWhileThatHasAReadyTracker) {
  const RouteBuilder builder = make_three_site_builder();
  EXPECT_EQ(builder.build_routes({0x1ff, 0x1ff}, 1).select_tracker(4, 0), 1);
  EXPECT_EQ(builder.build_routes({0b111'111'101, 0x1ff}, 1).select_tracker(4, 0), 2);
}

}  // namespace
}  // namespace seawall::lab
