#include "lab/traffic/attacks/flood_writer.h"

#include <gtest/gtest.h>

#include "lab/traffic/model/validation.h"

namespace seawall::lab {
namespace {

/// Enough packets for checksums that are zero before their last step, which have a chance of 2^-16.
constexpr size_t kPacketCount = 200'003;

void expect_same_bytes_as_write_frame(const AttackPhase& phase) {
  TrafficSettings settings{.attacks = {{.packets_per_second = 1000}, phase}};
  settings.population = {.server_count = kServerCountMax, .classes = {{.session_count = 10}}};
  settings = prepare_settings(settings);
  const FlowSpace flows(settings);
  const AttackPlan plan(settings, flows);
  Bytes buffer(kPacketCount * kFrameHeadSize);
  const FloodWriter writer(settings, plan, 1);
  writer.write_datagrams(1'000'000, 1, kFrameHeadSize, buffer);
  const size_t byte_count = writer.write_datagrams(5, 3, kFrameHeadSize, buffer);
  size_t expected_byte_count = 0;
  Bytes expected(kFrameHeadSize);
  for (size_t index = 0; index < kPacketCount; ++index) {
    const Frame frame = plan.make_frame({true, 1, 0, 5 + 3 * index});
    write_frame(frame, expected.data());
    expected_byte_count += get_ip_size(frame);
    ASSERT_TRUE(std::ranges::equal(ByteView(buffer).subspan(index * kFrameHeadSize, kFrameHeadSize), expected))
        << index;
  }
  EXPECT_EQ(byte_count, expected_byte_count);
}

TEST(FloodWriterTest, WritesTheSameBytesAsWriteFrame) {
  unsigned kind_count = 0;
  for (unsigned kind = 0; kind <= static_cast<unsigned>(AttackKind::kCompleteHandshake); ++kind) {
    AttackPhase phase{.kind = static_cast<AttackKind>(kind), .packets_per_second = 1e6, .ipv6_fraction = 0.2};
    if (!FloodWriter::can_write(phase)) continue;
    SCOPED_TRACE(kind);
    ++kind_count;
    expect_same_bytes_as_write_frame(phase);
    phase.packet_size = 1001;
    phase.ipv6_fraction = kind % 2 == 0 ? 0 : 0.2;
    phase.handshake = Handshake::kUdpEcho;
    expect_same_bytes_as_write_frame(phase);
    phase.ipv6_fraction = 0.2 - phase.ipv6_fraction;
    phase.ports = {1024, 64'512};
    expect_same_bytes_as_write_frame(phase);
  }
  EXPECT_EQ(kind_count, 6);
}

}  // namespace
}  // namespace seawall::lab
