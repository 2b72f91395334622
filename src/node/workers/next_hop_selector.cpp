#include "node/workers/next_hop_selector.h"

#include <algorithm>
#include <utility>

namespace seawall {

NextHopSelector::NextHopSelector(const ClusterConfig& cluster) : configured_{cluster.next_hop} {
  const Endpoint& next_hop = cluster.next_hop;
  for (const RouterConfig& router : cluster.routers) {
    if (router.node_role == Role::kTracker) continue;
    const bool is_next_hop = next_hop.address == router.address || next_hop.address == router.bfd_address.address;
    Router& added = routers_.emplace_back();
    added.tunnel_endpoint = is_next_hop ? next_hop : Endpoint{router.address, next_hop.port};
    added.is_configured_next_hop = is_next_hop;
    added.is_candidate = is_next_hop;
  }
}

void NextHopSelector::record_session_change(size_t router_index, bool is_up, bool is_serving) {
  routers_.at(router_index).session_count += is_up ? 1 : -1;
  if (!is_serving || std::ranges::none_of(routers_, &Router::is_configured_next_hop)) return;
  const bool is_ipv4 = configured_.tunnel_endpoint.address.is_ipv4();
  const Router* best = nullptr;
  const Router* second_best = nullptr;
  for (Router& router : routers_) {
    router.is_selectable = router.session_count != 0 && router.tunnel_endpoint.address.is_ipv4() == is_ipv4;
    if (!router.is_selectable) continue;
    router.is_candidate = true;
    router.is_tried = false;
    if (best == nullptr || router.is_configured_next_hop) {
      second_best = std::exchange(best, &router);
    } else if (second_best == nullptr) {
      second_best = &router;
    }
  }
  if (best == nullptr) return;
  fallback_.store(second_best != nullptr ? second_best : best, std::memory_order_relaxed);
  selected_.store(best, std::memory_order_relaxed);
}

void NextHopSelector::probe_selected_router(bool has_send_failures,
                                            const std::function<bool(const Endpoint&)>& send_probe) {
  if (!has_send_failures && refused_.load(std::memory_order_relaxed) == nullptr) return;
  const Router* selected = selected_.load(std::memory_order_relaxed);
  const bool is_refused =
      selected != fallback_.load(std::memory_order_relaxed) && !send_probe(selected->tunnel_endpoint);
  refused_.store(is_refused ? selected : nullptr, std::memory_order_relaxed);
}

void NextHopSelector::try_other_router(const std::function<bool(const Endpoint&)>& send_probe) {
  if (send_probe(get_next_hop())) return;
  for (Router& router : routers_) {
    if (!router.is_candidate) continue;
    const bool is_accepted = send_probe(router.tunnel_endpoint);
    if (router.is_tried.exchange(is_accepted) || !is_accepted) continue;
    fallback_.store(&router, std::memory_order_relaxed);
    selected_.store(&router, std::memory_order_relaxed);
    return;
  }
}

bool NextHopSelector::has_other_router() const {
  return routers_.size() > 1 && std::ranges::any_of(routers_, &Router::is_configured_next_hop);
}

void NextHopSelector::check_forwarding(const std::function<bool(const Endpoint&)>& is_forwarding) {
  const Router* replacement = is_forwarding(configured_.tunnel_endpoint) ? &configured_ : nullptr;
  for (Router& router : routers_) {
    if (router.is_configured_next_hop) continue;
    router.is_forwarding = is_forwarding(router.tunnel_endpoint);
    if (replacement == nullptr && router.is_forwarding && router.is_selectable) replacement = &router;
  }
  for (Router& router : routers_) {
    if (!router.is_configured_next_hop) router.replacement = router.is_forwarding ? nullptr : replacement;
  }
}

}  // namespace seawall
