#pragma once

#include <array>
#include <span>

#include "lab/traffic/packets/attack_plan.h"

namespace seawall::lab {

/// Writes the same bytes as write_frame() for the packets of a plain flood, several times faster: it derives the
/// varying IPv4 fields of many packets in one vectorized loop, and stores them into copies of the phase's first packet.
/// See journal/lab-traffic.md.
class FloodWriter {
 public:
  /// Returns whether the phase sends one packet per flow, from random sources, without a token or a defect.
  static bool can_write(const AttackPhase& phase);

  FloodWriter(const TrafficSettings& settings, const AttackPlan& plan, size_t phase_index);

  /// Writes the packet of flow `first_number`, and of every `stride`-th flow after it, at every `datagram_size` bytes
  /// of `buffer`. It must be zero, or as earlier calls left it. Returns the total size of the IP packets.
  size_t write_datagrams(uint64_t first_number, unsigned stride, size_t datagram_size, std::span<uint8_t> buffer) const;

 private:
  static constexpr size_t kRunLength = 32;
  using Words = std::array<uint32_t, kRunLength>;

  /// The 32-bit words of a run of packets that differ from `head_`, in network byte order.
  struct Run {
    Words identification, ip_checksum, source, destination, ports;
    Words sequence, acknowledgement, transport_checksum, tag_high, tag_low;
    Words server, secret_high, secret_low, is_ipv6;  ///< In host byte order, as in Flow.
  };

  Run derive_run(uint64_t first_number, unsigned stride) const;
  Run derive_run_with_avx2(uint64_t first_number, unsigned stride) const;
  Run derive_run_with_avx512(uint64_t first_number, unsigned stride) const;
  Frame make_ipv6_frame(const Run& run, size_t index) const;
  void store_datagram(const Run& run, size_t index, uint8_t* datagram) const;
  uint32_t load_word(size_t offset) const { return load_big_endian_32(&head_[offset]); }

  const AttackPlan& plan_;
  TagCodec tags_;
  uint8_t phase_index_;
  bool is_reflection_;
  bool has_ipv6_;
  Frame frame_;  ///< An IPv4 packet of the phase whose tuple, secret and tag are zero.
  std::array<uint8_t, kFrameHeadSize> head_{};
};

}  // namespace seawall::lab
