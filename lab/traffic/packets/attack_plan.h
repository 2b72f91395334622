#pragma once

#include <vector>

#include "lab/traffic/packets/flow_space.h"
#include "lab/traffic/packets/tag.h"

namespace seawall::lab {

/// What the rule set and the promises say about the packets of one attack phase.
struct AttackTraits {
  bool is_tcp = false;
  bool is_forbidden = false;        ///< No rule allows them.
  bool is_half_open = false;        ///< Each flow opens as a player's does, from a spoofed source.
  bool may_establish = false;       ///< A flow can legitimately become a session.
  bool may_be_strong = false;       ///< It can become a strong one.
  bool is_flow_per_packet = false;  ///< Each packet is a new flow for the admission budget.
  bool repeats_tuples = false;      ///< Its packets can rank as retries.
  PortRange ports;
};

/// The Tag::stage of the RST with which a real host answers a challenge.
inline constexpr uint8_t kChallengeAnswerStage = 255;

/// Derives each attack packet from its tag, so that any thread can answer one that reaches a server.
class AttackPlan {
 public:
  AttackPlan(const TrafficSettings& settings, const FlowSpace& flows);

  const AttackTraits& get_traits(size_t phase_index) const { return phases_[phase_index].traits; }
  /// The last phase is the lab's own, for P7. It counts neither as attack traffic nor as targeting a server.
  bool is_control_phase(size_t phase_index) const { return phase_index + 1 == phases_.size(); }
  /// Returns whether the phase, unless the rules deny it, hit `server` between the timeline's times `begin` and `end`.
  bool is_aimed_at(size_t phase_index, uint32_t server, Duration begin, Duration end) const;
  /// Returns whether any phase did.
  bool is_targeted(uint32_t server, Duration begin, Duration end) const;
  /// Returns whether the phase's packets can go to the server, the protocol and the port of `flow`, or to ports that
  /// share its budget in a wildcard service.
  bool hits_service(size_t phase_index, const Flow& flow) const {
    const Phase& phase = phases_[phase_index];
    return phase.settings.servers.contains(flow.server) && phase.traits.is_tcp == flow.is_tcp &&
           (phase.traits.ports.contains(flow.server_port) ||
            (!settings_.checker.lists_servers && phase.traits.ports.count > 1));
  }
  /// Returns the tag of the SYN that `challenge` answers, if a real host sent it.
  std::optional<Tag> find_challenged_packet(const Challenge& challenge) const;

  /// Returns the packet that `tag` names.
  Frame make_frame(const Tag& tag) const;
  /// Sets `frames` to the packet that `first` names and to those of every `stride`-th flow after it.
  void make_frames(Tag first, unsigned stride, std::span<Frame> frames) const;

  // The parts of make_frame() that FloodWriter vectorizes.
  /// Returns the remote end, the server, its port and the address family of a flow with a random source.
  Flow derive_flow(size_t phase_index, uint64_t number) const {
    Flow flow = flows_.get_attack_flow(phases_[phase_index].first_number + number);
    set_target(phase_index, flow);
    return flow;
  }
  void set_target(size_t phase_index, Flow& flow) const {
    const Phase& phase = phases_[phase_index];
    flow.server = phase.settings.servers.first + scale_hash(flow.secret, phase.settings.servers.count);
    flow.server_port = select_port(phase.traits.ports, flow.secret);
    flow.is_ipv6 = to_fraction(flow.secret >> 32) < phase.settings.ipv6_fraction;
  }
  static uint32_t derive_number_error(uint64_t encoded_tag) {
    return 0x1'0000 + static_cast<uint32_t>(encoded_tag >> 33);
  }
  static uint16_t derive_reflection_port(uint64_t encoded_tag) {
    // GCC 12 vectorizes conditions, but not a table look-up.
    const auto bits = static_cast<uint32_t>(encoded_tag);
    const auto [first, second, third, fourth] = kReflectionPorts;
    return (bits & 2) == 0 ? ((bits & 1) == 0 ? first : second) : ((bits & 1) == 0 ? third : fourth);
  }

 private:
  struct Phase {
    const AttackPhase& settings;
    AttackTraits traits;
    uint64_t first_number = 0;
  };

  void set_flow(size_t phase_index, uint64_t number, Flow& flow) const;
  void set_content(const Phase& phase, const Tag& tag, Frame& frame) const;
  void move_near_player(const Phase& phase, Flow& flow) const;

  const TrafficSettings& settings_;
  const FlowSpace& flows_;
  const TagCodec tags_;
  std::vector<Phase> phases_;
};

}  // namespace seawall::lab
