#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/time.h"
#include "config/cluster_config.h"

namespace seawall::lab {

/// The locations of a cluster that the lab starts, and the distances between them. It is empty for a single site.
struct SiteLayout {
  std::vector<std::string> names;
  std::map<std::pair<std::string, std::string>, Duration> round_trips;  ///< The lower name is first.

  Duration get_round_trip(const NodeConfig& first, const NodeConfig& second) const;

  /// Deals the nodes of each role to the sites in turn, so that three sites have a voter each, and gives each site a
  /// router. `config` must be a loopback cluster.
  void assign_sites(ClusterConfig& config) const;
};

class Section;

/// Reads [[site]].
SiteLayout read_site_layout(const Section& root, unsigned filter_count);

}  // namespace seawall::lab
