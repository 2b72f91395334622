#pragma once

#include <map>

#include "replication/core/core.h"

namespace seawall::replication {

/// Tells a drained filter when a router that used it has no other filter left.
///
/// Two failures are not those of the replacements. A router with which the voters have lost their sessions too is
/// probably restarting. If all nodes fall silent together, this node's own link has probably failed.
class ReplacementMonitor {
 public:
  /// `routers` had a session with this filter when its drain began.
  ReplacementMonitor(const Clock& clock, const Store& store, const PeerTable& peers, RouterSet routers)
      : clock_(clock), store_(store), peers_(peers), routers_(routers) {}

  void update_replacements();
  [[nodiscard]] bool have_failed() const;
  /// Returns true while a router has no other filter. If that lasts for kDiscoveryTime, have_failed returns true.
  [[nodiscard]] bool are_missing() const { return are_missing_; }
  /// Returns true from when all nodes have been silent for kDiscoveryTime until a replacement is heard of again.
  [[nodiscard]] bool are_unknown() const { return are_unknown_; }

 private:
  void update_restarting_routers(RouterSet served_routers);

  const Clock& clock_;
  const Store& store_;
  const PeerTable& peers_;
  RouterSet routers_;
  /// The filters that were last in service and have not been drained since.
  NodeSet replacements_;
  /// The routers that each voter has had a session with during the drain.
  std::map<NodeId, RouterSet> voter_routers_;
  RouterSet restarting_routers_ = 0;
  Instant router_silence_time_ = kNever;
  Instant voter_answer_time_ = kNever;
  Instant filter_answer_time_ = kNever;
  /// When some router last used another filter.
  Instant use_time_ = kNever;
  /// When there was last no evidence of a router without a filter.
  Instant replacement_time_ = kNever;
  bool are_missing_ = false;
  bool are_unknown_ = false;
};

}  // namespace seawall::replication
