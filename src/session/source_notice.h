#pragma once

#include "session/key.h"

namespace seawall {

enum class SourceEvent : uint8_t {
  // Between trackers. The key is a flow's.
  kFlowProved,
  kFlowClosed,  ///< The server has sent a FIN, or either side a RST.
  // From a tracker to the filters. The key is from rules::make_source_key.
  kReleased,
  kBlocked,
  kAtConnectionLimit,
};

/// What nodes tell each other for the limits per source.
struct SourceNotice {
  SessionKey key;
  SourceEvent event = SourceEvent::kFlowProved;

  bool operator==(const SourceNotice&) const = default;
};

}  // namespace seawall
