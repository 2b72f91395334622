#pragma once

#include "config/cluster_config.h"
#include "config/secrets.h"

namespace seawall {

/// Throws an Error if an upgrade with the cluster file of `directory` would end a failover between routers without the
/// operator's decision, or would leave a node of commit 6a3d1eb unable to restart.
void require_return_paths(const ClusterDirectory& directory, const ClusterConfig& cluster, const Secrets& secrets);

}  // namespace seawall
