#pragma once

#include <functional>
#include <memory>

#include "node/admin/admin_api.h"
#include "node/admin/impact_scan.h"
#include "rules/changes/impact.h"
#include "rules/changes/rule_editor.h"

namespace seawall {

/// Carries out the change requests that this node receives. It checks a request against its own session table,
/// and then leaves it to the primary. Any number of threads may call it.
class RuleChanger {
 public:
  /// What a request would make of the set that this node runs, if it were confirmed.
  struct Preview {
    rules::Spec active;
    rules::Spec proposed;
    rules::ChangeResult result;
    bool needs_session_check = false;
    double session_share_min = 0;  ///< A change that affects a smaller share of the sessions is no hazard.
  };

  explicit RuleChanger(AdminApi& api) : api_(api) {}

  /// Returns once every ready filter runs the result. Throws HttpError unless the request succeeds. Abandons the
  /// request when the client of `response` disconnects, unless that is null. `may_be_repeated` states that the client
  /// chose the id. Holds no `memory` while it waits for the primary.
  rules::ChangeResult submit_request(rules::ChangeRequest request, bool may_be_repeated, MemoryReservation& memory,
                                     HttpResponse* response);

  Preview preview_request(rules::ChangeRequest request);
  /// Scans the sessions, and adds their hazards to `preview`.
  rules::Impact analyze_impact(Preview& preview, const ScanStopCondition& may_stop,
                               const std::function<void(double fraction)>& report_progress);

 private:
  rules::SessionCheck check_sessions(rules::ChangeRequest request, Instant deadline);
  rules::ChangeResult send_to_primary(const rules::ChangeRequest& request, HttpResponse* response);
  /// Activates a push without a merge, if the primary confirms that the cluster has no rule set.
  rules::ChangeResult push_first_rules(const rules::ChangeRequest& request, const replication::Status& status,
                                       HttpResponse* response);
  replication::Status get_status();

  AdminApi& api_;
  ImpactScanner scanner_{std::chrono::seconds{10}};
};

/// Throws the HttpError for a result that is not a success.
void require_change_success(const rules::ChangeResult& result);

}  // namespace seawall
