#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace seawall {

/// Packets to one prefix that one role has seen and the other has not.
struct TrafficMismatch {
  std::string prefix;
  double missing_share = 0;  ///< A lower bound, from 0 to 1.
  std::string window_seconds;
};

struct TrafficComparison {
  std::vector<TrafficMismatch> unfiltered;  ///< In the mirror, and at no filter. The largest share comes first.
  std::vector<TrafficMismatch> unmirrored;  ///< Forwarded by a filter, and not in the mirror. Likewise.
  /// Like `unfiltered` if the GRE mirrors of different senders copy different packets, which is unknown.
  std::vector<TrafficMismatch> unfiltered_or_duplicated;
  bool are_filters_unused = false;  ///< Some prefix is unfiltered, and the filters receive nothing for any.
};

/// Compares the PrefixTraffic windows in the status of every node. A packet counts as missing from a role only if every
/// node of that role that was in use reports the window, and neither timing nor sampling explains the difference.
TrafficComparison compare_traffic(const nlohmann::json& nodes);

}  // namespace seawall
