#include <deque>

#include "filter/limits/usage_exchange.h"
#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kPlayerCount = 100;
constexpr uint32_t kBotCount = 10;

struct Outcome {
  int player_drop_count = 0;
  int forwarded_rate = 0;  ///< Of players and bots, after the first two seconds.
};

/// Runs players at 30 packets per second and bots at 5,000, all with sessions of `proof`.
Outcome run_players_and_bots(const std::string& limits, ProofLevel proof, size_t bot_payload_size = 10) {
  TestFilter test("[limits.default]\n" + limits);
  const Bytes bot_payload(bot_payload_size);
  for (uint32_t port = 0; port < kPlayerCount + kBotCount; ++port) test.add_session(make_udp(kPlayer, port), proof);
  Outcome outcome;
  for (uint32_t millisecond = 0; millisecond < 6000; ++millisecond) {
    test.context.now += 1ms;
    int forwarded_count = 0;
    for (uint32_t index = 0; index < 3; ++index) {
      const bool is_forwarded = test.is_forwarded(make_udp(kPlayer, (millisecond * 3 + index) % kPlayerCount));
      ++(is_forwarded ? forwarded_count : outcome.player_drop_count);
    }
    for (uint32_t index = 0; index < 5 * kBotCount; ++index) {
      PacketSpec packet = make_udp(kPlayer, kPlayerCount + index % kBotCount);
      packet.payload = bot_payload;
      forwarded_count += test.is_forwarded(packet) ? 1 : 0;
    }
    if (millisecond >= 2000) outcome.forwarded_rate += forwarded_count;
  }
  outcome.forwarded_rate /= 4;
  return outcome;
}

TEST(SessionCap, NeverDropsAPlayerAndHoldsBotsToTheLimits) {
  struct Case {
    const char* description;
    const char* limits;
    ProofLevel proof;
    int expected_rate;
    size_t bot_payload_size = 10;
  };
  const std::vector<Case> cases = {
      {"weak traffic below its limit", "", ProofLevel::kWeak, 53'000},
      {"weak traffic above its limit", "weak_packets_per_second = 8000", ProofLevel::kWeak, 8000},
      {"mature sessions are weak too", "weak_packets_per_second = 8000", ProofLevel::kMature, 8000},
      {"sessions outside the quota keep their rate", "weak_packets_per_second = 1000", ProofLevel::kWeak, 5000},
      {"both the cap on all and the limit", "weak_packets_per_second = 8000\nsession_cap = 'all'", ProofLevel::kWeak,
       8000},
      {"the byte limit", "weak_bytes_per_second = 5111000\nsession_packets_per_second = 1000000", ProofLevel::kWeak,
       8000, 972},
      {"strong sessions by default", "weak_packets_per_second = 8000", ProofLevel::kStrong, 53'000},
      {"cap off", "weak_packets_per_second = 8000\nsession_cap = 'off'", ProofLevel::kWeak, 53'000},
      {"cap on all sessions", "session_cap = 'all'", ProofLevel::kStrong, 13'000},
      {"a low cap on all sessions", "session_cap = 'all'\nsession_packets_per_second = 60", ProofLevel::kStrong, 3600},
  };
  for (const Case& test_case : cases) {
    SCOPED_TRACE(test_case.description);
    const Outcome outcome = run_players_and_bots(test_case.limits, test_case.proof, test_case.bot_payload_size);
    EXPECT_EQ(outcome.player_drop_count, 0);
    EXPECT_NEAR(outcome.forwarded_rate, test_case.expected_rate, test_case.expected_rate * 0.05);
  }
}

TEST(SessionCap, HoldsAFullDefaultQuotaOfForgedSessionsToTheLimit) {
  struct Case {
    const char* description;
    uint32_t period_milliseconds;  ///< Each forged session sends `burst_size` packets per period.
    uint32_t burst_size;
    size_t payload_size = 10;
  };
  const rules::ServerLimits limits;
  const uint32_t session_count = limits.max_weak_sessions;
  for (const Case& test_case : {Case{"just below the cap", 2, 2}, Case{"twice the guaranteed rate", 5, 2},
                                Case{"pulsed", 600, 300}, Case{"large packets at a low rate", 5, 1, 1400}}) {
    SCOPED_TRACE(test_case.description);
    TestFilter test;
    const Bytes payload(test_case.payload_size);
    std::vector<Bytes> datagrams;
    for (uint32_t index = 0; index < session_count; ++index) {
      PacketSpec packet = make_udp(make_spoofed_address(index), 1024);
      if (index >= kPlayerCount) packet.payload = payload;
      test.add_session(packet, ProofLevel::kWeak);
      datagrams.push_back(build_datagram(packet));
    }
    int player_drop_count = 0;
    uint64_t packet_count = 0;
    uint64_t byte_count = 0;
    for (uint32_t millisecond = 0; millisecond < 4800; ++millisecond) {
      test.context.now += 1ms;
      for (uint32_t index = 0; index < session_count; ++index) {
        const bool is_player = index < kPlayerCount;  // At 143 packets per second.
        if ((millisecond + index) % (is_player ? 7 : test_case.period_milliseconds) != 0) continue;
        for (uint32_t remaining = is_player ? 1 : test_case.burst_size; remaining > 0; --remaining) {
          if (test.classify_datagram(datagrams[index]).reason != Reason::kEstablished) {
            player_drop_count += is_player ? 1 : 0;
          } else if (millisecond >= 1800) {
            ++packet_count;
            byte_count += datagrams[index].size() - kDatagramIpOffset;
          }
        }
      }
    }
    EXPECT_EQ(player_drop_count, 0);
    const double load = std::max(static_cast<double>(packet_count) / limits.weak_packets_per_second,
                                 static_cast<double>(byte_count) / limits.weak_bytes_per_second);
    EXPECT_LE(load / 3, 1.03);
    EXPECT_GE(load / 3, 0.9) << "the forged nine tenths of the sessions keep their guaranteed rate";
  }
}

TEST(SessionCap, EndsWhenTheSessionSlowsDown) {
  TestFilter test("[limits.default]\nsession_cap = 'all'");
  test.add_session(make_udp(kPlayer, 1));
  const auto make_packet = [](uint32_t) { return make_udp(kPlayer, 1); };
  EXPECT_GT(test.send_traffic(10'000, 2s, make_packet)[Reason::kSessionCap], 15'000);
  test.context.now += 10ms;
  EXPECT_EQ(test.send_traffic(100, 5s, make_packet)[Reason::kSessionCap], 0);
}

TEST(SessionCap, LeavesNoDebtWhenAPushRaisesItAndIsNotRefilledByOtherPushes) {
  const std::string limits = "[limits.default]\nsession_cap = 'all'\n";
  TestFilter test(limits + "session_bytes_per_second = 1");
  test.add_session(make_udp(kPlayer, 1));
  const auto make_packet = [](uint32_t) { return make_udp(kPlayer, 1); };
  EXPECT_GT(test.send_traffic(500, 2s, make_packet)[Reason::kSessionCap], 800);
  test.push_rules(limits);
  EXPECT_EQ(test.send_traffic(500, 2s, make_packet)[Reason::kSessionCap], 0);
  test.send_traffic(5000, 1s, make_packet);
  test.push_rules(limits + "session_packets_per_second = 1001");
  EXPECT_NEAR(test.send_traffic(5000, 1s, make_packet)[Reason::kEstablished], 1001, 5);
}

/// Filters that share one IPv6 session and exchange their usage every 10 ms.
class SpreadSession {
 public:
  static constexpr int kFilterCount = 4;

  SpreadSession(const std::string& limits, ProofLevel proof) {
    const PacketSpec session = make_udp(parse_address("2001:db8:1::1"), 5000, parse_address("2001:db8:2::1"));
    datagram_ = build_datagram(session);
    for (int index = 0; index < kFilterCount; ++index) {
      TestFilter& test =
          filters_.emplace_back("[[protected]]\nprefix = '2001:db8:2::/48'\n[limits.default]\n" + limits);
      test.context.filters_in_use = kFilterCount;
      test.add_session(session, proof);
      exchanges_.emplace_back(test.state.rate_meter, test.state.site_limits);
    }
  }

  /// Sends `rate` packets per second to `count` filters from `first_index`, with that index as their flow label.
  /// Returns the number that pass.
  int send_packets(int rate, Duration duration, int first_index, int count, bool delivers_reports = true) {
    int forwarded_count = 0;
    for (const Instant end = now_ + duration; now_ < end; now_ += 10ms) {
      exchange_reports(delivers_reports);
      for (int number = 0; number < rate / 100; ++number) {
        const int index = first_index + number % count;
        datagram_[kDatagramIpOffset + 3] = index;
        filters_[index].context.now = now_;
        forwarded_count += filters_[index].classify_datagram(datagram_).is_forwarded() ? 1 : 0;
      }
    }
    return forwarded_count;
  }

 private:
  void exchange_reports(bool delivers_reports) {
    for (NodeId source = 0; source < kFilterCount; ++source) {
      exchanges_[source].send_reports({.now = now_,
                                       .other_filters = soft_state::NodeSet((1 << kFilterCount) - 1).reset(source),
                                       .filters_in_use = kFilterCount,
                                       .send_encoded = [&](NodeId target, const soft_state::EncodedMessage& message) {
                                         messages_.emplace_back(source, target, message);
                                       }});
    }
    if (!delivers_reports) return;
    for (const auto& [source, target, message] : std::exchange(messages_, {})) {
      const soft_state::Message decoded = soft_state::decode_message(*message);
      const soft_state::Context context{.now = now_, .rules = filters_[target].context.rules};
      if (const auto* report = std::get_if<soft_state::FlowUsageReport>(&decoded)) {
        exchanges_[target].handle_report(source, *report, context);
      } else {
        exchanges_[target].handle_report(source, std::get<soft_state::LimitUsageReport>(decoded), context);
      }
    }
  }

  Bytes datagram_;
  Instant now_{1h};
  std::deque<TestFilter> filters_;
  std::deque<UsageExchange> exchanges_;
  std::vector<std::tuple<NodeId, NodeId, soft_state::EncodedMessage>> messages_;
};

TEST(SessionCap, HoldsForASessionThatIsSpreadOverAllFilters) {
  for (const int rate : {2000, 20'000}) {
    SpreadSession strong("session_cap = 'all'", ProofLevel::kStrong);
    EXPECT_NEAR(strong.send_packets(rate, 10s, 0, SpreadSession::kFilterCount), 11'000, 1000) << rate;
    SpreadSession weak("weak_packets_per_second = 200", ProofLevel::kWeak);
    EXPECT_NEAR(weak.send_packets(rate, 10s, 0, SpreadSession::kFilterCount), 3000, 1000) << rate;
  }
}

TEST(SessionCap, DropsNothingOfASessionWithinItsCapThatIsSpreadOrMovesWhileReportsAreDelayed) {
  SpreadSession session("session_cap = 'all'", ProofLevel::kStrong);
  EXPECT_EQ(session.send_packets(900, 5s, 0, SpreadSession::kFilterCount), 4500);
  EXPECT_EQ(session.send_packets(900, 5s, 1, 1, /*delivers_reports=*/false), 4500);
  EXPECT_EQ(session.send_packets(900, 5s, 2, 1), 4500);
}

}  // namespace
}  // namespace seawall::filter
