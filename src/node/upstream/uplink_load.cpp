#include "node/upstream/uplink_load.h"

#include <algorithm>

namespace seawall::upstream {

std::vector<UplinkLoad> compute_uplink_loads(const std::vector<UplinkConfig>& uplinks, const TrafficBySite& traffic) {
  std::vector<UplinkLoad> loads;
  for (const UplinkConfig& uplink : uplinks) {
    auto load = std::ranges::find(loads, uplink.site, &UplinkLoad::site);
    if (load == loads.end()) load = loads.insert(load, {.site = uplink.site, .capacity_min = uplink.bits_per_second});
    load->names += (load->names.empty() ? "" : "+") + uplink.name;
    load->capacity += uplink.bits_per_second;
    load->capacity_min = std::min(load->capacity_min, uplink.bits_per_second);
  }
  for (UplinkLoad& load : loads) {
    const auto site = traffic.find(load.site);
    if (site == traffic.end()) continue;
    double flood_rate = 0;
    for (const FloodSample& sample : site->second.samples) flood_rate += sample.bits_per_second;
    load.bits_per_second = site->second.bits_per_second;
    load.percent_min = 100 * load.bits_per_second / load.capacity;
    load.percent_max = load.percent_min + 100 * (flood_rate / load.capacity_min - flood_rate / load.capacity);
  }
  return loads;
}

}  // namespace seawall::upstream
