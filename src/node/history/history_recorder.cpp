#include "node/history/history_recorder.h"

#include <spdlog/spdlog.h>

#include "io/clock.h"
#include "io/thread/thread_priority.h"
#include "node/admin/session_queries.h"
#include "node/history/history_causes.h"
#include "rules/lookup/rule_set.h"
#include "session/entry_codec.h"
#include "storage/history_query.h"

namespace seawall {
namespace {

using namespace std::chrono_literals;
using storage::HistoryBlock;

constexpr auto kBlockDuration = 100ms;
constexpr auto kSyncInterval = 1s;
constexpr size_t kBlockSizeMax = size_t{64} << 10U;
constexpr size_t kPendingSizeMax = size_t{24} << 20U;
/// An event of more services names none, and so applies to all.
constexpr size_t kChangedServiceCountMax = 1024;

/// The replication thread reads this for every batch, so it is the coarse clock, which is several times cheaper.
storage::WallTime read_wall_clock() {
  timespec value{};
  clock_gettime(CLOCK_REALTIME_COARSE, &value);
  return storage::WallTime(std::chrono::seconds(value.tv_sec) + std::chrono::milliseconds(value.tv_nsec / 1'000'000));
}

storage::SiteEvent make_class_change_event(const std::set<Endpoint>& services) {
  storage::SiteEvent event{read_wall_clock(), storage::kTimeoutClassesChanged, ""};
  if (services.size() > kChangedServiceCountMax) return event;
  for (const Endpoint& service : services) event.description += to_string(service) + " ";
  return event;
}

}  // namespace

HistoryRecorder::HistoryRecorder(WorkerContext& context)
    : context_(context),
      file_system_(context.get_directory().get_data_directory(context.get_node().name) / "history"),
      writer_(file_system_, context.get_cluster().cluster_id,
              {context.get_cluster().history_mebibytes << 20U, context.get_cluster().history_retention},
              [this](const std::string& name) { return std::filesystem::file_size(file_system_.get_path(name)); }) {}

void HistoryRecorder::start_writer() {
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_writer(stop_token); });
}

void HistoryRecorder::stop_writer() { thread_ = {}; }

void HistoryRecorder::on_changes(ByteView added, ByteView removed) {
  if (!is_recording_ || is_reloading_) return;
  const std::lock_guard lock(mutex_);
  if (pending_size_ > kPendingSizeMax) {
    lost_count_.fetch_add(count_entries(added) + count_entries(removed), std::memory_order_relaxed);
    return;
  }
  HistoryBlock& block = get_open_block();
  ByteWriter(block.started_entries).write_raw(added);
  ByteWriter(block.ended_entries).write_raw(removed);
  pending_size_ += added.size() + removed.size();
}

void HistoryRecorder::on_class_changes(ByteView changed) {
  if (!is_recording_) return;
  const std::lock_guard lock(mutex_);
  if (changed_services_.size() > kChangedServiceCountMax) return;
  std::vector<SessionEntry> entries;
  decode_entries(changed, {}, entries);
  for (const SessionEntry& entry : entries) changed_services_.insert({entry.key.server, entry.key.server_port});
}

void HistoryRecorder::on_event(const replication::Event& event) {
  using enum replication::EventKind;
  is_recording_ = is_recording_ || event.kind == kVerified || event.kind == kHealthChanged;
  if (event.kind == kSnapshotStarted || event.kind == kVerified) is_reloading_ = event.kind == kSnapshotStarted;
  const std::lock_guard lock(mutex_);
  const bool is_frequent =
      event.kind == kMessageRejected || event.kind == kRulesStored || event.kind == kRulesActivated;
  if (is_frequent || pending_size_ > 2 * kPendingSizeMax) return;
  get_open_block().events.push_back({read_wall_clock(), std::string(to_string(event.kind)), event.description});
  pending_size_ += sizeof(storage::SiteEvent) + event.description.size();
}

HistoryBlock& HistoryRecorder::get_open_block() {
  const storage::WallTime now = read_wall_clock();
  if (!pending_blocks_.empty()) {
    HistoryBlock& last = pending_blocks_.back();
    const size_t size = last.started_entries.size() + last.ended_entries.size();
    if (std::chrono::abs(now - last.time) < kBlockDuration && size < kBlockSizeMax) return last;
  }
  return add_block(now);
}

HistoryBlock& HistoryRecorder::add_block(storage::WallTime now) {
  pending_size_ += sizeof(HistoryBlock);
  return pending_blocks_.emplace_back(HistoryBlock{now, context_.get_table().get_clock(), get_timeout_ticks(context_)});
}

void HistoryRecorder::run_writer(const std::stop_token& stop_token) {
  configure_thread("history", ThreadPriority::kNormal);
  std::mutex sleep_mutex;
  std::unique_lock sleep_lock(sleep_mutex);
  Instant sync_time = read_clock();
  for (bool is_last = false; !is_last;) {
    std::condition_variable_any().wait_for(sleep_lock, stop_token, kBlockDuration, [] { return false; });
    is_last = stop_token.stop_requested();
    const bool is_sync_due = is_last || read_clock() >= sync_time + kSyncInterval;
    if (is_sync_due) sync_time = read_clock();
    const std::lock_guard lock(writer_mutex_);
    write_pending_blocks(is_sync_due);
  }
}

void HistoryRecorder::record_rule_changes() {
  const auto previous = std::exchange(recorded_rules_, context_.get_rules());
  if (recorded_rules_ == previous || !recorded_rules_) return;
  const auto events =
      make_rule_events(previous ? &previous->get_spec() : nullptr, recorded_rules_->get_spec(), read_wall_clock());
  const std::lock_guard lock(mutex_);
  for (const storage::SiteEvent& event : events) get_open_block().events.push_back(event);
}

void HistoryRecorder::write_pending_blocks(bool is_sync_due) {
  record_rule_changes();
  std::vector<HistoryBlock> blocks;
  {
    const std::lock_guard lock(mutex_);
    if (!changed_services_.empty()) {
      get_open_block().events.push_back(make_class_change_event(std::exchange(changed_services_, {})));
    }
    // A sample of the cluster's clock. Only a block without events proves to a query that the tracker was recording.
    if (is_sync_due && context_.get_health(read_clock()) != Health::kDown && !get_open_block().events.empty()) {
      add_block(read_wall_clock());
    }
    blocks.swap(pending_blocks_);
    pending_size_ = 0;
  }
  size_t index = 0;
  try {
    for (; index < blocks.size(); ++index) {
      HistoryBlock& block = blocks[index];
      if (recorded_rules_ && writer_.needs_new_segment(block.time)) {
        block.events.push_back(make_override_list_event(recorded_rules_->get_spec(), block.time));
      }
      writer_.append_block(block);
    }
    if (!is_sync_due) return;
    writer_.sync_segment();
    is_disk_failing_ = false;
  } catch (const Error& error) {
    if (!std::exchange(is_disk_failing_, true)) spdlog::warn("session history is not being saved: {}", error.what());
    for (; index < blocks.size(); ++index) {
      lost_count_.fetch_add(count_entries(blocks[index].started_entries) + count_entries(blocks[index].ended_entries),
                            std::memory_order_relaxed);
    }
  }
}

std::vector<std::string> HistoryRecorder::read_blocks(const std::function<void(const HistoryBlock&, double)>& visit) {
  if (const std::unique_lock lock(writer_mutex_, 500ms); lock) write_pending_blocks(/*is_sync_due=*/true);
  std::vector<std::string> problems = storage::read_history(file_system_, context_.get_cluster().cluster_id, visit);
  if (get_lost_count() > 0) {
    problems.push_back(fmt::format("{} starts and ends were not saved; check the tracker's disk", get_lost_count()));
  }
  return problems;
}

}  // namespace seawall
