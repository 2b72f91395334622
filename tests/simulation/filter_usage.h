#pragma once

#include <array>
#include <functional>

#include "tests/simulation/router.h"

namespace seawall::simulation {

/// The ground truth of the first two limits: which filters take traffic, and which nodes they could have caught up
/// from.
class FilterUsage final : public Observer {
 public:
  enum class State : uint8_t {
    kUnused,
    kFailed,    ///< The router has yet to notice that the filter is dead, paused, cut off or withdrawn.
    kDegraded,  ///< In use only because no filter is ready.
    kReady,     ///< Ready by its own signal or at the router.
  };

  FilterUsage(World& world, const Router& router) : world_(world), router_(router) { world.add_observer(*this); }

  /// Returns the highest state at any router.
  [[nodiscard]] State get_state(const Node& filter) const { return states_.at(filter.get_id()); }
  [[nodiscard]] bool takes_traffic(const Node& filter) const { return get_state(filter) >= State::kDegraded; }
  [[nodiscard]] Duration get_down_time(const Node& filter) const { return down_times_.at(filter.get_id()); }
  [[nodiscard]] Duration get_down_time(const Node& filter, size_t router) const {
    return router_down_times_.at(filter.get_id()).at(router);
  }
  /// Returns true if `filter` has just come into use after 0.5 s without a router, while all other filters are down.
  [[nodiscard]] bool returns_as_last_filter(const Node& filter) const;
  /// Returns a node that `filter` could reach, and that was a holder, throughout the last `duration`.
  /// `get_holding_time` returns since when a node has been one, or kForever.
  [[nodiscard]] const Node* find_reachable_holder(const Node& filter, Duration duration,
                                                  const std::function<Duration(const Node&)>& get_holding_time) const;
  /// Returns the finding for a filter that is out of date because its clock stood still, unnoticed by the router.
  [[nodiscard]] std::optional<Finding> classify_clock_stop(const Node& filter) const;

  void on_step() override;

 private:
  [[nodiscard]] State compute_state(const Node& filter, size_t router) const;

  World& world_;
  const Router& router_;
  std::array<State, kNodeCapacity> states_{};
  /// The last time at which no router had a BFD session with each filter.
  std::array<Duration, kNodeCapacity> down_times_{};
  /// The start of that period.
  std::array<Duration, kNodeCapacity> down_start_times_{};
  /// The last time at which each router had no BFD session with each filter.
  std::array<std::array<Duration, kRouterCapacity>, kNodeCapacity> router_down_times_{};
  /// The last time at which each filter's replication thread ran, plus any later stop of its clock.
  std::array<Duration, kNodeCapacity> running_times_{};
  /// The end of the last stall in which the filter was out of use, and either signalled so or had been stalled for 250
  /// ms.
  std::array<Duration, kNodeCapacity> unused_stall_ends_{};
};

}  // namespace seawall::simulation
