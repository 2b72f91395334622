#include "replication/sessions/sequencer.h"

#include "replication/sessions/entry_prefix.h"
#include "session/entry_codec.h"

namespace seawall::replication {
namespace {

constexpr size_t kUncommittedChunkCountMax = 8;
constexpr size_t kQueuedEntryCountMax = size_t{1} << 19;
constexpr double kRefreshesPerSecondMax = 6e6;
constexpr double kRefreshesPerSecondWhileCongested = 5e5;
constexpr double kRefreshBurst = 16384;
/// A submission is decoded and admitted in groups, whose intermediate arrays stay in the cache.
constexpr size_t kGroupEntryCount = 256;

bool changes_stamps(const Record& record, const ReplicatedState& state) {
  if (const auto* activation = std::get_if<record::ActivateRules>(&record)) {
    return !std::ranges::equal(activation->timeouts, state.timeouts, {}, {}, &ClassTimeout::next_ticks);
  }
  return std::holds_alternative<record::AdvanceTick>(record);
}

/// Returns true if `record` can change which voter is excluded from commits.
bool changes_voters(const Record& record, const PeerTable& peers) {
  return std::visit(
      [&](const auto& alternative) {
        if constexpr (requires { alternative.node; }) return peers.is_voter(alternative.node);
        return std::holds_alternative<record::SetRoster>(record);
      },
      record);
}

}  // namespace

Sequencer::Sequencer(Core& core)
    : options_(core.options),
      table_(core.table),
      counters_(core.counters),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local),
      outbox_(core.outbox),
      gate_(core),
      window_(core),
      admission_(core),
      refresh_admission_(core) {}

/// A submission that has waited in a stalled connection would revive expired sessions. The poll before it is as old.
bool Sequencer::is_outdated_reporter(NodeId source) const {
  const ReplicatedState& state = store_.get_state();
  const Summary& summary = peers_.get_peer(source).summary;
  if (state.members.at(source).incarnation == summary.incarnation) return false;
  if (!summary.applied.is_set()) {
    // A node that loads a snapshot names no version, but it sent the submission after its last reply. If its clock
    // stood still during a silence, it keeps the flows from before that for another kProgressTimeout.
    const Peer& peer = peers_.get_peer(source);
    return clock_.has_elapsed(std::min(peer.answered_poll_time, peer.report_time), kMemberLease) ||
           clock_.is_recent(peer.long_silence_end, kProgressTimeout + kMemberLease);
  }
  if (summary.applied >= store_.get_applied()) return false;
  const LogEntry* entry = store_.get_log().find_applied(summary.applied.index + 1);
  return entry == nullptr || state.clock.tick - entry->tick > kHoldMarginTicks;
}

void Sequencer::update_reporters(const Record& record) {
  using enum ReporterState;
  const auto& members = store_.get_state().members;
  if (const auto* lost = std::get_if<record::Lost>(&record)) reporters_.at(lost->node) = kUnknown;
  if (const auto* leave = std::get_if<record::Leave>(&record)) reporters_.at(leave->node) = kUnknown;
  if (const auto* join = std::get_if<record::Join>(&record); join && members.at(join->node).lost_incarnation != 0) {
    reporters_.at(join->node) = kRejoined;
  }
  if (!std::holds_alternative<record::AdvanceTick>(record)) return;
  std::ranges::transform(members, reporters_.begin(),
                         [](const Member& member) { return member.incarnation != 0 ? kContinuous : kUnknown; });
}

void Sequencer::handle_submit(NodeId source, const Submit& submit) {
  if (is_outdated_reporter(source)) {
    return outbox_.send(source, SubmitResult{.nonce = submit.nonce});
  }
  Queue& queue = submit.kind == SubmitKind::kRefresh   ? refreshes_
                 : submit.kind == SubmitKind::kAdopted ? adoptions_
                                                       : inserts_;
  if (std::ranges::find(queue.submits, submit.nonce, &QueuedSubmit::nonce) != queue.submits.end()) return;
  const size_t entry_count = count_entries(submit.entries);
  // Inserts without entries ask about a submission that was lost.
  if (queue.entry_count > kQueuedEntryCountMax || (&queue != &refreshes_ && entry_count == 0)) {
    if (&queue != &refreshes_) counters_.refused_queue_full += entry_count;
    return outbox_.send(source, SubmitResult{.nonce = submit.nonce});
  }
  const Duration age = std::clamp(submit.age.value_or(Duration{}), Duration{}, kProgressTimeout);
  queue.entry_count += entry_count;
  queue.submits.push_back({source, submit.nonce, submit.kind, entry_count,
                           Bytes(submit.entries.begin(), submit.entries.end()), reporters_.at(source), clock_.get_now(),
                           store_.get_state().clock.tick, clock_.get_now() - age + kProgressTimeout});
}

/// A tracker gives up an insert at the same deadline. It also knows whether a waiting insert could revive a session, so
/// an insert returns to it after half of the shortest idle timeout, which a session's extension outlasts.
size_t Sequencer::refuse_outdated(Queue& queue) {
  if (queue.submits.empty()) return 0;
  const ExpiryClock& expiry = store_.get_state().clock;
  const int32_t timeout_ticks = expiry.tick - std::ranges::max(expiry.horizons);
  const size_t initial_count = queue.entry_count;
  std::erase_if(queue.submits, [&](const QueuedSubmit& submit) {
    if (clock_.get_now() < submit.deadline && expiry.tick - submit.arrival_tick <= timeout_ticks / 2) return false;
    queue.entry_count -= submit.entry_count;
    outbox_.send(submit.source, SubmitResult{.nonce = submit.nonce});
    return true;
  });
  return initial_count - queue.entry_count;
}

void Sequencer::commit(const Version& version) {
  if (version.view != view_.get_fence() || !store_.has_stored(version)) return;
  store_.commit_through(version.index, local_.get_dirty_bit_policy());
  for (; append_times_.size() > store_.get_log().get_tail().size(); append_times_.pop_front()) {
    counters_.delays.commit.record_delay(clock_.get_now() - append_times_.front());
    if (!stream_sample_) stream_sample_ = {store_.get_applied(), clock_.get_now()};
  }
}

void Sequencer::finish_stream_sample() {
  const auto is_awaited = [this](NodeId filter) {
    const Summary& summary = peers_.get_peer(filter).summary;
    return peers_.is_reachable(filter) && summary.health == Health::kReady && summary.applied < stream_sample_->version;
  };
  if (!stream_sample_ || std::ranges::any_of(peers_.get_filters(), is_awaited)) return;
  counters_.delays.stream.record_delay(clock_.get_now() - stream_sample_->commit_time);
  stream_sample_.reset();
}

/// One run takes half a chunk from each queue at most, so that neither starves and polls are answered in between.
size_t Sequencer::get_run_entry_count() const { return options_.chunk_bytes / kIpv4EntrySize / 2; }

void Sequencer::sequence_submissions(const SessionLimits* limits) {
  gate_.update_gate();
  window_.update_window();
  finish_stream_sample();
  const auto is_idle = [this] {
    return refreshes_.submits.empty() && inserts_.submits.empty() && adoptions_.submits.empty();
  };
  if (is_idle() || !has_view_started() || gate_.is_starting()) return;
  if (store_.get_applied().index < barrier_index_) return;
  const bool is_congested = gate_.are_filters_behind() || local_.is_lagging ||
                            (!append_times_.empty() &&
                             clock_.has_elapsed(append_times_.front(), kPollInterval + peers_.compute_quorum_delay()));
  refresh_pace_.refill(clock_.get_now(), is_congested ? kRefreshesPerSecondWhileCongested : kRefreshesPerSecondMax,
                       kRefreshBurst);
  if (store_.get_log().get_tail_bytes() > kUncommittedChunkCountMax * options_.chunk_bytes) return;

  const size_t entry_count_max = get_run_entry_count();
  const bool is_open = gate_.is_open() && limits != nullptr;
  record_gate_delay(is_open);
  (is_open ? counters_.refused_queue_full : counters_.refused_paused) +=
      refuse_outdated(inserts_) + refuse_outdated(adoptions_);
  const auto can_insert = [&] { return is_open && (fits_window(inserts_) || fits_window(adoptions_)); };
  const auto can_refresh = [this] { return fits_window(refreshes_) && refresh_pace_.get_level() > 0; };
  for (size_t entry_count = 0; entry_count < entry_count_max && can_insert();) {
    entry_count += sequence_first(fits_window(inserts_) ? inserts_ : adoptions_, limits);
  }
  for (size_t entry_count = 0; entry_count < entry_count_max && can_refresh();) {
    entry_count += sequence_first(refreshes_, limits);
  }
  if (!is_idle()) clock_.wake_at(clock_.get_now() + (can_insert() || can_refresh() ? Duration{} : kBatchIntervalMin));
}

void Sequencer::record_gate_delay(bool is_open) {
  if (!is_open && (!inserts_.submits.empty() || !adoptions_.submits.empty())) {
    closed_period_ = {closed_period_ ? closed_period_->first : clock_.get_now(), clock_.get_now()};
  } else if (is_open && closed_period_) {
    counters_.delays.insert_gate.record_delay(closed_period_->second - closed_period_->first);
    closed_period_.reset();
  }
}

bool Sequencer::fits_window(const Queue& queue) const {
  return !queue.submits.empty() && window_.get_free_bytes(queue.submits.front().kind) > 0;
}

size_t Sequencer::sequence_first(Queue& queue, const SessionLimits* limits) {
  QueuedSubmit& submit = queue.submits.front();
  const ByteView remaining = ByteView(submit.entries).subspan(submit.sequenced_bytes);
  const size_t free_bytes = window_.get_free_bytes(submit.kind);
  const auto [entries, entry_count] = remaining.size() > free_bytes ? find_entry_prefix(remaining, free_bytes)
                                                                    : EntryPrefix{remaining, submit.entry_count};
  const size_t previous_size = pending_entries_.size();
  sequence_entries(submit, entries, limits);
  window_.record_entries(store_.get_stored().index + 1, submit.kind, pending_entries_.size() - previous_size);
  submit.sequenced_bytes += entries.size();
  submit.entry_count -= entry_count;
  queue.entry_count -= entry_count;
  if (submit.entry_count > 0) return entry_count;
  if (&queue == &inserts_) counters_.delays.primary_queue.record_delay(clock_.get_now() - submit.arrival_time);
  // A key may have been dropped as the duplicate of an uncommitted one.
  if (pending_entries_.empty()) {
    outbox_.send(submit.source, SubmitResult{submit.nonce, store_.get_stored()});
  } else {
    pending_results_.emplace_back(submit.source, submit.nonce);
  }
  queue.submits.pop_front();
  return entry_count;
}

void Sequencer::sequence_entries(const QueuedSubmit& submit, ByteView entries, const SessionLimits* limits) {
  if (submit.kind == SubmitKind::kRefresh) {
    return refresh_pace_.take(
        static_cast<double>(refresh_admission_.admit_refreshes(entries, submit.reporter, limits, pending_entries_)));
  }
  while (!entries.empty()) {
    submitted_.clear();
    accepted_.clear();
    take_entries(entries, kGroupEntryCount, store_.get_state().clock.tick, submitted_);
    admission_.admit_inserts(submitted_, submit.kind, *limits, store_.get_stored().index + 1, accepted_);
    encode_entries(accepted_, pending_entries_);
  }
}

void Sequencer::append_batch(std::vector<Record> records) {
  const Duration interval = std::max(local_.get_batch_interval_min(), peers_.get_batch_interval());
  if (records.empty() && pending_entries_.size() < options_.chunk_bytes &&
      (pending_entries_.empty() || !clock_.poll_timer(append_time_, interval))) {
    return;
  }
  const Batch batch{.previous = store_.get_stored(),
                    .version = {view_.get_fence(), store_.get_stored().index + 1},
                    .claim = {store_.get_applied(), table_.get_digest()},
                    .records = std::move(records),
                    .entries = pending_entries_};
  store_.store_uncommitted(batch, encode_message(batch));
  window_.record_batch(batch.version.index);
  if (!batch.records.empty()) record_index_ = batch.version.index;
  for (const Record& record : batch.records) {
    update_reporters(record);
    if (changes_stamps(record, store_.get_state()) || changes_voters(record, peers_))
      barrier_index_ = batch.version.index;
  }
  for (const auto& [source, nonce] : pending_results_) outbox_.send(source, SubmitResult{nonce, batch.version});
  pending_results_.clear();
  pending_entries_.clear();
  append_time_ = clock_.get_now();
  append_times_.push_back(clock_.get_now());
}

}  // namespace seawall::replication
