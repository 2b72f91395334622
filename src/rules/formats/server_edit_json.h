#pragma once

#include <nlohmann/json_fwd.hpp>

#include "rules/changes/server_edit.h"

namespace seawall::rules {

/// The body of `POST /v1/rules/servers`.
nlohmann::json format_server_edit(const ServerEdit& edit);
/// Throws an Error or a JSON exception for a bad value, and an Error for an unknown key.
ServerEdit parse_server_edit(const nlohmann::json& body);

}  // namespace seawall::rules
