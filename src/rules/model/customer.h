/// The part of a rule set that only the admin API changes. A push or a rollback copies it from the current set.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "config/scope.h"
#include "session/key.h"

namespace seawall::rules {

struct Spec;

struct ServerPorts {
  Address address;
  Transport transport = Transport::kUdp;
  uint16_t first = 0;
  uint16_t last = 0;

  bool operator==(const ServerPorts&) const = default;
};

/// Further sessions that may be another tenant's: those of ports that a server gained, or those of an earlier export.
struct LaterAssignment {
  std::vector<ServerPorts> ports;  ///< Empty for an import, which concerns all ports.
  int64_t time = 0;                ///< As Customer::assignment_time. 0 for an import.
  Bytes former_flows;

  bool covers_flow(const SessionKey& key) const;
  bool operator==(const LaterAssignment&) const = default;
};

/// The tenant and the customer rules of all listed servers with one name. It ends with the last of them.
struct Customer {
  std::string server_name;
  std::string tenant;  ///< Empty if the server has only rules.
  /// When the server got its tenant or its first port, in seconds since 1970. Earlier traffic of its ports may have
  /// been another tenant's.
  int64_t assignment_time = 0;
  uint64_t rules_version = 0;  ///< The version that last changed the rules or the tenant.
  /// From encode_customer_rules. An edit thus neither decodes nor compiles the rules of other servers.
  Bytes encoded_rules;
  std::optional<int64_t> expiry_time;  ///< The earliest among those rules.
  /// A flow filter of the sessions that the server's ports had at the assignment. They outlive their server, so they
  /// may be another tenant's.
  Bytes former_flows;
  /// The server has shared its address, so a closed port may have been another tenant's.
  bool had_neighbours = false;
  std::vector<LaterAssignment> later_assignments;

  bool operator==(const Customer&) const = default;
};

/// A named credential of the admin API.
struct ApiToken {
  std::string name;
  Bytes hash;  ///< SHA-256 of the token's text.
  ScopeSet scopes = 0;
  std::string tenant;  ///< Empty for a token of the whole site.
  int64_t creation_time = 0;
  std::optional<int64_t> expiry_time;

  bool operator==(const ApiToken&) const = default;
};

/// Returns null if the servers named `server_name` have neither a tenant nor customer rules.
const Customer* find_customer(const Spec& spec, std::string_view server_name);
/// Returns an empty text if the servers named `server_name` have no tenant.
std::string_view get_tenant(const Spec& spec, std::string_view server_name);
/// Returns true if a flow filter of `customer` that covers the port of `key` contains it.
bool is_former_flow(const Customer& customer, const SessionKey& key);
/// Returns when the tenant of `customer` got the port of `key`, in seconds since 1970.
int64_t get_assignment_time(const Customer& customer, const SessionKey& key);
const ApiToken* find_token(const Spec& spec, std::string_view name);

void validate_token(const ApiToken& token);
/// Throws an Error unless the customers and the tokens of `spec` are valid. Their rules are validated when decoded.
void validate_customers(const Spec& spec);

}  // namespace seawall::rules
