#include <gtest/gtest-spi.h>

#include <deque>
#include <map>
#include <numeric>

#include "filter/limits/usage_exchange.h"
#include "tests/unit/filter/fragment_site.h"
#include "tests/unit/soft_state/test_context.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

using Rates = std::vector<double>;  ///< Fractions of the limit, by filter.

double sum_rates(const Rates& rates) { return std::reduce(rates.begin(), rates.end()); }

/// Filters that exchange their usage of one limit, on a simulated clock. Each polls its workers every 10 ms.
class TestSite {
 public:
  struct Node {
    TestFilter test;
    Instant sweep_time;  ///< Runs ahead, so that each fragment gets a sweep of its own.
    soft_state::TestContext context;
    UsageExchange exchange{test.state.rate_meter, test.state.site_limits};
    Bytes datagram;
    double due_packet_count = 0;
    size_t partition = 0;
    std::optional<size_t> location;  ///< Reports within one location take 1 ms.
    bool is_guaranteed = false;      ///< Its traffic passes at any debt.
    Instant poll_time;
  };

  explicit TestSite(uint32_t filter_count) {
    for (uint32_t id = 0; id < filter_count; ++id) {
      Node& node = nodes.emplace_back();
      node.context.filters_in_use = node.test.context.filters_in_use = filter_count;
      for (uint32_t other = 0; other < filter_count; ++other) node.context.other_filters.set(other, other != id);
      node.poll_time = now_ + id % 10 * 1ms;
    }
    offer_traffic({}, 100ms);
  }

  /// Makes the traffic of each filter one weak session, or its later fragments, under the default limits.
  void use_sessions(bool uses_fragments) {
    packets_per_second_max = uses_fragments ? 5000 : 125'000'000 / 1428;
    const Bytes payload(1400);
    for (uint32_t id = 0; id < nodes.size(); ++id) {
      PacketSpec packet = make_udp(make_spoofed_address(id), 5000);
      packet.payload = payload;
      nodes[id].test.add_session(packet, ProofLevel::kWeak);
      nodes[id].datagram = build_datagram(packet);
      if (!uses_fragments) continue;
      // Beside a silent filter, the fragments of an address with a session count towards the fragment limit.
      nodes[id].datagram = build_fragments(packet, 0, 2, 64)[1];
      nodes[id].test.context.holds_fragments = true;
      nodes[id].test.state.fragment_buffer.set_silent_filter(true);
    }
  }

  /// Offers `rates` for `duration`, and returns the mean rates that pass.
  Rates offer_traffic(const Rates& rates, Duration duration) {
    Rates passed_rates(rates.size());
    const double rate_per_packet = 1s / std::chrono::duration<double>(duration) / packets_per_second_max;
    for (const Instant end = now_ + duration; now_ < end; now_ += 1ms) {
      passed_counts_.push_back(0);
      for (size_t id = 0; id < rates.size(); ++id) {
        Node& node = nodes[id];
        node.due_packet_count += rates[id] * packets_per_second_max / 1000;
        for (; node.due_packet_count >= 1; --node.due_packet_count) {
          const bool is_passed = send_packet(node);
          ++(is_passed ? passed_counts_.back() : drop_count_);
          passed_rates[id] += is_passed ? rate_per_packet : 0;
        }
      }
      exchange_reports();
    }
    return passed_rates;
  }

  int count_drops(const Rates& rates, Duration duration) {
    drop_count_ = 0;
    offer_traffic(rates, duration);
    return drop_count_;
  }

  /// Moves a stream of `rate` to the next filter five times, each at another phase of the reports.
  int count_drops_of_moving_stream(double rate) {
    int drop_count = 0;
    for (size_t index = 0; index < 6; ++index) {
      Rates rates(nodes.size());
      rates[index % nodes.size()] = rate;
      drop_count += count_drops(rates, 1017ms);
    }
    return drop_count;
  }

  /// Returns the most that has passed in any second, as a multiple of the limit.
  double compute_peak_rate() const {
    int sum = 0;
    int peak = 0;
    for (size_t index = 0; index < passed_counts_.size(); ++index) {
      sum += passed_counts_[index] - (index >= 1000 ? passed_counts_[index - 1000] : 0);
      peak = std::max(peak, sum);
    }
    return static_cast<double>(peak) / packets_per_second_max;
  }

  std::deque<Node> nodes;
  int packets_per_second_max = 5000;
  Duration report_delay = 1ms;
  bool are_reports_stalled = false;

 private:
  struct Report {
    NodeId source;
    NodeId target;
    soft_state::Message message;
  };

  static bool send_fragment(Node& node) {
    TestFilter& test = node.test;
    uint8_t* identification = &node.datagram[kDatagramIpOffset + 4];
    store_big_endian_16(identification, load_big_endian_16(identification) + 1);
    test.filter.free_fragments();
    test.filter.classify_batch(std::array{ByteView(node.datagram)}, test.context);
    std::vector<FragmentGroup> groups;
    node.sweep_time = std::max(node.sweep_time + FragmentBuffer::kSweepInterval, test.context.now);
    test.state.fragment_buffer.sweep_datagrams(node.sweep_time, 1, groups);
    return test.filter.classify_fragment_groups(groups, test.context).front().is_forwarded();
  }

  bool send_packet(Node& node) {
    node.test.context.now = now_;
    if (node.test.context.holds_fragments) return send_fragment(node);
    if (!node.datagram.empty()) return node.test.classify_datagram(node.datagram).is_forwarded();
    const SiteLimit limit(node.test.state.site_limits, {kServer}, node.test.context.rules->find_server(kServer).index,
                          {static_cast<uint32_t>(packets_per_second_max), UINT32_MAX}, to_bucket_time(now_),
                          node.test.context.filters_in_use);
    if (!node.is_guaranteed && limit.get_debt() > SiteLimit::kBurstDebt) return false;
    limit.add_usage(1, 0);
    return true;
  }

  void exchange_reports() {
    for (uint32_t source = 0; source < nodes.size(); ++source) {
      Node& node = nodes[source];
      node.context.now = now_;
      node.context.rules = node.test.context.rules;
      if (now_ < node.poll_time) continue;
      node.poll_time = now_ + 10ms;
      node.exchange.send_reports(node.context);
      for (const auto& [target, messages] : std::exchange(node.context.sent_messages, {})) {
        if (node.partition != nodes[target].partition) continue;
        const Duration delay = node.location && node.location == nodes[target].location ? 1ms : report_delay;
        for (const auto& message : messages)
          reports_.emplace(now_ + delay, Report{static_cast<NodeId>(source), target, message});
      }
    }
    for (; !are_reports_stalled && !reports_.empty() && reports_.begin()->first <= now_;
         reports_.erase(reports_.begin())) {
      const auto& [source, target, message] = reports_.begin()->second;
      Node& node = nodes[target];
      if (const auto* report = std::get_if<soft_state::FlowUsageReport>(&message)) {
        node.exchange.handle_report(source, *report, node.context);
      } else {
        node.exchange.handle_report(source, std::get<soft_state::LimitUsageReport>(message), node.context);
      }
    }
  }

  Instant now_{1h};
  int drop_count_ = 0;
  std::vector<int> passed_counts_;          ///< By millisecond.
  std::multimap<Instant, Report> reports_;  ///< By arrival time.
};

/// The parameters are the number of filters, and whether the streams are later fragments or weak sessions.
class SiteLimitTest : public TestSite, public testing::TestWithParam<std::tuple<int, bool>> {
 protected:
  SiteLimitTest() : TestSite(std::get<0>(GetParam())) { use_sessions(std::get<1>(GetParam())); }
};

TEST_P(SiteLimitTest, MovingStreamLosesNothing) { EXPECT_EQ(count_drops_of_moving_stream(0.85), 0); }

TEST_P(SiteLimitTest, UnequalStreamsLoseNothing) { EXPECT_EQ(count_drops({0.36, 0.6}, 10s), 0); }

TEST_P(SiteLimitTest, DrainLosesNothing) {
  EXPECT_EQ(count_drops({0.85}, 1s), 0);
  nodes[0].context.is_serving = false;
  EXPECT_EQ(count_drops({0, 0.85}, 250ms), 0);
  nodes[0].partition = 1;
  for (Node& node : nodes) --node.context.filters_in_use;
  EXPECT_EQ(count_drops({0, 0.85}, 2s), 0);
}

TEST_P(SiteLimitTest, PulsesAtEveryFilterStayWithinTheLimit) {
  const Rates rates(nodes.size(), 0.95);
  const auto count_admitted = [&] {
    count_drops({}, 310ms);
    return 0.95 * 0.2 * static_cast<double>(nodes.size()) * packets_per_second_max - count_drops(rates, 200ms);
  };
  count_admitted();
  double admitted_count = 0;
  for (int pulse = 0; pulse < 6; ++pulse) admitted_count += count_admitted();
  EXPECT_LE(admitted_count, (6 * 0.51 + 1) * packets_per_second_max) << "the limit, and a burst of 1 s";
}

TEST_P(SiteLimitTest, FloodAfterAMovedStreamStaysBelowTwiceTheLimit) {
  const auto filter_count = static_cast<double>(nodes.size());
  const auto count_admitted = [&](double site_rate, std::chrono::milliseconds duration) {
    return site_rate * packets_per_second_max * static_cast<double>(duration.count()) / 1000 -
           count_drops(std::vector(nodes.size(), site_rate / filter_count), duration);
  };
  for (const Duration phase : {0ms, 30ms, 60ms}) {
    for (size_t id = 0; id < nodes.size(); ++id) {
      Rates rates(nodes.size());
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

TEST_P(SiteLimitTest, StreamThatReturnsToAFilterLosesNothing) {
  for (size_t index = 0; index < 20; ++index) {
    Rates rates(nodes.size());
    rates[index % std::min<size_t>(nodes.size(), 3)] = 0.8;
    EXPECT_EQ(count_drops(rates, 717ms), 0) << "move " << index;
  }
}

TEST_P(SiteLimitTest, StreamWithPausesKeepsItsBurst) {
  count_drops({0.85}, 1s);
  for (int burst = 0; burst < 5; ++burst) {
    count_drops({}, 490ms);
    EXPECT_EQ(count_drops({10}, 15ms), 0) << "burst " << burst;
  }
}

TEST_P(SiteLimitTest, CrashOfOtherFiltersCostsAStreamNoPacket) {
  EXPECT_EQ(count_drops({0.85}, 1s), 0);
  for (size_t id = 1; id <= nodes.size() / 2; ++id) nodes[id].partition = id;
  EXPECT_EQ(count_drops({0.85}, 250ms), 0);
  for (size_t id = 1; id <= nodes.size() / 2; ++id) nodes[0].context.used_filters.reset(id);
  EXPECT_EQ(count_drops({0.85}, 4s), 0) << "after the trackers have reported them as unused";
  nodes[0].context.filters_in_use = nodes[0].test.context.filters_in_use = (nodes.size() + 1) / 2;
  EXPECT_EQ(count_drops({0.85}, 1s), 0) << "after the trackers have removed them";
}

TEST_P(SiteLimitTest, CrashOfAllOtherFiltersCostsAStreamNoPacketIfTheTrackersNoticeIt) {
  EXPECT_EQ(count_drops({0.85}, 1s), 0);
  nodes[0].partition = 1;
  EXPECT_EQ(count_drops({0.85}, 150ms), 0);
  nodes[0].context.used_filters = 1;
  EXPECT_EQ(count_drops({0.85}, 4s), 0);
}

TEST_P(SiteLimitTest, StreamNearItsLimitMovesWithoutALoss) { EXPECT_EQ(count_drops_of_moving_stream(0.95), 0); }

TEST_P(SiteLimitTest, StreamMovesWithoutALossSoonAfterAFlood) {
  offer_traffic(Rates(nodes.size(), 4.0 / static_cast<double>(nodes.size())), 2s);
  offer_traffic({}, 700ms);
  EXPECT_EQ(count_drops_of_moving_stream(0.85), 0);
}

TEST_P(SiteLimitTest, SteadyStreamsBelowALowLimitLoseNothing) {
  packets_per_second_max = 5000;
  for (Node& node : nodes) node.test.push_rules("[limits.default]\nweak_packets_per_second = 5000");
  Rates rates(nodes.size(), 0.56 / static_cast<double>(nodes.size()));
  rates[0] += 0.28;
  EXPECT_EQ(count_drops(rates, 60s), 0);
}

INSTANTIATE_TEST_SUITE_P(Sites, SiteLimitTest, testing::Combine(testing::Values(2, 3, 8), testing::Bool()));
INSTANTIATE_TEST_SUITE_P(LargeSite, SiteLimitTest, testing::Values(std::tuple(16, false)));

TEST(SiteLimit, OneOf64FiltersGetsTheWholeLimit) {
  TestSite site(64);
  site.offer_traffic({}, 400ms);
  EXPECT_EQ(site.count_drops_of_moving_stream(0.95), 0);
}

TEST(SiteLimit, BusyFiltersDivideTheLimitWithMaxMinFairness) {
  TestSite site(16);
  const Rates rates{0.1, 0.2, 3, 0.5};
  site.offer_traffic(rates, 1s);
  const Rates passed_rates = site.offer_traffic(rates, 10s);
  const Rates expected{0.1, 0.2, 0.35, 0.35};
  for (size_t id = 0; id < rates.size(); ++id) EXPECT_NEAR(passed_rates[id], expected[id], id < 2 ? 0.001 : 0.01);
  EXPECT_NEAR(sum_rates(passed_rates), 1, 0.001);
}

TEST(SiteLimit, FloodStaysWithinTheLimitInAnyPartition) {
  for (const size_t filter_count : {2, 8, 16}) {
    TestSite site(filter_count);
    const Rates flood(filter_count, 5);
    for (const size_t partition_count : {1, 2, 16}) {
      for (size_t id = 0; id < filter_count; ++id) site.nodes[id].partition = id % partition_count;
      site.offer_traffic(flood, 1s);
      EXPECT_NEAR(sum_rates(site.offer_traffic(flood, 1s)), 1, 0.01) << filter_count << " " << partition_count;
    }
  }
}

TEST(SiteLimit, PartitionsTogetherPassAtMostTheLimitAtAnyLoad) {
  for (const size_t partition_count : {2, 3, 16}) {
    for (const double site_rate : {1.1, 1.9, 2.1, 3.0, 15.0}) {
      TestSite site(16);
      for (size_t id = 0; id < 16; ++id) site.nodes[id].partition = id % partition_count;
      const Rates rates(16, site_rate / 16);
      site.offer_traffic(rates, 5s);
      EXPECT_LT(sum_rates(site.offer_traffic(rates, 1s)), 1.01) << partition_count << " " << site_rate;
    }
  }
}

TEST(SiteLimit, FilterThatMissedTheStartOfAFloodBorrowsNothing) {
  TestSite site(4);
  site.nodes[3].partition = 1;
  site.offer_traffic({5, 5, 5}, 2s);
  site.nodes[3].partition = 0;
  site.offer_traffic({5, 5, 5}, 130ms);
  EXPECT_LT(site.offer_traffic({5, 5, 5, 5}, 1s)[3], 0.25 * (1 + 0.3));
}

TEST(SiteLimit, ModerateFloodStaysWithinTheLimitInAPartition) {
  TestSite site(16);
  for (size_t id = 0; id < 16; ++id) site.nodes[id].partition = id % 2;
  const Rates rates(16, 1.9 / 16);
  site.offer_traffic(rates, 5s);
  const double passed_rate = sum_rates(site.offer_traffic(rates, 1s));
  EXPECT_LE(passed_rate, 1.01);
}

TEST(SiteLimit, FloodAt64FiltersWithDelayedReportsStaysBelowTwiceTheLimit) {
  TestSite site(64);
  site.report_delay = 20ms;
  site.offer_traffic({}, 1s);
  site.offer_traffic(Rates(64, 5), 1s);
  const double peak_rate = site.compute_peak_rate();
  EXPECT_LT(peak_rate, 2);
}

TEST(SiteLimit, UnevenTrafficAtThreeDistantSitesKeepsBothBounds) {
  TestSite site(64);
  site.report_delay = 30ms;
  for (size_t id = 0; id < 64; ++id) site.nodes[id].location = id % 3;
  site.offer_traffic({}, 500ms);
  EXPECT_EQ(site.count_drops_of_moving_stream(0.95), 0);
  for (const auto& location_rates : {std::array{0.04, 0.002, 0.0}, {1.2, 1.2, 1.2}, {5.0, 0.03, 0.0}}) {
    Rates rates(64);
    for (size_t id = 0; id < 64; ++id) rates[id] = location_rates[id % 3];
    const int drop_count = site.count_drops(rates, 1500ms);
    EXPECT_EQ(drop_count == 0, sum_rates(rates) < 1) << drop_count << " drops at " << sum_rates(rates);
    site.offer_traffic({}, 1s);
    site.offer_traffic({0.95}, 1s);
  }
  EXPECT_LT(site.compute_peak_rate(), 2);
}

TEST(SiteLimit, OtherFiltersYieldToGuaranteedRatesAboveAnEqualShare) {
  TestSite site(2);
  site.nodes[0].is_guaranteed = true;
  site.offer_traffic({0.75, 3}, 2s);
  EXPECT_NEAR(sum_rates(site.offer_traffic({0.75, 3}, 5s)), 1, 0.06);
}

TEST(SiteLimit, EachPulseStaysBelowTwiceTheLimit) {
  TestSite site(16);
  for (const Duration pause : {300ms, 1000ms, 5000ms, 20'000ms}) {
    site.offer_traffic({0.1}, pause);
    EXPECT_LT(sum_rates(site.offer_traffic(Rates(16, 5), 500ms)), 2) << pause.count();
  }
}

TEST(SiteLimit, WorstSecondOfAFloodIsWithinTheDocumentedBound) {
  struct Case {
    uint32_t filter_count;
    Duration report_delay;
    double peak_rate_max;
  };
  for (const Case& test_case : {Case{2, 1ms, 1.6}, Case{8, 1ms, 1.6}, Case{16, 1ms, 1.6}, Case{64, 1ms, 1.6},
                                Case{16, 20ms, 1.9}, Case{64, 20ms, 2.9}}) {
    for (const double preceding_rate : {0.0, 0.95}) {
      TestSite site(test_case.filter_count);
      site.report_delay = test_case.report_delay;
      site.offer_traffic({preceding_rate}, 1500ms);
      site.offer_traffic(Rates(test_case.filter_count, 5), 1200ms);
      EXPECT_LT(site.compute_peak_rate(), test_case.peak_rate_max)
          << test_case.filter_count << " filters, " << preceding_rate;
    }
  }
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(SiteLimit, FloodAfterAStreamAt64DistantFiltersStaysNearTwiceTheLimit) {
  TestSite site(64);
  site.report_delay = 20ms;
  site.offer_traffic({0.95}, 1500ms);
  site.offer_traffic(Rates(64, 5), 1200ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(site.compute_peak_rate(), 2.2), "compute_peak_rate");
}

TEST(SiteLimit, ReportsThatArriveTogetherAfterAStallCostNoPacket) {
  TestSite site(2);
  EXPECT_EQ(site.count_drops({0.6, 0.3}, 3s), 0);
  site.are_reports_stalled = true;
  EXPECT_EQ(site.count_drops({0.48, 0.48}, 3s), 0) << "a silent filter keeps its share";
  site.are_reports_stalled = false;
  EXPECT_EQ(site.count_drops({0.6, 0.3}, 3s), 0);
}

/// Returns the messages that one of `filter_count` filters sends to another in 1 s, while it passes `packet_rate`
/// packets per second that are spread over `server_count` servers with a limit of 200,000.
std::vector<soft_state::Message> list_reports(uint32_t filter_count, uint32_t server_count, uint32_t packet_rate) {
  TestSite::Node node;
  node.context.filters_in_use = filter_count;
  for (uint32_t id = 1; id < filter_count; ++id) node.context.other_filters.set(id);
  for (uint32_t number = 0; number < packet_rate; ++number) {
    const uint32_t server_index = number % server_count;
    SiteLimit(node.test.state.site_limits, {Address::from_ipv4(server_index)}, server_index, {200'000, 125'000'000},
              to_bucket_time(node.context.now), filter_count)
        .add_usage(1, 600);
    if (number % (packet_rate / 1000) != 0) continue;
    node.context.now += 1ms;
    node.exchange.send_reports(node.context);
  }
  return node.context.sent_messages[1];
}

size_t count_bytes(const std::vector<soft_state::Message>& messages) {
  size_t byte_count = 0;
  for (const soft_state::Message& message : messages) byte_count += soft_state::encode_message(message).size();
  return byte_count;
}

TEST(SiteLimit, ReportsPerFilterDoNotGrowWithTheFilterCount) {
  for (const uint32_t filter_count : {4, 16, 64}) {
    const std::vector<soft_state::Message> messages = list_reports(filter_count, 1000, 2'000'000);
    EXPECT_LE((messages.size() / 2 - 3) * (filter_count - 1), 1000) << filter_count;
    EXPECT_LE(count_bytes(messages) * (filter_count - 1), 8'000'000) << filter_count;
  }
}

TEST(SiteLimit, CarpetFloodCausesOnlyEmptyReports) {
  EXPECT_LE(count_bytes(list_reports(64, 45'000, 5'000'000)), 3 * 6);
}

}  // namespace
}  // namespace seawall::filter
