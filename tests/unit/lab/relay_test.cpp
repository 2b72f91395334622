#include <gtest/gtest.h>

#include "lab/agent/relay_protocol.h"
#include "lab/traffic/packets/frame.h"

namespace seawall::lab {
namespace {

TEST(RelayTest, PackingIsLosslessAndShrinksPaddedFrames) {
  std::vector<Bytes> datagrams{{},       {0, 0}, {1, 2, 3}, {1, 2}, {1, 2, 0, 0, 5}, Bytes(1400, 7), Bytes(1400, 7),
                               {7, 0, 0}};
  for (uint32_t index = 1; index <= 2; ++index) {
    write_frame({.flow = {.remote = index}, .tag = index}, datagrams.emplace_back(kFrameHeadSize).data());
  }
  Bytes packed;
  ByteWriter writer(packed);
  DatagramPacker packer;
  size_t last_offset = 0;
  for (const Bytes& datagram : datagrams) {
    last_offset = packed.size();
    packer.pack_datagram(datagram, writer);
  }
  EXPECT_LT(packed.size() - last_offset, kFrameHeadSize / 3);
  ByteReader reader(packed);
  DatagramPacker unpacker;
  for (const Bytes& datagram : datagrams) EXPECT_TRUE(std::ranges::equal(unpacker.unpack_datagram(reader), datagram));
  EXPECT_THROW(unpacker.unpack_datagram(reader), DecodeError);
}

TEST(RelayTest, AnAgentRefusesSettingsThatAreTruncatedOrOutOfRange) {
  const auto transfer = [](unsigned packet_size, size_t missing_size) {
    Bytes bytes;
    ByteWriter writer(bytes);
    write_agent_settings({.seed = 7, .attacks = {{.packet_size = packet_size}}}, writer);
    ByteReader reader(ByteView(bytes).first(bytes.size() - missing_size));
    return read_agent_settings(reader);
  };
  EXPECT_EQ(transfer(512, 0).seed, 7);
  EXPECT_EQ(transfer(512, 0).attacks.at(0).packet_size, 512);
  EXPECT_THROW(transfer(512, 1), DecodeError);
  EXPECT_THROW(transfer(kPacketSizeMax + 1, 0), DecodeError);
}

}  // namespace
}  // namespace seawall::lab
