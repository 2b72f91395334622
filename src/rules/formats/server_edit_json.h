#pragma once

#include <nlohmann/json_fwd.hpp>

#include "rules/changes/server_edit.h"

namespace seawall::rules {

/// The body of `POST /v1/rules/servers`.
nlohmann::json format_server_edit(const ServerEdit& edit);
/// Throws an Error or a JSON exception for a bad value, and an Error for an unknown key.
ServerEdit parse_server_edit(const nlohmann::json& body);

/// Adds the server `name`, in the form of `PUT /v1/servers/NAME`, to `edit`. The keys that only a reply has are
/// ignored.
void add_named_server(const std::string& name, const nlohmann::json& object, ServerEdit& edit);
/// Reads the body of `POST /v1/servers`.
ServerEdit parse_named_server_edit(const nlohmann::json& body);

/// Throws an Error unless `object` is an object that has no key outside `keys`.
void require_json_object(const nlohmann::json& object, std::initializer_list<std::string_view> keys);

}  // namespace seawall::rules
