#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "replication/replica.h"
#include "tests/simulation/node_disk.h"
#include "tests/simulation/retained_memory.h"
#include "tests/simulation/table_sample.h"

namespace seawall::simulation {

class World;

/// One machine: the production Replica, table and storage, with a simulated clock, workers and disk.
class Node final : private replication::Environment {
 public:
  using Request = std::function<void(replication::Replica&, replication::RequestId, Instant)>;
  using ResultHandler = std::function<void(const replication::RequestResult&)>;

  Node(World& world, NodeId id, Random random);

  void start_process();
  void stop_process(bool loses_power);
  /// Runs the threads that have work in the current millisecond.
  void run_step();

  /// Gives a packet of session `index` to the workers. Returns true if they took it and found no session.
  bool receive_packet(size_t index);
  /// Calls the replica in the replication thread's next turn, unless the process ends first.
  void post_call(std::function<void(replication::Replica&, Instant)> call, Duration delay = 0ms);
  /// `on_result` is called once, with kUnavailable if the process is absent or ends.
  void send_request(Request request, ResultHandler on_result);

  /// Reports the state of the ready address's BFD session to the replica if it has changed.
  void set_routing(const replication::Routing& routing);
  /// The BFD sessions for `health` and below are down although the node has not withdrawn.
  void record_session_failure(replication::Health health);
  /// The BFD sessions for `health` and below are up. The others come up only while the lease permits it.
  void record_session_state(size_t router, replication::Health health);
  void pause_process(Duration end, bool stops_clock);
  /// Raises the active_until of live session `index` without the replica's knowledge.
  void corrupt_entry(size_t index);
  /// Flips one bit in the stored addresses of session `index`. Returns false if it is not a stored IPv4 session.
  bool flip_address_bit(size_t index, size_t bit_index);

  [[nodiscard]] NodeId get_id() const { return id_; }
  /// Counts the starts of the process.
  [[nodiscard]] size_t get_incarnation() const { return incarnation_; }
  [[nodiscard]] bool is_filter() const { return plan_.kind == replication::NodeKind::kFilter; }
  [[nodiscard]] bool is_voter() const { return plan_.kind == replication::NodeKind::kVoter; }
  [[nodiscard]] bool is_alive() const { return process_ != nullptr; }
  [[nodiscard]] Duration get_pause_end() const { return paused_until_; }
  /// False while the process is absent or paused, or its workers are stalled: BFD then reports nothing healthy.
  [[nodiscard]] bool are_workers_running() const;
  /// Whether this process has ever offered to take traffic.
  [[nodiscard]] bool has_served() const { return process_ && process_->has_served; }
  [[nodiscard]] Duration get_start_time() const { return process_ ? process_->start_time : kForever; }
  [[nodiscard]] bool was_current() const { return process_ && process_->was_current; }
  /// The time since which the table has been complete and verified, or kForever.
  [[nodiscard]] Duration get_verification_time() const { return process_ ? process_->verification_time : kForever; }
  /// Whether a snapshot has begun, or was just requested from a donor that a fault obstructs.
  [[nodiscard]] bool is_loading() const;
  /// The sessions whose addresses were damaged since the table was last loaded.
  [[nodiscard]] SessionMask get_damaged_sessions() const { return process_ ? process_->damaged_sessions : 0; }
  [[nodiscard]] bool knows_peer(NodeId peer) const { return process_ && process_->known_nodes[peer]; }
  /// The health that BFD signals to `router`.
  [[nodiscard]] replication::Health get_health(size_t router) const;
  /// The best of those.
  [[nodiscard]] replication::Health get_health() const;
  /// Requires is_alive.
  [[nodiscard]] replication::Status get_status() const { return process_->replica->get_status(read_local_clock()); }
  [[nodiscard]] uint64_t get_running_rule_version() const { return process_ ? process_->running_rule_version : 0; }
  /// The table as of its last change in digest or clock. Empty if the process is absent.
  [[nodiscard]] const TableSample& get_sample() const { return sample_; }
  [[nodiscard]] bool has_session(size_t index) const;
  [[nodiscard]] bool is_displaced() const { return process_ && process_->lease.is_displaced; }
  /// Whether a lease from before a pause with a stopped clock may still seem valid.
  [[nodiscard]] bool has_recent_clock_stop() const;
  /// The same, if the pause failed no ready session.
  [[nodiscard]] bool has_unnoticed_clock_stop(size_t router) const;
  [[nodiscard]] Duration get_clock_stop_end() const { return clock_stopped_until_; }
  [[nodiscard]] Duration get_clock_stop_start() const { return clock_stop_start_; }
  [[nodiscard]] Duration get_router_cut_end() const { return std::ranges::max(router_cut_until); }
  /// The time at which the last fault that silences BFD ends.
  [[nodiscard]] Duration get_silence_end() const {
    return std::max({paused_until_, workers_stalled_until, get_router_cut_end()});
  }
  /// The time at which the last pause or stall of the replication thread ends.
  [[nodiscard]] Duration get_stall_end() const { return std::max(paused_until_, replication_stalled_until); }

  NodeDisk disk;
  RetainedMemory memory;
  Duration replication_stalled_until{};
  Duration workers_stalled_until{};
  std::array<Duration, kRouterCapacity> router_cut_until{};
  /// It lies among the secrets, so no disk fault affects it.
  bool has_bootstrap_permit = true;
  /// A drain has stopped the workers.
  bool are_workers_stopped = false;

 private:
  /// A packet that a stalled worker has taken and not yet looked up.
  struct HeldPacket {
    size_t index;
    ObserverMode mode;
  };

  /// The two BFD sessions with one router.
  struct Process {
    explicit Process(const TableOptions& options) : table(options) {}

    SessionTable table;
    std::optional<replication::Replica> replica;
    const storage::DataDirectory* directory = nullptr;
    replication::Lease lease;
    replication::NodeSet known_nodes;
    bool has_served = false;
    replication::Routing routing;
    bool was_current = false;
    Duration start_time{};
    Duration verification_time = kForever;
    Duration snapshot_request_time = -kForever;
    /// The last request that continued a load.
    Duration repeated_request_time = -kForever;
    NodeId donor = 0;
    SessionMask damaged_sessions;
    std::array<replication::Health, kRouterCapacity> session_healths{};
    Instant usable_failure_time = Instant::min();
    Instant ready_failure_time = Instant::min();
    uint64_t running_rule_version = 0;
    Instant last_packet_time = Instant::min();
    Instant timer_deadline = Instant::min();
    std::multimap<Duration, std::function<void(replication::Replica&, Instant)>> calls;
    std::map<replication::RequestId, ResultHandler> requests;
    replication::RequestId next_request_id = 1;
    std::optional<HeldPacket> held_packet;
    uint64_t sampled_digest = 0;
    Duration sample_time{};
  };

  // replication::Environment, in node_environment.cpp.
  void send(NodeId target, replication::Channel channel, replication::SharedBytes message) override;
  [[nodiscard]] size_t get_queued_bytes(NodeId target, replication::Channel channel) const override;
  void apply_roster(const replication::Roster& roster) override;
  uint64_t draw_random() override { return random_.draw_bits(); }
  void load_rules(const replication::RuleSet& rule_set) override;
  /// The simulated operators send no edits, so a batch only renumbers its base.
  void edit_rules(const replication::RuleEditBatch& batch) override;
  void store_rules(const replication::RuleSet& rule_set) override;
  void activate_rules(const replication::RuleSet& rule_set) override;
  void release_rules(const replication::RuleSetId& /*id*/) override {}
  void append_to_image(replication::ImageId image, replication::SharedBytes record) override;
  void store_last_insert(const replication::Version& version) override { disk.unsynced_last_insert = version; }
  void commit_image(replication::ImageId image) override;
  void sync_images() override;
  void close_image(replication::ImageId image) override;
  [[nodiscard]] size_t get_disk_queued_bytes() const override { return disk.get_queued_bytes(); }
  void publish_lease(const replication::Lease& lease) override { process_->lease = lease; }
  void report_event(const replication::Event& event) override;
  void complete_request(replication::RequestId request, const replication::RequestResult& result) override;

  void acknowledge_rules(const replication::RuleSetId& id);
  [[nodiscard]] replication::ReplicaOptions make_replica_options(const NodeDisk::Stores& stores) const;
  [[nodiscard]] Instant read_local_clock() const;
  bool look_up_packet(size_t index, ObserverMode mode);
  void read_image();
  void run_replication_thread();
  void update_sample();

  World& world_;
  NodeId id_;
  NodePlan plan_;
  Random random_;
  std::unique_ptr<Process> process_;
  size_t incarnation_ = 0;
  TableSample sample_;
  Duration paused_until_{};
  Duration clock_stop_start_{};
  Duration clock_stopped_until_ = -kForever;
  /// The routers whose `ready` session has lasted since the start of the last clock stop.
  RouterMask unaware_routers_;
  bool is_clock_stop_noticed_ = false;
  /// The local clock reads (max(now, clock_stopped_until_) + clock_offset_) times its rate.
  Duration clock_offset_{};
};

}  // namespace seawall::simulation
