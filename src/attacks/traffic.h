#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace seawall::attacks {

/// Packets by name.
using Breakdown = std::map<std::string, double>;

/// Returns pointers to the `count` entries of `map` whose values have the largest `get_weight`, the largest first.
template <typename Map, typename GetWeight = std::identity>
auto select_largest(const Map& map, size_t count, GetWeight get_weight = {}) {
  std::vector<const typename Map::value_type*> entries;
  entries.reserve(map.size());
  for (const auto& entry : map) entries.push_back(&entry);
  const auto end = entries.begin() + std::min(count, entries.size());
  std::ranges::partial_sort(entries, end, std::greater<>(),
                            [&](const auto* entry) { return std::invoke(get_weight, entry->second); });
  entries.erase(end, entries.end());
  return entries;
}

/// Estimates of one target's packets without a session: rates per second in a report, and totals in an event.
struct Traffic {
  /// Of each breakdown, in a filter's report and in an event's description.
  static constexpr size_t kRowCountMax = 10;

  double packets = 0;
  double bytes = 0;            ///< Of the IP packets.
  double stopped_packets = 0;  ///< Dropped or challenged.
  double stopped_bytes = 0;
  double observed_packets = 0;     ///< Forwarded only because of observe mode.
  double provisional_packets = 0;  ///< Forwarded for admitted flows, after their first.
  double admitted_flows = 0;
  double priority_flows = 0;  ///< The admitted flows that retried, answered a challenge or came from a known address.
  double refused_flows = 0;   ///< First packets that were stopped for a budget.
  double sample_count = 0;
  double recent_packets = 0;  ///< The part of `packets` from the second half of the window. Only trackers report it.
  Breakdown vectors;
  Breakdown sources;
  Breakdown destinations;
  Breakdown stop_reasons;
  Breakdown blocked_sources;  ///< Those that exceeded their rate of new flows. They are not spoofed.

  /// Adds `factor` times `other`.
  void add_traffic(const Traffic& other, double factor = 1);
  /// Keeps the kRowCountMax largest rows of each breakdown, and those of `latest`, which may yet overtake them.
  void trim_breakdowns(const Traffic& latest);
};

struct ServiceTraffic {
  std::string prefix;  ///< The protected prefix that contains the service.
  std::string server_name;
  Traffic traffic;
  std::string tenant;  ///< Of that server.
};

/// The last second at one filter, or at several together.
struct TrafficReport {
  /// A filter reports this many services and this many prefixes, the busiest ones.
  static constexpr size_t kTargetCountMax = 128;

  std::map<std::string, ServiceTraffic> services;
  std::map<std::string, Traffic> prefixes;  ///< Each includes all its services, reported or not.

  void add_report(const TrafficReport& other);
};

void to_json(nlohmann::json& encoded, const Traffic& traffic);
void from_json(const nlohmann::json& encoded, Traffic& traffic);
// NOLINTBEGIN: the library's macros
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ServiceTraffic, prefix, server_name, traffic, tenant)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TrafficReport, services, prefixes)
// NOLINTEND

}  // namespace seawall::attacks
