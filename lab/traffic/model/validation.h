#pragma once

#include "lab/traffic/model/settings.h"

namespace seawall::lab {

/// Throws an Error on settings that the lab cannot run. Otherwise returns them with every server range resolved, and
/// with a little traffic of the lab's own added, so that each check has samples in any scenario: one last session class
/// of short sessions, and one last attack phase of half-open flows.
TrafficSettings prepare_settings(TrafficSettings settings);

}  // namespace seawall::lab
