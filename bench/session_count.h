#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>

namespace seawall::bench {

/// The sessions in a benchmark's table: the environment variable SEAWALL_SESSIONS, or 25 million.
inline const uint32_t kSessionCount = [] {
  const char* text = secure_getenv("SEAWALL_SESSIONS");
  return text != nullptr ? static_cast<uint32_t>(std::stoul(text)) : 25'000'000;
}();

}  // namespace seawall::bench
