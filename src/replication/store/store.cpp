#include "replication/store/store.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "replication/store/record_events.h"
#include "session/entry_codec.h"

namespace seawall::replication {
namespace {

/// Horizons stand still during a snapshot until the live stream has added max_sessions divided by this.
constexpr uint64_t kStreamedSessionDivisor = 4;

/// Returns the tick at which a recovery of `chain` has left the branch of `state`, if `log` reaches back to it.
std::optional<Tick> find_recovery_tick(const ReplicatedState& state, const Log& log, const ViewChain& chain) {
  Tick tick = state.clock.tick;
  Version version = state.chain.tip;
  while (!chain.contains(version)) {
    const LogEntry* entry = log.find_applied(version.index);
    if (entry == nullptr) return std::nullopt;
    for (const Record& record : decode_batch(*entry->message).records) {
      if (std::holds_alternative<record::AdvanceTick>(record)) tick = tick - 1;
    }
    version = entry->previous;
  }
  const auto link = std::ranges::find(chain.links, version.index + 1, &ViewChain::Link::first_index);
  return link != chain.links.end() && link->view.epoch > version.view.epoch ? std::optional(tick) : std::nullopt;
}

}  // namespace

Store::Store(const ReplicaOptions& options, SessionTable& table, Environment& environment, Counters& counters)
    : local_id_(options.id),
      table_(table),
      environment_(environment),
      counters_(counters),
      log_(options.ring_bytes_max, options.busy_ring_bytes_max),
      retained_log_(options.retained_log) {}

const Version& Store::get_stored() const {
  return log_.get_tail().empty() ? get_applied() : log_.get_tail().back().version;
}

bool Store::has_stored(const Version& version) const {
  const LogEntry* entry = log_.find_in_tail(version.index);
  return entry != nullptr ? entry->version == version : has_applied(version);
}

uint64_t Store::get_last_member_incarnation(NodeId node) const {
  const Member& member = state_.members.at(node);
  if (member.incarnation != 0) return member.incarnation;
  return left_incarnations_.at(node) != 0 ? left_incarnations_.at(node) : member.lost_incarnation;
}

void Store::update_left_incarnations(const Record& record) {
  if (const auto* join = std::get_if<record::Join>(&record)) left_incarnations_.at(join->node) = 0;
  if (const auto* leave = std::get_if<record::Leave>(&record)) {
    left_incarnations_.at(leave->node) = state_.members.at(leave->node).incarnation;
  }
}

std::vector<const LogEntry*> Store::list_last_inserts(const Version& after, size_t byte_count_max) const {
  std::vector<const LogEntry*> entries;
  for (size_t byte_count = 0; byte_count < byte_count_max; byte_count += entries.back()->message->size()) {
    const LogEntry* entry = log_.find_applied(last_insert_.index - entries.size());
    if (entry == nullptr || entry->version <= after) break;
    entries.push_back(entry);
  }
  return entries;
}

void Store::apply_committed(const Batch& batch, ByteView message, DirtyBits dirty_bits) {
  if (phase_ == Phase::kEmpty || batch.previous != get_applied()) return;
  if (has_stored(batch.version)) return commit_through(batch.version.index, dirty_bits);
  if (batch.version.view < get_stored().view) return;  // The tail of the newer view may be committed.
  truncate_tail(get_applied().index);
  apply_batch(batch, copy_bytes(message), dirty_bits);
}

bool Store::store_uncommitted(const Batch& batch, SharedBytes message) {
  if (has_stored(batch.version)) return true;
  if (batch.previous.index < get_applied().index || !has_stored(batch.previous)) return false;
  count_entries(batch.entries);
  truncate_tail(batch.previous.index);
  log_.append_to_tail({std::move(message), batch.previous, batch.version});
  return true;
}

void Store::commit_through(uint64_t index, DirtyBits dirty_bits) {
  while (!log_.get_tail().empty() && get_applied().index < index) {
    const SharedBytes message = log_.get_tail().front().message;
    const Batch batch = decode_batch(*message);
    check_clock(batch);
    log_.take_first_of_tail();
    apply_batch(batch, message, dirty_bits);
  }
}

void Store::truncate_tail(uint64_t index) {
  const size_t previous_count = truncated_entries_.size();
  while (!log_.get_tail().empty() && get_stored().index > index) {
    const LogEntry dropped = log_.take_last_of_tail();
    decode_entries(decode_batch(*dropped.message).entries, state_.clock.tick, truncated_entries_);
  }
  if (truncated_entries_.size() != previous_count) ++resubmission_count_;
}

void Store::resubmit_truncated_entries() {
  for (const SessionEntry& entry : std::exchange(truncated_entries_, {})) {
    const std::optional<StoredSession> stored = table_.find(entry.key);
    if (stored && stored->is_live && stored->entry.value >= entry.value) continue;
    if (state_.awaited_nodes.test(local_id_) || !state_.clock.is_expired(entry.value)) table_.mark_dirty(entry);
  }
}

void Store::keep_extra_sessions(ByteView entries) {
  std::vector<SessionEntry> decoded;
  decode_entries(entries, state_.clock.tick, decoded);
  std::erase_if(decoded, [this](const SessionEntry& entry) {
    return state_.clock.is_expired(entry.value) || table_.find(entry.key);
  });
  for (const SessionEntry& entry : decoded) table_.mark_dirty(entry);
  if (!decoded.empty()) ++resubmission_count_;
}

template <typename Merge>
bool Store::try_merge(Merge merge) {
  try {
    merge();
    return true;
  } catch (const TableFullError& error) {
    diverge(error.what());
    return false;
  }
}

void Store::check_clock(const Batch& batch) const {
  const ExpiryClock* previous = &state_.clock;
  for (const Record& record : batch.records) {
    const auto* tick = std::get_if<record::AdvanceTick>(&record);
    if (tick == nullptr) continue;
    if (tick->clock.tick != previous->tick + 1 ||
        !std::ranges::equal(previous->horizons, tick->clock.horizons, std::less_equal{})) {
      throw DecodeError("tick {} cannot follow tick {}", tick->clock.tick.value, previous->tick.value);
    }
    previous = &tick->clock;
  }
}

void Store::collect_inserts(const Batch& batch) {
  std::vector<SessionEntry> entries;
  decode_entries(batch.entries, state_.clock.tick, entries);
  std::vector<SessionKey> keys(entries.size());
  std::ranges::transform(entries, keys.begin(), &SessionEntry::key);
  std::vector<StoredSession> stored(entries.size());
  table_.find_batch(keys, stored);
  BatchInserts inserts{batch.version};
  for (size_t index = 0; index < entries.size(); ++index) {
    if (!stored[index].is_live) encode_entries({&entries[index], 1}, inserts.entries);
  }
  if (!inserts.entries.empty()) collected_inserts_.push_back(std::move(inserts));
}

void Store::apply_batch(const Batch& batch, SharedBytes message, DirtyBits dirty_bits) {
  check_clock(batch);
  if (collects_inserts_) collect_inserts(batch);
  const uint64_t session_count = table_.get_counts().total;
  const bool clears_covered = dirty_bits == DirtyBits::kClearCovered;
  if (!try_merge([&] { counters_.changes_applied += table_.merge_encoded(batch.entries, clears_covered); })) return;
  ++counters_.batches_applied;
  streamed_session_count_ += table_.get_counts().total - session_count;
  if (table_.get_counts().total != session_count) last_insert_ = batch.version;
  if (is_verified()) verified_version_ = batch.version;
  state_.chain.extend(batch.version);
  for (const Record& record : batch.records) {
    const bool was_held = state_.count_held_ticks() > 0;
    update_left_incarnations(record);
    state_.apply(record);
    if (std::holds_alternative<record::SetRoster>(record)) ++roster_revision_;
    if (!is_from_disk_) report_record_events(record, state_, was_held, environment_, counters_);
  }
  if (!batch.records.empty()) {
    const bool holds_horizons =
        phase_ == Phase::kLoading && streamed_session_count_ <= state_.max_sessions / kStreamedSessionDivisor;
    table_.set_clock(holds_horizons ? ExpiryClock{state_.clock.tick, table_.get_clock().horizons} : state_.clock);
    report_dropped_entries();
  }
  retained_log_.append_batch(*message);
  log_.append_applied({std::move(message), batch.previous, batch.version, table_.get_digest(), state_.clock.tick},
                      last_insert_.index);
  check_digest(batch.claim);
}

ViewChain Store::get_merged_chain() const {
  if (phase_ == Phase::kEmpty) return abandoned_chain_;
  ViewChain chain = state_.chain;
  chain.extend(get_merged());
  return chain;
}

/// Makes the table's sessions unconfirmed under the clock of `state`, and decides whether some may be extra.
void Store::prepare_reload(const ReplicatedState& state) {
  const ViewChain own_chain = get_merged_chain();
  const Version& merged = own_chain.tip;
  const Version& tip = state.chain.tip;
  const bool is_ancestor = state.chain.contains(merged);
  const bool is_other_branch =
      !is_ancestor && merged.view != tip.view && !own_chain.contains(tip) && !state.chain.has_forgotten(merged);
  std::optional<Tick> recovery_tick;
  if (is_other_branch && phase_ != Phase::kEmpty) {
    report_divergence(fmt::format("version {} is not an ancestor of {}", format_version(merged), format_version(tip)));
    // The image's ticks may be ahead of the surviving branch's, so its sessions count as last seen at the recovery.
    if (is_from_disk_) {
      recovery_tick = find_recovery_tick(state_, log_, state.chain);
      if (!recovery_tick || *recovery_tick <= std::ranges::min(state.clock.horizons)) return discard();
    }
  }
  while (!log_.get_tail().empty() && state.chain.contains(log_.get_tail().front().version)) log_.take_first_of_tail();
  // Two branches count their ticks apart, so while a recovery collects this node's sessions, its clock expires none.
  const bool restarts_timeouts = is_other_branch && (merged > tip || state.awaited_nodes.test(local_id_));
  truncate_tail(0);
  counts_before_reload_ = get_session_counts();
  ExpiryClock clock = state.clock;
  if (recovery_tick) {
    clock.tick = *recovery_tick;
    for (Tick& horizon : clock.horizons) horizon = std::min(horizon, clock.tick - 1);
  }
  table_.reset_for_reload(clock, restarts_timeouts || recovery_tick);
  if (!is_ancestor) abandon_version();
}

void Store::start_snapshot(const ReplicatedState& state, bool is_from_disk, SnapshotSize size) {
  if (get_stored() > state.chain.tip) is_intact_ = false;
  if (phase_ != Phase::kEmpty || may_have_extra_sessions_) {
    prepare_reload(state);
    merger_.emplace(table_, size, may_have_extra_sessions_ ? UnexpiredAction::kKeep : UnexpiredAction::kRemove);
  }
  table_.set_clock(state.clock);
  streamed_session_count_ = 0;
  state_ = state;
  left_incarnations_ = {};
  log_.clear_ring();
  phase_ = Phase::kLoading;
  snapshot_version_ = state.chain.tip;
  last_insert_ = state.chain.tip;
  is_from_disk_ = is_from_disk;
  retained_incarnation_ = 0;
  ++generation_;
  ++roster_revision_;
}

void Store::merge_snapshot_part(const SnapshotPart& part) {
  if (!try_merge(
          [&] { merger_ ? merger_->merge_part(part.entries) : void(table_.merge_encoded(part.entries, false)); })) {
    return;
  }
  snapshot_version_ = std::max(snapshot_version_, part.version);
}

void Store::merge_early(ByteView entries) {
  if (phase_ == Phase::kLoading) try_merge([&] { table_.merge_encoded(entries, false); });
}

void Store::finish_snapshot() {
  if (phase_ != Phase::kLoading || (merger_ && !try_merge([this] { merger_->finish_merge(); }))) return;
  merger_.reset();
  table_.set_clock(state_.clock);
  phase_ = Phase::kVerifying;
  first_exact_index_ = get_applied().index + 1;
}

void Store::finish_image(const DigestClaim& claim) {
  finish_snapshot();
  if (check_digest(claim)) {
    phase_ = Phase::kRestored;
  } else {
    discard();
  }
}

void Store::restore_ring(uint64_t intact_incarnation) {
  // A batch after the checkpoint may have reached other nodes without changing the digest.
  if (has_version() && retained_log_.ends_at(get_applied())) retained_incarnation_ = intact_incarnation;
  for (LogEntry& entry : retained_log_.read_batches(get_applied())) {
    entry.tick = state_.clock.tick;
    log_.append_applied(std::move(entry), last_insert_.index);
  }
}

void Store::resume_reload(const ReplicatedState& state) {
  state_.clock = state.clock;
  table_.reset_for_reload(state.clock, /*restarts_timeouts=*/false);
  abandoned_chain_ = state.chain;
  may_have_extra_sessions_ = true;
}

void Store::adopt_extra_sessions() {
  if (!table_.has_local_entries()) return;
  has_adopted_extra_sessions_ = true;
  ++resubmission_count_;
  ++extra_set_count_;
}

bool Store::check_digest(const DigestClaim& claim) {
  if (phase_ < Phase::kVerifying || claim.version.index < snapshot_version_.index) return false;
  uint64_t digest = table_.get_digest();
  if (claim.version != get_applied()) {
    const LogEntry* entry = log_.find_applied(claim.version.index);
    if (entry == nullptr || entry->version != claim.version || claim.version.index < first_exact_index_) return false;
    digest = entry->digest;
  }
  if (digest == claim.digest) return true;
  ++counters_.digest_mismatches;
  diverge(fmt::format("the digest at {} is {:016x}, not {:016x}", format_version(claim.version), digest, claim.digest));
  return false;
}

bool Store::encode_partition(size_t partition_index, Bytes& entries) {
  const bool is_valid = table_.encode_verified_partition(partition_index, entries);
  if (!is_valid) report_damaged_memory();
  return is_valid;
}

void Store::scan_next_partition() {
  if (!table_.scan_next_partition()) report_damaged_memory();
}

void Store::report_damaged_memory() {
  ++counters_.digest_mismatches;
  diverge("a partition of the table does not match its checksum; check this machine's memory");
}

void Store::learn_last_insert(const Summary& peer) {
  if (!peer.last_insert || *peer.last_insert >= last_insert_ || !peer.is_verified || !is_verified()) return;
  if (peer.applied >= last_insert_ && has_applied(peer.applied)) last_insert_ = *peer.last_insert;
}

void Store::mark_verified() {
  if (is_verified()) return;
  table_.discard_suspect_entries();
  // Only now is the clock at least that of every part, so a session that expired during the transfer is not extra.
  if (std::exchange(may_have_extra_sessions_, false)) {
    size_t extra_count = 0;
    for (size_t index = 0; index < table_.get_partition_count(); ++index) {
      extra_count += table_.resolve_unconfirmed(index, UnexpiredAction::kMarkDirty, /*includes_wrapped=*/true);
    }
    if (extra_count != 0) ++extra_set_count_;
  }
  // A batch whose sessions a snapshot part had already brought did not count as an insert.
  last_insert_ = std::max(last_insert_, snapshot_version_);
  verified_version_ = get_applied();
  phase_ = Phase::kVerified;
  counts_before_reload_ = {};
  was_verified_ = true;
  is_from_disk_ = false;
  environment_.report_event({.kind = EventKind::kVerified,
                             .value = table_.get_counts().total,
                             .description = fmt::format("the table matches version {} with {} sessions",
                                                        format_version(get_applied()), table_.get_counts().total)});
}

SessionCounts Store::get_session_counts() const {
  const SessionCounts counts = table_.get_counts();
  return counts.total < counts_before_reload_.total ? counts_before_reload_ : counts;
}

void Store::report_divergence(const std::string& reason) {
  ++counters_.divergences;
  environment_.report_event({.kind = EventKind::kDiverged, .description = reason});
}

void Store::diverge(const std::string& reason) {
  report_divergence(reason);
  if (is_from_disk_) return discard();
  truncate_tail(0);
  counts_before_reload_ = get_session_counts();
  table_.reset_for_reload(table_.get_clock(), /*restarts_timeouts=*/false);
  abandon_version();
}

void Store::abandon_version() {
  abandoned_chain_ = get_merged_chain();
  may_have_extra_sessions_ = true;
  ++resubmission_count_;
  forget_version();
}

void Store::report_dropped_entries() {
  const uint64_t count = table_.take_dropped_count();
  if (count == 0) return;
  environment_.report_event(
      {.kind = EventKind::kDiverged,
       .value = count,
       .description = fmt::format("dropped {} sessions that only this node held: they do not fit beside the cluster's "
                                  "sessions with max_sessions = {}",
                                  count, state_.max_sessions)});
}

void Store::discard() {
  counts_before_reload_ = {};
  while (!log_.get_tail().empty()) log_.take_last_of_tail();
  table_.clear(table_.get_clock());
  may_have_extra_sessions_ = false;
  forget_version();
}

void Store::forget_version() {
  state_.chain = {};
  merger_.reset();
  log_.clear_ring();
  phase_ = Phase::kEmpty;
  snapshot_version_ = {};
  is_intact_ = false;
  retained_incarnation_ = 0;
  is_from_disk_ = false;
  ++generation_;
}

}  // namespace seawall::replication
