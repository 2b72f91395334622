#pragma once

#include <optional>
#include <string>

#include "replication/core/peer_table.h"
#include "replication/model/stop_decision.h"

namespace seawall::replication {

// The primary's checks of changes to the set of running nodes. Each returns the reason for a refusal, or nothing.
// With at most three voters and one change at a time, the quorums of successive rosters overlap.

/// Adds or updates `node` in `roster`, as requested through `source`. A node that publishes its own entry keeps
/// running.
std::optional<std::string> put_in_roster(const PeerTable& peers, NodeId source, const RosterEntry& node,
                                         const NodeSet& stopping_nodes, Roster& roster);
std::optional<std::string> remove_from_roster(const PeerTable& peers, NodeId node, const NodeSet& stopping_nodes,
                                              Roster& roster);
/// A drain waits this long for enough other nodes to be ready and routed. A router whose BFD session is down may take a
/// second to restore it.
inline constexpr Duration kReplacementTimeout = std::chrono::seconds(2);
/// A node waits this long for the decision on its drain.
inline constexpr Duration kDrainRequestTimeout = 2 * kReplacementTimeout;
/// Applies check_stop to the peers' summaries. `stopping_nodes` were allowed to stop, though they may not say so yet.
std::optional<StopRefusal> check_drain(const PeerTable& peers, NodeId node, DrainPurpose purpose,
                                       const NodeSet& stopping_nodes);
/// Returns true if others of the role of `node` are ready at every router, but none was for a whole tick yet. Its
/// leaving would then start a hold; see TickClock::must_restart_hold.
bool has_only_new_replacements(const PeerTable& peers, NodeId node, const NodeSet& stopping_nodes);

}  // namespace seawall::replication
