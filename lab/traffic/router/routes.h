#pragma once

#include <array>
#include <vector>

#include "lab/checker/packet_record.h"
#include "lab/checker/topology.h"
#include "lab/traffic/model/hashing.h"
#include "lab/traffic/packets/frame.h"

namespace seawall::lab {

/// The state of the two BFD sessions of every node.
struct Health {
  NodeSet ready;
  NodeSet usable;
};

/// Where the router and the mirror send each flow, for one state of the nodes' health.
struct Routes {
  static constexpr size_t kBucketCount = 4096;

  NodeId select_filter(const Flow& flow) const {
    return buckets[scale_hash((flow.secret ^ seed) * (2 * seed + 1) >> 32, kBucketCount)];
  }
  /// Consecutive numbers take turns among the filters, as evenly as a hash spreads the many packets of a burst.
  NodeId select_filter_in_turn(uint64_t number) const { return buckets[(number + seed) % kBucketCount]; }
  /// The servers are dealt to the sites in turn, and each is mirrored to the trackers of one site.
  NodeId select_tracker(uint32_t server, uint64_t hash) const {
    const std::vector<NodeId>& mirror = site_trackers[site_trackers.size() == 1 ? 0 : server % site_trackers.size()];
    return mirror.empty() ? kNoRoute : mirror[scale_hash(hash, mirror.size())];
  }

  Health health;
  NodeSet used;                  ///< For each role: the ready nodes or, if there are none, the degraded ones.
  std::vector<NodeId> filters;   ///< The used ones.
  std::vector<NodeId> trackers;  ///< Likewise.
  /// For each site: its used trackers or, if it has none, those of the next site that has some.
  std::vector<std::vector<NodeId>> site_trackers;
  uint64_t seed = 0;
  std::array<NodeId, kBucketCount> buckets{};
};

/// Returns the router that the lab plays for `node`: the first one of its site.
const RouterConfig& get_router(const ClusterConfig& cluster, const NodeConfig& node);

/// Computes where each flow goes: to which site on the Internet, and to which filter in that site's ECMP table.
///
/// A site announces the prefixes while it has a ready filter, and with a lower preference while it has a degraded one.
/// The flows of a site that loses its announcement spread over all others.
class RouteBuilder {
 public:
  RouteBuilder(const RouterSettings& settings, const ClusterConfig& cluster);

  Routes build_routes(const Health& health, uint64_t seed) const;
  /// Sends `fraction` of the flows to another site in all later routes.
  void move_flows(double fraction, Random& random);

 private:
  void assign_modulo(Routes& routes) const;
  void assign_resilient(Routes& routes) const;
  void assign_trackers(Routes& routes) const;

  Hashing hashing_;
  NodeSet filters_;
  NodeSet trackers_;
  std::array<double, kNodeCountMax> weights_{};
  size_t site_count_ = 0;
  std::array<size_t, kNodeCountMax> node_sites_{};
  std::vector<size_t> bucket_sites_;  ///< The site that is nearest to each bucket's players.
  /// By node and bucket. A bucket goes to its site's used filter with the lowest cost (weighted rendezvous hashing).
  /// The cost is 0 at the filter that has the bucket when all are used, so the shares are then exact, as in a router.
  std::array<std::vector<float>, kNodeCountMax> costs_;
};

}  // namespace seawall::lab
