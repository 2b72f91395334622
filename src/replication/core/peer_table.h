#pragma once

#include <algorithm>
#include <vector>

#include "replication/core/clock.h"
#include "replication/core/site_map.h"
#include "replication/model/messages.h"
#include "replication/model/quorum.h"

namespace seawall::replication {

/// What this node last heard from one incarnation of another. A voter also polls itself.
struct Peer {
  Summary summary;
  Instant summary_time = kNever;
  ObserverReport report;
  Instant report_time = kNever;
  /// The arrival of the first poll after the last silence.
  Instant polling_since = kNever;
  /// A poll since then has proved by its send time that it was not delayed.
  bool has_undelayed_poll = false;
  /// Of the last poll that was timely: its arrival, and its send time on the peer's clock.
  Instant timely_poll_arrival_time = kNever;
  Instant timely_poll_send_time = kNever;
  /// The same for a silence of over kMemberLease.
  Instant long_silence_end = kNever;
  /// When the peer last reported that some router uses it as a ready node.
  Instant routed_time = kNever;
  /// When this node sent the last poll that the peer answered, and how long the answer took.
  Instant answered_poll_time = kNever;
  Duration round_trip{};
  Instant subscription_time = kNever;  ///< When this node last asked the peer for its log.
  SiteHealth site;
  std::vector<uint64_t> extra_set_ids;
  std::vector<uint64_t> copied_set_ids;
};

/// The nodes of the roster, and what this node has heard from each.
class PeerTable {
 public:
  PeerTable(const Clock& clock, NodeId local_id, const Roster& roster);

  [[nodiscard]] NodeId get_local_id() const { return local_id_; }
  [[nodiscard]] const Roster& get_roster() const { return roster_; }
  [[nodiscard]] const SiteMap& get_sites() const { return sites_; }
  [[nodiscard]] const std::vector<NodeId>& get_voters() const { return voters_; }
  [[nodiscard]] const std::vector<NodeId>& get_filters() const { return filters_; }
  [[nodiscard]] bool is_listed(NodeId node) const { return node < kNodeCountMax && listed_set_.test(node); }
  [[nodiscard]] bool is_voter(NodeId node) const { return voter_set_.test(node); }
  [[nodiscard]] bool is_filter(NodeId node) const { return filter_set_.test(node); }
  [[nodiscard]] Quorums get_quorums() const { return Quorums({voters_.size(), filters_.size()}); }
  template <typename Predicate>
  [[nodiscard]] NodeCounts count_nodes(Predicate is_counted) const {
    return {static_cast<size_t>(std::ranges::count_if(voters_, is_counted)),
            static_cast<size_t>(std::ranges::count_if(filters_, is_counted))};
  }
  /// Each batch costs a write and a wake-up for every filter, so the interval between batches grows with their number.
  [[nodiscard]] Duration get_batch_interval() const;
  /// Returns the link delay within which this node reaches two voters: that of a commit, and of a proof of currency.
  [[nodiscard]] Duration compute_quorum_delay() const;

  [[nodiscard]] const Peer& get_peer(NodeId node) const { return peers_.at(node); }
  [[nodiscard]] bool is_reachable(NodeId node) const {
    return clock_.is_recent_excluding_stall(get_peer(node).summary_time, kPeerTimeout);
  }
  /// Returns false for the first polls after a silence, unless their send times rule out a delay. A delayed poll claims
  /// a lease that has ended.
  [[nodiscard]] bool has_timely_polls(NodeId node) const;
  /// Returns true if the links to and from `node` both work, and without a long delay.
  [[nodiscard]] bool is_answering(NodeId node) const {
    return is_reachable(node) &&
           clock_.is_recent(get_peer(node).answered_poll_time, kPeerTimeout + sites_.get_link_delay(node));
  }
  /// Returns true if a request to `node` can be answered, however slowly. A voter does not poll most nodes, so it can
  /// only tell that it hears them.
  [[nodiscard]] bool can_fetch_from(NodeId node) const {
    const Peer& peer = get_peer(node);
    return is_reachable(node) && ((is_voter(local_id_) && !is_voter(node)) ||
                                  clock_.is_recent(peer.answered_poll_time + peer.round_trip, kPeerTimeout));
  }
  /// Returns true if the tracker `node`, which is not the primary, last reported to hear all others of `trackers`
  /// at its site.
  [[nodiscard]] bool hears_trackers(NodeId node, const NodeSet& trackers) const;
  /// Defines the filters in use: by a summary from the last `silence_max`, each is `ready` or `degraded` and, unless
  /// the site has never used BFD, has a router's session. A caller that relies on them passes kPeerTimeout. One that
  /// must not leave them behind passes kMemberLease, because an overloaded filter is heard late and still gets traffic.
  [[nodiscard]] NodeSet find_used_filters(Duration silence_max) const;
  /// Returns the filters in use, other than this node, that this node or a voter that answers it hears.
  [[nodiscard]] NodeSet find_other_used_filters() const;
  /// Returns the routers that have a session with one of `filters`, or all routers if the sessions of one are unknown,
  /// or if one is at another site, to which a router's traffic moves when it withdraws its announcement.
  [[nodiscard]] RouterSet find_served_routers(const NodeSet& filters) const;
  /// Returns the reachable filters without any router's `ready` session, provided that another one has that of every
  /// router. Otherwise a router may ignore BFD, or use `degraded` filters.
  [[nodiscard]] NodeSet find_unrouted_filters() const;
  /// Returns the lowest wire version among the last summaries of the nodes that this one has heard.
  [[nodiscard]] uint8_t find_lowest_wire_version() const;
  /// The same, including the nodes that the reachable voters have heard.
  [[nodiscard]] uint8_t find_cluster_wire_version() const;
  /// Returns the names of the nodes whose next process may be of another release: those that this voter has never
  /// heard, and those that are stopping or have stopped on request. A crashed node keeps the release that it reported.
  [[nodiscard]] std::vector<std::string> list_nodes_of_unknown_release() const;
  /// Returns the highest rule version that a reachable peer has heard a node run, and that is at most the version which
  /// that peer has compiled. It exceeds the active version if filters have run a set that too few nodes can store.
  [[nodiscard]] uint64_t find_site_rule_version() const;

  void set_roster(const Roster& roster);
  void set_local_routers(const std::vector<uint64_t>& router_ids);
  /// Renumbers the summary's routers, so that a bit means the same in all peers' sets and in this node's.
  void record_summary(NodeId source, const Summary& summary);
  /// These two follow record_summary() for the same message.
  void record_poll(NodeId source, const Poll& poll);
  void record_reply(NodeId source, const Reply& reply);
  void record_subscription(NodeId node) { peers_.at(node).subscription_time = clock_.get_now(); }
  void mark_unreachable(NodeId node) { peers_.at(node).summary_time = kNever; }

 private:
  void renumber_routers(Routing& routing);

  const Clock& clock_;
  NodeId local_id_;
  Roster roster_;
  SiteMap sites_;
  std::vector<NodeId> voters_;
  std::vector<NodeId> filters_;
  NodeSet listed_set_;
  NodeSet voter_set_;
  NodeSet filter_set_;
  std::vector<Peer> peers_;
  /// This node's routers, then those that only peers list.
  std::vector<uint64_t> router_ids_;
};

}  // namespace seawall::replication
