#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>

namespace seawall {

/// A filter checks its replacements before it withdraws from the routers, and again once they have moved.
enum class SpareCheckStage : uint8_t { kApproval, kConfirmation };

/// Decides a stop for which no primary answers: returns true if others among the `nodes` of a cluster status replace
/// the node whose status is `self`. Its stop must have been pending before they were asked, so that of two nodes that
/// stop together at least one sees the other's. kConfirmation therefore accepts a node whose stop is pending.
bool has_replacements(const nlohmann::json& self, const nlohmann::json& nodes,
                      SpareCheckStage stage = SpareCheckStage::kApproval);

}  // namespace seawall
