#pragma once

#include <vector>

#include "base/time.h"
#include "rules/model/profile.h"
#include "session/query_probe.h"

namespace seawall::filter {

struct TimedProbeReply {
  ProbeReply reply;
  Instant time;  ///< When the server sent it.
};

/// Collects the datagrams of a server's current reply to one query.
///
/// A reply is one datagram, except in A2S. There it is the parts of a split reply, or whole datagrams of different
/// types: GoldSrc servers can send A2S_INFO's reply in the old and the new format.
class ReplyAssembler {
 public:
  enum class Result : uint8_t {
    kRejected,    ///< No reply to the query has such a datagram.
    kIncomplete,  ///< The reply is unchanged, because other datagrams are missing.
    kComplete,
  };

  /// `datagram` answers a probe of `query`, and is no challenge.
  Result add_datagram(const rules::CachedQuery& query, TimedProbeReply datagram);

  /// Returns the datagrams of the last complete reply, in the server's order.
  const std::vector<TimedProbeReply>& get_datagrams() const { return datagrams_; }
  Instant get_reply_time() const { return reply_time_; }

 private:
  Result add_split_part(TimedProbeReply part);
  Result add_whole_datagram(const rules::CachedQuery& query, TimedProbeReply datagram);

  std::vector<TimedProbeReply> datagrams_;
  Instant reply_time_ = Instant::min();
  std::vector<TimedProbeReply> whole_datagrams_;  ///< The latest of each type.
  std::vector<TimedProbeReply> split_parts_;      ///< Of incomplete replies.
};

}  // namespace seawall::filter
