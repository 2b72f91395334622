#pragma once

#include <vector>

#include "lab/traffic/players/population.h"

namespace seawall::lab {

/// Sends the probes that go straight to a filter, bypassing the router's hash and the mirror.
class Prober {
 public:
  Prober(ShardContext& context, Population& population, Uplink& uplink);

  void send_probes();
  /// Probes, if the sampling rate allows it, whether a spoofed flow that a server answered has become a session.
  void offer_half_open_flow(const Flow& flow);

 private:
  /// Probes of distinct sessions at one filter.
  struct Audit {
    NodeId filter = 0;
    uint64_t remaining_count = 0;
    double per_second = 0;
    uint64_t position = 0;
    uint64_t slot_count = 0;
    Accumulator probes;
  };

  uint64_t count_slots() const;
  /// Returns the session at `position` among the slots of all classes, if every live filter must forward it.
  std::optional<SessionId> find_propagated_session(uint64_t position) const;
  void send_session_probes();
  void start_audits();
  void start_audit(NodeId filter, uint64_t probe_count);
  void send_audit_probes();
  void send_control_probe();
  void send_rule_probe();
  void send_block_probe();
  Flow draw_control_flow();
  NodeId draw_configured_filter() { return filters_[context_.random.draw_below(filters_.size())]; }
  void send_flow_probe(const Flow& flow, Message message, const PacketRecord& record);

  ShardContext& context_;
  Population& population_;
  Uplink& uplink_;
  std::vector<NodeId> filters_;
  Accumulator session_probes_;
  Accumulator control_probes_;
  Accumulator rule_probes_;
  Accumulator block_probes_;
  std::vector<Audit> audits_;
  std::array<Instant, kNodeCountMax> audited_until_{};
  bool has_initial_audits_ = false;
  SampleLimiter half_open_limiter_;
  TimerQueue<Flow> half_open_flows_;
};

}  // namespace seawall::lab
