#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "io/http/http_message.h"
#include "node/admin/admin_api.h"
#include "session/selector.h"

// What the endpoints for live sessions and for their history share.
namespace seawall {

/// Reads the parameters `client`, `server` and `protocol`. With a `rule_set`, `server` may be a name.
SessionSelector parse_selector(const HttpRequest& request, const rules::RuleSet* rule_set = nullptr);
/// Reads the parameter `limit`.
size_t parse_limit(const HttpRequest& request);

/// Bounds a listed session as a JSON value and as text.
inline constexpr size_t kListedSessionBytesMax = 2048;

/// Returns the idle timeouts of the active rule set, or zeros without one.
std::array<int32_t, kTimeoutClassCount> get_timeout_ticks(const WorkerContext& context);

nlohmann::json format_session(const SessionEntry& entry);

/// Calls `visit` with each partition's selected sessions and the fraction of the table that is done. It reads the
/// table on the caller's thread. Throws HttpError 503 unless the table is complete.
void scan_sessions(AdminApi& api, const SessionSelector& selector,
                   const std::function<void(std::span<const SessionEntry>, double fraction)>& visit);

/// A reply of JSON lines: any number of {"progress": FRACTION}, then the result.
class ProgressReply {
 public:
  ProgressReply(AdminApi& api, HttpResponse& response);

  /// Sends a line if one is due. Throws an Error if the client has disconnected or the node is stopping.
  void report_progress(double fraction);
  /// Reserves `byte_count` of `memory`, and reports progress while it waits. Then sends what `compute` returns, or
  /// {"error": MESSAGE}.
  void send_result(MemoryReservation& memory, size_t byte_count, const std::function<nlohmann::json()>& compute);

 private:
  AdminApi& api_;
  HttpResponse& response_;
  Instant next_report_;
};

}  // namespace seawall
