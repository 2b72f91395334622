#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "replication/core/core.h"

namespace seawall::replication {

/// Notices that a tracker's mirror link carries nothing although its BFD sessions are up.
///
/// Silence alone proves nothing, because a few flows can all hash to other trackers. So the evidence is the number of
/// new flows that the trackers confirm meanwhile. A withdrawn tracker gets no traffic that could show a repair, so it
/// offers itself again after a back-off.
class MirrorMonitor {
 public:
  explicit MirrorMonitor(Core& core) : table_(core.table), clock_(core.clock), peers_(core.peers), local_(core.local) {}

  /// Counts each flow once, although a refused one is confirmed again and again. Counts only a sample of a burst.
  void handle_confirmed_flows(std::span<const SessionEntry> entries);
  void handle_packet_time(Instant packet_time);
  void handle_unspread_copy_time(Instant copy_time) { unspread_copy_time_ = copy_time; }
  /// Ends the withdrawal and its back-off.
  void reset_backoff();
  /// Returns true while the tracker must stay out of the mirror. `routed_since` is when routers began to use it, or
  /// Instant::max().
  bool update_withdrawal(Instant routed_since);

 private:
  /// Returns how many flows the voters have confirmed since the last call.
  uint64_t count_new_flows();
  /// Sets LocalState::is_mirror_unspread, and returns whether any tracker reports it.
  bool update_unspread_state();

  const SessionTable& table_;
  const Clock& clock_;
  const PeerTable& peers_;
  LocalState& local_;
  std::map<NodeId, uint64_t> confirmed_flow_counts_;
  absl::flat_hash_set<uint64_t> counted_flow_hashes_;
  Instant clear_time_ = kNever;  ///< Of counted_flow_hashes_.
  uint64_t missed_flow_count_ = 0;
  Instant packet_time_ = kNever;
  Instant unspread_copy_time_ = kNever;
  Instant withdrawal_end_ = kNever;
  uint32_t withdrawal_count_ = 0;
};

}  // namespace seawall::replication
