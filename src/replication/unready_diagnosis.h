#pragma once

#include <functional>
#include <string>

#include "replication/catch_up/subscriber.h"
#include "replication/health/health_monitor.h"
#include "replication/rules/rule_runner.h"

namespace seawall::replication {

/// Tells the operator which step keeps this node from being ready, and which peers that step waits for.
class UnreadyDiagnosis {
 public:
  UnreadyDiagnosis(Core& core, const HealthMonitor& health, const SnapshotLoader& loader, const Subscriber& subscriber,
                   const RuleRunner& rule_runner);

  /// Returns an empty string if the node is ready.
  [[nodiscard]] std::string describe_wait() const;
  /// Reports the description as an event after kProgressTimeout, and whenever the wait has doubled.
  void report_lasting_wait();

 private:
  [[nodiscard]] std::string describe_cause(UnreadyStep step) const;
  [[nodiscard]] std::string describe_voters() const;
  /// Returns an empty string unless the site waits for data directories or a bootstrap.
  [[nodiscard]] std::string describe_missing_data() const;
  [[nodiscard]] std::string describe_unlisted_nodes() const;
  [[nodiscard]] std::string describe_transfer() const;
  [[nodiscard]] std::string describe_missing_quorum() const;
  [[nodiscard]] std::string describe_rules() const;
  [[nodiscard]] std::string format_node(std::optional<NodeId> node) const;
  [[nodiscard]] std::string format_nodes(const std::function<bool(NodeId)>& is_selected) const;

  Environment& environment_;
  const Clock& clock_;
  const Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  const LocalState& local_;
  const HealthMonitor& health_;
  const SnapshotLoader& loader_;
  const Subscriber& subscriber_;
  const RuleRunner& rule_runner_;
  Instant ready_time_;
  Duration reported_wait_{};
};

}  // namespace seawall::replication
