#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace seawall {

struct UpstreamProblem {
  std::string text;
  bool harms_players = false;
};

/// Returns what the status of every node says about the uplinks and the announcements.
std::vector<UpstreamProblem> assess_upstream(const nlohmann::json& nodes);

}  // namespace seawall
