#include "node/workers/next_hop_selector.h"

#include <gtest/gtest.h>

namespace seawall {
namespace {

const Endpoint kFirstRouter = parse_endpoint("192.0.2.1:4789");
const Endpoint kSecondRouter = parse_endpoint("192.0.2.2:4789");

ClusterConfig make_cluster(const Endpoint& next_hop) {
  return {
      .next_hop = next_hop,
      .routers = {{parse_address("192.0.2.9"), {}, Role::kTracker}, {kFirstRouter.address}, {kSecondRouter.address}}};
}

TEST(NextHopSelector, UsesAnotherRouterOnlyWhileTheConfiguredOneHasNoSession) {
  NextHopSelector selector(make_cluster(kSecondRouter));
  for (const size_t router_index : {0, 1, 1}) selector.record_session_change(router_index, true, true);
  selector.record_session_change(1, false, true);
  EXPECT_EQ(selector.get_next_hop(), kSecondRouter);
  selector.record_session_change(1, false, true);
  EXPECT_EQ(selector.get_next_hop(), kFirstRouter);
  selector.record_session_change(1, true, true);
  EXPECT_EQ(selector.get_next_hop(), kSecondRouter);
  selector.record_session_change(1, false, /*is_serving=*/false);
  EXPECT_EQ(selector.get_next_hop(), kSecondRouter);
}

TEST(NextHopSelector, AvoidsARefusedRouterOnlyWhileAnotherHasASession) {
  NextHopSelector selector(make_cluster(kFirstRouter));
  const auto refuse_first_router = [](const Endpoint& router) { return router != kFirstRouter; };
  for (const size_t router_index : {0, 1}) selector.record_session_change(router_index, true, true);
  selector.probe_selected_router(true, refuse_first_router);
  EXPECT_EQ(selector.get_next_hop(), kSecondRouter);
  selector.probe_selected_router(false, refuse_first_router);
  EXPECT_EQ(selector.get_next_hop(), kSecondRouter);
  selector.probe_selected_router(false, [](const Endpoint&) { return true; });
  EXPECT_EQ(selector.get_next_hop(), kFirstRouter);
  selector.probe_selected_router(true, refuse_first_router);
  selector.record_session_change(1, false, true);
  EXPECT_EQ(selector.get_next_hop(), kFirstRouter);
}

TEST(NextHopSelector, TriesARouterWithoutASessionOnceEachTimeItIsAccepted) {
  NextHopSelector selector(make_cluster(kFirstRouter));
  const auto refuse_second_router = [](const Endpoint& router) { return router != kSecondRouter; };
  selector.record_session_change(1, true, true);
  selector.try_other_router(refuse_second_router);
  EXPECT_EQ(selector.get_next_hop(), kFirstRouter);
  selector.record_session_change(1, true, true);  // The first router is dead, and the refusal spares BFD.
  selector.try_other_router(refuse_second_router);
  EXPECT_EQ(selector.get_next_hop(), kSecondRouter);
  selector.try_other_router([](const Endpoint&) { return false; });
  selector.try_other_router(refuse_second_router);
  EXPECT_EQ(selector.get_next_hop(), kFirstRouter);
}

TEST(NextHopSelector, TriesNoOtherRouterThatNeverHadASession) {
  NextHopSelector selector(make_cluster(kFirstRouter));
  selector.try_other_router([](const Endpoint& router) { return router != kFirstRouter; });
  EXPECT_EQ(selector.get_next_hop(), kFirstRouter);
}

TEST(NextHopSelector, KeepsANextHopWithoutASessionWhileOnlyItForwards) {
  NextHopSelector selector(make_cluster(kFirstRouter));
  selector.record_session_change(1, true, true);
  for (const bool is_each_forwarding : {true, false}) {
    selector.check_forwarding([](const Endpoint& router) { return router == kFirstRouter; });
    EXPECT_EQ(selector.get_next_hop(), kFirstRouter);
    selector.check_forwarding([&](const Endpoint&) { return is_each_forwarding; });
    EXPECT_EQ(selector.get_next_hop(), kSecondRouter);
  }
}

TEST(NextHopSelector, PrefersAForwardingRouterWithASessionAfterTheNextHopFails) {
  const Endpoint third_router = parse_endpoint("192.0.2.3:4789");
  ClusterConfig cluster = make_cluster(kFirstRouter);
  cluster.routers.push_back({third_router.address});
  NextHopSelector selector(cluster);
  const auto check_next_hop = [&] {
    selector.check_forwarding([&](const Endpoint& router) { return router == third_router; });
    return selector.get_next_hop();
  };
  for (const size_t router_index : {0, 1, 2}) selector.record_session_change(router_index, true, true);
  EXPECT_EQ(check_next_hop(), kFirstRouter);
  selector.record_session_change(0, false, true);
  EXPECT_EQ(selector.get_next_hop(), third_router);
  selector.record_session_change(2, false, true);
  EXPECT_EQ(check_next_hop(), kSecondRouter);
  selector.record_session_change(2, true, true);
  selector.record_session_change(2, false, /*is_serving=*/false);
  EXPECT_EQ(check_next_hop(), third_router);
}

TEST(NextHopSelector, KeepsANextHopThatIsNoRouter) {
  const Endpoint next_hop = parse_endpoint("192.0.2.3:4789");
  NextHopSelector selector(make_cluster(next_hop));
  selector.record_session_change(0, true, true);
  EXPECT_EQ(selector.get_next_hop(), next_hop);
}

}  // namespace
}  // namespace seawall
