#pragma once

#include "config/cluster_config.h"

namespace seawall::lab {

/// Plays the router and the next hop for the nodes whose `peer_address` is at the address of `local`, on behalf of the
/// lab at `lab_address`. It serves one run after another, and returns only by throwing an Error.
[[noreturn]] void run_agent(const ClusterConfig& cluster, const Endpoint& local, const Address& lab_address);

}  // namespace seawall::lab
