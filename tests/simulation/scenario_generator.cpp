#include "tests/simulation/scenario_generator.h"

#include <algorithm>

#include "tests/simulation/fault_patterns.h"
#include "tests/simulation/random_faults.h"
#include "tests/simulation/table_sample.h"

namespace seawall::simulation {
namespace {

using replication::NodeKind;

constexpr size_t kPermanentSessionCount = 12;

void draw_clocks(Scenario& scenario, Random& random) {
  const size_t mode = random.draw_index(10);
  for (NodePlan& node : scenario.nodes) {
    if (mode < 6) node.clock_rate_percent = static_cast<int>(random.draw_between(90, 110));
    if (mode == 6) node.clock_rate_percent = 110;
  }
  // Beyond the promised 10%, but a tick lasts as long as the slowest clock says.
  if (mode == 0) scenario.nodes[random.draw_index(scenario.nodes.size())].clock_rate_percent = 200;
}

void draw_parameters(Scenario& scenario, Random& random) {
  for (Duration& timeout : scenario.timeouts) timeout = random.draw_one<Duration>({1s, 2s, 3s, 4s, 4s, 6s});
  scenario.changes_timeouts = random.draw_percent(10);
  scenario.has_pressure = random.draw_percent(10);
  scenario.rule_push_interval = random.draw_one<Duration>({300ms, 1s, 3s, 3s});
  scenario.steady_duration = random.draw_percent(10) ? 5s : 300ms;
  scenario.link_delay_max = random.draw_between(1, 6) * 1ms;
  scenario.bulk_message_duration = random.draw_one<Duration>({0ms, 2ms, 10ms, 20ms});
  scenario.socket_buffer_bytes = random.draw_one<size_t>({256, 4096, 65536});
  scenario.mirror_loss_percent = random.draw_one({2, 30, 70});
  scenario.mirrors_to_all = random.draw_percent(30);
  scenario.adopts_sessions = random.draw_percent(15);
  scenario.ring_bytes = random.draw_one<size_t>({8192, 16384, 1 << 20});
  scenario.chunk_bytes = random.draw_one<size_t>({128, 512, 128 << 10});
  scenario.image_log_bytes = random.draw_one<size_t>({2048, 8192, 1 << 20});
  scenario.slots_per_partition = random.draw_one<size_t>({64, 128, 16384});
  // The tick counter wraps at 2^32, and at 2^22 inside table entries.
  scenario.first_tick = {random.draw_one<uint32_t>({1000, 1000, (1U << 22) - 20, (1U << 31) - 20, -20U})};
}

SessionPlan draw_session(const Scenario& scenario, size_t index, Random& random) {
  const Duration timeout = scenario.timeouts.at(make_session_entry(index).value.timeout_class);
  SessionPlan plan{.start = random.draw_between(0ms, 600ms), .is_outbound = random.draw_percent(25)};
  if (index >= kPermanentSessionCount) {
    plan.start = random.draw_between(0ms, scenario.get_fault_window() + 2s);
    if (!scenario.faults.empty() && random.draw_percent(50)) {
      const Fault& fault = scenario.faults[random.draw_index(scenario.faults.size())];
      const Duration edge =
          fault.start + (fault.duration == kForever || random.draw_percent(60) ? 0ms : fault.duration);
      plan.start = std::max<Duration>(0ms, edge - random.draw_between(0ms, random.draw_one<Duration>({20ms, 400ms})));
    }
    if (random.draw_percent(70)) plan.stop = plan.start + random.draw_between(200ms, 2 * timeout);
  }
  // Steady senders, sparse ones, keepalives at 98% of the timeout, and tuples that return around their expiry.
  const auto intervals = random.draw_one<std::pair<Duration, Duration>>({{150ms, 400ms},
                                                                         {150ms, 400ms},
                                                                         {timeout / 3, timeout - 50ms},
                                                                         {timeout / 3, timeout - 50ms},
                                                                         {timeout * 98 / 100, timeout * 98 / 100},
                                                                         {timeout * 3 / 2, timeout * 9 / 4}});
  std::tie(plan.interval_min, plan.interval_max) = intervals;
  return plan;
}

/// The site restarts without the voters' volumes. They return one at a time, and the first may be outdated.
void add_missing_volumes(Scenario& scenario, Random& random) {
  const Duration start = random.draw_between(4s, 6s);
  NodeMask voters = scenario.get_nodes(NodeKind::kVoter);
  const NodeMask others = scenario.get_nodes() & ~voters;
  scenario.faults.push_back({random.draw_one({FaultKind::kPowerLoss, FaultKind::kHideVolume}), start,
                             random.draw_between(300ms, 1s), others});
  for (Duration duration = 2s; voters.any(); duration += random.draw_between(100ms, 1500ms)) {
    const NodeMask voter = draw_node(voters, random);
    if (voters.count() == 3 && random.draw_percent(60)) {
      scenario.faults.push_back({FaultKind::kKill, 500ms, start - 500ms, voter});
    }
    scenario.faults.push_back({FaultKind::kHideVolume, start, duration, voter});
    voters &= ~voter;
  }
}

/// One voter is down and another's disk is full. The site then restarts without the volume of the third.
void add_outdated_images(Scenario& scenario, Random& random) {
  const Duration start = random.draw_between(6s, 8s);
  const NodeMask voters = scenario.get_nodes(NodeKind::kVoter);
  const NodeMask hidden_voter = draw_node(voters, random);
  const NodeMask full_voter = draw_node(voters & ~hidden_voter, random);
  const NodeMask dead_voter = voters & ~hidden_voter & ~full_voter;
  if (dead_voter.any()) scenario.faults.push_back({FaultKind::kKill, 500ms, start, dead_voter});
  scenario.faults.push_back({FaultKind::kFullDisk, 1s, start - 1s, full_voter});
  scenario.faults.push_back({FaultKind::kPowerLoss, start, 500ms, scenario.get_nodes() & ~hidden_voter & ~dead_voter});
  scenario.faults.push_back({FaultKind::kHideVolume, start, random.draw_between(3s, 5s), hidden_voter});
  scenario.lost_session_age_max = 2500ms;
}

/// Gives a fault nodes if it has none, and a link fault a second side.
void correct_nodes(const Scenario& scenario, Fault& fault, Random& random) {
  const bool is_link_fault = fault.kind >= FaultKind::kPartition && fault.kind < FaultKind::kRandomLinks;
  if (fault.target != Target::kNone || fault.kind == FaultKind::kRandomLinks || fault.kind >= FaultKind::kAddNode)
    return;
  if (fault.nodes.none() || (is_link_fault && (scenario.get_nodes() & ~fault.nodes).none())) {
    fault.nodes = draw_node(scenario.get_nodes(), random);
  }
}

}  // namespace

Scenario extend_scenario(Scenario scenario, bool may_replace_faults) {
  Random random = Random(~scenario.seed ^ 0x3333'3333'3333'3333).split_stream();
  if (may_replace_faults && scenario.pattern == "random" && random.draw_percent(6)) {
    scenario.pattern = "missing-volumes";
    scenario.skips_warm_up = false;
    scenario.faults.clear();
    scenario.sessions.clear();
    add_missing_volumes(scenario, random);
    complete_scenario(scenario, random);
  }
  scenario.postpones_faults = true;
  scenario.ends_with_restore = may_replace_faults && random.draw_percent(4);
  scenario.router_count = random.draw_percent(40) ? 2 : 1;
  if (scenario.router_count == 2 && !scenario.establishment_delay_max) {
    for (int64_t count = random.draw_between(0, 2); count > 0; --count) {
      scenario.faults.push_back({.kind = FaultKind::kCutRouterLink,
                                 .start = random.draw_between(500ms, scenario.get_fault_window()),
                                 .duration = random.draw_between(100ms, random.draw_one<Duration>({1s, 8s})),
                                 .nodes = draw_subset(scenario.get_nodes(), random),
                                 .seed = random.draw_bits(),
                                 .routers = RouterMask().set(random.draw_index(2))});
    }
  }
  if (!scenario.establishment_delay_max && random.draw_percent(25)) {
    // Half of the stops begin shortly after another fault.
    const Duration other_start =
        scenario.faults.empty() ? 1s : scenario.faults[random.draw_index(scenario.faults.size())].start;
    scenario.faults.push_back(
        {.kind = FaultKind::kStop,
         .start = random.draw_percent(50) ? other_start + random.draw_between(0ms, 300ms)
                                          : random.draw_between(500ms, scenario.get_fault_window()),
         .duration = random.draw_between(1s, 8s),
         .nodes = random.draw_percent(30) ? scenario.get_nodes() : draw_subset(scenario.get_nodes(), random),
         .seed = random.draw_bits()});
  }
  for (Fault& fault : scenario.faults) correct_nodes(scenario, fault, random);
  return scenario;
}

Scenario apply_variant(Scenario scenario, Variant variant) {
  Random random = Random(scenario.seed ^ 0x7a97'7a97'7a97'7a97).split_stream();
  if (variant == Variant::kOutdatedImages && scenario.pattern == "random" && random.draw_percent(50)) {
    scenario.pattern = "outdated-images";
    scenario.skips_warm_up = false;
    scenario.faults.clear();
    scenario.sessions.clear();
    add_outdated_images(scenario, random);
    complete_scenario(scenario, random);
  }
  scenario.submits_stale_classes =
      variant == Variant::kStaleClasses && !scenario.changes_timeouts && scenario.timeouts[0] != scenario.timeouts[1];
  // A fixed mirror holds expiry for as long as its tracker is missing, and confirms no flow meanwhile.
  const bool do_all_nodes_return = std::ranges::none_of(scenario.faults, [](const Fault& fault) {
    return fault.duration == kForever || fault.kind == FaultKind::kAddNode || fault.kind == FaultKind::kRemoveNode;
  });
  if (!do_all_nodes_return || scenario.establishment_delay_max) return scenario;
  const NodeMask trackers = scenario.get_nodes() & ~scenario.get_nodes(NodeKind::kFilter);
  if (variant == Variant::kTap) scenario.tap_trackers = draw_node(trackers, random) | draw_node(trackers, random);
  scenario.has_static_mirror = variant == Variant::kStaticMirror;
  return scenario;
}

Scenario make_restored_scenario(const Scenario& previous, NodeMask nodes) {
  Scenario scenario = previous;
  Random random = Random(previous.seed + ++scenario.restore_count).split_stream();
  for (size_t id = 0; id < scenario.nodes.size(); ++id) scenario.nodes[id].is_spare = !nodes[id];
  scenario.pattern = "restored";
  scenario.ends_with_restore = scenario.skips_warm_up = false;
  scenario.postpones_faults = true;
  scenario.establishment_delay_max.reset();
  scenario.sessions.clear();
  scenario.faults = {{.kind = FaultKind::kPowerLoss,
                      .start = random.draw_between(500ms, 4s),
                      .duration = random.draw_between(50ms, 1s),
                      .nodes = draw_node(nodes, random),
                      .disk = DiskState::kForeign}};
  if (random.draw_percent(50)) {
    scenario.faults.push_back({FaultKind::kPowerLoss, scenario.faults[0].start, 300ms, nodes});
  }
  complete_scenario(scenario, random);
  return scenario;
}

Scenario make_site(uint64_t seed, size_t voter_count, size_t filter_count, size_t non_voter_count) {
  Scenario scenario{.seed = seed};
  scenario.nodes.insert(scenario.nodes.end(), voter_count, {NodeKind::kVoter});
  scenario.nodes.insert(scenario.nodes.end(), filter_count, {NodeKind::kFilter});
  scenario.nodes.insert(scenario.nodes.end(), non_voter_count, {NodeKind::kNonVotingTracker});
  return scenario;
}

void complete_scenario(Scenario& scenario, Random& random) {
  for (Fault& fault : scenario.faults) fault.seed = random.draw_bits();
  for (size_t index = 0; index < kSessionCount - kProbeCount; ++index) {
    scenario.sessions.push_back(draw_session(scenario, index, random));
  }
}

Scenario generate_scenario(uint64_t seed, const std::string& pattern, size_t pattern_count_max) {
  Random random = Random(seed).split_stream();
  const bool uses_pattern = random.draw_percent(50);
  const size_t voter_count = uses_pattern || random.draw_percent(85) ? 3 : 2;
  const size_t filter_count =
      uses_pattern ? random.draw_one<size_t>({3, 3, 4}) : random.draw_one<size_t>({1, 2, 3, 3, 4});
  Scenario scenario = pattern.empty() ? make_site(seed, voter_count, filter_count, random.draw_percent(15) ? 1 : 0)
                                      : make_site(seed, 3, 4);
  draw_clocks(scenario, random);
  draw_parameters(scenario, random);
  if (!pattern.empty()) {
    add_fault_pattern(scenario, pattern, random);
  } else if (uses_pattern) {
    const std::vector<std::string> patterns = list_fault_patterns();
    add_fault_pattern(scenario, patterns[random.draw_index(std::min(patterns.size(), pattern_count_max))], random);
    if (!scenario.establishment_delay_max) add_random_faults(scenario, random.draw_between(0, 2), random);
  } else {
    scenario.pattern = "random";
    scenario.skips_warm_up = random.draw_percent(10);
    add_random_faults(scenario, random.draw_between(1, 8), random);
    add_permanent_faults(scenario, random);
  }
  complete_scenario(scenario, random);
  scenario.retains_memory = random.draw_percent(50);
  scenario.detection_time = random.draw_one<Duration>({60ms, 60ms, 900ms});
  return scenario;
}

}  // namespace seawall::simulation
