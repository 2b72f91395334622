#include "lab/traffic/players/population.h"

namespace seawall::lab {

using namespace std::chrono_literals;

namespace {

/// A flow that pauses between its bursts for so long starts again each time, so the mirror omits none of its packets.
bool can_be_thinned(const SessionClass& session_class) {
  const double packets_per_second =
      session_class.inbound.packets_per_second + session_class.outbound.packets_per_second;
  return packets_per_second * thinning::kRestartIntervalMs >= 1000 ||
         std::max(session_class.inbound.burst_length, session_class.outbound.burst_length) > thinning::kHeadPacketCount;
}

}  // namespace

Population::Population(ShardContext& context, Uplink& uplink, Interleaver& interleaver, Mirror& mirror)
    : context_(context), uplink_(uplink), interleaver_(interleaver), mirror_(mirror) {
  for (const SessionClass& session_class : context.settings.population.classes) {
    // The margin is the time that a packet may need from the lab to the filter's look-up.
    const Duration margin = std::min<Duration>(session_class.idle_timeout / 100, 100ms);
    classes_.push_back({HugeArray<Session>(context.site.flows.get_slots_per_shard(classes_.size())),
                        static_cast<uint32_t>((session_class.idle_timeout - margin) / 1ms)});
    if (context.settings.mirror.is_thinned && can_be_thinned(session_class)) {
      classes_.back().thinning_states.resize(classes_.back().sessions.size());
    }
  }
}

Session* Population::find_session(SessionId id) const {
  if (id.index >= get_slot_count(id.class_index)) return nullptr;
  Session& session = get_session(id);
  return session.generation == id.generation ? &session : nullptr;
}

std::optional<SessionId> Population::allocate_session(size_t class_index) {
  ClassSlots& slots = classes_[class_index];
  // A slot of a class with another's addresses keeps its address, so a new client needs a new slot.
  const bool prefers_new_slot = slots.free_indexes.empty() || get_class(class_index).address_class_index;
  if (prefers_new_slot && slots.slot_count < slots.sessions.size()) return get_id(class_index, slots.slot_count++);
  if (slots.free_indexes.empty()) return std::nullopt;
  const uint32_t index = slots.free_indexes.front();
  slots.free_indexes.pop_front();
  Session& session = slots.sessions[index];
  if (!context_.random.draw_chance(get_class(class_index).tuple_reuse_fraction)) {
    session.generation = (session.generation + 1) % context_.site.flows.get_generation_count(class_index);
    if (!slots.thinning_states.empty()) slots.thinning_states[index] = {};
  }
  session.is_disconnected = false;
  return get_id(class_index, index);
}

void Population::set_state(SessionId id, SessionState state) {
  ClassSlots& slots = classes_[id.class_index];
  const SessionState previous = std::exchange(get_session(id).state, state);
  const int change = int{state == SessionState::kEstablished} - int{previous == SessionState::kEstablished};
  slots.established_count += change;
  context_.statistics.session_count += change;
  if (state == SessionState::kFree) slots.free_indexes.push_back(id.index);
}

Frame Population::make_frame(SessionId id, Direction direction, Message message) const {
  const SessionClass& session_class = get_class(id.class_index);
  const StreamSettings& stream = direction == Direction::kInbound ? session_class.inbound : session_class.outbound;
  return {get_flow(id), direction, message, static_cast<uint16_t>(message == Message::kData ? stream.packet_size : 0)};
}

PacketRecord Population::make_record(SessionId id, Purpose purpose, NodeId filter) const {
  const Session& session = get_session(id);
  return {.reference = session.established,
          .detail = get_expiry_time(id, session.last_seen),
          .session_index = id.index,
          .class_index = id.class_index,
          .generation = id.generation,
          .filter = filter,
          .purpose = purpose};
}

bool Population::send_inbound(SessionId id, Message message, Purpose purpose, uint32_t number_error) {
  Frame frame = make_frame(id, Direction::kInbound, message);
  frame.number_error = number_error;
  const PacketRecord record = make_record(id, purpose, context_.routes->select_filter(frame.flow));
  if (purpose == Purpose::kData) {
    uplink_.send_recorded(frame, record);
    context_.count(Counter::kPlayerSent);
  } else {
    interleaver_.add_client_packet(frame, record);
  }
  return mirror_.copy_inbound_packet(MirrorPosition::kBeforeFilters, frame, find_thinning_state(id));
}

bool Population::send_outbound(SessionId id, Message message) {
  Frame frame = make_frame(id, Direction::kOutbound, message);
  frame.tag = context_.random.draw();
  return mirror_.copy_packet(frame, find_thinning_state(id));
}

void Population::send_probe(const PacketRecord& record) {
  if (record.filter == kNoRoute) return;
  Frame frame = make_frame(record.get_session(), Direction::kInbound, Message::kProbe);
  uplink_.send_recorded(frame, record);
}

}  // namespace seawall::lab
