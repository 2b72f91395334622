#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "base/huge_array.h"
#include "base/prefetch.h"

namespace seawall {

/// Finds the buckets with newly dirty entries without scanning the table: one bit per bucket, and above that one bit
/// per word. It cannot overflow, unlike a queue. Any thread marks; one thread takes.
class DirtyBitmap {
 public:
  explicit DirtyBitmap(size_t bucket_count)
      : pending_((bucket_count + 63) / 64), summary_((pending_.size() + 63) / 64) {}

  /// Call after setting the entry's dirty bit. All operations are sequentially consistent: if a bit is found already
  /// set, the taker clears it later and therefore sees the entry.
  void mark(size_t bucket_index) {
    set_bit(pending_, bucket_index);
    set_bit(summary_, bucket_index / 64);
  }
  /// Starts the memory read of mark.
  void prefetch_bucket(size_t bucket_index) const { prefetch_memory(&pending_[bucket_index / 64]); }
  /// Like mark, for each bucket `word_index` * 64 + N whose bit N is set in `bits`.
  void mark_word(size_t word_index, uint64_t bits) {
    if (bits == 0) return;
    pending_[word_index].fetch_or(bits);
    set_bit(summary_, word_index);
  }
  /// Appends marked bucket indexes and unmarks them, stopping soon after `count_max`. Returns true at the end of a
  /// pass, which has taken every bucket that was marked before its first call, however many are marked meanwhile.
  bool take(size_t count_max, std::vector<size_t>& bucket_indexes);

 private:
  static void set_bit(HugeArray<std::atomic<uint64_t>>& words, size_t index) {
    const uint64_t bit = uint64_t{1} << index % 64;
    if ((words[index / 64].load() & bit) == 0) words[index / 64].fetch_or(bit);
  }
  void prefetch_marked_words(size_t summary_index) const;

  HugeArray<std::atomic<uint64_t>> pending_;
  HugeArray<std::atomic<uint64_t>> summary_;
  size_t next_summary_index_ = 0;
  /// The bits of the last summary word that the pass has taken and not yet followed.
  uint64_t unvisited_words_ = 0;
};

}  // namespace seawall
