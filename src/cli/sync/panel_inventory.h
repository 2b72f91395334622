#pragma once

#include <set>

#include "cli/sync/pterodactyl_client.h"
#include "rules/model/spec.h"

namespace seawall {

/// How a panel's servers become listed servers. docs/pterodactyl.md describes the result.
struct PanelMapping {
  std::string panel_name;  ///< Ends every name that the panel owns.
  std::map<uint64_t, Address> node_addresses;
  std::map<std::pair<uint64_t, Transport>, std::string> egg_profiles;
  std::vector<rules::Service> host_services;
};

struct PanelEdit {
  struct Put {
    std::string name;
    std::string tenant;
    std::vector<rules::Server> entries;  ///< One for each address.
  };

  std::vector<Put> puts;
  std::vector<std::string> deleted_names;
  std::vector<std::string> unprotected_identifiers;  ///< Of servers with no allocation in a protected prefix.
  std::vector<std::string> conflicts;                ///< One text for each server that lacks some of its ports.
};

/// Returns the identifiers of the panel's servers that `spec` lists.
std::set<std::string> list_panel_identifiers(const rules::Spec& spec, const std::string& panel_name);

/// Returns the smallest edit after which the panel's part of `spec` follows `servers`. A listed server that `servers`
/// lacks is deleted, so the caller must have confirmed that it is gone.
PanelEdit plan_panel_edit(const rules::Spec& spec, const PanelMapping& mapping, std::span<const PanelServer> servers,
                          const PanelNodePorts& node_ports);

}  // namespace seawall
