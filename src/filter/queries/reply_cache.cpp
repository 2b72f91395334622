#include "filter/queries/reply_cache.h"

#include <algorithm>
#include <cstring>

namespace seawall::filter {
namespace {

constexpr size_t kWordSize = sizeof(uint64_t);
static_assert(kProbeReplySizeMax % kWordSize == 0);
/// Older than any lifetime, also just after the clock's start.
constexpr Instant kNever = Instant::min();

}  // namespace

// The guarded members are stored with release and loaded with acquire order, so a reader that sees any new value also
// sees the odd sequence number.
template <typename Write>
void ReplyCache::Slot::write_locked(Write write) {
  const uint32_t sequence = sequence_.load(std::memory_order_relaxed);
  sequence_.store(sequence + 1, std::memory_order_relaxed);
  write();
  sequence_.store(sequence + 2, std::memory_order_release);
}

void ReplyCache::Slot::assign_key(uint64_t key_hash) {
  write_locked([&] {
    reply_time_.store(kNever, std::memory_order_release);
    challenge_time_.store(kNever, std::memory_order_release);
    key_hash_.store(key_hash, std::memory_order_release);
  });
}

void ReplyCache::Slot::store_challenge(ProbeToken token, uint32_t cookie, Instant now) {
  challenged_token_.store(token.value, std::memory_order_relaxed);
  cookie_.store(cookie, std::memory_order_relaxed);
  challenge_time_.store(now, std::memory_order_release);
}

void ReplyCache::Slot::store_reply(ByteView head, ByteView tail, Instant now) {
  const size_t size = head.size() + tail.size();
  SEAWALL_ASSERT(size <= kProbeReplySizeMax);
  std::array<uint64_t, kProbeReplySizeMax / kWordSize> words{};
  std::ranges::copy(tail, std::ranges::copy(head, reinterpret_cast<uint8_t*>(words.data())).out);
  write_locked([&] {
    for (size_t index = 0; index * kWordSize < size; ++index)
      words_[index].store(words[index], std::memory_order_release);
    head_size_.store(head.size(), std::memory_order_release);
    size_.store(size, std::memory_order_release);
    reply_time_.store(now, std::memory_order_release);
  });
}

ReplyCache::Slot* ReplyCache::find_slot(uint64_t key_hash) const {
  for (Slot& slot : get_set(key_hash)) {
    if (slot.key_hash_.load(std::memory_order_acquire) == key_hash) return &slot;
  }
  return nullptr;
}

bool ReplyCache::read_reply(const QueryKey& key, ByteView copied_bytes, Instant now, QueryPayload& reply) const {
  constexpr int kAttemptCountMax = 16;  // Outlasts a write, unless the writer is preempted.
  const uint64_t key_hash = hash_key(key);
  const Slot* slot = find_slot(key_hash);
  for (int attempt = 0; slot != nullptr && attempt < kAttemptCountMax; ++attempt) {
    const uint32_t sequence = slot->sequence_.load(std::memory_order_acquire);
    const size_t size = slot->size_.load(std::memory_order_acquire);
    const size_t head_size = slot->head_size_.load(std::memory_order_acquire);
    reply.resize((size + kWordSize - 1) / kWordSize * kWordSize, boost::container::default_init);
    for (size_t index = 0; index * kWordSize < size; ++index) {
      const uint64_t word = slot->words_[index].load(std::memory_order_acquire);
      std::memcpy(&reply[index * kWordSize], &word, kWordSize);
    }
    const bool is_usable = slot->key_hash_.load(std::memory_order_acquire) == key_hash &&
                           now < slot->reply_time_.load(std::memory_order_acquire) + kLifetime;
    if (sequence % 2 != 0 || slot->sequence_.load(std::memory_order_relaxed) != sequence) continue;
    if (!is_usable) return false;
    reply.resize(size);
    reply.insert(reply.begin() + static_cast<ptrdiff_t>(head_size), copied_bytes.begin(), copied_bytes.end());
    return true;
  }
  return false;
}

ReplyCache::Slot& ReplyCache::find_or_insert_slot(const QueryKey& key) {
  const uint64_t key_hash = hash_key(key);
  if (Slot* slot = find_slot(key_hash)) return *slot;
  Slot& slot = *std::ranges::min_element(get_set(key_hash), {}, [](const Slot& candidate) {
    return std::max(candidate.get_reply_time(), candidate.get_challenge_time());
  });
  slot.assign_key(key_hash);
  return slot;
}

}  // namespace seawall::filter
