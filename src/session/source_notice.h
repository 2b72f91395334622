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
  // Commit f719d86 ignores a message that has any of the following.
  kPaused,         ///< To the filters: refuse the source, and report its flows.
  kFlowRefused,    ///< From a filter to the trackers: a flow of a paused source, which may be spoofed.
  kStatusRequest,  ///< Between trackers: a proved flow is no login. It may follow the flow's kFlowProved.
};

/// What nodes tell each other for the limits per source.
struct SourceNotice {
  SessionKey key;
  SourceEvent event = SourceEvent::kFlowProved;

  bool operator==(const SourceNotice&) const = default;
};

}  // namespace seawall
