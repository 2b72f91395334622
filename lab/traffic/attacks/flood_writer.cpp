#include "lab/traffic/attacks/flood_writer.h"

#include <bit>
#include <cstring>

namespace seawall::lab {
namespace {

// The offsets of 32-bit words in an IPv4 datagram.
constexpr size_t kIdentificationOffset = kDatagramIpOffset + 4;
constexpr size_t kIpChecksumOffset = kDatagramIpOffset + 8;
constexpr size_t kSourceOffset = kDatagramIpOffset + 12;
constexpr size_t kDestinationOffset = kDatagramIpOffset + 16;
constexpr size_t kPortsOffset = kDatagramIpOffset + kIpv4HeaderSize;
constexpr size_t kSequenceOffset = kPortsOffset + 4;
constexpr size_t kAcknowledgementOffset = kPortsOffset + 8;
constexpr size_t kUdpChecksumOffset = kPortsOffset + 4;
constexpr size_t kTcpChecksumOffset = kPortsOffset + 16;

uint32_t add_halves(uint32_t word) { return (word >> 16) + (word & 0xffff); }

/// Returns what replacing the word `previous` by `next` subtracts from a checksum, modulo 0xffff.
uint32_t get_sum_change(uint32_t previous, uint32_t next) { return add_halves(~previous) + add_halves(next); }

/// Never returns 0, like write_frame().
uint32_t update_checksum(uint32_t checksum, uint32_t sum_change) {
  return add_halves(add_halves(checksum + 64 * 0xffff - sum_change));
}

}  // namespace

bool FloodWriter::can_write(const AttackPhase& phase) {
  return phase.sources == AttackSources::kRandom && phase.packets_per_flow == 1 && phase.kind != AttackKind::kReset &&
         phase.kind <= AttackKind::kReflection;
}

FloodWriter::FloodWriter(const TrafficSettings& settings, const AttackPlan& plan, size_t phase_index)
    : plan_(plan),
      tags_(settings.seed),
      phase_index_(static_cast<uint8_t>(phase_index)),
      is_reflection_(settings.attacks[phase_index].kind == AttackKind::kReflection),
      has_ipv6_(settings.attacks[phase_index].ipv6_fraction > 0),
      frame_(plan.make_frame({true, phase_index_})) {
  frame_.flow = {.is_tcp = frame_.flow.is_tcp};
  frame_.tag = frame_.number_error = 0;
  write_frame(frame_, head_.data());
}

[[gnu::flatten]] FloodWriter::Run FloodWriter::derive_run(uint64_t first_number, unsigned stride) const {
  // Masks instead of conditions keep the loop free of branches.
  const auto to_mask = [](bool condition) { return condition ? UINT32_MAX : 0; };
  const uint32_t tcp_mask = to_mask(frame_.flow.is_tcp);
  const uint32_t acknowledgement_mask = tcp_mask & to_mask(frame_.message != Message::kOpen);
  const uint32_t reflection_mask = to_mask(is_reflection_);
  const uint32_t checksum_shift = frame_.flow.is_tcp ? 16 : 0;
  const uint32_t checksum_word = load_word(frame_.flow.is_tcp ? kTcpChecksumOffset : kUdpChecksumOffset);
  Run run;  // NOLINT(cppcoreguidelines-pro-type-member-init): the loop sets every word.
  for (size_t index = 0; index < kRunLength; ++index) {
    const uint64_t number = first_number + index * stride;
    const Flow flow = plan_.derive_flow(phase_index_, number);
    const uint64_t tag = tags_.encode({true, phase_index_, 0, number});
    const auto tag_high = static_cast<uint32_t>(tag >> 32);
    const auto tag_low = static_cast<uint32_t>(tag);
    const uint32_t port =
        (AttackPlan::derive_reflection_port(tag) & reflection_mask) | (flow.remote_port & ~reflection_mask);
    const uint32_t destination = load_word(kDestinationOffset) + flow.server;
    const uint32_t sequence =
        load_word(kSequenceOffset) + (get_initial_sequence_number(flow, Direction::kInbound) & tcp_mask);
    const uint32_t guess =
        get_initial_sequence_number(flow, Direction::kOutbound) + AttackPlan::derive_number_error(tag);
    const uint32_t acknowledgement = load_word(kAcknowledgementOffset) + (guess & acknowledgement_mask);

    const uint32_t address_change =
        add_halves(flow.remote) + get_sum_change(load_word(kDestinationOffset), destination);
    const uint32_t ip_checksum =
        update_checksum(load_word(kIpChecksumOffset) & 0xffff, address_change + (tag_low & 0xffff));
    const uint32_t transport_checksum =
        update_checksum(checksum_word >> checksum_shift & 0xffff,
                        address_change + port + flow.server_port + add_halves(tag_high) + add_halves(tag_low) +
                            get_sum_change(load_word(kSequenceOffset), sequence) +
                            get_sum_change(load_word(kAcknowledgementOffset), acknowledgement));

    run.identification[index] = __builtin_bswap32(load_word(kIdentificationOffset) | tag_low << 16);
    run.ip_checksum[index] = __builtin_bswap32((load_word(kIpChecksumOffset) & ~0xffffU) | ip_checksum);
    run.source[index] = __builtin_bswap32(flow.remote);
    run.destination[index] = __builtin_bswap32(destination);
    run.ports[index] = __builtin_bswap32(port << 16 | flow.server_port);
    run.sequence[index] = __builtin_bswap32(sequence);
    run.acknowledgement[index] = __builtin_bswap32(acknowledgement);
    run.transport_checksum[index] =
        __builtin_bswap32((checksum_word & ~(0xffffU << checksum_shift)) | transport_checksum << checksum_shift);
    run.tag_high[index] = __builtin_bswap32(tag_high);
    run.tag_low[index] = __builtin_bswap32(tag_low);
    run.server[index] = flow.server;
    run.secret_high[index] = static_cast<uint32_t>(flow.secret >> 32);
    run.secret_low[index] = static_cast<uint32_t>(flow.secret);
    run.is_ipv6[index] = flow.is_ipv6 ? 1 : 0;
  }
  return run;
}

[[gnu::flatten, gnu::target("avx2")]] FloodWriter::Run FloodWriter::derive_run_with_avx2(uint64_t first_number,
                                                                                         unsigned stride) const {
  return derive_run(first_number, stride);
}

/// Only AVX-512 multiplies 64-bit lanes.
[[gnu::flatten, gnu::target("avx512f,avx512dq,avx512bw,avx512vl")]] FloodWriter::Run
FloodWriter::derive_run_with_avx512(uint64_t first_number, unsigned stride) const {
  return derive_run(first_number, stride);
}

inline void FloodWriter::store_datagram(const Run& run, size_t index, uint8_t* datagram) const {
  const bool is_tcp = frame_.flow.is_tcp;
  const auto store = [&](size_t offset, const Words& words) {
    std::memcpy(datagram + offset, &words[index], sizeof(uint32_t));
  };
  store(kIdentificationOffset, run.identification);
  store(kIpChecksumOffset, run.ip_checksum);
  store(kSourceOffset, run.source);
  store(kDestinationOffset, run.destination);
  store(kPortsOffset, run.ports);
  if (is_tcp) {
    store(kSequenceOffset, run.sequence);
    store(kAcknowledgementOffset, run.acknowledgement);
  }
  store(is_tcp ? kTcpChecksumOffset : kUdpChecksumOffset, run.transport_checksum);
  const size_t tag_offset = kPortsOffset + (is_tcp ? kTcpTagOffset : kUdpTagOffset);
  store(tag_offset, run.tag_high);
  store(tag_offset + sizeof(uint32_t), run.tag_low);
}

inline Frame FloodWriter::make_ipv6_frame(const Run& run, size_t index) const {
  const uint32_t ports = __builtin_bswap32(run.ports[index]);
  Frame frame = frame_;
  frame.flow = {.secret = uint64_t{run.secret_high[index]} << 32 | run.secret_low[index],
                .remote = __builtin_bswap32(run.source[index]),
                .server = run.server[index],
                .remote_port = static_cast<uint16_t>(ports >> 16),
                .server_port = static_cast<uint16_t>(ports),
                .is_ipv6 = true,
                .is_tcp = frame_.flow.is_tcp};
  frame.tag = __builtin_bswap64(uint64_t{run.tag_low[index]} << 32 | run.tag_high[index]);
  if (frame.message != Message::kOpen) frame.number_error = AttackPlan::derive_number_error(frame.tag);
  return frame;
}

size_t FloodWriter::write_datagrams(uint64_t first_number, unsigned stride, size_t datagram_size,
                                    std::span<uint8_t> buffer) const {
  const bool has_avx512 =
      __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl");
  const bool has_avx2 = __builtin_cpu_supports("avx2");
  const size_t count = buffer.size() / datagram_size;
  const size_t ipv4_size = get_ip_size(frame_);
  // Without IPv6, the bytes that do not vary are still there from an earlier call that was at least as long.
  const bool has_heads =
      !has_ipv6_ && count > 0 && buffer.last(datagram_size)[kDatagramIpOffset] == head_[kDatagramIpOffset];
  size_t byte_count = count * ipv4_size;
  for (size_t first = 0; first < count; first += kRunLength) {
    const uint64_t number = first_number + first * stride;
    const Run run = has_avx512 ? derive_run_with_avx512(number, stride)
                    : has_avx2 ? derive_run_with_avx2(number, stride)
                               : derive_run(number, stride);
    uint32_t ipv6_mask = 0;
    for (size_t index = 0; index < std::min(kRunLength, count - first); ++index) {
      uint8_t* datagram = &buffer[(first + index) * datagram_size];
      if (!has_heads) std::memcpy(datagram, head_.data(), head_.size());
      store_datagram(run, index, datagram);
      ipv6_mask |= run.is_ipv6[index] << index;
    }
    for (; ipv6_mask != 0; ipv6_mask &= ipv6_mask - 1) {
      const auto index = static_cast<size_t>(std::countr_zero(ipv6_mask));
      const Frame frame = make_ipv6_frame(run, index);
      write_frame(frame, &buffer[(first + index) * datagram_size]);
      byte_count += get_ip_size(frame) - ipv4_size;
    }
  }
  return byte_count;
}

}  // namespace seawall::lab
