#pragma once

#include <cstdint>

#include "replication/model/stop_decision.h"

namespace seawall {

/// The checks that a drain, and the stop that follows it, skip. Each value includes the earlier ones.
enum class DrainOverride : uint8_t { kNone, kQuorum, kAll };

using replication::DrainPurpose;

}  // namespace seawall
