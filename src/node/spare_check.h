#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>

namespace seawall {

/// A filter checks its replacements before it withdraws from the routers, and again once they have moved.
enum class SpareCheckStage : uint8_t { kApproval, kConfirmation };

/// Decides a stop for which no primary answers: returns true if others among the `nodes` of a cluster status replace
/// the node whose status is `self`. Its stop must have been pending before they were asked, so that of two nodes that
/// stop together at least one sees the other's. kConfirmation therefore accepts a node whose stop is pending.
bool has_replacements(const nlohmann::json& self, const nlohmann::json& nodes,
                      SpareCheckStage stage = SpareCheckStage::kApproval);

/// Returns the highest `connected_router_count` among the `nodes` of a cluster status that are in service, if any is.
std::optional<size_t> find_router_count_max(const nlohmann::json& nodes);

}  // namespace seawall
