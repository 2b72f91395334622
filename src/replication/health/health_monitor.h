#pragma once

#include <string_view>

#include "replication/core/core.h"
#include "replication/health/catch_up_gate.h"
#include "replication/health/freshness.h"
#include "replication/health/mirror_monitor.h"
#include "replication/health/rejoin_backoff.h"
#include "replication/health/withdrawal_backoff.h"

namespace seawall::replication {

/// The first step towards readiness that a node has not completed.
enum class UnreadyStep : uint8_t {
  kNone,
  kStarting,
  kRemoved,
  kDraining,
  kFindingDonor,
  kLoadingSnapshot,
  kVerifyingTable,
  kBecomingCurrent,
  kJoining,
  kBecomingIntact,
  kCollectingSessions,
  kActivatingRules,
  kWaitingForFilters,
  kLowLinkMtu,
  kRejoinBackoff,
  kTooSlow,
  kFlapping,
};

std::string_view to_string(UnreadyStep step);

/// Decides the node's health and publishes the lease from which the packet path derives it.
///
/// Invariant: a ready filter has every session that was established over 250 ms ago, which Freshness proves. A degraded
/// one has every such session that a reachable node has, which CatchUpGate checks. Readiness is published as a
/// deadline, so it ends on time even if this thread stalls.
class HealthMonitor {
 public:
  HealthMonitor(Core& core, MirrorMonitor& mirror_monitor);

  void handle_reply(NodeId source, const Reply& reply);
  void handle_routing(const Routing& routing);
  void set_worker_stalled(bool is_stalled) { is_worker_stalled_ = is_stalled; }
  void handle_backlog_age(Duration age) { withdrawal_backoff_.handle_backlog_age(age); }
  void update_health();

  [[nodiscard]] const Lease& get_lease() const { return lease_; }
  [[nodiscard]] Instant get_last_proof_time() const { return last_proof_time_; }
  /// Returns the start of the current period in which routers use this node as a ready one, or Instant::max().
  [[nodiscard]] Instant get_ready_since() const { return std::max(ready_since_, routed_since_); }
  [[nodiscard]] UnreadyStep get_unready_step() const { return unready_step_; }
  [[nodiscard]] NodeSet find_peers_ahead() const { return gate_.find_peers_ahead(); }

 private:
  [[nodiscard]] UnreadyStep find_unready_step() const;
  /// The interface silently drops frames above its MTU. The routers' MTU is unknown, so that of most voters stands for
  /// it.
  [[nodiscard]] bool has_low_link_mtu() const;
  void update_service(Lease& lease, bool is_ready);
  /// Returns the instant until which the running rule set permits readiness.
  Instant compute_rule_deadline(bool was_ready);
  /// Returns true while the lease has lapsed only for a stall of this thread, and its next polls may still renew it.
  [[nodiscard]] bool is_resuming() const;
  bool must_wait_for_other_filters();
  void update_join_request();
  /// Every ready filter is a member, and ready nodes agree on the members. A degraded filter cannot tell a dead peer
  /// from a cut-off one that routers use too, so it counts them all. Neither counts a peer that a voter reports as
  /// drained, and a ready filter does not count one that a voter reports as unrouted.
  [[nodiscard]] uint32_t count_filters_in_use(bool is_ready) const;
  /// Returns the voter whose view of the site this node accepts.
  [[nodiscard]] std::optional<NodeId> find_site_source() const;
  void update_site(Lease& lease);
  void update_withdrawal_backoff();
  /// Updates LocalState::is_partly_connected. Of the other trackers that another voter names as usable, returns those
  /// that this one hears and, unless that leaves none, that hear all the others.
  NodeSet update_tracker_links();
  void update_summary();

  Environment& environment_;
  Clock& clock_;
  const Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  LocalState& local_;
  Outbox& outbox_;
  Freshness freshness_;
  CatchUpGate gate_;
  RejoinBackoff rejoin_backoff_;
  WithdrawalBackoff withdrawal_backoff_;
  MirrorMonitor& mirror_monitor_;
  /// When a router may last have had the `ready` session of the previous process.
  Instant last_proof_time_;  ///< The highest basis so far, or the start of this process.
  Instant stale_session_time_;
  Lease lease_;
  SiteHealth site_;
  Instant basis_ = kNever;
  /// When a new session could last have reached this node.
  Instant insert_time_ = kNever;
  /// When this tracker last heard every one that another voter names as usable.
  Instant fully_connected_time_ = kNever;
  Instant ready_since_ = Instant::max();
  Instant last_ready_time_ = kNever;
  /// When the poll that `site_` answers was sent, plus the delay of its link.
  Instant site_poll_time_ = kNever;
  Instant routed_since_ = Instant::max();
  /// After a cancelled leave, the node serves only once a verified peer has answered its new incarnation.
  uint64_t witnessed_incarnation_;
  bool has_served_ = false;
  bool is_worker_stalled_ = false;
  Instant eligible_since_ = kNever;
  /// A filter that waits for the others has no grace period for a swap of the rules, which does not restart its wait.
  bool is_swapping_during_wait_ = false;
  Instant rules_outdated_since_ = kNever;
  UnreadyStep unready_step_ = UnreadyStep::kStarting;
};

}  // namespace seawall::replication
