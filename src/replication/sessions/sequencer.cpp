#include "replication/sessions/sequencer.h"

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
      admission_(core),
      refresh_admission_(core) {}

/// A submission that has waited in a stalled connection would revive expired sessions. The poll before it is as old.
bool Sequencer::is_outdated_reporter(NodeId source) const {
  const ReplicatedState& state = store_.get_state();
  const Summary& summary = peers_.get_peer(source).summary;
  if (state.members.at(source).incarnation == summary.incarnation) return false;
  // A node that loads a snapshot names no version, but it sent the submission after its last reply.
  if (!summary.applied.is_set()) return clock_.has_elapsed(peers_.get_peer(source).answered_poll_time, kMemberLease);
  if (summary.applied >= store_.get_applied()) return false;
  const LogEntry* entry = store_.get_log().find_applied(summary.applied.index + 1);
  return entry == nullptr || state.clock.tick - entry->tick > kHoldMarginTicks;
}

void Sequencer::update_continuous_members(const Record& record) {
  if (const auto* lost = std::get_if<record::Lost>(&record)) continuous_members_.reset(lost->node);
  if (const auto* leave = std::get_if<record::Leave>(&record)) continuous_members_.reset(leave->node);
  if (!std::holds_alternative<record::AdvanceTick>(record)) return;
  const ReplicatedState& state = store_.get_state();
  continuous_members_.reset();
  for (const RosterEntry& node : state.roster.nodes) {
    continuous_members_.set(node.id, state.members.at(node.id).incarnation != 0);
  }
}

void Sequencer::handle_submit(NodeId source, const Submit& submit) {
  if (is_outdated_reporter(source)) {
    return outbox_.send(source, SubmitResult{.nonce = submit.nonce});
  }
  Queue& queue = submit.kind == SubmitKind::kRefresh ? refreshes_ : inserts_;
  if (std::ranges::find(queue.submits, submit.nonce, &QueuedSubmit::nonce) != queue.submits.end()) return;
  const size_t entry_count = count_entries(submit.entries);
  if (queue.entry_count > kQueuedEntryCountMax) {
    if (&queue == &inserts_) counters_.refused_queue_full += entry_count;
    return outbox_.send(source, SubmitResult{.nonce = submit.nonce});
  }
  queue.entry_count += entry_count;
  queue.submits.push_back({source, submit.nonce, submit.kind, entry_count,
                           Bytes(submit.entries.begin(), submit.entries.end()), !continuous_members_.test(source)});
}

void Sequencer::commit(const Version& version) {
  if (version.view != view_.get_fence() || !store_.has_stored(version)) return;
  store_.commit_through(version.index, local_.get_dirty_bit_policy());
  while (append_times_.size() > store_.get_log().get_tail().size()) append_times_.pop_front();
}

/// One run takes half a chunk from each queue at most, so that neither starves and polls are answered in between.
size_t Sequencer::get_run_entry_count() const { return options_.chunk_bytes / kIpv4EntrySize / 2; }

void Sequencer::sequence_submissions(const SessionLimits* limits) {
  gate_.update_gate();
  if ((refreshes_.submits.empty() && inserts_.submits.empty()) || !has_view_started() || gate_.is_starting()) return;
  if (store_.get_applied().index < barrier_index_) return;
  const bool is_congested = gate_.are_filters_behind() || local_.is_lagging ||
                            (!append_times_.empty() && clock_.has_elapsed(append_times_.front(), kPollInterval));
  refresh_pace_.refill(clock_.get_now(), is_congested ? kRefreshesPerSecondWhileCongested : kRefreshesPerSecondMax,
                       kRefreshBurst);
  if (store_.get_log().get_tail_bytes() > kUncommittedChunkCountMax * options_.chunk_bytes) return;

  const size_t entry_count_max = get_run_entry_count();
  const bool are_inserts_paused = !gate_.is_open();
  for (size_t entry_count = 0; entry_count < entry_count_max && !inserts_.submits.empty();) {
    entry_count += sequence_first(inserts_, are_inserts_paused ? nullptr : limits);
  }
  for (size_t entry_count = 0;
       entry_count < entry_count_max && !refreshes_.submits.empty() && refresh_pace_.get_level() > 0;) {
    entry_count += sequence_first(refreshes_, limits);
  }
  if (!refreshes_.submits.empty())
    clock_.wake_at(clock_.get_now() + (refresh_pace_.get_level() > 0 ? Duration{} : kBatchIntervalMin));
  if (!inserts_.submits.empty()) clock_.wake_at(clock_.get_now());
}

size_t Sequencer::sequence_first(Queue& queue, const SessionLimits* limits) {
  const QueuedSubmit submit = std::move(queue.submits.front());
  queue.submits.pop_front();
  queue.entry_count -= submit.entry_count;
  sequence_submit(submit, limits);
  return submit.entry_count;
}

void Sequencer::sequence_submit(const QueuedSubmit& submit, const SessionLimits* limits) {
  if (submit.kind != SubmitKind::kRefresh && limits == nullptr) {
    counters_.refused_paused += submit.entry_count;
    return outbox_.send(submit.source, SubmitResult{.nonce = submit.nonce});
  }
  if (submit.kind == SubmitKind::kRefresh) {
    refresh_pace_.take(static_cast<double>(
        refresh_admission_.admit_refreshes(submit.entries, submit.may_have_stale_classes, pending_entries_)));
  } else {
    for (ByteView remaining = submit.entries; !remaining.empty();) {
      submitted_.clear();
      accepted_.clear();
      take_entries(remaining, kGroupEntryCount, store_.get_state().clock.tick, submitted_);
      admission_.admit_inserts(submitted_, submit.kind, *limits, store_.get_stored().index + 1, accepted_);
      encode_entries(accepted_, pending_entries_);
    }
  }
  // A key may have been dropped as the duplicate of an uncommitted one.
  if (pending_entries_.empty()) {
    return outbox_.send(submit.source, SubmitResult{submit.nonce, store_.get_stored()});
  }
  pending_results_.emplace_back(submit.source, submit.nonce);
}

void Sequencer::append_batch(std::vector<Record> records) {
  if (records.empty() && pending_entries_.size() < options_.chunk_bytes &&
      (pending_entries_.empty() || !clock_.poll_timer(append_time_, peers_.get_batch_interval()))) {
    return;
  }
  const Batch batch{.previous = store_.get_stored(),
                    .version = {view_.get_fence(), store_.get_stored().index + 1},
                    .claim = {store_.get_applied(), table_.get_digest()},
                    .records = std::move(records),
                    .entries = pending_entries_};
  store_.store_uncommitted(batch, encode_message(batch));
  if (!batch.records.empty()) record_index_ = batch.version.index;
  for (const Record& record : batch.records) {
    update_continuous_members(record);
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
