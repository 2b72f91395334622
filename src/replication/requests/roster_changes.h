#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "replication/core/peer_table.h"

namespace seawall::replication {

// The primary's checks of changes to the set of running nodes. Each returns the reason for a refusal, or nothing.
// With at most three voters and one change at a time, the quorums of successive rosters overlap.

/// Adds or updates `node` in `roster`.
std::optional<std::string> put_in_roster(const RosterEntry& node, Roster& roster);
std::optional<std::string> remove_from_roster(const PeerTable& peers, NodeId node, Roster& roster);
/// A drain waits this long for enough other nodes to be ready and routed. A router whose BFD session is down may take a
/// second to restore it.
inline constexpr Duration kReplacementTimeout = std::chrono::seconds(2);
/// Requires a quorum and a ready filter without `node`, and a replacement at each router that has a session with it.
/// `stopping_nodes` were allowed to stop, though they may not say so yet.
std::optional<std::string> check_drain(const PeerTable& peers, NodeId node, const NodeSet& stopping_nodes);
/// Requires an insert quorum without `node` and the other stopping nodes.
std::optional<std::string> check_stop(const PeerTable& peers, NodeId node, const NodeSet& stopping_nodes);
/// Identifies the message of check_stop in a response. Drain reads it, so it is part of the wire format.
inline constexpr std::string_view kNoInsertQuorumText = "too few to establish sessions";
/// Returns a warning if the nodes that remain after the stop of `node` lack the insert or the activation quorum, which
/// check_drain does not require. Otherwise returns an empty string.
std::string describe_quorum_loss(const PeerTable& peers, NodeId node, const NodeSet& stopping_nodes);
/// Returns true if others of the role of `node` are ready at every router, but none was for a whole tick yet. Its
/// leaving would then start a hold; see TickClock::must_restart_hold.
bool has_only_new_replacements(const PeerTable& peers, NodeId node, const NodeSet& stopping_nodes);

}  // namespace seawall::replication
