#pragma once

#include <cstdint>

namespace seawall {

/// The checks that a drain, and the stop that follows it, skip. Each value includes the earlier ones.
enum class DrainOverride : uint8_t { kNone, kQuorum, kAll };

/// A drain that precedes a stop is checked as that stop will be.
enum class DrainPurpose : uint8_t { kKeepRunning, kStop };

}  // namespace seawall
