#pragma once

#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "io/disk/disk_store.h"
#include "io/peer/peer_network.h"
#include "node/node_state.h"
#include "node/replica/peer_directory.h"
#include "node/replica/replica_task.h"
#include "node/replica/rule_loader.h"

namespace seawall {

/// The replication thread: runs the node's Replica, and connects it to the network, the disk and the workers. Nothing
/// that can block runs on this thread, except the read of a deferred image before the node serves.
class ReplicaHost final : private replication::Environment {
 public:
  /// All run on the replication thread.
  struct Callbacks {
    std::function<void()> on_health_change;
    std::function<void(const replication::Event&)> on_event;
    std::function<replication::Routing()> read_routing;
  };

  /// Locks and reads the data directory, and binds the peer address. Call it on a control thread.
  explicit ReplicaHost(NodeState& state);
  ~ReplicaHost() override { stop(); }

  /// See AdminApi::set_activation_listener.
  void set_activation_listener(std::function<void()> listener) { activation_listener_ = std::move(listener); }
  /// Restores the retained table or the disk image, then starts the thread. Call it on a control thread.
  void start(Callbacks callbacks);
  /// Stops the thread. Unfinished and later tasks and requests fail with std::future_error.
  void stop();
  /// After stop: returns true if this voter's table did not reach its disk.
  bool has_flush_failed() const { return has_flush_failed_; }

  // ---- Any other thread ----

  /// Runs `task` on the replication thread. The future carries its exception.
  std::future<void> submit_task(ReplicaTask task);
  std::future<replication::RequestResult> submit_request(RequestStarter start);
  void set_class_move_progress(const replication::ClassMoveProgress& progress);
  const DiskStore& get_disk() const { return disk_; }
  /// Only a task may call it.
  const DelayHistogram& get_iteration_delays() const { return iteration_delays_; }
  PeerNetwork& get_network() { return network_; }

  // ---- The replication thread ----

  const std::optional<replication::RuleSet>& get_active_rules() const { return rules_.get_active_rules(); }
  /// Talks to `node` at its new address at once, and puts that in the roster when the cluster has a quorum again.
  void force_peer_address(const NodeConfig& node);

 private:
  using Channel = replication::Channel;
  using ImageId = replication::ImageId;
  using RuleSet = replication::RuleSet;
  using SharedBytes = replication::SharedBytes;

  void send(NodeId target, Channel channel, SharedBytes message) override {
    network_.send(target, channel, std::move(message));
  }
  size_t get_queued_bytes(NodeId target, Channel channel) const override {
    return network_.get_queued_bytes(target, channel);
  }
  void apply_roster(const replication::Roster& roster) override;
  uint64_t draw_random() override;
  void load_rules(const RuleSet& rule_set) override { rules_.load_rules(rule_set); }
  void store_rules(const RuleSet& rule_set) override;
  void activate_rules(const RuleSet& rule_set) override;
  void release_rules(const replication::RuleSetId& id) override { rules_.release_rules(id); }
  void edit_rules(const replication::RuleEditBatch& batch) override { rules_.edit_rules(batch); }
  replication::ClassMoveProgress get_class_move_progress() const override;
  void append_to_image(ImageId image, SharedBytes record) override { disk_.append_to_image(image, std::move(record)); }
  void commit_image(ImageId image) override { disk_.commit_image(image); }
  void sync_images() override { disk_.sync_images(); }
  void close_image(ImageId image) override { disk_.close_image(image); }
  void store_last_insert(const replication::Version& version) override { disk_.store_last_insert(version); }
  void report_disk_problem(const std::string& message) override { disk_.report_problem(message); }
  size_t get_disk_queued_bytes() const override { return disk_.get_queued_bytes(); }
  double get_disk_load() const override { return disk_.get_load(); }
  void publish_lease(const replication::Lease& lease) override;
  void report_event(const replication::Event& event) override;
  void complete_request(replication::RequestId request, const replication::RequestResult& result) override;

  void post_task(ReplicaTask task);
  void use_roster(const replication::Roster& roster);
  /// Tells a refused process that its node has moved to another machine.
  void post_removal_notice(NodeId source);
  void confirm_roster(Instant now);
  std::filesystem::path get_data_directory() const;
  /// Commits the table's memory. Returns true if it holds a retained table.
  bool prepare_table();
  bool has_large_image() const;
  void defer_image();
  void read_image();
  void commit_table_memory();
  void start_reserver_thread();
  void store_checkpoint();
  void run_loop(const std::stop_token& stop_token);
  void run_tasks();
  /// Returns true once the table is durable, and false if the disk keeps failing or is too slow.
  bool flush_disk_image();
  /// Returns the size of the messages.
  size_t deliver_messages(Channel channel);
  /// Returns true on a filter whose workers' load is not low, and that has over half of its lease left.
  bool is_busy_filter(Instant now) const;
  bool is_overloaded_tracker(Instant now) const;
  void poll_workers();
  void submit_confirmed_sessions(replication::InsertKind kind);

  NodeState& state_;
  WorkerPool& workers_;
  Callbacks callbacks_;
  std::function<void()> activation_listener_;

  mutable std::mutex mutex_;  ///< Guards the next three members.
  replication::ClassMoveProgress class_move_progress_;
  std::vector<ReplicaTask> tasks_;
  bool is_stopped_ = false;

  bool is_table_writable_ = false;
  bool has_served_ = false;
  DelayHistogram iteration_delays_;
  bool has_flush_failed_ = false;
  uint64_t image_failure_count_ = 0;
  Instant next_roster_check_ = Instant::min();
  Instant next_address_publication_ = Instant::min();
  replication::RequestId last_request_ = 0;
  std::map<replication::RequestId, std::promise<replication::RequestResult>> requests_;
  std::vector<ConfirmedSession> confirmed_sessions_;
  std::vector<SessionEntry> insert_entries_;

  // The threads of these three post tasks until they are destroyed.
  DiskStore disk_;
  PeerNetwork network_;
  RuleLoader rules_;
  PeerDirectory peer_directory_;
  std::optional<replication::Replica> replica_;
  std::jthread reserver_thread_;
  std::jthread thread_;
};

}  // namespace seawall
