#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/huge_array.h"
#include "lab/traffic/network/interleaver.h"
#include "lab/traffic/network/mirror.h"

namespace seawall::lab {

enum class SessionState : uint8_t {
  kFree,
  kJoining,
  kConnected,  ///< The handshake is complete and the player sends, but no probe has passed yet.
  kEstablished,
  kDeparted,
};

/// The ground truth of one session. Its tuple is derived from its SessionId.
struct Session {
  /// The send time of the last packet that a node is known to have seen.
  Timestamp last_seen;
  union {
    Timestamp established;  ///< When a probe first passed a filter, which is no earlier than the establishment.
    uint32_t join_index;    ///< While kJoining or kConnected.
  };
  uint8_t generation;
  SessionState state;
  bool is_disconnected;
};

/// One thread's sessions, and the packets that they send.
class Population {
 public:
  Population(ShardContext& context, Uplink& uplink, Interleaver& interleaver, Mirror& mirror);

  size_t get_class_count() const { return classes_.size(); }
  const SessionClass& get_class(size_t class_index) const { return context_.settings.population.classes[class_index]; }
  /// Returns the number of slots that have ever been used.
  uint32_t get_slot_count(size_t class_index) const { return classes_[class_index].slot_count; }
  uint64_t get_established_count(size_t class_index) const { return classes_[class_index].established_count; }
  /// Returns the current occupant of a slot.
  SessionId get_id(size_t class_index, uint32_t index) const {
    return {index, static_cast<uint8_t>(class_index), classes_[class_index].sessions[index].generation};
  }
  Session& get_session(SessionId id) const { return classes_[id.class_index].sessions[id.index]; }
  /// Returns null if the slot has been reused.
  Session* find_session(SessionId id) const;
  Flow get_flow(SessionId id) const { return context_.site.flows.get_player_flow(context_.index, id); }
  JoinLimits get_join_limits(SessionId id) const {
    return context_.site.server_load.get_join_limits(get_flow(id), context_.time);
  }
  Duration get_idle_time(const Session& session) const {
    return context_.now - context_.history->to_instant(session.last_seen);
  }
  /// Returns whether every live filter must forward the session by now.
  bool has_propagated(const Session& session) const {
    return session.state == SessionState::kEstablished &&
           context_.now >= context_.history->to_instant(session.established) + kPropagationBound;
  }
  /// Returns the time from which a session last seen at `last_seen` may be treated as expired.
  Timestamp get_expiry_time(SessionId id, Timestamp last_seen) const {
    return last_seen + classes_[id.class_index].safe_idle_ms;
  }

  /// Returns null if the mirror copies all packets of the session's class.
  ThinningState* find_thinning_state(SessionId id) {
    std::vector<ThinningState>& states = classes_[id.class_index].thinning_states;
    return states.empty() ? nullptr : &states[id.index];
  }

  /// Returns a free slot, or no value if the class has none.
  std::optional<SessionId> allocate_session(size_t class_index);
  void set_state(SessionId id, SessionState state);

  Frame make_frame(SessionId id, Direction direction, Message message) const;
  /// Returns a record of a packet that `id` sends now.
  PacketRecord make_record(SessionId id, Purpose purpose, NodeId filter) const;
  /// Sends a player's packet through the router. Returns false if the mirror lost or delayed it.
  bool send_inbound(SessionId id, Message message, Purpose purpose, uint32_t number_error = 0);
  /// Sends a server's packet, which only the mirror sees. Returns false if it lost or delayed it.
  bool send_outbound(SessionId id, Message message);
  void send_probe(const PacketRecord& record);

 private:
  struct ClassSlots {
    HugeArray<Session> sessions;
    uint32_t safe_idle_ms = 0;
    uint32_t slot_count = 0;
    uint64_t established_count = 0;
    std::deque<uint32_t> free_indexes;
    std::vector<ThinningState> thinning_states;
  };

  ShardContext& context_;
  Uplink& uplink_;
  Interleaver& interleaver_;
  Mirror& mirror_;
  std::vector<ClassSlots> classes_;
};

}  // namespace seawall::lab
