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
  NodeId select_tracker(uint64_t hash) const {
    return trackers.empty() ? kNoRoute : trackers[scale_hash(hash, trackers.size())];
  }

  Health health;
  NodeSet used;                  ///< For each role: the ready nodes or, if there are none, the degraded ones.
  std::vector<NodeId> filters;   ///< The used ones.
  std::vector<NodeId> trackers;  ///< Likewise.
  uint64_t seed = 0;
  std::array<NodeId, kBucketCount> buckets{};
};

/// Computes the ECMP table of a router.
class RouteBuilder {
 public:
  RouteBuilder(const RouterSettings& settings, const ClusterConfig& cluster);

  Routes build_routes(const Health& health, uint64_t seed) const;

 private:
  void assign_modulo(Routes& routes) const;
  void assign_resilient(Routes& routes) const;

  Hashing hashing_;
  NodeSet filters_;
  NodeSet trackers_;
  std::array<double, kNodeCountMax> weights_{};
  /// By node and bucket. A bucket goes to the used filter with the lowest cost (weighted rendezvous hashing).
  /// The cost is 0 at the filter that has the bucket when all are used, so the shares are then exact, as in a router.
  std::array<std::vector<float>, kNodeCountMax> costs_;
};

}  // namespace seawall::lab
