#pragma once

#include <array>
#include <chrono>
#include <cstdint>

#include "base/time.h"
#include "config/text_input.h"
#include "session/entry.h"

namespace seawall::rules {

/// The index that a session stores. The names are fixed, so no edit of a rule set can change what an index means.
enum class TimeoutClass : uint8_t { kUdp, kTcp, kShort, kLong, kCustom1, kCustom2, kCustom3, kCustom4 };

inline constexpr std::array<EnumName<TimeoutClass>, kTimeoutClassCount> kTimeoutClassNames{{
    {"udp", TimeoutClass::kUdp},
    {"tcp", TimeoutClass::kTcp},
    {"short", TimeoutClass::kShort},
    {"long", TimeoutClass::kLong},
    {"custom1", TimeoutClass::kCustom1},
    {"custom2", TimeoutClass::kCustom2},
    {"custom3", TimeoutClass::kCustom3},
    {"custom4", TimeoutClass::kCustom4},
}};

/// The idle timeout of each class.
using Timeouts = std::array<Duration, kTimeoutClassCount>;

inline constexpr Duration kTimeoutMin = std::chrono::seconds(1);
inline constexpr Duration kTimeoutMax = std::chrono::hours(24);
inline constexpr Timeouts kDefaultTimeouts{std::chrono::minutes(2), std::chrono::minutes(15), std::chrono::seconds(30),
                                           std::chrono::hours(12),  std::chrono::minutes(2),  std::chrono::minutes(2),
                                           std::chrono::minutes(2), std::chrono::minutes(2)};

}  // namespace seawall::rules
