#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/delay_histogram.h"
#include "tracker/counters.h"
#include "tracker/summary_cipher.h"

namespace seawall::tracker {

/// Delivers blocks of summaries between the trackers' workers at least once. See journal/summary-resending.md.
///
/// A block is retransmitted if and only if its destination has acknowledged a later datagram but not the block's. While
/// blocks are unacknowledged and nothing follows them, empty probes do. So a destination that is dead or of wire
/// version 2 gets no retransmission. One whose socket overflows acknowledges late, and gets almost none until it has
/// caught up, so loss cannot feed an overload.
class SummaryTransport {
 public:
  using Sender = std::function<void(std::span<const ByteView> datagrams, const Endpoint& destination)>;

  static constexpr Duration kAcknowledgementDelay = std::chrono::milliseconds(5);
  static constexpr Duration kProbeInterval = std::chrono::milliseconds(20);
  /// Each link retransmits at most this many blocks per kRetransmissionInterval: about 300,000 summaries per second.
  static constexpr size_t kRetransmissionCountMax = 4;
  static constexpr Duration kRetransmissionInterval = std::chrono::milliseconds(1);
  /// After an acknowledgement that took this long, a link retransmits one block per kProbeInterval.
  static constexpr Duration kBacklogDelay = std::chrono::milliseconds(40);
  /// The unacknowledged blocks of all links together: 8 MiB.
  static constexpr size_t kBlockCountMax = 6000;

  /// `local_endpoint` is this worker's own summary address.
  SummaryTransport(RotatingKey key, const Endpoint& local_endpoint, Sender sender, Counters& counters);

  /// Keeps a link to each worker of each tracker. Call it whenever the cluster changes.
  void set_cluster(const ClusterConfig& cluster);
  /// See ReplayGuard::set_start_tick.
  void set_start_tick(Tick tick) { cipher_.set_start_tick(tick); }

  /// Empties `outbox`. See FlowEvidence::add_summary for `is_late`; a retransmission is always late.
  void send_outbox(SummaryRouter::Outbox& outbox, bool is_late, Tick tick, Instant now);
  /// Appends the summaries of `datagram`, unless it is rejected or replayed.
  SummaryCipher::OpenResult open_datagram(ByteView datagram, Tick tick, Instant now,
                                          std::vector<FlowSummary>& summaries);

  void send_barrier_message(BarrierMessage message, const Endpoint& destination, Tick tick) {
    sender_(cipher_.seal_barrier_message(message, destination, tick), destination);
  }
  /// Makes open_datagram pass its barrier messages to `barrier`.
  void set_barrier(SummaryBarrier& barrier) { barrier_ = &barrier; }

  /// Sends the acknowledgements, retransmissions and probes that are due. Gives up the blocks that were first sent
  /// before `first_send_time_min`.
  void run_timers(Tick tick, Instant now, Instant first_send_time_min);
  /// Returns when run_timers may next have work, or Instant::max().
  Instant get_deadline() const { return deadline_; }
  /// From the first transmission of a block until its acknowledgement.
  const DelayHistogram& get_delays() const { return delays_; }

 private:
  struct Block {
    uint64_t number = 0;  ///< Of its last transmission.
    Instant first_send_time;
    Bytes bytes;
    Instant send_time = first_send_time;  ///< Of its last transmission.
  };

  struct Link {
    Endpoint destination;
    std::deque<Block> sent_blocks;  ///< In the order of their numbers.
    std::deque<Block> lost_blocks;
    Instant send_time;                       ///< Of the last block or probe.
    Instant retransmission_time;             ///< The earliest for the next one.
    std::vector<uint64_t> received_numbers;  ///< Not yet acknowledged.
    Instant acknowledgement_time;            ///< When those are due.
    bool has_backlog = false;                ///< The last acknowledgement took kBacklogDelay.
  };

  /// An empty `block` makes a probe.
  void send_block(Link& link, ByteView block, Tick tick, Instant now);
  void handle_acknowledgement(Link& link, uint64_t number, Instant now);
  void drop_old_blocks(std::deque<Block>& blocks, Instant first_send_time_min);
  void send_acknowledgements(Link& link, Tick tick);
  void retransmit_blocks(Link& link, Tick tick, Instant now, Instant first_send_time_min);
  void update_deadline(const Link& link);

  SummaryCipher cipher_;
  uint64_t initial_number_ = cipher_.get_last_number();
  Endpoint local_endpoint_;
  Sender sender_;
  Counters& counters_;
  SummaryBarrier* barrier_ = nullptr;
  absl::flat_hash_map<uint32_t, Link> links_;  ///< By SummaryCipher::hash_endpoint of the destination.
  Instant deadline_ = Instant::max();
  DelayHistogram delays_;
};

}  // namespace seawall::tracker
