#include "node/upstream/controller.h"

#include "io/thread/periodic_thread.h"
#include "node/admin/endpoints.h"
#include "node/admin/session_queries.h"
#include "node/attacks/attack_client.h"
#include "node/upstream/fragment_senders.h"
#include "node/upstream/inbound_report.h"

namespace seawall::upstream {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::milliseconds kRequestTimeout = 700ms;
constexpr Duration kCheckInterval = 50ms;
constexpr Duration kFragmentCheckInterval = 250ms;
constexpr Duration kExpiryCheckInterval = 100ms;
/// Finds the sessions that a reload of the table has added, and rules that another voter has checked against a table
/// that was behind.
constexpr Duration kScanInterval = 10s;
/// The collector can replace a rule by a narrower one, so another voter gives it this long before it ends the rule.
constexpr Duration kCollectorDelay = 1s;
constexpr Duration kFindingsLifetime = 3s;
constexpr size_t kSiteSampleCount = 2000;
constexpr size_t kNodeSampleCountMin = 100;
constexpr size_t kObstacleCountMax = 20;

size_t count_on_demand_prefixes(const rules::RuleSet& rules) {
  return std::ranges::count_if(rules.get_spec().protected_prefixes, &rules::ProtectedPrefix::is_on_demand);
}

auto get_block_inputs(const rules::Spec& spec) { return std::tie(spec.rules, spec.lists, spec.protected_prefixes); }

void add_report(const NodeConfig& node, const InboundReport& report, Observation& sum) {
  SiteTraffic& site = sum.sites[node.site];
  site.bits_per_second += report.bits_per_second;
  std::ranges::copy(report.samples, std::back_inserter(site.samples));
  sum.undiverted_traffic.add_report(report.traffic);
}

std::vector<bgp::Range> to_bgp_ranges(const std::vector<Range>& ranges) {
  std::vector<bgp::Range> converted(ranges.size());
  std::ranges::transform(ranges, converted.begin(), [](Range range) { return bgp::Range{range.first, range.last}; });
  return converted;
}

void add_route(const Announcement& announcement, const rules::Spec& spec, WallTime now, bgp::RouteSet& routes) {
  const FlowMatch& match = announcement.match;
  if (announcement.kind == Kind::kDiversion) {
    for (const Prefix& prefix : list_diversion_routes(match.destination, spec))
      routes.unicast_routes.push_back({.prefix = prefix, .communities = {bgp::kDiversion}});
  } else if (announcement.kind == Kind::kBlackhole && !announcement.is_probing(now)) {
    routes.unicast_routes.push_back({.prefix = match.destination, .communities = {bgp::kBlackhole}});
  }
  // A blackhole has its rule from the start, so that the provider has applied it before the probe.
  if (announcement.kind != Kind::kFlowSpec && announcement.bits_per_second == 0) return;
  bgp::FlowRule& rule = routes.flow_rules.emplace_back(
      bgp::FlowRule{.destination = match.destination,
                    .source = match.source,
                    .protocol = match.protocol,
                    .destination_ports = to_bgp_ranges(match.destination_ports),
                    .source_ports = to_bgp_ranges(match.source_ports),
                    .is_fragment = match.is_later_fragment,
                    .bytes_per_second = static_cast<float>(announcement.bits_per_second / 8)});
  if (match.length_min != 0) rule.packet_lengths = {{match.length_min, UINT16_MAX}};
  if (!match.omits_icmp_errors()) return;
  // The complement of Packet::is_icmp_error.
  rule.icmp_types = match.destination.address.is_ipv4() ? std::vector<bgp::Range>{{0, 2}, {4, 10}, {13, 255}}
                                                        : std::vector<bgp::Range>{{128, 255}};
}

}  // namespace

bool has_bgp_router(const ClusterConfig& cluster) {
  return std::ranges::any_of(cluster.routers, [](const RouterConfig& router) { return router.bgp.asn != 0; });
}

void Controller::start() {
  if (api_.get_context().get_node().is_voter) {
    check_thread_ = start_periodic_thread("upstream-check", kCheckInterval, [this](const std::stop_token&) {
      if (!api_.is_stopping()) check_flow_rules();
    });
    block_thread_ = start_periodic_thread("upstream-blocks", kCheckInterval, [this](const std::stop_token&) {
      if (!api_.is_stopping()) check_blocks();
    });
  }
  announce_thread_ = start_periodic_thread("upstream-routes", 0s, [this](const std::stop_token& stop_token) {
    if (stop_token.stop_requested()) return;
    wakeup_.wait(kExpiryCheckInterval);
    announce_routes();
  });
}

void Controller::stop() {
  announce_thread_.request_stop();
  wakeup_.notify();
  announce_thread_ = {};
  check_thread_ = {};
  block_thread_ = {};
}

Planner Controller::make_planner(const rules::RuleSet& rules, const std::vector<SessionKey>* new_sessions) const {
  SessionSources sources;
  if (new_sessions != nullptr) {
    sources.scan_sessions = [new_sessions](auto /*prefixes*/, const auto& visit) {
      std::ranges::for_each(*new_sessions, visit);
    };
    return {config_, rules, *replica_.get_set(), sources, read_wall_time()};
  }
  sources.find_fragment_senders = std::bind_front(fetch_fragment_senders, std::ref(api_));
  sources.scan_sessions = [this](std::span<const Prefix> prefixes, const auto& visit) {
    SessionSelector selector{.server = {prefixes.front().address, prefixes.front().address}};
    for (const Prefix& prefix : prefixes) {
      selector.server.first_address = std::min(selector.server.first_address, prefix.address);
      selector.server.last_address = std::max(selector.server.last_address, prefix.get_last_address());
    }
    scan_sessions(api_, selector, [&](std::span<const SessionEntry> entries, double /*fraction*/) {
      for (const SessionEntry& entry : entries) visit(entry.key);
    });
  };
  return {config_, rules, *replica_.get_set(), sources, read_wall_time()};
}

Observation Controller::fetch_observation(bool is_forced) const {
  const WorkerContext& context = api_.get_context();
  const auto rules = context.get_rules();
  const bool has_on_demand_prefix = rules != nullptr && count_on_demand_prefixes(*rules) > 0;
  if (!has_on_demand_prefix && config_.uplinks.empty() && !is_forced) return {};
  std::vector<NodeConfig> nodes = get_current_cluster(api_).nodes;
  std::erase_if(nodes, [&](const NodeConfig& node) { return node.role == Role::kTracker && !has_on_demand_prefix; });
  const size_t sample_count = std::max(kSiteSampleCount / std::max<size_t>(nodes.size(), 1), kNodeSampleCountMin);
  Observation sum;
  std::map<std::string, std::pair<const NodeConfig*, InboundReport>> busiest_taps;  // By site.
  std::mutex mutex;
  call_nodes(nodes, [&](const NodeConfig& node) {
    InboundReport report =
        AdminClient(node, context.get_secrets())
            .get_json(kInboundReportPath, {{"samples", std::to_string(sample_count)}}, kRequestTimeout);
    const std::scoped_lock lock(mutex);
    if (!report.is_tapped) return add_report(node, report, sum);
    auto& busiest = busiest_taps[node.site];
    if (report.bits_per_second >= busiest.second.bits_per_second) busiest = {&node, std::move(report)};
  });
  for (const auto& [site, tap] : busiest_taps) add_report(*tap.first, tap.second, sum);
  return sum;
}

void Controller::apply_policy(const Observation& observation, std::span<const attacks::AttackedTarget> targets) {
  const auto rules = api_.get_context().get_rules();
  if (rules == nullptr) return;
  Findings findings{.loads = compute_uplink_loads(config_.uplinks, observation.sites)};
  for (const auto& [name, site] : observation.sites)
    std::ranges::copy(site.samples, std::back_inserter(findings.samples));
  Planner planner = make_planner(*rules);
  if (replica_.is_synchronized()) {
    std::vector<attacks::AttackedTarget> all_targets(targets.begin(), targets.end());
    const DivertedAddresses diverted(planner.get_set(), read_wall_time(), 0, get_rule_diversions());
    for (const UplinkLoad& load : findings.loads) {
      if (load.percent_max < config_.saturation_percent) continue;
      for (const attacks::AttackedTarget& target :
           planner.find_heavy_targets(observation.sites.at(load.site), diverted)) {
        if (std::ranges::count(all_targets, target.prefix, &attacks::AttackedTarget::prefix) == 0)
          all_targets.push_back(target);
      }
    }
    findings.undiverted_count = planner.update_diversions(all_targets);
    planner.renew_flow_rules(findings.samples);
    replica_.publish_set(planner.get_set());
    findings.obstacles = planner.get_obstacles();
    escalate_upstream(*rules, observation, targets, all_targets, findings);
  }
  findings.time = read_clock();
  const std::scoped_lock lock(findings_mutex_);
  std::ranges::copy(block_obstacles_, std::back_inserter(findings.obstacles));
  findings.obstacles.resize(std::min(findings.obstacles.size(), kObstacleCountMax));
  findings_ = std::make_shared<const Findings>(std::move(findings));
}

void Controller::escalate_upstream(const rules::RuleSet& rules, const Observation& observation,
                                   std::span<const attacks::AttackedTarget> targets,
                                   std::span<const attacks::AttackedTarget> rule_targets, Findings& findings) {
  const Instant now = read_clock();
  if (get_findings() == nullptr) saturation_starts_.clear();
  for (const UplinkLoad& load : findings.loads) {
    // A blackhole needs certainty, and a FlowSpec rule harms no session.
    Instant& saturation_start = saturation_starts_.try_emplace(load.site, now).first->second;
    const bool is_certain = load.percent_min >= config_.saturation_percent;
    if (!is_certain) saturation_start = now;
    if (load.percent_max < config_.saturation_percent) continue;
    const SiteTraffic& traffic = observation.sites.at(load.site);
    const std::scoped_lock lock(flow_rule_mutex_);
    Planner planner = make_planner(rules);
    try {
      for (Announcement& rule :
           config_.uses_flowspec ? planner.propose_flow_rules(traffic, rule_targets) : std::vector<Announcement>{}) {
        planner.start_automatically(std::move(rule));
      }
    } catch (const Error& error) {
      findings.obstacles.emplace_back(error.what());
    }
    if (is_certain) planner.start_blackholes(traffic, targets, (now - saturation_start) / 1ms);
    replica_.publish_set(planner.get_set());
    std::ranges::copy(planner.get_obstacles(), std::back_inserter(findings.obstacles));
  }
}

size_t Controller::run_command(const std::function<void(Planner&)>& command, bool is_dry_run) {
  const WorkerContext& context = api_.get_context();
  const auto rules = context.get_rules();
  if (!is_dry_run && !has_bgp_router(context.get_cluster()))
    throw HttpError(kHttpConflict, "no [[router]] in cluster.toml has an asn, so no router would get the announcement");
  if (rules == nullptr || (has_bgp_router(context.get_cluster()) && !replica_.is_synchronized()))
    throw HttpError(kHttpUnavailable, fmt::format("{} is starting; try again", context.get_node().name));
  {
    const std::scoped_lock lock(flow_rule_mutex_);
    Planner planner = make_planner(*rules);
    command(planner);
    if (is_dry_run) return 0;
    replica_.merge_announcements(planner.get_set().list_all());
  }
  return replica_.commit_set();
}

bool Controller::is_node_ready() const { return api_.get_context().get_health(read_clock()) == Health::kReady; }

void Controller::check_flow_rules() {
  CheckProgress& progress = flow_rule_progress_;
  const auto rules = api_.get_context().get_rules();
  const std::scoped_lock lock(flow_rule_mutex_);
  const std::vector<Announcement> flow_rules = replica_.get_set()->list_active(Kind::kFlowSpec, read_wall_time());
  std::vector<SessionKey> keys;
  const bool has_all_keys = joins_.read_sessions(progress.next_join_index, flow_rules.empty() ? nullptr : &keys);
  if (rules == nullptr || !replica_.is_synchronized()) return;
  const auto findings = get_findings();
  // The table of another voter may have sessions that have ended. It scans again once it is ready.
  if (!findings && !is_node_ready()) return progress.rules.reset();
  const bool are_rules_new = std::exchange(progress.rules, rules) != rules;
  const Instant now = read_clock();
  const auto samples = findings ? std::span(findings->samples) : std::span<const FloodSample>();
  std::vector<FlowMatch> fragment_matches;
  bool has_conflict = false;
  for (const Announcement& rule : flow_rules) {
    if (CheckedMatch{rule.match, !rule.includes_services}.spares_only_fragment_senders()) {
      fragment_matches.push_back(rule.match);
    } else {
      has_conflict |= std::ranges::any_of(keys, std::bind_front(&FlowMatch::matches_session, &rule.match));
    }
  }
  if (are_rules_new || !has_all_keys || (has_conflict && !findings))
    progress.next_scan_time = std::min(progress.next_scan_time, findings ? now : now + kCollectorDelay);
  if (findings && has_conflict) {
    // The rule matches no older session, so its parts need no scan of the table.
    Planner planner = make_planner(*rules, &keys);
    planner.narrow_flow_rules(samples);
    replica_.publish_set(planner.get_set());
  }
  if (findings && !fragment_matches.empty() && now >= next_fragment_check_time_) {
    next_fragment_check_time_ = now + kFragmentCheckInterval;
    if (!fetch_fragment_senders(api_, fragment_matches).empty()) progress.next_scan_time = now;
  }
  if (now < progress.next_scan_time) return;
  progress.next_scan_time = now + kCollectorDelay;  // In case the table is incomplete.
  Planner planner = make_planner(*rules);
  planner.end_prohibited();
  planner.narrow_flow_rules(samples);
  progress.next_scan_time = read_clock() + kScanInterval;
  replica_.publish_set(planner.get_set());
}

void Controller::check_blocks() {
  CheckProgress& progress = block_progress_;
  const auto rules = api_.get_context().get_rules();
  const bool is_needed = rules != nullptr && rules->has_block_rules() && count_on_demand_prefixes(*rules) > 0 &&
                         get_findings() != nullptr && replica_.is_synchronized();
  std::vector<SessionKey> keys;
  const bool has_all_keys = joins_.read_sessions(progress.next_join_index, is_needed ? &keys : nullptr);
  if (!is_needed) {
    progress.rules = nullptr;
    const std::scoped_lock lock(findings_mutex_);
    return block_obstacles_.clear();
  }
  const Instant now = read_clock();
  const auto checked_rules = std::exchange(progress.rules, rules);
  // Edits of servers are frequent, and change no block.
  const bool are_blocks_new =
      checked_rules != rules &&
      (!checked_rules || get_block_inputs(checked_rules->get_spec()) != get_block_inputs(rules->get_spec()));
  const WallTime wall_time = read_wall_time();
  // A block needs a diversion again at the end of a manual one, which nothing renews, and at the end of a suspension.
  const auto has_become_due = [&](const Announcement& entry) {
    if (entry.kind != Kind::kDiversion || entry.command_time == 0) return false;
    const WallTime end_time = entry.is_active(wall_time) ? entry.end_time - kHandoverTime : entry.suspension_end;
    const WallTime due_time = std::max(end_time, entry.change_time);
    return (entry.is_manual || entry.suspension_end != 0) && block_scan_time_ <= due_time && due_time < wall_time;
  };
  const bool is_handover_due = std::ranges::any_of(replica_.get_set()->list_all(), has_become_due);
  const bool needs_scan = are_blocks_new || !has_all_keys || is_handover_due || now >= progress.next_scan_time;
  if (!needs_scan && keys.empty()) return;
  if (needs_scan) {
    progress.next_scan_time = now + kCollectorDelay;  // In case the table is incomplete.
    block_scan_time_ = wall_time;
  }
  Planner planner = make_planner(*rules, needs_scan ? nullptr : &keys);
  planner.divert_blocked_sessions();
  replica_.publish_set(planner.get_set());
  if (!needs_scan) return;
  progress.next_scan_time = now + config_.diversion_hold / 2;
  const std::scoped_lock lock(findings_mutex_);
  block_obstacles_ = planner.get_obstacles();
}

std::shared_ptr<const RuleDiversions> Controller::get_rule_diversions() const {
  const std::scoped_lock lock(rule_diversion_mutex_);
  const auto rules = api_.get_context().get_rules();
  if (rules != nullptr && (rule_diversions_ == nullptr || rule_diversions_->get_rule_version() != rules->get_version()))
    rule_diversions_ = std::make_shared<const RuleDiversions>(rules->get_spec());
  return rule_diversions_;
}

void Controller::announce_routes() {
  const auto rules = api_.get_context().get_rules();
  if (rules == nullptr || !replica_.is_synchronized()) return;
  const auto set = replica_.get_set();
  const WallTime now = read_wall_time();
  size_t active_count = 0;
  for (const auto& [name, kind] : kKindNames) active_count += set->count_active(kind, now);
  const size_t probing_count = std::ranges::count_if(
      set->list_active(Kind::kBlackhole, now), [now](const Announcement& entry) { return entry.is_probing(now); });
  const bool is_current = replica_.is_current();
  const auto inputs = std::tuple(set, rules->get_version(), active_count, probing_count, is_current);
  if (inputs == announced_inputs_) return;
  bgp::RouteSet routes;
  std::map<std::string, std::string> texts;
  for (const auto& [name, kind] : kKindNames) {
    // The router keeps a route while any tracker announces it. An outdated diversion harms no packet.
    if (!is_current && kind != Kind::kDiversion) continue;
    // Voters that were cut off from each other may together have exceeded the limit.
    size_t free_count = get_kind_policy(config_, kind).count_max;
    for (const Announcement& announcement : set->list_active(kind, now)) {
      if (free_count == 0 || !find_prohibition(announcement, rules->get_spec()).empty()) continue;
      --free_count;
      add_route(announcement, rules->get_spec(), now, routes);
      texts[announcement.get_id()] = to_string(announcement);
    }
  }
  const auto rule_diversions = get_rule_diversions();
  for (const RuleDiversions::Entry& entry : rule_diversions->get_entries())
    add_route({.kind = Kind::kDiversion, .match = {entry.prefix}}, rules->get_spec(), now, routes);
  speaker_.set_routes(std::move(routes));
  announced_inputs_ = inputs;
  for (const auto& [id, text] : texts) {
    if (announced_texts_.erase(id) == 0) spdlog::default_logger()->clone("route_announced")->warn("{}: {}", id, text);
  }
  for (const auto& [id, text] : std::exchange(announced_texts_, std::move(texts))) {
    const Announcement* ended = set->find_announcement(id);
    std::string reason = ended == nullptr ? "" : ended->end_reason;
    if (ended != nullptr && ended->is_active(now) && !is_current) reason = "this tracker is cut off from the cluster";
    spdlog::default_logger()
        ->clone("route_withdrawn")
        ->info("{}: {}{}", id, text, reason.empty() ? "" : ", because " + reason);
  }
}

std::shared_ptr<const Findings> Controller::get_findings() const {
  const std::scoped_lock lock(findings_mutex_);
  return findings_ && read_clock() - findings_->time < kFindingsLifetime ? findings_ : nullptr;
}

size_t Controller::count_established_sessions() const {
  return std::ranges::count_if(speaker_.list_sessions(), [](const bgp::SessionStatus& session) {
    return session.carries_routes && session.is_established;
  });
}

std::vector<NamedValue> Controller::get_counters() const {
  std::vector<NamedValue> values;
  const auto add_gauge = [&](const char* name, const char* help, double value, const char* label_name = "",
                             std::string_view label = {}) {
    values.push_back({name, help, static_cast<uint64_t>(std::llround(value)), label_name, std::string(label), true});
  };
  const auto set = replica_.get_set();
  for (const auto& [name, kind] : kKindNames) {
    add_gauge("announcements", "Routes that the trackers announce.", set->count_active(kind, read_wall_time()), "kind",
              name);
  }
  const auto rules = api_.get_context().get_rules();
  add_gauge("on_demand_prefixes", "Protected prefixes that are diverted on demand.",
            rules ? count_on_demand_prefixes(*rules) : 0);
  add_gauge("flowspec_enabled", "1 if FlowSpec rules are announced automatically.", config_.uses_flowspec ? 1 : 0);
  add_gauge("announcing_sessions", "Established BGP sessions that carry the announcements.",
            count_established_sessions());
  const auto findings = get_findings();
  add_gauge("undiverted_attacks", "Attacked targets that a limit or a withdrawal keeps undiverted; on the collector.",
            findings ? findings->undiverted_count : 0);
  for (const UplinkLoad& load : findings ? findings->loads : compute_uplink_loads(config_.uplinks, {})) {
    add_gauge("uplink_percent", "Inbound traffic as a share of the uplinks' capacity; on the collector.",
              load.percent_min, "uplink", load.names);
    add_gauge("uplink_saturated", "1 if one of the uplinks may be above saturation_percent; on the collector.",
              load.percent_max >= config_.saturation_percent ? 1 : 0, "uplink", load.names);
  }
  return values;
}

}  // namespace seawall::upstream
