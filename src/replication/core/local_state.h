#pragma once

#include "replication/core/site_data.h"
#include "replication/core/view_state.h"

namespace seawall::replication {

/// The state of a disk image that a starting voter has not read yet.
enum class ImageDeferral : uint8_t {
  kNone,
  kProtected,   ///< It may be the last copy of its sessions.
  kSuperseded,  ///< A reachable process has all of them.
};

/// What this node concludes about itself and tells its peers. Each field has one writer, and every other sub-protocol
/// holds a const reference.
class LocalState {
 public:
  LocalState(const Clock& clock, const PeerTable& peers, const Store& store, const ViewState& view)
      : clock_(clock), peers_(peers), store_(store), view_(view) {}

  /// Returns `summary` with the fields that follow from the store and the view.
  [[nodiscard]] Summary summarize() const;
  /// Assesses this node and those that it hears.
  [[nodiscard]] SiteData assess_reachable_data() const;
  [[nodiscard]] bool is_member() const;
  /// Returns true if this node is current, in a view that awaits no node. It then lacks nothing that another holds.
  [[nodiscard]] bool is_complete() const { return summary.is_current && store_.get_state().awaited_nodes.none(); }
  /// Returns true if `peer` holds a rule set that is not yet both active in this node's log and held by this node.
  [[nodiscard]] bool lacks_rules_of(const Summary& peer) const;
  /// Returns true if the replicated capacity is above this node's. It then neither follows the log, leads nor serves.
  [[nodiscard]] bool lacks_capacity() const { return store_.get_state().max_sessions > report.max_sessions; }
  [[nodiscard]] Store::DirtyBits get_dirty_bit_policy() const;
  /// Returns the shortest time between two batches or submissions of inserts. Each one wakes several threads on every
  /// voter, so a node whose workers need the CPU time sends fewer. See journal/tracker-costs.md.
  [[nodiscard]] Duration get_batch_interval_min() const {
    return has_busy_worker ? kBusyBatchInterval : kBatchIntervalMin;
  }

  /// Without the fields that summarize() derives.
  Summary summary;
  ObserverReport report;
  Routing routing;
  uint64_t confirmed_flow_count = 0;
  /// Written by MirrorMonitor: a mirror that is not spread over the trackers is in use, so some are rightly silent.
  bool is_mirror_unspread = false;
  /// Written by HealthMonitor: covered entries may lose their dirty bit before this instant.
  Instant clear_dirty_until = kNever;
  /// Written by HealthMonitor: the log is running but this node trails it, so background work should yield.
  bool is_lagging = false;
  /// Written by HealthMonitor: for kResponseTimeout, this tracker has not heard one that another voter names as usable.
  bool is_partly_connected = false;
  /// Written by RuleRunner: an earlier process may have run this version, so a lower one does not permit readiness.
  uint64_t ready_rule_version_min = UINT64_MAX;
  /// Written by RuleRunner: a recovery awaits the log's stored rule set, and too few nodes have stored it in time.
  bool is_recovery_stalled = false;
  /// Written by ExtraSessionExchange: the reachable nodes whose extra sessions this filter is still fetching.
  NodeSet unfetched_holders;
  /// The subset that offered them before this filter had any. The others may hold only copies of its own.
  NodeSet first_unfetched_holders;
  /// The subset that has every set of extra sessions that this filter has, and another one.
  NodeSet superset_holders;
  /// The subset that has only copies from sets that this filter holds completely.
  NodeSet copy_holders;
  /// Written by ExtraSessionExchange: the sets of extra sessions that this node holds completely, in ascending order.
  std::vector<uint64_t> extra_set_ids;
  /// Likewise, the sets of which it may have fetched any session, even in an incomplete transfer.
  std::vector<uint64_t> copied_set_ids;
  /// Written by Drain: this drained filter serves as a degraded one, because it knows of no replacement.
  bool is_standby = false;
  /// The last incarnation that was drawn only to start a hold. The one before it has not asked to leave.
  uint64_t forced_incarnation = 0;
  bool has_worker_backlog = false;
  bool has_busy_worker = false;
  /// The disk has an image that this process could not read to its end.
  bool has_unread_image = false;
  /// Written by DeferredImage.
  ImageDeferral image_deferral = ImageDeferral::kNone;
  Instant bootstrap_deadline = kNever;
  /// Written by ImageWriter: the version that this filter's disk has, or is about to have.
  Version stored_last_insert;
  /// Written by RosterDiscovery: the nodes outside this voter's roster that may have been added after its disk's time.
  NodeSet unlisted_nodes;

 private:
  const Clock& clock_;
  const PeerTable& peers_;
  const Store& store_;
  const ViewState& view_;
};

}  // namespace seawall::replication
