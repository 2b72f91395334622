#include "replication/health/rejoin_backoff.h"

#include <algorithm>

namespace seawall::replication {
namespace {

constexpr uint64_t kTableUsagePercentMin = 95;
constexpr Duration kBackoffDurationMin = std::chrono::seconds(5);
constexpr uint32_t kDoublingCountMax = 7;

}  // namespace

RejoinBackoff::RejoinBackoff(Core& core)
    : table_(core.table),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local) {}

void RejoinBackoff::update_backoff(const SiteHealth& site) {
  is_active_ = false;
  // A process that returns from a pause or a network partition has not crashed, and its report ends its hold.
  was_member_ |= local_.is_member();
  if (was_member_ || !local_.summary.is_current) return;
  const ReplicatedState& state = store_.get_state();
  if (start_time_ == kNever) {
    start_time_ = clock_.get_now();
    start_tick_ = state.clock.tick;
  }
  // Each tick restarts the hold while a router may use a lost node, and only that node's join ends this.
  const bool is_hold_restarting = state.hold_start == state.clock.tick && state.clock.tick - start_tick_ > 1;
  // The first filter announces its site, whose routers may then use any node that is still missing.
  const bool is_site_returning = update_site_return();
  is_active_ = clock_.is_recent(start_time_, compute_duration()) && !is_hold_restarting && !is_site_returning &&
               table_.get_counts().total * 100 >= state.max_sessions * kTableUsagePercentMin && !is_node_needed(site);
}

bool RejoinBackoff::update_site_return() {
  const SiteMap& sites = peers_.get_sites();
  const bool has_member_filter = std::ranges::any_of(peers_.get_filters(), [&](NodeId filter) {
    return sites.is_local(filter) && store_.get_state().members.at(filter).incarnation != 0;
  });
  was_site_without_filter_ |= !has_member_filter;
  return sites.has_several_sites() && was_site_without_filter_ && has_member_filter;
}

Duration RejoinBackoff::compute_duration() const {
  const Member& member = store_.get_state().members.at(peers_.get_local_id());
  if (member.incarnation == 0 && member.lost_incarnation == 0) return {};  // The predecessor has left.
  // The log may not yet record the loss of the predecessor.
  const uint32_t loss_count = member.loss_count + (member.incarnation != 0 ? 1 : 0);
  return loss_count < 2 ? Duration{} : kBackoffDurationMin * (1U << std::min(loss_count - 2, kDoublingCountMax));
}

bool RejoinBackoff::is_node_needed(const SiteHealth& site) const {
  if (peers_.is_filter(peers_.get_local_id())) return 2 * size_t{site.ready_filter_count} < peers_.get_filters().size();
  NodeCounts ready = peers_.count_nodes([this](NodeId node) {
    return peers_.is_reachable(node) && peers_.get_peer(node).summary.health == Health::kReady;
  });
  ready.filter_count = site.ready_filter_count;
  // An excluded voter replaces a failed one only through a recovery, which may need most filters.
  return 2 * ready.voter_count < peers_.get_voters().size() ||
         (view_.is_excluded() && !peers_.get_quorums().is_partial_recovery_quorum(ready));
}

}  // namespace seawall::replication
