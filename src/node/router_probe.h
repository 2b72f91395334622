#pragma once

#include <memory>

#include "node/workers/worker_pool.h"
#include "replication/model/routing.h"

namespace seawall {

/// Asks the routers whether they use another filter, which no node can tell once that filter is cut off from the nodes.
///
/// A filter that has withdrawn for being behind sends a query through each router's tunnel to the address that all
/// filters share. The router forwards it to a filter in use, if it has one, and that answers through the same tunnel.
/// Without an answer the filter returns, so a router that does not forward queries costs no traffic.
class RouterProbe {
 public:
  /// Does nothing unless `node` is a filter that shares its packet address.
  RouterProbe(const ClusterConfig& cluster, const NodeConfig& node, const WorkerPool& workers);
  ~RouterProbe();

  /// Returns the routers through which a query of the last kPeerTimeout was answered. Any thread may call it.
  [[nodiscard]] replication::RouterSet get_answering_routers() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace seawall
