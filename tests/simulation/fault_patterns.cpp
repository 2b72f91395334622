#include "tests/simulation/fault_patterns.h"

#include <algorithm>

#include "replication/model/view_chain.h"
#include "tests/simulation/random_faults.h"

namespace seawall::simulation {
namespace {

using replication::NodeKind;
using enum FaultKind;

/// Draws the roles and times that the patterns share, and has one method for each pattern.
class PatternBuilder {
 public:
  PatternBuilder(Scenario& scenario, Random& random) : scenario_(scenario), random_(random) {}

  /// Two voters commit sessions that few filters get. One of the two restarts and joins the other side.
  void add_isolated_holder() {
    add_fault(kPartition, start_, gap_, first_ | second_ | minority_);
    add_kill(start_ + gap_, outage_, second_);
    add_fault(kPartition, start_ + gap_, length_, first_ | minority_);
  }

  /// The same after view changes on the isolated side, so that the abandoned branch has the higher view count.
  void add_abandoned_views() {
    add_fault(kPause, start_ + 100ms, 400ms, first_);
    add_fault(kPause, start_ + 900ms, 400ms, second_);
    gap_ += 1500ms;
    add_isolated_holder();
  }

  /// One voter is gone, one restarts, and the third fails during the recovery view.
  void add_interrupted_recovery() {
    add_fault(kKill, start_, kForever, first_);
    add_kill(start_ + gap_, outage_, second_);
    add_fault(random_.draw_one({kKill, kPartition}), start_ + gap_, outage_, third_).trigger = Trigger::kFence;
  }

  void add_recovery_on_broken_links() {
    add_kill(start_, outage_, first_ | second_);
    add_kill(start_, outage_, random_.draw_one({first_, third_})).trigger = Trigger::kFence;
    add_fault(kRandomLinks, start_, gap_, {});
  }

  /// A candidate fences the filters and dies, and the other voters form a lower view.
  void add_abandoned_fence() {
    add_fault(kPartition, start_, gap_ + 1500ms, first_);
    add_kill(start_, outage_, second_);
    Fault& partition = add_fault(kPartition, start_, 120ms, second_);
    partition.peers = third_;
    partition.trigger = Trigger::kFence;
    add_fault(kKill, start_, gap_ + 2500ms, second_).trigger = Trigger::kFence;
  }

  void add_successive_recoveries() {
    const Duration second_start = start_ + gap_ + outage_;
    add_fault(kPartition, start_, gap_, first_ | second_ | filter_);
    add_kill(start_ + gap_, outage_, second_);
    add_fault(kPartition, start_ + gap_, outage_ + 1s, first_ | filter_);
    add_kill(second_start + random_.draw_between(600ms, 1400ms), outage_, random_.draw_one({second_, third_}));
    add_fault(kPartition, second_start + 1s, length_, random_.draw_one({first_, third_}));
  }

  void add_single_survivor() { add_kill(start_, random_.draw_one({outage_, length_}), all_ & ~(third_ | filter_)); }

  /// The survivors are inside a snapshot when all other nodes die.
  void add_survivors_in_snapshot() {
    const Duration pause = random_.draw_between(3500ms, 7s);
    add_fault(kPause, start_, pause, third_ | filter_);
    add_kill(start_ + pause + random_.draw_between(20ms, 500ms), outage_, all_ & ~(third_ | filter_));
  }

  void add_site_power_loss() { add_fault(kPowerLoss, start_ + 3s, outage_, all_); }

  /// After a power loss one voter has the only current image, and reads it for seconds while the others have started.
  void add_slow_image_read() {
    const Duration read_duration = random_.draw_between(500ms, 5s);
    for_each_index(third_, [&](size_t id) { scenario_.nodes.at(id).image_read_duration = read_duration; });
    add_fault(kPowerLoss, start_ + 4s, outage_, all_ & ~(voters_ & ~third_));
    add_fault(kPowerLoss, start_ + 4s, outage_, voters_ & ~third_).disk =
        random_.draw_one({DiskState::kOld, DiskState::kEmpty});
  }

  /// The log on disk lacks an activation that a filter has acknowledged.
  void add_power_loss_at_activation() {
    const NodeMask nodes = random_.draw_one({all_, voters_ | draw_subset(filters_, random_)});
    add_fault(kPowerLoss, start_, outage_, nodes).trigger = Trigger::kRuleActivation;
    add_kill(start_ + gap_, outage_, filter_);
  }

  /// A filter acknowledges a rule set, then restarts on the stale side of a partition.
  void add_stale_side_restart() {
    scenario_.rule_push_interval = 300ms;
    const NodeMask stale = third_ | draw_node(filters_ & ~filter_, random_) | (minority_ & ~filter_);
    const Duration restart = start_ + gap_ + 500ms;
    add_fault(kPartition, start_, restart - start_, stale);
    add_kill(restart, outage_, filter_);
    add_fault(kPartition, restart, length_, stale | filter_);
    if (random_.draw_percent(50)) add_fault(kKill, restart, outage_, random_.draw_one({first_, first_ | second_}));
  }

  /// Few disks can store a rule set, and then the nodes that did not store it recover without the others.
  void add_minority_store() {
    scenario_.rule_push_interval = 300ms;
    const NodeMask storing = first_ | second_ | filter_;
    add_fault(random_.draw_one({kPartition, kPartition, kFullDisk}), start_, gap_ + 500ms, all_ & ~storing);
    add_kill(start_ + gap_ + 500ms, outage_, second_).disk = DiskState::kEmpty;
    add_fault(kPartition, start_ + gap_ + 500ms, length_, first_ | filter_);
  }

  /// Routers use degraded filters for longer than a hold lasts.
  void add_isolated_filters() {
    if (random_.draw_percent(50)) add_kill(start_, outage_, filters_);
    add_fault(kPartition, start_ + outage_ + random_.draw_between(0ms, 800ms), length_ + 5s, filters_);
  }

  /// Gracefully restarted filters, which may not be members yet, lose the trackers.
  void add_isolation_during_upgrade() {
    add_fault(kRollingRestart, start_, 0ms, filters_);
    add_fault(random_.draw_one({kPartition, kOneWayPartition}), start_ + gap_ / 2, length_ + 5s, filters_);
  }

  /// The only ready filter has lost its router, which therefore uses filters that are lost to the cluster.
  void add_unrouted_ready_filter() {
    add_fault(kPartition, start_, length_ + 8s, filters_ & ~filter_);
    add_fault(kCutRouterLink, start_, length_ + 8s, filter_);
  }

  /// A node dies with the only record of a session's last packet.
  void add_sole_witness() {
    scenario_.timeouts = {12s, 12s};
    scenario_.changes_timeouts = false;
    scenario_.mirror_loss_percent = 70;
    scenario_.mirrors_to_all = false;
    Fault& kill = add_fault(kKill, 8s + 2 * gap_, 100ms, {});
    kill.trigger = Trigger::kSoleWitness;
    kill.target = Target::kTriggerNode;
  }

  /// A node misses more view changes than the view chain remembers.
  void add_view_churn() {
    constexpr Duration kViewInterval = 350ms;
    const int64_t view_count = random_.draw_one<int64_t>({8, 8, 8, replication::ViewChain::kLinkCountMax + 10});
    add_fault(random_.draw_one({kPartition, kPause}), start_, view_count * kViewInterval, filter_);
    for (int64_t index = 0; index < view_count; ++index) {
      add_fault(kPause, start_ + index * kViewInterval, 250ms, {}).target = Target::kPrimary;
    }
  }

  /// Short faults follow each other faster than the cluster recovers.
  void add_fault_storm() {
    add_random_faults(scenario_, 24, random_);
    Duration start = start_;
    for (Fault& fault : scenario_.faults) {
      fault.start = start += random_.draw_between(0ms, gap_ / 4);
      fault.duration = std::min(fault.duration, gap_ / 2);
    }
  }

  void add_crash_loop_under_pressure() {
    scenario_.has_pressure = true;
    for (int count = 0; count < 6; ++count) add_fault(kKill, start_ + count * (gap_ / 2 + 300ms), 100ms, filter_);
  }

  /// A node is removed and another of its kind is added, in either order for a filter.
  void add_replacement() {
    const NodeKind kind = random_.draw_one({NodeKind::kVoter, NodeKind::kFilter, NodeKind::kNonVotingTracker});
    const NodeMask removed = draw_node(scenario_.get_nodes(kind), random_);
    scenario_.nodes.push_back({.kind = kind, .is_spare = true});
    add_fault(kRemoveNode, start_ + gap_, kForever, removed);
    const Duration addition = kind == NodeKind::kVoter ? start_ + gap_ + 5s : start_ + outage_;
    add_fault(kAddNode, addition, 0ms, make_mask(scenario_.nodes.size() - 1));
  }

  /// Too few nodes are left for a recovery view, so the operator forces one.
  void add_forced_recovery() {
    add_fault(kKill, start_, length_ + 4s, first_ | (filters_ & ~filter_));
    add_kill(start_ + outage_, outage_, second_);
    add_fault(kForceRecovery, start_ + 2 * outage_ + gap_, 0ms, {});
  }

  void add_primary_failure() {
    const FaultKind kind = random_.draw_one({kKill, kPowerLoss, kPause});
    add_fault(kind, start_, random_.draw_one({outage_, length_}), {}).target = Target::kPrimary;
    expect_mild_faults(500ms);
  }

  void add_rolling_upgrade() {
    add_fault(kRollingRestart, start_, 0ms, all_);
    expect_mild_faults(500ms);
  }

  void add_disk_outage() {
    add_fault(random_.draw_one({kFullDisk, kSlowDisk}), start_, length_, voters_);
    expect_mild_faults(250ms);
  }

  /// One tracker and one filter survive, and a second filter restarts beside them.
  void add_restart_beside_survivors() {
    add_fault(kKill, start_, gap_ + length_ + 2s, all_ & ~(third_ | filter_ | other_filter_));
    add_fault(kKill, start_, gap_, other_filter_);
  }

  /// One filter reaches only the other filters, and then the quorum is lost.
  void add_filter_behind_filters() {
    add_fault(kPartition, start_, gap_ + length_ + 1s, filter_).peers = all_ & ~filters_;
    add_fault(kKill, start_ + gap_ + 1s, length_, first_ | second_);
  }

  /// All filters are cut off, and their links return one by one, as TCP's back-off makes them do.
  void add_staggered_heal() {
    for_each_index(filters_, [&](size_t filter) {
      for_each_index(voters_, [&](size_t voter) {
        add_fault(random_.draw_one({kPartition, kStallLinks}), start_, length_ + random_.draw_between(0s, 3s),
                  make_mask(filter))
            .peers = make_mask(voter);
      });
    });
  }

  /// Some filters reach only one voter, and the rest only those filters.
  void add_filter_chain() {
    add_fault(kPartition, start_, length_, filters_).peers = first_ | second_;
    add_fault(kPartition, start_, length_, filters_ & ~(filter_ | other_filter_)).peers = third_;
  }

  void add_one_way_cuts() {
    for (int index = 0; index < 3; ++index) add_fault(kRandomLinks, start_ + index * (gap_ + 500ms), gap_ + 500ms, {});
  }

  /// A filter misses sessions during a pause, and resumes after the quorum is lost.
  void add_resume_without_quorum() {
    add_fault(kPause, start_, length_ + outage_, filter_);
    // Its BFD thread may run before its replication thread.
    if (random_.draw_percent(50)) add_fault(kStallReplication, start_, length_ + outage_ + 50ms, filter_);
    add_fault(kKill, start_ + length_, outage_ + gap_ + 1s, first_ | second_);
  }

  /// A filter acknowledges rule sets that the others miss, and restarts empty beside them and an empty tracker.
  void add_empty_rule_witnesses() {
    scenario_.rule_push_interval = 300ms;
    const Duration restart = start_ + gap_ + 1s;
    add_fault(kPartition, start_, restart - start_, filters_ & ~filter_);
    add_fault(kKill, restart, outage_ + 5s, all_ & ~(filters_ | third_));
    add_fault(kKill, restart, outage_, third_ | filter_).disk = DiskState::kEmpty;
  }

  /// The only tracker and filter with a table in memory are paused while the others restart from old disks.
  void add_paused_survivors() {
    add_fault(kPause, start_ + 4s, 4s, third_ | filter_);
    add_fault(kPowerLoss, start_ + 4s, outage_, all_ & ~(third_ | filter_)).disk = DiskState::kOld;
  }

  /// The same, but a filter that was cut off earlier has kept its outdated table.
  void add_outdated_witness() {
    add_fault(kPartition, start_, 4s, other_filter_);
    add_fault(kPause, start_ + 4s, 4s, third_ | filter_);
    add_fault(kPowerLoss, start_ + 4s, outage_, all_ & ~(third_ | filter_ | other_filter_)).disk = DiskState::kOld;
  }

  /// A voter is cut off for long enough to be lost. The other two go on, and then it meets one of them, restarted.
  void add_alternating_pairs() {
    const Duration restart = start_ + 4s + gap_;
    add_fault(kPartition, start_, restart - start_, third_ | minority_);
    add_fault(kPartition, restart - 100ms, 100ms, first_ | second_);
    add_kill(restart, outage_, second_);
    add_fault(kPartition, restart, length_ + 1s,
              first_ | (random_.draw_percent(50) ? filters_ & ~minority_ : NodeMask()));
  }

  /// A lost voter returns just as one of the other two is cut off with it. That one then restarts on the other side.
  void add_returning_voter() {
    const Duration meeting = start_ + 4s;
    add_fault(kPartition, start_, 4s, first_);
    add_fault(kPartition, meeting, gap_ + 1s, first_ | second_);
    add_kill(meeting + gap_ + 1s, outage_, second_);
    add_fault(kPartition, meeting + gap_ + 1s, length_ + 1s, first_);
  }

  /// The primary loses its only backup and recovers with the lost voter, but the filters hear only the fence. It then
  /// restarts beside the backup, which has taken part in every commit that it knows of.
  void add_hidden_recovery() {
    const Duration meeting = start_ + 4s;
    add_fault(kPartition, start_, 4s, first_);
    add_fault(kPartition, meeting, 1500ms, third_);
    add_fault(kPartition, meeting, 1500ms, first_ | second_).trigger = Trigger::kFence;
    add_kill(meeting + 1500ms, outage_, second_);
    add_fault(kPartition, meeting + 1500ms, length_ + 2s, first_);
  }

  /// Two voters accept a rule set that they cannot activate, and a filter restarts beside one of them.
  void add_restart_in_minority() {
    add_minority_store();
    add_fault(kKill, start_ + gap_ + 1s, outage_, filter_);
  }

  /// A filter that has missed more than the log holds regains its links while no filter is ready.
  void add_slow_catch_up() {
    slow_down_snapshots();
    add_fault(kPartition, start_, 11s, filter_);
    add_fault(kKill, start_ + 10s, gap_ + 3s, first_ | second_);
  }

  /// The only current filter dies, and all others then need a snapshot.
  void add_all_filters_behind() {
    slow_down_snapshots();
    add_fault(kPartition, start_, 11s, filters_ & ~filter_);
    add_fault(kKill, start_ + 10s, gap_ + 3s, filter_);
  }

  /// Memory is damaged on one node, which may then be the donor of another.
  void add_bit_flips() {
    add_fault(kFlipBits, start_ + 1s, 0ms, random_.draw_one({filter_, third_}));
    add_fault(kPowerLoss, start_ + 900ms, 100ms, other_filter_);
  }

  /// One filter is the last holder of some sessions and rule sets, and is cut off while all voters answer.
  void add_last_holder() {
    const Duration restart = start_ + gap_ + 500ms;
    scenario_.rule_push_interval = 300ms;
    add_fault(kPartition, start_, restart - start_, third_);
    add_fault(kPowerLoss, restart, outage_, all_ & ~(third_ | filter_)).disk =
        random_.draw_one({DiskState::kIntact, DiskState::kOld, DiskState::kEmpty});
    add_fault(random_.draw_one({kPartition, kPause}), restart, length_ + 3s, filter_);
  }

  /// The site loses power, except for one filter that is cut off, or that one stays dead.
  void add_power_loss_with_missing_filter() {
    add_fault(kPowerLoss, start_ + 3s, outage_, all_ & ~filter_).disk = draw_disk_state(random_);
    if (random_.draw_percent(70)) {
      add_fault(random_.draw_one({kPartition, kPause, kPowerLoss}), start_ + 3s, length_ + 3s, filter_);
    } else {
      add_fault(kPowerLoss, start_ + 3s, kForever, filter_);
    }
  }

  /// A degraded filter loses its router, and regains it during a stall in which the others have learned sessions.
  void add_stalled_return() {
    const Duration stall = start_ + 2500ms;
    add_fault(kPartition, start_, stall - start_, filter_).peers = all_ & ~filters_;
    add_fault(kCutRouterLink, start_, stall - start_ + gap_ + 1s, filter_);
    add_fault(kStallReplication, stall, gap_ + 2s, filter_);
    add_fault(kKill, stall + gap_, 3s, first_ | second_);
  }

  /// No table keeps its version, so a recovery starts from an empty state and every session is resubmitted.
  void add_all_tables_diverged() {
    scenario_.timeouts = {1s, 1s};
    scenario_.changes_timeouts = false;
    add_fault(kCorruptTable, start_ + 1s, 0ms, filters_);
    Fault& kill = add_fault(kPowerLoss, start_ + 1s, 50ms, all_ & ~filters_);
    kill.disk = DiskState::kEmpty;
    kill.trigger = Trigger::kSnapshotStart;
  }

  /// A filter restarts from an outdated one, and then hears the trackers while no filter is ready.
  void add_restart_behind_a_partition() {
    add_all_filters_behind();
    add_fault(kPowerLoss, start_ + 7s, outage_, other_filter_);
  }

  /// Two voters and one filter reach a higher version than the cut-off voter 0. One of the two restarts and reaches
  /// both sides.
  void add_abandoned_higher_branch() {
    slow_down_snapshots();
    const Duration restart = start_ + 2s;
    add_fault(kPartition, start_, 2s, make_mask(1) | make_mask(2) | filter_);
    add_fault(kPowerLoss, restart, outage_, make_mask(2)).disk = DiskState::kEmpty;
    add_fault(kPartition, restart, length_ + 5s, make_mask(1) | filter_).peers = ~make_mask(2);
  }

  /// The only current filter diverges while sessions are being established.
  void add_last_filter_diverges() {
    slow_down_snapshots();
    add_fault(kKill, 0ms, length_ + 1s, filters_ & ~filter_);
    add_fault(kCorruptTable, outage_, 0ms, filter_);
  }

  /// A filter restarts without a quorum and runs a set that too few disks can store. It then restarts with a quorum.
  void add_restart_after_accepted_rules() {
    scenario_.rule_push_interval = 300ms;
    add_fault(kFullDisk, start_, 5s, all_ & ~(first_ | second_ | filter_));
    add_fault(kPartition, start_ + 1s, 2s, filter_).peers = voters_ & ~first_;
    add_fault(kKill, start_ + 1s, outage_, filter_);
    add_kill(start_ + 3s, outage_, filter_);
  }

  /// A filter misses more views than a chain remembers, and then the expiry of its sessions.
  void add_long_absence() {
    constexpr Duration kViewInterval = 350ms;
    constexpr int64_t kViewCount = replication::ViewChain::kLinkCountMax + 10;
    add_fault(random_.draw_one({kPartition, kPause}), start_, kViewCount * kViewInterval + 15s, filter_);
    for (int64_t index = 0; index < kViewCount; ++index) {
      add_fault(kPause, start_ + index * kViewInterval, 250ms, {}).target = Target::kPrimary;
    }
  }

  /// A voter and a filter return after a nearly full table has turned over, and a donor fails during its snapshot.
  void add_table_turnover() {
    scenario_.has_pressure = scenario_.changes_timeouts = false;
    scenario_.background_session_count = 6000;
    scenario_.timeouts[0] = 1s;
    scenario_.ring_bytes = 32768;
    scenario_.chunk_bytes = 8192;
    scenario_.slots_per_partition = 256;
    const Duration absence = 10s + gap_;
    for (const NodeMask& node : {first_, filter_}) {
      add_fault(random_.draw_one({kKill, kPause, kPartition}), start_ + 2s, absence, node);
    }
    Fault& interruption = add_fault(kPause, start_ + 2s + absence, outage_, {});
    interruption.trigger = Trigger::kSnapshotStart;
    interruption.target = Target::kDonor;
  }

 private:
  Fault& add_fault(FaultKind kind, Duration start, Duration duration, NodeMask nodes) {
    return scenario_.faults.emplace_back(Fault{kind, start, duration, nodes});
  }

  Fault& add_kill(Duration start, Duration duration, NodeMask nodes) {
    Fault& fault = add_fault(random_.draw_one({kKill, kPowerLoss}), start, duration, nodes);
    fault.disk = draw_disk_state(random_);
    return fault;
  }

  void slow_down_snapshots() {
    scenario_.ring_bytes = 8192;
    scenario_.slots_per_partition = 16;
    scenario_.bulk_message_duration = 20ms;
  }

  void expect_mild_faults(Duration establishment_delay_max) {
    scenario_.establishment_delay_max = establishment_delay_max;
    // A submission dies with its tracker, so the next copy of the handshake must not be lost too.
    scenario_.mirror_loss_percent = 0;
  }

  Scenario& scenario_;
  Random& random_;
  const NodeMask all_ = scenario_.get_nodes();
  const NodeMask voters_ = scenario_.get_nodes(NodeKind::kVoter);
  const NodeMask filters_ = scenario_.get_nodes(NodeKind::kFilter);
  const NodeMask first_ = draw_node(voters_, random_);
  const NodeMask second_ = draw_node(voters_ & ~first_, random_);
  const NodeMask third_ = voters_ & ~first_ & ~second_;
  const NodeMask filter_ = draw_node(filters_, random_);
  const NodeMask other_filter_ = draw_node(filters_ & ~filter_, random_);
  const NodeMask minority_ = draw_subset(draw_subset(filters_, random_), random_);
  const Duration start_ = random_.draw_between(700ms, 3s);
  Duration gap_ = random_.draw_between(100ms, 3s);
  const Duration outage_ = random_.draw_between(50ms, 900ms);
  const Duration length_ = random_.draw_between(500ms, 10s);
};

struct Pattern {
  const char* name;
  void (PatternBuilder::*add_faults)();
};

constexpr auto kPatterns = std::to_array<Pattern>({
    {"isolated-holder", &PatternBuilder::add_isolated_holder},
    {"abandoned-views", &PatternBuilder::add_abandoned_views},
    {"interrupted-recovery", &PatternBuilder::add_interrupted_recovery},
    {"recovery-on-broken-links", &PatternBuilder::add_recovery_on_broken_links},
    {"abandoned-fence", &PatternBuilder::add_abandoned_fence},
    {"successive-recoveries", &PatternBuilder::add_successive_recoveries},
    {"single-survivor", &PatternBuilder::add_single_survivor},
    {"survivors-in-snapshot", &PatternBuilder::add_survivors_in_snapshot},
    {"site-power-loss", &PatternBuilder::add_site_power_loss},
    {"power-loss-at-activation", &PatternBuilder::add_power_loss_at_activation},
    {"stale-side-restart", &PatternBuilder::add_stale_side_restart},
    {"minority-store", &PatternBuilder::add_minority_store},
    {"isolated-filters", &PatternBuilder::add_isolated_filters},
    {"isolation-during-upgrade", &PatternBuilder::add_isolation_during_upgrade},
    {"unrouted-ready-filter", &PatternBuilder::add_unrouted_ready_filter},
    {"sole-witness", &PatternBuilder::add_sole_witness},
    {"view-churn", &PatternBuilder::add_view_churn},
    {"fault-storm", &PatternBuilder::add_fault_storm},
    {"crash-loop-under-pressure", &PatternBuilder::add_crash_loop_under_pressure},
    {"replacement", &PatternBuilder::add_replacement},
    {"forced-recovery", &PatternBuilder::add_forced_recovery},
    {"primary-failure", &PatternBuilder::add_primary_failure},
    {"rolling-upgrade", &PatternBuilder::add_rolling_upgrade},
    {"disk-outage", &PatternBuilder::add_disk_outage},
    {"restart-beside-survivors", &PatternBuilder::add_restart_beside_survivors},
    {"filter-behind-filters", &PatternBuilder::add_filter_behind_filters},
    {"staggered-heal", &PatternBuilder::add_staggered_heal},
    {"filter-chain", &PatternBuilder::add_filter_chain},
    {"one-way-cuts", &PatternBuilder::add_one_way_cuts},
    {"resume-without-quorum", &PatternBuilder::add_resume_without_quorum},
    {"empty-rule-witnesses", &PatternBuilder::add_empty_rule_witnesses},
    {"paused-survivors", &PatternBuilder::add_paused_survivors},
    {"outdated-witness", &PatternBuilder::add_outdated_witness},
    {"alternating-pairs", &PatternBuilder::add_alternating_pairs},
    {"returning-voter", &PatternBuilder::add_returning_voter},
    {"restart-in-minority", &PatternBuilder::add_restart_in_minority},
    {"slow-catch-up", &PatternBuilder::add_slow_catch_up},
    {"all-filters-behind", &PatternBuilder::add_all_filters_behind},
    {"hidden-recovery", &PatternBuilder::add_hidden_recovery},
    {"bit-flips", &PatternBuilder::add_bit_flips},
    {"last-holder", &PatternBuilder::add_last_holder},
    {"power-loss-with-missing-filter", &PatternBuilder::add_power_loss_with_missing_filter},
    {"stalled-return", &PatternBuilder::add_stalled_return},
    {"all-tables-diverged", &PatternBuilder::add_all_tables_diverged},
    {"restart-after-accepted-rules", &PatternBuilder::add_restart_after_accepted_rules},
    {"last-filter-diverges", &PatternBuilder::add_last_filter_diverges},
    {"abandoned-higher-branch", &PatternBuilder::add_abandoned_higher_branch},
    {"restart-behind-a-partition", &PatternBuilder::add_restart_behind_a_partition},
    {"slow-image-read", &PatternBuilder::add_slow_image_read},
    {"table-turnover", &PatternBuilder::add_table_turnover},
    {"long-absence", &PatternBuilder::add_long_absence},
});

}  // namespace

std::vector<std::string> list_fault_patterns() {
  std::vector<std::string> names(kPatterns.size());
  std::ranges::transform(kPatterns, names.begin(), &Pattern::name);
  return names;
}

void add_fault_pattern(Scenario& scenario, const std::string& name, Random& random) {
  const auto* pattern = std::ranges::find(kPatterns, name, &Pattern::name);
  SEAWALL_ASSERT(pattern != kPatterns.end());
  scenario.pattern = name;
  (PatternBuilder(scenario, random).*pattern->add_faults)();
}

}  // namespace seawall::simulation
