#pragma once

#include <vector>

#include "tests/simulation/administrator.h"
#include "tests/simulation/session_registry.h"

namespace seawall::simulation {

/// Applies a scenario's faults at their times or triggers.
class FaultInjector final : public Observer {
 public:
  FaultInjector(World& world, Administrator& administrator, const SessionRegistry& registry)
      : world_(world), administrator_(administrator), registry_(registry) {
    world.add_observer(*this);
  }

  /// Schedules the faults, with times that count from now.
  void start_faults();
  /// True once no fault is active or still to come.
  [[nodiscard]] bool is_finished() const;

  [[nodiscard]] std::vector<Fault> list_ineffective_faults() const;

  void on_step() override;
  void on_event(const Node& node, const replication::Event& event) override;
  void on_rules_acknowledged(const Node& node, uint64_t version) override;
  void on_packet_seen(const Node& node, size_t index) override;

 private:
  /// `donor` matters only for Trigger::kSnapshotStart.
  void fire_trigger(Trigger trigger, NodeId node, NodeId donor = 0);
  /// Returns true if `fault` has a node to affect.
  [[nodiscard]] bool is_applicable(const Fault& fault) const;
  void schedule_fault(const Fault& fault, Duration delay, int postponement_count = 0);
  void apply_fault(Fault fault, int postponement_count);
  void apply_link_fault(const Fault& fault, Random& random);
  // These return true if the fault has changed anything.
  bool apply_node_fault(const Fault& fault, Node& node, Random& random);
  bool kill_node(const Fault& fault, Node& node, Random& random);
  bool corrupt_table(Node& node, Random& random);
  bool flip_bits(Node& node, Random& random);

  World& world_;
  Administrator& administrator_;
  const SessionRegistry& registry_;
  /// Whether each fault has had an effect, by Fault::seed.
  std::map<uint64_t, bool> effects_;
  size_t pending_count_ = 0;
  /// Faults that wait for their trigger until `window_end_`.
  std::vector<Fault> armed_faults_;
  Duration window_end_ = kForever;
  Duration last_fault_end_{};
  std::array<replication::View, kNodeCapacity> fences_{};
};

}  // namespace seawall::simulation
