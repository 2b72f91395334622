#include "config/upstream_config.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "config/cluster_config.h"
#include "config/toml_reader.h"

namespace seawall {

double parse_bit_rate(std::string_view text) {
  const std::string_view trimmed = trim_spaces(text);
  double number = 0;
  const char* end = std::from_chars(trimmed.begin(), trimmed.end(), number, std::chars_format::fixed).ptr;
  const std::string unit = absl::AsciiStrToLower(std::string(trim_spaces({end, trimmed.end()})));
  const size_t prefix_index = unit.empty() ? std::string::npos : std::string_view("kmgt").find(unit[0]);
  // "MB/s" and "Mb/s" differ only in their case, so neither is accepted.
  constexpr auto kSuffixes = std::to_array<std::string_view>({"", "bit", "bit/s", "bps"});
  if (prefix_index == std::string::npos || std::ranges::count(kSuffixes, unit.substr(1)) == 0 ||
      trimmed.ends_with("Bps")) {
    throw Error("{} is not a bit rate such as \"10 Gbit/s\" or \"500 Mbit/s\"", quote_value(text));
  }
  const double rate = number * std::pow(1000, prefix_index + 1);
  if (!std::isfinite(rate) || rate < 1e3 || rate > 1e15) {
    throw Error("the bit rate {} is not between 1 kbit/s and 1000 Tbit/s", quote_value(text));
  }
  return rate;
}

UpstreamConfig read_upstream_config(const TomlTable& root, const std::vector<std::string>& site_names) {
  UpstreamConfig config;
  for (const TomlTable& table : root.get_tables("uplink")) {
    const TomlValue name = table.require("name");
    UplinkConfig uplink{name.parse_with(parse_node_name), table.require("capacity").parse_with(parse_bit_rate)};
    if (std::ranges::count(config.uplinks, uplink.name, &UplinkConfig::name) > 0)
      name.fail("another [[uplink]] has this name");
    if (const auto value = table.find("site")) uplink.site = value->parse_with(parse_site_name);
    if (std::ranges::count(site_names, uplink.site) == 0) name.fail("its `site` must be that of a [[node]]");
    config.uplinks.push_back(std::move(uplink));
  }
  const TomlTable table = root.get_table("upstream");
  config.saturation_percent = table.get_integer<unsigned>("saturation_percent", 10, 100, config.saturation_percent);
  config.uses_flowspec = table.get_boolean("flowspec", false);
  if (config.uses_flowspec && config.uplinks.empty())
    table.require("flowspec").fail("declare each uplink's capacity in an [[uplink]] table");
  for (const auto& [key, hold] : {std::pair{"flowspec_hold", &config.flowspec_hold},
                                  {"blackhole_hold", &config.blackhole_hold},
                                  {"diversion_hold", &config.diversion_hold}}) {
    // A hold must outlast the change to another collector.
    *hold = table.get_duration(key, std::chrono::seconds{5}, std::chrono::days{1}, *hold);
  }
  for (const auto& [key, count] : {std::pair{"max_flowspec_rules", &config.flowspec_count_max},
                                   {"max_blackholes", &config.blackhole_count_max},
                                   {"max_diversions", &config.diversion_count_max}}) {
    *count = table.get_integer<unsigned>(key, 1, 1024, *count);
  }
  return config;
}

}  // namespace seawall
