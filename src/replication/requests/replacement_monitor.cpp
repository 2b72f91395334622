#include "replication/requests/replacement_monitor.h"

namespace seawall::replication {
namespace {

/// A BFD session that is down sends one packet per second, so a router's sessions come up at different times.
constexpr Duration kSessionStartTimeout = std::chrono::seconds(3);
/// After this long without any router, the drained filter returns, because it may be the only node that reaches one.
constexpr Duration kRouterOutageTimeout = std::chrono::seconds(10);

}  // namespace

void ReplacementMonitor::update_restarting_routers(RouterSet served_routers) {
  RouterSet watched_routers = 0;
  RouterSet live_routers = served_routers;
  for (const NodeId voter : peers_.get_voters()) {
    const Summary& summary = peers_.get_peer(voter).summary;
    if (!peers_.is_answering(voter) || summary.health == Health::kDown || !summary.routing) continue;
    watched_routers |= voter_routers_[voter] |= summary.routing->usable_routers;
    live_routers |= summary.routing->usable_routers;
  }
  const RouterSet silent_routers = routers_ & watched_routers & ~live_routers;
  if (silent_routers != 0) router_silence_time_ = clock_.get_now();
  restarting_routers_ = (restarting_routers_ | silent_routers) & ~served_routers;
  if (clock_.has_elapsed(router_silence_time_, kSessionStartTimeout)) restarting_routers_ = 0;
}

void ReplacementMonitor::update_replacements() {
  const Instant now = clock_.get_now();
  const NodeSet& local_nodes = peers_.get_sites().get_local_nodes();
  const NodeSet used_filters = peers_.find_other_used_filters() & local_nodes;
  NodeSet members;
  NodeSet drained_filters;
  bool has_healthy_filter = false;
  for (const NodeId filter : peers_.get_filters()) {
    if (filter == peers_.get_local_id() || !local_nodes.test(filter)) continue;
    members.set(filter, store_.get_state().members.at(filter).incarnation != 0);
    if (!peers_.is_answering(filter)) continue;
    filter_answer_time_ = now;
    drained_filters.set(filter, peers_.get_peer(filter).summary.has_planned_drain());
    has_healthy_filter |= peers_.get_peer(filter).summary.health != Health::kDown;
  }
  for (const NodeId voter : peers_.get_voters()) {
    if (!peers_.is_answering(voter)) continue;
    voter_answer_time_ = now;
    drained_filters |= peers_.get_peer(voter).site.drained_filters.value_or(NodeSet());
  }
  if (used_filters.any()) {
    use_time_ = now;
    replacements_ = members | used_filters;
  }
  replacements_ &= ~drained_filters;

  const RouterSet served_routers = peers_.find_served_routers(used_filters);
  update_restarting_routers(served_routers);
  const bool is_router_outage =
      has_healthy_filter && restarting_routers_ != 0 && clock_.is_recent(use_time_, kRouterOutageTimeout);
  const bool is_replaced =
      (used_filters.any() || is_router_outage) && (routers_ & ~served_routers & ~restarting_routers_) == 0;
  const bool is_isolated = voter_answer_time_ != now && filter_answer_time_ <= voter_answer_time_ + kDiscoveryTime;
  if (is_replaced || is_isolated) replacement_time_ = now;
  are_missing_ = replacements_.any() && !is_replaced && !is_isolated;
  const Instant silence_start = std::max({voter_answer_time_, filter_answer_time_, clock_.get_resume_time()});
  are_unknown_ =
      replacements_.any() && !is_replaced && (are_unknown_ || clock_.has_elapsed(silence_start, kDiscoveryTime));
}

bool ReplacementMonitor::have_failed() const {
  return replacements_.any() &&
         clock_.has_elapsed(std::max(replacement_time_, clock_.get_resume_time()), kDiscoveryTime);
}

}  // namespace seawall::replication
