/// Which sessions on a server's ports are its tenant's. Those that the ports had at the assignment are recorded in the
/// rule set, and stay hidden until a node has forwarded a packet of theirs. See journal/sessions-of-a-tenant.md.
#pragma once

#include <functional>
#include <optional>

#include "node/admin/admin_api.h"
#include "rules/changes/server_edit.h"

namespace seawall {

/// Returns true if `edit` assigns a server in this node's set. It then throws HttpError 503 unless this node is
/// current, because record_former_flows would fail.
bool prepare_assignment(AdminApi& api, const rules::ServerEdit& edit);

/// Call it once `edit` is active as `version`. Scans the sessions of those of its servers whose scan is pending,
/// records them in the rule set, and returns the resulting version. Throws HttpError if the scan or the change fails.
std::optional<uint64_t> record_former_flows(AdminApi& api, const rules::ServerEdit& edit, const std::string& author,
                                            uint64_t version, MemoryReservation& memory);

/// Records in the rule set those `entries` whose port its tenant got at or after `export_time`, in seconds since 1970.
/// Throws HttpError if this node is not current, or the change fails.
void record_imported_flows(AdminApi& api, std::span<const SessionEntry> entries, int64_t export_time,
                           MemoryReservation& memory);

/// Call it after an assignment, without a lock. It sleeps for up to 1.7 s, until a new session passes the test below.
void wait_until_new_sessions_are_visible(AdminApi& api);

/// Returns a test of whether the tenant of `customer` may see a session of that server. It may ask the other nodes.
std::function<bool(const SessionEntry&)> make_ownership_test(AdminApi& api, const rules::Customer& customer);

}  // namespace seawall
