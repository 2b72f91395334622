#pragma once

#include "node/node_status.h"
#include "replication/model/stop_decision.h"

namespace seawall {

enum class StopStage : uint8_t {
  kBeforeWithdrawal,
  /// An earlier drain was approved, so only the quorum is in question.
  kAfterDrain,
  /// The routers have just moved, and the replacements must still be there.
  kAfterWithdrawal,
};

/// Decides a stop for which no primary answers, from the statuses of the `nodes` of `config`. The stop of `self` must
/// have been pending before they were asked, so that of two nodes that stop together at least one sees the other's.
///
/// A silent voter counts for the quorum if the log of `self` lists it as a member: it has not stopped, and was not
/// missing when a primary last decided.
std::optional<replication::StopRefusal> check_stop_without_primary(const NodeStatus& self, const NodeStatuses& nodes,
                                                                   const ClusterConfig& config, StopStage stage);

}  // namespace seawall
