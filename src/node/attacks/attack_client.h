#pragma once

#include "config/secrets.h"
#include "io/http/admin_client.h"
#include "node/attacks/attack_query.h"

namespace seawall {

inline constexpr const char* kTrafficReportPath = "/v1/filter/traffic";

/// Calls `use_node` for all `nodes` at once. Returns the number of calls that threw no exception.
size_t call_nodes(const std::vector<NodeConfig>& nodes, const std::function<void(const NodeConfig&)>& use_node);
/// The same for the voters of `cluster`. Throws HttpError 503 if no call succeeds and a voter does not know the
/// request.
size_t call_voters(const ClusterConfig& cluster, const std::function<void(const NodeConfig&)>& use_voter);

/// Asks every voter, and returns the newest copy of each event, the active ones first. Returns no value if none
/// answers.
std::optional<std::vector<attacks::Event>> fetch_attacks(const ClusterConfig& cluster, const Secrets& secrets,
                                                         const AttackQuery& query, std::chrono::milliseconds timeout);

}  // namespace seawall
