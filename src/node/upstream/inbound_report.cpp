#include "node/upstream/inbound_report.h"

#include "attacks/prefix_namer.h"
#include "attacks/report_builder.h"
#include "attacks/service_key.h"
#include "node/upstream/rule_derivation.h"
#include "rules/model/reflector_ports.h"

namespace seawall::upstream {
namespace {

using filter::Reason;
using nlohmann::json;
using Sample = AddressSampler::Sample;

/// The header, the checksum, the preamble and the gap between frames.
constexpr uint32_t kEthernetOverhead = 38;

/// Returns the samples of the last second or, if a burst has overwritten some, of less. Sets `duration` to that time.
std::vector<Sample> read_window(const AddressSampler& sampler, Instant now, Duration& duration) {
  std::vector<Sample> samples;
  const uint64_t written_count = sampler.get_ring().read_values(0, samples);
  duration = attacks::TrafficSampler::kWindow;
  if (!samples.empty() && written_count > samples.size())
    duration = std::clamp<Duration>(now - samples.front().time, attacks::SampleSpacing::kInterval, duration);
  std::erase_if(samples, [&](const Sample& sample) { return sample.time <= now - duration || sample.time > now; });
  return samples;
}

/// Returns the verdict that describes a mirrored packet without a session to the AttackDetector. Only a filter knows
/// budgets and flows, so a packet that a client may have sent counts as admitted.
Reason estimate_reason(const Sample& sample, const rules::RuleSet& rules) {
  const bool is_udp = sample.protocol == kProtocolUdp;
  if (!sample.has_ports()) return Reason::kProvisional;
  const bool is_syn = !is_udp && (sample.flags & (kTcpSyn | kTcpAck)) == kTcpSyn;
  if (attacks::find_service_key(rules, sample).service == nullptr) {
    const bool may_be_reply = !is_syn && sample.destination_port >= kEphemeralPortMin &&
                              !(is_udp && is_amplified_reply(sample.source_port, sample.ip_length));
    return may_be_reply ? Reason::kProvisional : Reason::kClosedPort;
  }
  if (is_udp && rules::is_reflector_port(sample.source_port)) return Reason::kInvalidFirstPacket;
  return is_syn ? Reason::kAdmitted : Reason::kProvisional;
}

/// A filter does not examine such packets either.
bool is_trusted(const Sample& sample, const rules::RuleSet& rules) {
  const Packet packet{.source = sample.source,
                      .destination = sample.destination,
                      .source_port = sample.source_port,
                      .destination_port = sample.destination_port,
                      .protocol = sample.protocol,
                      .fragment = sample.fragment};
  return rules.find_prefix(sample.destination)->mode == rules::Mode::kBypass || rules.may_allow_flow(packet);
}

/// Returns whether a mirrored `sample` for the protected prefix `entry` reaches its server without passing a filter.
bool is_undiverted(const Sample& sample, const rules::ProtectedPrefix& entry, const rules::RuleSet& rules,
                   const DivertedAddresses& diverted) {
  return entry.is_on_demand && sample.is_from_internet(rules) && !diverted.contains(sample.destination);
}

attacks::PacketSample to_packet_sample(const Sample& sample, Reason reason) {
  return {.source = sample.source,
          .destination = sample.destination,
          .time = sample.time,
          .packet_count = sample.packet_count,
          .ip_length = static_cast<uint16_t>(sample.ip_length),
          .source_port = sample.source_port,
          .destination_port = sample.destination_port,
          .protocol = sample.protocol,
          .tcp_flags = sample.protocol == kProtocolTcp ? sample.flags : uint8_t{0},
          .fragment = sample.fragment,
          .reason = reason,
          .is_observed = get_disposition(reason) != filter::Disposition::kForward};
}

/// Keeps the sample at every multiple of one `count_max`th of the total rate.
std::vector<FloodSample> reduce_samples(std::vector<FloodSample> samples, size_t count_max) {
  if (samples.size() <= count_max) return samples;
  double step = 0;
  for (const FloodSample& sample : samples) step += sample.bits_per_second / static_cast<double>(count_max);
  std::vector<FloodSample> kept;
  double remainder = step / 2;
  for (FloodSample& sample : samples) {
    remainder += sample.bits_per_second;
    sample.bits_per_second = step * std::floor(remainder / step);
    remainder -= sample.bits_per_second;
    if (sample.bits_per_second > 0) kept.push_back(sample);
  }
  return kept;
}

}  // namespace

InboundReport build_inbound_report(const InboundSources& sources, size_t sample_count_max, Instant now) {
  const rules::RuleSet& rules = sources.rules;
  attacks::PrefixNamer prefix_namer(rules);
  InboundReport report;
  std::vector<attacks::SampleWindow> mirror_windows;
  for (const AddressSampler* sampler : sources.samplers) {
    attacks::SampleWindow& window = mirror_windows.emplace_back();
    for (const Sample& sample : read_window(*sampler, now, window.duration)) {
      if (sample.stage == TrafficStage::kNone || sample.stage == TrafficStage::kForwarded) continue;
      const rules::ProtectedPrefix* entry = prefix_namer.find_entry(sample.destination);
      const bool is_mirrored = sample.stage != TrafficStage::kReceived;
      if (entry == nullptr || (is_mirrored && !is_undiverted(sample, *entry, rules, sources.diverted))) continue;
      const double rate = 8.0 * sample.packet_count * (sample.ip_length + kEthernetOverhead) /
                          std::chrono::duration<double>(window.duration).count();
      report.bits_per_second += rate;
      report.is_tapped |= sample.stage == TrafficStage::kTapped;
      const SessionKey key{sample.source, sample.destination, sample.source_port, sample.destination_port,
                           Transport{sample.protocol}};
      if (rate == 0 || sample.protocol == AddressSampler::kMalformedProtocol ||
          (sample.has_ports() && sources.table.find(key)) || is_trusted(sample, rules)) {
        continue;
      }
      report.samples.push_back({sample.source, sample.destination, sample.source_port, sample.destination_port,
                                static_cast<uint16_t>(sample.ip_length), sample.protocol,
                                sample.fragment == Fragment::kLater, rate,
                                !sample.has_ports() && sample.flags == AddressSampler::kIcmpErrorFlag});
      if (is_mirrored) window.samples.push_back(to_packet_sample(sample, estimate_reason(sample, rules)));
    }
    window.recent_start = now - window.duration / 2;
  }
  report.samples = reduce_samples(std::move(report.samples), sample_count_max);
  report.traffic = attacks::build_traffic_report(mirror_windows, rules, sources.earlier_rules);
  return report;
}

void append_undiverted_samples(std::span<const Sample> samples, const rules::RuleSet& rules,
                               const DivertedAddresses& diverted, std::vector<attacks::PacketSample>& output) {
  attacks::PrefixNamer prefix_namer(rules);
  for (const Sample& sample : samples) {
    if (sample.stage != TrafficStage::kMirrored) continue;
    const rules::ProtectedPrefix* entry = prefix_namer.find_entry(sample.destination);
    if (entry != nullptr && is_undiverted(sample, *entry, rules, diverted))
      output.push_back(to_packet_sample(sample, Reason::kProvisional));
  }
}

void to_json(json& encoded, const InboundReport& report) {
  json samples = json::array();
  for (const FloodSample& sample : report.samples) {
    samples.push_back({to_string(sample.source), to_string(sample.destination), sample.source_port,
                       sample.destination_port, sample.ip_length, sample.protocol, sample.is_later_fragment,
                       std::llround(sample.bits_per_second), sample.is_icmp_error});
  }
  encoded = {{"bits_per_second", std::llround(report.bits_per_second)},
             {"samples", std::move(samples)},
             {"traffic", report.traffic},
             {"is_tapped", report.is_tapped}};
}

void from_json(const json& encoded, InboundReport& report) {
  report = {.bits_per_second = encoded.at("bits_per_second"),
            .traffic = encoded.at("traffic"),
            .is_tapped = encoded.at("is_tapped")};
  for (const json& row : encoded.at("samples")) {
    report.samples.push_back({parse_address(row.at(0).get<std::string>()), parse_address(row.at(1).get<std::string>()),
                              row.at(2), row.at(3), row.at(4), row.at(5), row.at(6), row.at(7), row.at(8)});
  }
}

}  // namespace seawall::upstream
