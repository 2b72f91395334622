#include "replication/health/late_replies.h"

#include <algorithm>
#include <utility>

namespace seawall::replication {

/// A voter that has stalled names no filter until it has read their polls, so a late removal must last kPeerTimeout.
/// One that is not current may share this node's slow link, and miss the other filters' polls for that reason.
void LateReplies::record_reply(NodeId source) {
  if (!peers_.is_voter(source)) return;
  const Peer& peer = peers_.get_peer(source);
  if (!peer.summary.is_current) {
    voter_reports_.erase(source);
    return;
  }
  const NodeSet used_filters = peer.site.used_filters.value_or(NodeSet());
  VoterReport& report = voter_reports_[source];
  const NodeSet changed_filters = std::exchange(report.used_filters, used_filters) ^ used_filters;
  for (const NodeId filter : peers_.get_filters()) {
    if (used_filters.test(filter)) {
      report.removals.erase(filter);
    } else if (changed_filters.test(filter)) {
      report.removals[filter] = {peer.answered_poll_time, clock_.get_now() + kPeerTimeout};
    }
  }
  if (!peers_.is_answering(source)) return;
  for (auto& [filter, removal] : report.removals) removal.effective_time = kNever;
}

Instant LateReplies::find_removal_time(NodeId filter) const {
  Instant poll_time = kNever;
  for (const auto& [voter, report] : voter_reports_) {
    const auto removal = report.removals.find(filter);
    if (removal != report.removals.end() && clock_.get_now() >= removal->second.effective_time) {
      poll_time = std::max(poll_time, removal->second.poll_time);
    }
  }
  return poll_time;
}

void LateReplies::record_replacement(NodeId source) {
  if (find_named_filters(source).none()) return;
  query_start_time_ = std::min(query_start_time_, clock_.get_now());
  expiry_time_ = std::max(expiry_time_, clock_.get_now() + compute_timeout(source));
  is_confirmed_ |= peers_.get_peer(source).answered_poll_time >= query_start_time_ + kDiscoveryTime;
}

void LateReplies::record_router_answer() {
  if (has_evidence()) query_start_time_ = clock_.get_now();
  is_confirmed_ = false;
}

void LateReplies::update_evidence(bool is_behind) {
  if (is_behind && (is_confirmed_ ? find_named_filters().any() : clock_.get_now() < expiry_time_)) return;
  query_start_time_ = Instant::max();
  expiry_time_ = kNever;
  is_confirmed_ = false;
}

bool LateReplies::may_stream(NodeId node) const {
  const Peer& peer = peers_.get_peer(node);
  return peer.subscription_time != kNever && peer.subscription_time >= peer.answered_poll_time;
}

/// Replies that wait behind batches arrive with gaps of up to their own delay. That of a new stream is not yet known,
/// so the slowest connection stands for it.
Duration LateReplies::compute_timeout(NodeId node) const {
  Duration delay = peers_.get_peer(node).round_trip;
  if (may_stream(node)) {
    for (const RosterEntry& other : peers_.get_roster().nodes) {
      delay = std::max(delay, peers_.get_peer(other.id).round_trip);
    }
  }
  return kPeerTimeout + std::min(delay, kProgressTimeout);
}

bool LateReplies::is_heard(NodeId node) const {
  return clock_.is_recent(peers_.get_peer(node).summary_time, compute_timeout(node));
}

NodeSet LateReplies::find_named_filters(NodeId source) const {
  NodeSet filters;
  if (peers_.is_voter(source)) filters = peers_.get_peer(source).site.used_filters.value_or(NodeSet());
  if (peers_.is_filter(source)) filters.set(source, peers_.find_used_filters(compute_timeout(source)).test(source));
  return filters.reset(peers_.get_local_id());
}

/// The newest evidence decides. So a filter does not count if it has answered after a voter and then fallen silent on a
/// connection without a stream, or if a voter has removed it after the replies that are queued on slower connections.
NodeSet LateReplies::find_named_filters() const {
  NodeSet filters;
  for (const NodeId filter : peers_.get_filters()) {
    const Instant removal_time = find_removal_time(filter);
    const Instant poll_time_min = may_stream(filter) ? kNever : peers_.get_peer(filter).answered_poll_time;
    const auto is_witness = [&](NodeId node) {
      const Instant poll_time = peers_.get_peer(node).answered_poll_time;
      return is_heard(node) && poll_time >= poll_time_min && poll_time > removal_time &&
             find_named_filters(node).test(filter);
    };
    filters.set(filter, is_witness(filter) || std::ranges::any_of(peers_.get_voters(), is_witness));
  }
  return filters;
}

NodeSet LateReplies::find_used_filters() const {
  const auto is_timely = [this](NodeId voter) {
    return peers_.is_answering(voter) && peers_.get_peer(voter).summary.is_current;
  };
  return is_confirmed_ && std::ranges::none_of(peers_.get_voters(), is_timely) ? find_named_filters() : NodeSet();
}

}  // namespace seawall::replication
