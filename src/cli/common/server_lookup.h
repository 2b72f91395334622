/// Resolves the servers that a command's arguments name.
#pragma once

#include <string>

#include "io/http/admin_client.h"

namespace seawall {

/// Returns the name of the listed server that has `identifier` as its name, its address or an ADDRESS:PORT. Throws an
/// Error unless that is one server with a name.
std::string resolve_server_name(const AdminClient& client, const std::string& identifier);

}  // namespace seawall
