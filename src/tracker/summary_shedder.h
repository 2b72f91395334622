#pragma once

#include <span>
#include <vector>

#include "rules/lookup/rule_set.h"
#include "session/tick.h"
#include "tracker/counters.h"
#include "tracker/decaying_counters.h"
#include "tracker/flow_summary.h"
#include "tracker/shed_flow_table.h"

namespace seawall::tracker {

/// Bounds the time that an overloaded worker spends on flows without a session, before its receive queue overflows and
/// loses all packets alike. Packets of sessions make no summary, so they are never shed.
///
/// Each service has the same allowance for the packets that open a handshake, and separate ones for those that continue
/// it. Above an allowance, a part of the flows is kept whole: the same part on every tracker, and each flow in turn.
/// An echo proof does not depend on that choice, because its shed first packet is restored.
class SummaryShedder {
 public:
  /// Far above what a short stall leaves behind. DatagramPort::get_backlog_age also reports it for a half-full queue.
  static constexpr Duration kStartAge = std::chrono::milliseconds(50);
  /// It costs a few percent of a core, so shedding more would gain nothing.
  static constexpr double kKeptPerSecondMin = 200'000;
  static constexpr uint32_t kSessionSamplePeriod = 8;

  /// `hash` is SessionTable::get_key_hash(), which is the same on every tracker.
  SummaryShedder(const KeyedHash& hash, Counters& counters) : hash_(hash), counters_(counters) {}

  /// Call it after every batch, and so before the rule set changes, with the age of the worker's oldest queued packet.
  void update_allowance(Duration backlog_age, Instant now, Tick tick);
  bool is_active() const { return is_active_; }

  // Call the others only while is_active().

  /// Counts kSessionSamplePeriod packets of sessions. They raise the allowances of `server`, so that the joins of a
  /// popular server do not count as a flood.
  void add_session_sample(const Address& server) { session_samples_.add_event(DecayingCounters::get_index(server)); }

  /// Counts a flow that this worker has confirmed. Strong proofs raise the allowances of `server`, so that real joins
  /// never count as a flood, even before it has sessions.
  void add_confirmation(const Address& server, ProofLevel level) {
    if (level == ProofLevel::kStrong) session_samples_.add_event(get_confirmation_index(server));
  }

  /// Prefetches what select_summary reads.
  void prefetch_load(const FlowSummary& summary, const rules::CompiledService& service) const {
    for (const DecayingCounters::Index index : get_load_indexes(summary, service)) loads_.prefetch_count(index);
    session_samples_.prefetch_count(DecayingCounters::get_index(summary.key.server));
  }

  /// Returns whether to keep `summary`, whose payload hash need not be set. `flow_hash` is as in HashedKey.
  bool select_summary(const FlowSummary& summary, const rules::CompiledService& service, uint64_t flow_hash) {
    const Address& server = summary.key.server;
    const LoadIndexes load_indexes = get_load_indexes(summary, service);
    const uint32_t load = add_load(load_indexes, 1);
    load_max_ = std::max(load_max_, load);
    const uint32_t sample_count = session_samples_.get_count(DecayingCounters::get_index(server));
    uint32_t credit = std::min(sample_count * kSessionSamplePeriod, credit_max_);
    if (load > std::max(credit, kAllowanceMin))
      credit += kCreditPerConfirmation * session_samples_.get_count(get_confirmation_index(server));
    uncredited_load_max_ = std::max(uncredited_load_max_, load > credit ? load : 0);
    const uint32_t allowance = std::max(allowance_, credit);
    if (is_selected(flow_hash, load, allowance)) {
      ++kept_count_;
      return true;
    }
    ++shed_count_;
    if (!is_inbound_udp(summary) || summary.has_token) return false;
    shed_flow_hashes_.push_back(flow_hash);
    if (FloodedPort& port = get_flooded_port(summary.key); port.profile == nullptr) {
      port = {server, service.profile, load, allowance, summary.key.server_port, load_indexes};
    }
    return false;
  }

  /// Sheds an inbound UDP packet without a look-up in the rule set, if select_summary has shed one to the same port
  /// since update_allowance and would shed this one. `payload` may be truncated from `length` bytes.
  bool try_shed_udp_packet(const SessionKey& key, uint64_t flow_hash, ByteView payload, size_t length) {
    FloodedPort& port = get_flooded_port(key);
    if (port.profile == nullptr || port.server != key.server || port.number != key.server_port ||
        is_selected(flow_hash, port.load, port.allowance) ||
        std::ranges::any_of(port.profile->remote_tokens,
                            [&](const rules::TokenLocation& token) { return token.guard.matches(payload, length); })) {
      return false;
    }
    ++port.uncounted_load;
    ++shed_count_;
    shed_flow_hashes_.push_back(flow_hash);
    return true;
  }

  /// Moves the summaries that select_summary keeps to the front, and returns their count.
  size_t shed_summaries(std::span<FlowSummary> summaries, const rules::RuleSet& rules);

  /// Call it after each batch, with the kept summaries. For each that carries a remote's token after a packet without
  /// one was shed, returns a summary that stands for that packet. The result is valid until the next call.
  std::span<const FlowSummary> finish_batch(std::span<const FlowSummary> summaries);

 private:
  /// A smaller count says little about a service's rate.
  static constexpr uint32_t kAllowanceMin = 16;
  /// A handshake adds one or two packets to each load, and a worker owns as many flows as it receives.
  static constexpr uint32_t kCreditPerConfirmation = 4;

  /// A load is the smaller of two counts, because a service may share either counter with a flooded one.
  using LoadIndexes = std::array<DecayingCounters::Index, 2>;

  /// What select_summary found for the inbound UDP packets without a token at one port.
  struct FloodedPort {
    Address server;
    const rules::Profile* profile = nullptr;  ///< Null in an unused entry.
    uint32_t load = 0;
    uint32_t allowance = 0;
    uint16_t number = 0;
    LoadIndexes load_indexes{};
    uint32_t uncounted_load = 0;  ///< The packets that are not yet in loads_.
  };

  LoadIndexes get_load_indexes(const FlowSummary& summary, const rules::CompiledService& service) const {
    // The flags tell the packets that a flood of first packets causes from those that follow in a real handshake.
    const uint64_t code = service.get_code() << 3U | uint64_t{summary.is_outbound} << 2U |
                          uint64_t{summary.is_handshake} << 1U | uint64_t{summary.has_token};
    const Address& server = summary.key.server;
    return {DecayingCounters::get_index(server, code),
            static_cast<DecayingCounters::Index>(hash_(server.high ^ code, server.low))};
  }
  static DecayingCounters::Index get_confirmation_index(const Address& server) {
    return DecayingCounters::get_index(server, 1);
  }
  /// Returns the new load.
  uint32_t add_load(LoadIndexes indexes, uint32_t count) {
    return std::min(loads_.add_event(indexes[0], count), loads_.add_event(indexes[1], count));
  }
  FloodedPort& get_flooded_port(const SessionKey& key) {
    return flooded_ports_[DecayingCounters::get_index(key.server, key.server_port) >> 8U];
  }
  bool is_selected(uint64_t flow_hash, uint32_t load, uint32_t allowance) const {
    const uint64_t position = static_cast<uint16_t>((flow_hash >> 31U) + rotation_);
    return (position * load >> 16U) <= allowance;
  }
  static bool is_inbound_udp(const FlowSummary& summary) {
    return summary.key.transport == Transport::kUdp && !summary.is_outbound;
  }
  /// Halves the allowance if the backlog has grown, and raises it slowly once that is gone.
  void end_interval(Duration backlog_age, Instant now);

  KeyedHash hash_;
  Counters& counters_;
  DecayingCounters loads_;
  DecayingCounters session_samples_;  ///< Also counts the confirmations.
  double load_seconds_ = 0;           ///< The time that those counts cover, with the same decay.
  ShedFlowTable shed_flows_;
  Instant batch_time_;
  bool is_active_ = false;
  bool has_found_flood_ = false;  ///< Since is_active_ was set.
  Instant pause_end_;
  double allowance_per_second_ = 0;
  Instant last_overload_time_;
  // Of the current batch.
  uint32_t allowance_ = 0;
  uint32_t credit_max_ = 0;
  uint32_t rotation_ = 0;
  size_t shed_count_ = 0;
  std::array<FloodedPort, 256> flooded_ports_{};
  std::vector<uint64_t> shed_flow_hashes_;
  std::vector<const rules::CompiledService*> services_;  ///< Parallel to the argument of shed_summaries.
  std::vector<FlowSummary> restored_summaries_;
  // Of the current control interval.
  Instant interval_start_;
  Duration initial_backlog_age_{};
  size_t kept_count_ = 0;
  uint32_t load_max_ = 0;
  uint32_t uncredited_load_max_ = 0;  ///< Of the services whose sessions do not cover their load.
  bool has_shed_ = false;
};

}  // namespace seawall::tracker
