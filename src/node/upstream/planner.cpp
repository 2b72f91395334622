#include "node/upstream/planner.h"

#include <fmt/format.h>

#include "base/error.h"

namespace seawall::upstream {
namespace {

using attacks::AttackedTarget;
using rules::contains_prefix;

constexpr WallTime kDoubledHoldMax = std::chrono::milliseconds(std::chrono::hours(1)).count();
/// All FlowSpec rules together let this share of the smallest uplink pass.
constexpr double kPassedShare = 0.1;
/// A rule is in use while this share of its rate arrives.
constexpr double kUsedRateShareMin = 0.25;
/// A rule needs this share of the site's traffic, and this many samples.
constexpr double kRuleShareMin = 0.01;
constexpr size_t kRuleSampleCountMin = 3;
/// While rules that spare the services can still remove this share of the site's traffic, no other rule is announced.
/// It exceeds the share that applied rules let pass.
constexpr double kRemovableShareMin = 0.2;
/// An address with this share of the site's traffic is a cause of its saturation.
constexpr double kHeavyShareMin = 0.2;
/// A part keeps the id of the original rule, and those of its latest ancestors.
constexpr size_t kAncestorCountMax = 32;
/// FlowSpec rules get this long to work before a blackhole is announced.
constexpr WallTime kBlackholeDelay = 10'000;

const AttackedTarget* find_target(std::span<const AttackedTarget> targets, const Prefix& destination) {
  const auto target = std::ranges::find_if(
      targets, [&](const AttackedTarget& other) { return overlaps_prefix(other.prefix, destination); });
  return target == targets.end() ? nullptr : &*target;
}

double sum_rates(std::span<const FloodSample> samples) {
  double rate = 0;
  for (const FloodSample& sample : samples) rate += sample.bits_per_second;
  return rate;
}

/// Returns the addresses whose packets without a session are kHeavyShareMin of `traffic`, the heaviest first.
std::vector<Prefix> list_heavy_hosts(const SiteTraffic& traffic) {
  std::map<Address, double> rates;
  for (const FloodSample& sample : traffic.samples) rates[sample.destination] += sample.bits_per_second;
  std::vector<Prefix> hosts;
  for (const auto* row : attacks::select_largest(rates, SIZE_MAX)) {
    if (row->second >= kHeavyShareMin * traffic.bits_per_second) hosts.push_back(rules::make_host_prefix(row->first));
  }
  return hosts;
}

bool is_small(const WeightedMatch& group, double rate_min) {
  return group.sample_count < kRuleSampleCountMin || group.bits_per_second < rate_min;
}

/// Without one of these conditions, a rule at a service would be a blackhole for new players, and that needs an opt-in.
bool may_include_services(const FlowMatch& match, bool is_manual) {
  return match.is_later_fragment ||
         (match.source_ports.size() == 1 && match.source_ports[0].first == match.source_ports[0].last) ||
         (is_manual && match.source && match.source->length >= (match.source->address.is_ipv4() ? 8 : 16));
}

/// In the other modes, the table may lack running flows.
bool is_enforced(const rules::Spec& spec, const Prefix& prefix) {
  const auto is_unenforced_prefix = [&](const rules::ProtectedPrefix& entry) {
    return entry.mode != rules::Mode::kEnforce && contains_prefix(prefix, entry.prefix);
  };
  for (const rules::ServerMode& entry : spec.modes) {
    if (rules::make_host_prefix(entry.address) == prefix) return entry.mode == rules::Mode::kEnforce;
    if (entry.mode != rules::Mode::kEnforce && prefix.contains(entry.address)) return false;
  }
  return rules::find_prefix_mode(spec, prefix) == rules::Mode::kEnforce &&
         std::ranges::none_of(spec.protected_prefixes, is_unenforced_prefix);
}

}  // namespace

KindPolicy get_kind_policy(const UpstreamConfig& config, Kind kind) {
  const auto to_milliseconds = [](Duration duration) { return duration / std::chrono::milliseconds(1); };
  if (kind == Kind::kFlowSpec)
    return {to_milliseconds(config.flowspec_hold), config.flowspec_count_max, "max_flowspec_rules"};
  if (kind == Kind::kBlackhole)
    return {to_milliseconds(config.blackhole_hold), config.blackhole_count_max, "max_blackholes"};
  return {to_milliseconds(config.diversion_hold), config.diversion_count_max, "max_diversions"};
}

std::string find_prohibition(const Announcement& announcement, const rules::Spec& spec) {
  const Prefix& destination = announcement.match.destination;
  const rules::ProtectedPrefix* entry = rules::find_protected_prefix(spec, destination);
  if (entry == nullptr) return fmt::format("{} is not within a protected prefix", to_string(destination));
  if (announcement.kind == Kind::kFlowSpec && !is_enforced(spec, destination)) {
    return fmt::format("{} is not wholly in enforce mode, so its sessions may be unknown", to_string(destination));
  }
  if (announcement.kind != Kind::kBlackhole) return "";
  if (destination != rules::make_host_prefix(destination.address))
    return fmt::format("a blackhole is for one address, not for {}", to_string(destination));
  if (entry->allows_blackhole) return "";
  return fmt::format("a blackhole disconnects players, and the protected prefix {} lacks `blackhole = true`",
                     to_string(entry->prefix));
}

size_t Planner::count_free_slots(Kind kind) const {
  const size_t count_max = get_kind_policy(config_, kind).count_max;
  return count_max - std::min(count_max, set_.count_active(kind, now_));
}

CheckedMatch Planner::make_checked_match(const Announcement& rule) const {
  return {rule.match, !rule.includes_services, rule.rule_version > rules_.get_version()};
}

double Planner::get_flow_rule_rate() const {
  if (config_.uplinks.empty()) return 0;
  return kPassedShare * std::ranges::min(config_.uplinks, {}, &UplinkConfig::bits_per_second).bits_per_second /
         config_.flowspec_count_max;
}

void Planner::renew_announcement(Announcement announcement) {
  // Each renewal is copied to every tracker and written to its disk, so it must gain a tenth of the hold.
  if (announcement.is_manual || now_ + announcement.hold - announcement.end_time < announcement.hold / 10) return;
  announcement.end_time = now_ + announcement.hold;
  set_.store_change(std::move(announcement), now_);
}

void Planner::continue_diversion(Announcement diversion, const Announcement& cause) {
  if (diversion.is_manual && diversion.end_time - now_ < kHandoverTime) {
    diversion.is_manual = false;
    diversion.attack_id = cause.attack_id;
    diversion.block_name = cause.block_name;
    diversion.hold = get_kind_policy(config_, Kind::kDiversion).hold;
  }
  renew_announcement(std::move(diversion));
}

void Planner::end_announcement(Announcement announcement, std::string reason) {
  announcement.end_time = now_;
  announcement.end_reason = std::move(reason);
  set_.store_change(std::move(announcement), now_);
}

bool Planner::start_automatically(Announcement proposal) {
  const KindPolicy policy = get_kind_policy(config_, proposal.kind);
  proposal.hold = policy.hold;
  if (const Announcement* known = set_.find_announcement(proposal.get_id())) {
    if (known->is_active(now_)) return true;
    if (now_ < known->suspension_end) {
      obstacles_.push_back(fmt::format("{} has been withdrawn by command", to_string(proposal)));
      return false;
    }
    // The flood had only paused, or the announcement had hidden it.
    if (known->end_reason.empty() && now_ - known->end_time < known->hold)
      proposal.hold = std::max(policy.hold, std::min(2 * known->hold, kDoubledHoldMax));
  }
  if (count_free_slots(proposal.kind) == 0) {
    obstacles_.push_back(fmt::format("{} would exceed {}", to_string(proposal), policy.count_key));
    return false;
  }
  proposal.rule_version = rules_.get_version();
  proposal.start_time = now_;
  proposal.end_time = now_ + proposal.hold;
  set_.store_change(std::move(proposal), now_);
  return true;
}

std::vector<AttackedTarget> Planner::find_heavy_targets(const SiteTraffic& traffic,
                                                        const DivertedAddresses& diverted) const {
  const std::vector<Announcement> flow_rules = set_.list_active(Kind::kFlowSpec, now_);
  std::vector<AttackedTarget> targets;
  for (const Prefix& host : list_heavy_hosts(traffic)) {
    const rules::ProtectedPrefix* entry = rules::find_protected_prefix(rules_.get_spec(), host);
    const auto rule = std::ranges::find_if(
        flow_rules, [&](const Announcement& other) { return other.match.destination.contains(host.address); });
    if (rule != flow_rules.end()) {
      targets.push_back({host, rule->attack_id});
    } else if (entry != nullptr && entry->is_on_demand && !diverted.contains(host.address)) {
      targets.push_back({host});
    }
  }
  return targets;
}

size_t Planner::update_diversions(std::span<const AttackedTarget> targets) {
  const std::vector<Announcement> diversions = set_.list_active(Kind::kDiversion, now_);
  size_t undiverted_count = 0;
  for (const AttackedTarget& target : targets) {
    bool is_covered = false;
    for (const Announcement& diversion : diversions) {
      if (!contains_prefix(diversion.match.destination, target.prefix)) continue;
      // A wider diversion must be able to end while one of its addresses is still attacked.
      if (diversion.match.destination != target.prefix && diversion.end_time - now_ < kHandoverTime) continue;
      is_covered = true;
      if (diversion.match.destination == target.prefix) continue_diversion(diversion, {.attack_id = target.attack_id});
    }
    const rules::ProtectedPrefix* entry = rules::find_protected_prefix(rules_.get_spec(), target.prefix);
    if (is_covered || entry == nullptr || !entry->is_on_demand) continue;
    if (!start_automatically({.kind = Kind::kDiversion, .match = {target.prefix}, .attack_id = target.attack_id}))
      ++undiverted_count;
  }
  return undiverted_count;
}

void Planner::divert_blocked_sessions() {
  const auto is_site_block = [](const rules::Rule& rule) {
    return rule.action == rules::Action::kBlock && rule.match.destination.matches_all();
  };
  std::vector<Prefix> prefixes;
  for (const rules::ProtectedPrefix& entry : rules_.get_spec().protected_prefixes) {
    if (entry.is_on_demand) prefixes.push_back(entry.prefix);
  }
  if (prefixes.empty() || std::ranges::none_of(rules_.get_rules(), is_site_block)) return;
  std::map<Address, const rules::Rule*> blocks;
  sessions_.scan_sessions(prefixes, [&](const SessionKey& key) {
    const Packet endpoints{.source = key.remote,
                           .destination = key.server,
                           .source_port = key.remote_port,
                           .destination_port = key.server_port};
    rules_.get_block_rules().visit_endpoint_matches(endpoints, [&](uint32_t rule_index) {
      const rules::Rule& block = rules_.get_rules()[rule_index];
      if (!is_site_block(block) || !contains_value(block.match.protocols, static_cast<uint8_t>(key.transport)))
        return false;
      blocks[key.server] = &block;
      return true;
    });
  });
  for (const auto& [address, block] : blocks) {
    Announcement diversion{
        .kind = Kind::kDiversion, .match = {rules::make_host_prefix(address)}, .block_name = block->name};
    const rules::ProtectedPrefix* entry = rules::find_protected_prefix(rules_.get_spec(), diversion.match.destination);
    if (entry == nullptr || !entry->is_on_demand) continue;
    if (const Announcement* known = set_.find_announcement(diversion.get_id()); known && known->is_active(now_)) {
      continue_diversion(*known, diversion);
    } else if (2 * count_free_slots(Kind::kDiversion) > config_.diversion_count_max) {
      start_automatically(std::move(diversion));
    } else {
      obstacles_.push_back(
          fmt::format("{} for the block {} would exceed half of max_diversions", to_string(diversion), block->name));
    }
  }
}

void Planner::renew_flow_rules(std::span<const FloodSample> samples) {
  const std::vector<Announcement> diversions = set_.list_active(Kind::kDiversion, now_);
  std::vector<Announcement> limits = set_.list_active(Kind::kFlowSpec, now_);
  std::ranges::copy_if(set_.list_active(Kind::kBlackhole, now_), std::back_inserter(limits),
                       [this](const Announcement& blackhole) { return blackhole.is_probing(now_); });
  for (const Announcement& rule : limits) {
    double rate = 0;
    for (const FloodSample& sample : samples) rate += rule.match.matches_sample(sample) ? sample.bits_per_second : 0;
    if (rate == 0 || rate < kUsedRateShareMin * rule.bits_per_second) continue;
    renew_announcement(rule);
    for (const Announcement& diversion : diversions) {
      if (overlaps_prefix(diversion.match.destination, rule.match.destination)) renew_announcement(diversion);
    }
  }
}

std::vector<std::string> Planner::add_rule_parts(std::span<const CheckedMatch> signatures, double rate_min,
                                                 std::vector<FloodSample>& samples,
                                                 std::vector<RulePart>& parts) const {
  const std::vector<Exemptions> exemptions = find_exemptions(signatures, rules_.get_spec(), sessions_);
  std::vector<std::string> obstacles;
  for (size_t index = 0; index < signatures.size(); ++index) {
    const FlowMatch& match = signatures[index].match;
    const size_t earlier_count = parts.size();
    const auto candidates = narrow_match(match, exemptions[index], samples);
    for (const WeightedMatch& part : candidates) {
      if (is_small(part, rate_min)) continue;
      parts.push_back({part, !signatures[index].must_spare_services});
      std::erase_if(samples, [&](const FloodSample& sample) { return part.match.matches_sample(sample); });
    }
    if (parts.size() > earlier_count || exemptions[index].entries.empty()) continue;
    obstacles.push_back(
        fmt::format("flowspec {} would limit {}", to_string(match), exemptions[index].first_description));
  }
  return obstacles;
}

std::vector<Announcement> Planner::propose_flow_rules(const SiteTraffic& traffic,
                                                      std::span<const AttackedTarget> targets) {
  std::vector<FloodSample> samples;
  std::ranges::copy_if(traffic.samples, std::back_inserter(samples), [&](const FloodSample& sample) {
    return find_target(targets, rules::make_host_prefix(sample.destination)) != nullptr;
  });
  const double flood_rate = sum_rates(samples);
  for (const Announcement& rule : set_.list_active(Kind::kFlowSpec, now_))
    std::erase_if(samples, [&](const FloodSample& sample) { return rule.match.matches_sample(sample); });
  const double rate_min = kRuleShareMin * traffic.bits_per_second;
  std::vector<RulePart> parts;
  std::vector<std::string> obstacles;
  for (const bool spares_services : {true, false}) {
    if (!spares_services && flood_rate - sum_rates(samples) >= kRemovableShareMin * traffic.bits_per_second) break;
    obstacles.clear();
    std::vector<CheckedMatch> signatures;
    for (const WeightedMatch& signature : find_signatures(samples, rules_)) {
      if (is_small(signature, rate_min)) continue;
      const Announcement rule{.match = signature.match};
      if (std::string prohibition = find_prohibition(rule, rules_.get_spec()); !prohibition.empty()) {
        obstacles.push_back(std::move(prohibition));
      } else if (count_free_slots(Kind::kFlowSpec) == 0) {
        obstacles.push_back(to_string(rule) + " would exceed max_flowspec_rules");
      } else {
        signatures.push_back({rule.match, spares_services || !may_include_services(rule.match, false)});
      }
    }
    std::ranges::move(add_rule_parts(signatures, rate_min, samples, parts), std::back_inserter(obstacles));
  }
  std::ranges::move(obstacles, std::back_inserter(obstacles_));
  std::ranges::stable_sort(parts, std::greater<>(), &WeightedMatch::bits_per_second);
  parts.resize(std::min(parts.size(), count_free_slots(Kind::kFlowSpec)));
  std::vector<Announcement> proposals;
  proposals.reserve(parts.size());
  for (const RulePart& part : parts) {
    proposals.push_back({.match = part.match,
                         .bits_per_second = get_flow_rule_rate(),
                         .attack_id = find_target(targets, part.match.destination)->attack_id,
                         .includes_services = part.includes_services,
                         .start_time = now_,
                         .end_time = now_ + get_kind_policy(config_, Kind::kFlowSpec).hold});
  }
  return proposals;
}

std::vector<Announcement> Planner::propose_blackholes(const SiteTraffic& traffic,
                                                      std::span<const AttackedTarget> targets) const {
  std::vector<Announcement> proposals;
  for (const Prefix& host : list_heavy_hosts(traffic)) {
    const AttackedTarget* target = find_target(targets, host);
    if (target == nullptr || proposals.size() == config_.blackhole_count_max) continue;
    Announcement proposal{.kind = Kind::kBlackhole,
                          .match = {host},
                          .bits_per_second = config_.uses_flowspec ? get_flow_rule_rate() : 0,
                          .attack_id = target->attack_id,
                          .start_time = now_,
                          .end_time = now_ + get_kind_policy(config_, Kind::kBlackhole).hold};
    if (find_prohibition(proposal, rules_.get_spec()).empty()) proposals.push_back(std::move(proposal));
  }
  return proposals;
}

void Planner::start_blackholes(const SiteTraffic& traffic, std::span<const AttackedTarget> targets,
                               WallTime saturation_duration) {
  for (Announcement& blackhole : propose_blackholes(traffic, targets)) {
    const Announcement* earlier = set_.find_announcement(blackhole.get_id());
    const bool has_just_ended = earlier != nullptr && now_ - earlier->end_time < kBlackholeDelay;
    if (saturation_duration >= kBlackholeDelay || has_just_ended) start_automatically(std::move(blackhole));
  }
}

void Planner::end_prohibited() {
  for (const Announcement& announcement : set_.list_all()) {
    if (!announcement.is_active(now_) || announcement.rule_version > rules_.get_version()) continue;
    if (std::string reason = find_prohibition(announcement, rules_.get_spec()); !reason.empty())
      end_announcement(announcement, std::move(reason));
  }
}

std::vector<FlowMatch> Planner::list_successors(const Announcement& rule, const Exemptions& exemptions,
                                                std::span<const FloodSample> samples) const {
  std::vector<FlowMatch> parts;
  if (rule.bits_per_second > 0) {
    for (const WeightedMatch& part : narrow_match(rule.match, exemptions, samples)) parts.push_back(part.match);
    if (!parts.empty() || !rule.is_manual) return parts;
  }
  // Parts by source may match no flood at all, so they leave half of the slots to later rules.
  const size_t free_count = count_free_slots(Kind::kFlowSpec);
  const size_t part_count_max =
      std::max<size_t>(free_count - std::min<size_t>(free_count, config_.flowspec_count_max / 2), 1);
  MatchRemainder remainder = subtract_exemptions(rule.match, exemptions, part_count_max);
  parts = std::move(remainder.port_parts);
  for (FlowMatch& part : remainder.source_parts) {
    if (parts.size() < part_count_max) parts.push_back(std::move(part));
  }
  return parts;
}

void Planner::narrow_flow_rules(std::span<const FloodSample> samples) {
  const std::vector<Announcement> active_rules = set_.list_active(Kind::kFlowSpec, now_);
  std::vector<CheckedMatch> matches(active_rules.size());
  std::ranges::transform(active_rules, matches.begin(), std::bind_front(&Planner::make_checked_match, this));
  const std::vector<Exemptions> exemptions = find_exemptions(matches, rules_.get_spec(), sessions_);
  for (size_t index = 0; index < active_rules.size(); ++index) {
    if (exemptions[index].entries.empty()) continue;
    const Announcement& rule = active_rules[index];
    end_announcement(rule, "it matched " + exemptions[index].first_description);
    for (const FlowMatch& part : list_successors(rule, exemptions[index], samples)) {
      Announcement successor = rule;
      successor.match = part;
      successor.start_time = now_;
      if (successor.ancestor_ids.size() == kAncestorCountMax)
        successor.ancestor_ids.erase(successor.ancestor_ids.begin() + 1);
      successor.ancestor_ids.push_back(rule.get_id());
      const Announcement* known = set_.find_announcement(successor.get_id());
      if (count_free_slots(Kind::kFlowSpec) == 0 || (known != nullptr && now_ < known->suspension_end)) continue;
      set_.store_change(std::move(successor), now_);
    }
  }
}

Announcement Planner::start_manually(Announcement announcement, WallTime duration) {
  announcement.is_manual = true;
  announcement.rule_version = rules_.get_version();
  announcement.includes_services = may_include_services(announcement.match, true);
  if (const std::string prohibition = find_prohibition(announcement, rules_.get_spec()); !prohibition.empty())
    throw Error("{}", prohibition);
  const Announcement* known = set_.find_announcement(announcement.get_id());
  const bool is_active = known != nullptr && known->is_active(now_);
  if (const KindPolicy policy = get_kind_policy(config_, announcement.kind);
      !is_active && count_free_slots(announcement.kind) == 0) {
    throw Error("{} in [upstream] allows {} such announcements; withdraw one first", policy.count_key,
                policy.count_max);
  }
  if (announcement.kind == Kind::kFlowSpec) {
    const Exemptions exemptions =
        find_exemptions(std::array{make_checked_match(announcement)}, rules_.get_spec(), sessions_).front();
    if (!exemptions.entries.empty())
      throw Error("{} would limit {}; narrow the rule", to_string(announcement), exemptions.first_description);
  }
  announcement.start_time = is_active ? known->start_time : now_;
  announcement.end_time = now_ + duration;
  return set_.store_change(std::move(announcement), now_, /*is_command=*/true);
}

std::vector<Announcement> Planner::withdraw_manually(const std::string& id, WallTime suspension) {
  if (set_.find_announcement(id) == nullptr)
    throw Error("no announcement has the id {}; see `seawall upstream list`", quote_value(id));
  std::vector<Announcement> withdrawn;
  for (Announcement& entry : set_.list_all()) {
    const bool is_active_part = entry.is_active(now_) && std::ranges::count(entry.ancestor_ids, id) != 0;
    if (entry.get_id() != id && !is_active_part) continue;
    entry.end_time = std::min(entry.end_time, now_);
    entry.suspension_end = now_ + suspension;
    entry.end_reason = "it was withdrawn by command";
    withdrawn.push_back(set_.store_change(std::move(entry), now_, /*is_command=*/true));
  }
  return withdrawn;
}

}  // namespace seawall::upstream
