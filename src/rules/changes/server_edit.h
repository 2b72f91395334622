#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "rules/model/spec.h"

namespace seawall::rules {

/// The settings that an added server does not state. It keeps those of the listed server that it replaces.
struct OmittedSettings {
  bool is_name_omitted = false;
  bool are_limits_omitted = false;
  // Each keeps the setting of the listed service with the same ports, or that contains its one port. Its other
  // members are ignored.
  std::vector<Service> services_without_profile;
  std::vector<Service> services_without_timeout;

  bool has_services() const { return !services_without_profile.empty() || !services_without_timeout.empty(); }
};

/// A change to the listed servers. Removals apply first. With `replaces_existing`, a server whose TransferKey is unique
/// among the listed and among the added ones is transferred to its new address.
struct ServerEdit {
  std::vector<Server> added_servers;
  std::vector<std::string> removed_servers;  ///< Addresses or unique names.
  bool replaces_existing = false;            ///< Otherwise a listed server with other settings is an error.
  bool removes_all_others = false;
  std::vector<OmittedSettings> omitted_settings;  ///< By index in `added_servers`. A server beyond its end omits none.
  /// All listed servers with these names are removed, if there are any. An added one of the name continues them.
  std::vector<std::string> replaced_names;
  /// By the name of an added server. An empty text means no tenant, and a name that is absent keeps its tenant.
  std::map<std::string, std::string> tenants;
  /// Compare-and-swap: the result of hash_named_servers for `replaced_names`, in the set from which the edit derives.
  std::optional<uint64_t> expected_hash;
  /// By name, the flow filter that replaces the pending ones of the assignments up to `scan_version`.
  std::map<std::string, Bytes> former_flows;
  uint64_t scan_version = 0;  ///< It was active when the scan for `former_flows` began.
  /// By name, the hash_flow of each session that may precede the assignment, but that its scan did not find.
  std::map<std::string, std::vector<uint64_t>> imported_flows;

  OmittedSettings get_omitted_settings(size_t index) const {
    return index < omitted_settings.size() ? omitted_settings[index] : OmittedSettings{};
  }
};

/// States the tenant of the added servers `name`. Throws an Error if either is invalid, or `edit` states another one.
void set_tenant(ServerEdit& edit, const std::string& name, const std::string& tenant);

/// Returns a hash, below 2^53, of the entries and the tenants of the listed servers with `names`.
uint64_t hash_named_servers(const Spec& spec, std::span<const std::string> names);

/// A name and whether its address is IPv4, because a dual-stack server is listed once for each.
using TransferKey = std::pair<std::string_view, bool>;
inline TransferKey get_transfer_key(const Server& server) { return {server.name, server.address.is_ipv4()}; }

/// A validated edit. Applying it cannot fail, and takes time only for the addresses that it touches.
struct ServerEditPlan {
  std::map<Address, std::vector<Server>> servers_by_address;  ///< The new content of each address that changes.
  std::vector<Server> replaced_servers;                       ///< The former state of those removed or changed.
  std::set<std::pair<Address, std::string>> removed_keys;     ///< Of ServerEdit::removed_servers.
  std::vector<Server> transferred_servers;                    ///< In their former state.
  size_t added_count = 0;
  size_t changed_count = 0;
  size_t removed_count = 0;
};

/// Throws an Error if `edit` would make `spec` invalid.
ServerEditPlan plan_server_edit(const Spec& spec, const ServerEdit& edit);
void apply_server_plan(Spec& spec, ServerEditPlan plan);
/// Returns a valid spec with the same version, or throws an Error.
Spec apply_server_edit(Spec spec, const ServerEdit& edit);

/// Joins consecutive ports with the same settings, because an address has room for a limited number of services.
std::vector<Service> merge_services(std::vector<Service> services);

/// Returns whether two servers cannot both be listed.
bool is_conflicting(const Server& left, const Server& right);
/// Returns the server of `servers` that has the name of `server`, or else replaces it under a name that
/// `previous_servers` lacks, or null. Both lists are of its address.
const Server* find_successor(const Server& server, std::span<const Server> previous_servers,
                             std::span<const Server> servers);
/// Returns no value if `identifier` is not an address, and so is a name.
std::optional<Address> try_parse_address(std::string_view identifier);
/// Returns no value unless `identifier` is IPV4:PORT or [IPV6]:PORT.
std::optional<Endpoint> try_parse_endpoint(std::string_view identifier);
/// Returns the listed servers at an address, or the one with a name or an ADDRESS:PORT.
/// Throws an Error if the name is not unique.
std::span<const Server> find_identified_servers(const Spec& spec, std::string_view identifier);

}  // namespace seawall::rules
