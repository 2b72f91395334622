#include "replication/core/peer_table.h"

#include <algorithm>

#include "replication/model/options.h"

namespace seawall::replication {

PeerTable::PeerTable(const Clock& clock, NodeId local_id, const Roster& roster)
    : clock_(clock), local_id_(local_id), peers_(kNodeCountMax) {
  validate_roster(roster);
  set_roster(roster);
  SEAWALL_ASSERT(is_listed(local_id));
}

void PeerTable::set_roster(const Roster& roster) {
  roster_ = roster;
  sites_.set_roster(roster, local_id_);
  listed_set_ = roster.get_nodes();
  voter_set_ = roster.get_nodes(NodeKind::kVoter);
  filter_set_ = roster.get_nodes(NodeKind::kFilter);
  voters_.clear();
  filters_.clear();
  for (NodeId node = 0; node < kNodeCountMax; ++node) {
    if (is_voter(node)) voters_.push_back(node);
    if (is_filter(node)) filters_.push_back(node);
    if (!is_listed(node)) peers_.at(node) = {};
  }
}

Duration PeerTable::get_batch_interval() const {
  constexpr int64_t kFiltersPerInterval = 8;
  return kBatchIntervalMin * std::clamp<int64_t>(std::ssize(filters_), kFiltersPerInterval, 64) / kFiltersPerInterval;
}

Duration PeerTable::compute_quorum_delay() const {
  if (!sites_.has_several_sites()) return {};
  Duration shortest = kSiteRoundTripMax;
  Duration second_shortest = kSiteRoundTripMax;
  for (const NodeId voter : voters_) {
    if (!is_reachable(voter) || !get_peer(voter).summary.is_intact) continue;
    second_shortest = std::min(second_shortest, std::max(shortest, sites_.get_link_delay(voter)));
    shortest = std::min(shortest, sites_.get_link_delay(voter));
  }
  return second_shortest;
}

bool PeerTable::hears_trackers(NodeId node, const NodeSet& trackers) const {
  // Only the primary excludes trackers, so every other one names all the trackers that it hears.
  const Peer& peer = get_peer(node);
  NodeSet heard_trackers = is_voter(node) ? peer.site.usable_trackers : peer.report.usable_trackers.value_or(trackers);
  return (trackers & sites_.get_site_nodes(node) & ~heard_trackers.set(node)).none();
}

NodeSet PeerTable::find_used_filters(Duration silence_max) const {
  const bool has_bfd = std::ranges::any_of(
      roster_.nodes, [this](const RosterEntry& node) { return get_peer(node.id).routed_time != kNever; });
  NodeSet filters;
  for (const NodeId filter : filters_) {
    const Summary& summary = get_peer(filter).summary;
    const bool is_routed =
        !has_bfd || !summary.routing || summary.routing->listed_routers == 0 || summary.routing->usable_routers != 0;
    const bool is_heard = clock_.is_recent_excluding_stall(get_peer(filter).summary_time, silence_max);
    filters.set(filter, is_heard && summary.health != Health::kDown && is_routed);
  }
  return filters;
}

NodeSet PeerTable::find_other_used_filters() const {
  NodeSet filters = find_used_filters(kPeerTimeout);
  // A delayed reply may come from a filter that has died since.
  for (const NodeId filter : filters_) filters.set(filter, filters.test(filter) && is_answering(filter));
  // A filter polls only some other filters at a time, but a voter hears them all.
  for (const NodeId voter : voters_) {
    if (is_answering(voter)) filters |= get_peer(voter).site.used_filters.value_or(NodeSet());
  }
  return filters.reset(local_id_);
}

RouterSet PeerTable::find_served_routers(const NodeSet& filters) const {
  RouterSet routers = 0;
  for (const NodeId filter : filters_) {
    if (!filters.test(filter)) continue;
    const std::optional<Routing>& routing = get_peer(filter).summary.routing;
    routers |= sites_.is_local(filter) && is_answering(filter) && routing ? routing->usable_routers : ~RouterSet{0};
  }
  return routers;
}

NodeSet PeerTable::find_unrouted_filters() const {
  NodeSet filters;
  bool has_routed_filter = false;
  for (const NodeId filter : filters_) {
    const std::optional<Routing>& routing = get_peer(filter).summary.routing;
    if (!routing || !is_reachable(filter)) continue;
    has_routed_filter |= routing->is_ready_at_every_router();
    filters.set(filter, routing->listed_routers != 0 && routing->ready_routers == 0);
  }
  return has_routed_filter ? filters : NodeSet();
}

uint8_t PeerTable::find_lowest_wire_version() const {
  uint8_t version = kWireFormatVersion;
  for (const RosterEntry& node : roster_.nodes) {
    const Summary& summary = get_peer(node.id).summary;
    // Only voters and their peers hear each other all the time. Another node may have been upgraded since.
    if (!is_voter(local_id_) && !is_voter(node.id) && !is_reachable(node.id)) continue;
    version = std::min(version, summary.wire_version.value_or(version));
  }
  return version;
}

uint8_t PeerTable::find_cluster_wire_version() const {
  uint8_t version = find_lowest_wire_version();
  for (const NodeId voter : voters_) {
    if (is_reachable(voter)) version = std::min(version, get_peer(voter).site.wire_version.value_or(version));
  }
  return version;
}

std::vector<std::string> PeerTable::list_nodes_of_unknown_release() const {
  std::vector<std::string> names;
  for (const RosterEntry& node : roster_.nodes) {
    const Summary& summary = get_peer(node.id).summary;
    if (!summary.wire_version || summary.stop_kind || (summary.is_draining && !is_reachable(node.id)))
      names.push_back(node.name);
  }
  return names;
}

uint64_t PeerTable::find_site_rule_version() const {
  uint64_t highest = 0;
  for (const RosterEntry& node : roster_.nodes) {
    const Peer& peer = get_peer(node.id);
    const uint64_t version = peer.site.running_rule_version.value_or(0);
    if (is_reachable(node.id) && version <= peer.summary.loaded_rule_version) highest = std::max(highest, version);
  }
  return highest;
}

void PeerTable::set_local_routers(const std::vector<uint64_t>& router_ids) {
  if (std::ranges::mismatch(router_ids, router_ids_).in1 != router_ids.end()) router_ids_ = router_ids;
}

void PeerTable::renumber_routers(Routing& routing) {
  constexpr size_t kBitCount = std::numeric_limits<RouterSet>::digits;
  if (std::ranges::mismatch(routing.router_ids, router_ids_).in1 == routing.router_ids.end()) return;
  const auto renumber_set = [&](RouterSet& routers) {
    const RouterSet original = std::exchange(routers, 0);
    for (size_t bit = 0; bit < std::min(routing.router_ids.size(), kBitCount); ++bit) {
      const size_t index = std::ranges::find(router_ids_, routing.router_ids[bit]) - router_ids_.begin();
      if (index == kBitCount) continue;
      if (index == router_ids_.size()) router_ids_.push_back(routing.router_ids[bit]);
      routers |= ((original >> bit) & 1) << index;
    }
  };
  renumber_set(routing.listed_routers);
  renumber_set(routing.ready_routers);
  renumber_set(routing.usable_routers);
  if (routing.retired_routers) renumber_set(*routing.retired_routers);
}

void PeerTable::record_summary(NodeId source, const Summary& summary) {
  Peer& peer = peers_.at(source);
  if (peer.summary.incarnation != summary.incarnation) peer = {};
  peer.summary = summary;
  if (peer.summary.routing) renumber_routers(*peer.summary.routing);
  peer.summary_time = clock_.get_now();
  if (summary.routing.value_or(Routing{}).ready_routers != 0) peer.routed_time = clock_.get_now();
}

bool PeerTable::has_timely_polls(NodeId node) const {
  const Peer& peer = get_peer(node);
  return clock_.is_recent(peer.report_time, kCurrentLease) &&
         (peer.has_undelayed_poll || peer.report_time >= peer.polling_since + kCurrentLease + kPollInterval);
}

void PeerTable::record_poll(NodeId source, const Poll& poll) {
  Peer& peer = peers_.at(source);
  peer.report = poll.report;
  if (peer.report_time != kNever && clock_.has_elapsed(peer.report_time, kCurrentLease)) {
    peer.polling_since = clock_.get_now();
    peer.has_undelayed_poll = false;
  }
  if (peer.report_time != kNever && clock_.has_elapsed(peer.report_time, kMemberLease))
    peer.long_silence_end = clock_.get_now();
  peer.report_time = clock_.get_now();
  if (peer.timely_poll_arrival_time != kNever && poll.send_time >= peer.timely_poll_send_time) {
    // The bound allows for a fast clock at the peer and a slow one here. A delay below the limit causes no silence.
    const Duration delay_max = convert_from_slow_clock(clock_.get_now() - peer.timely_poll_arrival_time) -
                               convert_from_fast_clock(poll.send_time - peer.timely_poll_send_time);
    peer.has_undelayed_poll |= delay_max < kCurrentLease - kPollInterval;
  }
  if (!has_timely_polls(source)) return;
  peer.timely_poll_arrival_time = clock_.get_now();
  peer.timely_poll_send_time = poll.send_time;
}

void PeerTable::record_reply(NodeId source, const Reply& reply) {
  Peer& peer = peers_.at(source);
  peer.answered_poll_time = reply.poll_send_time;
  peer.round_trip = clock_.get_now() - reply.poll_send_time;
  sites_.record_round_trip(source, peer.round_trip, clock_.get_now());
  peer.site = reply.site;
  peer.extra_set_ids = reply.extra_set_ids.value_or(std::vector<uint64_t>());
  peer.copied_set_ids = reply.copied_set_ids.value_or(std::vector<uint64_t>());
}

}  // namespace seawall::replication
