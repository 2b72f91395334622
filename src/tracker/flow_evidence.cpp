#include "tracker/flow_evidence.h"

#include <algorithm>

#include "rules/model/reflector_ports.h"
#include "tracker/payload_hash.h"

namespace seawall::tracker {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kTimerShift = 4;
constexpr unsigned kTwoWayAgeShift = 7;
constexpr uint32_t kTimerSecond = FlowTime::to_units(1s) >> kTimerShift;
constexpr uint32_t kMatureAge = FlowTime::to_units(10s) >> kTwoWayAgeShift;
/// A longer silence ends a run of two-way traffic. Idle voice clients send every 5 s.
constexpr uint32_t kSilenceMax = FlowTime::to_units(6s);
constexpr uint32_t kTimerSilence = kSilenceMax >> kTimerShift;
/// With the packets of a new proof, a refused flow is then offered again within a second.
constexpr uint32_t kResubmissionAge = FlowTime::to_units(750ms) >> kTimerShift;

/// A session takes a few milliseconds. A filter favours a new flow's first 15 packets, which last a player about 200
/// ms.
constexpr uint32_t kEarlyReportAge = FlowTime::to_units(100ms) >> kTimerShift;

/// Counts the multiples of 2^shift that passed, so that many short intervals lose nothing to rounding.
uint32_t count_elapsed_units(FlowTime previous, FlowTime now, unsigned shift) {
  return ((now - previous) + previous.value % (1U << shift)) >> shift;
}

bool is_after(uint32_t sequence_number, uint32_t other) { return static_cast<int32_t>(sequence_number - other) > 0; }

/// Returns whether `port` is that of a service such as DNS or NTP. A NAT assigns ports from 1024 up.
bool is_look_up_port(uint16_t port) { return port < 1024 && rules::is_reflector_port(port); }

uint64_t make_token_slot(uint64_t token, bool is_outbound) { return token << 2U | 2U | (is_outbound ? 1U : 0U); }
bool is_server_token(uint64_t slot) { return (slot & 1U) != 0; }

}  // namespace

void FlowEvidence::advance_time(FlowTime previous, FlowTime now) {
  if (now - previous > (is_confirmed_ ? kSilenceMax : kLifetime)) return discard_evidence();
  timer_ = std::min(timer_ + count_elapsed_units(previous, now, kTimerShift), kTimerSilence + 1);
  is_waiting_ = is_waiting_ && timer_ < kResubmissionAge;
  if (!is_confirmed_) return;
  two_way_age_ = std::min(two_way_age_ + count_elapsed_units(previous, now, kTwoWayAgeShift), kMatureAge);
  if (timer_ > kTimerSilence) two_way_age_ = 0;
}

void FlowEvidence::discard_evidence() {
  const bool had_tcp_handshake = earlier_proof_ == Proof::kTcp;
  *this = {};
  if (had_tcp_handshake) earlier_proof_ = Proof::kTcp;
}

// The server's packets can cause a report too, because a flood may already keep the client's from passing.
uint32_t FlowEvidence::count_active_packet(bool is_outbound) {
  payload_hash_ += is_outbound || (payload_hash_ & kPacketCountMask) == kPacketCountMask ? 0 : 1;
  const uint32_t packet_count = payload_hash_ & kPacketCountMask;
  const uint32_t flag = is_waiting_ ? kEarlyReportFlag : kFinalReportFlag;
  const uint32_t packet_count_min = is_waiting_ || is_outbound ? 2 : 1;
  if ((payload_hash_ & flag) != 0 || packet_count < packet_count_min) return 0;
  if (is_waiting_ && timer_ <= kEarlyReportAge) return 0;
  payload_hash_ |= flag;
  // After the wait, a server's segment restarts the timer, which may then be 0.
  const uint32_t age = is_waiting_ ? timer_ : std::max<uint32_t>(timer_, kResubmissionAge);
  return std::max(packet_count * kTimerSecond / age, 1U);
}

void FlowEvidence::add_summary(const FlowSummary& summary, bool is_late) {
  if (summary.key.transport == Transport::kTcp) {
    if (!is_waiting_) add_tcp_summary(summary);
    return;
  }
  if (earlier_proof_ == Proof::kNone) {
    has_distinct_payloads_ = has_distinct_payloads_ || (!summary.is_outbound && has_distinct_token(summary));
    if (summary.has_token && summary.token != kUnusableToken) add_udp_token(summary.token, summary.is_outbound);
    if (summary.has_token && summary.is_outbound && !is_confirmed_) two_way_age_ = 0;
    has_handshake_ = has_handshake_ || summary.is_handshake;
    has_distinct_payloads_ = has_distinct_payloads_ || summary.is_upgrade;
  }
  if (!is_waiting_) add_udp_packet(summary, is_late);
}

void FlowEvidence::add_tcp_summary(const FlowSummary& summary) {
  if (!is_confirmed_ && summary.is_no_login && (summary.is_outbound || two_way_age_ < kAcceptedSegmentCount)) {
    two_way_age_ = summary.is_outbound ? kOwnConnectionMark : kStatusRequestMark;
  } else if (!is_confirmed_ && two_way_age_ < kAcceptedSegmentCount) {
    const bool is_new_data = summary.is_outbound && !summary.is_handshake && !summary.is_bare_acknowledgement &&
                             is_after(static_cast<uint32_t>(summary.token), tcp_.segment_ends[1]);
    two_way_age_ =
        !summary.is_outbound && summary.is_handshake ? kAcceptedSegmentCount : two_way_age_ + (is_new_data ? 1 : 0);
  }
  if (summary.is_outbound) {
    add_tcp_segment(summary);
  } else {
    add_tcp_acknowledgement(static_cast<uint32_t>(summary.token));
  }
  const auto& [ends, acknowledgements] = tcp_;
  has_matching_token_ = has_both_directions() && std::ranges::find_first_of(ends, acknowledgements) != ends.end();
}

void FlowEvidence::add_tcp_acknowledgement(uint32_t number) {
  NumberPair& acknowledgements = tcp_.acknowledgements;
  // Until the server has sent data, a real remote has only one number to acknowledge.
  if (!has_distinct_payloads_ && (!has_remote_packet_ || std::ranges::count(acknowledgements, number) == 0)) {
    if (try_count_ == kTryCountMax) return;
    ++try_count_;
  }
  acknowledgements = {has_remote_packet_ ? acknowledgements[0] : number, number};
  has_remote_packet_ = true;
}

void FlowEvidence::add_tcp_segment(const FlowSummary& summary) {
  const auto number = static_cast<uint32_t>(summary.token);
  NumberPair& ends = tcp_.segment_ends;
  // In a bulk transfer the latest segment is never the acknowledged one, so the first stays until the acknowledgements
  // pass it, for a round trip of up to kSilenceMax.
  const bool is_passed = has_remote_packet_ && is_after(tcp_.acknowledgements[1], ends[0]);
  const bool is_transfer = has_remote_packet_ && !summary.is_handshake && is_after(number, ends[0]) &&
                           (!is_passed || (!has_handshake_ && !summary.is_bare_acknowledgement));
  if (!has_server_packet_ || timer_ >= (is_transfer ? kTimerSilence : kTimerSecond)) {
    if (!has_server_packet_ || number != ends[0]) try_count_ = 0;
    ends = {number, number};
    has_server_packet_ = true;
    timer_ = 0;
  } else if (is_passed && !has_handshake_) {
    // Delayed acknowledgements skip every second segment, so the choice of the next one alternates.
    server_payload_hash_ ^= 1U;
    ends = {server_payload_hash_ != 0 ? ends[1] : number, number};
    timer_ = 0;
  } else {
    ends[1] = number;
  }
  // A keepalive probe is numbered one below what its answer acknowledges (RFC 9293, section 3.8.4).
  if (summary.is_bare_acknowledgement && !summary.is_handshake && ends[0] == ends[1]) ++ends[1];
  has_handshake_ = has_handshake_ || summary.is_handshake;
  has_distinct_payloads_ = has_distinct_payloads_ || (!summary.is_handshake && !summary.is_bare_acknowledgement);
}

// A truncated copy without a token may stem from a packet with one.
bool FlowEvidence::has_distinct_token(const FlowSummary& summary) const {
  if (!summary.has_token) return try_count_ != 0 && ShortPayloadHash::from_hash(summary.payload_hash).is_whole();
  if (try_count_ == 0) return has_remote_packet_ && ShortPayloadHash{payload_hash_}.is_whole();
  return std::ranges::any_of(udp_tokens_, [&](uint64_t slot) {
    return slot != 0 && !is_server_token(slot) && slot != make_token_slot(summary.token, false);
  });
}

void FlowEvidence::add_udp_token(uint64_t token, bool is_outbound) {
  const uint64_t tagged = make_token_slot(token, is_outbound);
  if (std::ranges::count(udp_tokens_, tagged) != 0) return;
  if (try_count_ == kTryCountMax) {  // Guessing starts again only against a new token.
    if (!is_outbound) return;
    udp_tokens_ = {};
    try_count_ = 0;
  }
  if (!is_outbound) ++try_count_;
  has_matching_token_ = has_matching_token_ || std::ranges::count(udp_tokens_, tagged ^ 1U) != 0;

  // A remote token matters only if the server's copy is delayed, so it never displaces one of the server's.
  auto& [first, latest] = udp_tokens_;
  if (first == 0 || (latest != 0 && !is_server_token(first) && (is_outbound || is_server_token(latest)))) {
    first = tagged;
  } else if (is_outbound || !is_server_token(latest)) {
    latest = tagged;
  }
}

void FlowEvidence::add_udp_packet(const FlowSummary& summary, bool is_late) {
  if (summary.is_outbound) {
    has_server_packet_ = true;
    return;
  }
  static_assert(ShortPayloadHash::kBitCount == kPayloadHashBitCount);
  const auto payload_hash = ShortPayloadHash::from_hash(summary.payload_hash);
  if (has_remote_packet_) {
    const bool is_distinct = payload_hash.is_distinct_from({payload_hash_});
    if (!is_distinct && (timer_ < kTimerSecond || is_late)) return;
    has_distinct_payloads_ = has_distinct_payloads_ || is_distinct;
    if (!is_look_up_port(summary.key.remote_port) || has_ignored_remote_packet_) {
      has_second_remote_packet_ = true;
      return;
    }
    has_ignored_remote_packet_ = true;
  }
  has_remote_packet_ = true;
  payload_hash_ = payload_hash.value;
  timer_ = 0;
}

Proof FlowEvidence::find_strong_proof(Transport transport) const {
  if (transport == Transport::kTcp) return has_matching_token_ ? Proof::kTcp : Proof::kNone;
  if (earlier_proof_ != Proof::kNone) return has_exchange() ? earlier_proof_ : Proof::kNone;
  // Two distinct remote packets keep one spoofed packet harmless even if the server copies its token from it.
  if (has_distinct_payloads_ && has_matching_token_) return Proof::kEcho;
  if (has_handshake_ && (has_remote_packet_ || has_distinct_payloads_)) return Proof::kVerdict;
  return Proof::kNone;
}

bool FlowEvidence::is_mature() const { return is_confirmed_ && two_way_age_ >= kMatureAge; }

bool FlowEvidence::try_repair(const FlowSummary& summary) {
  if (is_confirmed_) return true;  // Its session was refused, and it has kept running.
  const bool is_repeated = two_way_age_ != 0 && summary.payload_hash == server_payload_hash_;
  if (!summary.is_outbound || summary.has_token || is_repeated || timer_ < kTimerSecond) return false;
  server_payload_hash_ = summary.payload_hash;
  has_second_remote_packet_ = false;
  timer_ = 0;
  return ++two_way_age_ >= (udp_tokens_[0] != 0 ? kRoundCountWithToken : kRoundCountWithoutToken);
}

bool FlowEvidence::has_accepted_other_token(const FlowSummary& summary) const {
  return summary.is_outbound && !summary.has_token && try_count_ >= 2 &&
         std::ranges::any_of(udp_tokens_, is_server_token);
}

void FlowEvidence::record_confirmation(Proof proof) {
  if (proof == Proof::kEcho || proof == Proof::kVerdict || (proof == Proof::kTcp && has_handshake_)) {
    earlier_proof_ = proof;
  }
  if (proof == Proof::kTcp) has_matching_token_ = has_handshake_ = false;
  has_server_packet_ = has_remote_packet_ = has_second_remote_packet_ = false;
  payload_hash_ = is_confirmed_ ? kEarlyReportFlag : 0;
  if (!is_confirmed_) two_way_age_ = 0;
  is_confirmed_ = is_waiting_ = true;
  timer_ = 0;
}

}  // namespace seawall::tracker
