#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "tests/simulation/finding.h"
#include "tests/simulation/scenario.h"

namespace seawall::simulation {

struct CampaignOptions {
  uint64_t first_seed = 1;
  /// An invalid run does not count, and is replaced by the next seed.
  uint64_t seed_count = 1000;
  /// If not empty, every seed runs this fault pattern alone.
  std::string pattern;
  unsigned thread_count = 1;
  /// Starts no more seeds after the first violation.
  bool stops_at_violation = false;
  /// See extend_scenario.
  bool is_extended = false;
  /// See generate_site_scenario.
  bool has_sites = false;
  /// Some seeds get a Variant. It does not apply with sites.
  bool has_variants = false;
  /// See Scenario::defers_images.
  bool defers_images = false;
};

struct CampaignResult {
  /// The seeds with each finding, in ascending order.
  std::map<Finding, std::vector<uint64_t>> seeds;
  std::map<Finding, uint64_t> lost_packet_counts;
  uint64_t run_count = 0;
  /// The runs without a violation in which a fault had no effect.
  uint64_t invalid_run_count = 0;
  uint64_t violating_run_count = 0;
  uint64_t restore_count = 0;
  uint64_t establishment_count = 0;
  Duration simulated_duration{};
  Duration recovery_duration_max{};
};

Scenario make_campaign_scenario(const CampaignOptions& options, uint64_t seed);
/// Runs the scenarios of a range of seeds on several threads.
CampaignResult run_campaign(const CampaignOptions& options);
std::string format_campaign(const CampaignResult& result);

/// Returns `scenario` without each fault that `finding` does not need.
Scenario minimize_faults(Scenario scenario, Finding finding);

}  // namespace seawall::simulation
