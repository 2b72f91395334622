/// The JSON forms in the replies of the admin API and in the output of the rule commands.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>

#include "rules/changes/change_log.h"
#include "rules/changes/diff.h"
#include "rules/changes/impact.h"

namespace seawall::rules {

nlohmann::json format_server_json(const Server& server);
/// `rule` must have an expiry time.
nlohmann::json format_block_json(const Rule& rule);
nlohmann::json format_record_json(const ChangeRecord& record);
nlohmann::json format_changes_json(std::span<const Change> changes);
nlohmann::json format_impact_json(const Impact& impact);

}  // namespace seawall::rules
