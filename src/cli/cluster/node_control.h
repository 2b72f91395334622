#pragma once

#include <functional>
#include <optional>

#include "base/time.h"
#include "config/secrets.h"
#include "io/http/admin_client.h"
#include "node/drain_override.h"
#include "node/node_status.h"

namespace seawall {

inline constexpr std::chrono::seconds kReadyTimeout{120};
inline constexpr std::chrono::seconds kStatusTimeout{2};
/// Covers a node's own timeouts for a request to the primary and for the routers to move.
inline constexpr std::chrono::seconds kControlRequestTimeout{60};

/// The steps on one node that `drain`, `upgrade` and `cluster` share. Each throws an Error on a refusal or failure.
/// All but find_status show their own progress.
class NodeControl {
 public:
  NodeControl(const NodeConfig& node, const Secrets& secrets) : client_(node, secrets) {}

  /// Returns no value if the node does not answer.
  /// With `must_authenticate`, a CertificateError propagates instead of counting as no answer.
  std::optional<NodeStatus> find_status(bool must_authenticate = false) const;
  /// Returns once the routers have moved.
  /// With `is_leaving`, the node then also leaves the membership.
  void drain_node(DrainOverride drain_override = DrainOverride::kNone, bool is_leaving = false,
                  DrainPurpose purpose = DrainPurpose::kKeepRunning) const;
  void resume_node() const;
  /// Drains the node and makes its process exit.
  void stop_node(bool is_forced = false) const;

  /// Returns the first status that is `ready` with BFD to `router_count` routers, or to all that the node lists.
  NodeStatus wait_until_ready(Duration timeout, size_t router_count = 0) const;
  /// Returns the first status for which `describe_problem` returns an empty text.
  NodeStatus wait_for_status(Duration timeout,
                             const std::function<std::string(const NodeStatus&)>& describe_problem) const;

 private:
  AdminClient client_;
};

/// Returns "exit code 1" or "signal 9" for a status that waitpid returned.
std::string describe_exit(int wait_status);

}  // namespace seawall
