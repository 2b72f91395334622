#include "filter/admission/flow_cache.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "session/hint.h"

namespace seawall::filter {
namespace {

using Entry = FlowCache::Entry;
using EntryKind = FlowCache::EntryKind;
using Time = FlowCache::Time;

constexpr int kLoadLevelShift = 4;
constexpr int kRankShift = 6;
constexpr int kKindShift = 9;
constexpr int kOutOfStateShift = 11;
constexpr int kTimeShift = 12;
constexpr uint32_t kTimeMask = UINT32_MAX >> kTimeShift;
static_assert(FlowCache::kHandshakePacketCount < 1 << kLoadLevelShift);

/// By EntryKind.
constexpr std::array kLifetimes{FlowCache::kProvisionalLifetime,
                                FlowCache::to_time(get_hint_lifetime(HintKind::kExpectedReply)),
                                FlowCache::to_time(get_hint_lifetime(HintKind::kActiveFlow))};

static_assert(std::ranges::max(kLifetimes) == FlowCache::kProvisionalLifetime, "EntryPrefilter relies on it");

uint64_t pack_entry(uint64_t fingerprint, Entry entry, Time start) {
  return fingerprint << 32 | start << kTimeShift | static_cast<uint32_t>(entry.kind) << kKindShift |
         static_cast<uint32_t>(entry.rank) << kRankShift | uint32_t{entry.load_level} << kLoadLevelShift |
         uint32_t{entry.is_out_of_state} << kOutOfStateShift | entry.packet_count;
}

Entry unpack_entry(uint64_t word) {
  return {static_cast<EntryKind>(word >> kKindShift & 3), static_cast<Rank>(word >> kRankShift & 7),
          static_cast<LoadLevel>(word >> kLoadLevelShift & 3), static_cast<uint8_t>(word & 0xf),
          (word >> kOutOfStateShift & 1) != 0};
}

Time get_age(Time now, Time recorded, Time mask) {
  constexpr Time kClockSkewMax = FlowCache::Flow::kClockSkewMax;
  return std::max((now + kClockSkewMax - recorded) & mask, kClockSkewMax) - kClockSkewMax;
}

Time get_entry_age(uint64_t word, Time now) {
  return get_age(now, static_cast<uint32_t>(word) >> kTimeShift, kTimeMask);
}

bool is_expired(uint64_t word, Time now) {
  const Entry entry = unpack_entry(word);
  return word == 0 || get_entry_age(word, now) > kLifetimes[static_cast<size_t>(entry.kind)];
}

/// Returns how long only an entry of at most the same load level may evict `entry`. For a hint it exceeds the interval
/// of renewal. For a busy service it is one round trip, so that a flood holds few of the slots.
Time get_protected_age(Entry entry) {
  if (entry.kind != EntryKind::kProvisional) return 8 * 8;
  return entry.load_level <= 1 ? 5 * 8 : 8;
}

std::pair<int, int> get_value(uint64_t word, Time now) {
  const Entry entry = unpack_entry(word);
  const Time age = get_entry_age(word, now);
  return {age > get_protected_age(entry) ? 0 : 1 + kLoadLevelMax - entry.load_level, -static_cast<int>(age)};
}

}  // namespace

bool FlowCache::Flow::has_urgent_entry() const {
  const unsigned matches = match_entries();
  if (matches == 0) return false;
  const Entry entry = unpack_entry(line_->entries[std::countr_zero(matches)].load(std::memory_order_relaxed));
  return entry.kind != EntryKind::kProvisional || entry.is_in_handshake();
}

bool FlowCache::Flow::has_entry(EntryKind kind, Time now) const {
  const unsigned matches = match_entries();
  if (matches == 0) return false;
  const uint64_t word = line_->entries[std::countr_zero(matches)].load(std::memory_order_relaxed);
  return unpack_entry(word).kind == kind && !is_expired(word, now);
}

std::optional<Entry> FlowCache::Flow::touch_entry(Time now, Renewal renewal,
                                                  absl::FunctionRef<bool()> may_stay_verified) const {
  const unsigned matches = match_entries();
  if (matches == 0) return std::nullopt;
  std::atomic<uint64_t>& slot = line_->entries[std::countr_zero(matches)];
  uint64_t word = slot.load(std::memory_order_relaxed);
  if (word >> 32 != fingerprint_) return std::nullopt;
  // Neither write may undo a hint that another thread has just stored.
  if (is_expired(word, now)) {
    slot.compare_exchange_strong(word, 0, std::memory_order_relaxed);
    return std::nullopt;
  }
  const Entry entry = unpack_entry(word);
  const Time age = get_entry_age(word, now);
  uint64_t new_word = word;
  if (renewal == Renewal::kAll && age >= 8) {
    new_word = pack_entry(fingerprint_, entry, now);
  } else if (renewal == Renewal::kProvisional && entry.kind == EntryKind::kProvisional &&
             age >= kProvisionalRenewalAge) {
    // The priority is lowered, or an attacker could accumulate entries that outrank and displace new flows.
    Entry renewed_entry = entry;
    const bool is_verified = entry.rank == Rank::kVerified && may_stay_verified();
    renewed_entry.rank = is_verified ? Rank::kVerified : std::max(entry.rank, Rank::kRetry);
    renewed_entry.load_level = kLoadLevelMax;
    new_word = pack_entry(fingerprint_, renewed_entry, now);
  }
  new_word += entry.is_in_handshake() ? 1 : 0;
  if (new_word != word) slot.compare_exchange_strong(word, new_word, std::memory_order_relaxed);
  return entry;
}

void FlowCache::Flow::insert_entry(Entry entry, Time now) const {
  const uint64_t word = pack_entry(fingerprint_, entry, now);
  if (const unsigned matches = match_entries()) {
    std::atomic<uint64_t>& slot = line_->entries[std::countr_zero(matches)];
    const uint64_t stored = slot.load(std::memory_order_relaxed);
    if (is_expired(stored, now) || entry.kind >= unpack_entry(stored).kind) slot.store(word, std::memory_order_relaxed);
    return;
  }
  const auto get_slot_value = [now](const std::atomic<uint64_t>& slot) {
    return get_value(slot.load(std::memory_order_relaxed), now);
  };
  auto* victim = std::ranges::find_if(
      line_->entries, [now](const auto& slot) { return is_expired(slot.load(std::memory_order_relaxed), now); });
  if (victim == line_->entries.end()) {
    victim = std::ranges::min_element(line_->entries, {}, get_slot_value);
    if (get_slot_value(*victim).first > get_value(word, now).first) return;
  }
  victim->store(word, std::memory_order_relaxed);
}

FlowCache::Evidence FlowCache::Flow::record_repetition(std::atomic<uint32_t>& slot, Time now) const {
  const uint32_t word = pack_attempt(now);
  const uint32_t stored = slot.load(std::memory_order_relaxed);
  if ((stored ^ word) >> kAttemptFingerprintShift != 0) return Evidence::kNone;
  const Time age = get_age(now, stored, kAttemptTimeMask);
  if ((stored & kAnsweredFlag) != 0 && age <= kRetryAgeMax) return Evidence::kAnsweredChallenge;
  if (age < kRetryAgeMin) return Evidence::kEarlyRepetition;
  slot.store(word, std::memory_order_relaxed);
  return age <= kRetryAgeMax ? Evidence::kTimelyRetry : Evidence::kNone;
}

void FlowCache::Flow::store_attempt(uint32_t word, Time now) const {
  const AttemptScan scan = scan_attempts(now);
  const unsigned victims = scan.matching != 0 ? scan.matching : scan.replaceable;
  line_->attempts[victims != 0 ? std::countr_zero(victims) : (fingerprint_ >> 24) % kAttemptsPerLine].store(
      word, std::memory_order_relaxed);
}

}  // namespace seawall::filter
