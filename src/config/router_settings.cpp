#include "config/router_settings.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "config/toml_reader.h"

namespace seawall {
namespace {

constexpr int64_t kAsnMax = RouterBgp::kAsnMax;
constexpr size_t kInterfaceNameSizeMax = 15;
/// Keeps a cluster file from selecting the cluster's own secrets for a router's configuration.
constexpr std::string_view kPasswordSuffix = ".password";

constexpr std::array<EnumName<bool>, 2> kHealthRouteNames{{{"bgp", true}, {"static", false}}};
constexpr std::array kInterfaceKeys{std::pair{"uplink_interfaces", &RouterInterfaces::uplinks},
                                    std::pair{"server_interfaces", &RouterInterfaces::servers},
                                    std::pair{"node_interfaces", &RouterInterfaces::nodes},
                                    std::pair{"management_interfaces", &RouterInterfaces::management}};

/// The name goes into a shell script and into a routing daemon's configuration without quoting.
std::string parse_interface_name(std::string_view text) {
  const std::string_view name = trim_spaces(text);
  const auto is_allowed = [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '-' || letter == '_' || letter == '.';
  };
  if (name.empty() || name.size() > kInterfaceNameSizeMax || !absl::ascii_isalnum(name[0]) ||
      !std::ranges::all_of(name, is_allowed)) {
    throw Error(R"(an interface name is 1 to {} letters, digits, "-", "_" or ".", and starts with a letter or digit)",
                kInterfaceNameSizeMax);
  }
  return std::string(name);
}

std::string parse_password_file_name(std::string_view text) {
  const std::string_view name = trim_spaces(text);
  const auto is_allowed = [](char letter) { return absl::ascii_isalnum(letter) || letter == '-' || letter == '_'; };
  if (!name.ends_with(kPasswordSuffix) ||
      !std::ranges::all_of(name.substr(0, name.size() - kPasswordSuffix.size()), is_allowed)) {
    throw Error(R"(expected the name of a file in secrets/, of letters, digits, "-" and "_", followed by "{}")",
                kPasswordSuffix);
  }
  return std::string(name);
}

UpstreamNeighbour read_upstream_neighbour(const TomlTable& table) {
  UpstreamNeighbour neighbour{.address = table.require("address").parse_with(parse_address),
                              .asn = table.get_integer<uint32_t>("asn", 1, kAsnMax),
                              .multihop = table.get_integer<uint8_t>("multihop", 2, UINT8_MAX, 0)};
  if (const auto value = table.find("local_address")) {
    neighbour.local_address = value->parse_with(parse_address);
    if (neighbour.local_address->is_ipv4() != neighbour.address.is_ipv4()) {
      value->fail("it must be in the family of the neighbour's address");
    }
  }
  if (const auto value = table.find("password_file")) {
    neighbour.password_file = value->parse_with(parse_password_file_name);
  }
  return neighbour;
}

std::string format_upstream_neighbour(const UpstreamNeighbour& neighbour) {
  std::string text = fmt::format(R"(address = "{}", asn = {})", to_string(neighbour.address), neighbour.asn);
  if (neighbour.multihop != 0) text += fmt::format(", multihop = {}", neighbour.multihop);
  if (neighbour.local_address) text += fmt::format(R"(, local_address = "{}")", to_string(*neighbour.local_address));
  if (!neighbour.password_file.empty()) text += fmt::format(R"(, password_file = "{}")", neighbour.password_file);
  return "  { " + text + " },\n";
}

}  // namespace

RouterBgp make_router_bgp(uint32_t asn, const Address& bfd_address) {
  return asn == 0 ? RouterBgp{} : RouterBgp{asn, asn, {bfd_address, RouterBgp::kDefaultPort}, /*carries_health=*/true};
}

RouterBgp read_router_bgp(const TomlTable& table, const Address& bfd_address) {
  if (!table.contains("asn")) {
    for (const char* key : {"node_asn", "bgp_address", "health_routes", "upstream_neighbours"}) {
      if (const auto value = table.find(key)) value->fail("this key needs `asn` in the same [[router]] table");
    }
    return {};
  }
  RouterBgp bgp = make_router_bgp(table.get_integer<uint32_t>("asn", 1, kAsnMax), bfd_address);
  bgp.node_asn = table.get_integer<uint32_t>("node_asn", 1, kAsnMax, bgp.asn);
  bgp.carries_health = table.get_enum("health_routes", kHealthRouteNames, true);
  if (const auto value = table.find("bgp_address")) {
    bgp.address = value->parse_with(parse_endpoint);
    if (bgp.address.port == 0) value->fail("the port must be 1 to 65535");
    if (bgp.address.address.is_ipv4() != bfd_address.is_ipv4()) value->fail("it must be in the family of bfd_address");
  }
  for (const TomlTable& entry : table.get_tables("upstream_neighbours")) {
    const UpstreamNeighbour neighbour = read_upstream_neighbour(entry);
    if (std::ranges::count(bgp.upstream_neighbours, neighbour.address, &UpstreamNeighbour::address) != 0) {
      entry.require("address").fail("this neighbour is listed twice");
    }
    bgp.upstream_neighbours.push_back(neighbour);
  }
  return bgp;
}

RouterInterfaces read_router_interfaces(const TomlTable& table) {
  RouterInterfaces interfaces;
  std::map<std::string, const char*> keys;
  for (const auto& [key, member] : kInterfaceKeys) {
    for (const TomlValue& value : table.get_list(key)) {
      const std::string name = value.parse_with(parse_interface_name);
      if (const auto [position, is_new] = keys.emplace(name, key); !is_new) {
        value.fail(fmt::format("{} already lists this interface; give each interface one role", position->second));
      }
      (interfaces.*member).push_back(name);
    }
  }
  return interfaces;
}

std::string format_router_bgp(const RouterBgp& bgp, const Address& bfd_address) {
  if (bgp.asn == 0) return {};
  std::string text = fmt::format("asn = {}\n", bgp.asn);
  if (bgp.node_asn != bgp.asn) text += fmt::format("node_asn = {}\n", bgp.node_asn);
  if (bgp.address != Endpoint{bfd_address, RouterBgp::kDefaultPort}) {
    text += fmt::format("bgp_address = \"{}\"\n", to_string(bgp.address));
  }
  if (!bgp.carries_health) text += "health_routes = \"static\"\n";
  if (bgp.upstream_neighbours.empty()) return text;
  text += "upstream_neighbours = [\n";
  for (const UpstreamNeighbour& neighbour : bgp.upstream_neighbours) text += format_upstream_neighbour(neighbour);
  return text + "]\n";
}

std::string format_router_interfaces(const RouterInterfaces& interfaces) {
  std::string text;
  for (const auto& [key, member] : kInterfaceKeys) {
    if (!(interfaces.*member).empty())
      text += fmt::format("{} = [\"{}\"]\n", key, fmt::join(interfaces.*member, "\", \""));
  }
  return text;
}

}  // namespace seawall
