#include "tests/simulation/campaign.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <span>
#include <thread>

#include "tests/simulation/scenario_generator.h"
#include "tests/simulation/simulation.h"
#include "tests/simulation/site_scenario.h"

namespace seawall::simulation {
namespace {

constexpr size_t kListedSeedCountMax = 8;
constexpr uint64_t kVariantPeriod = 7;

void add_run(CampaignResult& campaign, uint64_t seed, const RunResult& run) {
  for (const auto& [finding, description] : run.findings) {
    std::vector<uint64_t>& seeds = campaign.seeds[finding];
    seeds.insert(std::ranges::upper_bound(seeds, seed), seed);
  }
  campaign.violating_run_count += has_violation(run.findings) ? 1 : 0;
  campaign.invalid_run_count += !has_violation(run.findings) && !run.ineffective_faults.empty() ? 1 : 0;
  for (const auto& [finding, count] : run.lost_packet_counts) campaign.lost_packet_counts[finding] += count;
  campaign.restore_count += run.restore_count;
  campaign.establishment_count += run.establishment_count;
  campaign.simulated_duration += run.simulated_duration;
  campaign.recovery_duration_max = std::max(campaign.recovery_duration_max, run.recovery_duration);
}

}  // namespace

Scenario make_campaign_scenario(const CampaignOptions& options, uint64_t seed) {
  Scenario scenario = options.has_sites ? generate_site_scenario(seed) : generate_scenario(seed, options.pattern);
  if (options.is_extended && !options.has_sites) {
    scenario = extend_scenario(scenario, /*may_replace_faults=*/options.pattern.empty());
  }
  scenario.defers_images = options.defers_images;
  scenario.forwards_queries = (options.is_extended || options.has_sites) && seed % 2 == 1;
  if (const uint64_t index = seed % kVariantPeriod; options.has_variants && !options.has_sites && index < kVariantCount)
    return apply_variant(scenario, static_cast<Variant>(index));
  return scenario;
}

CampaignResult run_campaign(const CampaignOptions& options) {
  CampaignResult campaign;
  std::mutex mutex;
  const auto run_seeds = [&] {
    std::unique_lock lock(mutex);
    while (campaign.run_count < options.seed_count + std::min(campaign.invalid_run_count, options.seed_count) &&
           !(options.stops_at_violation && campaign.violating_run_count > 0)) {
      const uint64_t seed = options.first_seed + campaign.run_count++;
      lock.unlock();
      const Scenario scenario = make_campaign_scenario(options, seed);
      const RunResult run = Simulation(scenario).run_scenario();
      lock.lock();
      add_run(campaign, seed, run);
    }
  };
  std::vector<std::jthread> threads(options.thread_count);
  for (std::jthread& thread : threads) thread = std::jthread(run_seeds);
  threads.clear();
  return campaign;
}

std::string format_campaign(const CampaignResult& result) {
  std::string text = fmt::format(
      "{} seeds: {} valid, {} invalid, {} with a violation; {:.1f} simulated hours, {} sessions established, "
      "{} restores, longest recovery {} ms\n",
      result.run_count, result.run_count - result.invalid_run_count, result.invalid_run_count,
      result.violating_run_count, result.simulated_duration / 1.0h, result.establishment_count, result.restore_count,
      to_milliseconds(result.recovery_duration_max));
  for (const auto& [finding, seeds] : result.seeds) {
    const auto lost = result.lost_packet_counts.find(finding);
    text += fmt::format("{:<28} {:>6} seeds {:>8} packets lost  e.g. {}\n", to_string(finding), seeds.size(),
                        lost == result.lost_packet_counts.end() ? 0 : lost->second,
                        fmt::join(std::span(seeds).first(std::min(seeds.size(), kListedSeedCountMax)), " "));
  }
  return text;
}

Scenario minimize_faults(Scenario scenario, Finding finding) {
  for (size_t index = scenario.faults.size(); index-- > 0;) {
    Scenario reduced = scenario;
    reduced.faults.erase(reduced.faults.begin() + static_cast<ptrdiff_t>(index));
    if (Simulation(reduced).run_scenario().findings.contains(finding)) scenario = std::move(reduced);
  }
  return scenario;
}

}  // namespace seawall::simulation
