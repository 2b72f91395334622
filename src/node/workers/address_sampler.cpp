#include "node/workers/address_sampler.h"

#include "packet/parser.h"
#include "packet/thinning_marker.h"

namespace seawall {

void AddressSampler::store_sample(ByteView datagram, TrafficStage stage) {
  constexpr uint32_t kPacketSizeMax = 1500;  // A tap's network card may have merged several packets into a larger one.
  const uint32_t gap = spacing_.get_gap();
  spacing_.count_sample(gap);
  Sample sample{.period = gap};
  if (Packet packet{}; stage != TrafficStage::kNone &&
                       parse_datagram(datagram, packet, Truncation::kAllow) == ParseResult::kOk && packet.has_ports()) {
    const uint32_t segment_count = (packet.ip_length + kPacketSizeMax - 1) / kPacketSizeMax;
    const auto marker = stage == TrafficStage::kMirrored ? find_thinning_marker(datagram) : std::nullopt;
    sample = {packet.source, packet.destination, gap * segment_count * (marker ? marker->weight : 1), stage,
              gap * segment_count * (marker ? thinning::kSamplePeriod : 1)};
  }
  ring_.append_value(sample);
}

}  // namespace seawall
