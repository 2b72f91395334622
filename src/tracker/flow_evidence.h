#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"
#include "tracker/flow_summary.h"

namespace seawall::tracker {

/// A node's clock in units of 2^20 ns (about 1 ms), modulo 2^24 (4.9 hours), so that a half-open flow stays small.
struct FlowTime {
  static constexpr uint32_t kMask = (1U << 24U) - 1;

  uint32_t value = 0;

  static constexpr uint32_t to_units(Duration duration) { return static_cast<uint32_t>(duration.count() >> 20); }
  static constexpr FlowTime from_instant(Instant now) { return {to_units(now.time_since_epoch()) & kMask}; }
  friend constexpr uint32_t operator-(FlowTime later, FlowTime earlier) {
    return (later.value - earlier.value) & kMask;
  }
};

enum class Proof : uint8_t { kNone, kExchange, kCompanion, kTcp, kEcho, kVerdict };

/// The side that sent a flow's first packet, or its first after a silence.
enum class Initiator : uint8_t {
  kUnknown,
  kRemote,
  kPresumedServer,  ///< The server's summary came first, but it may have overtaken that of the packet it answers.
  kServer,
};

/// Accumulates the summaries of one half-open flow, in any order and with duplicates, until they make a proof.
///
/// Evidence is used once. After a confirmation the flow needs new packets in both directions, so one stray packet
/// cannot revive a session that has expired, while a flow whose session was refused is confirmed again and again.
class FlowEvidence {
 public:
  /// A proof compares at most this many distinct remote tokens with one server token or initial sequence number.
  static constexpr unsigned kTryCountMax = 8;

  /// A longer silence discards the evidence. Long enough to adopt a flow that only sends keepalives.
  static constexpr uint32_t kLifetime = FlowTime::to_units(std::chrono::seconds(150));

  /// The rounds that try_repair needs, for a flow with half of an echo and for any other.
  static constexpr unsigned kRoundCountWithToken = 3;
  static constexpr unsigned kRoundCountWithoutToken = 10;

  /// A refusal takes one segment with a message, and one with the FIN.
  static constexpr unsigned kAcceptedSegmentCount = 4;

  /// Accounts for the time since the flow's previous summary. Call it before add_summary.
  void advance_time(FlowTime previous, FlowTime now);

  /// `is_late` means that the summary was delayed by a stall, so that its arrival time proves nothing.
  void add_summary(const FlowSummary& summary, bool is_late);

  /// Call it before add_summary. Returns the flow's inbound packets per second if `summary` makes it due for an
  /// ActiveFlowReport, and otherwise 0. That is 100 ms after its first confirmation, and 750 ms after each.
  uint32_t check_active_flow(const FlowSummary& summary) {
    return !is_consumed() || summary.is_upgrade ? 0 : count_active_packet(summary.is_outbound);
  }

  Initiator get_initiator() const { return initiator_; }
  void set_initiator(Initiator initiator) { initiator_ = initiator; }

  /// Returns the TCP, echo or verdict proof, if the evidence makes one.
  Proof find_strong_proof(Transport transport) const;
  bool is_confirmed() const { return is_confirmed_; }
  bool has_both_directions() const { return has_server_packet_ && has_remote_packet_; }
  /// A server packet, and two remote packets that differ or are 1 s apart. A service such as DNS must send three,
  /// because the server's look-up is complete after two replies.
  bool has_exchange() const { return has_server_packet_ && has_second_remote_packet_; }
  /// The flow has run both ways for 10 s.
  bool is_mature() const;
  /// The server's SYN was seen, for this proof or an earlier one, so the flow is not adopted in mid-stream.
  bool has_tcp_handshake() const { return has_handshake_ || earlier_proof_ == Proof::kTcp; }

  /// Returns whether a new TCP connection has yet to show that its client speaks the profile's protocol: by a payload
  /// that matches, or by more data from the server than a refusal takes.
  bool awaits_tcp_client() const { return has_handshake_ && !is_confirmed_ && two_way_age_ < kAcceptedSegmentCount; }

  /// Returns whether the proof of an unconfirmed TCP flow includes the server's answer to a remote's SYN.
  bool is_new_inbound_connection() const { return has_handshake_ && two_way_age_ != kOwnConnectionMark; }
  /// Returns whether the client of an unconfirmed TCP flow has started with a status request.
  bool is_status_request() const { return two_way_age_ == kStatusRequestMark; }

  /// Accounts for `summary` of a flow that has an exchange but not its profile's proof. Returns true once the server
  /// has treated the flow as connected for so long that the mirror has probably lost a packet of the handshake.
  ///
  /// A round takes at least 1 s, a remote packet, and a server packet that differs from that of the previous round. A
  /// server token or one of the profile's refusals restarts the count, and a constant reply never completes it.
  bool try_repair(const FlowSummary& summary);

  /// Returns whether `summary` is the server's data after it sent a token and the remote changed to another one.
  bool has_accepted_other_token(const FlowSummary& summary) const;

  /// Consumes the evidence for `proof`.
  void record_confirmation(Proof proof);

  /// Consumed evidence ignores packets, which would lose the handshake of a new flow with the same fingerprint. It
  /// therefore stores 15 further bits of its flow's hash. Call set_flow_tag after each summary of a confirmed flow.
  void set_flow_tag(uint32_t tag) {
    if (is_consumed()) payload_hash_ = (payload_hash_ & ~kFlowTagMask) | (tag << kFlowTagShift & kFlowTagMask);
  }
  bool has_other_flow_tag(uint32_t tag) const {
    return is_consumed() && ((payload_hash_ ^ tag << kFlowTagShift) & kFlowTagMask) != 0;
  }

 private:
  /// Values of two_way_age_ in an unconfirmed TCP flow that is no login. Neither awaits its client.
  static constexpr unsigned kStatusRequestMark = kAcceptedSegmentCount + 1;
  static constexpr unsigned kOwnConnectionMark = kAcceptedSegmentCount + 2;
  static constexpr unsigned kPayloadHashBitCount = 29;
  /// The fields of payload_hash_ in consumed evidence.
  static constexpr unsigned kFlowTagShift = 12;
  static constexpr uint32_t kPacketCountMask = (1U << kFlowTagShift) - 1;
  static constexpr uint32_t kEarlyReportFlag = 1U << 27U;
  static constexpr uint32_t kFinalReportFlag = 1U << 28U;
  static constexpr uint32_t kFlowTagMask = (kEarlyReportFlag - 1) & ~kPacketCountMask;

  /// The first and the latest of a series of sequence numbers. The first covers a proof that is still in flight.
  using NumberPair = std::array<uint32_t, 2>;
  struct TcpNumbers {
    NumberPair segment_ends;
    NumberPair acknowledgements;
  };

  bool is_consumed() const { return is_confirmed_ && !has_remote_packet_; }
  /// Keeps only the record of a confirmed TCP handshake.
  void discard_evidence();
  uint32_t count_active_packet(bool is_outbound);
  void add_tcp_summary(const FlowSummary& summary);
  void add_tcp_acknowledgement(uint32_t number);
  void add_tcp_segment(const FlowSummary& summary);
  /// Returns true if the tokens show that the inbound `summary` is no copy of an earlier packet. Unlike a comparison of
  /// payload hashes, this has no collisions.
  bool has_distinct_token(const FlowSummary& summary) const;
  void add_udp_token(uint64_t token, bool is_outbound);
  void add_udp_packet(const FlowSummary& summary, bool is_late);

  union {  // By the flow's transport.
    TcpNumbers tcp_{};
    /// Two tokens of either side: the lowest bit is set for the server's, and zero is a free slot.
    std::array<uint64_t, 2> udp_tokens_;
  };
  /// The ShortPayloadHash of the first remote packet. From a confirmation until that packet, the count of the ignored
  /// remote packets, the flow's tag, and flags for the reports that were made.
  uint32_t payload_hash_ : kPayloadHashBitCount = 0;
  Initiator initiator_ : 2 = Initiator::kUnknown;
  bool has_ignored_remote_packet_ : 1 = false;  ///< See has_exchange.
  /// Saturating, in units of 2^24 ns: since the confirmation, the first remote UDP packet, round or segment end.
  uint32_t timer_ : 9 = 0;
  /// Until the first confirmation, the rounds of try_repair or the progress towards kAcceptedSegmentCount. Then the
  /// time of two-way traffic, in units of 2^27 ns.
  uint32_t two_way_age_ : 7 = 0;
  uint32_t server_payload_hash_ : 1 = 0;  ///< UDP: of the last round. TCP: selects the next awaited segment.
  uint32_t try_count_ : 4 = 0;
  bool has_matching_token_ : 1 = false;
  bool has_handshake_ : 1 = false;
  bool has_distinct_payloads_ : 1 = false;  ///< UDP: from the remote. TCP: the server has sent data.
  bool has_server_packet_ : 1 = false;
  bool has_remote_packet_ : 1 = false;
  bool has_second_remote_packet_ : 1 = false;
  bool is_confirmed_ : 1 = false;
  bool is_waiting_ : 1 = false;  ///< Confirmed under 750 ms ago: the session is probably on its way.
  /// An echo, verdict or TCP handshake, which a running flow cannot repeat. kTcp is no evidence for a later proof.
  Proof earlier_proof_ : 3 = Proof::kNone;
};

static_assert(sizeof(FlowEvidence) == 24);

}  // namespace seawall::tracker
