#pragma once

#include <optional>
#include <vector>

#include "lab/traffic/attacks/flood_writer.h"
#include "lab/traffic/players/prober.h"

namespace seawall::lab {

/// Sends one thread's part of the attacks, and plays the servers for the attack packets that this thread receives.
class Attacker {
 public:
  Attacker(ShardContext& context, Uplink& uplink, Interleaver& interleaver, Mirror& mirror, Prober& prober);

  /// Sends this batch's part of the attacks that are not sent in bursts.
  void send_packets();
  /// Sends `fraction` of this batch's bursts.
  void send_bursts(double fraction);
  /// Sends one burst that a late thread has left in a BurstPool. Returns false if there is none.
  bool try_send_pooled_burst();
  void handle_arrival(const Tag& tag);
  /// Answers the challenge as a real TCP stack would, if it went to one of the attacks' hosts.
  void handle_challenge(const Challenge& challenge);
  /// Adds the arrivals since the last call to their servers' counts. One loop lets the cache misses overlap.
  void count_arrivals();

 private:
  /// A fast flood is sent in bursts of consecutive flows that all go to one filter. The flow number is a function of
  /// the 5-tuple, so this is still a hash of the tuple, and a filter cannot tell it from another one.
  struct Flood {
    std::optional<FloodWriter> writer;  ///< Empty for a single 5-tuple, whose buffer never changes.
    size_t datagram_size = 0;
    size_t burst_length = 0;  ///< In packets.
    Bytes buffer;
    size_t byte_count = 0;     ///< Of the IP packets in `buffer`.
    NodeSet unserved_filters;  ///< Those that may get `buffer` without a rewrite.
  };
  struct PhaseProgress {
    uint64_t flow_count = 0;
    uint64_t answer_credit = 0;  ///< The flows, less the challenges that were answered.
    Accumulator flows;           ///< Of a flood: its bursts.
    std::optional<Flood> flood;
  };

  std::optional<Flood> make_flood(size_t phase_index) const;

  void send_phase(size_t phase_index, double fraction);
  /// Returns how many of this batch's `burst_count` bursts were left to other threads.
  uint64_t delegate_bursts(size_t phase_index, uint64_t burst_count);
  /// Sends one packet each of `count` consecutive flows of this thread.
  void send_run(const Tag& first, size_t count);
  void send_burst(const Tag& first, Flood& flood);
  void count_sent(size_t phase_index, size_t packet_count, size_t byte_count);
  /// Returns the server's answer, if it sends one.
  std::optional<Message> select_answer(const Frame& frame, const Tag& tag);

  ShardContext& context_;
  const AttackPlan& plan_;
  Uplink& uplink_;
  Interleaver& interleaver_;
  Mirror& mirror_;
  Prober& prober_;
  std::vector<PhaseProgress> phases_;
  std::vector<std::atomic<uint64_t>*> arrival_counters_;  ///< One entry for each arrival that is not yet counted.
};

}  // namespace seawall::lab
