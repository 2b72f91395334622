#pragma once

#include <map>
#include <optional>
#include <vector>

#include "replication/core/core.h"
#include "replication/rules/rule_coordinator.h"

namespace seawall::replication {

/// Decides operators' requests on the primary, in arrival order. Senders repeat a request until it is answered, and
/// the log remembers the tokens that it accepted, so a request survives a view change and takes effect once.
class RequestServer {
 public:
  RequestServer(Core& core, RuleCoordinator& rules);

  void handle_request(NodeId source, const Request& request);
  /// Appends the records that are due. The state must include every earlier record.
  void decide(std::vector<Record>& records);

 private:
  struct Job {
    NodeId source = 0;
    Request request;
    Instant start_time;
    Instant activity_time;  ///< Of the last repetition of the request, or of the decision.
    std::optional<RequestResult> result;
    RuleCoordinator::PushProgress push_progress;
  };

  /// A drain or stop that was granted, and that the node's summary does not show yet.
  struct Grant {
    uint64_t incarnation = 0;
    bool is_stop = false;
    Instant time;
  };

  std::optional<RequestResult> evaluate_drain(const Job& job);
  /// Returns true once `node` has reported the granted state, or can no longer act on `grant`. Silence ends no grant.
  [[nodiscard]] bool has_grant_ended(NodeId node, const Grant& grant) const;
  std::optional<RequestResult> evaluate_abandonment(const Job& job, const NodeSet& nodes, std::vector<Record>& records);
  /// Makes a change of the rules wait for the nodes that a recovery misses, and fails it after kProgressTimeout.
  std::optional<RequestResult> defer_rule_change(const Job& job);
  std::optional<RequestResult> evaluate(Job& job, std::vector<Record>& records);
  /// Returns the nodes that may have been allowed to drain without their summaries showing it.
  [[nodiscard]] NodeSet find_stopping_nodes() const;

  Clock& clock_;
  const Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  Outbox& outbox_;
  RuleCoordinator& rules_;
  std::vector<Job> jobs_;
  std::map<NodeId, Grant> grants_;
};

}  // namespace seawall::replication
