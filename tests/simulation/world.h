#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "tests/simulation/finding.h"
#include "tests/simulation/network.h"
#include "tests/simulation/node.h"
#include "tests/simulation/observer.h"

namespace seawall::simulation {

/// What the fault injector has done so far, as the checkers need it.
struct FaultHistory {
  void record_fault(Duration start, Duration duration) {
    last_start_time = start;
    quiet_time = std::max(quiet_time, duration == kForever ? start : start + duration);
  }

  void record_detection(Duration time) { quiet_time = std::max(quiet_time, time); }

  /// The time by which every fault so far has ended, or has been detected if it lasts.
  Duration quiet_time{};
  NodeMask targeted_nodes;
  Duration last_start_time{};
  NodeMask disk_fault_nodes;
  /// The nodes whose disk was replaced, damaged or holds a corrupted table, and was not only full or slow.
  NodeMask lost_disk_nodes;
  /// The nodes in whose memory an entry was corrupted.
  NodeMask corrupted_nodes;
  /// The requests to force a recovery that have not ended.
  size_t forced_recovery_count = 0;
  bool has_corruption = false;
};

/// The state that every part of a run shares: true time, the network, the nodes, the findings and the trace.
class World {
 public:
  /// `trace` may be null.
  World(const Scenario& scenario, std::string* trace);

  /// Advances true time by one millisecond.
  void run_step();
  [[nodiscard]] Duration get_time() const { return now_; }
  /// Calls that are due together run in the order in which they were scheduled.
  void schedule_call(Duration delay, std::function<void()> call) { calls_.emplace(now_ + delay, std::move(call)); }
  Random split_random() { return random_.split_stream(); }

  void add_observer(Observer& observer) { observers_.push_back(&observer); }
  template <typename Method, typename... Arguments>
  void notify_observers(Method method, const Arguments&... arguments) {
    for (Observer* observer : observers_) (observer->*method)(arguments...);
  }

  /// Returns the roster in the operator's cluster file.
  [[nodiscard]] replication::Roster make_roster() const;
  [[nodiscard]] replication::RosterEntry make_roster_entry(size_t id) const;
  [[nodiscard]] NodeMask select_nodes(const std::function<bool(const Node&)>& is_selected) const;
  /// Returns the time since which `peer` has run and has had faultless links with `node`, or kForever.
  [[nodiscard]] Duration get_reachable_time(const Node& node, const Node& peer) const;
  /// Returns the nodes that `voter` can reach, if its `event` may be the result of a forced recovery.
  [[nodiscard]] std::optional<NodeMask> find_nodes_of_forced_recovery(const Node& voter,
                                                                      const replication::Event& event) const;
  [[nodiscard]] std::string format_cluster() const;

  template <typename... Arguments>
  void report_finding(Finding finding, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!findings.contains(finding)) add_finding(finding, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  /// `node` is -1 for a line that concerns no single node.
  template <typename... Arguments>
  void write_trace(int node, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (trace_ != nullptr) add_trace_line(node, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  /// Adds every message to the trace from now on.
  void trace_messages();

  const Scenario& scenario;
  Network network;
  std::deque<Node> nodes;
  /// The nodes in the operator's cluster file.
  NodeMask configured_nodes;
  FaultHistory fault_history;
  Findings findings;
  /// Optional; called for every message that a node sends.
  std::function<void(NodeId source, NodeId target, ByteView message)> on_message_sent;

 private:
  void add_finding(Finding finding, const std::string& description);
  void add_trace_line(int node, const std::string& text);

  Random random_;
  std::string* trace_;
  Duration now_{};
  std::multimap<Duration, std::function<void()>> calls_;
  std::vector<Observer*> observers_;
};

}  // namespace seawall::simulation
