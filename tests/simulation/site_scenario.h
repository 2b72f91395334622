#pragma once

#include "tests/simulation/scenario.h"

namespace seawall::simulation {

/// Returns a cluster over three anycast sites, or over two and a third location for a voter. Whole sites fail or are
/// cut off, beside random faults.
Scenario generate_site_scenario(uint64_t seed);

}  // namespace seawall::simulation
