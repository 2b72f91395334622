#include "node/spare_check.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace seawall {
namespace {

using nlohmann::json;

bool can_replace(const json& other, const json& self, SpareCheckStage stage) {
  if (other.at("state") == "unreachable" || other.at("role") != self.at("role")) return false;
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

}  // namespace seawall
