#include "lab/traffic/model/validation.h"

#include "base/error.h"
#include "lab/traffic/model/address_plan.h"

namespace seawall::lab {
namespace {

constexpr double kControlFlowsPerSecond = 20;
constexpr size_t kListSizeMax = 250;

template <typename Value>
void require_range(std::string_view name, Value value, std::type_identity_t<Value> min,
                   std::type_identity_t<Value> max) {
  if (value < min || value > max) throw Error("{} is {}; set it to a value from {} to {}", name, value, min, max);
}

void resolve_servers(ServerRange& range, uint32_t server_count) {
  require_range("the first server index", range.first, 0, server_count - 1);
  if (range.count == 0) range.count = server_count - range.first;
  require_range("the server count of a range", range.count, 1, server_count - range.first);
}

void prepare_class(SessionClass& session_class, uint32_t server_count) {
  const bool is_query = session_class.handshake == Handshake::kQuery;
  if (session_class.server_ports.count == 0) {
    const bool is_dns = is_query && session_class.initiator == Initiator::kServer;
    session_class.server_ports = is_dns ? kEphemeralPorts : PortRange{get_server_port(session_class.handshake), 1};
  }
  session_class.retry_interval_max = std::max(session_class.retry_interval_max, session_class.retry_interval);
  resolve_servers(session_class.servers, server_count);
  require_range("sessions_per_address", session_class.sessions_per_address, 1, 2048);
  for (const StreamSettings& stream : {session_class.inbound, session_class.outbound}) {
    require_range("packet_size", stream.packet_size, 0, kPacketSizeMax);
    require_range("burst_length", stream.burst_length, 1, 10'000);
  }
  if (session_class.round_trip_min > session_class.round_trip_max) {
    throw Error("session class '{}' has a minimum round trip above its maximum", session_class.name);
  }
  if (session_class.retry_interval <= Duration::zero()) {
    throw Error("session class '{}' needs a retry_interval above zero", session_class.name);
  }
  if (session_class.handshake == Handshake::kUdpEcho && session_class.initiator == Initiator::kServer) {
    throw Error("session class '{}' has an echo handshake, which only a client can initiate", session_class.name);
  }
}

void prepare_attack(AttackPhase& phase, uint32_t server_count) {
  resolve_servers(phase.servers, server_count);
  if (phase.kind == AttackKind::kBlindHandshake || phase.kind == AttackKind::kCompleteHandshake) {
    phase.packets_per_flow = std::max(phase.packets_per_flow, 2U);
  }
  require_range("packets_per_flow", phase.packets_per_flow, 1, 255);
  require_range("packet_size", phase.packet_size, 0, kPacketSizeMax);
  require_range("source_count", phase.source_count, 1,
                phase.sources == AttackSources::kReal ? kHostCountMax : 100'000'000);
}

/// It follows the first class that has sessions.
SessionClass make_control_class(const std::vector<SessionClass>& classes) {
  const auto found =
      std::ranges::find_if(classes, [](const auto& entry) { return entry.handshake != Handshake::kQuery; });
  if (found == classes.end()) throw Error("every session class sends only queries; add one with another handshake");
  const SessionClass& model = *found;
  return {.name = "control",
          .handshake = model.handshake,
          .initiator = model.initiator,
          .ipv6_fraction = model.ipv6_fraction,
          .servers = model.servers,
          .arrivals_per_second = kControlFlowsPerSecond,
          .mean_lifetime = std::chrono::milliseconds(500),
          .idle_timeout = model.idle_timeout};
}

}  // namespace

TrafficSettings prepare_settings(TrafficSettings settings) {
  PopulationSettings& population = settings.population;
  require_range("the lab's thread count", settings.thread_count, 1, 64);
  require_range("segments_per_batch", settings.segments_per_batch, 1, 128);
  require_range("server_count", population.server_count, 1, kServerCountMax);
  require_range("the number of session classes", population.classes.size(), 1, kListSizeMax);
  require_range("the number of attack phases", settings.attacks.size(), 0, kListSizeMax);
  for (const double weight : settings.router.weights) require_range("a router weight", weight, 0.001, 1000);
  for (const PopulationEvent& event : population.events) {
    require_range("the class index of an event", event.class_index, 0, population.classes.size() - 1);
  }
  for (const MirrorImpairment& impairment : settings.mirror.impairments) {
    require_range("loss_burst_length", impairment.loss_burst_length, 1, 1'000'000);
  }

  settings.checker.server_limits.resize(population.server_count);
  population.classes.push_back(make_control_class(population.classes));
  settings.attacks.push_back({.kind = AttackKind::kSyn, .packets_per_second = kControlFlowsPerSecond});
  for (SessionClass& session_class : population.classes) prepare_class(session_class, population.server_count);
  for (AttackPhase& phase : settings.attacks) prepare_attack(phase, population.server_count);
  return settings;
}

}  // namespace seawall::lab
