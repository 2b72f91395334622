#pragma once

#include <map>

#include "replication/catch_up/stream_server.h"
#include "replication/catch_up/subscriber.h"
#include "replication/core/core.h"

namespace seawall::replication {

/// Sends polls and answers them. A poll carries the sender's summary, its report and its subscription; it is the
/// protocol's only heartbeat.
///
/// A node polls the voters and its upstream. While no two intact voters vouch for the log, any node may be ahead, so it
/// also polls the others. A reply echoes the poll's send time, so its age is known without comparing two clocks.
class Poller {
 public:
  Poller(Core& core, StreamServer& stream_server, const Subscriber& subscriber);

  void handle_poll(NodeId source, const Poll& poll);
  /// Returns false if `reply` answers no poll of this process.
  bool handle_reply(NodeId source, const Reply& reply);
  void send_polls();

 private:
  [[nodiscard]] bool must_search() const;
  const SiteHealth& get_site_health();
  /// Returns the part of SiteHealth::routed_nodes for `group`, the nodes of one role at one site.
  [[nodiscard]] NodeSet find_routed_nodes(const NodeSet& group) const;
  [[nodiscard]] NodeSet find_starting_site_filters(const NodeSet& routed_nodes) const;
  /// Returns `preferred`, and the nodes of `fallback` at the sites that have none of those.
  [[nodiscard]] NodeSet prefer_at_each_site(const NodeSet& preferred, const NodeSet& fallback) const;
  /// Returns those of `trackers` that have not heard another one for a while. They would miss its flow summaries.
  NodeSet find_partly_connected_trackers(const NodeSet& trackers);

  const SessionTable& table_;
  const Counters& counters_;
  Clock& clock_;
  const Store& store_;
  PeerTable& peers_;
  ViewState& view_;
  const LocalState& local_;
  Outbox& outbox_;
  StreamServer& stream_server_;
  const Subscriber& subscriber_;
  Instant start_time_;
  Instant first_poll_time_ = Instant::max();  ///< Later than start_time_ by the loading of the table.
  Instant poll_time_ = kNever;
  Instant search_time_ = kNever;
  Instant late_peer_poll_time_ = kNever;
  Instant link_test_time_ = kNever;
  View applied_view_;
  uint64_t polled_change_count_ = 0;    ///< Counters::changes_applied at the last poll.
  uint64_t interval_change_count_ = 0;  ///< Its increase between the last two polls.
  bool is_poll_due_ = false;
  bool was_eligible_ = false;
  SiteHealth site_;
  Instant site_time_ = kNever;
  std::map<NodeId, Instant> tracker_ready_times_;
  std::map<NodeId, Instant> link_failure_times_;
};

}  // namespace seawall::replication
