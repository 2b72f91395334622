#pragma once

#include <array>
#include <optional>

#include "tests/simulation/world.h"

namespace seawall::simulation {

/// The routers and their mirrors: they follow each node's health after a BFD delay and hash flows over the best nodes.
/// With sites, router 0 stands for the anycast of all sites' routers, of which each node reports only its own.
class Router final : public Observer {
 public:
  /// A signalled withdrawal takes effect within this time, even if its first packets are lost.
  static constexpr Duration kWithdrawalDelayMax = 90ms;

  explicit Router(World& world) : world_(world), random_(world.split_random()) { world.add_observer(*this); }

  /// Returns the filters, or the trackers, that get traffic from `router`: the ready ones, or else the degraded ones.
  [[nodiscard]] NodeMask get_nodes_in_use(size_t router, bool selects_filters) const;
  /// Returns the trackers at the site of the session's server, or those of all sites while that one is not announced.
  [[nodiscard]] NodeMask get_mirror_trackers(size_t router, size_t session_index) const;
  /// Returns the node of `candidates` that gets session `session_index`.
  [[nodiscard]] static std::optional<size_t> select_node(NodeMask candidates, size_t session_index);
  [[nodiscard]] replication::Health get_known_health(size_t router, size_t id) const {
    return paths_.at(id).at(router).known_health;
  }
  /// The best at any router.
  [[nodiscard]] replication::Health get_known_health(size_t id) const {
    return std::ranges::max(paths_.at(id), {}, &Path::known_health).known_health;
  }
  /// The health that the node signalled in the last step.
  [[nodiscard]] replication::Health get_signalled_health(size_t router, size_t id) const {
    return paths_.at(id).at(router).signalled_health;
  }

  void on_step() override;

 private:
  struct Path {
    replication::Health signalled_health = replication::Health::kDown;
    replication::Health known_health = replication::Health::kDown;
    Duration detection_time = kForever;
    /// The health of the best session that the router has timed out, until the node runs again.
    replication::Health failed_health = replication::Health::kDown;
    /// The router has the `ready` session of a process that has ended.
    bool is_stale = false;
    /// When another filter last answered a query of this node.
    Duration answer_time = -kForever;
  };

  /// Adds the node's view of its sessions with `router` to `routing`.
  void advance_path(Node& node, size_t router, replication::Routing& routing);
  /// Does what RouterProbe does on a displaced filter, and on the filter that `router` selects for its query.
  void forward_query(const Node& filter, size_t router);

  World& world_;
  Random random_;
  std::array<std::array<Path, kRouterCapacity>, kNodeCapacity> paths_{};
};

}  // namespace seawall::simulation
