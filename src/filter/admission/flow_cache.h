#pragma once

#include <absl/functional/function_ref.h>
#include <emmintrin.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <optional>

#include "base/branchless.h"
#include "base/huge_array.h"
#include "base/keyed_hash.h"
#include "base/prefetch.h"
#include "base/time.h"
#include "filter/admission/rank.h"

namespace seawall::filter {

/// What a filter remembers about flows that are not sessions, in fixed memory that all its threads share.
///
/// A flow's keyed hash selects one cache line, so a look-up is one memory read. The line has separate slots for
/// admitted flows and for refused attempts, so a refused flood cannot displace an admitted player. Each slot is one
/// self-contained word, so accesses are relaxed: a race loses at most one record, which costs one retry.
class FlowCache {
 public:
  /// The cache's clock, in eighths of a second.
  using Time = uint32_t;
  static constexpr Time to_time(Duration duration) { return static_cast<Time>(duration.count() / 125'000'000); }
  static Time to_time(Instant now) { return to_time(now.time_since_epoch()); }

  static constexpr Time kProvisionalLifetime = 15 * 8;
  /// A provisional flow's packet renews an entry of this age, so the flow passes until it is idle for 10 to 15 s.
  static constexpr Time kProvisionalRenewalAge = 5 * 8;
  static constexpr Time kRetryAgeMin = 2;
  static constexpr Time kRetryAgeMax = 10 * 8;
  /// A provisional flow counts as being in its handshake for this many packets.
  static constexpr uint8_t kHandshakePacketCount = 15;

  /// Why a flow passes. A later kind replaces an earlier one.
  enum class EntryKind : uint8_t { kProvisional, kExpectedReply, kActiveFlow };

  struct Entry {
    EntryKind kind = EntryKind::kProvisional;
    Rank rank = Rank::kUnranked;
    LoadLevel load_level = 0;  ///< Of its service at its admission.
    uint8_t packet_count = 1;  ///< At most kHandshakePacketCount.
    /// A TCP segment without SYN created the entry, so `flows_per_second` has not admitted the flow.
    bool is_out_of_state = false;

    bool is_in_handshake() const { return packet_count < kHandshakePacketCount; }
  };

  /// What a flow has shown since its previous attempt.
  enum class Evidence : uint8_t { kNone, kEarlyRepetition, kTimelyRetry, kAnsweredChallenge };

  /// The kinds of entries that a packet renews.
  enum class Renewal : uint8_t { kNone, kProvisional, kAll };

  class Flow;

  /// 64 MiB, for 4 million admitted flows and 8 million refused attempts.
  static constexpr size_t kDefaultLineCount = size_t{1} << 20;

  explicit FlowCache(size_t line_count) : lines_(line_count) {}

  /// Reads no memory of the cache.
  Flow locate_flow(uint64_t flow_hash) const;
  void prefault_memory() const { lines_.prefault(); }

 private:
  static constexpr size_t kAttemptsPerLine = 8;

  struct alignas(64) Line {
    /// From the high bits: fingerprint (32), start of the lifetime (20), out of state (1), kind (2), rank (3),
    /// load level (2), packets (4).
    std::array<std::atomic<uint64_t>, 4> entries;
    /// From the high bits: fingerprint (20), answered the challenge (1), time (11).
    std::array<std::atomic<uint32_t>, kAttemptsPerLine> attempts;
  };

  HugeArray<Line> lines_;
};

/// One flow's line of the cache. What every packet of a flood runs is inline.
///
/// Vector loads race with other workers' stores, but each aligned word is read whole, and a matching slot is loaded
/// again atomically.
class FlowCache::Flow {
 public:
  Flow() = default;
  Flow(Line& line, uint64_t flow_hash) : line_(&line), fingerprint_(static_cast<uint32_t>(flow_hash) | 1) {}

  void prefetch() const { prefetch_memory(line_); }

  /// Also true for an entry that has expired.
  bool may_have_entry() const { return match_entries() != 0; }

  /// Returns whether the flow is hinted or still in its handshake. The entry may have expired.
  bool has_urgent_entry() const;
  /// Returns whether the flow has an unexpired entry of `kind`, and counts no packet.
  bool has_entry(EntryKind kind, Time now) const;

  /// Returns the flow's unexpired entry, and then counts a packet. Renewal::kAll is for when no tracker renews hints.
  /// Renewal::kProvisional lowers the rank to Rank::kRetry, unless it is Rank::kVerified and `may_stay_verified`
  /// agrees.
  std::optional<Entry> touch_entry(Time now, Renewal renewal, absl::FunctionRef<bool()> may_stay_verified) const;
  std::optional<Entry> touch_entry(Time now) const {
    return touch_entry(now, Renewal::kNone, [] { return false; });
  }

  /// In a full line, the new entry replaces the oldest one, but never a recent one of a lower load level. So a flooded
  /// service does not evict the handshake of a quiet one.
  void insert_entry(Entry entry, Time now) const;

  /// Records an attempt that met contention, and returns the evidence of the earlier ones. In an overload some flows
  /// are remembered for long enough, instead of all for too short a time.
  Evidence record_attempt(Time now) const {
    const AttemptScan scan = scan_attempts(now);
    if (scan.matching != 0) return record_repetition(line_->attempts[std::countr_zero(scan.matching)], now);
    store_first_attempt(scan, now);
    return Evidence::kNone;
  }
  /// The same, if the cache knows nothing of the flow. Otherwise it changes nothing and returns false.
  bool try_record_first_attempt(Time now) const {
    const AttemptScan scan = scan_attempts(now);
    if ((scan.matching | match_entries()) != 0) return false;
    store_first_attempt(scan, now);
    return true;
  }
  /// Makes the flow's next attempt a timely retry, however soon it comes.
  void backdate_attempt(Time now) const { store_attempt(pack_attempt(now - kRetryAgeMin), now); }
  void record_challenge_answer(Time now) const { store_attempt(pack_attempt(now) | kAnsweredFlag, now); }

  /// Workers read the clock at different moments, so a record can be this far in another worker's future.
  static constexpr Time kClockSkewMax = 2;

 private:
  static constexpr int32_t kAttemptTimeMask = 0x7ff;
  static constexpr uint32_t kAnsweredFlag = 1U << 11;
  static constexpr int kAttemptFingerprintShift = 12;

  /// One bit per slot of attempts.
  struct AttemptScan {
    unsigned matching;
    unsigned replaceable;
  };

  uint32_t pack_attempt(Time now) const { return fingerprint_ << kAttemptFingerprintShift | (now & kAttemptTimeMask); }

  /// Returns one bit per slot of entries.
  [[gnu::no_sanitize_thread]] unsigned match_entries() const {
    const auto* words = reinterpret_cast<const __m128*>(&line_->entries);
    const __m128i fingerprints = _mm_castps_si128(_mm_shuffle_ps(words[0], words[1], _MM_SHUFFLE(3, 1, 3, 1)));
    return _mm_movemask_ps(
        _mm_castsi128_ps(_mm_cmpeq_epi32(fingerprints, _mm_set1_epi32(static_cast<int>(fingerprint_)))));
  }

  [[gnu::no_sanitize_thread]] AttemptScan scan_attempts(Time now) const {
    using Words = uint32_t __attribute__((vector_size(16), may_alias));
    using SignedWords = int32_t __attribute__((vector_size(16)));
    const auto* words = reinterpret_cast<const Words*>(&line_->attempts);
    const auto find_matching = [this](Words slots) {
      return reinterpret_cast<__m128i>((slots ^ fingerprint_ << kAttemptFingerprintShift) >> kAttemptFingerprintShift ==
                                       0);
    };
    const auto find_replaceable = [now](Words slots, SignedWords ages_max) {
      const auto ages = reinterpret_cast<SignedWords>((now + kClockSkewMax - slots) & kAttemptTimeMask);
      return reinterpret_cast<__m128i>((ages > ages_max + int32_t{kClockSkewMax}) | (slots == 0));
    };
    // Most clients retry soon, so the last two slots, which only a crowded line uses, are reused after 4 s and 1.5 s.
    constexpr int32_t kFull = kRetryAgeMax;
    const unsigned bits = _mm_movemask_epi8(
        _mm_packs_epi16(_mm_packs_epi32(find_matching(words[0]), find_matching(words[1])),
                        _mm_packs_epi32(find_replaceable(words[0], SignedWords{kFull, kFull, kFull, kFull}),
                                        find_replaceable(words[1], SignedWords{kFull, kFull, 32, 12}))));
    return {bits & 0xff, bits >> 8};
  }

  void store_first_attempt(AttemptScan scan, Time now) const {
    // In an overload about every second line has no room, so a branch would be unpredictable.
    std::atomic<uint32_t> discarded;
    const std::array slots{&discarded, &line_->attempts[std::countr_zero(scan.replaceable | 0x80)]};
    slots[to_opaque_count(scan.replaceable != 0)]->store(pack_attempt(now), std::memory_order_relaxed);
  }
  Evidence record_repetition(std::atomic<uint32_t>& slot, Time now) const;
  void store_attempt(uint32_t word, Time now) const;

  Line* line_ = nullptr;
  uint32_t fingerprint_ = 0;  ///< Odd, because 0 marks an unused slot.
};

inline FlowCache::Flow FlowCache::locate_flow(uint64_t flow_hash) const {
  return {lines_[reduce_to_range(flow_hash, lines_.size())], flow_hash};
}

}  // namespace seawall::filter
