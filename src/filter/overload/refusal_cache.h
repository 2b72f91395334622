#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "filter/admission/budget_charger.h"
#include "filter/admission/challenge.h"
#include "filter/admission/traffic_class.h"
#include "filter/limits/token_bucket.h"
#include "filter/packet_batch.h"
#include "packet/parser.h"
#include "rules/lookup/rule_set.h"

namespace seawall::filter {

/// One worker's direct-mapped cache of the targets whose budgets have just refused a first attempt. A target is a
/// destination address, port, protocol and set of TCP flags. The next first attempts get the same reason without a
/// look-up of their server, service and budgets. Tokens that accrue meanwhile go to the attempts after the entry
/// expires. A refused SYN is still challenged, from tokens that its entry leases.
class RefusalCache {
 public:
  /// Clears the cache if `rules` have changed, because entries refer to their profiles.
  void begin_batch(const rules::RuleSet& rules, BucketTime now) {
    const std::pair identity{&rules, rules.get_version()};
    if (std::exchange(rule_identity_, identity) != identity) entries_ = {};
    now_ = now;
  }

  bool is_empty() const { return now_ >= last_expiry_; }

  /// `candidate` goes to an open port. `reason` is why it was not admitted, whether or not it was then challenged.
  void insert_refusal(const Candidate& candidate, Reason reason) {
    const Packet& packet = *candidate.packet;
    const rules::Profile& profile = *candidate.service->profile;
    const uint64_t target = pack_target(digest_address(packet.destination), packet.destination_port,
                                        rules::HeaderScreen::get_kind(packet), !packet.is_ipv4());
    Entry& entry = entries_[compute_index(target)];
    if (entry.target != target || entry.destination != packet.destination) {
      const bool has_patterns =
          !profile.queries.get_patterns().empty() || !profile.first_packets.get_patterns().empty();
      entry = {target, packet.protocol == kProtocolUdp && has_patterns ? &profile : nullptr, packet.destination};
      challenges_[compute_index(target)].leased_count = 0;
    }
    if (is_initial_syn(packet) && candidate.service->limits->tcp_challenge) {
      Challenges& challenges = challenges_[compute_index(target)];
      challenges = {challenges.leased_count, 0, reason, candidate, packet};
      challenges.candidate.packet = &challenges.packet;
      reason = Reason::kChallenged;
    }
    last_expiry_ = now_ + kLifetime;
    const size_t variant = entry.get_variant(
        packet.source_port, [&] { return packet.get_payload(); }, [&] { return is_a2s_request(packet); });
    entry.refusals[variant] = (last_expiry_ & ~kReasonMask) | static_cast<BucketTime>(reason);
  }

  /// Looks up a packet of `batch` whose key is of the family, and sets `reason` if it returns true.
  /// Reason::kChallenged needs charge_challenge.
  template <bool IsIpv6>
  [[gnu::always_inline]] bool try_find_reason(const PacketBatch& batch, size_t index, Reason& reason) const {
    const uint64_t target = pack_target(batch, index, IsIpv6);
    const Entry& entry = entries_[compute_index(target)];
    if (entry.target != target || (IsIpv6 && entry.destination != batch.get_addresses<true>(index).second)) {
      return false;
    }
    const BucketTime refusal = entry.refusals[entry.get_variant(
        batch.get_source_port(index), [&] { return batch.get_payload(index); },
        [&] { return is_a2s_datagram(batch.datagrams[index]); })];
    if (now_ >= refusal) return false;
    reason = static_cast<Reason>(refusal & kReasonMask);
    return true;
  }

  /// Returns Reason::kChallenged, or the packet's refusal if it gets no challenge.
  template <bool IsIpv6>
  [[gnu::always_inline]] Reason charge_challenge(const PacketBatch& batch, size_t index, BudgetCharger& charger) {
    Challenges& challenges = challenges_[compute_index(pack_target(batch, index, IsIpv6))];
    if (challenges.leased_count == 0) [[unlikely]] {
      if (challenges.exhaustion_time != now_) challenges.leased_count = charger.lease_challenges(challenges.candidate);
      if (challenges.leased_count == 0) {
        challenges.exhaustion_time = now_;
        return challenges.refusal;
      }
    }
    const bool is_valid = is_valid_source(batch.get_addresses<IsIpv6>(index).first);
    challenges.leased_count -= is_valid ? 1 : 0;
    return is_valid ? Reason::kChallenged : challenges.refusal;
  }

 private:
  static constexpr int kIndexBitCount = 10;
  /// Well below the debt that separates two priorities.
  static constexpr BucketTime kLifetime = kBucketSecond / 250;
  static constexpr BucketTime kReasonMask = UINT8_MAX;

  struct alignas(64) Entry {
    uint64_t target = 0;
    const rules::Profile* profile = nullptr;  ///< Null if the payload does not matter.
    Address destination;
    std::array<BucketTime, 4> refusals{};  ///< By variant: the expiry, with the reason in its lowest bits.

    /// Tells apart the packets of one target whose payload or source port gives them another budget or rank.
    [[gnu::always_inline]] size_t get_variant(uint16_t source_port, auto get_payload, auto is_a2s) const {
      if (profile != nullptr) {
        const ByteView payload = get_payload();
        if (profile->is_query(payload, payload.size())) return is_a2s() ? 3 : 2;
        if (!profile->is_valid_first_packet(payload, payload.size())) return 1;
      }
      return rules::is_reflector_port(source_port) ? 1 : 0;
    }
  };

  /// How the refused SYNs of an entry are challenged.
  struct Challenges {
    uint32_t leased_count;
    BucketTime exhaustion_time;  ///< Of the last batch in which the budgets had no challenge left.
    Reason refusal;
    Candidate candidate;  ///< Selects the budgets.
    Packet packet;        ///< Of `candidate`. Its pointers are invalid.
  };

  [[gnu::noinline]] static bool is_a2s_datagram(ByteView datagram) {
    Packet packet{};
    return parse_datagram(datagram, packet) == ParseResult::kOk && is_a2s_request(packet);
  }

  /// Never 0, so that no packet matches an unused entry.
  static uint64_t pack_target(uint32_t destination_digest, uint16_t port, uint16_t kind, bool is_ipv6) {
    return uint64_t{destination_digest} << 32 | (uint32_t{port} << 16 | (kind + (is_ipv6 ? 0x8000 : 0x4000)));
  }

  static uint64_t pack_target(const PacketBatch& batch, size_t index, bool is_ipv6) {
    return pack_target(batch.get_destination_digest(index), batch.get_destination_port(index),
                       batch.headers[index].kind, is_ipv6);
  }

  /// Needs no key: a collision only sends packets through the ordinary stages.
  static size_t compute_index(uint64_t target) {
    constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
    return target * kGoldenRatio >> (64 - kIndexBitCount);
  }

  std::array<Entry, size_t{1} << kIndexBitCount> entries_{};
  std::array<Challenges, size_t{1} << kIndexBitCount> challenges_{};  ///< Parallel to entries_.
  std::pair<const rules::RuleSet*, uint64_t> rule_identity_;
  BucketTime now_ = 0;
  BucketTime last_expiry_ = 0;
};

}  // namespace seawall::filter
