#include "config/cluster_file.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <iterator>

#include "config/cluster_config.h"
#include "config/toml_reader.h"

namespace seawall {
namespace {

using std::chrono::milliseconds;

constexpr int64_t kClusterFileVersion = 1;
constexpr int64_t kCoreIndexMax = 1023;
constexpr uint64_t kLinkLocalBits = 0xfe80 >> 6;

constexpr std::array kEndpointKeys{std::pair{"packet_address", &NodeConfig::packet_address},
                                   std::pair{"peer_address", &NodeConfig::peer_address},
                                   std::pair{"admin_address", &NodeConfig::admin_address},
                                   std::pair{"monitor_address", &NodeConfig::monitor_address},
                                   std::pair{"bfd_ready_address", &NodeConfig::bfd_ready_address},
                                   std::pair{"bfd_usable_address", &NodeConfig::bfd_usable_address}};

uint64_t parse_cluster_id(std::string_view text) {
  const std::string_view digits = trim_spaces(text);
  uint64_t id = 0;
  if (digits.size() != 16 || std::from_chars(digits.begin(), digits.end(), id, 16).ptr != digits.end()) {
    throw Error("expected the 16 hexadecimal digits that `seawall init` wrote");
  }
  return id;
}

Endpoint read_endpoint(const TomlTable& table, std::string_view key) {
  const TomlValue value = table.require(key);
  const Endpoint endpoint = value.parse_with(parse_endpoint);
  if (endpoint.port == 0) value.fail("the port must be 1 to 65535");
  return endpoint;
}

NodeConfig read_node(const TomlTable& table) {
  NodeConfig node;
  node.id = table.get_integer<NodeId>("id", 0, kNodeCountMax - 1);
  node.name = table.require("name").parse_with(parse_node_name);
  node.role = table.get_enum("role", kRoleNames);
  if (const auto value = table.find("site")) node.site = value->parse_with(parse_site_name);
  node.is_voter = table.get_boolean("voter", false);
  for (const auto& [key, member] : kEndpointKeys) node.*member = read_endpoint(table, key);
  if (node.role == Role::kTracker) node.summary_address = read_endpoint(table, "summary_address");
  node.worker_count = table.get_integer<unsigned>("workers", 1, ClusterConfig::kWorkerCountMax, node.worker_count);
  for (const TomlValue& core : table.get_list("cores"))
    node.cores.push_back(core.as_integer<unsigned>(0, kCoreIndexMax));
  if (const auto value = table.find("xdp_interface")) {
    node.xdp_interface = value->as_string();
    if (!node.packet_address.address.is_ipv4()) value->fail("AF_XDP needs an IPv4 packet_address");
  }
  if (const auto value = table.find("mirror_interface")) {
    node.mirror_interface = trim_spaces(value->as_string());
    if (node.role != Role::kTracker) value->fail("only a tracker receives a mirror");
  }
  if (const auto value = table.find("input_interface")) {
    node.input_interface = trim_spaces(value->as_string());
    if (node.role != Role::kFilter) value->fail("only a filter receives routed packets; see mirror_interface");
    if (!node.xdp_interface.empty()) value->fail("routed delivery always uses AF_XDP; remove xdp_interface");
    if (!node.packet_address.address.is_ipv4()) value->fail("routed delivery needs an IPv4 packet_address");
  }
  if (const auto value = table.find("output_interface")) {
    node.output_interface = trim_spaces(value->as_string());
    if (!node.is_routed()) value->fail("it applies to routed delivery, so set input_interface too");
  }
  if (const auto value = table.find("ipv6_address")) {
    node.ipv6_address = value->parse_with(parse_address);
    if (node.role != Role::kFilter) value->fail("only a filter receives routed packets");
    if (node.ipv6_address->is_ipv4() || node.ipv6_address->high >> 54 == kLinkLocalBits) {
      value->fail("expected a global or unique local IPv6 address");
    }
  }
  return node;
}

RouterConfig read_router(const TomlTable& table) {
  RouterConfig router{table.require("address").parse_with(parse_address), read_endpoint(table, "bfd_address")};
  if (table.contains("node_role")) router.node_role = table.get_enum("node_role", kRoleNames);
  if (table.contains("next_hop")) router.next_hop = read_endpoint(table, "next_hop");
  if (const auto value = table.find("site")) router.site = value->parse_with(parse_site_name);
  router.bgp = read_router_bgp(table, router.bfd_address.address);
  router.interfaces = read_router_interfaces(table);
  return router;
}

ClusterConfig read_cluster(const TomlTable& root) {
  if (const TomlValue version = root.require("format_version");
      version.as_integer(0, INT32_MAX) != kClusterFileVersion) {
    version.fail(fmt::format("this release reads format_version {}; upgrade Seawall", kClusterFileVersion));
  }
  ClusterConfig config;
  config.cluster_id = root.require("cluster_id").parse_string_with(parse_cluster_id);
  config.max_sessions =
      root.get_integer<size_t>("max_sessions", 1, ClusterConfig::kMaxSessionsLimit, config.max_sessions);
  config.next_hop = read_endpoint(root, "next_hop");
  if (const auto value = root.find("next_hop_mac")) config.next_hop_mac = value->parse_with(parse_mac_address);
  if (const auto value = root.find("filter_mac")) config.filter_mac = value->parse_with(parse_mac_address);
  config.use_offloads = root.get_boolean("offloads", config.use_offloads);
  config.bfd_interval = std::chrono::duration_cast<milliseconds>(
      root.get_duration("bfd_interval", milliseconds{5}, milliseconds{1000}, config.bfd_interval));
  config.bfd_multiplier = root.get_integer<unsigned>("bfd_multiplier", 2, 255, config.bfd_multiplier);
  config.history_mebibytes = root.get_integer<uint64_t>("history_mebibytes", 1, 1 << 24, config.history_mebibytes);
  config.history_retention = std::chrono::duration_cast<milliseconds>(root.get_duration(
      "history_retention", std::chrono::seconds{1}, std::chrono::days{366}, config.history_retention));
  for (const TomlValue& value : root.get_list("mirror_sources")) {
    config.mirror_sources.push_back(value.parse_with(parse_address));
  }
  for (const TomlTable& table : root.get_tables("router")) config.routers.push_back(read_router(table));
  for (const TomlTable& table : root.get_tables("node")) config.nodes.push_back(read_node(table));
  std::vector<std::string> site_names(config.nodes.size());
  std::ranges::transform(config.nodes, site_names.begin(), &NodeConfig::site);
  config.upstream = read_upstream_config(root, site_names);
  return config;
}

}  // namespace

std::string remove_new_key_prefixes(const std::string& text) {
  std::vector<absl::string_view> lines = absl::StrSplit(text, '\n');
  for (absl::string_view& line : lines) {
    absl::string_view content = absl::StripLeadingAsciiWhitespace(line);
    if (absl::ConsumePrefix(&content, {kNewKeyPrefix.data(), kNewKeyPrefix.size()})) line = content;
  }
  return absl::StrJoin(lines, "\n");
}

ClusterConfig load_cluster_config(const std::filesystem::path& path) {
  const TomlDocument document = TomlDocument::parse(remove_new_key_prefixes(read_text_file(path)), path.string());
  ClusterConfig config = read_cluster(document.get_root());
  document.refuse_unknown_keys();
  try {
    validate_cluster_config(config);
  } catch (const Error& error) {
    throw Error("{}: {}", path.string(), error.what());
  }
  return config;
}

std::string format_node_config(const NodeConfig& node) {
  std::string text =
      fmt::format("[[node]]\nid = {}\nname = \"{}\"\nrole = \"{}\"\n", node.id, node.name, to_string(node.role));
  const auto output = std::back_inserter(text);
  if (!node.site.empty()) fmt::format_to(output, "site = \"{}\"\n", node.site);
  if (node.role == Role::kTracker) fmt::format_to(output, "voter = {}\n", node.is_voter);
  for (const auto& [key, member] : kEndpointKeys) fmt::format_to(output, "{} = \"{}\"\n", key, to_string(node.*member));
  if (node.role == Role::kTracker)
    fmt::format_to(output, "summary_address = \"{}\"\n", to_string(node.summary_address));
  fmt::format_to(output, "workers = {}\n", node.worker_count);
  if (!node.cores.empty()) fmt::format_to(output, "cores = [{}]\n", fmt::join(node.cores, ", "));
  for (const auto& [key, name] : {std::pair{"xdp_interface", &node.xdp_interface},
                                  {"mirror_interface", &node.mirror_interface},
                                  {"input_interface", &node.input_interface},
                                  {"output_interface", &node.output_interface}}) {
    if (!name->empty()) fmt::format_to(output, "{} = {}\n", key, format_toml_string(*name));
  }
  if (node.ipv6_address) fmt::format_to(output, "ipv6_address = \"{}\"\n", to_string(*node.ipv6_address));
  return text;
}

NodeConfig parse_node_config(std::string_view text) {
  const TomlDocument document = TomlDocument::parse(text, "node description");
  const std::vector<TomlTable> tables = document.get_root().get_tables("node");
  if (tables.size() != 1) throw Error("a node description needs one [[node]] table, not {}", tables.size());
  return read_node(tables[0]);
}

std::string format_cluster_config(const ClusterConfig& config) {
  std::string text = fmt::format(
      "# The nodes and routers of one Seawall cluster. A node reads this file when it starts.\n"
      "format_version = {}\ncluster_id = \"{:016x}\"\nmax_sessions = {}\n\n"
      "# Accepted packets go here, in VXLAN, with these MAC addresses.\n"
      "next_hop = \"{}\"\nnext_hop_mac = \"{}\"\nfilter_mac = \"{}\"\n\n"
      "offloads = {}\nbfd_interval = \"{}\"\nbfd_multiplier = {}\n",
      kClusterFileVersion, config.cluster_id, config.max_sessions, to_string(config.next_hop),
      to_string(config.next_hop_mac), to_string(config.filter_mac), config.use_offloads,
      format_duration(config.bfd_interval), config.bfd_multiplier);
  text += fmt::format(
      "\n# The limits of each tracker's session history.\nhistory_mebibytes = {}\nhistory_retention = \"{}\"\n",
      config.history_mebibytes, format_duration(config.history_retention));
  std::vector<std::string> mirror_sources(config.mirror_sources.size());
  std::ranges::transform(config.mirror_sources, mirror_sources.begin(),
                         [](Address address) { return to_string(address); });
  if (!mirror_sources.empty())
    text += fmt::format("\nmirror_sources = [\"{}\"]\n", fmt::join(mirror_sources, "\", \""));
  for (const RouterConfig& router : config.routers) {
    text += fmt::format("\n[[router]]\naddress = \"{}\"\nbfd_address = \"{}\"\n", to_string(router.address),
                        to_string(router.bfd_address));
    if (!router.site.empty()) text += fmt::format("site = \"{}\"\n", router.site);
    if (router.node_role) text += fmt::format("node_role = \"{}\"\n", to_string(*router.node_role));
    if (router.next_hop) text += fmt::format("next_hop = \"{}\"\n", to_string(*router.next_hop));
    text += format_router_bgp(router.bgp, router.bfd_address.address) + format_router_interfaces(router.interfaces);
  }
  for (const NodeConfig& node : config.nodes) text += "\n" + format_node_config(node);
  return text;
}

}  // namespace seawall
