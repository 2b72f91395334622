#pragma once

#include <array>
#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <memory>
#include <mutex>
#include <vector>

#include "attacks/join_counter.h"
#include "io/datagram/datagram_port.h"
#include "node/soft_state/tracker_soft_state.h"
#include "node/workers/address_sampler.h"
#include "node/workers/input_age_monitor.h"
#include "node/workers/worker_context.h"
#include "tracker/confirmer.h"
#include "tracker/mirror_intake.h"
#include "tracker/request_limiter.h"
#include "tracker/summary_router.h"
#include "tracker/summary_shedder.h"
#include "tracker/summary_transport.h"

namespace seawall {

struct TrackerWorkerOptions {
  SessionTable& table;
  const AddressIndex& address_index;
  const Secrets& secrets;
  size_t max_sessions = 0;
  size_t worker_count = 1;  ///< Of this tracker. They divide its memory for half-open flows.
};

/// One tracker thread: it reads the mirror, exchanges summaries with the other workers of all trackers, and submits
/// the flows that it confirms.
class TrackerWorker {
 public:
  /// `summary_port` must be bound to the worker's tracker::get_summary_endpoint.
  TrackerWorker(const TrackerWorkerOptions& options, TrackerHintQueues& hint_queues,
                std::unique_ptr<DatagramPort> mirror_port, std::unique_ptr<DatagramPort> summary_port);

  void run_until_stopped(WorkerHandle& handle);

  /// Queues `key` for Confirmer::record_companion, unless the queue is full. Only the table's writer calls it.
  void queue_companion(const SessionKey& key) { established_companions_.push(key); }

  /// The same for the thread that scans a loaded table. Returns false if the queue is full.
  bool try_queue_loaded_companion(const SessionKey& key) { return loaded_companions_.push(key); }

  // Any thread may call these.
  /// Counts the scans that have yet to queue their companion sessions. Meanwhile the worker confirms no further one.
  void add_pending_scans(int count) { pending_scan_count_ += count; }
  const AddressSampler& get_mirror_sampler() const { return mirror_sampler_; }
  const attacks::JoinCounter& get_fragment_senders() const { return fragment_senders_; }
  uint64_t get_counter(tracker::Counter counter) const;
  uint64_t get_received_count() const { return received_count_.load(std::memory_order_relaxed); }
  uint64_t read_summary_drop_count() const { return summary_port_->read_drop_count(); }
  void add_stage_delays(replication::StageDelays& delays) const;
  /// Returns whether the worker has shed a summary in the second before `now`.
  bool is_under_pressure(Instant now) const { return now < pressure_end_.load(std::memory_order_relaxed); }

 private:
  void record_mirror_delay(const Datagram& oldest);
  void sample_rates(Instant now);
  void apply_view(const BatchView& view);
  /// Discards the unsent summaries and confirmations of the flows whose idle timeout has passed since `stall_start`.
  /// Other trackers may have established those flows, and their sessions may have expired.
  void discard_outdated_output(Instant stall_start, Instant now, const BatchView& view);
  void process_mirror(std::span<const Datagram> datagrams, const BatchView& view, WorkerHandle& handle);
  void process_payloads(std::span<const ByteView> payloads, const BatchView& view);
  void process_summaries(std::span<const Datagram> datagrams, const BatchView& view);
  void route_summaries(std::span<const tracker::FlowSummary> summaries, const BatchView& view);
  void queue_source_notices(const tracker::SourceNoticeCollector& collector);
  void queue_expected_replies(std::span<const SessionKey> requests, Instant now);
  /// Queues the hints of the flows that the InitiatorDetector has found. See there for `read_time`.
  void queue_owned_requests(Instant read_time, const BatchView& view);
  void shed_owned_summaries(size_t first_index, const rules::RuleSet& rules);
  /// Consumes the first `count_max` of `owned_summaries_`.
  void confirm_flows(const BatchView& view, bool is_late, size_t count_max = SIZE_MAX);
  void resend_summaries(const BatchView& view);
  void flush_summaries(Instant now, bool are_resent = false);
  void run_transport_timers(const BatchView& view);
  void submit_confirmations(WorkerHandle& handle);
  void publish_counters();

  const SessionTable& table_;
  std::unique_ptr<DatagramPort> mirror_port_;
  std::unique_ptr<DatagramPort> summary_port_;
  InputAgeMonitor input_age_monitor_;
  AddressSampler mirror_sampler_;
  attacks::JoinCounter fragment_senders_;  ///< Only its ring of keys is used.
  ObserverMode observer_mode_;             ///< For the datagrams of the current process_mirror call.
  tracker::Counters counters_;
  tracker::MirrorIntake intake_;
  tracker::SummaryRouter router_;
  tracker::SummaryTransport transport_;
  tracker::SummaryBarrier barrier_;
  tracker::Confirmer confirmer_;
  tracker::SummaryShedder shedder_;
  tracker::RequestLimiter request_limiter_;
  TrackerHintQueues& hint_queues_;
  boost::lockfree::spsc_queue<SessionKey> established_companions_{8192};
  boost::lockfree::spsc_queue<SessionKey> loaded_companions_{8192};
  std::atomic<int> pending_scan_count_ = 0;

  std::optional<uint64_t> cluster_generation_;
  std::bitset<kNodeCountMax> usable_trackers_;
  Instant previous_batch_time_;
  Instant mirror_empty_time_;  ///< Every copy that arrived before this has been read.
  Instant late_until_;         ///< Before this, input may have waited in a socket during a stall.
  /// The port has not been empty since a stall of at least the shortest idle timeout. Until it is, or until
  /// `late_until_`, its input proves no flow whose idle timeout has passed since `stall_start_`. Mirrored packets still
  /// count as hits.
  bool is_mirror_outdated_ = false;
  bool are_summaries_outdated_ = false;
  Instant stall_start_;  ///< Of the first stall since neither port was outdated.
  std::optional<Instant> flush_deadline_;
  Instant rate_sample_time_;
  uint64_t sampled_summary_count_ = 0;
  uint64_t sampled_packet_count_ = 0;
  bool is_busy_ = false;
  bool may_sample_ = false;
  Instant sampling_end_;
  bool has_served_ = false;

  std::vector<tracker::FlowSummary> owned_summaries_;  ///< Empty between iterations.
  std::vector<tracker::Confirmation> confirmations_;
  /// Strong sessions, then weak ones, that the replication thread has not yet accepted.
  std::array<std::vector<ConfirmedSession>, 2> backlogs_;

  DelayHistogram mirror_delays_;
  mutable std::mutex delay_mutex_;  ///< Guards the next two members. The worker never waits for it.
  DelayHistogram published_mirror_delays_;
  DelayHistogram published_summary_delays_;

  // Statistics with one writer, which order nothing: every access is relaxed.
  std::array<std::atomic<uint64_t>, tracker::kCounterCount> published_counters_{};
  std::atomic<uint64_t> received_count_ = 0;
  std::atomic<Instant> pressure_end_ = Instant::min();
};

}  // namespace seawall
