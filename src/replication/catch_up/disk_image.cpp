#include "replication/catch_up/disk_image.h"

#include <fmt/format.h>

#include <algorithm>

#include "replication/sessions/refresh_admission.h"
#include "session/entry_codec.h"

namespace seawall::replication {
namespace {

constexpr size_t kLogQueuedBytesMax = size_t{32} << 20;
constexpr size_t kSnapshotQueuedBytesMax = size_t{4} << 20;
/// The rest of a sync is left to the log.
constexpr double kSnapshotDiskLoadMax = 0.5;
/// An unhurried step writes one partition. One at Pace::kFull goes on through sparse partitions, up to these limits.
constexpr size_t kStepPartitionCountMax = 4;
constexpr size_t kStepBytesMax = size_t{64} << 10;
/// Inserts wait no longer for an image.
constexpr Duration kPendingImageTimeout = std::chrono::seconds(10);
/// A voter with a working disk syncs its image at this interval.
constexpr Duration kImageSyncInterval = std::chrono::seconds(1);

/// No primary activates a rule set above the stored one, so an image that does is damaged.
bool has_valid_rule_versions(const ReplicatedState& state, std::span<const Record> later_records = {}) {
  uint64_t stored_version = state.stored_rules.version;
  uint64_t active_version = state.active_rules.version;
  for (const Record& record : later_records) {
    if (const auto* storage = std::get_if<record::StoreRules>(&record)) stored_version = storage->id.version;
    if (const auto* activation = std::get_if<record::ActivateRules>(&record)) active_version = activation->id.version;
  }
  return active_version <= stored_version;
}

/// Stops reading the image of a cluster with more capacity before `entries` could overfill this node's table.
bool check_capacity(Core& core, ByteView entries) {
  if (!core.local.lacks_capacity()) return true;
  if (core.table.get_counts().total + count_entries(entries) <= core.options.max_sessions) return true;
  core.local.has_unread_image = true;
  core.store.discard();
  return false;
}

}  // namespace

ImageWriter::ImageWriter(Core& core)
    : options_(core.options),
      table_(core.table),
      environment_(core.environment),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local),
      encoder_(core),
      urgent_since_(core.clock.get_now()) {}

void ImageWriter::handle_failure(ImageId image) {
  failure_time_ = clock_.get_now();
  for (std::optional<Image>* open : {&committed_, &growing_, &outdated_}) {
    if (*open && (*open)->id == image) close_image(*open);
  }
}

void ImageWriter::close_image(std::optional<Image>& image) {
  if (image) environment_.close_image(image->id);
  image.reset();
}

/// A table that no view has committed yet must not replace the image on disk.
bool ImageWriter::has_table_to_store() const {
  return peers_.is_voter(peers_.get_local_id()) && store_.is_verified() && store_.get_applied().view.epoch != 0;
}

bool ImageWriter::flush() {
  is_paced_ = false;
  const auto is_complete = [this] { return committed_ && committed_->written.index == store_.get_applied().index; };
  do {
    write_image();
    if (!has_table_to_store() || is_complete()) return true;
  } while (environment_.get_disk_queued_bytes() <= kSnapshotQueuedBytesMax);
  return false;
}

void ImageWriter::write_image() {
  if (std::exchange(generation_, store_.get_generation()) != store_.get_generation()) {
    close_image(committed_);
    close_image(growing_);
    close_image(outdated_);
  }
  advance_committed_image();
  if (has_table_to_store()) advance_images();
  if (committed_ || !has_table_to_store() || !does_other_voter_lack_image()) urgent_since_ = clock_.get_now();
  local_.summary.image_state = compute_state();
  if (peers_.is_filter(peers_.get_local_id())) record_last_insert();
}

/// A record above every image stops a restart that lacks a voter's data. So while all voters write images, an insert is
/// recorded only once they have had time to sync it. Otherwise an image may be outdated, and it is recorded at once.
void ImageWriter::record_last_insert() {
  // Before the first activation there is no insert, and the bootstrap permits may start the site again.
  if (store_.is_verified() && store_.get_state().active_rules.version != 0) {
    const Version& newest = pending_inserts_.empty() ? local_.stored_last_insert : pending_inserts_.back().version;
    if (newest != store_.get_last_insert()) pending_inserts_.push_back({clock_.get_now(), store_.get_last_insert()});
  }
  if (pending_inserts_.empty()) return;
  const bool is_delayed = is_paced_ && local_.stored_last_insert.is_set() && !does_other_voter_lack_image();
  while (!pending_inserts_.empty() &&
         (!is_delayed || clock_.has_elapsed(pending_inserts_.front().time, kImageSyncInterval))) {
    local_.stored_last_insert = pending_inserts_.front().version;
    pending_inserts_.pop_front();
    environment_.store_last_insert(local_.stored_last_insert);
  }
}

void ImageWriter::advance_images() {
  if (growing_ && !append_log(*growing_, /*ignores_load=*/false)) close_image(growing_);
  sync_longer_timeouts();
  if (growing_) return append_partitions();
  const bool may_start = !is_paced_ || clock_.has_elapsed(failure_time_, kProgressTimeout);
  if (may_start && (!committed_ || (is_paced_ && is_rewrite_due()))) start_image();
}

ImageState ImageWriter::compute_state() const {
  if (committed_) return ImageState::kCommitted;
  const bool is_progressing = clock_.is_recent(std::max(urgent_since_, partition_time_), kStallTimeout) &&
                              clock_.is_recent(urgent_since_, kPendingImageTimeout);
  const bool is_pending = clock_.has_elapsed(failure_time_, kPendingImageTimeout) && is_progressing &&
                          peers_.is_voter(peers_.get_local_id());
  return is_pending ? ImageState::kPending : ImageState::kUnavailable;
}

/// The voters' thresholds differ, so that they do not all rewrite at once. The primary's is the highest.
bool ImageWriter::is_rewrite_due() const {
  const std::vector<NodeId>& voters = peers_.get_voters();
  const auto rank = static_cast<size_t>(std::ranges::find(voters, peers_.get_local_id()) - voters.begin());
  const size_t percent = view_.is_primary() ? 200 : 100 + 30 * rank;
  return committed_ &&
         committed_->log_bytes > std::max(committed_->snapshot_bytes, options_.image_log_bytes_min) * percent / 100;
}

bool ImageWriter::append_log(Image& image, bool ignores_load) {
  while (image.written.index < store_.get_applied().index) {
    const LogEntry* entry = store_.get_log().find_applied(image.written.index + 1);
    if (entry == nullptr) {
      environment_.report_disk_problem(
          fmt::format("the disk is too slow: the image ends {} batches behind the log, and a new one follows",
                      store_.get_applied().index - image.written.index));
      failure_time_ = clock_.get_now();
      return false;
    }
    if (environment_.get_disk_queued_bytes() > kLogQueuedBytesMax) break;
    if (is_paced_ && !ignores_load && environment_.get_disk_load() >= 1) break;
    environment_.append_to_image(image.id, entry->message);
    image.log_bytes += entry->message->size();
    image.written = entry->version;
  }
  return true;
}

bool ImageWriter::is_mostly_inserts(const Image& image, std::span<const BatchInserts> inserts) const {
  int64_t allowed_bytes = 0;
  for (const BatchInserts& batch : inserts) allowed_bytes += 2 * std::ssize(batch.entries);
  for (uint64_t index = image.written.index + 1; index <= store_.get_applied().index; ++index) {
    const LogEntry* entry = store_.get_log().find_applied(index);
    if (entry == nullptr || std::ssize(*entry->message) > allowed_bytes) return false;
    allowed_bytes -= std::ssize(*entry->message);
  }
  return true;
}

void ImageWriter::append_early_records(Image& image, std::span<const BatchInserts> inserts) {
  auto& records = image.early_records;
  for (; !records.empty() && records.front().first <= image.written.index; records.pop_front()) {
    image.early_entry_count -= records.front().second;
  }
  // A restart needs slots for these beside the sessions of a full table.
  const uint64_t entry_count_max = compute_resubmission_limit(store_.get_state()) - store_.get_state().max_sessions;
  for (const auto& [version, entries] : inserts) {
    if (version.index <= image.written.index) continue;
    if (image.early_entry_count >= entry_count_max || environment_.get_disk_queued_bytes() > kLogQueuedBytesMax) return;
    const Batch batch{.previous = {image.written.view, image.written.index - 1},
                      .version = image.written,
                      .claim = {version},
                      .entries = entries};
    environment_.append_to_image(image.id, encode_message(batch));
    const size_t entry_count = count_entries(entries);
    image.early_entry_count += entry_count;
    if (committed_) records.emplace_back(version.index, entry_count);
    if (image.early_entry_count < entry_count_max) continue;
    environment_.report_disk_problem(fmt::format(
        "the disk is too slow: the image has {} sessions beyond its log, and takes no more", image.early_entry_count));
  }
}

void ImageWriter::advance_committed_image() {
  const std::vector<BatchInserts> inserts = store_.take_collected_inserts();
  if (committed_ && !append_log(*committed_, !store_.collects_inserts() || is_mostly_inserts(*committed_, inserts))) {
    outdated_ = std::exchange(committed_, std::nullopt);
  }
  std::optional<Image>& image = committed_ ? committed_ : outdated_;
  if (image) append_early_records(*image, inserts);
  store_.set_collects_inserts(image && (image->written != store_.get_applied() || environment_.get_disk_load() >= 1));
}

/// Once a later rule set is on disk, only the log has the longer timeout that packets were promised meanwhile.
void ImageWriter::sync_longer_timeouts() {
  if (!committed_ || committed_->written.index != store_.get_applied().index) return;
  bool is_longer = false;
  for (size_t index = 0; index < kTimeoutClassCount; ++index) {
    const int32_t ticks = store_.get_state().timeouts.at(index).ticks;
    is_longer |= ticks > std::exchange(written_timeouts_.at(index), ticks);
  }
  if (is_longer) environment_.sync_images();
}

void ImageWriter::start_image() {
  if (environment_.get_disk_queued_bytes() > kSnapshotQueuedBytesMax) return;
  growing_ = Image{.id = ++last_id_, .written = store_.get_applied()};
  // The log brings all later sessions. Inserts would otherwise wait for a scan of the table's whole capacity.
  if (table_.get_counts().total == 0) growing_->partition_index = table_.get_partition_count();
  environment_.append_to_image(growing_->id, encoder_.encode_start(0));
}

bool ImageWriter::does_other_voter_lack_image() const {
  const auto lacks_image = [this](NodeId voter) {
    const Summary& summary = peers_.get_peer(voter).summary;
    const bool is_writing = summary.image_state.value_or(ImageState::kCommitted) == ImageState::kCommitted &&
                            summary.is_verified;  // A deferred image receives nothing.
    return voter != peers_.get_local_id() && (!peers_.is_reachable(voter) || !is_writing);
  };
  return std::ranges::any_of(peers_.get_voters(), lacks_image);
}

Pace ImageWriter::choose_pace() const {
  if (!committed_ && does_other_voter_lack_image()) {
    return local_.is_lagging ? Pace::kReduced : Pace::kFull;
  }
  if (local_.is_lagging) return Pace::kMinimal;
  // A rewrite is never urgent, because the previous image keeps receiving the log.
  return committed_ ? Pace::kSlow : Pace::kReduced;
}

void ImageWriter::append_partitions() {
  Environment& environment = environment_;
  const Pace pace = choose_pace();
  const Duration interval = get_step_interval(pace);
  if (growing_->written.index != store_.get_applied().index ||
      environment.get_disk_queued_bytes() > kSnapshotQueuedBytesMax ||
      (is_paced_ && environment.get_disk_load() >= kSnapshotDiskLoadMax) ||
      (is_paced_ && !clock_.poll_timer(partition_time_, interval))) {
    return;
  }
  partition_time_ = clock_.get_now();
  clock_.wake_at(partition_time_ + interval);
  const size_t end_index = std::min<size_t>(
      growing_->partition_index + (pace == Pace::kFull ? kStepPartitionCountMax : 1), table_.get_partition_count());
  const size_t end_bytes = growing_->snapshot_bytes + kStepBytesMax;
  while (growing_->partition_index < end_index && growing_->snapshot_bytes < end_bytes) {
    if (!store_.encode_partition(growing_->partition_index, entries_)) return clock_.wake_at(clock_.get_now());
    SharedBytes part = encoder_.encode_part(0, growing_->partition_index++, entries_);
    growing_->snapshot_bytes += part->size();
    environment.append_to_image(growing_->id, std::move(part));
  }
  if (growing_->partition_index < table_.get_partition_count()) return;
  environment.append_to_image(growing_->id, encode_message(SnapshotEnd{{store_.get_applied(), table_.get_digest()}}));
  environment.commit_image(growing_->id);
  close_image(committed_);
  close_image(outdated_);
  committed_ = std::exchange(growing_, std::nullopt);
}

bool ImageReader::restore_batch(const Batch& batch, ByteView record) {
  Store& store = core_.store;
  if (!has_valid_rule_versions(store.get_state(), batch.records) || !check_capacity(core_, batch.entries)) return false;
  if (batch.version == store.get_applied()) {
    count_entries(batch.entries);
    early_inserts_.push_back({batch.claim.version, Bytes(batch.entries.begin(), batch.entries.end())});
    return true;
  }
  store.apply_committed(batch, record, Store::DirtyBits::kKeep);
  while (!early_inserts_.empty() && early_inserts_.front().version <= store.get_applied()) early_inserts_.pop_front();
  return store.get_applied() == batch.version;
}

void ImageReader::finish_image() {
  Store& store = core_.store;
  const std::deque<BatchInserts> early_inserts = std::exchange(early_inserts_, {});
  if (store.get_phase() == Store::Phase::kLoading) store.discard();
  if (early_inserts.empty() || !store.has_version() || core_.local.lacks_capacity()) return;
  for (const BatchInserts& inserts : early_inserts) store.keep_extra_sessions(inserts.entries);
  store.adopt_extra_sessions();
}

bool ImageReader::restore_record(ByteView record) {
  Core& core = core_;
  Store& store = core.store;
  const Message message = decode_message(record);
  if (const auto* start = std::get_if<SnapshotStart>(&message)) {
    if (store.get_phase() != Store::Phase::kEmpty || !has_valid_rule_versions(start->state)) return false;
    store.start_snapshot(start->state, true);
    core.local.has_unread_image = !core.options.can_hold(start->session_count);
    return !core.local.has_unread_image;
  }
  if (!store.is_from_disk()) return false;
  if (const auto* batch = std::get_if<Batch>(&message)) return restore_batch(*batch, record);
  if (store.get_phase() != Store::Phase::kLoading) return false;
  if (const auto* part = std::get_if<SnapshotPart>(&message)) {
    if (!check_capacity(core, part->entries)) return false;
    store.merge_snapshot_part(*part);
    return true;
  }
  if (const auto* end = std::get_if<SnapshotEnd>(&message)) store.finish_image(end->claim);
  return store.has_version();
}

}  // namespace seawall::replication
