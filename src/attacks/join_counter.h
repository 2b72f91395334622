#pragma once

#include <map>
#include <string>

#include "attacks/overwrite_ring.h"
#include "session/key.h"

namespace seawall::rules {
class RuleSet;
}

namespace seawall::attacks {

/// Counts new sessions by target. Unlike an admitted flow, a session shows that the server answered a client.
class JoinCounter {
 public:
  /// Called by the table's writer.
  void record_session(const SessionKey& key) {
    ring_.append_value(
        {key.server, key.remote, key.server_port, key.remote_port, static_cast<uint32_t>(key.transport)});
  }

  /// Returns the sessions since the last call, by service and by prefix. Beyond the ring's capacity they are
  /// extrapolated from the newest. One thread may call it.
  std::map<std::string, double> take_counts(const rules::RuleSet& rules);

  /// Discards the sessions that take_counts would return. Only its thread may call it.
  void discard_counts() { read_sessions(next_index_, nullptr); }

  /// Appends the sessions from `next_index` on to `keys`, unless that is null, and advances the index. Returns false if
  /// `keys` lacks some that were overwritten. Any thread may call it.
  bool read_sessions(uint64_t& next_index, std::vector<SessionKey>* keys) const;

 private:
  struct Join {
    Address destination;
    Address source;
    uint16_t destination_port;
    uint16_t source_port;
    uint32_t protocol;

    static bool has_ports() { return true; }
  };

  OverwriteRing<Join, 16'384> ring_;
  uint64_t next_index_ = 0;
};

struct JoinCounters {
  JoinCounter all;
  JoinCounter strong;  ///< Sessions that begin with strong proof, or gain it.
};

}  // namespace seawall::attacks
