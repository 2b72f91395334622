#pragma once

#include <atomic>
#include <cstdint>

#include "base/huge_array.h"
#include "session/table.h"

namespace seawall {

/// The second of each slot's last marked hit. Any thread may call it. The memory is committed only by such hits.
///
/// A slot stores 16 bits, which are read as the last such second up to the table's latest hit. After 18 hours of marked
/// hits, an old one can therefore seem recent, but never the reverse.
class HitDates {
 public:
  explicit HitDates(size_t slot_count) : codes_(slot_count) {}

  [[nodiscard]] bool has_any_hit() const { return latest_second_ != 0; }

  /// Returns 0 if the slot has had no hit.
  [[nodiscard]] HitSecond get_second(size_t slot_index) const { return decode_second(codes_[slot_index]); }

  void record_undated_hit(HitSecond second) {
    for (HitSecond latest = latest_second_; latest < second;) latest_second_.compare_exchange_weak(latest, second);
  }

  void record_hit(size_t slot_index, HitSecond second) {
    record_undated_hit(second);
    // A worker that was descheduled must not overwrite the later second of another.
    for (uint16_t code = codes_[slot_index]; decode_second(code) < second;) {
      if (codes_[slot_index].compare_exchange_weak(code, static_cast<uint16_t>(second % kCycleLength + 1))) return;
    }
  }

 private:
  static constexpr HitSecond kCycleLength = UINT16_MAX;

  /// Read `code` first, so that latest_second_ includes its hit.
  [[nodiscard]] HitSecond decode_second(uint16_t code) const {
    const HitSecond latest = latest_second_;
    return code == 0 ? 0 : latest - (latest - (code - 1U)) % kCycleLength;
  }

  HugeArray<std::atomic<uint16_t>> codes_;
  std::atomic<HitSecond> latest_second_ = 0;
};

}  // namespace seawall
