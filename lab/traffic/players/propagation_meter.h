#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/traffic/players/population.h"

namespace seawall::lab {

/// Measures, for a sample of joins, the time from the handshake's last packet until every filter in use forwards the
/// session. It probes each filter in rounds until one probe passes, and all of them again at P1's deadline.
class PropagationMeter {
 public:
  PropagationMeter(ShardContext& context, Population& population) : context_(context), population_(population) {}

  /// Starts a sample if the sampling rate allows it.
  void offer_join(SessionId session, Interval handshake, const HandshakeCopies& copies);
  /// Starts a sample of a join whose deadline probe has not come back. It is left out of the percentiles.
  void trace_late_join(SessionId session, Interval handshake, NodeId probed_filter);
  /// Discards the trace of a join whose deadline probe was only delayed.
  void cancel_trace(SessionId session);
  void send_probes();
  /// Call when the run ends, instead of send_probes().
  void finish_samples();
  void handle_passed_probe(const PacketRecord& record, Instant arrival);

 private:
  struct Sample {
    SessionId session;
    SlowJoin timing;
    HandshakeCopies copies;
    bool is_trace = false;
    NodeId probed_filter = kNoRoute;  ///< Of a trace: where its deadline probe went.
    NodeSet pending_filters;
    Duration next_offset{};  ///< When the next round is due, from the end of the handshake.
    Instant established = kNever;
    bool is_deadline_probed = false;
  };

  void start_sample(Sample sample);
  /// Returns false when the sample is complete.
  bool send_round(uint32_t number, Sample& sample);
  void probe_pending_filters(uint32_t number, Sample& sample);
  void send_deadline_round(const Sample& sample);
  Duration get_timeout(const Sample& sample) const;
  /// A join that a filter still lacks after P1's bound counts with the time that it has waited.
  void record_unfinished_sample(Sample& sample);
  void record_establishment_pause(const Sample& sample, Instant end);
  void record_sample(const Sample& sample);

  ShardContext& context_;
  Population& population_;
  SampleLimiter limiter_;
  double probe_credit_ = 0;
  Instant last_establishment_ = kNever;
  uint32_t next_number_ = 0;
  absl::flat_hash_map<uint32_t, Sample> samples_;
  std::vector<SessionId> traced_sessions_;
  TimerQueue<uint32_t> rounds_;
};

}  // namespace seawall::lab
