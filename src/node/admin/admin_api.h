#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "io/http/http_message.h"
#include "node/replica/replica_task.h"
#include "node/workers/worker_context.h"
#include "replication/replica.h"

namespace seawall {

namespace storage {
class RuleStore;
}

/// What an endpoint group needs from its node. A group is a file `NAME_endpoints.cpp` with a function
/// `void add_NAME_endpoints(AdminApi&)`, registered in node/admin/endpoints.cpp. The API outlives every handler.
class AdminApi {
 public:
  virtual ~AdminApi() = default;

  /// Adds a route, such as ("GET", "/v1/servers/{name}", Scope::kServersRead), to the admin port.
  virtual void add_route(std::string method, std::string path, RouteAccess access, HttpHandler handler) = 0;
  /// Adds a GET route to the read-only monitor port, which has no authentication.
  virtual void add_monitor_route(std::string path, HttpHandler handler) = 0;

  /// Runs `task` on the replication thread and waits until it returns; its exception is rethrown here. `task` must
  /// take well under a millisecond. Throws HttpError 503 if the node is stopping.
  virtual void run_on_replica(const ReplicaTask& task) = 0;
  /// Runs `start` on the replication thread and waits for the request's result. Returns its message on success.
  /// Throws HttpError 409 for a refusal and 503 if no primary answered.
  virtual std::string run_request(const RequestStarter& start) = 0;

  /// The encoded form of the rule set that the workers run, with its author and time.
  virtual std::optional<replication::RuleSet> get_active_rules() = 0;
  /// The history of the rule sets that this node has run.
  virtual const storage::RuleStore& get_rule_store() const = 0;

  /// The configuration, the table and the active rule set.
  virtual WorkerContext& get_context() = 0;
  /// The body of `GET /v1/status`.
  virtual nlohmann::json get_status() = 0;
  /// See replication::Environment::get_class_move_progress.
  virtual void set_class_move_progress(const replication::ClassMoveProgress& progress) = 0;
  /// `listener` runs on the replication thread after each activation of a rule set. Set it before that thread starts.
  virtual void set_activation_listener(std::function<void()> listener) = 0;
  /// A handler that waits or loops returns soon after this becomes true.
  virtual bool is_stopping() const = 0;
};

}  // namespace seawall
