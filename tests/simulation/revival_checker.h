#pragma once

#include "tests/simulation/session_registry.h"

namespace seawall::simulation {

/// P6: a session that has expired returns only through a packet, or through a recovery from an older table.
class RevivalChecker final : public Observer {
 public:
  RevivalChecker(World& world, const SessionRegistry& registry) : world_(world), registry_(registry) {
    world.add_observer(*this);
  }

  void on_packet_seen(const Node& node, size_t index) override;
  void on_table_sampled(const Node& node, const TableSample& previous) override;
  void on_event(const Node& node, const replication::Event& event) override;
  void on_entry_corrupted(const Node& node, size_t index) override;

 private:
  World& world_;
  const SessionRegistry& registry_;
  /// The sessions that a ready node has expired while no node had an unreported hit, and that had no packet since.
  SessionMask expired_;
  std::array<Tick, kSessionCount> expired_ticks_{};
  /// The active_until that a corruption has raised on one node, which then takes it for a refresh that the others lack.
  std::array<std::optional<Tick>, kSessionCount> corrupted_ticks_{};
  std::array<Duration, kNodeCapacity> health_change_times_{};
  /// Until when a submission from before the expiry may establish the session again.
  std::array<Duration, kSessionCount> submission_deadlines_{};
  /// The sessions of the packets that each node has seen since its last sample.
  std::array<SessionMask, kNodeCapacity> unsampled_packets_{};
};

}  // namespace seawall::simulation
