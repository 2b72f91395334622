#include "replication/store/snapshot_merger.h"

#include <algorithm>

#include "session/entry_codec.h"

namespace seawall::replication {

void SnapshotMerger::merge_part(ByteView entries) {
  deferred_parts_.push_back(table_.merge_existing(entries));
  // The donor may have grown since it announced its size. Without slots for those sessions, each insert would scan a
  // whole partition.
  if (size_.partition_count > 1) {
    size_.session_count = std::max(size_.session_count, count_entries(entries) * (size_.partition_count - 1));
  }
  if (++part_count_ >= size_.partition_count) return;
  // The last of the donor's N partitions may be short, so each other one covers 1/N to 1/(N-1) of the hash range.
  const auto count_partitions = [this](uint64_t part_count, uint64_t divisor) {
    return table_.count_partitions_below(static_cast<double>(part_count) / static_cast<double>(divisor));
  };
  // The latest part does not count, because the donor stores some entries of its range in the next partition.
  resolve_partitions(count_partitions(part_count_ - 1, size_.partition_count));
  while (count_partitions(part_count_ - deferred_parts_.size() + 1, size_.partition_count - 1) <
         resolved_partition_count_) {
    insert_first_deferred();
  }
}

void SnapshotMerger::finish_merge() {
  resolve_partitions(table_.get_partition_count());
  table_.resolve_unconfirmed(0, action_, /*includes_wrapped=*/true);
  while (!deferred_parts_.empty()) insert_first_deferred();
}

void SnapshotMerger::resolve_partitions(size_t end_index) {
  for (; resolved_partition_count_ < end_index; ++resolved_partition_count_) {
    table_.resolve_unconfirmed(resolved_partition_count_, action_, /*includes_wrapped=*/false);
    table_.reserve_slots(resolved_partition_count_, size_.session_count);
  }
}

void SnapshotMerger::insert_first_deferred() {
  table_.merge_encoded(deferred_parts_.front(), false);
  deferred_parts_.pop_front();
}

}  // namespace seawall::replication
