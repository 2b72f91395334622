#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "tests/simulation/campaign.h"
#include "tests/simulation/fault_patterns.h"
#include "tests/simulation/simulation.h"

namespace seawall::simulation {
namespace {

struct ReplayOptions {
  std::vector<uint64_t> seeds;
  bool minimizes = false;
  bool traces = false;
  bool traces_messages = false;
};

/// Prints the scenario, the trace and the findings of `seed`. Returns true if it has a violation.
bool replay_seed(uint64_t seed, const CampaignOptions& campaign, const ReplayOptions& options) {
  Scenario scenario = make_campaign_scenario(campaign, seed);
  if (options.minimizes) {
    const Findings findings = Simulation(scenario).run_scenario().findings;
    if (!findings.empty()) scenario = minimize_faults(scenario, findings.begin()->first);
  }
  std::string trace;
  Simulation simulation(scenario, options.traces || options.traces_messages ? &trace : nullptr);
  if (options.traces_messages) simulation.get_world().trace_messages();
  const RunResult result = simulation.run_scenario();
  const Findings& findings = result.findings;
  fmt::print("{}{}", format_scenario(scenario), trace);
  for (const auto& [finding, description] : findings) fmt::print("{} {}\n", to_string(finding), description);
  for (const Fault& fault : result.ineffective_faults) fmt::print("no effect: {}\n", format_fault(fault));
  return has_violation(findings);
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("Runs Seawall's replication code under seeded faults. Exits 1 if any seed violates a promise.");
  CampaignOptions campaign{.thread_count = std::max(1U, std::thread::hardware_concurrency()), .is_extended = true};
  ReplayOptions replay;
  app.add_option("--first-seed", campaign.first_seed, "The first seed of the range")->capture_default_str();
  app.add_option("--seeds", campaign.seed_count, "The number of valid runs")->capture_default_str();
  app.add_option("--pattern", campaign.pattern, "Run this fault pattern alone, on 3 voters and 4 filters")
      ->check(CLI::IsMember(list_fault_patterns()));
  app.add_option("--threads", campaign.thread_count, "The number of threads")->check(CLI::PositiveNumber);
  app.add_flag("--stop-at-violation", campaign.stops_at_violation, "Start no more seeds after a violation");
  app.add_flag("!--basic", campaign.is_extended,
               "One router, no fixed mirror, no planned restore and no postponed fault");
  app.add_flag("--defer-images", campaign.defers_images, "A voter tries a snapshot before it reads its disk image");
  app.add_flag("--sites", campaign.has_sites, "Three sites with delayed links, of which whole ones fail");
  auto* seeds = app.add_option("--replay", replay.seeds, "Print the scenario and the findings of these seeds");
  app.add_flag("--minimize", replay.minimizes, "First remove the faults that the finding does not need")->needs(seeds);
  app.add_flag("--trace", replay.traces, "Print every event")->needs(seeds);
  app.add_flag("--trace-messages", replay.traces_messages, "Print every message too")->needs(seeds);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }

  campaign.has_variants = campaign.is_extended;
  bool has_failed = false;
  for (const uint64_t seed : replay.seeds) has_failed |= replay_seed(seed, campaign, replay);
  if (replay.seeds.empty()) {
    const CampaignResult result = run_campaign(campaign);
    fmt::print("{}", format_campaign(result));
    has_failed = result.violating_run_count > 0 || result.run_count - result.invalid_run_count < campaign.seed_count;
  }
  return has_failed ? 1 : 0;
}

}  // namespace
}  // namespace seawall::simulation

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape): only a defect throws
  return seawall::simulation::run_command_line(argument_count, arguments);
}
