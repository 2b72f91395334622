#pragma once

#include <vector>

#include "lab/traffic/players/joins.h"

namespace seawall::lab {

/// Sends the steady traffic of established sessions, without a timer per session.
///
/// A cursor per class and direction sweeps a fixed number of phases once per packet interval. A slot's phase is its
/// index modulo that number, so each session's interval is exact while the population grows.
class Streams {
 public:
  Streams(ShardContext& context, Population& population, Joins& joins);

  void send_packets();

  /// Returns the cursor's phase count for a class of about `session_count` sessions.
  static uint32_t get_phase_count(uint64_t session_count);
  /// Repeated calls visit every phase once before they return to the first.
  static uint32_t get_next_phase(uint32_t phase, uint32_t phase_count);

 private:
  struct Cursor {
    size_t class_index = 0;
    Direction direction = Direction::kInbound;
    const StreamSettings* settings = nullptr;
    uint32_t phase_count = 1;
    uint32_t phase = 0;
    Accumulator steps;
  };

  /// Returns the part of a class that the active events keep from sending in `direction`.
  double get_silent_fraction(size_t class_index, Direction direction) const;
  void advance_cursor(Cursor& cursor);
  void send_inbound(SessionId id, unsigned packet_count);
  void send_outbound(SessionId id, unsigned packet_count, bool is_one_way);

  ShardContext& context_;
  Population& population_;
  Joins& joins_;
  std::vector<Cursor> cursors_;
  SampleLimiter idle_probe_limiter_;
};

}  // namespace seawall::lab
