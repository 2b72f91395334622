#include "lab/traffic/network/mirror.h"

namespace seawall::lab {

void Mirror::begin_batch() {
  active_impairments_.clear();
  const auto& impairments = context_.settings.mirror.impairments;
  for (size_t index = 0; index < impairments.size(); ++index) {
    if (!impairments[index].schedule.is_active(context_.time)) continue;
    active_impairments_.push_back({&impairments[index], &copy_counts_[index]});
  }
  delayed_copies_.run_due(context_.now,
                          [&](const DelayedCopy& copy) { send_copy(copy.tracker, copy.frame, copy.marker); });
}

thinning::PacketFacts Mirror::describe_packet(const Frame& frame) {
  const bool is_tcp = frame.flow.is_tcp;
  // The lab's streams do not advance, so every segment acknowledges the other direction's exactly.
  return {.time_ms = context_.timestamp,
          .random = static_cast<uint32_t>(context_.random.draw()),
          .direction = static_cast<uint32_t>(frame.direction),
          .is_syn = is_tcp && frame.message <= Message::kAccept,
          .is_fin_or_reset = is_tcp && (frame.message == Message::kFin || frame.message == Message::kReset),
          .has_data = is_tcp && has_tcp_payload(frame.message)};
}

bool Mirror::copy_packet(const Frame& frame, ThinningState* state) {
  if (state == nullptr) return route_copy(frame, {});
  const thinning::Marker marker = thinning::select_copy(state->flow, describe_packet(frame));
  if (marker.weight != 0) state->is_latest_copy_sent = route_copy(frame, marker);
  return state->is_latest_copy_sent;
}

bool Mirror::route_copy(const Frame& frame, thinning::Marker marker) {
  const NodeId tracker = context_.select_tracker(frame.flow, frame.direction);
  if (tracker == kNoRoute) return false;
  if (!active_impairments_.empty()) return send_impaired(tracker, frame, marker);
  send_copy(tracker, frame, marker);
  return true;
}

bool Mirror::send_impaired(NodeId tracker, const Frame& frame, thinning::Marker marker) {
  Duration delay{};
  unsigned copy_count = 1;
  for (const auto& [impairment, seen_count] : active_impairments_) {
    if (impairment->direction.value_or(frame.direction) != frame.direction) continue;
    if (impairment->tracker.value_or(tracker) != tracker) continue;
    // Each run of loss_burst_length copies is lost or kept as a whole.
    const uint64_t burst_number = (*seen_count)++ / impairment->loss_burst_length;
    const auto impairment_index = static_cast<uint64_t>(seen_count - copy_counts_.data());
    const uint64_t seed = mix_bits(context_.settings.seed << 16 | impairment_index << 8 | context_.index);
    if (to_fraction(mix_bits(seed + burst_number)) < impairment->loss_fraction) return false;
    if (context_.random.draw_chance(impairment->duplicate_fraction)) ++copy_count;
    if (context_.random.draw_chance(impairment->reorder_fraction)) delay += impairment->reorder_delay;
    delay += impairment->delay;
  }
  for (; copy_count > 0; --copy_count) {
    if (delay == Duration::zero()) {
      send_copy(tracker, frame, marker);
    } else {
      delayed_copies_.schedule(context_.now + delay, {tracker, frame, marker});
    }
  }
  return delay == Duration::zero();
}

void Mirror::send_copy(NodeId tracker, const Frame& frame, thinning::Marker marker) {
  const MirrorSettings& settings = context_.settings.mirror;
  uint8_t* datagram = uplink_.send(tracker, frame, settings.truncates);
  if (settings.is_thinned) std::memcpy(datagram + kVxlanHeaderSize + thinning::kMarkerOffset, &marker, sizeof(marker));
  context_.count(Counter::kTrackerPackets);
}

}  // namespace seawall::lab
