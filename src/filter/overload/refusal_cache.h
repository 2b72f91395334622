#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>

#include "filter/admission/challenge.h"
#include "filter/admission/traffic_class.h"
#include "filter/limits/token_bucket.h"
#include "rules/lookup/rule_set.h"

namespace seawall::filter {

/// One worker's direct-mapped cache of the targets whose budgets have just refused a first attempt. A target is a
/// destination address, port, protocol and set of TCP flags. The next first attempts get the same reason without a
/// look-up of their server, service and budgets. Tokens that accrue meanwhile go to the attempts after the entry
/// expires.
class RefusalCache {
 public:
  /// Clears the cache if `rules` have changed, because entries refer to their profiles.
  void begin_batch(const rules::RuleSet& rules, BucketTime now) {
    const std::pair identity{&rules, rules.get_version()};
    if (std::exchange(rule_identity_, identity) != identity) entries_ = {};
    now_ = now;
  }

  bool is_empty() const { return now_ >= last_expiry_; }

  /// `packet` goes to an open port with `profile`.
  void insert_refusal(const Packet& packet, const rules::Profile& profile, Reason reason) {
    Entry& entry = entries_[compute_index(packet)];
    if (!entry.matches(packet)) entry = {packet.destination, &profile, pack_service(packet)};
    tags_[compute_index(packet)] = compute_tag(packet);
    const size_t kind = get_kind(packet, profile);
    entry.reasons[kind] = reason;
    entry.expiries[kind] = last_expiry_ = now_ + kLifetime;
  }

  /// A quick test: if it is false, find_reason finds nothing.
  bool may_contain(const Packet& packet) const { return tags_[compute_index(packet)] == compute_tag(packet); }

  std::optional<Reason> find_reason(const Packet& packet) const {
    const Entry& entry = entries_[compute_index(packet)];
    if (!entry.matches(packet)) return std::nullopt;
    const size_t kind = get_kind(packet, *entry.profile);
    return now_ < entry.expiries[kind] ? std::optional(entry.reasons[kind]) : std::nullopt;
  }

 private:
  static constexpr int kIndexBitCount = 10;
  /// Well below the debt that separates two priorities.
  static constexpr BucketTime kLifetime = kBucketSecond / 250;

  struct Entry {
    Address destination;
    const rules::Profile* profile = nullptr;
    uint64_t service = 0;
    // By get_kind.
    std::array<BucketTime, 4> expiries{};
    std::array<Reason, 4> reasons{};

    bool matches(const Packet& packet) const {
      return ((destination.high ^ packet.destination.high) | (destination.low ^ packet.destination.low) |
              (service ^ pack_service(packet))) == 0;
    }
  };

  /// Never 0, so that no packet matches an unused entry.
  static uint64_t pack_service(const Packet& packet) {
    return (static_cast<uint64_t>(packet.fragment) + 1) << 32 | uint32_t{packet.destination_port} << 16 |
           uint32_t{packet.protocol} << 8 | packet.tcp_flags;
  }

  /// Tells apart the packets of one target whose payload or source port gives them another budget or rank.
  static size_t get_kind(const Packet& packet, const rules::Profile& profile) {
    if (packet.protocol != kProtocolUdp) return 0;
    if (profile.is_query(packet.get_payload(), packet.payload_length)) return is_a2s_request(packet) ? 3 : 2;
    return may_start_udp_flow(packet, profile) ? 0 : 1;
  }

  /// Needs no key: a collision only sends packets through the ordinary stages.
  static uint64_t hash_target(const Packet& packet) {
    constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
    const uint64_t sum = packet.destination.high + packet.destination.low + (pack_service(packet) << 24);
    return sum * kGoldenRatio;
  }
  static size_t compute_index(const Packet& packet) { return hash_target(packet) >> (64 - kIndexBitCount); }
  static uint8_t compute_tag(const Packet& packet) {
    return static_cast<uint8_t>(hash_target(packet) >> (56 - kIndexBitCount));
  }

  /// Packets to other targets read only these, which stay in the processor's cache.
  std::array<uint8_t, size_t{1} << kIndexBitCount> tags_{};
  std::array<Entry, size_t{1} << kIndexBitCount> entries_{};
  std::pair<const rules::RuleSet*, uint64_t> rule_identity_;
  BucketTime now_ = 0;
  BucketTime last_expiry_ = 0;
};

}  // namespace seawall::filter
