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
    answer_time_.store(kNever, std::memory_order_release);
    key_hash_.store(key_hash, std::memory_order_release);
  });
}

void ReplyCache::Slot::store_challenge(ProbeToken token, uint32_t cookie, Instant now) {
  challenged_token_.store(token.value, std::memory_order_relaxed);
  cookie_.store(cookie, std::memory_order_relaxed);
  challenge_time_.store(now, std::memory_order_release);
}

void ReplyCache::Slot::store_datagram(ByteView payload, Header header, Instant time) {
  SEAWALL_ASSERT(payload.size() <= kProbeReplySizeMax);
  header.size = payload.size();
  std::array<uint64_t, kProbeReplySizeMax / kWordSize> words{};
  std::ranges::copy(payload, reinterpret_cast<uint8_t*>(words.data()));
  write_locked([&] {
    for (size_t index = 0; index * kWordSize < payload.size(); ++index)
      words_[index].store(words[index], std::memory_order_release);
    header_.store(header, std::memory_order_release);
    reply_time_.store(time, std::memory_order_release);
  });
  record_answer(time);
}

std::optional<ReplyCache::Slot::Header> ReplyCache::Slot::read_datagram(uint64_t key_hash, Instant now,
                                                                        QueryPayload& payload) const {
  constexpr int kAttemptCountMax = 16;  // Outlasts a write, unless the writer is preempted.
  for (int attempt = 0; attempt < kAttemptCountMax; ++attempt) {
    const uint32_t sequence = sequence_.load(std::memory_order_acquire);
    const Header header = header_.load(std::memory_order_acquire);
    payload.resize((header.size + kWordSize - 1) / kWordSize * kWordSize, boost::container::default_init);
    for (size_t index = 0; index * kWordSize < header.size; ++index) {
      const uint64_t word = words_[index].load(std::memory_order_acquire);
      std::memcpy(&payload[index * kWordSize], &word, kWordSize);
    }
    const bool is_usable = key_hash_.load(std::memory_order_acquire) == key_hash &&
                           now < reply_time_.load(std::memory_order_acquire) + kLifetime;
    if (sequence % 2 != 0 || sequence_.load(std::memory_order_relaxed) != sequence) continue;
    if (!is_usable) break;
    payload.resize(header.size);
    return header;
  }
  return std::nullopt;
}

ReplyCache::Slot* ReplyCache::find_slot(uint64_t key_hash) const {
  for (Slot& slot : get_set(key_hash)) {
    if (slot.key_hash_.load(std::memory_order_acquire) == key_hash) return &slot;
  }
  return nullptr;
}

bool ReplyCache::read_reply(const QueryKey& key, ByteView copied_bytes, Instant now, QueryReply& reply) const {
  const auto append_datagram = [&](uint64_t key_hash) {
    const Slot* slot = find_slot(key_hash);
    reply.resize(reply.size() + 1, boost::container::default_init);
    return slot == nullptr ? std::nullopt : slot->read_datagram(key_hash, now, reply.back());
  };
  reply.clear();
  const std::optional<Slot::Header> first = append_datagram(hash_key(key));
  if (!first) return false;
  reply[0].insert(reply[0].begin() + first->head_size, copied_bytes.begin(), copied_bytes.end());
  while (reply.size() < first->datagram_count) {
    const std::optional<Slot::Header> header = append_datagram(hash_key(key, reply.size(), first->version));
    if (!header || header->version != first->version) return false;
  }
  return true;
}

void ReplyCache::store_reply(const QueryKey& key, Slot& slot, std::span<const ByteView> datagrams, size_t head_size,
                             Instant time) {
  SEAWALL_ASSERT(!datagrams.empty() && datagrams.size() <= kReplyDatagramCountMax);
  Slot::Header header{};
  header.version = ++reply_count_ * 2 + (slot.header_.load(std::memory_order_relaxed).version + 1) % 2;
  header.head_size = head_size;
  header.datagram_count = datagrams.size();
  for (size_t index = 1; index < datagrams.size(); ++index) {
    find_or_insert_slot(hash_key(key, index, header.version), &slot).store_datagram(datagrams[index], header, time);
  }
  slot.store_datagram(datagrams[0], header, time);
}

ReplyCache::Slot& ReplyCache::find_or_insert_slot(uint64_t key_hash, const Slot* kept_slot) {
  if (Slot* slot = find_slot(key_hash)) return *slot;
  Slot& slot = *std::ranges::min_element(get_set(key_hash), {}, [kept_slot](const Slot& candidate) {
    return &candidate == kept_slot ? Instant::max() : candidate.get_write_time();
  });
  slot.assign_key(key_hash);
  return slot;
}

}  // namespace seawall::filter
