#pragma once

#include "tests/simulation/session_registry.h"

namespace seawall::simulation {

/// P4 and P5: no node removes a session before its idle timeout has passed, under pressure or otherwise, and every
/// node removes it within twice the timeout plus 2 s of its last packet or of the last fault. A fault lasts until two
/// voters and a filter have loaded the table. Only a process's first load counts, and one that began during a fault.
class ExpiryChecker final : public Observer {
 public:
  ExpiryChecker(World& world, const RuleChecker& rules, SessionRegistry& registry)
      : world_(world), rules_(rules), registry_(registry) {
    world.add_observer(*this);
  }

  void on_table_sampled(const Node& node, const TableSample& previous) override;
  void on_event(const Node& node, const replication::Event& event) override;
  void on_process_stopped(const Node& node) override { loaded_nodes_[node.get_id()] = false; }

 private:
  [[nodiscard]] bool is_table_loaded() const;
  void update_loaded_nodes(NodeId id, replication::EventKind kind);
  void check_removal(const Node& node, size_t index, const TableSample& previous);
  void check_lateness(const Node& node);

  World& world_;
  const RuleChecker& rules_;
  SessionRegistry& registry_;
  /// The nodes that may have needed more slots than a table has.
  NodeMask excused_nodes_;
  NodeMask loaded_nodes_;
  /// When is_table_loaded last became true.
  Duration load_end_time_{};
  std::array<std::optional<Duration>, kNodeCapacity> load_start_times_{};
};

}  // namespace seawall::simulation
