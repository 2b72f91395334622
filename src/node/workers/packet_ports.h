#pragma once

#include "config/cluster_config.h"
#include "io/datagram/port_group.h"
#include "node/workers/packet_plane.h"

namespace seawall {

/// How long a worker lets packets collect into a batch; see ReceivePacer and journal/datagram-batching.md.
inline constexpr std::chrono::microseconds kWorkerReceiveInterval{225};

/// Binds the node's packet address and interfaces, with one port per worker.
PortGroup open_packet_ports(const ClusterConfig& cluster, const NodeConfig& node);

/// Appends the counters and gauges of a node's packet ports.
void append_port_values(const PortGroupStatus& status, const NodeConfig& node, std::vector<NamedValue>& values);

}  // namespace seawall
