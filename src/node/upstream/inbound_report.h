#pragma once

#include "attacks/traffic.h"
#include "node/upstream/announcement.h"
#include "node/workers/address_sampler.h"
#include "session/table.h"

namespace seawall::upstream {

/// The last second of the traffic from the Internet that one node accounts for: all that a filter receives, or what a
/// tracker's mirror has for undiverted addresses of on-demand prefixes.
struct InboundReport {
  double bits_per_second = 0;  ///< With Ethernet's framing, like the capacity of a link.
  /// Of the packets without a session, chosen by their size.
  std::vector<FloodSample> samples;
  /// Trackers only: those packets, as a filter in observe mode would report them.
  attacks::TrafficReport traffic;
  bool is_tapped = false;  ///< Another tracker may report the same packets.
};

void to_json(nlohmann::json& encoded, const InboundReport& report);
void from_json(const nlohmann::json& encoded, InboundReport& report);

struct InboundSources {
  std::span<const AddressSampler* const> samplers;
  const rules::RuleSet& rules;
  const SessionTable& table;
  const DivertedAddresses& diverted;
  const rules::RuleSet* earlier_rules = nullptr;  ///< See attacks::build_traffic_report.
};

/// The report has at most `sample_count_max` samples, which must be above 0.
InboundReport build_inbound_report(const InboundSources& sources, size_t sample_count_max, Instant now);

/// Appends, as forwarded packets, those of a tracker's `samples` that pass no filter. It omits the samples of a tap,
/// which several trackers may receive.
void append_undiverted_samples(std::span<const AddressSampler::Sample> samples, const rules::RuleSet& rules,
                               const DivertedAddresses& diverted, std::vector<attacks::PacketSample>& output);

}  // namespace seawall::upstream
