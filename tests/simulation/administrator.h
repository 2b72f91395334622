#pragma once

#include <functional>

#include "tests/simulation/router.h"

namespace seawall::simulation {

/// The process supervisor and the operator's procedures: restarts, drains, roster changes, forced recoveries and
/// restores.
class Administrator final : public Observer {
 public:
  Administrator(World& world, const Router& router) : world_(world), router_(router), random_(world.split_random()) {
    world.add_observer(*this);
  }

  void on_step() override;
  void on_event(const Node& node, const replication::Event& event) override;
  void on_process_stopped(const Node& node) override { once_ready_nodes_[node.get_id()] = false; }

  void start_cluster();
  /// Starts the absent process of `node` after `delay`, unless a later restart is scheduled.
  void schedule_restart(Node& node, Duration delay);
  // A procedure sets `has_effect` once a node has accepted its request.

  /// Drains and restarts each of `nodes` in turn. A node that refuses is skipped.
  void restart_gracefully(NodeMask nodes, bool& has_effect);
  /// Drains `node` and returns it to service after `duration`.
  void drain_temporarily(Node& node, Duration duration, bool& has_effect);
  /// Repeats a refused stop of the present process until `end`. A node that has stopped starts again at `end`.
  void stop_until(Node& node, Duration end);
  void add_node(Node& node);
  void remove_node(Node& node);
  /// Asks a voter to start a recovery view without the usual quorum.
  void force_recovery(bool& has_effect);

  /// Restarts `node` without its data directory, and with it after `duration`.
  void hide_volume(Node& node, Duration duration);
  /// Returns true if the status names a restore as the only remedy, after two voters have lost their disks.
  [[nodiscard]] bool needs_restore() const;
  /// Gives up this cluster.
  void restore_site() { has_restored_ = true; }
  [[nodiscard]] bool has_restored() const { return has_restored_; }

  /// False once every restart and procedure has ended.
  [[nodiscard]] bool is_busy() const { return activity_count_ > 0; }
  /// Repeats the roster changes that the cluster has lost together with its state.
  void repair_roster();

 private:
  using Continuation = std::function<void()>;

  /// Runs `continuation` after `delay`, and counts as busy meanwhile.
  void continue_after(Duration delay, Continuation continuation);
  /// Runs `continuation` once `is_done` returns true or `timeout` has passed.
  void continue_when(const std::function<bool()>& is_done, Duration timeout, const Continuation& continuation);
  void send_request(Node& node, Node::Request request, const std::function<void(bool has_succeeded)>& continuation);
  /// `continuation` is told whether the process that was asked has drained.
  void drain_node(Node& node, const std::function<void(bool is_drained)>& continuation, bool is_stop = false);
  /// Reports a finding if granted stops alone leave no activation quorum of the roster that `node` knows.
  void check_stopped_nodes(const Node& node);
  /// Forces a recovery if the faults are over, a node stays dead or a needed voter's disk is lost, the promises
  /// permit a wait and the status asks for it. Any other wait ends as the finding no-recovery, whatever the status
  /// says.
  void supervise_recovery();
  [[nodiscard]] bool needs_forced_recovery() const;
  /// Returns true if no fault lasts, the promises permit a wait, and a node's status names `command`.
  [[nodiscard]] bool is_command_requested(std::string_view command) const;
  [[nodiscard]] bool have_voters_lost_disks() const;
  /// Returns true if no node is ready, and two voters have failed together: they are dead, or have not been ready
  /// since their start or since an injected corruption cost them their table.
  [[nodiscard]] bool is_wait_permitted() const;
  void send_roster_change(size_t id);
  Node& draw_voter();

  World& world_;
  const Router& router_;
  Random random_;
  size_t activity_count_ = 0;
  std::array<Duration, kNodeCapacity> restart_times_{};
  NodeMask draining_nodes_;
  /// The nodes that have been `ready` since they last failed.
  NodeMask once_ready_nodes_;
  /// The nodes that were `ready` before a granted stop, and have not started since.
  NodeMask stopped_nodes_;
  NodeMask hidden_volumes_;
  bool has_recovered_site_ = false;
  bool has_restored_ = false;
};

}  // namespace seawall::simulation
