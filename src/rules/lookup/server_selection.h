/// Turns the names that commands take in place of an address into addresses and ports.
#pragma once

#include "rules/model/spec.h"
#include "session/service_selector.h"

namespace seawall::rules {

/// Returns false if `text` is meant as an address, a prefix or ADDRESS:PORT, even an invalid one.
bool is_server_name(std::string_view text);

/// Returns the servers of `spec` that have `name`, one for each address. Throws an Error if there is none.
std::vector<const Server*> get_named_servers(const Spec& spec, std::string_view name);

/// Selects the services of the servers `name`, and all of each address that they do not share. Throws an Error if there
/// is no such server.
ServiceSelector select_named_servers(const Spec& spec, std::string_view name);

}  // namespace seawall::rules
