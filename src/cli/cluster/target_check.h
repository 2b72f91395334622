/// Whether the builds of an upgrade can run in the cluster.
#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "cli/cluster/upgrade_plan.h"
#include "io/http/admin_client.h"

namespace seawall {

/// Throws an Error if one of `nodes`, or the target of a due step, is commit 1fad856 or earlier.
void require_supported_releases(const UpgradePlan& plan, const NodeStatuses& nodes);

/// If the step's program cannot read the rule set that `ready_node` runs, returns a message that says so.
std::optional<std::string> check_active_rules(const ClusterDirectory& directory, const AdminClient& ready_node,
                                              const UpgradeStep& step, Duration timeout);
/// The same for the set in the local data directory of the step's node, which may be running, hung or dead.
std::optional<std::string> check_stored_rules(const ClusterDirectory& directory, uint64_t cluster_id,
                                              const UpgradeStep& step, Duration timeout);

}  // namespace seawall
