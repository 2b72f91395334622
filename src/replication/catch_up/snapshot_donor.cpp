#include "replication/catch_up/snapshot_donor.h"

#include "replication/catch_up/pace.h"

namespace seawall::replication {
namespace {

constexpr size_t kRecentInsertBytesMax = size_t{1} << 20;
/// A busy thread runs rarely, so it serves more partitions in each run.
constexpr int64_t kPartitionsPerRunMax = 4;

}  // namespace

SnapshotDonor::SnapshotDonor(Core& core)
    : table_(core.table),
      environment_(core.environment),
      counters_(core.counters),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local),
      outbox_(core.outbox),
      has_spare_cores_(core.options.has_spare_cores),
      encoder_(core),
      run_time_(core.clock.get_now()) {}

void SnapshotDonor::handle_request(NodeId source, const SnapshotRequest& request) {
  if (!view_.can_serve(source)) return;
  if (!request.partition_index) {
    ++counters_.snapshots_served;
    requests_.erase(source);
    send_recent_inserts(source);
    outbox_.send_encoded(source, Channel::kBulk, encoder_.encode_start(request.nonce));
  } else if (*request.partition_index < table_.get_partition_count()) {
    PendingRequests& pending = requests_[source];
    if (pending.nonce != request.nonce) pending = {.nonce = request.nonce};
    pending.partition_indexes.insert(*request.partition_index);
  }
}

/// The primary inserts until it hears of a filter's divergence. That filter cannot wait for those sessions' partitions.
void SnapshotDonor::send_recent_inserts(NodeId target) {
  const Summary& summary = peers_.get_peer(target).summary;
  if (!peers_.is_filter(target) || !summary.was_verified || summary.applied.is_set() || !summary.last_insert) return;
  const Tick tick_min = store_.get_state().clock.tick - kFilterMarginTicks;
  for (const LogEntry* entry : store_.list_last_inserts(*summary.last_insert, kRecentInsertBytesMax)) {
    if (entry->tick >= tick_min) outbox_.send_encoded(target, Channel::kLive, entry->message);
  }
}

void SnapshotDonor::send_snapshots() {
  if ((local_.is_lagging || (local_.has_worker_backlog && !has_spare_cores_)) && !requests_.empty()) {
    // A workers' backlog slows it less, because the snapshot may be for the tracker whose return ends the backlog.
    const Duration step_interval = get_step_interval(local_.is_lagging ? Pace::kSlow : Pace::kReduced);
    const bool is_overdue = clock_.get_now() - run_time_ > step_interval * 3 / 2;
    if (!clock_.poll_timer(run_time_, step_interval)) return;
    run_time_ = clock_.get_now();
    serve_next_request();
    // An overloaded tracker runs this thread less often than once per step.
    if (is_overdue && !local_.is_lagging && !requests_.empty()) serve_next_request();
    return;
  }
  const Duration interval = clock_.get_now() - std::exchange(run_time_, clock_.get_now());
  const int64_t count_max = std::clamp<int64_t>(interval / get_step_interval(Pace::kFull), 1, kPartitionsPerRunMax);
  for (int64_t count = 0; count < count_max && !requests_.empty(); ++count) serve_next_request();
  if (!requests_.empty()) clock_.wake_at(clock_.get_now());
}

void SnapshotDonor::serve_next_request() {
  auto next = requests_.upper_bound(last_served_);
  if (next == requests_.end()) next = requests_.begin();
  const NodeId target = last_served_ = next->first;
  const uint64_t nonce = next->second.nonce;
  std::set<uint64_t>& indexes = next->second.partition_indexes;
  const uint64_t partition_index = indexes.extract(indexes.begin()).value();
  if (indexes.empty()) requests_.erase(next);
  // The receiver's window keeps the queue short. A long one holds parts that it asked for twice.
  if (!view_.can_serve(target) || environment_.get_queued_bytes(target, Channel::kBulk) > kMessageSizeMax) return;
  if (!store_.encode_partition(partition_index, entries_)) return clock_.wake_at(clock_.get_now());
  outbox_.send_encoded(target, Channel::kBulk, encoder_.encode_part(nonce, partition_index, entries_));
}

}  // namespace seawall::replication
