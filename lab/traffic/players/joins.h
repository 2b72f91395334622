#pragma once

#include <vector>

#include "lab/traffic/players/propagation_meter.h"
#include "lab/traffic/results/join_log.h"

namespace seawall::lab {

enum class JoinCause : uint8_t {
  kRamp,     ///< One of the initial sessions. It is replaced if it fails.
  kArrival,  ///< Counted in the results.
  kLapse,    ///< A session that was idle for its whole timeout opens again.
  kOverdue,  ///< An arrival that is connected, has been counted as failed, and plays on without a session.
};

/// Opens sessions by handshakes through the filters, playing both the client and the server, and learns from probes
/// whether each was established.
class Joins {
 public:
  Joins(ShardContext& context, Population& population, PropagationMeter& meter);

  /// Starts the joins that the ramp or the timeline asks for, and sends the retries and probes that are due.
  void send_packets();
  void restart_session(SessionId session) { start_join(session, JoinCause::kLapse); }
  /// Starts P1's clock for the handshakes of this batch. Call after their mirror copies have been sent.
  void finish_batch();

  /// Takes a packet of a session that is not yet established, which has reached its server.
  void handle_arrival(const PacketRecord& record, bool is_mirrored);
  void handle_passed_probe(const PacketRecord& record, Instant arrival);
  void handle_challenge(const SessionChallenge& challenge);

 private:
  enum class Step : uint8_t { kOpening, kConfirming, kVerifying };

  struct Join {
    SessionId session;
    Instant begin;
    Instant handshake_end;
    Instant retry_time;
    Duration round_trip{};
    Duration retry_interval{};
    std::optional<Duration> join_time;  ///< Set when the handshake is complete.
    uint64_t log_number = 0;
    ServerLoad::Snapshot server_load;
    uint32_t timer_serial = 0;   ///< Only the timer with this serial is current.
    uint16_t attempt_count = 0;  ///< In the current step.
    Step step = Step::kOpening;
    JoinCause cause = JoinCause::kArrival;
    HandshakeCopies copies;
    bool was_ignored = false;                 ///< The server was above its capacity.
    bool is_request_due = false;              ///< The server initiates the flow, and must send its first packet next.
    NodeId probed_filter = kNoRoute;          ///< Set while its deadline probe has just been sent.
    std::optional<uint32_t> challenge_error;  ///< A RST with this number is due.
  };
  struct Timer {
    uint32_t join_index = 0;
    uint32_t serial = 0;
  };
  struct ClassDemand {
    uint64_t ramp_count = 0;  ///< Still to be started.
    double ramp_per_second = 0;
    Accumulator ramp;
    Accumulator arrivals;
  };

  void start_class_joins(size_t class_index, JoinCause cause, uint64_t count);
  double get_arrival_share(size_t class_index) const;
  void start_in_midstream(SessionId session);
  void start_join(SessionId session, JoinCause cause);
  Join* find_join(SessionId session);
  const SessionClass& get_class(const Join& join) const { return population_.get_class(join.session.class_index); }
  void schedule_timer(Join& join, Instant due);
  void begin_step(Join& join, Step step, Instant due);
  void handle_timer(Join& join);
  void send_handshake_packet(Join& join);
  /// Returns the time from a packet's transmission number `attempt_index`, counted from 0, to the next.
  Duration get_retry_interval(const Join& join, unsigned attempt_index) const;
  /// Returns how many retries of the first packet lie within the filters' retry window and leave time to connect.
  unsigned count_timely_retries(const Join& join) const;
  void send_verification(Join& join);
  void record_tracker(Join& join, Direction direction);
  void answer_first_packet(Join& join);
  void complete_handshake(Join& join);
  void finish_join(Join& join, bool is_established);
  void record_result(const Join& join, bool is_established);
  void count_result(const Join& join, bool is_established);
  void evaluate_result(const Join& join, bool is_established);

  ShardContext& context_;
  Population& population_;
  PropagationMeter& meter_;
  JoinLog join_log_{context_.statistics};
  std::vector<ClassDemand> demands_;
  std::vector<Join> joins_;
  std::vector<uint32_t> free_indexes_;
  TimerCalendar<Timer> timers_;
  std::vector<Timer> completed_handshakes_;
};

}  // namespace seawall::lab
