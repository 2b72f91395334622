#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/checker/backlog_log.h"
#include "lab/checker/evaluation.h"
#include "lab/traffic/players/joins.h"

namespace seawall::lab {

/// Matches forwarded packets with their records, has each record evaluated, and derives what the players felt.
class Accountant {
 public:
  Accountant(ShardContext& context, Uplink& uplink, Mirror& mirror, Population& population, Joins& joins,
             PropagationMeter& meter)
      : context_(context), uplink_(uplink), mirror_(mirror), population_(population), joins_(joins), meter_(meter) {}

  /// Takes this thread's inbox.
  void handle_deliveries();
  /// Evaluates the records whose loss timeout had passed when handle_deliveries() last ran.
  void retire_records();
  /// Repeats the lost packets of sessions that send less than once per second, as their transport protocol would.
  void resend_lost_packets();

 private:
  /// Prefetches the record and the session of arrivals that follow the one at `index`.
  void prefetch_state(size_t index);
  void handle_arrival(const Arrival& arrival);
  /// Mirrors a player's packet that has passed a filter. Returns false if the copy is lost or delayed.
  bool mirror_forwarded_packet(const PacketRecord& record, uint64_t sequence);
  void record_delay(const PacketRecord& record, Instant arrival);
  void record_loss(const PacketRecord& record, Loss loss);
  void record_delivery(const PacketRecord& record, bool is_lost);
  void mark_disconnected(SessionId id);

  ShardContext& context_;
  Uplink& uplink_;
  Mirror& mirror_;
  Population& population_;
  Joins& joins_;
  PropagationMeter& meter_;
  Deliveries deliveries_;
  BacklogLog backlogs_;
  Instant received_until_;
  /// The send times of the run of lost packets of each session whose latest packet was lost.
  absl::flat_hash_map<uint64_t, Interval> gaps_;
  Instant last_loss_;
  std::vector<SessionId> resending_sessions_;
};

}  // namespace seawall::lab
