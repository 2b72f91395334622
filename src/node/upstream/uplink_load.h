#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/upstream_config.h"
#include "node/upstream/flow_match.h"

namespace seawall::upstream {

/// The last second of the traffic from the Internet to one site.
struct SiteTraffic {
  double bits_per_second = 0;
  std::vector<FloodSample> samples;  ///< Of the packets without a session.
};

using TrafficBySite = std::map<std::string, SiteTraffic>;

/// The load of one site's uplinks. A packet does not show by which of them it arrived, so the load of the fullest is
/// known only between two bounds, which are equal for a single uplink.
struct UplinkLoad {
  std::string site;
  std::string names;  ///< Such as "transit1+transit2".
  double capacity = 0;
  double capacity_min = 0;  ///< Of the smallest uplink.
  double bits_per_second = 0;
  double percent_min = 0;  ///< If all traffic is spread by capacity.
  double percent_max = 0;  ///< If the traffic without a session all takes the smallest uplink.
};

/// Returns one load for each site that has an uplink.
std::vector<UplinkLoad> compute_uplink_loads(const std::vector<UplinkConfig>& uplinks, const TrafficBySite& traffic);

}  // namespace seawall::upstream
