#include "node/mirror_inputs.h"

#include <gtest/gtest.h>

namespace seawall {
namespace {

using replication::NodeSet;

/// Trackers 0 and 1 share an address, and tracker 2 has its own. Node 3 is a filter.
ClusterConfig make_cluster() {
  ClusterConfig cluster;
  for (const NodeId id : {0, 1, 2, 3}) {
    cluster.nodes.push_back({.id = id,
                             .role = id < 3 ? Role::kTracker : Role::kFilter,
                             .packet_address = {Address::from_ipv4(std::max<uint32_t>(id, 1)), 4789}});
  }
  return cluster;
}

TEST(MirrorInputs, RoutersAloneFixNoMirror) {
  EXPECT_EQ(list_fixed_mirror_trackers(make_cluster(), std::nullopt), NodeSet());
}

TEST(MirrorInputs, TapIsFixed) {
  ClusterConfig cluster = make_cluster();
  cluster.nodes[1].mirror_interface = "eth1";
  EXPECT_EQ(list_fixed_mirror_trackers(cluster, std::nullopt), NodeSet(0b010));
}

TEST(MirrorInputs, SwitchesAndGreAreFixedAtAnAddressThatAnyTrackerLacks) {
  ClusterConfig cluster = make_cluster();
  EXPECT_EQ(list_fixed_mirror_trackers(cluster, 0), NodeSet(0b001));
  EXPECT_EQ(list_fixed_mirror_trackers(cluster, 2), NodeSet(0b100));
  cluster.mirror_sources = {Address::from_ipv4(9)};
  EXPECT_EQ(list_fixed_mirror_trackers(cluster, std::nullopt), NodeSet(0b111));
}

TEST(MirrorInputs, SwitchesAndGreMoveAtTheAddressOfAllTrackers) {
  ClusterConfig cluster = make_cluster();
  cluster.mirror_sources = {Address::from_ipv4(9)};
  cluster.nodes[2].packet_address = cluster.nodes[0].packet_address;
  EXPECT_EQ(list_fixed_mirror_trackers(cluster, 0), NodeSet());
}

TEST(MirrorInputs, GreIsFixedAtAnUnspecifiedAddress) {
  for (const Address& address : {Address::from_ipv4(0), Address{}}) {
    ClusterConfig cluster = make_cluster();
    for (NodeConfig& node : cluster.nodes) node.packet_address.address = address;
    EXPECT_EQ(list_fixed_mirror_trackers(cluster, 0), NodeSet(0b001));
  }
}

TEST(MirrorInputs, GreIsFixedAtTheOnlyTrackerOfASite) {
  ClusterConfig cluster = make_cluster();
  cluster.nodes[2].site = "third";
  EXPECT_EQ(list_fixed_mirror_trackers(cluster, 2), NodeSet(0b100));
}

TEST(MirrorInputs, SwitchesSendNothingToALocationWithoutFilters) {
  ClusterConfig cluster = make_cluster();
  cluster.mirror_sources = {Address::from_ipv4(9)};
  cluster.nodes[2].site = "third";
  EXPECT_EQ(list_fixed_mirror_trackers(cluster, std::nullopt), NodeSet());
}

}  // namespace
}  // namespace seawall
