#include "tests/simulation/node.h"

#include <utility>

#include "session/slot.h"
#include "storage/last_insert_store.h"
#include "storage/roster_store.h"
#include "tests/simulation/rule_content.h"
#include "tests/simulation/world.h"

namespace seawall::simulation {
namespace {

using replication::Health;
using replication::Replica;

constexpr int kTimerCallsPerStep = 4;
constexpr Duration kDiskStepInterval = 8ms;
/// A dirty entry can come or go without a change of the digest, so tables are also sampled at this interval.
constexpr Duration kSampleInterval = 200ms;

}  // namespace

Node::Node(World& world, NodeId id, Random random)
    : disk(world.scenario.restore_count), world_(world), id_(id), plan_(world.scenario.nodes.at(id)), random_(random) {}

void Node::start_process() {
  world_.write_trace(id_, "starts");
  ++incarnation_;
  paused_until_ = workers_stalled_until = 0ms;
  replication_stalled_until = world_.get_time();
  clock_stopped_until_ = -kForever;
  clock_offset_ = random_.draw_one<Duration>({1ms, 10s, 5000h}) - world_.get_time();
  are_workers_stopped = false;
  process_ = std::make_unique<Process>(TableOptions{.max_sessions = world_.scenario.get_max_sessions(),
                                                    .count_servers = is_voter(),
                                                    .slots_per_partition = world_.scenario.slots_per_partition,
                                                    .allocator = memory.make_allocator()});
  const NodeDisk::Stores& stores = disk.open_stores([this](replication::ImageId image, const std::string&) {
    post_call([image](Replica& replica, Instant) { replica.on_image_failed(image); });
  });
  replication::ReplicaOptions options = make_replica_options(stores);
  options.retained_log = memory.get_log();
  process_->start_time = world_.get_time();
  process_->known_nodes = options.roster.get_nodes();
  process_->replica.emplace(std::move(options), process_->table, static_cast<Environment&>(*this), read_local_clock());
  if (memory.restore_replica(*process_->replica)) return world_.write_trace(id_, "adopts its retained table");
  process_->directory = &stores.directory;
  if (!world_.scenario.defers_images) return read_image();
  storage::read_image(*process_->directory, [this](ByteView record) {
    process_->replica->defer_image(record);
    return false;
  });
}

void Node::read_image() {
  storage::read_image(*process_->directory,
                      [this](ByteView record) { return process_->replica->restore_record(record); });
  if (plan_.image_read_duration > 0ms && disk.get_files().files.contains("image")) {
    world_.write_trace(id_, "reads its image for {} ms", to_milliseconds(plan_.image_read_duration));
    world_.fault_history.record_fault(world_.get_time(), plan_.image_read_duration);
    pause_process(world_.get_time() + plan_.image_read_duration, /*stops_clock=*/false);
  }
}

replication::ReplicaOptions Node::make_replica_options(const NodeDisk::Stores& stores) const {
  const Scenario& scenario = world_.scenario;
  const std::optional<replication::Roster> stored_roster = storage::load_roster(stores.directory);
  const replication::Roster roster =
      stored_roster && stored_roster->find_node(id_) != nullptr ? *stored_roster : world_.make_roster();
  return {
      .id = id_,
      .roster = roster,
      .max_sessions = world_.scenario.get_max_sessions(),
      .ring_bytes_max = scenario.ring_bytes,
      .chunk_bytes = scenario.chunk_bytes,
      .image_log_bytes_min = scenario.image_log_bytes,
      .first_tick = scenario.first_tick,
      .stored_rules = stores.rules.load_rules(),
      .stored_last_insert = storage::load_last_insert(stores.directory),
      .unlisted_nodes = world_.make_roster().get_nodes() & ~roster.get_nodes(),
      .initial_rules =
          replication::RuleSet{
              .id = {.version = 1},
              .content = RuleContent{.serial = scenario.get_first_serial(), .timeouts = scenario.timeouts}.encode()},
      .bootstrap_deadline = has_bootstrap_permit ? Instant::max() : Instant::min()};
}

void Node::stop_process(bool loses_power) {
  if (process_) {
    world_.write_trace(id_, "stops");
    for (const auto& [id, on_result] : process_->requests) {
      world_.schedule_call(0ms, [handler = on_result] { handler({replication::RequestOutcome::kUnavailable}); });
    }
    process_.reset();
    sample_ = {};
    disk.close_stores();
    world_.network.clear_inbox(id_);
    world_.notify_observers(&Observer::on_process_stopped, *this);
    for (Node& peer : world_.nodes) {
      if (loses_power || world_.network.get_fault_end(id_, peer.id_) > world_.get_time()) continue;
      peer.post_call([id = id_](Replica& replica, Instant now) { replica.on_disconnected(id, now); },
                     world_.scenario.link_delay_max + 1ms);
    }
  }
  if (!loses_power) return;
  disk.lose_power(random_);
  memory.discard_checkpoint();
}

void Node::run_step() {
  const Duration now = world_.get_time();
  if (!process_ || now < paused_until_) return;
  if (process_->held_packet && now >= workers_stalled_until) {
    look_up_packet(process_->held_packet->index, process_->held_packet->mode);
    process_->held_packet.reset();
  }
  if (now % kDiskStepInterval == id_ * 1ms % kDiskStepInterval) disk.run_step(now);
  if (now >= replication_stalled_until) run_replication_thread();
}

void Node::run_replication_thread() {
  const Duration now = world_.get_time();
  const Instant local_time = read_local_clock();
  Process& process = *process_;
  Replica& replica = *process.replica;
  bool has_input = false;
  for (; world_.network.has_message(id_, now); has_input = true) {
    const Message message = world_.network.take_message(id_);
    replica.on_message(message.source, message.channel, *message.bytes, local_time);
  }
  for (; !process.calls.empty() && process.calls.begin()->first <= now; has_input = true) {
    process.calls.extract(process.calls.begin()).mapped()(replica, local_time);
  }
  if (!has_input && local_time < process.timer_deadline) return;

  replica.set_last_packet_time(process.last_packet_time);
  if (now >= workers_stalled_until) replica.on_workers_passed(local_time);
  for (int count = 0; count < kTimerCallsPerStep; ++count) {
    process.timer_deadline = replica.on_timer(local_time);
    if (process.timer_deadline > local_time) break;
  }
  if (replica.take_image_request()) {
    process.timer_deadline = local_time;
    return read_image();
  }
  if (process.timer_deadline > local_time) replica.check_invariants();
  if (world_.scenario.retains_memory) memory.store_checkpoint(replica);
  update_sample();
}

void Node::update_sample() {
  const bool starts_service = process_->lease.is_serving && !std::exchange(process_->has_served, true);
  if (!is_filter() && !process_->was_current && process_->verification_time != kForever)
    process_->was_current = get_status().is_current;
  const uint64_t digest = process_->table.get_digest();
  if (!starts_service && digest == process_->sampled_digest &&
      world_.get_time() < process_->sample_time + kSampleInterval) {
    return;
  }
  process_->sampled_digest = digest;
  process_->sample_time = world_.get_time();
  const TableSample previous = std::exchange(sample_, take_table_sample(process_->table));
  if (starts_service) world_.notify_observers(&Observer::on_service_started, *this);
  world_.notify_observers(&Observer::on_table_sampled, *this, starts_service ? TableSample{} : previous);
}

bool Node::receive_packet(size_t index) {
  const Duration now = world_.get_time();
  if (!has_served() || now < paused_until_ || are_workers_stopped || process_->held_packet) return false;
  if (process_->damaged_sessions[index]) return false;
  world_.notify_observers(&Observer::on_packet_seen, *this, index);
  process_->last_packet_time = read_local_clock();
  const ObserverMode mode = process_->lease.get_observer_mode(read_local_clock());
  if (now >= workers_stalled_until) return !look_up_packet(index, mode);
  process_->held_packet = {index, mode};
  return false;
}

bool Node::look_up_packet(size_t index, ObserverMode mode) {
  const SessionKey key = make_session_entry(index).key;
  SessionHit hit;
  process_->table.observe({&key, 1}, mode, {&hit, 1});
  return static_cast<bool>(hit);
}

void Node::post_call(std::function<void(Replica&, Instant)> call, Duration delay) {
  if (process_) process_->calls.emplace(world_.get_time() + delay, std::move(call));
}

void Node::send_request(Request request, ResultHandler on_result) {
  if (!process_) {
    world_.schedule_call(0ms,
                         [handler = std::move(on_result)] { handler({replication::RequestOutcome::kUnavailable}); });
    return;
  }
  const replication::RequestId id = process_->next_request_id++;
  process_->requests.emplace(id, std::move(on_result));
  post_call([id, request = std::move(request)](Replica& replica, Instant now) { request(replica, id, now); });
}

void Node::set_routing(const replication::Routing& routing) {
  if (!process_ || std::exchange(process_->routing, routing) == routing) return;
  post_call([routing](Replica& replica, Instant now) { replica.on_routing_changed(routing, now); });
}

void Node::record_session_failure(Health health) {
  if (!process_) return;
  process_->usable_failure_time = read_local_clock();
  if (health == Health::kReady) process_->ready_failure_time = read_local_clock();
  is_clock_stop_noticed_ |= health == Health::kReady && world_.get_time() <= clock_stopped_until_;
}

void Node::record_session_state(size_t router, Health health) {
  if (process_) process_->session_healths.at(router) = health;
  if (health != Health::kReady) unaware_routers_[router] = false;
}

void Node::pause_process(Duration end, bool stops_clock) {
  paused_until_ = std::max(paused_until_, end);
  if (!stops_clock || end <= clock_stopped_until_) return;
  if (world_.get_time() >= clock_stopped_until_) {
    is_clock_stop_noticed_ = false;
    for (size_t router = 0; router < kRouterCapacity; ++router)
      unaware_routers_[router] = process_ && process_->session_healths.at(router) == Health::kReady;
    clock_stop_start_ = world_.get_time();
  }
  clock_offset_ -= end - std::max(world_.get_time(), clock_stopped_until_);
  clock_stopped_until_ = end;
}

void Node::corrupt_entry(size_t index) {
  SessionEntry entry{make_session_entry(index).key, sample_.values.at(index)};
  entry.value.active_until = entry.value.active_until + 1;
  process_->table.merge({&entry, 1}, false);
  world_.notify_observers(&Observer::on_entry_corrupted, *this, index);
}

bool Node::flip_address_bit(size_t index, size_t bit_index) {
  const std::optional<StoredSession> stored = process_->table.find(make_session_entry(index).key);
  if (!stored || !stored->entry.key.is_ipv4()) return false;
  PackedEntry damaged = PackedEntry::pack(stored->entry);
  const uint64_t addresses = std::exchange(damaged.addresses[0], damaged.addresses[0] ^ uint64_t{1} << bit_index);
  if (!memory.replace_word(addresses, damaged.addresses[0])) return false;
  process_->damaged_sessions[index] = true;
  return true;
}

bool Node::are_workers_running() const {
  return process_ && world_.get_time() >= std::max(paused_until_, workers_stalled_until);
}

Health Node::get_health(size_t router) const {
  if (!are_workers_running()) return Health::kDown;
  const Health session_health = process_->session_healths.at(router);
  const Health health = process_->lease.get_health(read_local_clock());
  const Instant failure_time = health == Health::kReady ? process_->ready_failure_time : process_->usable_failure_time;
  const bool is_held = health > session_health && !process_->lease.is_accurate_after(failure_time, read_local_clock());
  return is_held ? session_health : health;
}

Health Node::get_health() const {
  return world_.scenario.router_count == 1 ? get_health(0) : std::max(get_health(0), get_health(1));
}

bool Node::is_loading() const {
  constexpr Duration kRoundTripMax = 50ms;
  if (get_verification_time() == kForever || world_.get_time() < process_->repeated_request_time + kRoundTripMax)
    return true;
  const Duration request_time = process_->snapshot_request_time;
  return world_.get_time() < request_time + 250ms &&
         world_.get_reachable_time(*this, world_.nodes.at(process_->donor)) > request_time;
}

bool Node::has_unnoticed_clock_stop(size_t router) const {
  return (!is_clock_stop_noticed_ || unaware_routers_[router]) && has_recent_clock_stop();
}

bool Node::has_recent_clock_stop() const {
  // The ready lease on the slowest clock, and the router's reaction to its end.
  return world_.get_time() < clock_stopped_until_ + 250ms;
}

bool Node::has_session(size_t index) const { return process_ && process_->table.find(make_session_entry(index).key); }

Instant Node::read_local_clock() const {
  return Instant((std::max(world_.get_time(), clock_stopped_until_) + clock_offset_) / 100 * plan_.clock_rate_percent);
}

}  // namespace seawall::simulation
