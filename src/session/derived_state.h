#pragma once

#include <optional>

#include "base/branchless.h"
#include "session/table_implementation.h"

namespace seawall {

/// What a table needs besides the allocator's memory. A scan of the slots computes it; a clean stop saves that time.
struct DerivedState {
  std::vector<uint64_t> checksums;
  LiveDigest digest;
  ServerCounter server_counter;
  SlotArray::Ipv6Allocation ipv6_allocation;
  std::vector<SlotIndex> special_slot_indexes;  ///< See is_special.
  uint64_t scan_partition_index = 0;
  /// Refers to the encoded state. It is empty after a scan, which fills the table's KeyFilter itself.
  ByteView key_filter_bytes;

  /// Returns true for an entry that has a local flag, or that LowPortIndex counts.
  static bool is_special(SlotState state) {
    const bool has_low_port = LowPortIndex::get_cell({{state.bits & ~SlotState::kIpv6}}) != LowPortIndex::kHighPortCell;
    // One branch, because occupancy is unpredictable and such entries are rare.
    const bool has_flag = state.has(SlotState::kDirty | SlotState::kLocalOnly);
    return to_opaque_count((int{!state.is_empty()} & (int{has_flag} | int{has_low_port})) != 0) != 0;
  }
};

/// Returns no value unless `encoded` is a result of encode_derived_state for `clock` and the memory that `table` has.
std::optional<DerivedState> decode_derived_state(const SessionTable::Implementation& table, const ExpiryClock& clock,
                                                 ByteView encoded, const ParallelRunner& run_parallel);

}  // namespace seawall
