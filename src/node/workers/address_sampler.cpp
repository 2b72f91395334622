#include "node/workers/address_sampler.h"

#include "packet/parser.h"

namespace seawall {

void AddressSampler::store_sample(ByteView datagram, TrafficStage stage) {
  constexpr uint32_t kPacketSizeMax = 1500;  // A tap's network card may have merged several packets into a larger one.
  Sample sample{.packet_count = spacing_.get_gap()};
  spacing_.count_sample(sample.packet_count);
  if (Packet packet{}; stage != TrafficStage::kNone &&
                       parse_datagram(datagram, packet, Truncation::kAllow) == ParseResult::kOk && packet.has_ports()) {
    const uint32_t segment_count = (packet.ip_length + kPacketSizeMax - 1) / kPacketSizeMax;
    sample = {packet.source, packet.destination, sample.packet_count * segment_count, stage};
  }
  ring_.append_value(sample);
}

}  // namespace seawall
