#include "lab/traffic/packets/attack_plan.h"

#include "base/error.h"
#include "lab/traffic/model/address_plan.h"
#include "lab/traffic/model/pacing.h"

namespace seawall::lab {
namespace {

AttackTraits derive_traits(const AttackPhase& phase, const TrafficSettings& settings) {
  const AttackKind kind = phase.kind;
  const bool is_handshake = kind == AttackKind::kBlindHandshake || kind == AttackKind::kCompleteHandshake;
  const bool repeats_tuples = phase.packets_per_flow > 1 || phase.sources != AttackSources::kRandom;
  const bool opens_flow = kind == AttackKind::kSyn || kind == AttackKind::kUdpConnect;
  AttackTraits traits;
  traits.is_tcp = kind <= AttackKind::kReset || (is_handshake && phase.handshake == Handshake::kTcp);
  traits.is_forbidden =
      (kind == AttackKind::kReflection && settings.checker.is_reflection_denied) || kind == AttackKind::kMalformed;
  traits.is_half_open = opens_flow || kind == AttackKind::kBlindHandshake;
  traits.may_be_strong = kind == AttackKind::kCompleteHandshake;
  const bool is_answered =
      traits.is_half_open || (settings.population.answers_any_payload && kind != AttackKind::kQuery);
  const Handshake udp_handshake = phase.handshake == Handshake::kTcp ? Handshake::kUdp : phase.handshake;
  traits.ports = phase.ports.count > 0 ? phase.ports
                                       : PortRange{get_server_port(traits.is_tcp ? Handshake::kTcp : udp_handshake), 1};
  const bool hits_generic_port = traits.ports.contains(get_server_port(Handshake::kUdp));
  traits.may_establish = traits.may_be_strong ||
                         (!traits.is_tcp && !traits.is_forbidden && repeats_tuples && is_answered && hits_generic_port);
  traits.repeats_tuples = repeats_tuples;
  traits.is_flow_per_packet =
      (opens_flow || kind == AttackKind::kUdpData || kind == AttackKind::kReflection) && !repeats_tuples;
  return traits;
}

Message select_message(AttackKind kind, unsigned stage) {
  if (stage == kChallengeAnswerStage) return Message::kReset;
  switch (kind) {
    case AttackKind::kQuery:
      return Message::kQuery;
    case AttackKind::kSyn:
    case AttackKind::kUdpConnect:
      return Message::kOpen;
    case AttackKind::kAck:
      return Message::kConfirm;
    case AttackKind::kSynAck:
      return Message::kAccept;
    case AttackKind::kReset:
      return Message::kReset;
    case AttackKind::kBlindHandshake:
      return stage == 0 ? Message::kOpen : Message::kConfirm;
    case AttackKind::kCompleteHandshake:
      return stage == 0 ? Message::kOpen : stage == 1 ? Message::kConfirm : Message::kData;
    default:
      return Message::kData;
  }
}

}  // namespace

AttackPlan::AttackPlan(const TrafficSettings& settings, const FlowSpace& flows)
    : settings_(settings), flows_(flows), tags_(settings.seed) {
  constexpr double kNumberLimit = 0x1p40;
  double first_number = 0;
  for (const AttackPhase& phase : settings.attacks) {
    phases_.push_back({phase, derive_traits(phase, settings), static_cast<uint64_t>(first_number)});
    const Duration active_time = phase.schedule.get_active_time(2 * settings.duration + std::chrono::minutes(1));
    first_number += phase.packets_per_second * to_seconds(active_time) + phase.source_count + 1000;
    if (first_number >= kNumberLimit)
      throw Error("the attacks have more than {:.0f} flows; shorten them", kNumberLimit);
  }
}

bool AttackPlan::is_aimed_at(size_t phase_index, uint32_t server, Duration begin, Duration end) const {
  const AttackPhase& attack = phases_[phase_index].settings;
  return attack.servers.contains(server) && !get_traits(phase_index).is_forbidden &&
         attack.schedule.get_active_time(end) > attack.schedule.get_active_time(begin);
}

bool AttackPlan::is_targeted(uint32_t server, Duration begin, Duration end) const {
  for (size_t index = 0; !is_control_phase(index); ++index) {
    if (is_aimed_at(index, server, begin, end)) return true;
  }
  return false;
}

std::optional<Tag> AttackPlan::find_challenged_packet(const Challenge& challenge) const {
  for (size_t index = 0; index < phases_.size(); ++index) {
    const AttackPhase& attack = phases_[index].settings;
    if (attack.sources != AttackSources::kReal || !get_traits(index).is_tcp ||
        select_message(attack.kind, 0) != Message::kOpen) {
      continue;
    }
    const auto number = flows_.find_host_flow(challenge.remote, challenge.remote_port, attack.source_count);
    if (!number) continue;
    const Tag tag{true, static_cast<uint8_t>(index), 0, *number};
    const Flow flow = make_frame(tag).flow;
    if (flow.server == challenge.server && flow.server_port == challenge.server_port) return tag;
  }
  return std::nullopt;
}

void AttackPlan::set_flow(size_t phase_index, uint64_t number, Flow& flow) const {
  const Phase& phase = phases_[phase_index];
  const AttackPhase& attack = phase.settings;
  if (attack.sources == AttackSources::kFixed) number %= attack.source_count;
  flow = attack.sources == AttackSources::kReal ? flows_.get_host_flow(number, attack.source_count)
                                                : flows_.get_attack_flow(phase.first_number + number);
  set_target(phase_index, flow);
  flow.is_tcp = phase.traits.is_tcp;
  if (attack.sources == AttackSources::kNearPlayers) move_near_player(phase, flow);
}

void AttackPlan::move_near_player(const Phase& phase, Flow& flow) const {
  Random random(flow.secret);
  const auto& classes = settings_.population.classes;
  const auto class_index = static_cast<uint8_t>(random.draw_below(classes.size() - 1));
  const uint32_t index = random.draw_below(classes[class_index].session_count / settings_.thread_count);
  const Flow player = flows_.get_player_flow(random.draw_below(settings_.thread_count), {index, class_index});
  flow.remote = player.remote ^ random.draw_below(256);
  flow.remote_port = static_cast<uint16_t>(1024 + random.draw_below(32768 - 1024));  // Below every player's port.
  flow.is_ipv6 = player.is_ipv6;
  flow.secret = mix_bits(uint64_t{flow.remote} << 16 | flow.remote_port);
  if (phase.settings.servers.contains(player.server)) flow.server = player.server;
}

Frame AttackPlan::make_frame(const Tag& tag) const {
  Frame frame;
  make_frames(tag, 0, {&frame, 1});
  return frame;
}

[[gnu::flatten]] void AttackPlan::make_frames(Tag first, unsigned stride, std::span<Frame> frames) const {
  const Phase& phase = phases_[first.source];
  for (Frame& frame : frames) {
    set_flow(first.source, first.number, frame.flow);
    set_content(phase, first, frame);
    first.number += stride;
  }
}

void AttackPlan::set_content(const Phase& phase, const Tag& tag, Frame& frame) const {
  const AttackKind kind = phase.settings.kind;
  frame.message = select_message(kind, tag.stage);
  frame.requested_size = static_cast<uint16_t>(phase.settings.packet_size);
  frame.number_error = 0;
  frame.defect = Defect::kNone;
  // A retry repeats the payload of the first packet.
  frame.tag = tags_.encode({true, tag.source, frame.message == Message::kOpen ? uint8_t{0} : tag.stage, tag.number});
  if (frame.message == Message::kOpen || frame.message == Message::kQuery || phase.traits.may_be_strong) return;

  frame.number_error = derive_number_error(frame.tag);
  if (kind == AttackKind::kReflection) {
    frame.flow.remote_port = derive_reflection_port(frame.tag);
  } else if (kind == AttackKind::kFragment) {
    frame.flow.is_ipv6 = false;
    frame.defect = frame.tag % 2 == 0 ? Defect::kFirstFragment : Defect::kLaterFragment;
  } else if (kind == AttackKind::kMalformed) {
    frame.flow.is_ipv6 = false;
    frame.flow.is_tcp = (frame.tag & 4) != 0;
    frame.defect = static_cast<Defect>(static_cast<unsigned>(Defect::kShortIpHeader) + frame.tag % 4);
  }
}

}  // namespace seawall::lab
