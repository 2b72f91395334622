#include "node/replica/replica_host.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include "config/bootstrap_permit.h"
#include "io/clock.h"
#include "io/thread/thread_heap.h"
#include "io/thread/thread_priority.h"
#include "node/logging.h"
#include "node/node_descriptor.h"
#include "node/replica/cold_start_marker.h"
#include "node/replica/key_check.h"
#include "node/replica/replica_options.h"
#include "node/replica/stall_monitor.h"
#include "node/replica/voter_check.h"
#include "node/replica/warm_start.h"
#include "node/replica/worker_core_sharing.h"
#include "replication/model/timing.h"

namespace seawall {
namespace {

using replication::Replica;

/// Workers do not wake this thread for a dirty bit or a released rule set, nor busy ones for a session, so it polls.
constexpr std::chrono::milliseconds kWorkerPollInterval{4};
/// A wake-up costs as much as 300 packets, so a busy filter reads its messages only this often, unless they are so
/// many that it could fall behind. See journal/fixed-cost.md.
constexpr std::chrono::milliseconds kCoalescingInterval{10};
constexpr size_t kCoalescedBytesMax = size_t{128} << 10;
constexpr std::chrono::seconds kImageFlushTimeout{10};
constexpr uint64_t kFlushFailureCountMax = 3;
/// A longer iteration takes a large part of the lease that keeps the node `ready`.
constexpr std::chrono::milliseconds kLoggedStallMin{40};
constexpr std::chrono::milliseconds kDebugStallMin{4};
/// Reading a smaller image takes about as long as finding a donor. See journal/restart-waits.md.
constexpr uintmax_t kDeferredImageSizeMin = uintmax_t{64} << 20;
/// For the ring of the log, the queued submissions and a few rule sets.
constexpr size_t kReservedHeapSize = size_t{160} << 20;

PeerDirectory load_peer_directory(const NodeState& state, const DiskStore& disk) {
  storage::RetiredAddresses retired_addresses;
  const std::optional<replication::Roster> roster = disk.load_roster(&retired_addresses);
  return {state.get_cluster(), state.get_node(), roster, std::move(retired_addresses)};
}

replication::InsertKind get_insert_kind(const ConfirmedSession& session) {
  if (session.is_adopted) return replication::InsertKind::kAdopted;
  return session.is_late ? replication::InsertKind::kLate : replication::InsertKind::kConfirmed;
}

}  // namespace

ReplicaHost::ReplicaHost(NodeState& state)
    : state_(state),
      workers_(state.get_workers()),
      disk_(state.get_directory().get_data_directory(state.get_node().name), state.get_cluster().cluster_id,
            [this](ImageId image) {
              post_task([this, image](Replica& replica, Instant) {
                ++image_failure_count_;
                replica.on_image_failed(image);
              });
            }),
      network_({.cluster_id = state.get_cluster().cluster_id,
                .id = state.get_node().id,
                .address = state.get_node().peer_address,
                .key = state.get_secrets().get_rotating_key(AuthenticationPurpose::kPeerLink),
                .on_events = [&wakeup = state.get_replication_wakeup()] { wakeup.notify(); },
                .on_refusal = [this](NodeId source) { post_removal_notice(source); }}),
      rules_(workers_, state.get_cluster().max_sessions, [this](ReplicaTask task) { post_task(std::move(task)); }),
      peer_directory_(load_peer_directory(state, disk_)) {}

void ReplicaHost::start(Callbacks callbacks) {
  callbacks_ = std::move(callbacks);
  check_voter_flag(state_, disk_);
  replication::ReplicaOptions options = load_replica_options(state_, disk_);
  options.roster = peer_directory_.get_roster();
  options.unlisted_nodes = peer_directory_.find_unlisted_nodes();
  options.stored_last_insert = disk_.load_last_insert();
  options.retained_log = state_.get_retained_log();
  const KeyCheck key_check(state_);
  use_roster(options.roster);
  replica_.emplace(std::move(options), state_.get_table(), static_cast<Environment&>(*this), read_clock());
  const RetainedMemory* memory = state_.get_retained_memory();
  const bool defers_image = state_.get_node().is_voter && key_check.has_fingerprint() && has_large_image();
  const bool may_have_table =
      (state_.get_node().is_voter && !defers_image) || (memory != nullptr && memory->load_checkpoint());
  const bool is_warm = may_have_table && prepare_table();
  if (state_.get_node().is_voter && !is_warm) {
    write_cold_start_time(get_data_directory(), read_clock());
    defers_image ? defer_image() : read_image();
  }
  is_table_writable_ = may_have_table;
  replica_->set_table_writable(may_have_table);
  key_check.record_fingerprint(replica_->get_status(read_clock()).counters.digest_mismatches > 0);
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_loop(stop_token); });
  if (may_have_table) return;
  // This can take seconds, and after a crash the cluster's ticks wait for the first poll of the new process.
  commit_table_memory();
  post_task([this](Replica& replica, Instant) {
    start_reserver_thread();
    is_table_writable_ = true;
    replica.set_table_writable(true);
  });
}

void ReplicaHost::commit_table_memory() {
  configure_thread("seawall", ThreadPriority::kLoading);
  state_.commit_memory();
}

std::filesystem::path ReplicaHost::get_data_directory() const {
  return state_.get_directory().get_data_directory(state_.get_node().name);
}

bool ReplicaHost::prepare_table() {
  commit_table_memory();
  RetainedMemory* memory = state_.get_retained_memory();
  const bool is_warm = memory != nullptr && try_warm_start(*memory, state_.get_table(), *replica_,
                                                           read_cold_start_time(get_data_directory()));
  if (!is_warm) start_reserver_thread();
  return is_warm;
}

bool ReplicaHost::has_large_image() const {
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(get_data_directory() / "image", error);
  // Reading the header refuses an image of another cluster or format version.
  return !error && size >= kDeferredImageSizeMin && disk_.read_image([](ByteView) { return false; });
}

void ReplicaHost::defer_image() {
  const auto pass_first_record = [this](ByteView record) {
    replica_->defer_image(record);
    return false;
  };
  if (!disk_.read_image(pass_first_record)) replica_->mark_image_unread();
}

void ReplicaHost::read_image() {
  if (!disk_.read_image([this](ByteView record) { return replica_->restore_record(record); })) {
    replica_->mark_image_unread();
  }
}

/// A snapshot uses up IPv6 records far faster than the node's periodic maintenance reserves them.
void ReplicaHost::start_reserver_thread() {
  reserver_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    configure_thread("table-start", ThreadPriority::kNormal);
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kWorkerPollInterval)) {
      state_.get_table().reserve_ipv6_records();
    }
  });
}

void ReplicaHost::store_checkpoint() {
  RetainedMemory* memory = state_.get_retained_memory();
  if (memory == nullptr) return;
  if (const std::optional<Bytes> checkpoint = replica_->take_checkpoint()) memory->store_checkpoint(*checkpoint);
}

void ReplicaHost::stop() {
  thread_ = {};
  requests_.clear();
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
  tasks_.clear();
}

std::future<void> ReplicaHost::submit_task(ReplicaTask task) {
  auto packaged = std::make_shared<std::packaged_task<void(Replica&, Instant)>>(std::move(task));
  auto future = packaged->get_future();
  post_task([packaged = std::move(packaged)](Replica& replica, Instant now) { (*packaged)(replica, now); });
  return future;
}

std::future<replication::RequestResult> ReplicaHost::submit_request(RequestStarter start) {
  auto promise = std::make_shared<std::promise<replication::RequestResult>>();
  auto future = promise->get_future();
  post_task([this, promise = std::move(promise), start = std::move(start)](Replica& replica, Instant now) {
    requests_.emplace(++last_request_, std::move(*promise));
    start(replica, last_request_, now);
  });
  return future;
}

void ReplicaHost::set_class_move_progress(const replication::ClassMoveProgress& progress) {
  const std::scoped_lock lock(mutex_);
  class_move_progress_ = progress;
}

replication::ClassMoveProgress ReplicaHost::get_class_move_progress() const {
  const std::scoped_lock lock(mutex_);
  return class_move_progress_;
}

void ReplicaHost::post_task(ReplicaTask task) {
  {
    const std::scoped_lock lock(mutex_);
    if (is_stopped_) return;
    tasks_.push_back(std::move(task));
  }
  state_.get_replication_wakeup().notify();
}

void ReplicaHost::run_loop(const std::stop_token& stop_token) {
  configure_thread("replication", ThreadPriority::kLoading);
  const HeapReservation heap(kReservedHeapSize);
  StallMonitor monitor(spdlog::should_log(spdlog::level::debug) ? kDebugStallMin : kLoggedStallMin, read_clock());
  WorkerCoreSharing core_sharing(state_.get_node().cores);
  while (!stop_token.stop_requested()) {
    run_tasks();
    monitor.end_step("tasks", read_clock());
    const size_t live_bytes = deliver_messages(Channel::kLive);
    network_.flush_messages();
    monitor.end_step("live messages", read_clock());
    deliver_messages(Channel::kBulk);
    monitor.end_step("bulk messages", read_clock());
    store_checkpoint();
    poll_workers();
    const Instant now = read_clock();
    monitor.end_step("polling the workers", now);
    replica_->on_routing_changed(callbacks_.read_routing(), now);
    const Instant timer_deadline = replica_->on_timer(now);
    if (is_table_writable_ && replica_->take_image_request()) {
      spdlog::info("reading the disk image, because no running node can replace it");
      read_image();
      monitor.end_step("reading the disk image", read_clock());
      continue;
    }
    disk_.run_maintenance(now);
    confirm_roster(now);
    const bool is_coalescing = live_bytes < kCoalescedBytesMax && is_busy_filter(now);
    Instant deadline =
        std::clamp(timer_deadline, now, now + (is_coalescing ? kCoalescingInterval : kWorkerPollInterval));
    network_.flush_messages();
    store_checkpoint();
    const Instant sleep_start = read_clock();
    monitor.end_step("timers", sleep_start);
    if (deadline > now && live_bytes < kCoalescedBytesMax && is_overloaded_tracker(now)) {
      deadline = now + kWorkerPollInterval;
      std::this_thread::sleep_for(deadline - sleep_start);
    } else {
      state_.get_replication_wakeup().wait(deadline - sleep_start, is_coalescing ? -1 : network_.get_live_descriptor());
    }
    monitor.end_sleep(deadline, read_clock());
    if (const auto stall = monitor.end_iteration()) {
      spdlog::log(stall->duration < kLoggedStallMin ? spdlog::level::debug : spdlog::level::info,
                  "an iteration of the replication thread took {}", stall->description);
    }
    if (!has_served_) continue;
    iteration_delays_.record_delay(monitor.get_last_duration());
    if (state_.get_node().role == Role::kFilter) core_sharing.update_affinity(monitor.get_wait_time(), now);
  }
  has_flush_failed_ = !flush_disk_image();
  if (has_flush_failed_) disk_.report_problem("the table could not be saved, so the image lacks the newest sessions");
  if (const RetainedMemory* memory = state_.get_retained_memory(); memory != nullptr && has_served_) {
    prepare_warm_start(*memory, state_.get_table(), replica_->get_status(read_clock()));
  }
}

bool ReplicaHost::flush_disk_image() {
  const Instant deadline = read_clock() + kImageFlushTimeout;
  const uint64_t failure_count_max = image_failure_count_ + kFlushFailureCountMax;
  while (read_clock() < deadline && image_failure_count_ <= failure_count_max) {
    const uint64_t previous_failure_count = image_failure_count_;
    const bool is_queued = replica_->flush_disk_image();
    if (!is_queued) {
      std::this_thread::sleep_for(kWorkerPollInterval);
    } else if (disk_.sync_images().wait_for(deadline - read_clock()) != std::future_status::ready) {
      return false;
    }
    run_tasks();
    if (is_queued && image_failure_count_ == previous_failure_count) return true;
  }
  return false;
}

void ReplicaHost::run_tasks() {
  std::unique_lock lock(mutex_);
  const std::vector<ReplicaTask> tasks = std::exchange(tasks_, {});
  lock.unlock();
  for (const ReplicaTask& task : tasks) task(*replica_, read_clock());
}

size_t ReplicaHost::deliver_messages(Channel channel) {
  size_t byte_count = 0;
  for (const PeerEvent& event : network_.take_events(channel)) {
    byte_count += event.message.size();
    if (!event.is_disconnection) {
      replica_->on_message(event.source, channel, event.message, read_clock());
    } else if (channel == Channel::kLive) {
      replica_->on_disconnected(event.source, read_clock());
    }
  }
  return byte_count;
}

bool ReplicaHost::is_busy_filter(Instant now) const {
  return state_.get_node().role == Role::kFilter && workers_.get_highest_load() != WorkerLoad::kLow &&
         workers_.get_health_deadline(Health::kReady) > now + replication::kCurrentLease / 2;
}

/// Fewer and larger batches of the log then leave more time to the workers, which may share this thread's cores.
bool ReplicaHost::is_overloaded_tracker(Instant now) const {
  return state_.get_node().role == Role::kTracker && workers_.has_backlog(now);
}

void ReplicaHost::poll_workers() {
  replica_->set_worker_stalled(workers_.has_stalled_worker(read_clock()));
  replica_->on_workers_passed(workers_.get_passed_instant(read_clock()));
  replica_->set_last_packet_time(workers_.get_last_packet_instant());
  replica_->set_last_unspread_copy_time(workers_.get_last_unspread_copy_instant());
  replica_->set_worker_backlog(workers_.has_backlog(read_clock()));
  replica_->set_worker_busy(workers_.get_highest_load() != WorkerLoad::kLow);
  replica_->set_backlog_age(workers_.take_backlog_age(), read_clock());
  workers_.record_replication_heartbeat(read_clock());
  rules_.complete_activation(*replica_, workers_.release_states());
  if (SharedBytes edit = state_.get_node().is_voter ? rules_.take_expiry_edit() : nullptr) {
    replica_->edit_rules(++last_request_, std::move(edit), read_clock());
  }
  confirmed_sessions_.clear();
  workers_.take_sessions(confirmed_sessions_);
  submit_confirmed_sessions(replication::InsertKind::kConfirmed);
  submit_confirmed_sessions(replication::InsertKind::kLate);
  submit_confirmed_sessions(replication::InsertKind::kAdopted);
}

/// The replica counts what its full queue drops; the tracker confirms those flows again from their later packets.
void ReplicaHost::submit_confirmed_sessions(replication::InsertKind kind) {
  insert_entries_.clear();
  for (const ConfirmedSession& session : confirmed_sessions_) {
    if (get_insert_kind(session) != kind) continue;
    insert_entries_.push_back({session.key, {.proof = session.proof, .timeout_class = session.timeout_class}});
  }
  if (!insert_entries_.empty()) replica_->submit_inserts(insert_entries_, kind, read_clock());
}

void ReplicaHost::apply_roster(const replication::Roster& roster) {
  peer_directory_.set_roster(roster);
  use_roster(roster);
  disk_.store_roster(roster, peer_directory_.get_retired_addresses());
}

void ReplicaHost::post_removal_notice(NodeId source) {
  post_task([this, source](Replica& replica, Instant) {
    if (SharedBytes notice = replica.encode_removal_notice()) network_.send_to_refused(source, std::move(notice));
  });
}

void ReplicaHost::force_peer_address(const NodeConfig& node) {
  peer_directory_.force_address(node);
  network_.set_peers(peer_directory_.list_addresses());
  spdlog::warn("the operator has moved {} to {} without a quorum", node.name, to_string(node.peer_address));
}

void ReplicaHost::confirm_roster(Instant now) {
  if (now < next_roster_check_ || !replica_->is_current()) return;
  next_roster_check_ = now + replication::kResponseTimeout;
  if (peer_directory_.confirm_roster(now)) apply_roster(replica_->get_roster());
  if (peer_directory_.get_forced_nodes().empty() || now < next_address_publication_) return;
  next_address_publication_ = now + replication::kProgressTimeout;
  for (const auto& [id, node] : peer_directory_.get_forced_nodes()) {
    replica_->put_node(++last_request_, make_roster_entry(node), now);
  }
}

void ReplicaHost::use_roster(const replication::Roster& roster) {
  const auto cluster = std::make_shared<ClusterConfig>(state_.get_cluster());
  cluster->nodes = decode_roster(roster);
  network_.set_peers(peer_directory_.list_addresses());
  workers_.publish_state([&](WorkerState& state) {
    state.cluster = cluster;
    ++state.cluster_generation;
  });
}

uint64_t ReplicaHost::draw_random() {
  uint64_t value = 0;
  randombytes_buf(&value, sizeof(value));
  return value;
}

void ReplicaHost::store_rules(const RuleSet& rule_set) {
  disk_.store_rules(rule_set, [this, id = rule_set.id](bool is_durable) {
    post_task([id, is_durable](Replica& replica, Instant) { replica.on_rules_stored(id, is_durable); });
  });
}

void ReplicaHost::activate_rules(const RuleSet& rule_set) {
  const std::optional<RuleSet>& previous = rules_.get_active_rules();
  if (!previous) {
    disk_.post_write([this] { remove_bootstrap_permits(state_.get_directory(), state_.get_cluster().cluster_id); });
  }
  if (!previous || previous->id.view != rule_set.id.view) {
    disk_.post_write([this, rule_set] { remove_reused_versions(disk_.get_rule_store(), rule_set); });
  }
  for (const auto& [entry, kind] : rules_.activate_rules(rule_set)) disk_.add_to_history(entry, kind);
  if (activation_listener_) activation_listener_();
}

void ReplicaHost::publish_lease(const replication::Lease& lease) {
  if (lease.is_serving && !std::exchange(has_served_, true)) {
    configure_thread("replication", ThreadPriority::kControl);
    state_.get_index_builder().finish();
    reserver_thread_.request_stop();
  }
  const Instant now = read_clock();
  const Health previous_health = workers_.get_health(now);
  Instant previous_deadline;
  workers_.publish_state(
      [&](WorkerState& state) { previous_deadline = std::exchange(state.lease, lease).ready_until; });
  if (lease.ready_until < previous_deadline || workers_.get_health(now) != previous_health)
    callbacks_.on_health_change();
}

void ReplicaHost::report_event(const replication::Event& event) {
  log_event(event);
  callbacks_.on_event(event);
}

void ReplicaHost::complete_request(replication::RequestId request, const replication::RequestResult& result) {
  if (auto entry = requests_.extract(request)) entry.mapped().set_value(result);
}

}  // namespace seawall
