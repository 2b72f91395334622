#include <gtest/gtest-spi.h>

#include <deque>

#include "tests/unit/filter/test_filter.h"
#include "tests/unit/soft_state/test_context.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

/// Filters that exchange their demand for a default limit, with one stream each.
/// The parameters are the number of filters, and whether the streams are later fragments or weak sessions.
class LimitSharesTest : public testing::TestWithParam<std::tuple<int, bool>> {
 protected:
  struct Node {
    TestFilter test;
    soft_state::TestContext context;
    soft_state::DemandExchange exchange{std::bind_front(&LimitShares::set_share, &test.state.limit_shares)};
    Bytes datagram;
    double due_packet_count = 0;
    bool is_connected = true;
  };

  LimitSharesTest() {
    const auto [filter_count, uses_fragments] = GetParam();
    packets_per_second_max = uses_fragments ? 5000 : 125'000'000 / 1428;
    const Bytes payload(1400);
    for (int id = 0; id < filter_count; ++id) {
      Node& node = nodes.emplace_back();
      node.context.filters_in_use = node.test.context.filters_in_use = filter_count;
      node.context.other_filters = soft_state::NodeSet((1U << filter_count) - 1).reset(id);
      PacketSpec packet = make_udp(make_spoofed_address(id), 5000);
      packet.payload = payload;
      node.test.add_session(packet, ProofLevel::kWeak);
      packet.fragment_offset = uses_fragments ? 1480 : 0;
      node.datagram = build_datagram(packet);
    }
    count_drops({}, 100ms);
  }

  /// Offers `rates`, which are fractions of the limit by filter, for `duration`.
  int count_drops(const std::vector<double>& rates, Duration duration) {
    int drop_count = 0;
    for (const Instant end = now + duration; now < end; now += 1ms) {
      for (size_t id = 0; id < rates.size(); ++id) {
        Node& node = nodes[id];
        node.test.context.now = now;
        node.due_packet_count += rates[id] * packets_per_second_max / 1000;
        while (node.due_packet_count >= 1) {
          --node.due_packet_count;
          drop_count += node.test.classify_datagram(node.datagram).is_forwarded() ? 0 : 1;
        }
      }
      if (now.time_since_epoch() % 10ms != 0ms) continue;
      while (exchange_reports()) {
      }
    }
    return drop_count;
  }

  /// Moves a stream of `rate` to the next filter five times, each at another phase of the measurement interval.
  int count_drops_of_moving_stream(double rate) {
    int drop_count = 0;
    for (size_t index = 0; index < 6; ++index) {
      std::vector<double> rates(nodes.size());
      rates[index % nodes.size()] = rate;
      drop_count += count_drops(rates, 1017ms);
    }
    return drop_count;
  }

  /// Returns whether a report arrived, which wakes its receiver.
  bool exchange_reports() {
    bool has_delivered = false;
    for (size_t source = 0; source < nodes.size(); ++source) {
      Node& node = nodes[source];
      node.context.now = now;
      for (soft_state::DemandSample sample; node.test.state.limit_shares.try_take_sample(sample);) {
        node.exchange.add_sample(sample, node.context);
      }
      node.exchange.update_shares(node.context);
      for (const auto& [target, messages] : std::exchange(node.context.sent_messages, {})) {
        if (!node.is_connected || !nodes[target].is_connected) continue;
        nodes[target].exchange.handle_report(source, std::get<soft_state::DemandReport>(messages.back()), now);
        has_delivered = true;
      }
    }
    return has_delivered;
  }

  std::deque<Node> nodes;
  int packets_per_second_max = 0;
  Instant now{1h};
};

TEST_P(LimitSharesTest, MovingStreamLosesNothing) { EXPECT_EQ(count_drops_of_moving_stream(0.85), 0); }

TEST_P(LimitSharesTest, UnequalStreamsLoseNothing) { EXPECT_EQ(count_drops({0.36, 0.6}, 10s), 0); }

TEST_P(LimitSharesTest, DrainLosesNothing) {
  EXPECT_EQ(count_drops({0.85}, 1s), 0);
  nodes[0].context.is_serving = false;
  EXPECT_EQ(count_drops({0, 0.85}, 250ms), 0);
  nodes[0].is_connected = false;
  for (Node& node : nodes) --node.context.filters_in_use;
  EXPECT_EQ(count_drops({0, 0.85}, 2s), 0);
}

TEST_P(LimitSharesTest, PulsesAtEveryFilterStayWithinTheLimit) {
  const std::vector<double> rates(nodes.size(), 0.95);
  const auto count_admitted = [&] {
    count_drops({}, 310ms);
    return 0.95 * 0.2 * static_cast<double>(nodes.size()) * packets_per_second_max - count_drops(rates, 200ms);
  };
  count_admitted();
  double admitted_count = 0;
  for (int pulse = 0; pulse < 6; ++pulse) admitted_count += count_admitted();
  EXPECT_LE(admitted_count, (6 * 0.51 + 1) * packets_per_second_max) << "the limit, and a burst of 1 s";
}

TEST_P(LimitSharesTest, FloodAfterAMovedStreamStaysBelowTwiceTheLimit) {
  const auto filter_count = static_cast<double>(nodes.size());
  const auto count_admitted = [&](double site_rate, std::chrono::milliseconds duration) {
    return site_rate * packets_per_second_max * static_cast<double>(duration.count()) / 1000 -
           count_drops(std::vector(nodes.size(), site_rate / filter_count), duration);
  };
  for (const Duration phase : {0ms, 30ms, 60ms}) {
    for (size_t id = 0; id < nodes.size(); ++id) {
      std::vector<double> rates(nodes.size());
      rates[id] = 0.8;
      count_drops(rates, 300ms);
    }
    // With the last phase, half of the filters keep a little more than their equal share.
    count_drops(std::vector(nodes.size() / 2, phase == 60ms ? 1.2 / filter_count : 0), 200ms + phase);
    const double burst_count = count_admitted(60, 100ms);
    EXPECT_LT(burst_count + count_admitted(4, 900ms), 2 * packets_per_second_max);
    count_drops({}, 10s);
  }
}

TEST_P(LimitSharesTest, StreamThatReturnsToAFilterLosesNothing) {
  for (size_t index = 0; index < 20; ++index) {
    std::vector<double> rates(nodes.size());
    rates[index % 3] = 0.8;
    EXPECT_EQ(count_drops(rates, 717ms), 0) << "move " << index;
  }
}

TEST_P(LimitSharesTest, StreamWithPausesKeepsItsBurst) {
  count_drops({0.85}, 1s);
  for (int burst = 0; burst < 5; ++burst) {
    count_drops({}, 490ms);
    EXPECT_EQ(count_drops({10}, 15ms), 0) << "burst " << burst;
  }
}

INSTANTIATE_TEST_SUITE_P(Sites, LimitSharesTest, testing::Combine(testing::Values(3, 8), testing::Bool()));

using KnownLimitShareIssues = LimitSharesTest;

TEST_P(KnownLimitShareIssues, CrashOfOtherFiltersCostsAStreamNoPacket) {
  EXPECT_EQ(count_drops({0.85}, 1s), 0);
  for (size_t id = 1; id <= nodes.size() / 4; ++id) nodes[id].is_connected = false;
  const int drop_count = count_drops({0.85}, 4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drop_count, 0), "drop_count");
}

TEST_P(KnownLimitShareIssues, StreamNearItsLimitMovesWithoutALoss) {
  const int drop_count = count_drops_of_moving_stream(0.95);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drop_count, 0), "drop_count");
}

TEST_P(KnownLimitShareIssues, SteadyStreamsBelowALowLimitLoseNothing) {
  packets_per_second_max = 5000;
  for (Node& node : nodes) node.test.push_rules("[limits.default]\nweak_packets_per_second = 5000");
  std::vector<double> rates(nodes.size(), 0.56 / static_cast<double>(nodes.size()));
  rates[0] += 0.28;
  const int drop_count = count_drops(rates, 60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drop_count, 0), "drop_count");
}

INSTANTIATE_TEST_SUITE_P(Sites, KnownLimitShareIssues, testing::Values(std::tuple(16, false)));

}  // namespace
}  // namespace seawall::filter
