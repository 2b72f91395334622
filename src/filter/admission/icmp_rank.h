#pragma once

#include <optional>

#include "filter/shared_state.h"

namespace seawall::filter {

/// Returns the rank in the ICMP budget of `packet`, whose destination is protected, or nothing if it is unrelated.
std::optional<Rank> rank_icmp(const Packet& packet, const SharedState& state, const rules::RuleSet& rules,
                              FlowCache::Time now);

}  // namespace seawall::filter
