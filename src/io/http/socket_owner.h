#pragma once

#include <sys/types.h>

#include <optional>

#include "base/address.h"

namespace seawall {

/// Returns the user who owns the server's end of a TCP connection within this machine. Returns no value if
/// the kernel does not tell.
std::optional<uid_t> find_server_user_id(const Endpoint& server, const Endpoint& client);

}  // namespace seawall
