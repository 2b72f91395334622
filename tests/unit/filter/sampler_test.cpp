#include "filter/sampling/sampler.h"

#include <gtest/gtest-spi.h>

#include <random>

#include "filter/sampling/coverage.h"
#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {
namespace {

using namespace std::chrono_literals;

/// Classifies `make_packet(number)` at `rate` per second, in batches of 10, and returns the encoded samples.
template <typename MakePacket>
Bytes sample_traffic(TestFilter& test, const SamplerOptions& options, uint32_t rate, uint32_t seconds,
                     MakePacket make_packet) {
  Sampler sampler(options, test.context.now);
  std::mt19937 random(1);
  Bytes encoded;
  for (uint32_t number = 0; number < rate * seconds;) {
    std::vector<Bytes> datagrams;
    while (datagrams.size() < 10) datagrams.push_back(build_datagram(make_packet(number++)));
    const std::vector<ByteView> views(datagrams.begin(), datagrams.end());
    test.context.now += Duration(10s) / rate;
    sampler.sample_batch(test.filter, views, test.filter.classify_batch(views, test.context), test.context, random());
    if (number % (rate / 20) == 0) ByteWriter(encoded).write_raw(sampler.take_samples());
  }
  return encoded;
}

PacketSpec make_mixed_packet(uint32_t number) {
  return number % 10 == 0 ? make_udp(kPlayer, 5000) : make_udp(make_spoofed_address(number), 123, kServer, 80);
}

TEST(Sampler, KeepsItsRateAndEstimatesTotals) {
  TestFilter test;
  test.add_session(make_udp(kPlayer, 5000));
  const Bytes encoded = sample_traffic(test, {.samples_per_second = 8000}, 200'000, 2, make_mixed_packet);
  const std::vector<Sample> samples = decode_samples(encoded);
  std::map<std::string_view, double> estimates;
  for (const Sample& sample : samples) estimates[sample.verdict.reason] += sample.period;
  EXPECT_LT(samples.size(), 2 * 8000 * 1.5);
  EXPECT_NEAR(estimates["established"], 40'000, 4000);
  EXPECT_NEAR(estimates["closed_port"], 360'000, 18'000);
  EXPECT_THROW(decode_samples(ByteView(encoded).first(encoded.size() - 1)), DecodeError);
}

TEST(Sampler, TakesEveryPacketOfALightlyUsedAddress) {
  TestFilter test("[[rule]]\nname = 'all'\naction = 'deny'");
  const Bytes encoded =
      sample_traffic(test, {.snap_length = 20, .prefix = Prefix{kPlayer, 32}}, 5000, 1, make_mixed_packet);
  const std::vector<Sample> samples = decode_samples(encoded);
  ASSERT_EQ(samples.size(), 500U);
  EXPECT_EQ(samples[0].verdict.rule, "all");
  EXPECT_EQ(samples[0].frame.size(), 20U);
  EXPECT_EQ(samples[0].frame_length, 51U);
}

/// Samples 500 players at 10 packets per second among a spoofed flood, in observe mode.
PrefixCoverage measure_coverage(uint32_t adopted_count, const std::string& services, const std::string& limits = "") {
  TestFilter test("mode = 'observe'\n[[server]]\naddress = '203.0.113.10'\nservices = " + services + limits);
  for (uint32_t port = 0; port < adopted_count; ++port) test.add_session(make_udp(kPlayer, port));
  const Bytes encoded =
      sample_traffic(test, {.samples_per_second = 20'000, .is_by_flow = true}, 50'000, 5, [](uint32_t number) {
        return number % 10 == 0 ? make_udp(kPlayer, number / 10 % 500) : make_udp(make_spoofed_address(number), 1);
      });
  CoverageReport report(*test.context.rules);
  report.add_samples(decode_samples(encoded));
  return report.get_prefixes().at(parse_prefix("203.0.113.0/24"));
}

TEST(Coverage, IsSafeOnlyWhenRunningFlowsHaveSessionsAtOpenPorts) {
  const PrefixCoverage adopted = measure_coverage(500, "'udp/27015'");
  EXPECT_TRUE(adopted.is_safe_to_enforce());
  EXPECT_NEAR(adopted.covered_flow_count, 500, 150);

  const PrefixCoverage partial = measure_coverage(250, "'udp/27015'");
  EXPECT_FALSE(partial.is_safe_to_enforce());
  EXPECT_NEAR(partial.uncovered_flow_count, 250, 100);

  const PrefixCoverage unlisted = measure_coverage(500, "'tcp/27015'");
  EXPECT_FALSE(unlisted.is_safe_to_enforce());
  EXPECT_TRUE(unlisted.unlisted_services.contains("udp 203.0.113.10:27015"));

  const PrefixCoverage full = measure_coverage(500, "'udp/27015'", "\n[limits.default]\nmax_weak_sessions = 200\n");
  EXPECT_FALSE(full.is_safe_to_enforce());
  EXPECT_NEAR(full.full_servers.at("203.0.113.10"), 500, 150);
  EXPECT_TRUE(measure_coverage(500, "'udp/1'\nname = 'a'\nlimits = 'small'",
                               "\n[[server]]\naddress = '203.0.113.10'\nname = 'b'\nservices = 'udp/27015'\n"
                               "[limits.small]\nmax_weak_sessions = 200\n")
                  .is_safe_to_enforce());
  EXPECT_TRUE(measure_coverage(500, "'udp/27015:source'", "\n[limits.default]\nmax_weak_sessions = 200\n")
                  .is_safe_to_enforce());
}

/// Samples 5 s of `rate` packets per second in observe mode. kPlayer has a session from each port below 200.
template <typename MakePacket>
PrefixCoverage measure_traffic(uint32_t samples_per_second, uint32_t rate, MakePacket make_packet) {
  TestFilter test("mode = 'observe'\n[[server]]\naddress = '203.0.113.10'\nservices = 'udp/27015'");
  for (uint32_t port = 0; port < 200; ++port) test.add_session(make_udp(kPlayer, port));
  const Bytes encoded =
      sample_traffic(test, {.samples_per_second = samples_per_second, .is_by_flow = true}, rate, 5, make_packet);
  CoverageReport report(*test.context.rules);
  report.add_samples(decode_samples(encoded));
  return report.get_prefixes().at(parse_prefix("203.0.113.0/24"));
}

TEST(Coverage, CountsTunnelsAndFlowsBetweenServers) {
  PacketSpec tunnel = make_udp(kPlayer, 1);
  tunnel.protocol = kProtocolGre;
  for (const PacketSpec& packet : {tunnel, make_udp(parse_address("203.0.113.11"), 5000)}) {
    const PrefixCoverage coverage =
        measure_traffic(20'000, 200, [&](uint32_t number) { return number % 2 == 0 ? packet : make_udp(kPlayer, 1); });
    EXPECT_EQ(coverage.uncovered_flow_count, 1);
    EXPECT_FALSE(coverage.is_safe_to_enforce());
  }
}

// A known issue of the README. EXPECT_NONFATAL_FAILURE marks the check that is expected to fail.
TEST(Coverage, IsNotSafeBesideASlowFlowWithoutASession) {
  const PrefixCoverage coverage =
      measure_traffic(20'000, 200, [](uint32_t number) { return make_udp(kPlayer, number == 500 ? 5000 : 1); });
  EXPECT_EQ(coverage.covered_flow_count, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(coverage.is_safe_to_enforce()), "is_safe_to_enforce");
}

TEST(Coverage, FloodOfOnePacketFlowsHidesNoRunningFlow) {
  const PrefixCoverage coverage = measure_traffic(2000, 50'000, [](uint32_t number) {
    return number % 10 == 0 ? make_udp(kPlayer, number / 10 % 201) : make_udp(make_spoofed_address(number), 1);
  });
  EXPECT_EQ(coverage.covered_flow_count, 200);
  EXPECT_EQ(coverage.uncovered_flow_count, 1);
}

TEST(Coverage, IncompleteSampleIsSafeOnlyIfItIsLarge) {
  const PrefixCoverage small =
      measure_traffic(200, 2000, [](uint32_t number) { return make_udp(kPlayer, number % 200); });
  EXPECT_FALSE(small.has_problem());
  EXPECT_FALSE(small.is_safe_to_enforce());
  EXPECT_FALSE((PrefixCoverage{.covered_flow_count = 64'000, .period = 64}.is_safe_to_enforce()));
  EXPECT_TRUE((PrefixCoverage{.covered_flow_count = 200'000, .period = 64}.is_safe_to_enforce()));
}

TEST(Coverage, TellsAnUnlistedServiceAtAHighPortFromTheServersOwnSocket) {
  constexpr uint16_t kMumblePort = 64738;
  for (const bool has_clients : {true, false}) {
    TestFilter test("mode = 'observe'\n[[server]]\naddress = '203.0.113.10'\nservices = 'udp/27015'");
    const auto make_packet = [&](uint32_t number) {
      const uint32_t remote_index = number % 20;
      return make_udp(make_spoofed_address(remote_index), has_clients ? 50'000 + remote_index : 123, kServer,
                      kMumblePort);
    };
    for (uint32_t number = 0; number < 20; ++number) test.add_session(make_packet(number));
    const Bytes encoded = sample_traffic(test, {.samples_per_second = 20'000, .is_by_flow = true}, 200, 1, make_packet);
    CoverageReport report(*test.context.rules);
    report.add_samples(decode_samples(encoded));
    const PrefixCoverage& coverage = report.get_prefixes().at(parse_prefix("203.0.113.0/24"));
    ASSERT_EQ(coverage.is_safe_to_enforce(), !has_clients);
    if (has_clients) {
      EXPECT_EQ(coverage.unlisted_services.at("udp 203.0.113.10:64738"), 20);
    }
  }
}

}  // namespace
}  // namespace seawall::filter
