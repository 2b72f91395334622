#pragma once

#include "lab/traffic/packets/attack_plan.h"
#include "lab/traffic/results/statistics.h"

namespace seawall::lab {

/// Turns the merged statistics of a timeline of `duration` into results, and says why the run is invalid if it is.
TrafficResults summarize_run(const TrafficSettings& settings, const AttackPlan& attacks, const Statistics& statistics,
                             Duration duration);

}  // namespace seawall::lab
