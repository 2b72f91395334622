#pragma once

#include <array>
#include <deque>
#include <map>

#include "replication/core/core.h"
#include "replication/sessions/delay_window.h"

namespace seawall::replication {

/// The primary's flow control. A filter stays current only while it applies each batch within about 100 ms, so entries
/// that the filters cannot take at once must wait before the log, not in it.
///
/// Invariant: the entries that a filter in use has yet to apply are limited by the DelayWindow of its path.
/// The slowest filters, up to count_spare_nodes(), are left behind unless the others are congested too.
class LogWindow {
 public:
  explicit LogWindow(Core& core);

  /// Records entries that the batch with `index` will carry.
  void record_entries(uint64_t index, SubmitKind kind, size_t size);
  /// Records that the batch with `index` was appended. One without entries measures the paths too.
  void record_batch(uint64_t index);
  void update_window();
  /// Returns how many more bytes of entries may be appended. Each kind has a reserve, so none starves.
  [[nodiscard]] size_t get_free_bytes(SubmitKind kind) const;

 private:
  struct EntryRun {
    uint64_t index = 0;
    SubmitKind kind = SubmitKind::kRefresh;
    size_t size = 0;
  };

  [[nodiscard]] uint64_t get_applied_index(NodeId filter) const;
  void update_paths();
  [[nodiscard]] NodeSet find_awaited_filters() const;
  [[nodiscard]] std::optional<NodeId> find_limiting_filter() const;

  const Clock& clock_;
  const PeerTable& peers_;
  const ViewState& view_;
  size_t chunk_bytes_;
  std::array<Instant, kNodeCountMax> ready_times_;
  std::map<NodeId, DelayWindow> paths_;  ///< Of the filters that follow the log.
  std::optional<NodeId> limiting_filter_;
  std::deque<EntryRun> unapplied_;           ///< By the limiting filter.
  std::array<size_t, 3> unapplied_bytes_{};  ///< By SubmitKind.
  Instant update_time_ = kNever;
};

}  // namespace seawall::replication
