#pragma once

#include "tests/simulation/router.h"
#include "tests/simulation/session_registry.h"

namespace seawall::simulation {

/// P1: every filter that takes traffic holds every session established 250 ms ago, and the primary establishes only
/// what those filters can learn. In a healthy cluster, flows are established quickly and no filter withdraws.
class ForwardingChecker final : public Observer {
 public:
  ForwardingChecker(World& world, const Router& router, const FilterUsage& usage, SessionRegistry& registry)
      : world_(world), router_(router), usage_(usage), registry_(registry) {
    world.add_observer(*this);
  }

  /// The cluster has converged, so it must stay healthy until another fault starts.
  void expect_health() { healthy_since_ = world_.get_time(); }

  /// The packets of established sessions that each limit or exception has lost.
  [[nodiscard]] const std::map<Finding, uint64_t>& get_lost_packet_counts() const { return lost_packet_counts_; }

  void on_step() override;
  void on_event(const Node& node, const replication::Event& event) override;
  void on_packet_routed(const Node& filter, size_t index) override;

 private:
  /// When limit 2 applied to one filter.
  struct Isolation {
    /// For each session, the last time at which no working filter was ready and no holder was reachable.
    std::array<Duration, kSessionCount> times{};
    /// The last time at which the filter's table was verified.
    Duration load_start_time{};
  };

  void record_isolation(const Node& filter);
  [[nodiscard]] const Node* find_holder(const Node& filter, size_t index) const;
  [[nodiscard]] bool is_due(size_t index) const;
  /// Returns true if `filter` began to load a snapshot while limit 2 applied to session `index`, has been in use since,
  /// and can reach no filter in use that holds the session.
  [[nodiscard]] bool is_loading_after_isolation(const Node& filter, size_t index) const;
  /// Reports that `filter` does not forward session `index`, and returns the finding.
  Finding report_loss(const Node& filter, size_t index);
  void check_sessions(const Node& filter);
  void check_inserts();
  void check_health();

  World& world_;
  const Router& router_;
  const FilterUsage& usage_;
  SessionRegistry& registry_;
  Duration healthy_since_ = kForever;
  /// The last time at which no filter in use was cut off from the voters.
  Duration ready_time_{};
  std::array<std::optional<uint64_t>, kNodeCapacity> insert_counts_{};
  std::array<Isolation, kNodeCapacity> isolations_{};
  std::map<Finding, uint64_t> lost_packet_counts_;
};

}  // namespace seawall::simulation
