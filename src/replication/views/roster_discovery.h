#pragma once

#include <map>

#include "replication/core/core.h"

namespace seawall::replication {

/// Handles the nodes that this one's roster lacks. Such a node was either removed, or added after that roster.
///
/// Invariant: no voter recovers from its disk while a node is known to have, or may have, a later roster. A verified
/// node tells an unlisted one of its removal. A voter that has only its disk compares their tables' versions instead,
/// and adopts the roster of the newer one.
class RosterDiscovery {
 public:
  explicit RosterDiscovery(Core& core);

  void handle_unlisted_message(NodeId source, const Message& message);
  void handle_request(NodeId source);
  void update_unlisted_nodes();
  /// Returns null unless this node has a verified roster.
  [[nodiscard]] SharedBytes encode_removal_notice() const;

 private:
  [[nodiscard]] bool may_adopt_roster() const;
  [[nodiscard]] bool is_newer(const Version& version) const;
  /// Returns true at most once per kPeerTimeout for each `node`.
  bool try_start_answer(NodeId node);

  const Clock& clock_;
  const Store& store_;
  const PeerTable& peers_;
  ViewState& view_;
  LocalState& local_;
  Outbox& outbox_;

  std::map<NodeId, Instant> answer_times_;
  Version adopted_version_;
};

}  // namespace seawall::replication
