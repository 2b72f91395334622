#include "lab/traffic/network/interleaver.h"

#include <algorithm>
#include <cstring>

namespace seawall::lab {
namespace {

/// A packet waits at most twice as long for a burst. Only a filter with a tiny router weight gets bursts less often.
constexpr Duration kWaitTimeout = std::chrono::milliseconds(200);

}  // namespace

Interleaver::Interleaver(ShardContext& context, Uplink& uplink)
    : context_(context), uplink_(uplink), phases_(context.settings.attacks.size()) {}

void Interleaver::begin_batch() {
  const AttackPlan& plan = context_.site.attacks;
  const bool has_new_routes = routes_ != context_.routes;
  if (has_new_routes) routes_ = context_.routes;
  const bool is_release_due = context_.now >= next_release_time_;
  if (is_release_due) next_release_time_ = context_.now + kWaitTimeout;
  for (size_t index = 0; !plan.is_control_phase(index); ++index) {
    const AttackPhase& attack = context_.settings.attacks[index];
    const bool is_active = attack.schedule.is_active(context_.time) && attack.packets_per_second > 0 &&
                           !plan.get_traits(index).is_forbidden;
    const bool has_ended = std::erase(active_indexes_, index) > 0 && !is_active;
    if (is_active) active_indexes_.push_back(index);
    if (!has_new_routes && !has_ended && !is_release_due) continue;
    for (std::vector<ClientPacket>& packets : phases_[index].waiting_packets) {
      if (packets.empty()) continue;
      if (has_new_routes || has_ended || packets.front().record->sent + kWaitTimeout < context_.now)
        release_packets(packets);
    }
  }
}

void Interleaver::release_packets(std::vector<ClientPacket>& packets) {
  for (const ClientPacket& packet : packets) {
    packet.record->filter = context_.routes->select_filter(packet.frame.flow);
    uplink_.send_stored(packet.frame, *packet.record);
  }
  packets.clear();
}

size_t Interleaver::draw_competing_phase(const Flow& flow) {
  size_t result = 0;
  int best_closeness = -1;
  double total_rate = 0;
  for (const size_t index : active_indexes_) {
    const AttackPhase& attack = context_.settings.attacks[index];
    const int closeness =
        int{attack.servers.contains(flow.server)} + int{context_.site.attacks.hits_service(index, flow)};
    if (closeness < best_closeness) continue;
    if (std::exchange(best_closeness, closeness) < closeness) total_rate = 0;
    // Other servers compete only for the site's budget, which a flood at many servers uses most.
    const double rate = closeness > 0 ? attack.packets_per_second / attack.servers.count : attack.servers.count;
    total_rate += rate;
    if (context_.random.draw_chance(rate / total_rate)) result = index;
  }
  return result;
}

void Interleaver::add_client_packet(Frame& frame, const PacketRecord& record) {
  if (active_indexes_.empty() || record.filter == kNoRoute) {
    uplink_.send_recorded(frame, record);
    return;
  }
  const size_t phase_index = draw_competing_phase(frame.flow);
  std::vector<ClientPacket>& waiting = phases_[phase_index].waiting_packets[record.filter];
  PacketRecord& stored = uplink_.add_record(frame, record);
  const size_t flood_size =
      Uplink::get_padded_size(kDatagramIpOffset + context_.settings.attacks[phase_index].packet_size);
  // Clients that are as numerous as their flood compete with each other, wherever they are.
  (waiting.size() < phases_[phase_index].burst_length / 2 ? waiting : client_packets_)
      .push_back({frame, &stored, flood_size});
}

std::span<Frame> Interleaver::add_attack_frames(size_t count) {
  attack_frame_count_ += count;
  if (attack_frames_.size() < attack_frame_count_) attack_frames_.resize(attack_frame_count_);
  return std::span(attack_frames_).subspan(attack_frame_count_ - count, count);
}

void Interleaver::draw_positions(std::vector<ClientPacket>& packets, size_t position_count) {
  for (ClientPacket& packet : packets) packet.position = context_.random.draw() & UINT32_MAX;
  std::ranges::sort(packets, {}, &ClientPacket::position);
  for (ClientPacket& packet : packets) packet.position = scale_hash(packet.position, position_count);
}

void Interleaver::send_separately(const ClientPacket& packet) {
  uplink_.flush_node(packet.record->filter);
  uplink_.send_stored(packet.frame, *packet.record);
  uplink_.flush_node(packet.record->filter);
}

void Interleaver::send_agent_burst(const Burst& burst, uint64_t first_number) {
  std::vector<ClientPacket>& packets = phases_[burst.phase_index].waiting_packets[burst.filter];
  const size_t count = burst.datagrams.size() / burst.datagram_size;
  size_t sent_count = 0;
  const auto send_until = [&](size_t end) {
    context_.site.agents.value().send_flood({first_number + sent_count * context_.settings.thread_count,
                                             static_cast<uint32_t>(end - sent_count),
                                             static_cast<uint16_t>(burst.phase_index), burst.filter});
    sent_count = end;
  };
  draw_positions(packets, count + 1);
  for (const ClientPacket& packet : packets) {
    send_until(packet.position);
    send_separately(packet);
  }
  send_until(count);
  packets.clear();
}

void Interleaver::send_burst(const Burst& burst) {
  if (burst.first_number) return send_agent_burst(burst, *burst.first_number);
  std::vector<ClientPacket>& packets = phases_[burst.phase_index].waiting_packets[burst.filter];
  size_t sent_size = 0;
  const auto send_until = [&](size_t end) {
    uplink_.send_datagrams(burst.filter, burst.datagrams.subspan(sent_size, end - sent_size), burst.datagram_size,
                           records_, burst.flow_hash);
    records_.clear();
    sent_size = end;
  };
  // Adding its index to each sorted position makes the positions distinct.
  draw_positions(packets, burst.datagrams.size() / burst.datagram_size - packets.size() + 1);
  for (size_t index = 0; index < packets.size(); ++index) {
    const ClientPacket& packet = packets[index];
    const size_t offset = (packet.position + index) * burst.datagram_size;
    if (get_datagram_size(packet.frame) > burst.datagram_size) {
      send_until(offset);
      send_separately(packet);
      continue;
    }
    // The attack packet that the client's replaces leaves with the ordinary batch.
    const std::span<uint8_t> datagram = burst.datagrams.subspan(offset, burst.datagram_size);
    uplink_.send_copy(burst.filter, datagram);
    replaced_heads_.push_back({datagram.data(), {}});
    std::memcpy(replaced_heads_.back().second.data(), datagram.data(), kFrameHeadSize);
    write_frame(packet.frame, datagram.data());
    packet.record->content_hash = hash_ip_packet(datagram);
    records_.push_back(packet.record);
  }
  send_until(burst.datagrams.size());
  for (const auto& [datagram, head] : replaced_heads_) std::ranges::copy(head, datagram);
  replaced_heads_.clear();
  packets.clear();
}

void Interleaver::finish_batch() {
  const std::span<Frame> frames = std::span(attack_frames_).first(std::exchange(attack_frame_count_, 0));
  const Routes& routes = *context_.routes;
  if (routes.filters.empty()) return;
  size_t sent_count = 0;
  const auto send_until = [&](size_t end) {
    for (; sent_count < end; ++sent_count)
      uplink_.send(routes.select_filter(frames[sent_count].flow), frames[sent_count]);
  };
  // The frames are in the order of their phases and stages, so a client would often precede a whole one.
  for (size_t count = client_packets_.empty() ? 0 : frames.size(); count > 1; --count) {
    std::swap(frames[count - 1], frames[context_.random.draw_below(count)]);
  }
  draw_positions(client_packets_, frames.size() + 1);
  for (const ClientPacket& packet : client_packets_) {
    send_until(packet.position);
    if (frames.empty()) {
      uplink_.send_stored(packet.frame, *packet.record);
    } else if (get_datagram_size(packet.frame) > packet.flood_datagram_size) {
      send_separately(packet);
    } else {
      uplink_.send_stored(packet.frame, *packet.record, packet.flood_datagram_size);
    }
  }
  send_until(frames.size());
  client_packets_.clear();
}

}  // namespace seawall::lab
