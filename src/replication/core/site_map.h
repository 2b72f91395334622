#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "replication/model/roster.h"
#include "replication/model/timing.h"

namespace seawall::replication {

/// The longest round trip between two sites at which the leases hold. Other timeouts grow by at most this much.
inline constexpr Duration kSiteRoundTripMax = std::chrono::milliseconds(60);
static_assert(convert_from_fast_clock(kCurrentLease) > kSiteRoundTripMax + 2 * kPollInterval,
              "a node must stay current although a reply from another site is late by a poll interval");

/// The site of each node, and the round trip from this node to each site.
///
/// Unless every entry of the roster names a site, all nodes are at one. Nodes that are restarted in turn to add the key
/// therefore never look like two sites.
class SiteMap {
 public:
  void set_roster(const Roster& roster, NodeId local_id);
  void record_round_trip(NodeId node, Duration round_trip, Instant now);

  [[nodiscard]] bool has_several_sites() const { return site_nodes_.size() > 1; }
  /// Returns true if several sites have filters. Each router then announces the protected prefixes only while it has a
  /// ready filter, or with a lower preference while it has a degraded one.
  [[nodiscard]] bool is_anycast() const { return is_anycast_; }
  /// Returns the nodes of each site.
  [[nodiscard]] const std::vector<NodeSet>& list_sites() const { return site_nodes_; }
  /// Returns the nodes at the site of `node`.
  [[nodiscard]] const NodeSet& get_site_nodes(NodeId node) const { return site_nodes_[site_indexes_.at(node)]; }
  [[nodiscard]] const NodeSet& get_local_nodes() const { return site_nodes_.front(); }
  [[nodiscard]] bool is_local(NodeId node) const { return site_indexes_.at(node) == 0; }
  [[nodiscard]] const std::string& get_site_name(NodeId node) const { return links_[site_indexes_.at(node)].site_name; }
  /// Returns the shortest recent round trip to the site of `node`, if that is another site and has ever answered.
  [[nodiscard]] std::optional<Duration> find_round_trip(NodeId node) const;
  /// Returns the time that a timeout must add for the distance to `node`. It is zero within a site.
  [[nodiscard]] Duration get_link_delay(NodeId node) const;
  /// The wait for a poll and the round trip both count against the lease, so a node with a distant site polls sooner.
  [[nodiscard]] Duration get_poll_interval() const;

 private:
  /// The minimum over two windows leaves out queueing, and follows a longer route after two windows.
  struct Link {
    std::string site_name;
    Instant window_start = kNever;
    Duration round_trip_min = Duration::max();
    Duration previous_round_trip_min = Duration::max();
  };

  /// The local site comes first in both.
  std::vector<NodeSet> site_nodes_;
  std::vector<Link> links_;
  std::array<uint8_t, kNodeCountMax> site_indexes_{};
  bool is_anycast_ = false;
};

}  // namespace seawall::replication
