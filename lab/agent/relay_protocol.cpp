#include "lab/agent/relay_protocol.h"

#include <algorithm>

#include "base/version.h"

namespace seawall::lab {
namespace {

static_assert(std::is_trivially_copyable_v<AttackPhase>);

std::string describe_build() { return fmt::format("{}/{}", get_release_version(), sizeof(AttackPhase)); }

}  // namespace

void write_agent_settings(const TrafficSettings& settings, ByteWriter& writer) {
  writer.write_string(describe_build());
  writer.write(settings.seed);
  writer.write(settings.duration.count());
  writer.write(settings.thread_count);
  writer.write(settings.segments_per_batch);
  writer.write(uint8_t{settings.use_offloads});
  writer.write_count(settings.attacks.size());
  writer.write_raw(
      {reinterpret_cast<const uint8_t*>(settings.attacks.data()), std::span(settings.attacks).size_bytes()});
}

TrafficSettings read_agent_settings(ByteReader& reader) {
  if (reader.read_string() != describe_build())
    throw Error("the lab is another build; run the same seawall-lab on both");
  TrafficSettings settings;
  settings.seed = reader.read<uint64_t>();
  settings.duration = Duration(reader.read<Duration::rep>());
  settings.thread_count = reader.read<unsigned>();
  settings.segments_per_batch = reader.read<unsigned>();
  settings.use_offloads = reader.read<bool>();
  settings.attacks.resize(reader.read_count(sizeof(AttackPhase)));
  for (AttackPhase& phase : settings.attacks) {
    std::memcpy(&phase, reader.read_raw(sizeof(phase)).data(), sizeof(phase));
    if (phase.packet_size > kPacketSizeMax || phase.handshake > Handshake::kQuery || phase.source_count == 0) {
      throw DecodeError("an attack's settings are out of range");
    }
  }
  if (settings.segments_per_batch == 0) throw DecodeError("segments_per_batch is 0");
  return settings;
}

void DatagramPacker::pack_datagram(ByteView datagram, ByteWriter& writer) {
  ByteView content = datagram;
  while (!content.empty() && content.back() == 0) content = content.first(content.size() - 1);
  const size_t shared_size =
      std::min<size_t>(std::ranges::mismatch(content, previous_).in1 - content.begin(), UINT8_MAX);
  writer.write(static_cast<uint16_t>(datagram.size()));
  writer.write(static_cast<uint16_t>(content.size() - shared_size));
  writer.write(static_cast<uint8_t>(shared_size));
  writer.write_raw(content.subspan(shared_size));
  previous_.assign(content.begin(), content.end());
}

ByteView DatagramPacker::unpack_datagram(ByteReader& reader) {
  const size_t size = reader.read<uint16_t>();
  const size_t literal_size = reader.read<uint16_t>();
  previous_.resize(reader.read<uint8_t>());
  ByteWriter(previous_).write_raw(reader.read_raw(literal_size));
  previous_.resize(size);
  return previous_;
}

}  // namespace seawall::lab
