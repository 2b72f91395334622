#include "lab/traffic/attacks/attacker.h"

#include <fmt/core.h>

#include "lab/traffic/model/address_plan.h"

namespace seawall::lab {
namespace {

/// A burst holds at most this much of its flood, so that each filter's share is even over a few milliseconds.
constexpr double kBurstSecondsMax = 250e-6;
/// A burst exceeds Uplink::kBurstLength kernel packets only within these bounds.
constexpr double kLongBurstSecondsMax = 50e-6;
constexpr size_t kLongBurstLength = 16;
/// Deriving a run of frames before using any lets the processor overlap their hashing.
constexpr size_t kRunLength = 32;

/// Relaxed, and no read-modify-write: this thread is the only writer, and ShardExchange::received_until publishes it.
void increment(std::atomic<uint64_t>& counter) {
  counter.store(counter.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

}  // namespace

Attacker::Attacker(ShardContext& context, Uplink& uplink, Interleaver& interleaver, Mirror& mirror, Prober& prober)
    : context_(context),
      plan_(context.site.attacks),
      uplink_(uplink),
      interleaver_(interleaver),
      mirror_(mirror),
      prober_(prober) {
  while (phases_.size() < context.settings.attacks.size()) phases_.push_back({.flood = make_flood(phases_.size())});
}

std::optional<Attacker::Flood> Attacker::make_flood(size_t phase_index) const {
  const TrafficSettings& settings = context_.settings;
  const AttackPhase& phase = settings.attacks[phase_index];
  const bool is_single_tuple =
      phase.sources == AttackSources::kFixed && phase.source_count == 1 && phase.packets_per_flow == 1;
  if (!settings.use_offloads || settings.link_type != LinkType::kLoopback ||
      settings.mirror.position != MirrorPosition::kAfterFilters ||
      !(FloodWriter::can_write(phase) || is_single_tuple)) {
    return std::nullopt;
  }
  const size_t datagram_size = Uplink::get_padded_size(kDatagramIpOffset + phase.packet_size);
  const size_t segment_count = Uplink::get_segment_count(settings, datagram_size);
  const auto count_kernel_packets = [&](double seconds, size_t count_max) {
    return std::min(static_cast<size_t>(phase.packets_per_second * seconds) / segment_count, count_max);
  };
  const size_t kernel_packet_count = std::max(count_kernel_packets(kBurstSecondsMax, Uplink::kBurstLength),
                                              count_kernel_packets(kLongBurstSecondsMax, kLongBurstLength));
  if (kernel_packet_count == 0) return std::nullopt;
  const size_t burst_length = kernel_packet_count * segment_count;
  interleaver_.set_burst_length(phase_index, burst_length);
  Flood flood{std::nullopt, datagram_size, burst_length, Bytes(burst_length * datagram_size)};
  if (!is_single_tuple) {
    flood.writer.emplace(settings, plan_, phase_index);
    return flood;
  }
  for (size_t index = 0; index < burst_length; ++index) {
    write_frame(plan_.make_frame({true, static_cast<uint8_t>(phase_index), 0, index}),
                &flood.buffer[index * datagram_size]);
  }
  return flood;
}

void Attacker::send_packets() {
  for (size_t index = 0; index < phases_.size(); ++index) {
    if (!phases_[index].flood) send_phase(index, 1);
  }
}

void Attacker::send_bursts(double fraction) {
  for (size_t index = 0; index < phases_.size(); ++index) {
    if (phases_[index].flood) send_phase(index, fraction);
  }
}

void Attacker::send_phase(size_t phase_index, double fraction) {
  const AttackPhase& phase = context_.settings.attacks[phase_index];
  const AttackTraits& traits = plan_.get_traits(phase_index);
  PhaseProgress& progress = phases_[phase_index];
  const unsigned shard_count = context_.settings.thread_count;
  const double flows_per_second = phase.packets_per_second / phase.packets_per_flow / shard_count;
  const size_t run_length = progress.flood ? progress.flood->burst_length : kRunLength;
  const size_t unit = progress.flood ? run_length : 1;
  const double flow_share = fraction * flows_per_second * to_seconds(context_.get_active_step(phase.schedule));
  const uint64_t unit_count = progress.flows.add(flow_share / static_cast<double>(unit));
  const uint64_t new_count = (unit_count - delegate_bursts(phase_index, unit_count)) * unit;
  if (new_count == 0) return;
  if (traits.may_be_strong) context_.site.checker.add_possible_sessions(new_count, /*is_weak=*/false);
  if (traits.may_establish) context_.site.checker.add_possible_sessions(new_count, /*is_weak=*/true);

  // Packet k of each flow follows its first packet at a fixed distance in flows, so no flow needs a timer.
  const auto flows_per_stage = static_cast<uint64_t>(flows_per_second * to_seconds(phase.packet_interval));
  const uint64_t end = progress.flow_count + new_count;
  for (unsigned stage = 0; stage < phase.packets_per_flow; ++stage) {
    const uint64_t lag = stage * flows_per_stage;
    for (uint64_t flow = std::max(progress.flow_count, lag); flow < end; flow += run_length) {
      const Tag first{true, static_cast<uint8_t>(phase_index), static_cast<uint8_t>(stage),
                      (flow - lag) * shard_count + context_.index};
      if (progress.flood) {
        send_burst(first, *progress.flood);
      } else {
        send_run(first, std::min<size_t>(end - flow, run_length));
      }
    }
  }
  progress.flow_count = end;
  progress.answer_credit += new_count;
  context_.statistics.attack_flow_counts[phase_index] = end;
  if (traits.is_half_open && !plan_.is_control_phase(phase_index)) context_.count(Counter::kHalfOpenSent, new_count);
}

uint64_t Attacker::delegate_bursts(size_t phase_index, uint64_t burst_count) {
  const TrafficSettings& settings = context_.settings;
  const std::optional<Flood>& flood = phases_[phase_index].flood;
  const bool is_late = context_.step > settings.batch_interval * 9 / 8;
  // This thread's clients wait for its bursts of the other phases.
  if (!is_late || !flood || !plan_.get_traits(phase_index).is_forbidden) return 0;
  const auto packets_per_batch =
      static_cast<uint64_t>(settings.attacks[phase_index].packets_per_second * to_seconds(settings.batch_interval));
  return context_.site.burst_pools[phase_index].add_bursts(burst_count, packets_per_batch / flood->burst_length / 2);
}

bool Attacker::try_send_pooled_burst() {
  for (size_t index = 0; index < phases_.size(); ++index) {
    PhaseProgress& progress = phases_[index];
    if (!progress.flood || !context_.settings.attacks[index].schedule.is_active(context_.time) ||
        !context_.site.burst_pools[index].try_take_burst()) {
      continue;
    }
    const uint64_t number = progress.flow_count * context_.settings.thread_count + context_.index;
    send_burst({true, static_cast<uint8_t>(index), 0, number}, *progress.flood);
    context_.statistics.attack_flow_counts[index] = progress.flow_count += progress.flood->burst_length;
    return true;
  }
  return false;
}

void Attacker::send_run(const Tag& first, size_t count) {
  const std::span<Frame> frames = interleaver_.add_attack_frames(count);
  plan_.make_frames(first, context_.settings.thread_count, frames);
  size_t byte_count = 0;
  for (const Frame& frame : frames) {
    mirror_.copy_inbound_packet(MirrorPosition::kBeforeFilters, frame);
    byte_count += get_ip_size(frame);
  }
  count_sent(first.source, count, byte_count);
}

void Attacker::send_burst(const Tag& first, Flood& flood) {
  Burst burst{.phase_index = first.source, .datagrams = flood.buffer, .datagram_size = flood.datagram_size};
  const unsigned stride = context_.settings.thread_count;
  if (flood.writer) {
    const uint64_t burst_number = first.number / stride / flood.burst_length;
    burst.filter = context_.routes->select_filter_in_turn(burst_number + mix_bits(context_.index << 8 | first.source));
    if (context_.site.agents) burst.first_number = first.number;
    // No node but its filter sees a packet that the rules deny, so every filter can get the same ones once.
    // An agent writes its own, and the first burst's `byte_count` then stands for all.
    if (burst.first_number ? flood.byte_count == 0
                           : burst.filter == kNoRoute || !flood.unserved_filters[burst.filter]) {
      flood.byte_count = flood.writer->write_datagrams(first.number, stride, flood.datagram_size, flood.buffer);
      if (plan_.get_traits(first.source).is_forbidden) flood.unserved_filters.set();
    }
    if (burst.filter != kNoRoute) flood.unserved_filters.reset(burst.filter);
  } else {
    const Frame frame = plan_.make_frame(first);
    flood.byte_count = flood.burst_length * get_ip_size(frame);
    burst.filter = context_.routes->select_filter(frame.flow);
    burst.flow_hash = frame.flow.secret;
  }
  if (burst.filter != kNoRoute) interleaver_.send_burst(burst);
  count_sent(first.source, flood.burst_length, flood.byte_count);
}

void Attacker::handle_challenge(const Challenge& challenge) {
  std::optional<Tag> tag = plan_.find_challenged_packet(challenge);
  if (!tag || context_.routes->filters.empty()) return;
  // A SYN that is challenged again must not start an endless exchange.
  uint64_t& credit = phases_[tag->source].answer_credit;
  if (credit == 0) return;
  --credit;
  const Frame syn = plan_.make_frame(*tag);
  tag->stage = kChallengeAnswerStage;
  Frame reset = plan_.make_frame(*tag);
  reset.number_error = challenge.acknowledgement - get_initial_sequence_number(syn.flow, Direction::kInbound) - 1;
  const NodeId filter = context_.routes->select_filter(syn.flow);
  uplink_.send(filter, reset);
  interleaver_.add_attack_frames(1).front() = syn;
  count_sent(tag->source, 2, get_ip_size(reset) + get_ip_size(syn));
}

void Attacker::count_sent(size_t phase_index, size_t packet_count, size_t byte_count) {
  if (!context_.routes->filters.empty()) context_.count(Counter::kFilterPackets, packet_count);
  if (plan_.is_control_phase(phase_index)) return;
  context_.count(Counter::kAttackSent, packet_count);
  context_.count(Counter::kAttackBytes, byte_count);
}

void Attacker::handle_arrival(const Tag& tag) {
  const AttackTraits& traits = plan_.get_traits(tag.source);
  Frame frame = plan_.make_frame(tag);
  const bool is_counted = !plan_.is_control_phase(tag.source);
  if (is_counted) context_.count(Counter::kAttackForwarded);
  if (traits.is_forbidden) {
    context_.statistics.findings.add_violation(Promise::kP6, [&] {
      return fmt::format("{}: a filter forwarded a malformed or reflected packet of attack phase {}",
                         context_.history->describe(context_.now), tag.source + 1);
    });
    return;
  }
  const size_t address_index =
      2 * (frame.flow.server - context_.settings.attacks[tag.source].servers.first) + (frame.flow.is_ipv6 ? 1 : 0);
  arrival_counters_.push_back(&context_.site.exchanges[context_.index].attack_arrivals[tag.source][address_index]);
  // At a closed port, a UDP packet passes as a possible reply to the server, which is no new flow.
  if (traits.is_flow_per_packet &&
      (!context_.settings.checker.lists_servers || is_service_port(frame.flow.is_tcp, frame.flow.server_port))) {
    arrival_counters_.push_back(&context_.site.exchanges[context_.index].new_flow_arrivals);
  }
  mirror_.copy_inbound_packet(MirrorPosition::kAfterFilters, frame);

  const std::optional<Message> answer = select_answer(frame, tag);
  if (!answer) return;
  if (*answer == Message::kAccept && traits.is_half_open && is_counted) context_.count(Counter::kHalfOpenAnswered);
  if (!traits.may_establish) prober_.offer_half_open_flow(frame.flow);
  frame.direction = Direction::kOutbound;
  frame.message = *answer;
  frame.requested_size = 0;
  frame.tag = context_.random.draw();
  if (*answer != Message::kReset) frame.number_error = 0;
  mirror_.copy_packet(frame);
}

void Attacker::count_arrivals() {
  for (std::atomic<uint64_t>* counter : arrival_counters_) increment(*counter);
  arrival_counters_.clear();
}

std::optional<Message> Attacker::select_answer(const Frame& frame, const Tag& tag) {
  if (frame.defect != Defect::kNone || frame.message == Message::kReset) return std::nullopt;
  const bool is_guess = frame.number_error != 0;
  if (frame.flow.is_tcp && is_guess) return Message::kReset;
  if (!is_service_port(frame.flow.is_tcp, frame.flow.server_port)) {
    return frame.flow.is_tcp ? std::optional(Message::kReset) : std::nullopt;
  }
  if (frame.message == Message::kQuery) return Message::kQuery;
  if (is_guess && frame.message == Message::kData && !context_.settings.population.answers_any_payload)
    return std::nullopt;
  if (is_guess && frame.flow.server_port == get_server_port(Handshake::kUdpEcho)) return std::nullopt;
  if (tag.stage == 0 && !context_.site.servers.try_accept_flow(frame.flow.server, context_.now)) return std::nullopt;
  return frame.message == Message::kOpen ? Message::kAccept : Message::kData;
}

}  // namespace seawall::lab
