#include "replication/health/withdrawal_backoff.h"

#include <algorithm>

namespace seawall::replication {
namespace {

constexpr Duration kBackoffDurationMin = std::chrono::milliseconds(500);
constexpr uint32_t kDoublingCountMax = 6;
/// After this long in use, a node's next withdrawal counts as its first.
constexpr Duration kStableDuration = std::chrono::seconds(10);

}  // namespace

WithdrawalBackoff::WithdrawalBackoff(Core& core) : clock_(core.clock), peers_(core.peers), local_(core.local) {}

bool WithdrawalBackoff::has_backlog() const { return clock_.is_recent(backlog_time_, kCurrentLease); }

void WithdrawalBackoff::handle_backlog_age(Duration age) {
  if (age < kBacklogAgeMin) return;
  if (!has_backlog()) backlog_start_ = clock_.get_now();
  backlog_time_ = clock_.get_now();
  const NodeId local_id = peers_.get_local_id();
  // No other tracker would relieve one whose mirror does not follow BFD.
  if (local_.routing.fixed_mirror_trackers.value_or(NodeSet()).test(local_id)) return;
  if (age >= (peers_.is_filter(local_id) ? kOverflowAge : kTrackerBacklogAgeMax)) overflow_time_ = clock_.get_now();
}

bool WithdrawalBackoff::are_sufficient(NodeSet others, const SiteHealth& site) const {
  const NodeId local_id = peers_.get_local_id();
  const Roster& roster = peers_.get_roster();
  const NodeSet filters = roster.get_nodes(NodeKind::kFilter);
  const NodeSet role = peers_.get_sites().get_local_nodes() & (filters.test(local_id) ? filters : ~filters);
  // Filters that have failed or are drained do not use up the spare ones, as long as half of all remain.
  const size_t node_count =
      NodeSet(filters.test(local_id) ? site.used_filters.value_or(role) & role : role).set(local_id).count();
  const size_t other_count = (others.reset(local_id) & role).count();
  return other_count >= node_count - count_spare_nodes(node_count) && 2 * other_count >= role.count();
}

/// A flood reaches all filters at once, so the voter's answer must leave the others time to report their backlogs.
bool WithdrawalBackoff::is_too_slow(const Peer& voter) const {
  const SiteHealth& site = voter.site;
  return overflow_time_ >= backlog_start_ + kPollInterval && clock_.is_recent(overflow_time_, kPollInterval) &&
         voter.answered_poll_time >= backlog_start_ + kPollInterval &&
         are_sufficient(site.routed_nodes.value_or(NodeSet()) & ~site.backlogged_nodes.value_or(NodeSet()), site);
}

NodeSet WithdrawalBackoff::update_stable_nodes(const NodeSet& routed_nodes) {
  if (const NodeSet withdrawn = std::exchange(routed_nodes_, routed_nodes) & ~routed_nodes; withdrawn.any()) {
    for (const RosterEntry& node : peers_.get_roster().nodes) {
      if (withdrawn.test(node.id)) withdrawal_times_[node.id] = clock_.get_now();
    }
  }
  std::erase_if(withdrawal_times_,
                [this](const auto& item) { return clock_.has_elapsed(item.second, kStableDuration); });
  NodeSet stable_nodes = routed_nodes;
  for (const auto& [node, time] : withdrawal_times_) stable_nodes.reset(node);
  return stable_nodes;
}

Duration WithdrawalBackoff::compute_duration() const {
  if (withdrawal_count_ < 2) return {};
  return kBackoffDurationMin * (1U << std::min(withdrawal_count_ - 2, kDoublingCountMax));
}

void WithdrawalBackoff::start_backoff(Cause cause) {
  if (clock_.has_elapsed(routed_since_, kStableDuration)) withdrawal_count_ = 0;
  // A slow filter recovers as soon as it gets no traffic, so it waits even after its first withdrawal.
  withdrawal_count_ = std::max(withdrawal_count_ + 1, cause == Cause::kSlow ? 2U : 1U);
  routed_since_ = Instant::max();
  unhealthy_time_ = clock_.get_now();
  cause_ = cause;
}

void WithdrawalBackoff::update_backoff(const Peer* voter, bool is_eligible) {
  const Instant now = clock_.get_now();
  const NodeSet stable_nodes =
      update_stable_nodes(voter != nullptr ? voter->site.routed_nodes.value_or(NodeSet()) : routed_nodes_);
  if (local_.summary.is_draining) {
    cause_ = Cause::kNone;
    withdrawal_count_ = 0;
    routed_since_ = Instant::max();
    return;
  }
  if (cause_ == Cause::kNone) {
    const bool is_routed = local_.routing.ready_routers != 0 && is_eligible;
    if (is_routed) routed_since_ = std::min(routed_since_, now);
    if (routed_since_ == Instant::max()) return;
    if (is_routed && (voter == nullptr || !is_too_slow(*voter))) return;
    start_backoff(is_routed ? Cause::kSlow : Cause::kFlapping);
  }
  if (!is_eligible) unhealthy_time_ = now;
  // If the others flap too, as on a lossy network, holding this node would leave too few at their next withdrawal.
  if (voter != nullptr && !are_sufficient(cause_ == Cause::kSlow ? routed_nodes_ : stable_nodes, voter->site)) {
    --withdrawal_count_;
    cause_ = Cause::kNone;
  } else if (is_eligible && clock_.has_elapsed(unhealthy_time_, compute_duration()) && !has_backlog()) {
    cause_ = Cause::kNone;
  }
}

}  // namespace seawall::replication
