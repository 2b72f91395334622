#pragma once

#include <map>

#include "replication/core/core.h"

namespace seawall::replication {

/// Copies the sessions that a node holds outside its version to the filters, while no primary can take them.
///
/// A reload keeps the sessions that its snapshot lacks as dirty entries, which are in no batch and no snapshot. A
/// filter that is not current fetches them from each such node on its branch, one partition at a time. They are then
/// its own extra sessions: it forwards them, offers them to other filters and resubmits them.
class ExtraSessionExchange {
 public:
  explicit ExtraSessionExchange(Core& core);

  void handle_request(NodeId source, const ExtraSessionRequest& request);
  void handle_part(NodeId source, const ExtraSessionPart& part);
  /// Starts and ends transfers, and publishes the incomplete ones in LocalState.
  void update_transfers();
  void request_parts();

 private:
  struct Transfer {
    uint64_t holder_incarnation = 0;
    ExtraSessionRequest request;
    bool is_first = false;          ///< See LocalState::first_unfetched_holders.
    Instant request_time = kNever;  ///< kNever until `request` has been sent.
    bool is_complete = false;
  };

  [[nodiscard]] bool must_fetch_from(NodeId node) const;

  const SessionTable& table_;
  Environment& environment_;
  Clock& clock_;
  Store& store_;
  const PeerTable& peers_;
  LocalState& local_;
  Outbox& outbox_;
  std::map<NodeId, Transfer> transfers_;
  Instant step_time_ = kNever;
};

}  // namespace seawall::replication
