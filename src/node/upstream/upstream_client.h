#pragma once

#include <nlohmann/json_fwd.hpp>

#include "config/cluster_config.h"
#include "config/secrets.h"

// Both functions throw HttpError 503 if no voter can answer.
namespace seawall::upstream {

/// Returns the body of `GET /v1/upstream`, merged from all voters.
nlohmann::json fetch_upstream_state(const ClusterConfig& cluster, const Secrets& secrets, bool includes_proposals);

/// Sends `body` to the first voter that can run `command`, and returns its reply. A repeated command is harmless.
nlohmann::json send_upstream_command(const ClusterConfig& cluster, const Secrets& secrets, const std::string& command,
                                     const nlohmann::json& body);

}  // namespace seawall::upstream
