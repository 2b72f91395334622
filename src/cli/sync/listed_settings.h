#pragma once

#include <optional>
#include <set>
#include <span>

#include "cli/sync/pterodactyl_client.h"
#include "rules/model/spec.h"

// A panel states ports, but no limits, profiles or timeouts. These functions find the settings that the operator has
// given a synced server. `listed` is always that server's entries, one for each address.
namespace seawall {

const rules::Server* find_entry(std::span<const rules::Server> listed, const Address& address);
const rules::Service* find_service(const rules::Server& entry, Transport transport, uint16_t port);

/// Returns the service with `port` at `address`, or else at another address, or null.
const rules::Service* find_listed_service(std::span<const rules::Server> listed, const Address& address,
                                          Transport transport, uint16_t port);

std::optional<uint16_t> find_port_with_profile(std::span<const rules::Server> listed, Transport transport,
                                               std::string_view profile_name);

/// Like find_listed_service. If the primary port of `server` is new, though, it continues `former_primary_port` or
/// else the lowest former one, and the other new ports continue the listed ports that it no longer has, in ascending
/// order.
const rules::Service* find_former_service(std::span<const rules::Server> listed, const PanelServer& server,
                                          const Address& address, Transport transport, uint16_t port,
                                          std::optional<uint16_t> former_primary_port);

/// Returns `stated` with the profile and the timeout of `former`, where that has one. `former` may be null.
rules::Service inherit_settings(rules::Service stated, const rules::Service* former);

/// Splits `stated` into parts that are each inside one service of `entry`, and inherit from it, or outside all. The
/// flag is true for the former. `entry` may be null.
std::vector<std::pair<rules::Service, bool>> split_at_listed_services(const rules::Server* entry,
                                                                      const rules::Service& stated);

/// Returns the limits at `address`. A new address continues one that `addresses` lacks, or else copies the first.
std::string find_limits_name(std::span<const rules::Server> listed, const std::set<Address>& addresses,
                             const Address& address);

}  // namespace seawall
