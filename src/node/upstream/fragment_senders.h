#pragma once

#include <span>
#include <thread>

#include "attacks/join_counter.h"
#include "node/admin/admin_api.h"
#include "node/upstream/flow_match.h"

// A later fragment has no ports, so a FlowSpec rule on fragments matches every session of its addresses. Every mirror
// copies all fragments, so the trackers know which sessions have sent one. The filters know those whose first fragment
// they have held in vain, because a rule has dropped the later ones.
namespace seawall::upstream {

/// Returns a thread that remembers the sessions in `rings` until they end, and adds the route that lists
/// them. Each worker appends to its ring the session of every inbound first fragment.
std::jthread start_fragment_sender_recorder(AdminApi& api, std::vector<const attacks::JoinCounter*> rings);

/// Returns the sessions that one of `matches` includes and that a node has seen a fragment of. Beyond
/// Exemptions::kCountMax for a match, it may omit some. Throws an Error if no tracker answers.
std::vector<SessionKey> fetch_fragment_senders(AdminApi& api, std::span<const FlowMatch> matches);

}  // namespace seawall::upstream
