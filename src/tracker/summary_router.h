#pragma once

#include <array>
#include <bitset>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "base/time.h"
#include "config/cluster_config.h"
#include "session/table.h"
#include "tracker/summary_codec.h"
#include "tracker/summary_log.h"

namespace seawall::tracker {

/// Sends each summary to the worker that owns its flow: the same one for both directions, from any tracker.
///
/// Ownership is a rendezvous hash over the workers of the usable trackers, so a change moves only the flows of the
/// tracker that came or went. The new owner of a flow gets its recent summaries again, because the previous one may
/// have failed. Trackers learn of a change at different times, so for kHandoverDuration both owners get new summaries.
class SummaryRouter {
 public:
  /// Summaries are packed into blocks of this size, zero-padded. A sealed block fits an MTU of 1,500 bytes.
  static constexpr size_t kBlockSize = 1343;
  static constexpr Duration kHandoverDuration = std::chrono::seconds(2);
  /// Over a million summaries: a second of one tracker's share of 2 million half-open flows per second.
  static constexpr size_t kLogBytes = size_t{24} << 20U;

  /// The encoded summaries that wait for one other worker.
  struct Outbox {
    Endpoint destination;
    Bytes buffer;
    size_t size = 0;  ///< The used part of `buffer`.

    /// Empties the outbox. The result is valid until the next summary is added.
    ByteView take_blocks() { return {buffer.data(), std::exchange(size, 0)}; }
  };

  /// `local_endpoint` is this worker's own summary address.
  SummaryRouter(const HashKey& hash_key, const Endpoint& local_endpoint, size_t log_bytes = kLogBytes);

  /// Call it whenever the cluster or the usable trackers change.
  void set_trackers(const ClusterConfig& cluster, const std::bitset<kNodeCountMax>& usable_trackers, Instant now);

  /// Returns the other workers of the site's usable trackers.
  const std::vector<Endpoint>& get_peers() const { return peers_; }
  /// Returns whether a usable tracker of this site has several workers, which read each other's queues.
  bool has_work_stealing() const { return has_work_stealing_; }

  /// Returns whether this worker gets the flow's summaries only as its previous owner, and so not from every peer.
  bool is_previous_owner(const SessionKey& key, Instant now) const {
    return now < handover_end_ && owners_[hash_session_key(hash_, key) % kOwnerSlotCount] != 0;
  }

  /// Puts `summaries` in the outboxes, and appends those that this worker owns to `owned`.
  void route_summaries(std::span<const FlowSummary> summaries, Instant now, std::vector<FlowSummary>& owned);

  /// Returns whether a change of owners has left summaries to resend.
  bool is_resending() const { return log_.is_replaying(); }
  /// Routes those that are due, except those of flows that have a strong session in `table`. Returns how
  /// many. Their arrival time is no evidence, so the caller must treat them as late. Those older than
  /// `shortest_timeout` are left out too, because they could revive a session that has since expired.
  size_t resend_summaries(const SessionTable& table, Instant now, Duration shortest_timeout,
                          std::vector<FlowSummary>& owned);

  /// Removes the summaries for which `is_outdated` returns true from the outboxes.
  void remove_unsent_summaries(const std::function<bool(const FlowSummary&)>& is_outdated);

  std::span<Outbox> get_outboxes() { return std::span(outboxes_).subspan(1); }

 private:
  static constexpr size_t kBatchSizeMax = 256;
  /// The index of each slot's outbox. Zero is this worker.
  using OwnerTable = std::array<uint16_t, kOwnerSlotCount>;

  uint16_t find_or_add_outbox(const Endpoint& destination);
  template <bool IsResent>
  void route_in_batches(std::span<const FlowSummary> summaries, Instant now, std::vector<FlowSummary>& owned);
  /// Fills batch_slots_.
  void route_batch(std::span<const FlowSummary> summaries, bool is_handover, std::vector<FlowSummary>& owned);
  static void append_summary(const FlowSummary& summary, Outbox& outbox);

  KeyedHash hash_;
  std::vector<Outbox> outboxes_;
  std::vector<Endpoint> peers_;
  bool has_work_stealing_ = false;
  OwnerTable owners_{};
  OwnerTable previous_owners_{};
  Instant handover_end_ = Instant::min();
  SummaryLog log_;
  std::array<uint16_t, kBatchSizeMax> batch_slots_{};
};

/// Returns the address on which worker `worker_index` of `tracker` receives summaries.
inline Endpoint get_summary_endpoint(const NodeConfig& tracker, size_t worker_index) {
  return {tracker.summary_address.address, static_cast<uint16_t>(tracker.summary_address.port + worker_index)};
}

}  // namespace seawall::tracker
