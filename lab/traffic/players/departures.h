#pragma once

#include <vector>

#include "lab/traffic/players/population.h"

namespace seawall::lab {

/// Ends sessions, and watches a sample of them for P5: half are probed just before their idle timeout, and half after
/// the bound on expiry. A probe is traffic, so one session cannot serve both checks.
class Departures {
 public:
  Departures(ShardContext& context, Population& population);

  void send_packets();

 private:
  struct Watch {
    SessionId session;
    std::optional<Instant> last_packet;  ///< Set if the session must be found expired.
    bool is_paced = false;               ///< It is due, and has been given its turn.
  };

  std::optional<SessionId> draw_departing_session(size_t class_index);
  void end_session(SessionId id);
  Instant get_due_time(const Watch& watch) const;
  void probe_watched_session(Watch watch);

  ShardContext& context_;
  Population& population_;
  std::vector<Accumulator> departures_;
  SampleLimiter limiter_;
  TimerQueue<Watch> watches_;
  Duration mirror_delay_max_{};
  Instant expiry_probe_time_;
};

}  // namespace seawall::lab
