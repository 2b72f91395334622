#include "tracker/flow_cache.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

namespace seawall::tracker {
namespace {

using namespace std::chrono_literals;

TEST(FlowCache, KeepsFirstPacketsWhileTheAnswersLag) {
  constexpr size_t kAnsweredCapacity = 65536;
  constexpr uint32_t kFlowsPerRound = kAnsweredCapacity / 64;
  constexpr uint32_t kRoundCount = 1000;
  constexpr uint32_t kLag = FlowTime::to_units(std::chrono::milliseconds(100));
  Counters counters;
  FlowCache cache(kAnsweredCapacity, HashKey{1}, counters);
  std::vector<FlowSummary> summaries(kFlowsPerRound);
  size_t lost_count = 0;
  for (uint32_t round = 0; round < kRoundCount; ++round) {
    for (const bool is_outbound : {false, true}) {
      for (uint32_t index = 0; index < kFlowsPerRound; ++index) {
        summaries[index].key = {Address::from_ipv4(round * kFlowsPerRound + index), Address::from_ipv4(index)};
        summaries[index].is_outbound = is_outbound;
      }
      cache.visit_flows(summaries, {(round + (is_outbound ? 1 : 0)) * kLag},
                        [&](const FlowSummary& summary, FlowEvidence& evidence, uint32_t /*silence*/) {
                          evidence.add_summary(summary, false);
                          lost_count += is_outbound && !evidence.has_both_directions() ? 1 : 0;
                        });
    }
  }
  EXPECT_EQ(lost_count, 0);
}

TEST(FlowCache, VisitsOnlyAnsweredFlowsInOrderAcrossBatches) {
  Counters counters;
  FlowCache cache(65536, HashKey{1}, counters);
  std::vector<FlowSummary> summaries;
  std::vector<SessionKey> keys;
  std::vector<SessionKey> expected_keys;
  for (uint32_t index = 0; index < 3 * FlowCache::kBatchSizeMax + 5; ++index) {
    const SessionKey& key = keys.emplace_back(SessionKey{Address::from_ipv4(index), Address::from_ipv4(1)});
    if (index % 3 != 0) summaries.push_back({.key = key, .is_outbound = index % 3 == 1});
    if (index % 3 == 1) expected_keys.push_back(key);
  }
  const auto get_initiator = [](const SessionKey& key) {
    return key.remote.low % 2 == 0 ? Initiator::kRemote : Initiator::kServer;
  };
  cache.visit_flows(summaries, {}, [&](const FlowSummary& summary, FlowEvidence& evidence, uint32_t /*silence*/) {
    evidence.set_initiator(get_initiator(summary.key));
  });
  std::vector<SessionKey> visited_keys;
  cache.visit_answered_flows(keys, [&](const SessionKey& key, const FlowEvidence& evidence) {
    visited_keys.push_back(key);
    EXPECT_EQ(evidence.get_initiator(), get_initiator(key));
  });
  EXPECT_EQ(visited_keys, expected_keys);
}

TEST(FlowCache, NewFlowDoesNotInheritTheConfirmationOfOneWithItsFingerprint) {
  const auto make_key = [](uint32_t remote) {
    return SessionKey{Address::from_ipv4(remote), Address::from_ipv4(1), 1, 1, Transport::kUdp};
  };
  const KeyedHash hash(HashKey{1});
  std::map<uint32_t, uint32_t> remotes_by_fingerprint;
  const auto get_fingerprint = [&](uint32_t remote) {
    return static_cast<uint32_t>(hash_session_key(hash, make_key(remote)));
  };
  uint32_t remote = 0;
  while (remotes_by_fingerprint.emplace(get_fingerprint(remote), remote).second) ++remote;
  const uint32_t colliding_remote = remotes_by_fingerprint.at(get_fingerprint(remote));

  Counters counters;
  FlowCache cache(/*answered_capacity=*/16, HashKey{1}, counters);
  const auto confirm_flow = [&](uint32_t flow_remote) {
    bool was_confirmed = false;
    cache.visit_flows(std::array{FlowSummary{.key = make_key(flow_remote), .is_outbound = true}}, {},
                      [&](const FlowSummary& /*summary*/, FlowEvidence& evidence, uint32_t /*silence*/) {
                        was_confirmed = evidence.is_confirmed();
                        evidence.record_confirmation(Proof::kEcho);
                      });
    return was_confirmed;
  };
  EXPECT_FALSE(confirm_flow(remote));
  EXPECT_TRUE(confirm_flow(remote));
  EXPECT_FALSE(confirm_flow(colliding_remote));
}

/// The flows of one server in each 16 steps of about 1 ms.
struct ServerLoad {
  uint32_t join_count = 0;
  Duration handshake_duration{};
  uint32_t flood_count = 0;
  bool is_flood_answered = false;
};

/// Runs `load` for 20 s beside a flood at many other servers, which fills the cache. That flood's rate per server is
/// what one worker gets in novagrid. The cache and the number of servers are a sixteenth.
size_t count_lost_handshakes(const ServerLoad& load) {
  constexpr uint32_t kOtherServerCount = 1400;
  constexpr uint32_t kOtherFlowsPerStep = 22;
  constexpr uint32_t kStepCount = FlowTime::to_units(20s);
  const uint32_t handshake_steps = FlowTime::to_units(load.handshake_duration);
  const auto count_joins = [&](uint32_t step_count) { return step_count * load.join_count / 16; };
  Counters counters;
  FlowCache cache(122'880, HashKey{1}, counters);
  size_t lost_count = count_joins(kStepCount);
  std::vector<FlowSummary> summaries;
  const auto add_segment = [&](uint32_t remote, uint32_t server, bool is_syn_ack) {
    summaries.push_back({.key = {Address::from_ipv4(remote), Address::from_ipv4(server), 1, 1, Transport::kTcp},
                         .is_outbound = is_syn_ack,
                         .is_handshake = is_syn_ack});
  };
  uint32_t acknowledged_count = 0;
  uint32_t spoofed_remote = 1U << 31U;
  for (uint32_t step = 0; step < kStepCount + handshake_steps; ++step, summaries.clear()) {
    for (uint32_t flow = step * kOtherFlowsPerStep; flow < (step + 1) * kOtherFlowsPerStep; ++flow) {
      add_segment(flow, 1 + flow % kOtherServerCount, true);
    }
    for (uint32_t index = 0; index < load.flood_count / 16; ++index)
      add_segment(++spoofed_remote, 0, load.is_flood_answered);
    for (uint32_t flow = count_joins(step); flow < count_joins(step + 1); ++flow) add_segment(flow, 0, true);
    while (step >= handshake_steps && acknowledged_count < count_joins(step + 1 - handshake_steps)) {
      add_segment(acknowledged_count++, 0, false);
    }
    cache.visit_flows(summaries, {step}, [&](const FlowSummary& summary, FlowEvidence& evidence, uint32_t /*silence*/) {
      evidence.add_summary(summary, false);
      if (evidence.find_strong_proof(Transport::kTcp) == Proof::kNone) return;
      evidence.record_confirmation(Proof::kTcp);
      --lost_count;
    });
  }
  return lost_count;
}

TEST(FlowCache, KeepsAPopularServersHandshakes) {
  EXPECT_EQ(count_lost_handshakes({.join_count = 64, .handshake_duration = 50ms}), 0);
  EXPECT_EQ(count_lost_handshakes({.join_count = 4, .handshake_duration = 500ms}), 0);
}

TEST(FlowCache, KeepsSlowHandshakesAtAServerThatDoesNotAnswerItsFlood) {
  EXPECT_EQ(count_lost_handshakes({.join_count = 1, .handshake_duration = 900ms, .flood_count = 16}), 0);
}

TEST(FlowCache, KeepsFastHandshakesAtAServerThatAnswersAHeavyFlood) {
  EXPECT_EQ(count_lost_handshakes(
                {.join_count = 1, .handshake_duration = 100ms, .flood_count = 256, .is_flood_answered = true}),
            0);
}

}  // namespace
}  // namespace seawall::tracker
