#include "node/spare_check.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace seawall {
namespace {

using nlohmann::json;

bool can_replace(const json& other, const json& self, SpareCheckStage stage) {
  // A node of release 0.1.0 does not tell whether it is stopping.
  if (!other.contains("is_stop_pending") || other.at("role") != self.at("role")) return false;
  if (stage == SpareCheckStage::kApproval && other.at("is_stop_pending")) return false;
  const auto is_not_below = [&](const char* field) { return other.at(field) >= self.at(field); };
  const bool has_routers =
      self.at("connected_router_count") == 0 ||
      (is_not_below("connected_router_count") && other.at("connected_router_count") == other.at("router_count"));
  const bool is_ready = other.at("state") == "ready";
  if (self.at("is_voter")) return has_routers && is_ready && other.at("is_voter");
  const bool is_equivalent = other.at("state") == "degraded" && other.at("is_verified") && is_not_below("log_index") &&
                             is_not_below("session_count") && is_not_below("rule_version");
  return has_routers && (is_ready || is_equivalent);
}

}  // namespace

bool has_replacements(const json& self, const json& nodes, SpareCheckStage stage) {
  const auto count = std::ranges::count_if(
      nodes, [&](const json& other) { return other.at("name") != self.at("name") && can_replace(other, self, stage); });
  return count >= (self.at("is_voter") ? 2 : 1);
}

std::optional<size_t> find_router_count_max(const json& nodes) {
  std::optional<size_t> count_max;
  for (const json& node : nodes) {
    if (node.at("state") != "ready" && node.at("state") != "degraded") continue;
    count_max = std::max(count_max.value_or(0), node.at("connected_router_count").get<size_t>());
  }
  return count_max;
}

}  // namespace seawall
