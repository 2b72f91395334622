#include "attacks/traffic_sampler.h"

#include <xxhash.h>

#include "attacks/service_key.h"
#include "packet/parser.h"

namespace seawall::attacks {
namespace {

using filter::Reason;
using Content = PacketSample::Content;

constexpr uint64_t kMeanGapMax = 1 << 20;

/// Such packets belong to confirmed flows, or have one verdict whatever they are, so they tell nothing about an attack.
bool is_trusted(Reason reason) {
  using enum Reason;
  return reason == kEstablished || reason == kActiveFlow || reason == kExpectedReply || reason == kAllowRule ||
         reason == kBypassMode || reason == kLocalBypass || reason == kNoRuleSet;
}

size_t find_stratum_index(Reason reason) {
  if (is_trusted(reason)) return 2;
  return get_disposition(reason) == filter::Disposition::kForward ? 0 : 1;
}

Content classify_content(const Packet& packet, const rules::RuleSet* rules) {
  if (rules == nullptr || packet.protocol != kProtocolUdp) return Content::kOther;
  const rules::CompiledService* service = find_service_key(*rules, packet).service;
  const bool is_query = service != nullptr && service->profile->is_query(packet.get_payload(), packet.payload_length);
  return is_query ? Content::kQuery : Content::kOther;
}

}  // namespace

uint64_t hash_rule_name(std::string_view name) { return XXH3_64bits(name.data(), name.size()) | 1; }

void SampleSpacing::draw_gap() {
  random_state_ = random_state_ * 6364136223846793005 + 1442695040888963407;  // Knuth's MMIX generator.
  gap_ = 1 + static_cast<uint32_t>((random_state_ >> 32) * (2 * mean_gap_ - 1) >> 32);
}

void SampleSpacing::count_sample(uint32_t packet_count) {
  packet_count_ += packet_count;
  if (--remaining_quota_ == 0) {
    remaining_quota_ = quota_;
    mean_gap_ = std::min<uint64_t>(2 * mean_gap_, kMeanGapMax);
  }
  draw_gap();
}

void SampleSpacing::start_interval(Duration elapsed) {
  const uint64_t packets_per_interval = std::exchange(packet_count_, 0) * kInterval / elapsed;
  mean_gap_ = std::min(packets_per_interval / quota_ + 1, kMeanGapMax);
  remaining_quota_ = quota_;
  draw_gap();
}

void TrafficSampler::sample_batch(std::span<const ByteView> datagrams, std::span<const filter::Verdict> verdicts,
                                  const rules::RuleSet* rules, Instant now) {
  if (const Duration elapsed = now - interval_start_; elapsed >= SampleSpacing::kInterval) {
    interval_start_ = now;
    inspection_.start_interval(elapsed);
    skip_count_ = inspection_.get_gap() - 1;
    for (Stratum& stratum : strata_) {
      stratum.spacing.start_interval(elapsed);
      stratum.pending_count = 0;  // Or the end of a flood would be charged to the next packet.
    }
  }
  size_t index = skip_count_;
  for (; index < verdicts.size(); index += inspection_.get_gap()) {
    const uint32_t packet_count = inspection_.get_gap();
    inspection_.count_sample(packet_count);
    const filter::Verdict verdict = verdicts[index];
    Stratum& stratum = strata_[find_stratum_index(verdict.reason)];
    stratum.pending_count += packet_count;
    if (stratum.pending_count < stratum.spacing.get_gap()) continue;
    stratum.spacing.count_sample(stratum.pending_count);
    store_sample(datagrams[index], verdict, std::exchange(stratum.pending_count, 0), rules, now);
  }
  skip_count_ = index - verdicts.size();
}

void TrafficSampler::store_sample(ByteView datagram, filter::Verdict verdict, uint32_t packet_count,
                                  const rules::RuleSet* rules, Instant now) {
  Packet packet{};
  const ParseResult result = parse_datagram(datagram, packet);
  if (result != ParseResult::kOk && result != ParseResult::kMalformedTransport) return;  // It has no target.
  PacketSample sample{.source = packet.source,
                      .destination = packet.destination,
                      .time = now,
                      .packet_count = packet_count,
                      .ip_length = static_cast<uint16_t>(packet.ip_length),
                      .content = result == ParseResult::kOk ? Content::kOther : Content::kMalformed,
                      .reason = verdict.reason,
                      .is_observed = verdict.is_observed};
  if (result == ParseResult::kOk) {
    sample.source_port = packet.source_port;
    sample.destination_port = packet.destination_port;
    sample.protocol = packet.protocol;
    sample.tcp_flags = packet.tcp_flags;
    sample.fragment = packet.fragment;
  }
  if (is_trusted(verdict.reason)) {
    trusted_ring_.append_value(sample);
    return;
  }
  if (result == ParseResult::kOk) sample.content = classify_content(packet, rules);
  if (verdict.rule_index != filter::Verdict::kNoRule && verdict.reason != filter::Reason::kCustomerRule) {
    sample.rule_name_hash = hash_rule_name(rules->get_rules()[verdict.rule_index].name);
  }
  ring_.append_value(sample);
}

SampleWindow TrafficSampler::read_window(Instant now) const {
  SampleWindow window{.duration = kWindow};
  std::vector<PacketSample>& samples = window.samples;
  // Unless bursts have added samples, the newest ones cover the window.
  constexpr uint64_t kUsualSampleCountMax = 12'288;
  samples.reserve(kUsualSampleCountMax);
  uint64_t written_count = ring_.read_values(UINT64_MAX, samples);
  written_count = ring_.read_values(written_count - std::min(written_count, kUsualSampleCountMax), samples);
  if (written_count > samples.size() && (samples.empty() || samples.front().time > now - kWindow)) {
    samples.clear();
    written_count = ring_.read_values(0, samples);
  }
  if (!samples.empty() && written_count > samples.size()) {
    window.duration = std::clamp<Duration>(now - samples.front().time, SampleSpacing::kInterval, kWindow);
  }
  std::erase_if(samples,
                [&](const PacketSample& sample) { return sample.time <= now - window.duration || sample.time > now; });
  return window;
}

}  // namespace seawall::attacks
