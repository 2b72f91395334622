#include "tests/simulation/site_scenario.h"

#include "replication/core/site_map.h"
#include "tests/simulation/random_faults.h"
#include "tests/simulation/scenario_generator.h"

namespace seawall::simulation {
namespace {

using replication::NodeKind;

void draw_layout(Scenario& scenario, Random& random) {
  const size_t anycast_site_count = random.draw_percent(70) ? 3 : 2;
  scenario.nodes.clear();
  const auto add_node = [&](NodeKind kind, size_t site) {
    scenario.nodes.push_back(
        {.kind = kind, .clock_rate_percent = static_cast<int>(random.draw_between(90, 110)), .site = site});
  };
  for (size_t site = 0; site < kSiteCapacity; ++site) add_node(NodeKind::kVoter, site);
  for (size_t index = 0; index < 2 * anycast_site_count; ++index) add_node(NodeKind::kFilter, index / 2);
  for (size_t site = 0; site < anycast_site_count; ++site) {
    if (random.draw_percent(50)) add_node(NodeKind::kNonVotingTracker, site);
  }
  // The network adds up to link_delay_max in each direction.
  const Duration delay_max = replication::kSiteRoundTripMax / 2 - scenario.link_delay_max;
  for (Duration& delay : scenario.site_delays.emplace()) delay = random.draw_one<Duration>({2ms, 12ms, delay_max});
}

void add_site_fault(Scenario& scenario, Duration start, Random& random) {
  const FaultKind kind = random.draw_one({FaultKind::kPartition, FaultKind::kPartition, FaultKind::kOneWayPartition,
                                          FaultKind::kStallLinks, FaultKind::kKill, FaultKind::kPowerLoss});
  const size_t site = random.draw_index(kSiteCapacity);
  Fault fault{kind, start, random.draw_between(200ms, random.draw_one<Duration>({1s, 12s})),
              scenario.get_site_nodes(site)};
  if (kind == FaultKind::kPartition && random.draw_percent(30)) {
    fault.peers = scenario.get_site_nodes((site + 1) % kSiteCapacity);
  }
  if (kind == FaultKind::kPowerLoss && random.draw_percent(50)) fault.disk = DiskState::kEmpty;
  scenario.faults.push_back(fault);
}

}  // namespace

Scenario generate_site_scenario(uint64_t seed) {
  Scenario scenario = generate_scenario(seed);
  Random random = Random(seed ^ 0x5175'5175'5175'5175).split_stream();
  scenario.pattern = "sites";
  scenario.skips_warm_up = false;
  scenario.postpones_faults = true;
  scenario.background_session_count = 0;
  scenario.establishment_delay_max.reset();
  // Bytes in flight occupy the socket's buffer, which TCP sizes for the link's delay.
  scenario.socket_buffer_bytes = 65536;
  scenario.faults.clear();
  scenario.sessions.clear();
  draw_layout(scenario, random);
  add_site_fault(scenario, random.draw_between(500ms, 3s), random);
  if (random.draw_percent(40)) add_site_fault(scenario, random.draw_between(1s, 15s), random);
  add_random_faults(scenario, random.draw_between(0, 2), random);
  complete_scenario(scenario, random);
  return scenario;
}

}  // namespace seawall::simulation
