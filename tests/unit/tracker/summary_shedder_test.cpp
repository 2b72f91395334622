// A model of one worker: a queue of packets, of which each costs time, and a kept summary costs more.
#include "tracker/summary_shedder.h"

#include "tracker_fixture.h"

namespace seawall::tracker {
namespace {

struct Load {
  double packets_per_second = 0;
  uint32_t flooded_server_count = 1;
  Duration initial_backlog{};
};

struct Outcome {
  Duration backlog_max{};
  uint64_t shed_count = 0;
  size_t lost_light_count = 0;  ///< SYN-ACKs of servers that are not flooded, and ACKs to one that is.
  size_t split_flow_count = 0;  ///< Flows of which only one of two summaries was kept.
  bool is_active_after_flood = false;
};

/// Runs a flood of SYN-ACKs for 1 s. The worker can process 10 million per second, or shed 40 million.
Outcome run_flood(const Load& load) {
  const rules::RuleSet rule_set(make_spec());
  Counters counters;
  SummaryShedder shedder(KeyedHash(HashKey{1}), counters);
  uint32_t flow_index = 0;
  const auto make_summary = [&](uint32_t server_index, bool is_syn_ack, uint16_t remote_port) {
    return FlowSummary{.key = {Address::from_ipv4(++flow_index), Address::from_ipv4(kServer.to_ipv4() + server_index),
                               remote_port, kServerPort, Transport::kTcp},
                       .is_outbound = is_syn_ack,
                       .has_token = true,
                       .is_handshake = is_syn_ack};
  };
  Outcome outcome;
  Instant arrival_time(100s);
  Instant now = arrival_time + load.initial_backlog;
  std::vector<FlowSummary> batch(1000);
  for (; arrival_time < Instant(101s); arrival_time += Duration(static_cast<int64_t>(1e12 / load.packets_per_second))) {
    now = std::max(now, arrival_time);
    outcome.backlog_max = std::max(outcome.backlog_max, now - arrival_time);
    shedder.update_allowance(now - arrival_time, now, {});
    size_t kept_count = batch.size();
    if (shedder.is_active()) {
      for (FlowSummary& summary : batch) summary = make_summary(flow_index % load.flooded_server_count, true, 0);
      batch[0] = make_summary(200 + flow_index % 7, true, 1);
      batch[1] = make_summary(flow_index % 7 % load.flooded_server_count, false, 1);
      batch[2] = batch[3] = make_summary(0, true, 2);
      kept_count = shedder.shed_summaries(batch, rule_set);
      shedder.finish_batch(std::span(batch).first(kept_count));
      const auto count_kept = [&](uint16_t port) {
        return std::ranges::count(std::span(batch).first(kept_count), port,
                                  [](const FlowSummary& summary) { return summary.key.remote_port; });
      };
      outcome.lost_light_count += 2 - count_kept(1);
      outcome.split_flow_count += count_kept(2) % 2;
    }
    now += 25ns * batch.size() + 75ns * kept_count;
  }
  for (const Instant end = now + 1100ms; now < end; now += 10ms) shedder.update_allowance({}, now, {});
  outcome.shed_count = counters[Counter::kSummariesShed];
  outcome.is_active_after_flood = shedder.is_active();
  return outcome;
}

TEST(SummaryShedder, BoundsTheBacklogAtTheCostOfTheFloodAlone) {
  for (const uint32_t flooded_server_count : {1, 10, 190}) {
    const Outcome outcome = run_flood({20e6, flooded_server_count});
    EXPECT_LT(outcome.backlog_max, 80ms) << "without shedding it reaches 1 s";
    EXPECT_EQ(outcome.lost_light_count, 0) << flooded_server_count;
    EXPECT_LT(outcome.split_flow_count, 20) << "of about 19,000";
    EXPECT_LT(outcome.shed_count, 16'000'000) << "13.3 million suffice";
    EXPECT_FALSE(outcome.is_active_after_flood);
  }
}

TEST(SummaryShedder, KeepsTheJoinsOfAPopularServerWhileTheBacklogGrows) {
  const rules::RuleSet rule_set(make_spec());
  Counters counters;
  SummaryShedder shedder(KeyedHash(HashKey{1}), counters);
  uint32_t flow_index = 0;
  size_t kept_join_count = 0;
  size_t kept_count = 0;
  // Each millisecond brings 8 joins and 16 packets of sessions at one server, and 6 half-open flows at each of 190
  // others.
  for (int step = 0; step < 200; ++step) {
    std::vector<FlowSummary> batch(8 + 6 * 190);
    for (uint32_t index = 0; index < batch.size(); ++index) {
      const uint32_t server_index = index < 8 ? 0 : 1 + index % 190;
      batch[index].key = {Address::from_ipv4(++flow_index), Address::from_ipv4(kServer.to_ipv4() + server_index), 1,
                          kServerPort, Transport::kTcp};
    }
    shedder.update_allowance(50ms + step * 500us, Instant(100s) + step * 1ms, {});
    shedder.add_session_sample(kServer);
    shedder.add_session_sample(kServer);
    kept_count = shedder.is_active() ? shedder.shed_summaries(batch, rule_set) : batch.size();
    kept_join_count += std::ranges::count(std::span(batch).first(kept_count), kServer,
                                          [](const FlowSummary& summary) { return summary.key.server; });
  }
  EXPECT_TRUE(shedder.is_active());
  EXPECT_EQ(kept_join_count, 8 * 200);
  EXPECT_LT(kept_count, 2 * 190) << "the servers without sessions lose most of their flows";
}

/// Returns how many summaries are shed while the backlog grows. No server has sessions; one gets 40,000 joins per
/// second, and 190 get 3,000. Each kept one is confirmed with `level`.
uint64_t count_shed_joins(ProofLevel level) {
  const rules::RuleSet rule_set(make_spec());
  Counters counters;
  SummaryShedder shedder(KeyedHash(HashKey{1}), counters);
  uint32_t flow_index = 0;
  for (int step = 0; step < 200; ++step) {
    shedder.update_allowance(50ms + step * 500us, Instant(100s) + step * 1ms, {});
    if (!shedder.is_active()) continue;
    std::vector<FlowSummary> batch(40 + 3 * 190);
    for (uint32_t index = 0; index < batch.size(); ++index) {
      const uint32_t server_index = index < 40 ? 0 : 1 + index % 190;
      batch[index].key = {Address::from_ipv4(++flow_index), Address::from_ipv4(kServer.to_ipv4() + server_index), 1,
                          kServerPort, Transport::kTcp};
    }
    const std::span kept = std::span(batch).first(shedder.shed_summaries(batch, rule_set));
    shedder.finish_batch(kept);
    for (const FlowSummary& summary : kept) shedder.add_confirmation(summary.key.server, level);
  }
  return counters[Counter::kSummariesShed];
}

TEST(SummaryShedder, KeepsABurstOfProvenJoinsAtServersWithoutSessions) {
  EXPECT_EQ(count_shed_joins(ProofLevel::kStrong), 0);
}

TEST(SummaryShedder, ShedsAFloodThatEarnsOnlyWeakProofs) { EXPECT_GT(count_shed_joins(ProofLevel::kWeak), 4000); }

TEST(SummaryShedder, RarelyCountsABurstOfJoinsThatSessionsCover) {
  const rules::RuleSet rule_set(make_spec());
  Counters counters;
  SummaryShedder shedder(KeyedHash(HashKey{1}), counters);
  uint32_t flow_index = 0;
  int active_step_count = 0;
  for (int step = 0; step < 1000; ++step) {
    shedder.update_allowance(50ms + step * 100us, Instant(100s) + step * 1ms, {});
    if (!shedder.is_active()) continue;
    ++active_step_count;
    std::vector<FlowSummary> batch(8);
    for (FlowSummary& summary : batch)
      summary.key = {Address::from_ipv4(++flow_index), kServer, 1, kServerPort, Transport::kTcp};
    shedder.add_session_sample(kServer);
    shedder.add_session_sample(kServer);
    EXPECT_EQ(shedder.shed_summaries(batch, rule_set), batch.size());
  }
  EXPECT_GT(active_step_count, 0);
  EXPECT_LT(active_step_count, 200);
}

TEST(SummaryShedder, CompletesAnEchoWhoseFirstPacketWasShedButNoneWithoutAFirstPacket) {
  TestTracker tracker(make_spec("ddnet"));
  SummaryShedder shedder(tracker.table.get_key_hash(), tracker.counters);
  const auto mirror_udp = [&](uint32_t flow_index, bool is_outbound, std::string_view payload) {
    const SessionKey key{Address::from_ipv4(0x0a00'0000 + flow_index), kServer, kRemotePort, kServerPort};
    const Bytes datagram = build_datagram(make_packet(key, is_outbound, parse_payload(payload)));
    const std::span<const FlowSummary> kept = tracker.intake.process_datagrams(
        std::array{ByteView(datagram)}, &tracker.rule_set, {}, shedder.is_active() ? &shedder : nullptr);
    for (const auto summaries : {shedder.finish_batch(kept), kept}) {
      tracker.confirmer.add_summaries(summaries, tracker.rule_set, tracker.now, false, tracker.confirmations);
    }
  };
  constexpr uint32_t kFlowsPerStep = 500;
  constexpr uint32_t kStepCount = 100;
  for (uint32_t step = 0; step < kStepCount; ++step, tracker.now += 500us) {
    shedder.update_allowance(50ms + step * 500us, tracker.now, {});
    for (uint32_t index = 0; index < kFlowsPerStep; ++index)
      mirror_udp(step * kFlowsPerStep + index, false, "10 0000 01 'TKEN'");
  }
  constexpr uint32_t kFlowCount = kFlowsPerStep * kStepCount;
  ASSERT_GT(tracker.counters[Counter::kSummariesShed], kFlowCount / 3);
  // The second hundred have sent no first packet.
  for (uint32_t flow_index = kFlowCount - 100; flow_index < kFlowCount + 100; ++flow_index) {
    mirror_udp(flow_index, true, "10 0000 02 'TKEN' a1a2a3a4");
    mirror_udp(flow_index, false, "10 0000 03 a1a2a3a4");
    ASSERT_EQ(tracker.counters[Counter::kEchoProofs], std::min(flow_index + 101 - kFlowCount, 100U));
  }
}

TEST(SummaryShedder, RarelyCountsAFloodThatIsTooThinToShed) {
  const rules::RuleSet rule_set(make_spec());
  Counters counters;
  SummaryShedder shedder(KeyedHash(HashKey{1}), counters);
  int active_step_count = 0;
  for (uint32_t step = 0; step < 1000; ++step) {
    shedder.update_allowance(50ms + step * 100us, Instant(100s) + step * 1ms, {});
    if (!shedder.is_active()) continue;
    ++active_step_count;
    std::vector<FlowSummary> batch(100);
    for (uint32_t index = 0; index < batch.size(); ++index) {
      batch[index].key = {Address::from_ipv4(step), Address::from_ipv4(kServer.to_ipv4() + step % 2 * 100 + index), 1,
                          kServerPort};
    }
    EXPECT_EQ(shedder.shed_summaries(batch, rule_set), batch.size());
    shedder.finish_batch(batch);
  }
  EXPECT_GT(active_step_count, 0);
  EXPECT_LT(active_step_count, 200);
}

TEST(SummaryShedder, KeepsAServiceThatSharesACounterWithAFloodedOne) {
  const rules::RuleSet rule_set(make_spec());
  Counters counters;
  SummaryShedder shedder(KeyedHash(HashKey{1, 2, 3, 4}), counters);
  uint32_t flow_index = 0;
  const auto make_flow_key = [&](uint32_t server_index) {
    return SessionKey{Address::from_ipv4(++flow_index), Address::from_ipv4(kServer.to_ipv4() + server_index), 1,
                      kServerPort};
  };
  for (uint32_t step = 0; step < 100; ++step) {
    shedder.update_allowance(50ms + step * 100us, Instant(100s) + step * 2ms, {});
    if (!shedder.is_active()) continue;
    std::vector<FlowSummary> batch(2200);
    for (uint32_t index = 0; index < batch.size(); ++index) {
      const bool is_answer = index < 200;
      batch[index] = {
          .key = make_flow_key(is_answer ? index : 200 + index % 10), .is_outbound = is_answer, .has_token = is_answer};
    }
    batch.resize(shedder.shed_summaries(batch, rule_set));
    shedder.finish_batch(batch);
    ASSERT_EQ(std::ranges::count(batch, true, &FlowSummary::is_outbound), 200);
  }
  EXPECT_GT(counters[Counter::kSummariesShed], 50'000);
}

TEST(SummaryShedder, ShedsNothingWhileTheWorkerCatchesUpAfterAStall) {
  EXPECT_EQ(run_flood({.packets_per_second = 8e6, .initial_backlog = 150ms}).shed_count, 0);
}

TEST(SummaryShedder, KeepsLightServicesEvenIfSheddingCannotEndTheOverload) {
  const Outcome outcome = run_flood({45e6});
  EXPECT_GT(outcome.backlog_max, 100ms);
  EXPECT_EQ(outcome.lost_light_count, 0);
}

}  // namespace
}  // namespace seawall::tracker
