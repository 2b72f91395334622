#pragma once

#include <array>
#include <span>

#include "packet/mirror_thinning.h"
#include "packet/packet.h"
#include "rules/lookup/rule_set.h"
#include "session/address_index.h"
#include "session/hashed_key.h"
#include "session/table.h"
#include "tracker/closed_port_flow_table.h"
#include "tracker/counters.h"
#include "tracker/flow_summary.h"
#include "tracker/payload_change_cache.h"
#include "tracker/probe_reply_collector.h"
#include "tracker/quic_initial.h"
#include "tracker/source_notice_collector.h"
#include "tracker/summary_shedder.h"

namespace seawall::tracker {

/// Turns mirrored packets into activity on established sessions and into summaries of the other flows.
class MirrorIntake {
 public:
  static constexpr size_t kBatchSizeMax = SessionTable::kHashedKeyCountMax;

  MirrorIntake(SessionTable& table, const AddressIndex& address_index, Counters& counters)
      : table_(table), address_index_(address_index), counters_(counters) {}

  /// Sets the time of the following batches.
  void set_time(Instant now) { now_ = FlowTime::from_instant(now); }
  /// Processes at most kBatchSizeMax VXLAN datagrams. The result is valid until the next call. Without `rules`,
  /// sessions are still kept alive, but nothing is summarized. With a `shedder`, only the summaries that it selects are
  /// returned.
  std::span<FlowSummary> process_datagrams(std::span<const ByteView> datagrams, const rules::RuleSet* rules,
                                           ObserverMode mode, SummaryShedder* shedder = nullptr);
  /// Returns the flows of the last batch with a packet that no service sent as an answer: a server's SYN, or its packet
  /// from a closed port. For other packets, only the flow's InitiatorDetector can tell.
  std::span<const SessionKey> get_requests() const { return requests_; }
  /// Returns the sessions that sent the first fragment of a datagram in the last batch.
  std::span<const SessionKey> get_fragment_senders() const { return fragment_senders_; }
  ProbeReplyCollector& get_probe_reply_collector() { return probe_reply_collector_; }
  /// Holds the connections that were closed in the last batch.
  const SourceNoticeCollector& get_source_notices() const { return source_notices_; }

 private:
  /// A packet that can belong to a session. The members after `source_prefix` are as in Packet.
  struct alignas(16) MirroredPacket {
    SessionKey key;
    const rules::CompiledPrefix* source_prefix;
    const uint8_t* transport_header;
    const uint8_t* payload;
    uint16_t payload_length;
    uint16_t captured_payload_length;
    uint8_t tcp_flags;
    uint16_t datagram_index;

    bool is_outbound() const { return source_prefix != nullptr; }
  };

  /// A packet that may be evidence.
  struct Candidate {
    size_t index;                         ///< In packets_.
    const rules::CompiledPrefix* prefix;  ///< Of the server.
    /// Set by find_services, for TCP only if the shedder or a profile needs it.
    const rules::CompiledService* service;
  };

  void observe_both_directions(std::span<const ByteView> datagrams, ObserverMode mode);

  // The stages of a batch, in order.

  /// Fills packets_ and hashed_keys_.
  void parse_datagrams(std::span<const ByteView> datagrams, const rules::RuleSet& rules);
  /// Counts the packets, and lists those without a session or with one that could be upgraded.
  void select_candidates();
  void collect_closed_flows(const rules::RuleSet& rules);
  void sample_sessions(SummaryShedder& shedder);
  void shed_candidates(SummaryShedder& shedder);
  /// Keeps the candidates that have exactly one protected address, which is not bypassed.
  void check_prefixes(const rules::RuleSet& rules);
  /// Also prefetches what the summaries of UDP packets need.
  void find_services(const rules::RuleSet& rules, bool includes_tcp);
  /// With `shedder`, it leaves the payload hashes unset, and the summaries' candidates at the front of candidates_.
  std::span<FlowSummary> summarize_candidates(std::span<const ByteView> datagrams, const rules::RuleSet& rules,
                                              const SummaryShedder* shedder);
  /// Returns how many of `summaries` the shedder keeps, and moves those to the front with their payload hashes.
  size_t select_summaries(std::span<FlowSummary> summaries, SummaryShedder& shedder);

  template <bool IsIpv4>
  [[gnu::flatten]] void parse_group(std::span<const uint16_t> indexes, const ByteView* datagrams,
                                    const rules::RuleSet& rules);
  /// Returns true if the packet has ports. Counts any other.
  bool parse_unusual_datagram(ByteView datagram, Packet& packet, const rules::RuleSet& rules);
  /// Each returns false if the packet is no evidence.
  static bool summarize_tcp(const MirroredPacket& mirrored, FlowSummary& summary);
  bool summarize_udp(const MirroredPacket& packet, const rules::Profile& profile, FlowSummary& summary);
  /// Records a UDP packet at a closed port. Returns false for a program's answer to a remote, which is no evidence.
  bool record_closed_port_packet(const Candidate& candidate);
  void hash_payload(const MirroredPacket& packet, uint64_t flow_hash, const rules::Profile& profile,
                    FlowSummary& summary);

  SessionTable& table_;
  const AddressIndex& address_index_;
  Counters& counters_;
  QuicInitialChecker quic_checker_;
  PayloadChangeCache payload_changes_;
  ClosedPortFlowTable closed_port_flows_;
  FlowTime now_;
  ProbeReplyCollector probe_reply_collector_;
  SourceNoticeCollector source_notices_;
  uint64_t rule_version_ = 0;
  bool needs_closed_flows_ = false;
  bool can_upgrade_ = false;            ///< Some profile has a strong proof, so packets of weak sessions need a look.
  bool checks_tcp_handshakes_ = false;  ///< Of some profile.
  size_t next_sample_index_ = 0;

  size_t count_ = 0;  ///< Of the next three arrays.
  std::array<MirroredPacket, kBatchSizeMax> packets_{};
  std::array<HashedKey, kBatchSizeMax> hashed_keys_{};
  std::array<SessionHit, kBatchSizeMax> hits_{};
  size_t candidate_count_ = 0;
  std::array<Candidate, kBatchSizeMax> candidates_{};
  std::array<FlowSummary, kBatchSizeMax * (1 + thinning::kOmittedCountMax)> summaries_{};
  /// Within summarize_candidates: the summaries whose entry of payload_changes_ is still being prefetched.
  std::vector<std::pair<Candidate, FlowSummary*>> unhashed_summaries_;
  std::vector<SessionKey> requests_;
  std::vector<SessionKey> fragment_senders_;
};

}  // namespace seawall::tracker
