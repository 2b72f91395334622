#pragma once

#include "attacks/traffic.h"
#include "attacks/traffic_sampler.h"

namespace seawall::attacks {

/// Summarizes the windows of one filter's workers, in a report whose size does not depend on the traffic. It omits
/// each service that had another owner in `earlier_rules`, under which the windows may have begun.
TrafficReport build_traffic_report(std::span<const SampleWindow> windows, const rules::RuleSet& rules,
                                   const rules::RuleSet* earlier_rules = nullptr);

}  // namespace seawall::attacks
