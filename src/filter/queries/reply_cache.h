#pragma once

#include <array>
#include <atomic>

#include "base/huge_array.h"
#include "base/keyed_hash.h"
#include "base/time.h"
#include "filter/queries/query_protocol.h"

namespace seawall::filter {

/// The servers' replies to probes, in fixed memory that is committed on first use. One thread writes it, and the
/// workers read it without a lock.
class ReplyCache {
 public:
  static constexpr size_t kSlotCount = 16384;
  /// After this time without a reply, a server counts as dead.
  static constexpr std::chrono::seconds kLifetime{5};

  /// What is known about one QueryKey. The words of a reply are under a sequence lock. The other members are
  /// independent: a mismatch between them costs one probe.
  class Slot {
   public:
    bool is_fresh(Instant now) const { return now < get_reply_time() + kLifetime; }
    Instant get_reply_time() const { return reply_time_.load(std::memory_order_relaxed); }
    /// Returns when the server last challenged a probe.
    Instant get_challenge_time() const { return challenge_time_.load(std::memory_order_acquire); }
    ProbeToken get_challenged_token() const { return {challenged_token_.load(std::memory_order_relaxed)}; }
    uint32_t get_cookie() const { return cookie_.load(std::memory_order_relaxed); }

    void store_challenge(ProbeToken token, uint32_t cookie, Instant now);
    /// The reply is `head`, the bytes that are copied from a query, and `tail`.
    void store_reply(ByteView head, ByteView tail, Instant now);
    /// Forgets the reply and the challenge.
    void clear() { assign_key(0); }

   private:
    friend class ReplyCache;

    void assign_key(uint64_t key_hash);
    template <typename Write>
    void write_locked(Write write);

    std::atomic<uint64_t> key_hash_;
    std::atomic<Instant> reply_time_;
    std::atomic<Instant> challenge_time_;
    std::atomic<uint64_t> challenged_token_;
    std::atomic<uint32_t> cookie_;
    std::atomic<uint32_t> sequence_;  ///< Odd during a write.
    std::atomic<uint16_t> head_size_;
    std::atomic<uint16_t> size_;
    std::array<std::atomic<uint64_t>, kProbeReplySizeMax / sizeof(uint64_t)> words_;
  };

  explicit ReplyCache(const KeyedHash& hash) : hash_(hash) {}

  const Slot* find_slot(const QueryKey& key) const { return find_slot(hash_key(key)); }

  /// Sets `reply` to the fresh reply for `key`, with `copied_bytes` in it. Returns false if there is none.
  bool read_reply(const QueryKey& key, ByteView copied_bytes, Instant now, QueryPayload& reply) const;

  /// Only for the writer. A new key replaces the least recently written one of its set.
  Slot& find_or_insert_slot(const QueryKey& key);

 private:
  static constexpr size_t kWayCount = 8;
  using Set = std::array<Slot, kWayCount>;

  /// Never 0, which marks an unused slot.
  uint64_t hash_key(const QueryKey& key) const {
    return hash_(std::array{key.server.address.high, key.server.address.low, key.query_index << 16 | key.server.port}) |
           1;
  }
  Set& get_set(uint64_t key_hash) const { return sets_[reduce_to_range(key_hash, sets_.size())]; }
  Slot* find_slot(uint64_t key_hash) const;

  const KeyedHash& hash_;
  HugeArray<Set> sets_{kSlotCount / kWayCount};
};

}  // namespace seawall::filter
