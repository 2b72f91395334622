#pragma once

#include <map>
#include <vector>

#include "replication/core/core.h"

namespace seawall::replication {

/// Copies the sessions that a node holds outside its version to the filters, while no primary can take them.
///
/// A reload keeps the sessions that its snapshot lacks as dirty entries, which are in no batch and no snapshot. A
/// filter that is not current fetches them from each such node on its branch, in parts of a bounded size. They are then
/// its own extra sessions: it forwards them, offers them to other filters and resubmits them.
///
/// A node names the extra sessions that a reload has kept with a set id. A complete transfer adds the ids that
/// the holder had at its start. The ids thus show which of two filters has all extra sessions of the other.
///
/// The id of a table that was restored at the start encodes its version, and any other id is random. A restored table
/// includes the sessions of its ancestors, so its node adds their ids without a transfer.
class ExtraSessionExchange {
 public:
  explicit ExtraSessionExchange(Core& core);

  void handle_request(NodeId source, const ExtraSessionRequest& request);
  void handle_part(NodeId source, const ExtraSessionPart& part);
  /// Starts and ends transfers, and publishes the incomplete ones in LocalState.
  void update_transfers();
  void request_parts();

 private:
  using SetIds = std::vector<uint64_t>;

  struct Transfer {
    uint64_t holder_incarnation = 0;
    ExtraSessionRequest request;
    bool is_first = false;          ///< See LocalState::first_unfetched_holders.
    Instant request_time = kNever;  ///< kNever until `request` has been sent.
    bool is_complete = false;
    SetIds set_ids;  ///< The holder's, at the start.
  };

  [[nodiscard]] bool must_fetch_from(NodeId node) const;
  /// See LocalState::copy_holders.
  [[nodiscard]] bool has_only_copies(NodeId node) const;
  [[nodiscard]] const SetIds& get_set_ids(NodeId node) const { return peers_.get_peer(node).extra_set_ids; }
  /// Adds a set id after a reload that kept extra sessions.
  void update_set_ids();
  /// Adds the peers' set ids that encode a version of `restored_chain_`.
  void adopt_ancestor_set_ids();
  void start_transfer(NodeId holder);
  /// Restarts a transfer whose holder has gained a set that no running transfer will bring.
  void restart_outdated_transfers();

  const ReplicaOptions& options_;
  SessionTable& table_;
  Environment& environment_;
  const Counters& counters_;
  Clock& clock_;
  Store& store_;
  const PeerTable& peers_;
  LocalState& local_;
  Outbox& outbox_;
  std::map<NodeId, Transfer> transfers_;
  uint64_t extra_set_count_ = 0;
  /// The ancestry of the restored table. Empty after a divergence, and once a verified table has no set id.
  ViewChain restored_chain_;
  Instant step_time_ = kNever;
};

}  // namespace seawall::replication
