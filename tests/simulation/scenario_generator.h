#pragma once

#include "tests/simulation/random.h"
#include "tests/simulation/scenario.h"

namespace seawall::simulation {

/// Returns the scenario of `seed`: a random site with random faults or one of the compound fault patterns.
/// If `pattern` is not empty, the site has 3 voters and 4 filters, and that pattern is its only fault.
/// Otherwise the pattern is one of the first `pattern_count_max`, so that a seed's scenario survives added patterns.
Scenario generate_scenario(uint64_t seed, const std::string& pattern = {}, size_t pattern_count_max = SIZE_MAX);

/// Adds what generate_scenario omits so that its seeds keep their scenarios: a second router, missing data volumes,
/// restores, stops, and the postponement of faults.
Scenario extend_scenario(Scenario scenario, bool may_replace_faults);

enum class Variant : uint8_t { kNone, kTap, kStaticMirror, kStaleClasses, kOutdatedImages };
inline constexpr size_t kVariantCount = 5;

/// Changes the inputs of `scenario`, unless its faults rule that out.
Scenario apply_variant(Scenario scenario, Variant variant);

/// Returns the run that follows a restore of the `nodes` of `previous`. Some of its faults bring old disks back.
Scenario make_restored_scenario(const Scenario& previous, NodeMask nodes);

/// Returns a site with exact clocks, no fault and no session. Voters come first, then filters, then other trackers.
Scenario make_site(uint64_t seed, size_t voter_count, size_t filter_count, size_t non_voter_count = 0);

/// Plans the sessions and seeds the faults. Half of the sessions start just before a fault starts or ends.
void complete_scenario(Scenario& scenario, Random& random);

}  // namespace seawall::simulation
