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

  /// What is known about one QueryKey, with the first datagram of its reply. Each further datagram has a slot of its
  /// own. A datagram is under a sequence lock. The other members are independent: a mismatch between them costs one
  /// probe.
  class Slot {
   public:
    bool is_fresh(Instant now) const { return now < get_reply_time() + kLifetime; }
    Instant get_reply_time() const { return reply_time_.load(std::memory_order_relaxed); }
    /// Returns when the server last sent a probe something other than a challenge.
    Instant get_answer_time() const { return answer_time_.load(std::memory_order_relaxed); }
    /// Returns whether the server answers the query, but not in a way that can be cached.
    bool is_uncacheable(Instant now) const { return !is_fresh(now) && now < get_answer_time() + kLifetime; }
    /// Returns Instant::min() if nothing was stored under the slot's current key.
    Instant get_write_time() const { return std::max(get_answer_time(), get_challenge_time()); }
    /// Returns when the server last challenged a probe.
    Instant get_challenge_time() const { return challenge_time_.load(std::memory_order_acquire); }
    ProbeToken get_challenged_token() const { return {challenged_token_.load(std::memory_order_relaxed)}; }
    uint32_t get_cookie() const { return cookie_.load(std::memory_order_relaxed); }

    void store_challenge(ProbeToken token, uint32_t cookie, Instant now);
    void record_answer(Instant time) {
      answer_time_.store(std::max(time, get_answer_time()), std::memory_order_relaxed);
    }
    void remove_reply() { reply_time_.store(Instant::min(), std::memory_order_relaxed); }
    /// Forgets the reply and the challenge.
    void clear() { assign_key(0); }

   private:
    friend class ReplyCache;

    /// Describes the datagram of a slot.
    struct Header {
      uint32_t version;         ///< Equal for the datagrams of one reply.
      uint16_t head_size : 12;  ///< The bytes before those that are copied from a query.
      uint16_t datagram_count : 4;
      uint16_t size;
    };

    void assign_key(uint64_t key_hash);
    void store_datagram(ByteView payload, Header header, Instant time);
    /// Returns nothing if the slot has no fresh datagram for `key_hash`.
    std::optional<Header> read_datagram(uint64_t key_hash, Instant now, QueryPayload& payload) const;
    template <typename Write>
    void write_locked(Write write);

    std::atomic<uint64_t> key_hash_;
    std::atomic<Instant> reply_time_;
    std::atomic<Instant> challenge_time_;
    std::atomic<Instant> answer_time_;
    std::atomic<uint64_t> challenged_token_;
    std::atomic<uint32_t> cookie_;
    std::atomic<uint32_t> sequence_;  ///< Odd during a write.
    std::atomic<Header> header_;
    std::array<std::atomic<uint64_t>, kProbeReplySizeMax / sizeof(uint64_t)> words_;
  };

  explicit ReplyCache(const KeyedHash& hash) : hash_(hash) {}

  const Slot* find_slot(const QueryKey& key) const { return find_slot(hash_key(key)); }

  /// Sets `reply` to the fresh reply for `key`, with `copied_bytes` in it. Returns false if there is none.
  bool read_reply(const QueryKey& key, ByteView copied_bytes, Instant now, QueryReply& reply) const;

  /// Only for the writer. A new key replaces the least recently written one of its set.
  Slot& find_or_insert_slot(const QueryKey& key) { return find_or_insert_slot(hash_key(key)); }

  /// Only for the writer. `slot` is that of `key`. The bytes that are copied from a query belong after the first
  /// `head_size` bytes of the first of the 1 to kReplyDatagramCountMax `datagrams`.
  void store_reply(const QueryKey& key, Slot& slot, std::span<const ByteView> datagrams, size_t head_size,
                   Instant time);

 private:
  static constexpr size_t kWayCount = 8;
  using Set = std::array<Slot, kWayCount>;

  /// Never 0, which marks an unused slot. The further datagrams of consecutive versions have different keys, so a reply
  /// stays readable while the next one is written.
  uint64_t hash_key(const QueryKey& key, size_t datagram_index = 0, uint32_t version = 0) const {
    const uint64_t selector = (datagram_index * 2 + version % 2) << 32 | key.query_index << 16 | key.server.port;
    return hash_(std::array{key.server.address.high, key.server.address.low, selector}) | 1;
  }
  Set& get_set(uint64_t key_hash) const { return sets_[reduce_to_range(key_hash, sets_.size())]; }
  Slot* find_slot(uint64_t key_hash) const;
  /// Never replaces `kept_slot`.
  Slot& find_or_insert_slot(uint64_t key_hash, const Slot* kept_slot = nullptr);

  const KeyedHash& hash_;
  HugeArray<Set> sets_{kSlotCount / kWayCount};
  uint32_t reply_count_ = 0;  ///< Only for the writer.
};

}  // namespace seawall::filter
