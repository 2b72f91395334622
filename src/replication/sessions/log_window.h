#pragma once

#include <array>
#include <deque>

#include "replication/core/core.h"

namespace seawall::replication {

/// The primary's flow control. A filter stays current only while it applies each batch within about 100 ms, so entries
/// that the filters cannot take at once must wait before the log, not in it.
///
/// Invariant: the entries that the filters have yet to apply are limited to what they have lately applied in that time.
/// The slowest filters, up to count_spare_nodes(), are left behind unless the others are late too.
class LogWindow {
 public:
  explicit LogWindow(Core& core);

  /// Records entries that the batch with `index` will carry.
  void record_entries(uint64_t index, SubmitKind kind, size_t size);
  void update_window();
  /// Returns how many more bytes of entries may be appended. Each kind has a reserve, so none starves.
  [[nodiscard]] size_t get_free_bytes(SubmitKind kind) const;

 private:
  struct EntryRun {
    uint64_t index = 0;
    SubmitKind kind = SubmitKind::kRefresh;
    size_t size = 0;
    Instant time;
  };
  /// The highest indexes that enough filters have applied.
  struct AppliedIndexes {
    uint64_t by_most = 0;       ///< All but the spare ones.
    uint64_t by_all_ready = 0;  ///< Those, and every ready one.
  };

  AppliedIndexes find_applied_indexes();
  void release_entries(uint64_t index);

  const Clock& clock_;
  const PeerTable& peers_;
  const ViewState& view_;
  size_t chunk_bytes_;
  std::array<Instant, kNodeCountMax> ready_times_;
  std::deque<EntryRun> unapplied_;           ///< With the times of their sequencing.
  std::array<size_t, 3> unapplied_bytes_{};  ///< By SubmitKind.
  std::deque<EntryRun> applied_;             ///< The recent ones, with the times of their release.
  size_t applied_bytes_ = 0;
  size_t peak_bytes_ = 0;
  Instant peak_time_ = kNever;
  Instant congestion_time_ = kNever;
  Instant queueing_time_ = kNever;
  Instant update_time_ = kNever;
  Duration link_delay_{};  ///< To the farthest site that the window waits for.
  size_t window_bytes_ = 0;
};

}  // namespace seawall::replication
