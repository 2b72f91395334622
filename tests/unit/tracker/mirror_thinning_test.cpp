#include "packet/mirror_thinning.h"

#include <deque>
#include <random>

#include "tests/unit/tracker/tracker_fixture.h"

namespace seawall::tracker {
namespace {

using thinning::Marker;

const SessionKey kUdpKey{kRemote, kServer, kRemotePort, kServerPort, Transport::kUdp};
const SessionKey kTcpKey{kRemote, kServer, kRemotePort, kServerPort, Transport::kTcp};

/// One flow behind a thinned mirror.
class ThinnedFlow {
 public:
  explicit ThinnedFlow(uint32_t seed) : random_(seed) { tracker.now += std::chrono::milliseconds(seed * 7919); }

  Marker send_packet(const PacketSpec& spec) {
    const Marker marker =
        select_copy(state_, {.time_ms = static_cast<uint32_t>(tracker.now.time_since_epoch() / 1ms),
                             .random = static_cast<uint32_t>(random_()),
                             .direction = spec.source == kServer,
                             .has_data = spec.protocol == kProtocolTcp && !spec.payload.empty(),
                             .segment_end = static_cast<uint32_t>(spec.tcp_sequence + spec.payload.size()),
                             .acknowledgement = spec.tcp_acknowledgement});
    if (marker.weight == 0 || !is_tracker_connected) return marker;
    Bytes datagram = build_datagram(spec);
    std::memcpy(&datagram[kVxlanHeaderSize + thinning::kMarkerOffset], &marker, sizeof(marker));
    tracker.mirror_datagrams(std::array{ByteView(datagram)});
    for (const ActiveFlowReport& report : tracker.confirmer.get_active_flows()) {
      reports.emplace_back(tracker.now, report.packets_per_second);
    }
    return marker;
  }
  Marker send_udp(bool is_outbound) { return send_packet(make_packet(kUdpKey, is_outbound, as_bytes(++sequence_))); }

  TestTracker tracker;
  bool is_tracker_connected = true;
  std::vector<std::pair<Instant, uint32_t>> reports;

 private:
  static Bytes as_bytes(uint16_t value) { return {static_cast<uint8_t>(value), static_cast<uint8_t>(value >> 8U)}; }

  thinning::FlowState state_;
  std::mt19937 random_;
  uint16_t sequence_ = 0;
};

TEST(MirrorThinning, OmitsAPacketOnlyShortlyAfterCopiesOfItsFlowAndDirection) {
  ThinnedFlow flow(1);
  flow.is_tracker_connected = false;
  std::mt19937 random(2);  // NOLINT(cert-msc32-c,cert-msc51-cpp): runs must repeat
  std::array<Instant, 2> copy_times{};
  double weight_sum = 0;
  constexpr int kPacketCount = 1'000'000;
  for (int index = 0; index < kPacketCount; ++index) {
    flow.tracker.now += random() % (index % 100 == 0 ? 3000 : 100) * 1ms;
    const bool is_outbound = random() % 10 == 0;
    const uint8_t weight = flow.send_udp(is_outbound).weight;
    weight_sum += weight;
    if (weight != 0) copy_times.at(is_outbound) = flow.tracker.now;
    ASSERT_LT(flow.tracker.now - std::max(copy_times[0], copy_times[1]), 500ms);
    ASSERT_LT(flow.tracker.now - copy_times.at(is_outbound), 1s);
  }
  EXPECT_NEAR(weight_sum / kPacketCount, 1, 0.02);
}

TEST(MirrorThinning, CopiesUnderATenthOfAPlayerWithTwentyPacketsPerSecond) {
  ThinnedFlow flow(1);
  int copy_count = 0;
  for (int index = 0; index < 12'000; ++index) {
    flow.tracker.now += 25ms;
    copy_count += flow.send_udp(index % 2 == 0).weight != 0 ? 1 : 0;
  }
  EXPECT_LT(copy_count, 1200);
  EXPECT_EQ(flow.tracker.get_level(kUdpKey), ProofLevel::kWeak);
}

TEST(MirrorThinning, CopiesTheHandshakeOfAClientThatHasBeenRetrying) {
  ThinnedFlow flow(1);
  for (int outage = 0; outage < 2; ++outage) {
    for (int retry = 0; retry < 20; ++retry) {
      flow.tracker.now += 500ms;
      flow.send_udp(false);
    }
    for (int index = 0; index < 100; ++index) {
      flow.tracker.now += 10ms;
      const Marker marker = flow.send_udp(index % 2 == 0);
      ASSERT_TRUE(index >= 2 * thinning::kHeadPacketCount || marker.weight == 1) << outage << " " << index;
    }
  }
}

TEST(MirrorThinning, PlayerWithoutASessionStaysAFastActiveFlowAndMatures) {
  ThinnedFlow flow(1);
  flow.tracker.establishes = false;
  for (int index = 0; index < 12'000; ++index) {
    flow.tracker.now += 25ms;
    flow.send_udp(index % 2 == 0);
  }
  EXPECT_EQ(flow.tracker.confirmations.back().level, ProofLevel::kMature);
  ASSERT_GT(flow.reports.size(), 100);
  // The limits within which an ActiveFlowTable keeps a flow from being replaced.
  Instant report_time = flow.reports[0].first;
  Instant fast_time = report_time;
  for (const auto& [time, packets_per_second] : flow.reports) {
    EXPECT_LT(time - std::exchange(report_time, time), 3500ms);
    if (packets_per_second >= 5) fast_time = time;
    EXPECT_LT(time - fast_time, 6s);
  }
}

struct Download {
  Duration burst_interval;
  uint32_t segments_per_acknowledgement;
  Duration round_trip_time;
  Duration adoption_time_max;
};

/// Returns how long a tracker that connects in mid-stream takes to confirm `download`.
Duration measure_adoption_time(const Download& download, uint32_t seed) {
  ThinnedFlow flow(seed);
  const Bytes payload(100);
  PacketSpec segment = make_packet(kTcpKey, true, payload);
  PacketSpec acknowledgement = make_packet(kTcpKey, false);
  segment.tcp_flags = acknowledgement.tcp_flags = kTcpAck;
  std::deque<std::pair<Instant, uint32_t>> unacknowledged;
  Instant& now = flow.tracker.now;
  const Instant start = now + 10s;
  for (; flow.tracker.confirmations.empty() && now < start + 10min; now += download.burst_interval) {
    flow.is_tracker_connected = now >= start;
    for (; !unacknowledged.empty() && unacknowledged.front().first <= now; unacknowledged.pop_front()) {
      acknowledgement.tcp_acknowledgement = unacknowledged.front().second;
      flow.send_packet(acknowledgement);
    }
    for (uint32_t index = 0; index < download.segments_per_acknowledgement; ++index) {
      flow.send_packet(segment);
      segment.tcp_sequence += payload.size();
    }
    unacknowledged.emplace_back(now + download.round_trip_time, segment.tcp_sequence);
  }
  return now - start;
}

TEST(MirrorThinning, RunningTcpConnectionIsAdopted) {
  for (const Download& download : {Download{50ms, 1, 50ms, 10s}, Download{50ms, 2, 100ms, 20s},
                                   Download{1ms, 2, 30ms, 20s}, Download{5ms, 10, 100ms, 300s}}) {
    Duration worst{};
    for (uint32_t seed = 1; seed <= 20; ++seed) worst = std::max(worst, measure_adoption_time(download, seed));
    EXPECT_LT(worst, download.adoption_time_max) << worst / 1ms << " ms at " << download.burst_interval / 1ms << " ms";
  }
}

}  // namespace
}  // namespace seawall::tracker
