#pragma once

#include "bench/site.h"

namespace seawall::bench {

/// Prints, for each kind of flood, the rate of one filter worker and that of `worker_count` workers which share `site`.
/// Packets come from memory, so no kernel work hides contention. Worker i runs on `cores[i]`.
void measure_worker_scaling(Site& site, const std::vector<unsigned>& cores, size_t worker_count, Duration duration);

}  // namespace seawall::bench
