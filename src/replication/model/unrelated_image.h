#pragma once

#include <optional>

#include "replication/model/view_chain.h"
#include "session/entry.h"

namespace seawall::replication {

/// The end of a voter's disk image that shared no view with the table which replaced it.
struct UnrelatedImage {
  ViewChain chain;
  ExpiryClock clock;
  /// The tick of that table at which the image's sessions got a new timeout. Unset if they were discarded.
  std::optional<Tick> resubmission_tick;
};

}  // namespace seawall::replication
