#pragma once

#include <functional>
#include <span>

#include "node/upstream/flow_match.h"
#include "rules/lookup/rule_set.h"

// From samples of a flood to FlowSpec rules that match no legitimate traffic that Seawall knows of:
//
//   find_signatures -> find_exemptions -> narrow_match
namespace seawall::upstream {

struct WeightedMatch {
  FlowMatch match;
  double bits_per_second = 0;
  size_t sample_count = 0;
};

/// Legitimate traffic that a match includes.
struct Exemption {
  std::optional<Prefix> source;  ///< Any, if absent.
  Range destination_ports = kAllPorts;
};

struct Exemptions {
  /// Beyond it, a match describes players rather than a flood.
  static constexpr size_t kCountMax = 4096;

  std::vector<Exemption> entries;  ///< Incomplete if it has more than kCountMax.
  std::string first_description;   ///< Such as "the session udp 192.0.2.1:123 > 198.51.100.7:40000".
};

/// Calls its argument for every session whose server is in one of the prefixes, and possibly for others. Throws an
/// Error if the table is incomplete.
using SessionScanner = std::function<void(std::span<const Prefix>, const std::function<void(const SessionKey&)>&)>;

struct CheckedMatch {
  FlowMatch match;
  /// The match must not include an open port, and so no future player.
  bool must_spare_services = false;
  /// It was permitted by a newer rule set, so only sessions count against it.
  bool has_newer_rules = false;

  /// Returns whether the match must spare only the sessions that are known to send fragments.
  bool spares_only_fragment_senders() const { return match.is_later_fragment && !must_spare_services; }
};

/// Returns at least those sessions that one of the matches includes and that have sent a fragment.
using FragmentSenderFinder = std::function<std::vector<SessionKey>(std::span<const FlowMatch>)>;

struct SessionSources {
  SessionScanner scan_sessions = [](auto /*prefixes*/, const auto& /*visit*/) {};
  FragmentSenderFinder find_fragment_senders = [](auto /*matches*/) { return std::vector<SessionKey>(); };
};

/// Returns whether a UDP packet comes from a reflector's port, and is too long for the ordinary reply to a look-up.
bool is_amplified_reply(uint16_t source_port, uint32_t ip_length);

/// Groups `samples` by what tells them from players' packets, the heaviest group first. A destination is an address, or
/// its protected prefix if the group is spread over many.
std::vector<WeightedMatch> find_signatures(std::span<const FloodSample> samples, const rules::RuleSet& rules);

/// Returns, for each of `matches`, the sessions, `allow` rules and services that it includes.
std::vector<Exemptions> find_exemptions(std::span<const CheckedMatch> matches, const rules::Spec& spec,
                                        const SessionSources& sources);

/// Returns parts of `match` that include none of `exemptions` and some of `samples`, the heaviest first. A part omits
/// either the exemptions' destination ports or their sources.
std::vector<WeightedMatch> narrow_match(const FlowMatch& match, const Exemptions& exemptions,
                                        std::span<const FloodSample> samples);

/// The parts of a match that include no exemption, for when samples cannot show where its flood is.
struct MatchRemainder {
  std::vector<FlowMatch> port_parts;    ///< Together, they have every destination port without an exemption.
  std::vector<FlowMatch> source_parts;  ///< The largest source prefixes without an exemption, the largest first.
};

MatchRemainder subtract_exemptions(const FlowMatch& match, const Exemptions& exemptions, size_t source_part_count_max);

}  // namespace seawall::upstream
