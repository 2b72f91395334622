#pragma once

#include <cstdint>

namespace seawall {

/// The checks that a drain, and the stop that follows it, skip.
enum class DrainOverride : uint8_t { kNone, kInsertQuorum, kAll };

}  // namespace seawall
