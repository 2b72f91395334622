#include "node/upstream/inbound_report.h"

#include <gmock/gmock.h>

#include <random>

#include "attacks/detector.h"
#include "packet/builder.h"
#include "packet/mirror_thinning.h"
#include "rules/formats/parser.h"

namespace seawall::upstream {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kServer = "198.51.100.10";
constexpr size_t kPayloadSize = 100;
constexpr double kFrameBitCount = 8 * (kPayloadSize + 28 + 38);

struct Stream {
  size_t rate = 0;
  const char* destination = kServer;  ///< Each packet goes to a random address of this prefix.
  uint16_t source_port = 40000;
  uint16_t port = 27015;
};

/// One worker, whose packets pass the rule of a thinned mirror if it is a tracker's. Each stream is one flow there.
class InboundReportTest : public testing::Test {
 protected:
  InboundReport run_second(TrafficStage stage, const std::vector<Stream>& streams) {
    std::vector<thinning::FlowState> flows(streams.size());
    for (uint32_t millisecond = 0; millisecond < 1000; ++millisecond) {
      now += 1ms;
      for (size_t index = 0; index < streams.size(); ++index) {
        for (size_t count = 0; count < streams[index].rate / 1000; ++count) {
          const auto marker =
              select_copy(flows[index], {.time_ms = millisecond, .random = static_cast<uint32_t>(random())});
          if (stage != TrafficStage::kMirrored || marker.weight != 0) add_packet(stage, streams[index], marker);
        }
      }
    }
    const DivertedAddresses diverted(set, 1, 0);
    return nlohmann::json(
        build_inbound_report({std::array{&std::as_const(sampler)}, rules, table, diverted}, 100, now));
  }

  void add_packet(TrafficStage stage, const Stream& stream, const thinning::Marker& marker) {
    const Prefix prefix = parse_prefix(stream.destination);
    const Bytes payload(kPayloadSize);
    const Bytes datagram =
        build_datagram({.source = client,
                        .destination = {0, prefix.address.low | (random() & prefix.get_last_address().low)},
                        .protocol = kProtocolUdp,
                        .source_port = stream.source_port,
                        .destination_port = stream.port,
                        .payload = payload},
                       {.source_mac = std::bit_cast<MacAddress>(marker)});
    sampler.sample_batch(1, now, [&](size_t /*index*/) { return std::pair{ByteView(datagram), stage}; });
  }

  std::vector<std::string> detect_targets(const std::vector<Stream>& streams,
                                          TrafficStage stage = TrafficStage::kMirrored) {
    attacks::EventLog log;
    attacks::AttackDetector detector(log);
    detector.add_measurement({.report = run_second(stage, streams).traffic, .session_counts = attacks::Breakdown()});
    std::vector<std::string> targets;
    for (const attacks::AttackedTarget& target : detector.get_attacked_targets())
      targets.push_back(to_string(target.prefix));
    return targets;
  }

  void add_session() {
    table.merge(
        std::array{SessionEntry{{client, parse_address(kServer), 40000, 27015}, {Tick{100}, ProofLevel::kWeak}}},
        false);
  }

  const rules::RuleSet rules{rules::parse_rules(R"(version = 1
      protected = [{prefix = "198.51.100.0/24", diversion = "on_demand", services = ["udp/27015"]},
                   {prefix = "192.0.2.0/24"}]
      rule = [{action = "allow", protocol = "udp", destination_port = 5000}])",
                                                "test")};
  const Address client = parse_address("203.0.113.9");
  SessionTable table{{.max_sessions = 1000}};
  AddressSampler sampler;
  AnnouncementSet set;
  Instant now = Instant() + 1h;
  std::mt19937_64 random{1};
};

TEST_F(InboundReportTest, FilterCountsAllPacketsAndSamplesThoseWithoutASession) {
  add_session();
  const InboundReport report = run_second(TrafficStage::kReceived, {{2000}, {1000, "192.0.2.1", 123}});
  EXPECT_NEAR(report.bits_per_second, 3000 * kFrameBitCount, 100);
  ASSERT_EQ(report.samples.size(), 100);
  EXPECT_THAT(report.samples, testing::Each(testing::Field(&FloodSample::source_port, 123)));
  EXPECT_NEAR(report.samples[0].bits_per_second, 10 * kFrameBitCount, 1);
  EXPECT_THAT(report.traffic.prefixes, IsEmpty());
}

TEST_F(InboundReportTest, ThinnedMirrorShowsAFloodAtItsWholeRate) {
  EXPECT_NEAR(run_second(TrafficStage::kMirrored, {{50'000}}).bits_per_second / kFrameBitCount, 50'000, 5000);
  EXPECT_THAT(detect_targets({{5000}, {2000, "198.51.100.11", 123}, {1000, "198.51.100.12"}}),
              ElementsAre("198.51.100.10/32", "198.51.100.11/32"));
}

TEST_F(InboundReportTest, SessionsAllowedTrafficAndFilteredAddressesAreNoAttackInTheMirror) {
  add_session();
  set.store_change({.kind = Kind::kDiversion, .match = {parse_prefix("198.51.100.11")}, .end_time = 2}, 0);
  EXPECT_THAT(
      detect_targets({{20'000}, {20'000, kServer, 40000, 5000}, {20'000, "198.51.100.11"}, {20'000, "192.0.2.1"}}),
      IsEmpty());
}

TEST_F(InboundReportTest, FloodAtItsThresholdIsAnAttackAfterHalfASecond) {
  const Stream flood{.source_port = 123};
  const auto is_attacked = [&] {
    attacks::EventLog log;
    attacks::AttackDetector detector(log);
    const auto report = build_inbound_report({std::array{&std::as_const(sampler)}, rules, table, {}}, 100, now);
    return !detector.add_measurement({.report = nlohmann::json(report.traffic)}).empty();
  };
  for (size_t count = 1; count <= 260; ++count) {  // 520 packets per second.
    now += 1923us;
    add_packet(TrafficStage::kTapped, flood, {});
    if (count == 240) {
      EXPECT_FALSE(is_attacked());
    }
  }
  EXPECT_TRUE(is_attacked());
}

TEST_F(InboundReportTest, TrafficSeriesGetEachUndivertedPacketOfASpreadMirrorOnce) {
  add_session();
  set.store_change({.kind = Kind::kDiversion, .match = {parse_prefix("198.51.100.11")}, .end_time = 2}, 0);
  for (const char* destination : {kServer, "198.51.100.11", "192.0.2.1"}) {
    for (const TrafficStage stage : {TrafficStage::kMirrored, TrafficStage::kTapped})
      add_packet(stage, {.destination = destination}, {});
  }
  std::vector<AddressSampler::Sample> samples;
  sampler.get_ring().read_values(0, samples);
  std::vector<attacks::PacketSample> undiverted;
  append_undiverted_samples(samples, rules, {set, 1, 0}, undiverted);
  ASSERT_EQ(undiverted.size(), 1);
  EXPECT_EQ(undiverted[0].destination, parse_address(kServer));
  EXPECT_TRUE(filter::Verdict{undiverted[0].reason}.is_forwarded());
}

TEST_F(InboundReportTest, ThinlySpreadFloodAttacksThePrefix) {
  EXPECT_THAT(detect_targets({{4000, "198.51.100.0/24", 40000, 9}}, TrafficStage::kTapped),
              ElementsAre("198.51.100.0/24"));
}

}  // namespace
}  // namespace seawall::upstream
