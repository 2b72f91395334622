#include "lab/checker/evaluation.h"

#include <gtest/gtest.h>

#include "lab/checker/backlog_log.h"
#include "lab/checker/budget_check.h"
#include "lab/checker/filter_use.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kTracker = 0;
constexpr NodeId kFilter = 3;
constexpr NodeId kOtherFilter = 4;

constexpr Instant at(Duration time) { return Instant(time); }

/// A history in which 3 trackers and 4 filters have been ready since time 0.
class EvaluationTest : public testing::Test {
 protected:
  EvaluationTest() {
    for (NodeId node = 0; node < 7; ++node) set_ready(node, true, 0s);
  }

  void set_ready(NodeId node, bool is_ready, Duration time) {
    history_.nodes[node].ready.set(is_ready, at(time));
    history_.nodes[node].used.set(is_ready, at(time));
  }
  void add_fault(FaultKind kind, NodeId node, Duration begin, Duration end) {
    history_.faults.push_back({{kind, {node}}, {at(begin), at(end)}});
  }
  void add_partition(std::vector<NodeId> nodes, std::vector<NodeId> peers, Duration begin, Duration end) {
    history_.faults.push_back({{FaultKind::kPartition, std::move(nodes), std::move(peers)}, {at(begin), at(end)}});
  }
  /// Cuts all filters off from the trackers from 10 to 30 s. They stay in use as degraded.
  void cut_off_filters() {
    add_partition({3, 4, 5, 6}, {0, 1, 2}, 10s, 30s);
    for (NodeId filter = 3; filter < 7; ++filter) history_.nodes[filter].ready.set(false, at(10100ms));
  }
  Loss lose_packet(Duration established, Duration sent) {
    PacketRecord record = make_record(Purpose::kData, sent, 0);
    record.reference = history_.to_timestamp(at(established));
    return evaluate_record(record);
  }
  uint64_t count_excused_packets(AcceptedLimit limit) const {
    return findings_.excused_losses[static_cast<size_t>(limit)].packet_count;
  }
  /// Returns a record, sent to kFilter, of a session that was established at 1 s and stays valid until 100 s.
  static PacketRecord make_record(Purpose purpose, Duration sent, uint8_t arrival_count) {
    return {.sent = at(sent),
            .reference = 1000,
            .detail = 100'000,
            .filter = kFilter,
            .purpose = purpose,
            .arrival_count = arrival_count};
  }
  Loss evaluate_record(const PacketRecord& record) { return evaluate_packet(record, history_, findings_); }
  void evaluate_rule_probe(uint16_t marker, Duration sent, bool has_arrived) {
    PacketRecord record = make_record(Purpose::kRuleProbe, sent, has_arrived ? 1 : 0);
    record.reference = history_.to_timestamp(record.sent) + 1;
    record.detail = marker;
    evaluate_record(record);
  }
  /// Expects `count` violations of `promise` and none of any other since the last call.
  void expect_violations(Promise promise, uint64_t count) {
    EXPECT_EQ(findings_[promise].violation_count, count);
    EXPECT_EQ(findings_.count_violations(), count);
    findings_ = {};
  }

  History history_{make_loopback_cluster(3, 4, 20'000), at(0s)};
  Findings findings_;
};

TEST_F(EvaluationTest, P1FailsOnALostChangedOrDuplicatedPacket) {
  EXPECT_EQ(evaluate_record(make_record(Purpose::kData, 10s, 1)), Loss::kNone);
  EXPECT_EQ(findings_[Promise::kP1].sample_count, 1);
  expect_violations(Promise::kP1, 0);

  EXPECT_EQ(evaluate_record(make_record(Purpose::kData, 10s, 0)), Loss::kDropped);
  evaluate_record(make_record(Purpose::kData, 10s, 2));
  PacketRecord changed = make_record(Purpose::kData, 10s, 1);
  changed.is_changed = true;
  evaluate_record(changed);
  expect_violations(Promise::kP1, 3);
}

TEST_F(EvaluationTest, AKillExcusesLossOnlyAtThatFilterUntilTheRouterReacts) {
  add_fault(FaultKind::kKill, kFilter, 10s, 11s);
  set_ready(kFilter, false, 10060ms);
  set_ready(kFilter, true, 11200ms);
  EXPECT_EQ(evaluate_record(make_record(Purpose::kData, 10030ms, 0)), Loss::kFailover);
  expect_violations(Promise::kP1, 0);

  PacketRecord elsewhere = make_record(Purpose::kData, 10030ms, 0);
  elsewhere.filter = kOtherFilter;
  evaluate_record(elsewhere);
  evaluate_record(make_record(Purpose::kData, 9s, 0));
  evaluate_record(make_record(Purpose::kData, 11201ms, 0));
  expect_violations(Promise::kP1, 3);
}

TEST_F(EvaluationTest, AKillExcusesTheUsableSessionOfTheDeadProcessButNotThatOfTheNextOne) {
  History::NodeRecord& filter = history_.nodes[kFilter];
  add_fault(FaultKind::kKill, kFilter, 10s, 10010ms);
  set_ready(kFilter, false, 10045ms);
  // The last `ready` session of any filter times out at 10,050 ms, before this filter's `usable` session does.
  filter.usable.add({at(0s), at(10058ms)});
  filter.used.add({at(10050ms), at(10058ms)});
  filter.usable.add({at(10080ms)});
  filter.used.add({at(10080ms)});
  EXPECT_EQ(lose_packet(1s, 10052ms), Loss::kFailover);
  expect_violations(Promise::kP1, 0);
  EXPECT_EQ(lose_packet(1s, 10082ms), Loss::kDropped);
  expect_violations(Promise::kP1, 1);
}

TEST_F(EvaluationTest, ADrainExcusesOnlyPacketsThatTheLabSentLate) {
  add_fault(FaultKind::kDrain, kFilter, 10s, 11s);
  set_ready(kFilter, false, 10010ms);
  EXPECT_EQ(evaluate_record(make_record(Purpose::kData, 10011ms, 0)), Loss::kDropped);
  EXPECT_EQ(evaluate_record(make_record(Purpose::kData, 10300ms, 0)), Loss::kMisrouted);
}

TEST_F(EvaluationTest, TheLabsOwnDropsAreNoViolation) {
  history_.socket_drops.add({at(10s), at(10050ms)});
  EXPECT_EQ(evaluate_record(make_record(Purpose::kData, 10s, 0)), Loss::kUnattributed);
  EXPECT_EQ(evaluate_record(make_record(Purpose::kData, 12s, 0)), Loss::kDropped);
}

TEST_F(EvaluationTest, ASlowLinkExcusesOnlyTheSessionsThatMayStillBeOnTheirWay) {
  cut_off_filters();
  history_.faults.back().fault.kind = FaultKind::kSlowLink;
  history_.faults.back().fault.latency = 250ms;
  lose_packet(18500ms, 20s);
  EXPECT_EQ(count_excused_packets(AcceptedLimit::kUnreachableHolder), 1);
  expect_violations(Promise::kP1, 0);
  lose_packet(15s, 20s);
  expect_violations(Promise::kP1, 1);
}

TEST_F(EvaluationTest, ASlowLinkExcusesNoOldSessionJustAfterTheOtherFiltersLeftReady) {
  history_.faults.push_back({{FaultKind::kSlowLink, {kFilter}, {0, 1, 2, 4, 5, 6}}, {at(10s), at(30s)}});
  history_.nodes[kFilter].ready.set(false, at(10100ms));
  for (NodeId filter = 4; filter < 7; ++filter) history_.nodes[filter].ready.set(false, at(20s));
  lose_packet(15s, 20200ms);
  expect_violations(Promise::kP1, 1);
}

TEST_F(EvaluationTest, ACutOffFilterIsExcusedOnlyForNewerSessionsAndItsPlayersStillLoseThem) {
  cut_off_filters();
  EXPECT_EQ(lose_packet(15s, 20s), Loss::kDropped);
  EXPECT_EQ(count_excused_packets(AcceptedLimit::kUnreachableHolder), 1);
  expect_violations(Promise::kP1, 0);
  lose_packet(1s, 20s);
  expect_violations(Promise::kP1, 1);
}

TEST_F(EvaluationTest, AHealedFilterMustCatchUp) {
  cut_off_filters();
  lose_packet(15s, 30300ms);
  expect_violations(Promise::kP1, 1);
}

TEST_F(EvaluationTest, AHealedFilterIsExcusedOnlyDuringASnapshotLoadThatBeginsAtOnce) {
  cut_off_filters();
  history_.nodes[kFilter].loading.add({at(30200ms), at(33s)});
  history_.nodes[kFilter].loading.add({at(35s), at(38s)});
  for (const Duration sent : {32s, 34s, 36s}) lose_packet(15s, sent);
  EXPECT_EQ(count_excused_packets(AcceptedLimit::kLoadingSnapshot), 1);
  expect_violations(Promise::kP1, 2);
}

TEST_F(EvaluationTest, ALoadingFilterMustWithdrawOnceAnotherHasLoaded) {
  cut_off_filters();
  history_.nodes[kFilter].loading.add({at(30200ms), at(38s)});
  history_.nodes[kOtherFilter].loading.add({at(30200ms), at(33s)});
  for (const Duration sent : {32s, 34s}) lose_packet(15s, sent);
  expect_violations(Promise::kP1, 1);
}

TEST_F(EvaluationTest, AFilterThatReachesAnotherFilterWithTheSessionIsNotExcused) {
  add_partition({kFilter}, {0, 1, 2}, 2s, 30s);
  history_.nodes[kFilter].ready.set(false, at(2100ms));
  cut_off_filters();
  lose_packet(5s, 20s);
  expect_violations(Promise::kP1, 1);
  add_partition({kFilter}, {4, 5, 6}, 2s, 30s);
  lose_packet(5s, 20s);
  expect_violations(Promise::kP1, 0);
}

TEST_F(EvaluationTest, ASessionWhoseHoldersAllDiedIsTheThirdLimit) {
  cut_off_filters();
  for (const NodeId tracker : {0, 1, 2}) add_fault(FaultKind::kKill, tracker, 18s, 40s);
  lose_packet(15s, 35s);
  EXPECT_EQ(count_excused_packets(AcceptedLimit::kNoHolder), 1);
}

TEST_F(EvaluationTest, AStoppedFilterIsExcusedOnlyForTheDetectionTimeEvenIfItsBfdSessionStaysUp) {
  add_fault(FaultKind::kKill, kFilter, 10s, 10010ms);
  add_fault(FaultKind::kPause, kFilter, 20s, 25s);
  for (const Duration sent : {10050ms, 20050ms}) EXPECT_EQ(lose_packet(1s, sent), Loss::kFailover);
  for (const Duration sent : {10200ms, 20200ms}) EXPECT_EQ(lose_packet(1s, sent), Loss::kDropped);
  expect_violations(Promise::kP1, 2);
}

TEST_F(EvaluationTest, AMissingRouteIsExcusedOnlyIfTheLastFilterFailed) {
  PacketRecord unrouted = make_record(Purpose::kData, 20s, 0);
  unrouted.filter = kNoRoute;
  cut_off_filters();
  evaluate_record(unrouted);
  for (NodeId filter = 3; filter < 7; ++filter) add_fault(FaultKind::kDrain, filter, 15s, 25s);
  evaluate_record(unrouted);
  expect_violations(Promise::kP1, 2);
  history_.faults.back().fault.kind = FaultKind::kKill;
  evaluate_record(unrouted);
  expect_violations(Promise::kP1, 0);
}

TEST_F(EvaluationTest, AnExternalFaultExcusesOnlyTheTimeBeforeAWithdrawal) {
  add_fault(FaultKind::kUnknown, kFilter, 10s, 30s);
  set_ready(kFilter, false, 20s);
  EXPECT_EQ(lose_packet(1s, 19950ms), Loss::kFailover);
  EXPECT_EQ(lose_packet(1s, 15s), Loss::kDropped);
}

TEST_F(EvaluationTest, ASlowFilterIsExcusedOnlyJustBeforeItWithdraws) {
  add_fault(FaultKind::kSlowNode, kFilter, 10s, 20s);
  EXPECT_EQ(lose_packet(1s, 11s), Loss::kDropped);
  set_ready(kFilter, false, 12s);
  EXPECT_EQ(lose_packet(1s, 11850ms), Loss::kDropped);
  EXPECT_EQ(lose_packet(1s, 11950ms), Loss::kFailover);
  EXPECT_EQ(evaluate_withdrawals({at(0s), at(30s)}, history_, findings_), 0);
  expect_violations(Promise::kP1, 2);
}

TEST_F(EvaluationTest, AnInterruptionOfTheRoutersLinkExcusesAMissingRouteOnlyUntilBfdCanBeUp) {
  history_.faults.push_back({{FaultKind::kRouterLink, {0, 1, 2, 3, 4, 5, 6}}, {at(10s), at(10070ms)}});
  EXPECT_EQ(lose_packet(1s, 10030ms), Loss::kFailover);
  EXPECT_EQ(lose_packet(1s, 10100ms), Loss::kDropped);
  for (const auto& [sent, expected] : {std::pair{10100ms, Loss::kFailover}, {10200ms, Loss::kDropped}}) {
    PacketRecord record = make_record(Purpose::kData, sent, 0);
    record.filter = kNoRoute;
    EXPECT_EQ(evaluate_record(record), expected);
  }
  expect_violations(Promise::kP1, 2);
}

TEST_F(EvaluationTest, LossBetweenTheNodesExcusesNoDroppedPacket) {
  history_.faults.push_back({{FaultKind::kLinkLoss, {0, 1, 2, 3, 4, 5, 6}}, {at(10s), at(20s)}});
  for (NodeId filter = 3; filter < 7; ++filter) history_.nodes[filter].ready.set(false, at(12s));
  EXPECT_EQ(lose_packet(13s, 14s), Loss::kDropped);
  EXPECT_EQ(evaluate_withdrawals({at(0s), at(30s)}, history_, findings_), 4);
  expect_violations(Promise::kP1, 1);
}

TEST_F(EvaluationTest, MeasuresTheFiltersInUse) {
  set_ready(kFilter, false, 10s);
  set_ready(kOtherFilter, false, 11s);
  set_ready(5, false, 12s);
  set_ready(5, true, 13s);
  set_ready(kFilter, true, 14s);
  const FilterUse use = measure_filter_use({at(1s), at(30s)}, history_);
  EXPECT_EQ(use.fraction_min, 0.25);
  EXPECT_EQ(use.longest_shortage, 3s);
  EXPECT_EQ(use.removal_count, 3);
  EXPECT_EQ(measure_filter_use({at(1s), at(11500ms)}, history_).longest_shortage, 500ms);
  EXPECT_EQ(measure_filter_use({at(1s), at(9s)}, history_).fraction_min, 1);
}

TEST_F(EvaluationTest, ARestartedFilterWithoutAQuorumMustHaveTheSessionsFromItsFirstPacket) {
  for (const NodeId tracker : {1, 2}) add_fault(FaultKind::kKill, tracker, 10s, 30s);
  for (NodeId node = 0; node < 7; ++node) history_.nodes[node].ready.set(false, at(10100ms));
  add_fault(FaultKind::kKill, kFilter, 15s, 16s);
  history_.nodes[kFilter].used.set(false, at(15060ms));
  history_.nodes[kFilter].used.set(true, at(16100ms));
  lose_packet(1s, 16101ms);
  expect_violations(Promise::kP1, 1);
}

TEST_F(EvaluationTest, AVoterThatRestartsWithItsDiskStaysAHolder) {
  cut_off_filters();
  history_.faults.push_back({{FaultKind::kKill, {0, 1, 2}, {}, /*keeps_disk=*/true}, {at(18s), at(20s)}});
  for (const NodeId tracker : {0, 1, 2}) {
    set_ready(tracker, false, 18060ms);
    set_ready(tracker, true, 21s);
  }
  lose_packet(15s, 35s);
  expect_violations(Promise::kP1, 1);
}

TEST_F(EvaluationTest, JoinsAreCheckedDuringFaultsThatLeaveAQuorum) {
  add_partition({kOtherFilter}, {0, 1, 2}, 10s, 30s);
  add_fault(FaultKind::kKill, kTracker, 10s, 30s);
  const JoinRecord join{.interval = {at(15s), at(20s)}};
  evaluate_join(join, history_, findings_);
  expect_violations(Promise::kP4, 1);
  add_partition({1}, {2}, 10s, 30s);
  evaluate_join(join, history_, findings_);
  expect_violations(Promise::kP4, 0);
}

TEST_F(EvaluationTest, ARollingUpgradeOfTheFiltersExcusesNoLateSession) {
  for (NodeId filter = 4; filter < 7; ++filter)
    add_fault(FaultKind::kDrain, filter, filter * 100ms, filter * 100ms + 50ms);
  evaluate_record(make_record(Purpose::kDeadlineProbe, 1250ms, 0));
  EXPECT_EQ(findings_.late_sessions.count, 1);
  expect_violations(Promise::kP1, 1);
}

TEST_F(EvaluationTest, TheFlowBudgetIsCheckedWithoutAQuorum) {
  cut_off_filters();
  const std::array<BudgetRate, 2> rates{{{1000}, {1000, 9000}}};
  BudgetCheck check("flows", rates, [](size_t index) { return std::to_string(index); }, at(15s));
  check.check_counts(std::array<uint64_t, 2>{5000, 5000}, {at(16s), at(16s)}, history_, findings_);
  expect_violations(Promise::kP6, 1);
}

TEST_F(EvaluationTest, ADegradedFilterInUseMustRunRules) {
  history_.pushes = {{1, 101, {at(0s), at(1s)}, PushOutcome::kAccepted}, {2, 102, {at(12s)}}};
  cut_off_filters();
  evaluate_rule_probe(kCommonMarker, 20s, false);
  expect_violations(Promise::kP3, 1);
  evaluate_record(make_record(Purpose::kBlockProbe, 20s, 1));
  expect_violations(Promise::kP6, 1);
}

TEST_F(EvaluationTest, ReportedSheddingExcusesARuleProbeOnlyWithABacklogThatTheLabMeasured) {
  history_.pushes = {{1, 101, {at(0s), at(1s)}, PushOutcome::kAccepted}};
  history_.nodes[kFilter].shedding.add({at(10s), at(20s)});
  BacklogLog backlogs;
  backlogs.record_arrival(kFilter, {at(5s), at(5010ms)});
  backlogs.record_arrival(kFilter, {at(11s), at(11002ms)});
  backlogs.record_arrival(kOtherFilter, {at(12s), at(12010ms)});
  backlogs.record_arrival(kFilter, {at(13s), at(13010ms)});
  for (const Duration sent : {5s, 11s, 12s, 13s, 14s}) {
    PacketRecord record = make_record(Purpose::kRuleProbe, sent, 0);
    record.detail = kCommonMarker;
    record.has_backlog = backlogs.has_backlog(kFilter, record.get_send_interval());
    evaluate_record(record);
    expect_violations(Promise::kP3, sent == 13s ? 0 : 1);
  }
}

TEST_F(EvaluationTest, P4FailsIfAFloodDeniesMoreJoinsThanItsShare) {
  for (const int connected_count : {450, 400}) {
    FloodedJoins joins;
    for (int index = 0; index < 1000; ++index) joins.add_join(0.5, index < connected_count);
    evaluate_flooded_joins("players", joins, findings_);
  }
  expect_violations(Promise::kP4, 1);
}

TEST_F(EvaluationTest, P1FailsOnALateEstablishmentUnlessATrackerFailed) {
  const PacketRecord late = make_record(Purpose::kDeadlineProbe, 1250ms, 0);
  add_fault(FaultKind::kKill, kOtherFilter, 1s, 2s);
  evaluate_record(late);
  expect_violations(Promise::kP1, 1);
  add_fault(FaultKind::kKill, kTracker, 1s, 2s);
  evaluate_record(late);
  expect_violations(Promise::kP1, 0);
}

TEST_F(EvaluationTest, P1FailsOnAWithdrawalWithoutAFault) {
  add_fault(FaultKind::kDrain, kOtherFilter, 5s, 6s);
  set_ready(kOtherFilter, false, 5s);
  set_ready(kFilter, false, 5s);
  EXPECT_EQ(evaluate_withdrawals({at(1s), at(9s)}, history_, findings_), 1);
  expect_violations(Promise::kP1, 1);
}

TEST_F(EvaluationTest, P2FailsOnASessionMissingAfterARejoin) {
  evaluate_record(make_record(Purpose::kRejoinProbe, 10s, 0));
  expect_violations(Promise::kP2, 1);
}

TEST_F(EvaluationTest, P3FailsOnAnOlderARefusedOrAMissingRuleSet) {
  history_.pushes = {{1, 101, {at(0s), at(1s)}, PushOutcome::kAccepted},
                     {2, 102, {at(5s), at(6s)}, PushOutcome::kAccepted},
                     {3, 103, {at(8s), at(9s)}, PushOutcome::kRefused},
                     {4, 101, {at(20s), at(21s)}, PushOutcome::kAccepted}};
  evaluate_rule_probe(101, 5500ms, true);
  evaluate_rule_probe(102, 5500ms, false);
  evaluate_rule_probe(101, 7s, false);
  evaluate_rule_probe(101, 22s, true);  // The rollback.
  expect_violations(Promise::kP3, 0);

  evaluate_rule_probe(101, 6001ms, true);
  evaluate_rule_probe(103, 8500ms, true);
  evaluate_rule_probe(102, 10s, false);
  evaluate_rule_probe(102, 22s, true);
  expect_violations(Promise::kP3, 4);
}

TEST_F(EvaluationTest, P3BindsADegradedFilterOnlyToItsOwnAcknowledgements) {
  history_.pushes = {{1, 101, {at(0s), at(1s)}, PushOutcome::kAccepted},
                     {2, 102, {at(5s), at(6s)}, PushOutcome::kAccepted}};
  set_ready(kFilter, false, 4s);
  evaluate_rule_probe(101, 7s, true);
  expect_violations(Promise::kP3, 0);
  history_.nodes[kFilter].acknowledgements.push_back({at(8s), 2});
  evaluate_rule_probe(101, 9s, true);
  expect_violations(Promise::kP3, 1);
}

TEST_F(EvaluationTest, P4FailsOnEvictionAndOnRefusalWithoutPressure) {
  history_.nodes[kTracker].pressure.add({at(10s), at(20s)});
  history_.nodes[kTracker].refusals.add({at(10s), at(20s)});
  history_.nodes[kTracker].table_limit.add({at(10s), at(20s)});
  evaluate_join({.interval = {at(12s), at(17s)}}, history_, findings_);
  evaluate_join({.interval = {at(30s), at(35s)}, .is_obstructed = true}, history_, findings_);
  expect_violations(Promise::kP4, 0);

  evaluate_join({.interval = {at(30s), at(35s)}}, history_, findings_);
  evaluate_record(make_record(Purpose::kData, 15s, 0));
  expect_violations(Promise::kP4, 2);
}

TEST_F(EvaluationTest, PressureAtAnotherServersQuotaExcusesNoRefusalAndNoDelay) {
  history_.nodes[kTracker].pressure.add({at(0s), at(20s)});
  history_.nodes[kTracker].refusals.add({at(0s), at(20s)});
  PacketRecord late = make_record(Purpose::kDeadlineProbe, 1250ms, 0);
  late.set_join_limits({.may_exceed_quota = true});
  evaluate_record(late);
  evaluate_join({.interval = {at(12s), at(17s)}, .limits = {.may_exceed_quota = true}}, history_, findings_);
  expect_violations(Promise::kP4, 0);

  evaluate_join({.interval = {at(12s), at(17s)}}, history_, findings_);
  expect_violations(Promise::kP4, 1);
  late.set_join_limits({.is_weak = true});
  evaluate_record(late);
  expect_violations(Promise::kP1, 1);
}

TEST_F(EvaluationTest, AFullTableExcusesNoRefusalThatIsNotReported) {
  history_.nodes[kTracker].table_limit.add({at(10s), at(20s)});
  evaluate_join({.interval = {at(12s), at(17s)}}, history_, findings_);
  expect_violations(Promise::kP4, 1);
}

TEST_F(EvaluationTest, AStallLeavesTimingChecksUndecidedAndExcusesNoLossAtAReadyFilter) {
  history_.stalls.add({at(1100ms), at(1200ms)});
  set_ready(kOtherFilter, false, 1200ms);
  PacketRecord unrouted = make_record(Purpose::kData, 1250ms, 0);
  unrouted.filter = kNoRoute;
  evaluate_record(unrouted);
  evaluate_record(make_record(Purpose::kDeadlineProbe, 1250ms, 0));
  evaluate_join({.interval = {at(1s), at(6s)}}, history_, findings_);
  evaluate_withdrawals({at(1s), at(9s)}, history_, findings_);
  EXPECT_EQ(findings_.undecided.violation_count, 4);
  expect_violations(Promise::kP1, 0);

  evaluate_record(make_record(Purpose::kData, 1250ms, 0));
  expect_violations(Promise::kP1, 1);
}

TEST_F(EvaluationTest, OverlappingStallsCountAsOne) {
  for (const Duration begin : {5000ms, 2010ms, 2000ms}) history_.stalls.add({at(begin), at(begin + 50ms)});
  const std::vector<Interval> stalls = history_.merge_stalls();
  ASSERT_EQ(stalls.size(), 2);
  EXPECT_EQ(stalls[0].end - stalls[0].begin, 60ms);
}

TEST_F(EvaluationTest, ALateExpiryProbeIsNoSampleButCanProveAViolation) {
  for (const Duration sent : {23'050ms, 23'200ms}) {
    PacketRecord dropped = make_record(Purpose::kExpiredProbe, sent, 0);
    dropped.detail = 10'000;
    evaluate_record(dropped);
  }
  EXPECT_EQ(findings_.expiry_sample_count, 1);
  EXPECT_EQ(findings_[Promise::kP5].sample_count, 1);
  PacketRecord passed = make_record(Purpose::kExpiredProbe, 30s, 1);
  passed.detail = 10'000;
  evaluate_record(passed);
  expect_violations(Promise::kP5, 1);
}

TEST_F(EvaluationTest, P5FailsOnAnExpiryBeforeTheTimeout) {
  evaluate_record(make_record(Purpose::kIdleProbe, 101s, 0));
  expect_violations(Promise::kP5, 0);
  evaluate_record(make_record(Purpose::kIdleProbe, 98s, 0));
  expect_violations(Promise::kP5, 1);
}

TEST_F(EvaluationTest, P5FailsOnASessionThatOutlivesTheBound) {
  PacketRecord passed = make_record(Purpose::kExpiredProbe, 23s, 1);
  passed.detail = 10'000;
  evaluate_record(passed);
  expect_violations(Promise::kP5, 1);

  add_fault(FaultKind::kKill, kOtherFilter, 5s, 9s);
  evaluate_record(passed);
  expect_violations(Promise::kP5, 0);
  passed.sent = at(31s);
  evaluate_record(passed);
  expect_violations(Promise::kP5, 1);
}

TEST_F(EvaluationTest, P6FailsOnAForwardedControlProbe) {
  evaluate_record(make_record(Purpose::kControlProbe, 10s, 0));
  EXPECT_EQ(findings_[Promise::kP6].sample_count, 1);
  evaluate_record(make_record(Purpose::kControlProbe, 10s, 1));
  expect_violations(Promise::kP6, 1);
}

TEST_F(EvaluationTest, P6FailsOnlyForTheServerAboveItsBudget) {
  const std::array<BudgetRate, 2> rates{{{1000}, {1000}}};
  BudgetCheck check("flows", rates, [](size_t index) { return "server " + std::to_string(index); }, at(0s));
  for (uint32_t second = 1; second <= 25; ++second) {
    const std::array<uint64_t, 2> counts{1000 + 1000 * second, 1100 * second};
    const Instant time = at(std::chrono::seconds(second));
    check.check_counts(counts, {time, time}, history_, findings_);
  }
  EXPECT_NE(findings_[Promise::kP6].examples.at(0).find("server 1"), std::string::npos);
  expect_violations(Promise::kP6, 1);
}

TEST_F(EvaluationTest, P7FailsOnASessionForAHalfOpenFlow) {
  evaluate_record(make_record(Purpose::kHalfOpenProbe, 10s, 1));
  expect_violations(Promise::kP7, 1);
}

TEST_F(EvaluationTest, AProbeToADeadFilterIsNoSample) {
  set_ready(kFilter, false, 5s);
  evaluate_record(make_record(Purpose::kControlProbe, 10s, 0));
  EXPECT_EQ(findings_[Promise::kP6].sample_count, 0);
}

}  // namespace
}  // namespace seawall::lab
