#pragma once

#include <map>
#include <set>

#include "replication/catch_up/snapshot_encoder.h"
#include "replication/core/core.h"

namespace seawall::replication {

/// Answers pulls of table partitions, a few in each run, so that a snapshot never delays the live stream. The receiver
/// keeps the position, so the donor has no state to lose. Receivers take turns, so each makes progress within its
/// timeout however many there are, and a repeated request is queued only once.
class SnapshotDonor {
 public:
  explicit SnapshotDonor(Core& core);

  void handle_request(NodeId source, const SnapshotRequest& request);
  void send_snapshots();

 private:
  struct PendingRequests {
    uint64_t nonce = 0;
    std::set<uint64_t> partition_indexes;  ///< Never empty.
  };

  void send_recent_inserts(NodeId target);
  void serve_next_request();

  const SessionTable& table_;
  const Environment& environment_;
  Counters& counters_;
  Clock& clock_;
  Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  const LocalState& local_;
  Outbox& outbox_;
  const bool has_spare_cores_;
  SnapshotEncoder encoder_;
  Bytes entries_;
  Instant run_time_;
  std::map<NodeId, PendingRequests> requests_;
  NodeId last_served_ = 0;
};

}  // namespace seawall::replication
