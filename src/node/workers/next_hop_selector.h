#pragma once

#include <atomic>
#include <deque>
#include <functional>

#include "config/cluster_config.h"

namespace seawall {

/// Selects where a filter sends its output: `next_hop`, or the same port of another router while `next_hop` is a router
/// that has no BFD session with the filter, or to which the kernel refuses to send. Instead of another router that
/// fails its forwarding check, it uses `next_hop` or a router with a session, if one of them passes.
class NextHopSelector {
 public:
  explicit NextHopSelector(const ClusterConfig& cluster);

  /// Records that a BFD session entered or left the Up state. `router_index` counts the routers that watch filters.
  /// A filter that is not `is_serving` ends its own sessions, which says nothing about the routers. One thread calls
  /// it.
  void record_session_change(size_t router_index, bool is_up, bool is_serving);

  /// Avoids the router that the BFD sessions select while `send_probe` returns false for it. It probes only if another
  /// router has a session, and `has_send_failures` or the previous probe failed. One thread calls it periodically.
  void probe_selected_router(bool has_send_failures, const std::function<bool(const Endpoint&)>& send_probe);

  /// Selects another router if `send_probe` returns false for the current one. The probing thread calls it while an
  /// output failure keeps the filter withdrawn, when no BFD session can show that a router has returned. A dead router
  /// also accepts a probe, so each is tried once, and again only after it has had a session or refused a probe.
  void try_other_router(const std::function<bool(const Endpoint&)>& send_probe);

  /// Returns whether `next_hop` is one of several routers.
  bool has_other_router() const;

  /// Calls `is_forwarding` once for each router. One thread calls it periodically, so that the results precede
  /// the end of a BFD session.
  void check_forwarding(const std::function<bool(const Endpoint&)>& is_forwarding);

  /// Any thread may call it.
  const Endpoint& get_next_hop() const {
    const Router* router = selected_.load(std::memory_order_relaxed);
    if (router == refused_.load(std::memory_order_relaxed)) router = fallback_.load(std::memory_order_relaxed);
    const Router* replacement = router->replacement.load(std::memory_order_relaxed);
    return (replacement != nullptr ? replacement : router)->tunnel_endpoint;
  }

 private:
  struct Router {
    Endpoint tunnel_endpoint;
    bool is_configured_next_hop = false;
    int session_count = 0;
    std::atomic<bool> is_candidate = false;   ///< It is `next_hop`, or the BFD sessions could once have selected it.
    std::atomic<bool> is_tried = false;       ///< See try_other_router.
    std::atomic<bool> is_selectable = false;  ///< It had a session at the last change while the filter was serving.
    bool is_forwarding = false;               ///< The result of the last forwarding check.
    std::atomic<const Router*> replacement = nullptr;  ///< A router that passed that check, if this one failed it.
  };

  Router configured_;  ///< Holds only `next_hop`, which need not be in routers_.
  std::deque<Router> routers_;
  std::atomic<const Router*> selected_ = &configured_;  ///< Relaxed: the endpoints never change.
  std::atomic<const Router*> fallback_ = &configured_;  ///< Another router with a session, or else selected_.
  std::atomic<const Router*> refused_ = nullptr;        ///< The router whose last probe failed.
};

}  // namespace seawall
