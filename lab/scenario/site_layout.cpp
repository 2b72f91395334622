#include "lab/scenario/site_layout.h"

#include <fmt/core.h>

#include <algorithm>

#include "lab/scenario/node_selector.h"
#include "lab/scenario/section.h"

namespace seawall::lab {
namespace {

constexpr uint32_t kFirstRouterAddress = 0x7f00'0301;  // 127.0.3.1
constexpr size_t kSiteCountMax = 16;

}  // namespace

Duration SiteLayout::get_round_trip(const NodeConfig& first, const NodeConfig& second) const {
  return first.site == second.site ? Duration() : round_trips.at(std::minmax(first.site, second.site));
}

void SiteLayout::assign_sites(ClusterConfig& config) const {
  if (names.empty()) return;
  std::map<Role, size_t> node_counts;
  for (NodeConfig& node : config.nodes) node.site = names[node_counts[node.role]++ % names.size()];
  const uint16_t bfd_port = config.routers.front().bfd_address.port;
  config.routers.clear();
  for (const std::string& name : names) {
    const Address address = Address::from_ipv4(kFirstRouterAddress + static_cast<uint32_t>(config.routers.size()));
    config.routers.push_back(
        {.address = address, .bfd_address = {address, bfd_port}, .next_hop = config.next_hop, .site = name});
  }
}

SiteLayout read_site_layout(const Section& root, unsigned filter_count) {
  SiteLayout layout;
  for (const Section& site : root.get_sections("site")) {
    const TomlValue value = site.table.require("name");
    const std::string name = value.parse_with(parse_site_name);
    if (std::ranges::count(layout.names, name) > 0) value.fail("another site has this name");
    if (is_reserved_selector(name)) value.fail("this name selects other nodes in a fault; choose another");
    if (layout.names.size() == kSiteCountMax) value.fail(fmt::format("there are more than {} sites", kSiteCountMax));
    if (layout.names.size() == filter_count) value.fail("there are more sites than filters");
    for (const std::string& earlier_name : layout.names) {
      layout.round_trips[std::minmax(name, earlier_name)] =
          site.table.get_table("round_trip").get_duration(earlier_name, {}, std::chrono::seconds(1));
    }
    layout.names.push_back(name);
  }
  return layout;
}

}  // namespace seawall::lab
