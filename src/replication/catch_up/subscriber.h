#pragma once

#include <map>
#include <optional>

#include "replication/catch_up/snapshot_loader.h"
#include "replication/catch_up/upstream_selector.h"
#include "replication/core/core.h"

namespace seawall::replication {

/// Keeps this node's copy of the log up to date: it subscribes, applies batches, repairs gaps, acknowledges as a
/// backup, and starts a snapshot when the log cannot help.
///
/// A subscription travels in every poll, and the reply names the last batch sent, so a lost batch shows within one poll
/// interval and restarts the stream. A batch applies only directly after its predecessor. Only backups get uncommitted
/// batches: storing one of the current view makes two voters hold it, which commits it.
class Subscriber {
 public:
  Subscriber(Core& core, SnapshotLoader& loader);

  void handle_batch(NodeId source, const Batch& batch, ByteView message);
  void handle_prepare(NodeId source, const Prepare& prepare);
  void handle_reply(NodeId source, const Reply& reply);
  void update_subscription();

  /// While it is set, this node catches up with `source` alone, and gives up its own branch for it.
  void pin_source(std::optional<NodeId> source);
  void start_snapshot(std::optional<NodeId> suggested_donor);
  /// Returns the subscription to send in a poll to `target`.
  [[nodiscard]] std::optional<Subscription> get_subscription(NodeId target) const;
  [[nodiscard]] std::optional<NodeId> get_upstream() const { return upstream_; }

 private:
  struct Stream {
    uint64_t nonce = 0;
    uint64_t prepared_index = 0;
  };

  /// Returns true if no snapshot should start yet.
  bool try_voters_first(NodeId source);
  void keep_sessions(const Batch& batch);
  void send_abandoned_inserts(NodeId target, const Summary& summary);
  void send_retained_batches(NodeId target);
  void send_missing_batches(NodeId target);
  void forward_last_batches();
  void reload_if_ahead();
  /// Returns the node to stream from during a transfer whose donor is unreachable or not current.
  [[nodiscard]] std::optional<NodeId> find_substitute_upstream() const;
  /// `second_source` is the primary on a voter, and a standby on another node.
  void update_streams(std::optional<NodeId> upstream, std::optional<NodeId> second_source);
  void restart_stream(NodeId source);

  SessionTable& table_;
  Environment& environment_;
  const Counters& counters_;
  Clock& clock_;
  Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  const LocalState& local_;
  Outbox& outbox_;
  SnapshotLoader& loader_;
  UpstreamSelector selector_;
  std::optional<NodeId> pinned_source_;
  std::optional<NodeId> upstream_;
  std::map<NodeId, Stream> streams_;
  /// The streams restart when any of these changes, because that changes what their senders should send.
  std::tuple<View, uint64_t, bool> stream_conditions_;
  std::optional<NodeId> unacknowledged_primary_;
  Instant abandoned_send_time_ = kNever;
  Instant retained_send_time_ = kNever;
  Version forwarded_version_;
  Instant forward_time_ = kNever;
  Instant first_donor_time_ = kNever;
  /// The first and the last choice of a donor for the snapshot that this node needs now.
  Instant first_donor_choice_time_ = kNever;
  Instant donor_choice_time_ = kNever;
  Instant ahead_since_ = kNever;
  /// The last position from which a filter could not stream, and when it first said so.
  Version refused_version_;
  Instant refusal_time_ = kNever;
};

}  // namespace seawall::replication
