#include "node/evidence/upstream_assessment.h"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

namespace seawall {
namespace {

using nlohmann::json;

uint64_t get_counter(const json& node, const std::string& path) {
  return node.value(json::json_pointer("/counters/" + path), uint64_t{0});
}

uint64_t find_maximum(const json& nodes, const std::string& path) {
  uint64_t maximum = 0;
  for (const json& node : nodes) maximum = std::max(maximum, get_counter(node, path));
  return maximum;
}

void check_uplinks(const json& nodes, std::vector<UpstreamProblem>& problems) {
  std::map<std::string, uint64_t> percents;
  for (const json& node : nodes) {
    const json uplinks = node.value(json::json_pointer("/counters/uplink_saturated"), json::object());
    for (const auto& [names, is_saturated] : uplinks.items()) {
      if (is_saturated == 1) percents[names] = get_counter(node, "uplink_percent/" + names);
    }
  }
  for (const auto& [names, percent] : percents) {
    const char* format = names.find('+') == std::string::npos
                             ? "the uplink {} is saturated, at {}% of its capacity"
                             : "one of the uplinks {} may be saturated; together they are at {}% of their capacity";
    problems.push_back({fmt::format(fmt::runtime(format), names, percent), true});
  }
}

void check_sessions(const json& nodes, std::vector<UpstreamProblem>& problems) {
  const bool has_on_demand_prefix = find_maximum(nodes, "on_demand_prefixes") > 0;
  if (!has_on_demand_prefix && find_maximum(nodes, "flowspec_enabled") == 0) return;
  std::map<std::string, uint64_t> session_counts;  // By site.
  for (const json& node : nodes) {
    uint64_t& count = session_counts[node.value("site", "")];
    count += get_counter(node, "announcing_sessions");
  }
  for (const auto& [site, count] : session_counts) {
    const auto is_site_filter = [&, &site = site](const json& node) {
      return node.at("role") == "filter" && node.value("site", "") == site;
    };
    if (count > 0 || std::ranges::none_of(nodes, is_site_filter)) continue;
    problems.push_back(
        {fmt::format("no tracker{} has a BGP session with a router, so {}", site.empty() ? "" : " of site " + site,
                     has_on_demand_prefix ? "nothing can be diverted on demand" : "no FlowSpec rule can be announced"),
         has_on_demand_prefix});
  }
}

}  // namespace

std::vector<UpstreamProblem> assess_upstream(const json& nodes) {
  std::vector<UpstreamProblem> problems;
  check_uplinks(nodes, problems);
  check_sessions(nodes, problems);
  const auto report_count = [&](const char* path, const char* text, bool harms_players) {
    if (const uint64_t count = find_maximum(nodes, path); count > 0)
      problems.push_back({fmt::format("{} ({}); see `seawall upstream list`", text, count), harms_players});
  };
  report_count("announcements/blackhole", "blackholes disconnect the players of some addresses", true);
  report_count("undiverted_attacks", "some attacked targets are not diverted", true);
  report_count("announcements/flowspec", "FlowSpec rules limit traffic upstream", false);
  return problems;
}

}  // namespace seawall
