#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace seawall {

struct SiteProblem {
  std::string text;
  /// Some new players get no session. Otherwise the problem is only a warning.
  bool stops_joins = false;
};

/// Returns the problems of the sites and of the links between them, given the statuses of all `nodes`.
std::vector<SiteProblem> assess_sites(const nlohmann::json& nodes);

}  // namespace seawall
