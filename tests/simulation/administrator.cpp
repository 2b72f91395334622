#include "tests/simulation/administrator.h"

#include <algorithm>
#include <utility>

#include "replication/model/quorum.h"

namespace seawall::simulation {
namespace {

using replication::Health;
using replication::Replica;
using replication::RequestId;

constexpr Duration kPollInterval = 10ms;
constexpr Duration kRejoinTimeout = 2s;
constexpr Duration kStopRetryInterval = 250ms;

}  // namespace

void Administrator::start_cluster() {
  for_each_index(world_.configured_nodes,
                 [&](size_t id) { schedule_restart(world_.nodes[id], random_.draw_between(1ms, 100ms)); });
  supervise_recovery();
}

void Administrator::schedule_restart(Node& node, Duration delay) {
  Duration& restart_time = restart_times_.at(node.get_id());
  restart_time = std::max(restart_time, world_.get_time() + delay);
  if (delay == kForever) return;
  continue_after(delay, [this, &node, &restart_time] {
    if (!node.is_alive() && world_.get_time() >= restart_time) node.start_process();
  });
}

void Administrator::restart_gracefully(NodeMask nodes, bool& has_effect) {
  const std::optional<size_t> id = Router::select_node(nodes, random_.draw_index(1000));
  if (!id) return;
  Node& node = world_.nodes[*id];
  drain_node(node, [this, &node, &has_effect, remaining = nodes.reset(*id)](bool is_drained) {
    if (!is_drained) return restart_gracefully(remaining, has_effect);
    has_effect = true;
    node.stop_process(false);
    schedule_restart(node, random_.draw_between(20ms, 300ms));
    const auto has_rejoined = [this, &node] {
      return router_.get_known_health(node.get_id()) == Health::kReady && node.is_alive() &&
             (!node.is_voter() || node.get_status().is_intact);
    };
    continue_when(has_rejoined, kRejoinTimeout,
                  [this, remaining, &has_effect] { restart_gracefully(remaining, has_effect); });
  });
}

void Administrator::drain_temporarily(Node& node, Duration duration, bool& has_effect) {
  drain_node(node, [this, &node, duration, &has_effect](bool is_drained) {
    if (!is_drained) return;
    has_effect = true;
    draining_nodes_[node.get_id()] = true;
    continue_after(duration, [this, &node] {
      draining_nodes_[node.get_id()] = node.are_workers_stopped = false;
      node.post_call([](Replica& replica, Instant now) { replica.cancel_drain(now); });
    });
  });
}

void Administrator::stop_until(Node& node, Duration end) {
  if (!node.is_alive() || world_.get_time() >= end) return;
  const auto exit_or_retry = [this, &node, end, incarnation = node.get_incarnation()](bool is_drained) {
    if (!is_drained) {
      return continue_after(kStopRetryInterval, [this, &node, end, incarnation] {
        if (node.is_alive() && node.get_incarnation() == incarnation) stop_until(node, end);
      });
    }
    if (once_ready_nodes_[node.get_id()]) {
      stopped_nodes_[node.get_id()] = true;
      check_stopped_nodes(node);
    }
    node.stop_process(false);
    schedule_restart(node, std::max<Duration>(end - world_.get_time(), 20ms));
  };
  drain_node(node, exit_or_retry, /*is_stop=*/true);
}

void Administrator::check_stopped_nodes(const Node& node) {
  replication::NodeCounts roster_counts;
  replication::NodeCounts remaining_counts;
  for (const Node& peer : world_.nodes) {
    if (!node.knows_peer(peer.get_id())) continue;
    roster_counts.voter_count += peer.is_voter() ? 1 : 0;
    roster_counts.filter_count += peer.is_filter() ? 1 : 0;
    if (stopped_nodes_[peer.get_id()]) continue;
    remaining_counts.voter_count += peer.is_voter() ? 1 : 0;
    remaining_counts.filter_count += peer.is_filter() ? 1 : 0;
  }
  if (replication::Quorums(roster_counts).is_activation_quorum(remaining_counts)) return;
  world_.report_finding(Finding::kStopBreaksQuorum, "the stop of node {} leaves {} voters and {} filters",
                        node.get_id(), remaining_counts.voter_count, remaining_counts.filter_count);
}

void Administrator::drain_node(Node& node, const std::function<void(bool)>& continuation, bool is_stop) {
  if (draining_nodes_[node.get_id()]) return continuation(false);
  draining_nodes_[node.get_id()] = true;
  const auto finish = [this, &node, continuation, incarnation = node.get_incarnation()](bool has_succeeded) {
    draining_nodes_[node.get_id()] = false;
    continuation(has_succeeded && node.is_alive() && node.get_incarnation() == incarnation);
  };
  const auto leave = [this, &node, finish, incarnation = node.get_incarnation()] {
    if (!node.is_alive() || node.get_incarnation() != incarnation) return finish(false);
    node.are_workers_stopped = true;
    send_request(
        node, [](Replica& replica, RequestId id, Instant now) { replica.finish_drain(id, now); },
        [finish](bool) { finish(true); });
  };
  const auto have_routers_moved = [this, &node, incarnation = node.get_incarnation()] {
    return !node.is_alive() || node.get_incarnation() != incarnation ||
           (router_.get_known_health(node.get_id()) == Health::kDown && node.are_workers_running());
  };
  send_request(
      node,
      [is_stop](Replica& replica, RequestId id, Instant now) {
        is_stop ? replica.start_stop(id, false, now) : replica.start_drain(id, false, now);
      },
      [=, this](bool has_succeeded) {
        has_succeeded ? continue_when(have_routers_moved, kForever, leave) : finish(false);
      });
}

void Administrator::hide_volume(Node& node, Duration duration) {
  const auto exchange_volume = [this, &node] {
    node.stop_process(/*loses_power=*/true);
    node.disk.exchange_volume();
    hidden_volumes_.flip(node.get_id());
    schedule_restart(node, 100ms);
  };
  exchange_volume();
  continue_after(duration, exchange_volume);
}

void Administrator::add_node(Node& node) {
  world_.configured_nodes[node.get_id()] = true;
  send_roster_change(node.get_id());
  schedule_restart(node, random_.draw_between(1ms, 500ms));
}

void Administrator::remove_node(Node& node) {
  world_.configured_nodes[node.get_id()] = false;
  continue_after(random_.draw_between(1ms, 4s), [this, id = node.get_id()] { send_roster_change(id); });
}

void Administrator::repair_roster() {
  for (size_t id = 0; id < world_.nodes.size(); ++id) {
    const bool is_outdated = std::ranges::any_of(world_.nodes, [&](const Node& node) {
      return node.is_alive() && node.knows_peer(NodeId(id)) != world_.configured_nodes[id];
    });
    if (is_outdated) send_roster_change(id);
  }
}

void Administrator::send_roster_change(size_t id) {
  const auto change = [entry = world_.make_roster_entry(id), is_added = world_.configured_nodes.test(id)](
                          Replica& replica, RequestId request, Instant now) {
    is_added ? replica.put_node(request, entry, now) : replica.remove_node(request, entry.id, now);
  };
  world_.write_trace(-1, "roster change for node {}", id);
  world_.fault_history.record_fault(world_.get_time(), 0ms);
  send_request(draw_voter(), change, [](bool) {});
}

void Administrator::force_recovery(bool& has_effect) {
  world_.write_trace(-1, "the operator forces a recovery");
  ++world_.fault_history.forced_recovery_count;
  send_request(
      draw_voter(), [](Replica& replica, RequestId id, Instant now) { replica.force_recovery(id, now); },
      [this, &has_effect](bool has_succeeded) {
        has_effect |= has_succeeded;
        --world_.fault_history.forced_recovery_count;
      });
}

void Administrator::supervise_recovery() {
  world_.schedule_call(500ms, [this] {
    if (needs_forced_recovery()) {
      world_.fault_history.record_detection(world_.get_time());
      force_recovery(has_recovered_site_);
    }
    supervise_recovery();
  });
}

void Administrator::on_step() {
  if (stopped_nodes_.any()) stopped_nodes_ &= ~world_.select_nodes(&Node::is_alive);
  for (const Node& node : world_.nodes) {
    if (node.is_alive() && node.get_health() == Health::kReady) {
      once_ready_nodes_[node.get_id()] = true;
    }
  }
}

void Administrator::on_event(const Node& node, const replication::Event& event) {
  if (event.kind == replication::EventKind::kDiverged && world_.fault_history.has_corruption) {
    once_ready_nodes_[node.get_id()] = false;
  }
}

bool Administrator::is_wait_permitted() const {
  const auto is_ready = [](const Node& node) { return node.get_health() == Health::kReady; };
  const auto is_failed_voter = [this](const Node& node) {
    return node.is_voter() && !once_ready_nodes_[node.get_id()];
  };
  return std::ranges::none_of(world_.nodes, is_ready) && std::ranges::count_if(world_.nodes, is_failed_voter) >= 2;
}

bool Administrator::have_voters_lost_disks() const {
  return (world_.fault_history.lost_disk_nodes & world_.select_nodes(&Node::is_voter)).count() >= 2;
}

bool Administrator::needs_restore() const {
  return have_voters_lost_disks() && is_command_requested("seawall restore") &&
         !is_command_requested("seawall cluster recover");
}

bool Administrator::needs_forced_recovery() const {
  const auto stays_dead = [this](const Node& dead) {
    return !dead.is_alive() && restart_times_.at(dead.get_id()) >= kForever &&
           std::ranges::any_of(world_.nodes, [&](const Node& node) { return node.knows_peer(dead.get_id()); });
  };
  // A filter knows of an insert that only a lost disk may have had.
  const bool awaits_lost_disk = (world_.fault_history.lost_disk_nodes & world_.select_nodes(&Node::is_voter)).any() &&
                                hidden_volumes_.none() && is_command_requested("no stored data on");
  return (std::ranges::any_of(world_.nodes, stays_dead) || have_voters_lost_disks() || awaits_lost_disk) &&
         is_command_requested("seawall cluster recover");
}

bool Administrator::is_command_requested(std::string_view command) const {
  const auto names_command = [command](const Node& node) {
    return node.is_alive() && node.get_status().unready_reason.find(command) != std::string::npos;
  };
  const auto is_obstructed = [this](const Node& node) {
    if (!node.is_alive()) return world_.configured_nodes[node.get_id()] && restart_times_.at(node.get_id()) < kForever;
    return std::ranges::any_of(world_.nodes, [&](const Node& peer) {
      const Duration reachable_time = world_.get_reachable_time(node, peer);
      return reachable_time != kForever && reachable_time + 2s > world_.get_time();
    });
  };
  return hidden_volumes_.none() && std::ranges::none_of(world_.nodes, is_obstructed) && is_wait_permitted() &&
         std::ranges::any_of(world_.nodes, names_command);
}

void Administrator::continue_after(Duration delay, Continuation continuation) {
  ++activity_count_;
  world_.schedule_call(delay, [this, continuation = std::move(continuation)] {
    --activity_count_;
    world_.fault_history.quiet_time = std::max(world_.fault_history.quiet_time, world_.get_time());
    continuation();
  });
}

void Administrator::continue_when(const std::function<bool()>& is_done, Duration timeout,
                                  const Continuation& continuation) {
  if (is_done() || timeout <= 0ms) return continuation();
  continue_after(kPollInterval, [=, this] { continue_when(is_done, timeout - kPollInterval, continuation); });
}

void Administrator::send_request(Node& node, Node::Request request, const std::function<void(bool)>& continuation) {
  ++activity_count_;
  node.send_request(std::move(request), [this, continuation](const replication::RequestResult& result) {
    --activity_count_;
    continuation(result.outcome == replication::RequestOutcome::kSucceeded);
  });
}

Node& Administrator::draw_voter() {
  // A voter that is still to be added has no cluster to ask.
  const NodeMask voters = world_.select_nodes([this](const Node& node) {
    return node.is_voter() && node.is_alive() && (node.has_served() || world_.scenario.get_nodes()[node.get_id()]);
  });
  return world_.nodes[Router::select_node(voters, random_.draw_index(1000)).value_or(0)];
}

}  // namespace seawall::simulation
