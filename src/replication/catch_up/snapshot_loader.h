#pragma once

#include <optional>

#include "replication/catch_up/upstream_selector.h"
#include "replication/core/core.h"

namespace seawall::replication {

/// Pulls a snapshot from one donor, partition by partition within a window, and verifies the result by digest.
///
/// Invariant: a rejoin misses nothing. The donor names a version, and the node streams the log from there while the
/// partitions arrive. An earlier change is in its partition, a later one is in the stream, and both merge by maximum.
/// No horizon applies before the last partition, which may hold a session's refresh. The node has no version until its
/// digest equals one that a donor names.
class SnapshotLoader {
 public:
  explicit SnapshotLoader(Core& core);

  /// `donor_wins` makes this node give up its own version even if that is the higher one.
  void start(NodeId donor, bool donor_wins);
  /// No transfer starts while `is_writable` is false.
  void set_table_writable(bool is_writable) { is_table_writable_ = is_writable; }
  void abort() { transfer_.reset(); }
  void handle_start(NodeId source, const SnapshotStart& start);
  void handle_part(NodeId source, const SnapshotPart& part);
  void handle_reply(NodeId source, const Reply& reply);
  void request_snapshot_parts();

  /// Returns the donor, from start() until the table is verified or the transfer fails.
  [[nodiscard]] std::optional<NodeId> get_donor() const;
  /// Returns the donor of the last transfer that failed.
  [[nodiscard]] std::optional<NodeId> get_failed_donor() const { return failed_donor_; }
  /// Returns true if the current donor has sent nothing for kResponseTimeout.
  [[nodiscard]] bool is_donor_silent() const;
  /// Names the step and the donor of a transfer that has stalled or has just failed, or returns an empty string.
  [[nodiscard]] std::string describe_stall() const;
  [[nodiscard]] Instant get_progress_time() const { return progress_time_; }
  /// Returns how long after get_progress_time() the transfer counts as stalled.
  [[nodiscard]] Duration compute_stall_timeout() const;
  [[nodiscard]] std::optional<double> get_fraction() const;
  /// Returns true if the last donor's cluster has more capacity than this node.
  [[nodiscard]] bool is_capacity_too_low() const { return is_capacity_too_low_; }

 private:
  struct Transfer {
    NodeId donor = 0;
    uint64_t nonce = 0;
    uint64_t donor_incarnation = 0;
    bool donor_wins = false;
    Version applied_at_request;
    bool has_started = false;
    uint64_t donor_generation = 0;
    uint64_t store_generation = 0;
    uint64_t partition_count = 0;
    uint64_t requested_count = 0;
    uint64_t received_count = 0;
    size_t part_size_max = 1;
    Instant request_time = kNever;
    bool is_probing = false;  ///< The last request has been repeated, and no part has arrived since.
  };

  bool prepare_store(const SnapshotStart& start);
  void request_partitions();
  [[nodiscard]] std::string describe_awaited_step() const;
  void verify_claim();
  /// Returns the reason to give up the transfer, if a timeout has expired.
  [[nodiscard]] std::optional<std::string_view> find_expired_timeout() const;
  /// Reports `reason` if the transfer had begun.
  void fail(std::string_view reason = {});

  const ReplicaOptions& options_;
  const SessionTable& table_;
  Environment& environment_;
  Counters& counters_;
  Clock& clock_;
  Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  Outbox& outbox_;
  const UpstreamSelector donor_selector_;
  std::optional<Transfer> transfer_;
  /// A digest that a donor named at a version that this node has yet to reach.
  std::optional<DigestClaim> claim_;
  std::optional<NodeId> failed_donor_;
  std::string last_failure_;
  Instant progress_time_ = kNever;
  Instant retry_time_ = kNever;
  /// When the first of the transfers began that this node has tried since it last had a version.
  Instant load_start_time_ = kNever;
  bool is_table_writable_ = true;
  bool is_capacity_too_low_ = false;
};

}  // namespace seawall::replication
