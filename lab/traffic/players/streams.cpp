#include "lab/traffic/players/streams.h"

namespace seawall::lab {
namespace {

/// The cursor visits blocks of adjacent slots in a scattered order. In slot order, which is the order of joining, it
/// would meet whole cohorts whose refreshes are due, and triple the rate of changes in waves.
constexpr uint32_t kBlockLength = 16;
constexpr uint64_t kBlockStride = 2'654'435'761;  // A prime above any block count.

}  // namespace

Streams::Streams(ShardContext& context, Population& population, Joins& joins)
    : context_(context), population_(population), joins_(joins) {
  for (size_t class_index = 0; class_index < population.get_class_count(); ++class_index) {
    const SessionClass& session_class = population.get_class(class_index);
    auto typical_count = session_class.session_count + static_cast<uint64_t>(session_class.arrivals_per_second);
    for (const PopulationEvent& event : context.settings.population.events) {
      if (event.class_index == class_index && event.kind == PopulationEventKind::kJoin) {
        typical_count += event.session_count;
      }
    }
    const uint32_t phase_count = get_phase_count(context.divide_count(typical_count));
    cursors_.push_back({class_index, Direction::kInbound, &session_class.inbound, phase_count});
    cursors_.push_back({class_index, Direction::kOutbound, &session_class.outbound, phase_count});
  }
}

uint32_t Streams::get_phase_count(uint64_t session_count) {
  return static_cast<uint32_t>(session_count / kBlockLength + 1) * kBlockLength;
}

uint32_t Streams::get_next_phase(uint32_t phase, uint32_t phase_count) {
  return ++phase % kBlockLength != 0 ? phase : (phase + (kBlockStride - 1) * kBlockLength) % phase_count;
}

void Streams::send_packets() {
  idle_probe_limiter_.add_credit(context_.get_share(context_.settings.checker.session_probes_per_second));
  for (Cursor& cursor : cursors_) advance_cursor(cursor);
}

double Streams::get_silent_fraction(size_t class_index, Direction direction) const {
  const PopulationEventKind one_way_kind =
      direction == Direction::kInbound ? PopulationEventKind::kOutboundOnly : PopulationEventKind::kInboundOnly;
  double fraction = 0;
  for (const PopulationEvent& event : context_.settings.population.events) {
    const bool silences = event.kind == PopulationEventKind::kSilence || event.kind == one_way_kind;
    if (silences && event.class_index == class_index &&
        Schedule{event.start, event.duration}.is_active(context_.time)) {
      fraction = std::max(fraction, event.fraction);
    }
  }
  return fraction;
}

void Streams::advance_cursor(Cursor& cursor) {
  const StreamSettings& stream = *cursor.settings;
  const double silent_fraction = get_silent_fraction(cursor.class_index, cursor.direction);
  const double inbound_silent_fraction = get_silent_fraction(cursor.class_index, Direction::kInbound);
  const bool has_inbound_stream = population_.get_class(cursor.class_index).inbound.packets_per_second > 0;
  const uint32_t slot_count = population_.get_slot_count(cursor.class_index);
  const double sweeps = to_seconds(context_.step) * stream.packets_per_second / stream.burst_length;
  for (uint64_t step_count = cursor.steps.add(sweeps * cursor.phase_count); step_count > 0; --step_count) {
    for (uint32_t index = cursor.phase; index < slot_count; index += cursor.phase_count) {
      const SessionId id = population_.get_id(cursor.class_index, index);
      const double rank = to_fraction(mix_bits(index));
      const SessionState state = population_.get_session(id).state;
      if ((state != SessionState::kEstablished && state != SessionState::kConnected) || rank < silent_fraction)
        continue;
      if (cursor.direction == Direction::kInbound) {
        send_inbound(id, stream.burst_length);
      } else {
        send_outbound(id, stream.burst_length, rank < inbound_silent_fraction || !has_inbound_stream);
      }
    }
    cursor.phase = get_next_phase(cursor.phase, cursor.phase_count);
  }
}

void Streams::send_inbound(SessionId id, unsigned packet_count) {
  const Session& session = population_.get_session(id);
  if (session.state == SessionState::kEstablished &&
      context_.timestamp >= population_.get_expiry_time(id, session.last_seen)) {
    context_.count(Counter::kSessionsLapsed);
    joins_.restart_session(id);
    return;
  }
  const bool has_propagated = population_.has_propagated(session);
  // The player's own packet could be admitted again, which would hide an early expiry. A probe cannot be.
  if (population_.get_idle_time(session) * 2 > population_.get_class(id.class_index).idle_timeout && has_propagated &&
      idle_probe_limiter_.try_take_sample()) {
    population_.send_probe(population_.make_record(id, Purpose::kIdleProbe, context_.draw_used_filter()));
  }
  for (; packet_count > 0; --packet_count) {
    population_.send_inbound(id, Message::kData, has_propagated ? Purpose::kData : Purpose::kEarlyData);
  }
}

void Streams::send_outbound(SessionId id, unsigned packet_count, bool is_one_way) {
  bool is_mirrored = false;
  for (; packet_count > 0; --packet_count) is_mirrored |= population_.send_outbound(id, Message::kData);
  if (!is_one_way || !is_mirrored) return;
  // Nothing confirms that a tracker received the copy, so it counts as seen only where no inbound packet can.
  Session& session = population_.get_session(id);
  if (context_.timestamp < population_.get_expiry_time(id, session.last_seen) &&
      !context_.history->is_sent_to_stopped_node(
          context_.select_tracker(population_.get_flow(id), Direction::kOutbound), {context_.now, context_.now}) &&
      !context_.history->is_near_stall({context_.now, context_.now})) {
    session.last_seen = context_.timestamp;
  }
}

}  // namespace seawall::lab
