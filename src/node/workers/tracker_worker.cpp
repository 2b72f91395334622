#include "node/workers/tracker_worker.h"

#include <algorithm>
#include <thread>

#include "io/clock.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;
using tracker::Counter;
using tracker::SummaryCipher;
using tracker::SummaryRouter;

constexpr Duration kFlushDelay = 1ms;
/// A wake-up or a send costs as much as 100 packets. From this rate of mirrored packets on, a worker therefore reads
/// and flushes less often. See journal/tracker-overload.md.
constexpr int64_t kBusyPacketsPerMillisecond = 200;
constexpr Duration kBusyFlushDelay = 3ms;
constexpr Duration kBusyReadInterval = 600us;
constexpr Duration kRateSampleInterval = 50ms;
/// Resending pauses from this backlog on, because a full queue would lose the packets of newer handshakes.
constexpr Duration kResendBacklogAgeMax = 40ms;
/// A worker with this rate and this backlog only samples the flows for the limits per source, for kSamplingDuration.
constexpr int64_t kSamplingSummariesPerMillisecond = 200;
constexpr Duration kSamplingBacklogAgeMin = 10ms;
constexpr Duration kSamplingDuration = 500ms;
constexpr Duration kStallDurationMin = 200ms;
constexpr Duration kStallRecoveryDuration = 1s;
/// The token of an older reply to a probe may have expired, and filters would count the reply as a guess.
constexpr Duration kProbeReplyAgeMax = 3s;
/// Within one iteration, summaries are confirmed in batches of at least this size, so that their cache misses overlap.
constexpr size_t kOwnedCountMin = 64;
constexpr size_t kBacklogSizeMax = 65536;

bool is_mirror_source(const ClusterConfig& cluster, const Endpoint& source) {
  return &source == &kTapSource || std::ranges::count(cluster.routers, source.address, &RouterConfig::address) > 0 ||
         std::ranges::count(cluster.mirror_sources, source.address) > 0;
}

Duration get_shortest_timeout(const BatchView& view) { return std::ranges::min(view.rules->get_spec().timeouts); }

/// Returns a predicate for summaries and confirmations: whether their flow's idle timeout is at most `age`.
auto make_expiry_predicate(const rules::RuleSet& rules, Duration age) {
  return [&rules, age](const auto& flow) {
    const auto* policy = rules.find_server(flow.key.server).policy;
    if (policy == nullptr) return true;
    const rules::CompiledService& service = policy->find_service(flow.key.transport, flow.key.server_port);
    return age >= rules.get_spec().timeouts.at(static_cast<size_t>(service.timeout_class));
  };
}

}  // namespace

TrackerWorker::TrackerWorker(const TrackerWorkerOptions& options, TrackerHintQueues& hint_queues,
                             std::unique_ptr<DatagramPort> mirror_port, std::unique_ptr<DatagramPort> summary_port)
    : table_(options.table),
      mirror_port_(std::move(mirror_port)),
      summary_port_(std::move(summary_port)),
      intake_(options.table, options.address_index, counters_),
      router_(options.secrets.derive_key(KeyPurpose::kFlowOwner), summary_port_->get_local_endpoint(),
              SummaryRouter::kLogBytes / std::min<size_t>(options.worker_count, 2)),
      transport_(
          options.secrets.get_rotating_key(AuthenticationPurpose::kFlowSummary), summary_port_->get_local_endpoint(),
          [this](std::span<const ByteView> datagrams, const Endpoint& owner) { summary_port_->send(datagrams, owner); },
          counters_),
      barrier_(read_clock().time_since_epoch().count(),
               [this](tracker::BarrierMessage message, const Endpoint& peer) {
                 transport_.send_barrier_message(message, peer, table_.get_clock().tick);
               }),
      confirmer_(tracker::ConfirmerOptions::for_worker(options.max_sessions, options.worker_count,
                                                       options.secrets.derive_key(KeyPurpose::kLocalCache)),
                 options.table, options.address_index, counters_),
      shedder_(options.table.get_key_hash(), counters_),
      request_limiter_(options.worker_count, options.secrets.derive_key(KeyPurpose::kLocalCache), counters_),
      hint_queues_(hint_queues) {
  mirror_port_->add_companion(*summary_port_);
  transport_.set_barrier(barrier_);
  confirmer_.prefault_memory();
}

void TrackerWorker::run_until_stopped(WorkerHandle& handle) {
  previous_batch_time_ = mirror_empty_time_ = read_clock();
  Duration timeout{};
  Instant read_start;  // Precedes the reads of an iteration, which a stall may separate from its `view.now`.
  while (handle.is_running()) {
    // A read that the stall has interrupted may return nothing although input waits.
    const bool follows_stall = is_mirror_outdated_;
    const auto mirrored = mirror_port_->receive(is_mirror_outdated_ ? 0ns : timeout);
    const BatchView& view = handle.begin_batch(mirrored.size());
    apply_view(view);
    confirmer_.set_companions_pending(pending_scan_count_ != 0);  // Read before the queues that a scan fills.
    for (auto* queue : {&established_companions_, &loaded_companions_}) {
      queue->consume_all([&](const SessionKey& key) { confirmer_.record_companion(key, view.now); });
    }
    const uint64_t previous_shed_count = counters_[Counter::kSummariesShed];
    if (!mirrored.empty()) record_mirror_delay(mirrored.front());
    input_age_monitor_.begin_batch(view.now, mirrored.size());
    observer_mode_ = view.observer_mode;
    intake_.set_time(view.now);
    barrier_.record_mirror_read(view.now);
    for (auto remaining = mirrored; !remaining.empty();) {
      process_mirror(input_age_monitor_.take_run(remaining, *mirror_port_, view.rules, observer_mode_), view, handle);
    }
    // Other workers send about as many summaries as this one creates, and a batch of them is far larger.
    const auto summaries = summary_port_->receive(0ns);
    process_summaries(summaries, view);
    const Duration backlog_age = std::max(mirror_port_->get_backlog_age(), summary_port_->get_backlog_age());
    handle.report_backlog_age(backlog_age);
    if (may_sample_ && backlog_age >= kSamplingBacklogAgeMin) sampling_end_ = view.now + kSamplingDuration;
    confirmer_.set_backlog(view.now < sampling_end_);
    queue_owned_requests(read_start - backlog_age, view);
    is_mirror_outdated_ &= (!mirrored.empty() || !follows_stall) && view.now < late_until_;
    are_summaries_outdated_ &= !summaries.empty() && view.now < late_until_;
    discard_outdated_output(view.now, read_clock(), view);
    shedder_.update_allowance(backlog_age, view.now, table_.get_clock().tick);
    if (counters_[Counter::kSummariesShed] != previous_shed_count)
      pressure_end_.store(view.now + 1s, std::memory_order_relaxed);
    if (flush_deadline_ && view.now >= *flush_deadline_) {
      if (backlog_age < kResendBacklogAgeMax) resend_summaries(view);
      flush_summaries(read_clock());
    }
    if (!flush_deadline_) {
      const Duration mirror_age = mirror_port_->get_backlog_age();
      barrier_.send_replies(mirror_age == 0ns ? view.now : read_start - mirror_age);
    }
    run_transport_timers(view);
    if (!flush_deadline_ && router_.is_resending()) flush_deadline_ = view.now + kFlushDelay;
    submit_confirmations(handle);
    publish_counters();
    sample_rates(view.now);
    if (mirror_port_->get_backlog_age() == 0ns) mirror_empty_time_ = std::max(mirror_empty_time_, read_start);
    read_start = view.now;
    if (is_busy_ && backlog_age == 0ns)
      std::this_thread::sleep_for(std::min(view.now + kBusyReadInterval - read_clock(), kBusyReadInterval));

    timeout = backlogs_[0].empty() && backlogs_[1].empty() ? Duration(WorkerHandle::kReceiveTimeoutMax) : kFlushDelay;
    if (flush_deadline_) timeout = *flush_deadline_ - view.now;
    if (transport_.get_deadline() < view.now + timeout) timeout = transport_.get_deadline() - view.now;
    if (const auto request_time = confirmer_.find_next_request_time()) {
      timeout = std::clamp<Duration>(*request_time - view.now, 0ns, std::max<Duration>(timeout, 0ns));
    }
    if (barrier_.needs_mirror_read()) timeout = 0ns;
  }
  flush_summaries(read_clock());
}

void TrackerWorker::record_mirror_delay(const Datagram& oldest) {
  const auto arrival_time = mirror_port_->get_arrival_time(oldest);
  const bool has_timestamp = arrival_time != std::chrono::system_clock::time_point{};  // AF_XDP has none.
  const Duration age = has_timestamp ? std::chrono::system_clock::now() - arrival_time : 0ns;
  mirror_delays_.record_delay(std::max(age, mirror_port_->get_backlog_age()));
}

void TrackerWorker::add_stage_delays(replication::StageDelays& delays) const {
  const std::scoped_lock lock(delay_mutex_);
  delays.mirror_queue.merge(published_mirror_delays_);
  delays.summary.merge(published_summary_delays_);
}

void TrackerWorker::sample_rates(Instant now) {
  if (now - rate_sample_time_ < kRateSampleInterval) return;
  if (const std::unique_lock lock(delay_mutex_, std::try_to_lock); lock) {
    published_mirror_delays_ = mirror_delays_;
    published_summary_delays_ = transport_.get_delays();
  }
  const int64_t elapsed_milliseconds = (now - std::exchange(rate_sample_time_, now)) / 1ms;
  const auto has_rate = [&](uint64_t total_count, uint64_t& sampled_count, int64_t count_per_millisecond) {
    const auto count = static_cast<int64_t>(total_count - std::exchange(sampled_count, total_count));
    return count >= elapsed_milliseconds * count_per_millisecond;
  };
  may_sample_ =
      has_rate(counters_[Counter::kSummariesCreated], sampled_summary_count_, kSamplingSummariesPerMillisecond);
  is_busy_ = has_rate(get_received_count(), sampled_packet_count_, kBusyPacketsPerMillisecond) || may_sample_;
}

void TrackerWorker::apply_view(const BatchView& view) {
  if (view.now - previous_batch_time_ > kStallDurationMin) late_until_ = view.now + kStallRecoveryDuration;
  discard_outdated_output(previous_batch_time_, view.now, view);
  previous_batch_time_ = view.now;
  if (cluster_generation_ == view.cluster_generation && usable_trackers_ == view.usable_trackers) return;
  cluster_generation_ = view.cluster_generation;
  usable_trackers_ = view.usable_trackers;
  transport_.set_cluster(*view.cluster);
  router_.set_trackers(*view.cluster, usable_trackers_, view.now);
  barrier_.set_peers(router_.get_peers(), router_.has_work_stealing());
}

void TrackerWorker::discard_outdated_output(Instant stall_start, Instant now, const BatchView& view) {
  const Duration stall_duration = now - stall_start;
  if (stall_duration <= kStallDurationMin || view.rules == nullptr || stall_duration < get_shortest_timeout(view))
    return;
  if (!is_mirror_outdated_ && !are_summaries_outdated_) stall_start_ = stall_start;
  is_mirror_outdated_ = are_summaries_outdated_ = true;
  const auto may_have_expired = make_expiry_predicate(*view.rules, now - stall_start_);
  router_.remove_unsent_summaries(may_have_expired);
  counters_[Counter::kConfirmationsDropped] += std::erase_if(confirmations_, may_have_expired);
  for (auto& backlog : backlogs_) counters_[Counter::kConfirmationsDropped] += std::erase_if(backlog, may_have_expired);
}

void TrackerWorker::process_mirror(std::span<const Datagram> datagrams, const BatchView& view, WorkerHandle& handle) {
  mirror_sampler_.sample_batch(
      datagrams.size(), view.now,
      [&](size_t index) {
        const Endpoint& source = *datagrams[index].source;
        const TrafficStage stage = source.port == 0 ? TrafficStage::kTapped : TrafficStage::kMirrored;
        return std::pair{datagrams[index].payload,
                         is_mirror_source(*view.cluster, source) ? stage : TrafficStage::kNone};
      },
      [&](size_t index) { return datagrams[index].source->address; });
  std::array<ByteView, tracker::MirrorIntake::kBatchSizeMax> payloads;
  size_t count = 0;
  const Endpoint* source = nullptr;
  bool is_listed = false;
  for (const Datagram& datagram : datagrams) {
    if (datagram.source != source) {
      source = datagram.source;
      is_listed = is_mirror_source(*view.cluster, *source);
      if (is_listed && source->port == 0) handle.report_unspread_copy();
    }
    if (!is_listed) {
      ++counters_[Counter::kUnlistedSourcePackets];
      continue;
    }
    payloads[count++] = datagram.payload;
    if (count == payloads.size()) process_payloads(std::span(payloads).first(std::exchange(count, 0)), view);
  }
  if (count > 0) process_payloads(std::span(payloads).first(count), view);
}

void TrackerWorker::process_payloads(std::span<const ByteView> payloads, const BatchView& view) {
  const auto summaries =
      intake_.process_datagrams(payloads, view.rules, observer_mode_, shedder_.is_active() ? &shedder_ : nullptr);
  const auto restored =
      shedder_.is_active() ? shedder_.finish_batch(summaries) : std::span<const tracker::FlowSummary>();
  if (!is_mirror_outdated_) queue_expected_replies(intake_.get_requests(), view.now);
  intake_.get_probe_reply_collector().take_replies(view.now, [&](ProbeReply reply) {
    // The reply may have waited in the port for the whole stall.
    if (const Duration age = view.now - mirror_empty_time_; view.now < late_until_ && age > kStallDurationMin) {
      if (age >= kProbeReplyAgeMax) return;
      reply.age_milliseconds = static_cast<uint16_t>(age / 1ms);
    }
    if (hint_queues_.probe_replies.push(reply)) hint_queues_.wakeup.notify();
  });
  queue_source_notices(intake_.get_source_notices());
  for (const SessionKey& key : intake_.get_fragment_senders()) fragment_senders_.record_session(key);
  if (!restored.empty()) route_summaries(restored, view);
  if (summaries.empty()) return;
  if (!flush_deadline_) flush_deadline_ = view.now + (is_busy_ ? kBusyFlushDelay : kFlushDelay);
  route_summaries(summaries, view);
  if (owned_summaries_.size() >= kOwnedCountMin) confirm_flows(view, false);
}

void TrackerWorker::route_summaries(std::span<const tracker::FlowSummary> summaries, const BatchView& view) {
  std::vector<tracker::FlowSummary> unexpired;
  if (is_mirror_outdated_ && view.rules != nullptr) {
    unexpired.assign(summaries.begin(), summaries.end());
    std::erase_if(unexpired, make_expiry_predicate(*view.rules, view.now - stall_start_));
    summaries = unexpired;
  }
  router_.route_summaries(summaries, view.now, owned_summaries_);
}

void TrackerWorker::queue_source_notices(const tracker::SourceNoticeCollector& collector) {
  const std::span<const SourceNotice> notices = collector.get_notices();
  if (notices.empty()) return;
  counters_[Counter::kHintsDropped] +=
      notices.size() - hint_queues_.source_notices.push(notices.data(), notices.size());
  if (collector.is_urgent()) hint_queues_.wakeup.notify();
}

void TrackerWorker::queue_expected_replies(std::span<const SessionKey> requests, Instant now) {
  if (requests.empty()) return;
  const std::span<const Hint> hints = request_limiter_.select_hints(requests, now);
  if (hints.empty()) return;
  counters_[Counter::kHintsDropped] += hints.size() - hint_queues_.expected_replies.push(hints.data(), hints.size());
  hint_queues_.wakeup.notify();
}

void TrackerWorker::queue_owned_requests(Instant read_time, const BatchView& view) {
  const Instant now = view.now;
  const std::span<const SessionKey> taken =
      confirmer_.take_requests(read_time, view.is_cluster_mixed ? nullptr : &barrier_);
  barrier_.send_requests(now);
  std::vector<SessionKey> requests(taken.begin(), taken.end());
  std::erase_if(requests, [&](const SessionKey& key) { return router_.is_previous_owner(key, now); });
  queue_expected_replies(requests, now);
}

void TrackerWorker::process_summaries(std::span<const Datagram> datagrams, const BatchView& view) {
  const Tick tick = table_.get_clock().tick;
  // Until the node first serves, it owns no flow, and its tick is too old to reveal a replay.
  if (view.health != Health::kDown && !std::exchange(has_served_, true)) transport_.set_start_tick(tick);
  if (view.rules == nullptr || !has_served_) {
    counters_[Counter::kSummaryDatagramsWithoutRules] += datagrams.size();
    if (view.rules == nullptr) return;
    datagrams = {};
  }
  for (const Datagram& datagram : datagrams) {
    const size_t old_count = owned_summaries_.size();
    const auto result = transport_.open_datagram(datagram.payload, tick, view.now, owned_summaries_);
    counters_[Counter::kSummaryDatagramsRejected] += result == SummaryCipher::OpenResult::kRejected ? 1 : 0;
    counters_[Counter::kSummaryDatagramsReplayed] += result == SummaryCipher::OpenResult::kReplayed ? 1 : 0;
    counters_[Counter::kSummariesReceived] += owned_summaries_.size() - old_count;
    if (shedder_.is_active()) shed_owned_summaries(old_count, *view.rules);
    if (are_summaries_outdated_) {
      const auto received = std::span(owned_summaries_).subspan(old_count);
      const auto expired =
          std::ranges::remove_if(received, make_expiry_predicate(*view.rules, view.now - stall_start_));
      owned_summaries_.resize(owned_summaries_.size() - expired.size());
    }
    const bool is_late = result == SummaryCipher::OpenResult::kLate;
    if (is_late && old_count != 0) confirm_flows(view, false, old_count);
    if (is_late || owned_summaries_.size() >= kOwnedCountMin) confirm_flows(view, is_late);
  }
  confirm_flows(view, false);
}

void TrackerWorker::shed_owned_summaries(size_t first_index, const rules::RuleSet& rules) {
  owned_summaries_.resize(first_index +
                          shedder_.shed_summaries(std::span(owned_summaries_).subspan(first_index), rules));
  const auto restored = shedder_.finish_batch(std::span(owned_summaries_).subspan(first_index));
  owned_summaries_.insert(owned_summaries_.end(), restored.begin(), restored.end());
}

void TrackerWorker::confirm_flows(const BatchView& view, bool is_late, size_t count_max) {
  const auto summaries = std::span(owned_summaries_).first(std::min(count_max, owned_summaries_.size()));
  confirmer_.add_summaries(summaries, *view.rules, view.now, is_late || view.now < late_until_, confirmations_);
  owned_summaries_.erase(owned_summaries_.begin(), owned_summaries_.begin() + std::ssize(summaries));
  queue_source_notices(confirmer_.get_source_notices());
  if (const auto reports = confirmer_.get_active_flows(); !reports.empty()) {
    counters_[Counter::kHintsDropped] +=
        reports.size() - hint_queues_.active_flows.push(reports.data(), reports.size());
  }
}

void TrackerWorker::resend_summaries(const BatchView& view) {
  if (!router_.is_resending() || view.rules == nullptr) return;
  flush_summaries(read_clock());  // A datagram is late as a whole, so new summaries must not share one.
  const size_t count = router_.resend_summaries(table_, view.now, get_shortest_timeout(view), owned_summaries_);
  counters_[Counter::kSummariesResent] += count;
  flush_summaries(read_clock(), true);
  confirm_flows(view, true);
}

void TrackerWorker::flush_summaries(Instant now, bool are_resent) {
  const bool is_late = are_resent || now < late_until_ || now - previous_batch_time_ > kStallDurationMin;
  const Tick tick = table_.get_clock().tick;
  for (SummaryRouter::Outbox& outbox : router_.get_outboxes()) {
    transport_.send_outbox(outbox, is_late, tick, previous_batch_time_);
  }
  flush_deadline_.reset();
}

void TrackerWorker::run_transport_timers(const BatchView& view) {
  if (view.now < transport_.get_deadline()) return;
  // A summary that is as old as the shortest timeout could revive a session that has since expired.
  const Duration timeout = view.rules != nullptr ? get_shortest_timeout(view) - kStallDurationMin : 0ns;
  const Instant now = std::max(view.now, read_clock());
  transport_.run_timers(table_.get_clock().tick, view.now, now - std::min(timeout, tracker::SummaryLog::kRetention));
}

void TrackerWorker::submit_confirmations(WorkerHandle& handle) {
  for (const tracker::Confirmation& confirmation : confirmations_) {
    if (shedder_.is_active()) shedder_.add_confirmation(confirmation.key.server, confirmation.level);
    auto& backlog = backlogs_[confirmation.level == ProofLevel::kStrong ? 0 : 1];
    if (backlog.size() < kBacklogSizeMax) {
      backlog.push_back({confirmation.key, confirmation.level, confirmation.timeout_class, confirmation.is_adopted,
                         confirmation.is_late});
    } else {
      ++counters_[Counter::kConfirmationsDropped];
    }
  }
  confirmations_.clear();
  for (auto& backlog : backlogs_) {
    if (backlog.empty()) continue;
    backlog.erase(backlog.begin(), backlog.begin() + static_cast<ptrdiff_t>(handle.submit_sessions(backlog)));
    if (!backlog.empty()) break;  // Weak sessions, which a blind flood can make, never delay strong ones.
  }
}

void TrackerWorker::publish_counters() {
  counters_[Counter::kSummaryDatagramsUnsent] = summary_port_->get_counters().send_failure_count;
  for (size_t index = 0; index < tracker::kCounterCount; ++index) {
    published_counters_[index].store(counters_.values[index], std::memory_order_relaxed);
  }
  received_count_.store(mirror_port_->get_counters().received_count, std::memory_order_relaxed);
}

uint64_t TrackerWorker::get_counter(Counter counter) const {
  return published_counters_[static_cast<size_t>(counter)].load(std::memory_order_relaxed);
}

}  // namespace seawall
