#include "replication/sessions/insert_queue.h"

#include "replication/sessions/entry_prefix.h"
#include "session/entry_codec.h"

namespace seawall::replication {
namespace {

constexpr size_t kLaneEntryCountMax = size_t{1} << 18;
constexpr size_t kSubmissionsPerChunk = 4;

}  // namespace

InsertQueue::InsertQueue(Core& core)
    : options_(core.options),
      counters_(core.counters),
      clock_(core.clock),
      store_(core.store),
      local_(core.local),
      peers_(core.peers),
      view_(core.view),
      submitter_(core, 2 * kPeerTimeout) {}

size_t InsertQueue::add(std::span<const SessionEntry> entries, InsertKind kind) {
  const bool is_adopted = kind == InsertKind::kAdopted;
  const size_t submission_size = std::max<size_t>(options_.chunk_bytes / kIpv4EntrySize / kSubmissionsPerChunk, 1);
  // The tick of a process that has never been current may be from an old disk.
  if (local_.summary.is_survivor()) {
    const Tick tick = is_adopted ? store_.get_state().clock.tick : get_confirmation_tick();
    while (!additions_.empty() && additions_.back().tick >= tick) additions_.pop_back();
    additions_.push_back({tick, clock_.get_now()});
  }
  size_t taken_count = 0;
  while (taken_count < entries.size()) {
    const auto is_strong_entry = [](const SessionEntry& entry) {
      SEAWALL_ASSERT(entry.value.proof != ProofLevel::kNone && entry.value.timeout_class < kTimeoutClassCount);
      return entry.value.proof == ProofLevel::kStrong;
    };
    const bool is_strong = is_strong_entry(entries[taken_count]);
    Lane& lane = lanes_.at(is_adopted ? 2 : static_cast<size_t>(!is_strong));
    if (lane.entry_count >= kLaneEntryCountMax) {
      if (is_adopted || is_strong) break;
      ++counters_.inserts_dropped;  // Stopping here would drop the strong flows that follow.
      ++taken_count;
      continue;
    }
    if (lane.submissions.empty() || lane.submissions.back().entry_count >= submission_size ||
        clock_.has_elapsed(lane.submissions.back().origin_time, kPeerTimeout)) {
      lane.submissions.push_back({is_adopted ? SubmitKind::kAdopted : SubmitKind::kConfirmed, clock_.get_now()});
      // Strong and weak entries alternate in short runs, and malloc is slow in the heap that holds the log's ring.
      lane.submissions.back().entries.reserve(std::min(entries.size() - taken_count, submission_size) * kIpv6EntrySize);
    }
    Submission& submission = lane.submissions.back();
    auto run =
        entries.subspan(taken_count, std::min({entries.size() - taken_count, kLaneEntryCountMax - lane.entry_count,
                                               submission_size - submission.entry_count}));
    run = {run.begin(), std::ranges::find(run, !is_strong, is_strong_entry)};
    encode_entries(run, submission.entries);
    submission.entry_count += run.size();
    lane.entry_count += run.size();
    counters_.inserts_submitted += run.size();
    taken_count += run.size();
  }
  if (!is_adopted) counters_.inserts_dropped += entries.size() - taken_count;
  return taken_count;
}

Submission InsertQueue::Lane::take_submission(size_t size) {
  Submission& first = submissions.front();
  Submission taken{first.kind, first.origin_time};
  if (first.entries.size() <= size) {
    taken = std::exchange(first, {});
  } else {
    const EntryPrefix prefix = find_entry_prefix(first.entries, size);
    taken.entry_count = prefix.entry_count;
    taken.entries.assign(prefix.entries.begin(), prefix.entries.end());
    first.entries.erase(first.entries.begin(), first.entries.begin() + std::ssize(taken.entries));
    first.entry_count -= taken.entry_count;
  }
  if (first.entry_count == 0) submissions.pop_front();
  entry_count -= taken.entry_count;
  return taken;
}

Tick InsertQueue::get_confirmation_tick() const {
  const ReplicatedState& state = store_.get_state();
  const bool has_old_rules = local_.summary.running_rule_version < state.active_rules.version;
  const bool follows_pause = clock_.is_recent(clock_.get_resume_time(), kStallTimeout);
  return has_old_rules && follows_pause ? confirmation_tick_.value_or(state.clock.tick) : state.clock.tick;
}

void InsertQueue::submit_inserts() {
  if (local_.summary.is_current) confirmation_tick_ = get_confirmation_tick();
  detect_clock_stop();
  detect_expiry();
  while (const std::optional<Submission> completed = submitter_.take_completed()) {
    if (completed->kind == SubmitKind::kAdopted) continue;
    counters_.delays.submission.record_delay(clock_.get_now() - completed->origin_time);
  }
  drop_outdated();
  const Duration send_interval = std::max(local_.get_batch_interval_min(), peers_.get_batch_interval() / 2);
  if (get_entry_count() != 0 && view_.find_primary() && clock_.poll_timer(send_time_, send_interval)) {
    for (Lane& lane : lanes_) {
      while (!lane.submissions.empty() && submitter_.get_free_count() > 0 &&
             (&lane != &lanes_.back() || submitter_.can_add_adoption())) {
        submitter_.add(lane.take_submission(submitter_.get_free_bytes()));
        send_time_ = clock_.get_now();
      }
      if (!lane.submissions.empty() && clock_.has_elapsed(lane.submissions.front().origin_time, kPeerTimeout / 2)) {
        backlog_time_ = clock_.get_now();
      }
    }
  }
  submitter_.send_submissions();
}

void InsertQueue::detect_clock_stop() {
  constexpr auto kOutdatedTickCount = static_cast<int32_t>(kProgressTimeout / kTickDuration);
  const Tick tick = store_.get_state().clock.tick;
  for (; !tick_periods_.empty() && tick - tick_periods_.front().tick > kOutdatedTickCount; tick_periods_.pop_front()) {
    const TickPeriod& period = tick_periods_.front();
    // No tick is shorter than kTickDuration. The divisor tolerates a slow clock.
    const Duration elapsed_min = (tick - period.tick) * kTickDuration / 2;
    if (clock_.is_recent(period.start, elapsed_min)) outdated_until_ = clock_.get_now() + Duration(1);
  }
  if (!local_.summary.is_current) return;
  if (!tick_periods_.empty() && tick < tick_periods_.back().tick) tick_periods_.clear();
  if (tick_periods_.empty() || tick != tick_periods_.back().tick) tick_periods_.push_back({tick, clock_.get_now()});
}

void InsertQueue::detect_expiry() {
  if (additions_.empty()) return;
  const Tick horizon = std::ranges::max(store_.get_state().clock.horizons);
  for (; !additions_.empty(); additions_.pop_front()) {
    const Addition& addition = additions_.front();
    if (addition.tick > horizon && clock_.is_recent(addition.time, kProgressTimeout)) return;
    if (addition.tick <= horizon) outdated_until_ = std::max(outdated_until_, addition.time + Duration(1));
  }
}

void InsertQueue::drop_outdated() {
  // A flow that is still active after this is confirmed again by its tracker.
  const Instant oldest_origin = std::max(clock_.get_now() - kProgressTimeout, outdated_until_);
  if (get_oldest_adoption_origin() < oldest_origin) dropped_until_ = oldest_origin + kPeerTimeout;
  counters_.inserts_dropped += submitter_.drop_before(oldest_origin);
  for (Lane& lane : lanes_) {
    while (!lane.submissions.empty() && lane.submissions.front().origin_time < oldest_origin) {
      counters_.inserts_dropped += lane.submissions.front().entry_count;
      lane.entry_count -= lane.submissions.front().entry_count;
      lane.submissions.pop_front();
    }
  }
}

Instant InsertQueue::get_oldest_adoption_origin() const {
  const std::deque<Submission>& queued = lanes_.back().submissions;
  return std::min(submitter_.get_oldest_origin(), queued.empty() ? Instant::max() : queued.front().origin_time);
}

size_t InsertQueue::get_entry_count() const {
  size_t entry_count = submitter_.get_entry_count();
  for (const Lane& lane : lanes_) entry_count += lane.entry_count;
  return entry_count;
}

}  // namespace seawall::replication
