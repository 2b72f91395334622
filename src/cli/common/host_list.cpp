#include "cli/common/host_list.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/error.h"
#include "config/text_input.h"

namespace seawall {
namespace {

void check_unique(const NodeConfig& node, const std::vector<NodeConfig>& earlier_nodes) {
  if (node.bfd_ready_address == node.bfd_usable_address) throw Error("SECOND_ADDRESS must differ from ADDRESS");
  for (const NodeConfig& earlier : earlier_nodes) {
    if (earlier.name == node.name) throw Error("an earlier line has the name {}; rename one", node.name);
    for (const Endpoint& endpoint : {node.bfd_ready_address, node.bfd_usable_address}) {
      if (endpoint != earlier.bfd_ready_address && endpoint != earlier.bfd_usable_address) continue;
      throw Error("{} already uses {}; give each node its own two addresses", earlier.name,
                  to_string(endpoint.address));
    }
  }
}

NodeConfig parse_host(const std::vector<std::string>& fields, const std::vector<NodeConfig>& earlier_nodes,
                      uint16_t base_port) {
  if (fields.size() < 3 || fields.size() > 4) {
    throw Error("{} fields found; expected NAME ROLE ADDRESS [SECOND_ADDRESS]", fields.size());
  }
  if (earlier_nodes.size() == kNodeCountMax) throw Error("a cluster has at most {} nodes", kNodeCountMax);
  const Address address = parse_address(fields[2]);
  const auto block_index =
      std::ranges::count(earlier_nodes, address, [](const NodeConfig& node) { return node.peer_address.address; });
  const std::string name = fields[0].substr(0, fields[0].find('@'));
  NodeConfig node =
      make_host_node(static_cast<NodeId>(earlier_nodes.size()), parse_node_name(name),
                     parse_enum(fields[1], kRoleNames), address, base_port + get_loopback_port_count(block_index));
  if (name != fields[0]) node.site = parse_site_name(fields[0].substr(name.size() + 1));
  if (fields.size() == 4) {
    node.packet_address.port = kVxlanPort;
    node.bfd_ready_address.port = kBfdPort;
    node.bfd_usable_address = {parse_address(fields[3]), kBfdPort};
  }
  check_unique(node, earlier_nodes);
  return node;
}

}  // namespace

std::vector<NodeConfig> load_host_list(const std::filesystem::path& path, uint16_t base_port) {
  const std::vector<std::string> lines = absl::StrSplit(read_text_file(path), '\n');
  std::vector<NodeConfig> nodes;
  for (size_t index = 0; index < lines.size(); ++index) {
    const std::string content = lines[index].substr(0, lines[index].find('#'));
    const std::vector<std::string> fields = absl::StrSplit(content, absl::ByAnyChar(" \t,;\""), absl::SkipEmpty());
    const bool is_header = nodes.empty() && fields.size() >= 2 && absl::EqualsIgnoreCase(fields[1], "role");
    if (fields.empty() || is_header) continue;
    try {
      nodes.push_back(parse_host(fields, nodes, base_port));
    } catch (const Error& error) {
      throw Error("{}:{}: {}: {}", path.string(), index + 1, quote_value(lines[index]), error.what());
    }
  }
  const auto tracker_count = std::ranges::count(nodes, Role::kTracker, &NodeConfig::role);
  if (tracker_count < 2 || tracker_count == std::ssize(nodes)) {
    throw Error("{} lists {} trackers and {} filters; a cluster needs at least 2 trackers and 1 filter", path.string(),
                tracker_count, std::ssize(nodes) - tracker_count);
  }
  return nodes;
}

}  // namespace seawall
