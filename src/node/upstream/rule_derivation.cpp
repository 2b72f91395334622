#include "node/upstream/rule_derivation.h"

#include <absl/container/flat_hash_set.h>

#include <bit>
#include <bitset>
#include <deque>
#include <map>

#include "attacks/prefix_namer.h"
#include "node/bgp/routes.h"
#include "rules/formats/syntax.h"
#include "rules/model/reflector_ports.h"

namespace seawall::upstream {
namespace {

constexpr uint16_t kDnsPort = 53;
constexpr uint16_t kNtpPort = 123;
/// Ordinary replies are shorter than these: NTP with a MAC, DNS without EDNS, and DNS with the usual EDNS size of
/// 1,232.
constexpr uint16_t kAmplifiedNtpLengthMin = 200;
constexpr std::array<uint16_t, 2> kAmplifiedDnsLengthsMin{561, 1281};
/// A signature becomes one rule per address if this few addresses receive this share of it.
constexpr size_t kHostRuleCountMax = 4;
constexpr double kHostShareMin = 0.9;

using PortSet = std::bitset<UINT16_MAX + 1>;

void add_ports(const Range& range, PortSet& ports) {
  for (uint32_t port = range.first; port <= range.last; ++port) ports[port] = true;
}

class MatchGroups {
 public:
  void add_sample(const FlowMatch& match, const FloodSample& sample) {
    WeightedMatch& group = groups_.try_emplace(to_string(match), WeightedMatch{match}).first->second;
    group.bits_per_second += sample.bits_per_second;
    ++group.sample_count;
  }

  std::vector<WeightedMatch> list_heaviest_first() const {
    std::vector<WeightedMatch> sorted;
    sorted.reserve(groups_.size());
    for (const auto& [text, group] : groups_) sorted.push_back(group);
    std::ranges::stable_sort(sorted, std::greater<>(), &WeightedMatch::bits_per_second);
    return sorted;
  }

 private:
  std::map<std::string, WeightedMatch> groups_;
};

/// Returns the length from which a packet from `sample`'s port is no ordinary reply to a server's look-up, or 0 if
/// `sample` is shorter.
uint16_t find_amplified_length(const FloodSample& sample) {
  if (sample.source_port == kNtpPort) return sample.ip_length >= kAmplifiedNtpLengthMin ? kAmplifiedNtpLengthMin : 0;
  const auto* next = std::ranges::upper_bound(kAmplifiedDnsLengthsMin, sample.ip_length);
  return next == kAmplifiedDnsLengthsMin.begin() ? 0 : *(next - 1);
}

/// Returns the conditions, except for the destination, that tell `sample` from players and from the replies to servers.
std::optional<FlowMatch> find_signature(const FloodSample& sample, const rules::RuleSet& rules) {
  FlowMatch match{.protocol = sample.protocol, .is_later_fragment = sample.is_later_fragment};
  if (sample.is_icmp_error) {
    match.length_min = kOversizedIcmpErrorLength;
    return sample.ip_length >= match.length_min ? std::optional(match) : std::nullopt;
  }
  if (sample.is_later_fragment || (sample.protocol != kProtocolTcp && sample.protocol != kProtocolUdp)) return match;

  const bool is_open = rules.find_server(sample.destination)
                           .policy->find_service(Transport{sample.protocol}, sample.destination_port)
                           .is_open;
  const bool is_ephemeral = sample.destination_port >= kEphemeralPortMin;
  const Range closed_ports = is_ephemeral ? Range{kEphemeralPortMin, UINT16_MAX} : Range{0, kEphemeralPortMin - 1};
  if (sample.protocol == kProtocolTcp) {
    if (is_open || is_ephemeral) return std::nullopt;
    match.destination_ports = {closed_ports};
    return match;
  }
  match.source_ports = {{sample.source_port, sample.source_port}};
  if (sample.source_port == kDnsPort || sample.source_port == kNtpPort) {
    match.length_min = find_amplified_length(sample);
    if (match.length_min != 0) return match;
    match.destination_ports = {{sample.destination_port, sample.destination_port}};
    return is_open ? std::optional(match) : std::nullopt;
  }
  if (is_open || rules::is_reflector_port(sample.source_port)) return match;
  match.source_ports = {{0, kDnsPort - 1}, {kDnsPort + 1, kNtpPort - 1}, {kNtpPort + 1, UINT16_MAX}};
  match.destination_ports = {closed_ports};
  return match;
}

std::vector<Prefix> expand_addresses(const rules::AddressMatch& addresses, const rules::Spec& spec) {
  std::vector<Prefix> prefixes = addresses.prefixes;
  for (const std::string& name : addresses.list_names)
    std::ranges::copy(spec.lists.at(name), std::back_inserter(prefixes));
  return prefixes;
}

void add_exemption(Exemptions& exemptions, const Exemption& exemption, const auto& describe) {
  if (exemptions.entries.empty()) exemptions.first_description = describe();
  if (exemptions.entries.size() <= Exemptions::kCountMax) exemptions.entries.push_back(exemption);
}

void add_allow_rule(const FlowMatch& match, const rules::Rule& rule, const rules::Spec& spec, Exemptions& exemptions) {
  const rules::Match& allowed = rule.match;
  const auto has_destination = [&](const Prefix& prefix) { return overlaps_prefix(prefix, match.destination); };
  const bool has_ports = !allowed.source_ports.empty() || !allowed.destination_ports.empty();
  const bool may_have_ports = !match.protocol || match.protocol == kProtocolTcp || match.protocol == kProtocolUdp;
  if ((match.protocol && !contains_value(allowed.protocols, *match.protocol)) || (has_ports && !may_have_ports) ||
      !overlaps_ranges(allowed.source_ports, match.source_ports) ||
      !overlaps_ranges(allowed.destination_ports, match.destination_ports) ||
      (!allowed.destination.matches_all() &&
       std::ranges::none_of(expand_addresses(allowed.destination, spec), has_destination))) {
    return;
  }
  const auto describe = [&] { return "the traffic of the allow rule " + rule.name; };
  for (const Range& ports : allowed.destination_ports.empty() ? std::vector{kAllPorts} : allowed.destination_ports) {
    if (allowed.source.matches_all()) add_exemption(exemptions, {std::nullopt, ports}, describe);
    for (const Prefix& source : expand_addresses(allowed.source, spec)) {
      if (source.address.is_ipv4() != match.destination.address.is_ipv4()) continue;
      if (!match.source || overlaps_prefix(source, *match.source)) add_exemption(exemptions, {source, ports}, describe);
    }
  }
}

void add_services(const FlowMatch& match, const rules::Spec& spec, Exemptions& exemptions) {
  absl::flat_hash_set<std::pair<uint16_t, uint16_t>> known_ports;
  const auto add_policy = [&](const rules::Policy& policy) {
    for (const rules::Service& service : policy.services) {
      if ((match.protocol && Transport{*match.protocol} != service.transport) ||
          !known_ports.emplace(service.ports.first, service.ports.last).second ||
          !overlaps_ranges({service.ports}, match.destination_ports)) {
        continue;
      }
      add_exemption(exemptions, {std::nullopt, service.ports},
                    [&] { return "the service " + rules::format_service(service); });
    }
  };
  const bool is_listed_host = match.destination == rules::make_host_prefix(match.destination.address) &&
                              !rules::find_servers(spec, match.destination.address).empty();
  const rules::ProtectedPrefix* outer = rules::find_protected_prefix(spec, match.destination);
  for (const rules::ProtectedPrefix& entry : spec.protected_prefixes) {
    if (!is_listed_host && (&entry == outer || rules::contains_prefix(match.destination, entry.prefix)))
      add_policy(entry.policy);
  }
  auto server = std::ranges::lower_bound(spec.servers, match.destination.address, {}, &rules::Server::address);
  for (; server != spec.servers.end() && server->address <= match.destination.get_last_address(); ++server)
    add_policy(server->policy);
}

/// Returns the shortest prefix within `outer` that contains `source` and no exempt source.
std::optional<Prefix> find_free_prefix(const Address& source, const std::optional<Prefix>& outer,
                                       const Exemptions& exemptions) {
  const int offset = source.is_ipv4() ? 96 : 0;
  int length = outer ? outer->length : 0;
  for (const Exemption& exemption : exemptions.entries) {
    if (!exemption.source || exemption.source->contains(source)) return std::nullopt;
    const Address& other = exemption.source->address;
    const int common_length = other.high != source.high ? std::countl_zero(other.high ^ source.high)
                                                        : 64 + std::countl_zero(other.low ^ source.low);
    length = std::max(length, common_length - offset + 1);
  }
  const Address host_bits =
      Prefix{source.is_ipv4() ? Address::from_ipv4(0) : Address{}, static_cast<uint8_t>(length)}.get_last_address();
  const uint64_t marker = source.is_ipv4() ? Address::kIpv4Marker : 0;
  return Prefix{{source.high & ~host_bits.high, (source.low & ~host_bits.low) | marker}, static_cast<uint8_t>(length)};
}

/// Returns the parts of `match` for the destination ports that no exemption has.
std::vector<FlowMatch> list_port_parts(const FlowMatch& match, const Exemptions& exemptions) {
  if ((match.protocol != kProtocolTcp && match.protocol != kProtocolUdp) || match.is_later_fragment) return {};
  std::vector<Range> exempt_ports(exemptions.entries.size());
  std::ranges::transform(exemptions.entries, exempt_ports.begin(), &Exemption::destination_ports);
  std::vector<FlowMatch> parts;
  for (std::vector<Range>& ranges : group_ranges(subtract_ranges(match.destination_ports, exempt_ports)))
    parts.emplace_back(match).destination_ports = std::move(ranges);
  return parts;
}

/// Returns a part of `match` that includes `sample` and none of `exemptions`.
std::optional<FlowMatch> find_free_part(FlowMatch match, const Exemptions& exemptions,
                                        std::span<const FlowMatch> port_parts, const FloodSample& sample) {
  const auto port_part =
      std::ranges::find_if(port_parts, [&](const FlowMatch& part) { return part.matches_sample(sample); });
  if (port_part != port_parts.end()) return *port_part;
  match.source = find_free_prefix(sample.source, match.source, exemptions);
  return match.source ? std::optional(match) : std::nullopt;
}

}  // namespace

bool is_amplified_reply(uint16_t source_port, uint32_t ip_length) {
  return rules::is_reflector_port(source_port) &&
         ip_length >= (source_port == kDnsPort ? kAmplifiedDnsLengthsMin.front() : kAmplifiedNtpLengthMin);
}

std::vector<WeightedMatch> find_signatures(std::span<const FloodSample> samples, const rules::RuleSet& rules) {
  struct Signature {
    WeightedMatch whole;
    MatchGroups hosts;
  };
  std::map<std::string, Signature> signatures;
  attacks::PrefixNamer prefix_namer(rules);
  for (const FloodSample& sample : samples) {
    const rules::ProtectedPrefix* entry = prefix_namer.find_entry(sample.destination);
    std::optional<FlowMatch> match = entry ? find_signature(sample, rules) : std::nullopt;
    if (!match) continue;
    match->destination = entry->prefix;
    Signature& signature = signatures.try_emplace(to_string(*match), Signature{{*match}}).first->second;
    signature.whole.bits_per_second += sample.bits_per_second;
    ++signature.whole.sample_count;
    match->destination = rules::make_host_prefix(sample.destination);
    signature.hosts.add_sample(*match, sample);
  }
  std::vector<WeightedMatch> result;
  for (const auto& [text, signature] : signatures) {
    std::vector<WeightedMatch> hosts = signature.hosts.list_heaviest_first();
    hosts.resize(std::min(hosts.size(), kHostRuleCountMax));
    double host_rate = 0;
    for (const WeightedMatch& host : hosts) host_rate += host.bits_per_second;
    if (host_rate < kHostShareMin * signature.whole.bits_per_second) hosts = {signature.whole};
    std::ranges::move(hosts, std::back_inserter(result));
  }
  std::ranges::stable_sort(result, std::greater<>(), &WeightedMatch::bits_per_second);
  return result;
}

std::vector<Exemptions> find_exemptions(std::span<const CheckedMatch> matches, const rules::Spec& spec,
                                        const SessionSources& sources) {
  std::vector<Exemptions> result(matches.size());
  std::vector<Prefix> destinations;
  std::vector<FlowMatch> fragment_matches;
  PortSet source_ports;  // Rejects most sessions before any match is tried.
  // A session at a port that is exempt for every source needs no entry, and must not count towards kCountMax.
  std::vector<PortSet> exempt_ports(matches.size());
  for (size_t index = 0; index < matches.size(); ++index) {
    const FlowMatch& match = matches[index].match;
    if (!matches[index].has_newer_rules) {
      if (matches[index].must_spare_services) add_services(match, spec, result[index]);
      for (const rules::Rule& rule : spec.rules) {
        if (rule.action == rules::Action::kAllow) add_allow_rule(match, rule, spec, result[index]);
      }
    }
    for (const Exemption& exemption : result[index].entries) {
      if (!exemption.source) add_ports(exemption.destination_ports, exempt_ports[index]);
    }
    if (matches[index].spares_only_fragment_senders()) {
      fragment_matches.push_back(match);
      continue;
    }
    destinations.push_back(match.destination);
    for (const Range& range : match.source_ports.empty() ? std::vector{kAllPorts} : match.source_ports)
      add_ports(range, source_ports);
  }
  const auto add_session = [&](const SessionKey& key, bool is_fragment_sender) {
    for (size_t index = 0; index < matches.size(); ++index) {
      if (exempt_ports[index][key.server_port] || !matches[index].match.matches_session(key) ||
          matches[index].spares_only_fragment_senders() != is_fragment_sender) {
        continue;
      }
      add_exemption(result[index], {rules::make_host_prefix(key.remote), {key.server_port, key.server_port}},
                    [&] { return "the session " + to_string(key); });
    }
  };
  if (!destinations.empty()) {
    sources.scan_sessions(destinations, [&](const SessionKey& key) {
      if (source_ports[key.remote_port]) add_session(key, false);
    });
  }
  if (fragment_matches.empty()) return result;
  for (const SessionKey& key : sources.find_fragment_senders(fragment_matches)) add_session(key, true);
  return result;
}

std::vector<WeightedMatch> narrow_match(const FlowMatch& match, const Exemptions& exemptions,
                                        std::span<const FloodSample> samples) {
  if (exemptions.entries.size() > Exemptions::kCountMax) return {};
  const std::vector<FlowMatch> port_parts = list_port_parts(match, exemptions);
  MatchGroups parts;
  for (const FloodSample& sample : samples) {
    if (!match.matches_sample(sample)) continue;
    const auto part = exemptions.entries.empty() ? match : find_free_part(match, exemptions, port_parts, sample);
    if (part) parts.add_sample(*part, sample);
  }
  return parts.list_heaviest_first();
}

MatchRemainder subtract_exemptions(const FlowMatch& match, const Exemptions& exemptions, size_t source_part_count_max) {
  if (exemptions.entries.size() > Exemptions::kCountMax) return {};
  MatchRemainder remainder{list_port_parts(match, exemptions)};
  std::vector<Prefix> exempt_sources;
  for (const Exemption& exemption : exemptions.entries) {
    if (!exemption.source) return remainder;
    exempt_sources.push_back(*exemption.source);
  }
  // Breadth first, so that the largest prefixes come first. Every global IPv6 source is in 2000::/3.
  std::deque pending{
      match.source.value_or(parse_prefix(match.destination.address.is_ipv4() ? "0.0.0.0/0" : "2000::/3"))};
  for (; !pending.empty() && remainder.source_parts.size() < source_part_count_max; pending.pop_front()) {
    const Prefix prefix = pending.front();
    const auto contains_prefix = [&](const Prefix& exempt) { return rules::contains_prefix(exempt, prefix); };
    if (std::ranges::none_of(exempt_sources, std::bind_front(overlaps_prefix, prefix))) {
      remainder.source_parts.emplace_back(match).source = prefix;
    } else if (std::ranges::none_of(exempt_sources, contains_prefix)) {
      std::ranges::copy(bgp::split_prefix(prefix), std::back_inserter(pending));
    }
  }
  return remainder;
}

}  // namespace seawall::upstream
