#include "tests/simulation/simulation.h"

#include <algorithm>

#include "tests/simulation/scenario_generator.h"

namespace seawall::simulation {
namespace {

constexpr Duration kConditionInterval = 20ms;
constexpr Duration kRecoveryTimeout = 10s;

/// The longest backoff of a node that the routers have lost repeatedly, on the slowest clock.
constexpr Duration kBackoffMax = 36s;

bool is_ready_or_dead(const Node& node) { return !node.is_alive() || node.get_health() == replication::Health::kReady; }

bool is_in_backoff(const Node& node) {
  if (!node.is_alive()) return false;
  const std::string reason = node.get_status().unready_reason;
  return reason.find("backoff") != std::string::npos || reason.find("probation") != std::string::npos;
}

bool runs_active_rules(const Node& node) {
  return !node.is_alive() || node.get_running_rule_version() >= node.get_status().active_rule_version;
}

}  // namespace

RunResult Simulation::run_scenario() {
  RunResult result;
  try {
    run_phases(result);
  } catch (const std::exception& error) {
    world_.report_finding(Finding::kAssertion, "{}", error.what());
  }
  result.findings = world_.findings;
  result.simulated_duration = world_.get_time();
  result.establishment_count = registry_.get_establishment_count();
  result.lost_packet_counts = forwarding_checker_.get_lost_packet_counts();
  result.ineffective_faults = injector_.list_ineffective_faults();
  if (administrator_.has_restored() && !has_violation(result.findings)) run_restored_site(result);
  return result;
}

void Simulation::run_restored_site(RunResult& result) {
  const Scenario scenario = make_restored_scenario(world_.scenario, world_.configured_nodes);
  world_.write_trace(-1, "restored: {}", format_scenario(scenario));
  Simulation restored(scenario, trace_);
  Random random = world_.split_random();
  for (Node& node : restored.world_.nodes) {
    node.disk.foreign_files = world_.nodes[node.get_id()].disk.get_files();
    if (random.draw_percent(40)) node.disk.replace_content(DiskState::kForeign, random);
  }
  RunResult next = restored.run_scenario();
  result.findings.merge(next.findings);
  result.simulated_duration += next.simulated_duration;
  result.establishment_count += next.establishment_count;
  result.restore_count = next.restore_count + 1;
  for (const auto& [finding, count] : next.lost_packet_counts) result.lost_packet_counts[finding] += count;
  std::ranges::copy(next.ineffective_faults, std::back_inserter(result.ineffective_faults));
}

void Simulation::run_phases(RunResult& result) {
  const Scenario& scenario = world_.scenario;
  administrator_.start_cluster();
  if (!scenario.skips_warm_up) {
    if (!run_until_converged(kRecoveryTimeout)) return;
    forwarding_checker_.expect_health();
  }

  traffic_.start_sessions();
  rule_pusher_.start_random_pushes();
  injector_.start_faults();
  if (!run_until([&] { return injector_.is_finished() && !administrator_.is_busy(); }, 120s, "the end of the faults")) {
    return;
  }

  if (scenario.ends_with_restore) return administrator_.restore_site();
  const Duration fault_end = world_.get_time();
  const Duration expiry_timeout = 3 * rule_checker_.get_timeout_max() + 20s;
  if (!run_until_converged(kRecoveryTimeout)) return;
  result.recovery_duration = world_.get_time() - fault_end - get_stable_duration();
  world_.write_trace(-1, "recovered{}", world_.format_cluster());
  registry_.record_recovery();
  forwarding_checker_.expect_health();
  traffic_.start_probes();
  rule_pusher_.start_final_push();
  if (!run_for(scenario.steady_duration)) return;
  if (!run_until([&] { return rule_pusher_.has_final_push_succeeded(); }, kRecoveryTimeout, "a rule push")) return;

  traffic_.stop_sessions();
  if (!run_until([&] { return traffic_.are_probes_established(); }, expiry_timeout, "a new session")) return;
  const auto is_empty = [](const Node& node) { return node.get_sample().visible.none(); };
  run_until([&] { return std::ranges::all_of(world_.nodes, is_empty); }, expiry_timeout, "empty tables");
}

bool Simulation::run_until(const std::function<bool()>& is_done, Duration timeout, std::string_view goal) {
  const Duration deadline = world_.get_time() + timeout;
  while (!is_done() && run_for(kConditionInterval)) {
    if (world_.get_time() < deadline) continue;
    world_.report_finding(Finding::kNoRecovery, "{} ms passed without {}{}", to_milliseconds(timeout), goal,
                          world_.format_cluster());
  }
  return !has_violation(world_.findings);
}

bool Simulation::run_for(Duration duration) {
  const Duration end = world_.get_time() + duration;
  while (world_.get_time() < end && !has_violation(world_.findings)) world_.run_step();
  return !has_violation(world_.findings);
}

bool Simulation::run_until_converged(Duration timeout) {
  Duration unstable_time = world_.get_time();
  const auto is_stable = [&] {
    if (administrator_.needs_restore()) {
      administrator_.restore_site();
      return true;
    }
    if (!administrator_.is_busy() && world_.get_time() % 1s < kConditionInterval) administrator_.repair_roster();
    if (!is_converged()) unstable_time = world_.get_time();
    return world_.get_time() >= unstable_time + get_stable_duration() &&
           std::ranges::all_of(world_.nodes, runs_active_rules);
  };
  // A documented backoff after repeated failures suspends `timeout`, but only while all other nodes are ready.
  const auto has_only_backoffs = [this] {
    const auto is_excused = [](const Node& node) { return is_ready_or_dead(node) || is_in_backoff(node); };
    return world_.scenario.postpones_faults && std::ranges::any_of(world_.nodes, is_in_backoff) &&
           std::ranges::all_of(world_.nodes, is_excused);
  };
  Duration deadline = world_.get_time() + timeout + get_stable_duration();
  for (Duration backoff_deadline = kForever; true;) {
    const auto is_done = [&] { return is_stable() || has_only_backoffs(); };
    if (!run_until(is_done, deadline - world_.get_time(), "convergence")) return false;
    if (administrator_.has_restored() || !has_only_backoffs()) break;
    const Duration start_time = world_.get_time();
    backoff_deadline = std::min(backoff_deadline, start_time + kBackoffMax);
    if (!run_until(std::not_fn(has_only_backoffs), backoff_deadline - start_time, "the end of a backoff")) return false;
    unstable_time = world_.get_time();
    deadline += world_.get_time() - start_time;
  }
  return !administrator_.has_restored();
}

Duration Simulation::get_stable_duration() const {
  // A corrupted entry shows only at the next batch, and ticks can wait for the detection of a dead member.
  return world_.fault_history.has_corruption ? 4s : 400ms;
}

bool Simulation::is_converged() const {
  if (administrator_.is_busy() || !std::ranges::all_of(world_.nodes, is_ready_or_dead)) return false;
  size_t primary_count = 0;
  for (const Node& node : world_.nodes) {
    if (!node.is_alive()) continue;
    if (world_.select_nodes([&](const Node& peer) { return node.knows_peer(peer.get_id()); }) !=
        world_.configured_nodes) {
      return false;
    }
    if (!node.is_voter()) continue;
    const replication::Status status = node.get_status();
    if (!status.is_intact) return false;
    primary_count += status.primary == node.get_id() ? 1 : 0;
  }
  return primary_count == 1;
}

}  // namespace seawall::simulation
