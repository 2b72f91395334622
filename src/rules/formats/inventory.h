#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "rules/changes/server_edit.h"

namespace seawall::rules {

struct Inventory {
  std::vector<Server> servers;
  std::vector<std::string> ignored_columns;
  std::vector<OmittedSettings> omitted_settings;  ///< By index in `servers`: those for which the file has no column.
  std::map<std::string, std::string> tenants;     ///< As in ServerEdit.
};

/// Parses a server inventory in CSV as spreadsheets save it; docs/rule-commands.md lists the columns. Rows with the
/// same address and name are one server. Limits, profiles and addresses are checked against `spec`, whose servers
/// do not affect the result. An Error lists every bad row.
Inventory parse_inventory(std::string_view text, std::string_view source_name, const Spec& spec);

}  // namespace seawall::rules
