#include "attacks/report_builder.h"

#include <absl/container/inlined_vector.h>
#include <fmt/core.h>

#include "attacks/prefix_namer.h"
#include "attacks/service_key.h"
#include "rules/formats/syntax.h"
#include "rules/lookup/source_limits.h"

namespace seawall::attacks {
namespace {

using filter::Reason;

/// An address in fewer samples may be one of a flood's random ones.
constexpr size_t kAddressSampleCountMin = 3;

constexpr auto kReflectionVectors = std::to_array<std::pair<uint16_t, std::string_view>>({
    {19, "chargen_reflection"},
    {53, "dns_reflection"},
    {111, "portmap_reflection"},
    {123, "ntp_reflection"},
    {137, "netbios_reflection"},
    {161, "snmp_reflection"},
    {389, "cldap_reflection"},
    {1900, "ssdp_reflection"},
    {3702, "ws_discovery_reflection"},
    {5353, "mdns_reflection"},
    {11211, "memcached_reflection"},
});

std::string_view classify_vector(const PacketSample& sample) {
  if (sample.content == PacketSample::Content::kMalformed) return "malformed";
  if (sample.fragment == Fragment::kLater) return "fragment_flood";
  if (sample.reason == Reason::kSourceBlocked) return "connection_flood";
  if (sample.reason == Reason::kSessionCap) return "session_flood";
  if (sample.content == PacketSample::Content::kQuery) return "query_flood";
  if (sample.protocol == kProtocolUdp) {
    for (const auto& [port, vector] : kReflectionVectors) {
      if (port == sample.source_port) return vector;
    }
    return "udp_flood";
  }
  if (sample.protocol == kProtocolTcp) {
    const unsigned flags = sample.tcp_flags & (kTcpSyn | kTcpAck | kTcpRst);
    if (flags == kTcpSyn) return "syn_flood";
    if (flags == (kTcpSyn | kTcpAck)) return "syn_ack_flood";
    if (flags == kTcpAck) return "ack_flood";
    return (flags & ~kTcpAck) == kTcpRst ? "rst_flood" : "tcp_flag_flood";
  }
  if (sample.protocol == kProtocolIcmp || sample.protocol == kProtocolIcmpv6) return "icmp_flood";
  return sample.protocol == kProtocolGre ? "gre_flood" : "other_protocol_flood";
}

bool is_refused_flow(const PacketSample& sample) {
  using enum Reason;
  constexpr std::array kRefusals{kChallenged, kInvalidFirstPacket, kPrerequisite,  kSourceAllowance,   kFlowBudget,
                                 kSiteBudget, kOverload,           kSourceBlocked, kSourceConnections, kSourceBurst};
  const bool may_start_flow =
      (sample.tcp_flags & (kTcpSyn | kTcpAck)) == kTcpSyn || (sample.protocol == kProtocolUdp && sample.has_ports());
  return may_start_flow && !sample.is_observed && std::ranges::count(kRefusals, sample.reason) > 0;
}

/// The samples of one target, each with the packets per second that it stands for.
struct SampleGroup {
  /// A carpet flood has thousands of targets with one or two samples each.
  absl::InlinedVector<std::pair<const PacketSample*, double>, 2> samples;
  /// Stopped packets count more, so that a small attack ranks above the joins of a busy service.
  double priority = 0;
  double recent_rate = 0;

  void add_sample(const PacketSample& sample, double rate) {
    samples.emplace_back(&sample, rate);
    priority += get_disposition(sample.reason) == filter::Disposition::kForward ? rate : 16 * rate;
  }
};

/// Returns the largest rows of `group` by `get_key`. A key that `format_key` names with an empty string has no row.
template <typename GetKey, typename FormatKey>
Breakdown break_down(const SampleGroup& group, size_t sample_count_min, GetKey get_key, FormatKey format_key) {
  struct Row {
    double rate = 0;
    size_t sample_count = 0;
  };
  absl::flat_hash_map<std::decay_t<std::invoke_result_t<GetKey, const PacketSample&>>, Row> rows;
  if (sample_count_min > 1) rows.reserve(group.samples.size());  // Only keys that may be random have a minimum.
  for (const auto& [sample, rate] : group.samples) {
    Row& row = rows[std::invoke(get_key, *sample)];
    row = {row.rate + rate, row.sample_count + 1};
  }
  const auto get_rate = [&](const Row& row) { return row.sample_count < sample_count_min ? 0 : row.rate; };
  Breakdown breakdown;
  for (const auto* row : select_largest(rows, Traffic::kRowCountMax, get_rate)) {
    if (get_rate(row->second) > 0) breakdown[std::string(format_key(row->first))] += row->second.rate;
  }
  breakdown.erase("");
  return breakdown;
}

/// Returns true if `rules` gives a sample of `group` to another named server or tenant than `owner`. For a tenant, a
/// sample without an owner counts too, because a rule set after `rules` may have given it to another one.
bool has_other_owner(const rules::RuleSet& rules, const SampleGroup& group, const ServerOwner& owner) {
  std::optional<ServiceKey> checked_key;
  return std::ranges::any_of(group.samples, [&](const auto& entry) {
    const ServiceKey key = find_service_key(rules, *entry.first);
    if (std::exchange(checked_key, key) == key) return false;
    const ServerOwner other = find_server_owner(rules.get_spec(), key);
    return other != owner && !(other.server_name.empty() && owner.tenant.empty());
  });
}

/// Returns true if the tenant of `owner` has got the port of a sample of `group` since `earlier_rules`. A rule set
/// between those and `rules` may then have given it to another tenant.
bool has_reassigned_port(const rules::RuleSet& earlier_rules, const rules::RuleSet& rules, const SampleGroup& group,
                         const ServerOwner& owner) {
  const rules::Customer* earlier = find_customer(earlier_rules.get_spec(), owner.server_name);
  const rules::Customer* current = find_customer(rules.get_spec(), owner.server_name);
  if (owner.tenant.empty() || earlier == nullptr || current == nullptr) return false;
  return std::ranges::any_of(group.samples, [&](const auto& entry) {
    const PacketSample& sample = *entry.first;
    const SessionKey key{sample.source, sample.destination, sample.source_port, sample.destination_port,
                         Transport{sample.protocol}};
    return get_assignment_time(*earlier, key) != get_assignment_time(*current, key);
  });
}

class TrafficSummarizer {
 public:
  explicit TrafficSummarizer(const rules::RuleSet& rules) {
    for (const rules::Rule& rule : rules.get_rules()) rule_names_[hash_rule_name(rule.name)] = &rule.name;
  }

  Traffic summarize_group(const SampleGroup& group) const {
    Traffic traffic{.sample_count = static_cast<double>(group.samples.size()), .recent_packets = group.recent_rate};
    for (const auto& [sample, rate] : group.samples) {
      const Reason reason = sample->reason;
      const bool has_priority = reason == Reason::kAdmittedKnownAddress || reason == Reason::kAdmittedRetry ||
                                reason == Reason::kAdmittedVerified;
      traffic.packets += rate;
      traffic.bytes += rate * sample->ip_length;
      if (reason == Reason::kProvisional) traffic.provisional_packets += rate;
      if (has_priority) traffic.priority_flows += rate;
      if (has_priority || reason == Reason::kAdmitted) traffic.admitted_flows += rate;
      if (is_refused_flow(*sample)) traffic.refused_flows += rate;
      if (get_disposition(reason) == filter::Disposition::kForward) continue;
      (sample->is_observed ? traffic.observed_packets : traffic.stopped_packets) += rate;
      if (!sample->is_observed) traffic.stopped_bytes += rate * sample->ip_length;
    }
    const auto format_address = [](const Address& address) { return to_string(address); };
    traffic.vectors = break_down(group, 1, classify_vector, std::identity());
    traffic.sources = break_down(group, kAddressSampleCountMin, &PacketSample::source, format_address);
    traffic.destinations = break_down(group, kAddressSampleCountMin, get_destination, format_destination);
    traffic.stop_reasons =
        break_down(group, 1, get_decision, [this](const Decision& decision) { return format_stop_reason(decision); });
    SampleGroup blocked;
    std::ranges::copy_if(group.samples, std::back_inserter(blocked.samples),
                         [](const auto& entry) { return entry.first->reason == Reason::kSourceBlocked; });
    traffic.blocked_sources = break_down(
        blocked, 1, [](const PacketSample& sample) { return rules::to_source(sample.source); }, rules::format_source);
    return traffic;
  }

 private:
  using Destination = std::pair<Address, uint16_t>;
  using Decision = std::pair<Reason, uint64_t>;

  static Destination get_destination(const PacketSample& sample) {
    return {sample.destination, sample.destination_port};
  }
  static std::string format_destination(const Destination& destination) {
    const auto& [address, port] = destination;
    return port == 0 ? to_string(address) : to_string(Endpoint{address, port});
  }

  static Decision get_decision(const PacketSample& sample) { return {sample.reason, sample.rule_name_hash}; }
  std::string format_stop_reason(const Decision& decision) const {
    if (get_disposition(decision.first) == filter::Disposition::kForward) return "";
    const std::string reason(get_text(decision.first).name);
    const auto rule = rule_names_.find(decision.second);
    return rule == rule_names_.end() ? reason : fmt::format("{} (rule {})", reason, *rule->second);
  }

  absl::flat_hash_map<uint64_t, const std::string*> rule_names_;
};

}  // namespace

TrafficReport build_traffic_report(std::span<const SampleWindow> windows, const rules::RuleSet& rules,
                                   const rules::RuleSet* earlier_rules) {
  PrefixNamer prefix_namer(rules);
  absl::flat_hash_map<ServiceKey, SampleGroup> services;
  absl::flat_hash_map<std::string, SampleGroup> prefixes;
  for (const SampleWindow& window : windows) {
    services.reserve(services.size() + window.samples.size() / 2);
    const double seconds = std::chrono::duration<double>(window.duration).count();
    for (const PacketSample& sample : window.samples) {
      const std::string& prefix = prefix_namer.find_name(sample.destination);
      if (prefix.empty()) continue;
      const double rate = sample.packet_count / seconds;
      for (SampleGroup* group : {&prefixes[prefix], &services[find_service_key(rules, sample)]}) {
        group->add_sample(sample, rate);
        if (sample.time > window.recent_start) group->recent_rate += rate;
      }
    }
  }
  const TrafficSummarizer summarizer(rules);
  TrafficReport report;
  for (const auto* entry : select_largest(services, TrafficReport::kTargetCountMax, &SampleGroup::priority)) {
    const auto& [key, group] = *entry;
    const ServerOwner owner = find_server_owner(rules.get_spec(), key);
    if (earlier_rules != nullptr && earlier_rules != &rules &&
        (has_other_owner(*earlier_rules, group, owner) || has_reassigned_port(*earlier_rules, rules, group, owner))) {
      continue;
    }
    report.services[format_service_key(key)] = {prefix_namer.find_name(key.address), owner.server_name,
                                                summarizer.summarize_group(group), owner.tenant};
  }
  for (const auto* entry : select_largest(prefixes, TrafficReport::kTargetCountMax, &SampleGroup::priority)) {
    report.prefixes[entry->first] = summarizer.summarize_group(entry->second);
  }
  return report;
}

}  // namespace seawall::attacks
