#pragma once

#include <compare>
#include <cstdint>
#include <string>

namespace seawall::replication {

/// Names a view. A recovery view raises `epoch`; `id` is random, because a restarted voter forgets the numbers that it
/// has used. Views are ordered by (epoch, count, id).
struct View {
  uint32_t epoch = 0;
  uint32_t count = 0;
  uint64_t id = 0;

  auto operator<=>(const View&) const = default;
};

/// The nodes that a forced recovery gives up may have had recoveries of their own, whose views must all be lower.
inline constexpr uint32_t kForcedEpochStep = 1000;

/// Names the state after batch `index`, which was appended in `view`. The default value means "no version".
struct Version {
  View view;
  uint64_t index = 0;

  [[nodiscard]] bool is_set() const { return index != 0; }
  auto operator<=>(const Version&) const = default;
};

/// Returns "EPOCH.COUNT:ID:INDEX", or "none".
std::string format_version(const Version& version);

}  // namespace seawall::replication
