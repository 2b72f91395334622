#include <algorithm>

#include "lab/scenario/section.h"

namespace seawall::lab {
namespace {

using namespace std::chrono_literals;

constexpr auto kHashingNames =
    std::to_array<EnumName<Hashing>>({{"modulo", Hashing::kModulo}, {"resilient", Hashing::kResilient}});
constexpr auto kHandshakeNames = std::to_array<EnumName<Handshake>>({{"tcp", Handshake::kTcp},
                                                                     {"udp", Handshake::kUdp},
                                                                     {"udp_echo", Handshake::kUdpEcho},
                                                                     {"query", Handshake::kQuery}});
constexpr auto kInitiatorNames =
    std::to_array<EnumName<Initiator>>({{"client", Initiator::kClient}, {"server", Initiator::kServer}});
constexpr auto kCloseNames =
    std::to_array<EnumName<Close>>({{"silent", Close::kSilent}, {"fin", Close::kFin}, {"reset", Close::kReset}});
constexpr auto kPopulationEventNames = std::to_array<EnumName<PopulationEventKind>>({
    {"join", PopulationEventKind::kJoin},
    {"depart", PopulationEventKind::kDepart},
    {"silence", PopulationEventKind::kSilence},
    {"inbound_only", PopulationEventKind::kInboundOnly},
    {"outbound_only", PopulationEventKind::kOutboundOnly},
});
constexpr auto kAttackNames = std::to_array<EnumName<AttackKind>>({
    {"syn", AttackKind::kSyn},
    {"ack", AttackKind::kAck},
    {"syn_ack", AttackKind::kSynAck},
    {"reset", AttackKind::kReset},
    {"udp_connect", AttackKind::kUdpConnect},
    {"udp_data", AttackKind::kUdpData},
    {"reflection", AttackKind::kReflection},
    {"fragment", AttackKind::kFragment},
    {"malformed", AttackKind::kMalformed},
    {"blind_handshake", AttackKind::kBlindHandshake},
    {"complete_handshake", AttackKind::kCompleteHandshake},
    {"query", AttackKind::kQuery},
});
constexpr auto kSourceNames = std::to_array<EnumName<AttackSources>>({{"random", AttackSources::kRandom},
                                                                      {"fixed", AttackSources::kFixed},
                                                                      {"near_players", AttackSources::kNearPlayers},
                                                                      {"real", AttackSources::kReal}});
constexpr auto kDirectionNames =
    std::to_array<EnumName<Direction>>({{"inbound", Direction::kInbound}, {"outbound", Direction::kOutbound}});
constexpr auto kMirrorPositionNames = std::to_array<EnumName<MirrorPosition>>(
    {{"after_filters", MirrorPosition::kAfterFilters}, {"before_filters", MirrorPosition::kBeforeFilters}});

Schedule read_schedule(const Section& section) {
  Schedule schedule;
  section.read("at", schedule.start);
  section.read("duration", schedule.duration, 1ms);
  section.read("pulse_period", schedule.pulse_period, 1ms);
  if (schedule.pulse_period > 0s) {
    schedule.pulse_duration = section.table.get_duration("pulse_duration", 1ms, schedule.pulse_period);
  }
  return schedule;
}

void read_router(const Section& section, const std::vector<NodeConfig>& nodes, RouterSettings& router) {
  const auto filter_count = static_cast<size_t>(std::ranges::count(nodes, Role::kFilter, &NodeConfig::role));
  const bool has_sites = std::ranges::count(nodes, nodes.front().site, &NodeConfig::site) < std::ssize(nodes);
  section.read("hashing", router.hashing, kHashingNames);
  if (has_sites && router.hashing == Hashing::kModulo) {
    section.table.require("hashing").fail(R"(a cluster with several sites needs "resilient")");
  }
  section.read("convergence_time", router.convergence_time);
  for (const TomlValue& weight : section.table.get_list("weights")) {
    if (router.weights.size() == filter_count) weight.fail("there are more weights than filters");
    router.weights.push_back(weight.as_number(0.001, 1000));
  }
  for (const TomlValue& time : section.table.get_list("reseed_at")) {
    router.reseed_times.push_back(time.as_duration({}, kScenarioDurationMax));
  }
  std::ranges::sort(router.reseed_times);
  for (const Section& entry : section.get_sections("move")) {
    if (!has_sites) entry.table.fail("players can move only between sites; add two [[site]] tables");
    SiteMove& move = router.site_moves.emplace_back(entry.table.get_duration("at", {}, kScenarioDurationMax));
    entry.read_fraction("fraction", move.fraction);
  }
}

void read_stream(const Section& section, StreamSettings& stream) {
  section.read("packets_per_second", stream.packets_per_second, 0, 1'000'000);
  if (const auto interval = section.table.find("interval")) {
    if (section.table.contains("packets_per_second")) interval->fail("give either interval or packets_per_second");
    stream.packets_per_second = 1.0s / interval->as_duration(1ms, kScenarioDurationMax);
  }
  section.read("packet_size", stream.packet_size, 0, kPacketSizeMax);
  section.read("burst_length", stream.burst_length, 1, 64);
}

size_t parse_class_index(const TomlValue& value, const std::vector<SessionClass>& classes) {
  if (classes.empty()) value.fail("name a class that is defined earlier in the file");
  std::vector<std::string_view> names;
  names.reserve(classes.size());
  for (const SessionClass& session_class : classes) names.push_back(session_class.name);
  return value.parse_with([&](std::string_view name) { return parse_choice(name, names); });
}

void read_handshake(const Section& section, const RuleSettings& rules, Handshake& handshake) {
  section.read("handshake", handshake, kHandshakeNames);
  if (handshake == Handshake::kUdpEcho && !rules.lists_servers) {
    section.table.require("handshake")
        .fail("its profile applies only to listed servers; set rules.list_servers = true");
  }
}

SessionClass read_session_class(const Section& section, const PopulationSettings& population,
                                const RuleSettings& rules) {
  SessionClass result{.name = section.table.get_string("name")};
  read_handshake(section, rules, result.handshake);
  section.read("initiator", result.initiator, kInitiatorNames);
  section.read_scaled("sessions", result.session_count);
  if (result.handshake == Handshake::kQuery && result.session_count > 0) {
    section.table.require("sessions").fail("queries make no sessions; use arrivals_per_second");
  }
  section.read_fraction("ipv6_fraction", result.ipv6_fraction);
  section.read("sessions_per_address", result.sessions_per_address, 1, 2048);
  result.servers = section.read_servers(population.server_count);
  if (result.initiator == Initiator::kServer) section.read_ports("server_ports", result.server_ports);
  if (const auto name = section.table.find("addresses_of"))
    result.address_class_index = parse_class_index(*name, population.classes);
  section.read("round_trip_min", result.round_trip_min);
  result.round_trip_max = std::max(result.round_trip_max, result.round_trip_min);
  section.read("round_trip_max", result.round_trip_max, result.round_trip_min);
  read_stream(section.get_section("inbound"), result.inbound);
  read_stream(section.get_section("outbound"), result.outbound);
  section.read_scaled("arrivals_per_second", result.arrivals_per_second);
  section.read_scaled("departures_per_second", result.departures_per_second);
  section.read("mean_lifetime", result.mean_lifetime, 1ms);
  section.read("close", result.close, kCloseNames);
  section.read_fraction("tuple_reuse_fraction", result.tuple_reuse_fraction);
  section.read("retry_interval", result.retry_interval, 1ms);
  result.retry_interval_max = result.retry_interval;
  section.read("retry_interval_max", result.retry_interval_max, result.retry_interval);
  if (section.table.contains("attempts")) section.read("attempts", result.attempt_count_max, 1, 1000);
  section.read("stay_without_session", result.stays_without_session);
  section.read("join_timeout", result.join_timeout, 1ms);
  section.read("disconnect_timeout", result.disconnect_timeout, 1ms);
  result.idle_timeout = result.handshake == Handshake::kTcp ? rules.tcp_timeout : rules.udp_timeout;
  return result;
}

PopulationEvent read_population_event(const Section& section, const std::vector<SessionClass>& classes) {
  PopulationEvent event{.kind = section.table.get_enum("kind", kPopulationEventNames)};
  event.class_index = parse_class_index(section.table.require("class"), classes);
  section.read("at", event.start);
  section.read("duration", event.duration, 1ms);
  if (event.kind == PopulationEventKind::kJoin || event.kind == PopulationEventKind::kDepart) {
    section.table.require("sessions");
    section.read_scaled("sessions", event.session_count);
  } else {
    section.read_fraction("fraction", event.fraction);
  }
  return event;
}

void read_population(const Section& section, const RuleSettings& rules, PopulationSettings& population) {
  section.read("zipf_exponent", population.zipf_exponent, 0, 4);
  section.read("adopt", population.is_adopted);
  section.read("answer_junk", population.answers_any_payload);
  section.read_scaled("server_flows_per_second", population.server_flows_per_second);
  section.read_scaled("ramp_joins_per_second", population.ramp_joins_per_second);
  if (population.ramp_joins_per_second == 0) section.table.require("ramp_joins_per_second").fail("must be above 0");
  for (const Section& entry : section.get_sections("class")) {
    SessionClass session_class = read_session_class(entry, population, rules);
    if (std::ranges::count(population.classes, session_class.name, &SessionClass::name) > 0) {
      entry.table.require("name").fail("another class has this name");
    }
    population.classes.push_back(std::move(session_class));
  }
  if (population.classes.empty()) section.table.fail("there are no players; add a [[population.class]] table");
  for (const Section& entry : section.get_sections("event")) {
    population.events.push_back(read_population_event(entry, population.classes));
  }
}

AttackPhase read_attack(const Section& section, uint32_t server_count, const RuleSettings& rules) {
  AttackPhase attack{.kind = section.table.get_enum("kind", kAttackNames), .schedule = read_schedule(section)};
  read_handshake(section, rules, attack.handshake);
  section.read_ports("ports", attack.ports);
  section.table.require("packets_per_second");
  section.read_scaled("packets_per_second", attack.packets_per_second);
  section.read("packet_size", attack.packet_size, 0, kPacketSizeMax);
  section.read_fraction("ipv6_fraction", attack.ipv6_fraction);
  section.read("sources", attack.sources, kSourceNames);
  section.read("source_count", attack.source_count, 1,
               attack.sources == AttackSources::kReal ? kHostCountMax : 100'000'000);
  attack.servers = section.read_servers(server_count);
  const bool is_handshake = attack.kind == AttackKind::kBlindHandshake || attack.kind == AttackKind::kCompleteHandshake;
  attack.packets_per_flow = is_handshake ? 2 : 1;
  section.read("packets_per_flow", attack.packets_per_flow, attack.packets_per_flow, 255);
  section.read("packet_interval", attack.packet_interval);
  return attack;
}

MirrorImpairment read_impairment(const Section& section, const std::vector<NodeConfig>& nodes) {
  MirrorImpairment impairment{.schedule = read_schedule(section)};
  if (const auto direction = section.table.find("direction"))
    impairment.direction = direction->as_enum(kDirectionNames);
  if (const auto tracker = section.table.find("tracker")) {
    std::vector<EnumName<NodeId>> names;
    for (const NodeConfig& node : nodes) {
      if (node.role == Role::kTracker) names.push_back({node.name, node.id});
    }
    impairment.tracker = tracker->as_enum(names);
  }
  section.read_fraction("loss_fraction", impairment.loss_fraction);
  section.read("loss_burst_length", impairment.loss_burst_length, 1, 1'000'000);
  section.read_fraction("duplicate_fraction", impairment.duplicate_fraction);
  section.read_fraction("reorder_fraction", impairment.reorder_fraction);
  section.read("reorder_delay", impairment.reorder_delay);
  section.read("delay", impairment.delay);
  return impairment;
}

void read_mirror(const Section& section, const std::vector<NodeConfig>& nodes, MirrorSettings& mirror) {
  section.read("position", mirror.position, kMirrorPositionNames);
  section.read("split_directions", mirror.splits_directions);
  section.read("thin", mirror.is_thinned);
  section.read("truncate", mirror.truncates);
  for (const Section& entry : section.get_sections("impairment")) {
    mirror.impairments.push_back(read_impairment(entry, nodes));
  }
}

void read_checker(const Section& section, CheckerSettings& checker) {
  section.read("session_probes_per_second", checker.session_probes_per_second, 1, kRateMax);
  section.read("control_probes_per_second", checker.control_probes_per_second, 1, kRateMax);
  section.read("rule_probes_per_second", checker.rule_probes_per_second, 1, kRateMax);
  section.read("block_probes_per_second", checker.block_probes_per_second, 0, kRateMax);
  section.read("propagation_samples_per_second", checker.propagation_samples_per_second, 1, kRateMax);
  section.read("idle_samples_per_second", checker.idle_samples_per_second, 1, kRateMax);
  section.read("half_open_samples_per_second", checker.half_open_samples_per_second, 1, kRateMax);
  section.read("rejoin_probes", checker.rejoin_probe_count, 1, 10'000'000);
}

void set_checked_limits(const Scenario& scenario, CheckerSettings& checker) {
  const RuleSettings& rules = scenario.rules;
  checker.site_limits = rules.site;
  checker.is_reflection_denied = rules.rule_template == RuleTemplate::kGenerated;
  for (uint32_t server = 0; server < scenario.traffic.population.server_count; ++server) {
    const auto tier = rules.find_tier(server);
    checker.server_limits.push_back(tier ? rules.tiers[*tier].limits : rules.default_limits);
  }
  checker.lists_servers = rules.lists_servers;
}

}  // namespace

void read_traffic(const Section& root, const std::vector<NodeConfig>& nodes, Scenario& scenario) {
  TrafficSettings& traffic = scenario.traffic;
  const Section lab = root.get_section("lab");
  lab.read("threads", traffic.thread_count, 1, 64);
  lab.read("segments_per_batch", traffic.segments_per_batch, 1, 128);
  lab.read("batch_interval", traffic.batch_interval, 10us);
  lab.read("players_last", traffic.sends_players_last);
  traffic.cores = lab.read_cores("cores");
  read_router(root.get_section("router"), nodes, traffic.router);
  read_population(root.get_section("population"), scenario.rules, traffic.population);
  for (const Section& entry : root.get_sections("attack")) {
    traffic.attacks.push_back(read_attack(entry, traffic.population.server_count, scenario.rules));
  }
  read_mirror(root.get_section("mirror"), nodes, traffic.mirror);
  read_checker(root.get_section("checker"), traffic.checker);
  set_checked_limits(scenario, traffic.checker);
}

}  // namespace seawall::lab
