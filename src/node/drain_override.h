#pragma once

#include <cstdint>

#include "replication/model/stop_decision.h"

namespace seawall {

/// The checks that a request to drain or to stop skips. Each value includes the earlier ones.
enum class DrainOverride : uint8_t { kNone, kQuorum, kAll };

using replication::DrainPurpose;

}  // namespace seawall
