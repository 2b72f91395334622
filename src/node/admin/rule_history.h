/// What the rule histories of the nodes tell about earlier versions, also where the change log does not reach back.
#pragma once

#include <vector>

#include "node/admin/admin_api.h"
#include "rules/changes/change_log.h"
#include "rules/changes/change_request.h"

namespace seawall {

/// Returns the newest version of this node's history that undoes exactly the last push or rollback of `log`. Throws
/// HttpError 404 if there is none.
uint64_t find_previous_policy(AdminApi& api, const rules::ChangeLog& log, rules::ServerChoice server_choice);

/// Returns the servers that `proposed` adds to `active`, and that a set of this node's history already had. Returns
/// all added servers if the history does not reach back to version 1.
std::vector<rules::Server> list_restored_servers(AdminApi& api, const rules::Spec& active, const rules::Spec& proposed);

}  // namespace seawall
