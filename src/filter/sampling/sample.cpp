#include "filter/sampling/sample.h"

#include "packet/parser.h"
#include "rules/lookup/customer_matcher.h"

namespace seawall::filter {

NamedVerdict name_verdict(Verdict verdict, const rules::RuleSet* rules, ByteView frame) {
  NamedVerdict named{verdict.get_disposition(), verdict.is_observed, get_text(verdict.reason).name};
  if (verdict.rule_index == Verdict::kNoRule) return named;
  if (verdict.reason != Reason::kCustomerRule) {
    named.rule = rules->get_rules()[verdict.rule_index].name;
  } else if (Packet packet{}; parse_frame(frame, packet) == ParseResult::kOk && packet.has_ports()) {
    const rules::CustomerProgram program = rules->get_customer_rules()->find_program(
        {packet.destination, static_cast<Transport>(packet.protocol), packet.destination_port});
    if (!program.is_null()) named.rule = program.get_rule_name(verdict.rule_index);
  }
  return named;
}

void encode_sample(const Sample& sample, Bytes& output) {
  ByteWriter writer(output);
  writer.write(kSampleFormatVersion);
  writer.write(sample.time.count());
  writer.write(sample.period);
  writer.write(sample.flow_bits);
  writer.write(sample.frame_length);
  writer.write(sample.verdict.disposition);
  writer.write(sample.verdict.is_observed);
  writer.write_string(sample.verdict.reason);
  writer.write_string(sample.verdict.rule);
  writer.write_bytes(sample.frame);
}

std::vector<Sample> decode_samples(ByteView input) {
  std::vector<Sample> samples;
  for (ByteReader reader(input); reader.get_remaining_size() != 0;) {
    if (const auto version = reader.read<uint8_t>(); version != kSampleFormatVersion) {
      throw DecodeError("sample format {} is not {}; run the same seawall build as the filter", version,
                        kSampleFormatVersion);
    }
    samples.push_back(
        {Duration(reader.read<Duration::rep>()),
         reader.read<uint32_t>(),
         reader.read<uint32_t>(),
         reader.read<uint32_t>(),
         {reader.read_enum(Disposition::kAnswer), reader.read<bool>(), reader.read_string(), reader.read_string()},
         reader.read_bytes()});
    if (samples.back().period == 0) throw DecodeError("a sample has the period 0");
  }
  return samples;
}

}  // namespace seawall::filter
