#include "session/slot_array.h"

#include <algorithm>

namespace seawall {

SlotArray::SlotArray(size_t bucket_count, const HugeAllocator& allocator, HugeCommitter committer)
    : buckets_(bucket_count, allocator),
      ipv6_addresses_(bucket_count * kSlotsPerBucket, allocator),
      overflow_counts_(bucket_count, allocator),
      committer_(std::move(committer)) {
  SEAWALL_ASSERT(ipv6_addresses_.size() <= UINT32_MAX);
}

void SlotArray::prefault_memory() const {
  buckets_.prefault(committer_);
  overflow_counts_.prefault(committer_);
}

void SlotArray::reserve_ipv6_records() {
  commit_ipv6_records(used_ipv6_count_.load(std::memory_order_relaxed) + kHugePageSize / sizeof(Ipv6Addresses));
}

void SlotArray::commit_ipv6_records(size_t record_count) {
  const size_t end_index = std::min(round_to_huge_pages(record_count * sizeof(Ipv6Addresses)) / sizeof(Ipv6Addresses),
                                    ipv6_addresses_.size());
  if (end_index <= committed_ipv6_count_) return;
  const std::scoped_lock lock(commit_mutex_);
  const size_t first_index = committed_ipv6_count_;
  if (end_index <= first_index) return;
  committer_(&ipv6_addresses_[first_index], (end_index - first_index) * sizeof(Ipv6Addresses));
  ipv6_index_max_ = end_index - 1;
  committed_ipv6_count_ = end_index;
}

bool SlotArray::try_vacate(Slot& slot, SlotState state, uint64_t key_hash) {
  if (!slot.state.compare_exchange_strong(state.bits, state.bits & SlotState::kOverflow)) return false;
  if (state.has(SlotState::kIpv6)) {
    free_ipv6_indexes_.push_back(get_ipv6_index(slot.addresses.load(std::memory_order_relaxed)));
  }
  slot.addresses.store(0, std::memory_order_release);
  const size_t bucket_index = get_bucket_index(slot);
  for (size_t index = get_home_index(key_hash); index != bucket_index; index = get_next_index(index)) {
    uint8_t& count = overflow_counts_[index];
    if (count != UINT8_MAX) --count;
    if (count == 0) get_slots(index)[0].state.fetch_and(~SlotState::kOverflow);
  }
  return true;
}

void SlotArray::clear() {
  for (Bucket& bucket : buckets_) {
    for (Slot& slot : bucket.slots) slot.state.store(0, std::memory_order_release);
  }
  std::ranges::fill(overflow_counts_, 0);
  free_ipv6_indexes_.clear();
  used_ipv6_count_ = 0;
}

void SlotArray::restore_ipv6_allocation(const Ipv6Allocation& allocation) {
  used_ipv6_count_ = allocation.used_count;
  reserve_ipv6_records();
  ipv6_index_max_ = committed_ipv6_count_ - 1;
  free_ipv6_indexes_.assign(allocation.free_indexes.begin(), allocation.free_indexes.end());
}

std::array<ByteView, 3> SlotArray::list_memory_ranges(size_t ipv6_count) const {
  const auto get_bytes = [](const auto& array, size_t count) {
    return ByteView(reinterpret_cast<const uint8_t*>(array.data()), std::min(count, array.size()) * sizeof(array[0]));
  };
  return {get_bytes(buckets_, SIZE_MAX), get_bytes(overflow_counts_, SIZE_MAX), get_bytes(ipv6_addresses_, ipv6_count)};
}

uint32_t SlotArray::store_ipv6_addresses(PackedEntry::AddressWords addresses) {
  uint32_t index = used_ipv6_count_.load(std::memory_order_relaxed);
  if (free_ipv6_indexes_.empty()) {
    SEAWALL_ASSERT(index < ipv6_addresses_.size());
    if (index >= committed_ipv6_count_) commit_ipv6_records(size_t{index} + 1);
    used_ipv6_count_.store(index + 1, std::memory_order_relaxed);
  } else {
    index = free_ipv6_indexes_.back();
    free_ipv6_indexes_.pop_back();
  }
  for (size_t word_index = 0; word_index < addresses.size(); ++word_index) {
    ipv6_addresses_[index].words[word_index].store(addresses[word_index], std::memory_order_release);
  }
  return index;
}

void SlotArray::add_overflow(size_t bucket_index) {
  uint8_t& count = overflow_counts_[bucket_index];
  if (count == 0) get_slots(bucket_index)[0].state.fetch_or(SlotState::kOverflow);
  if (count != UINT8_MAX) ++count;
}

}  // namespace seawall
