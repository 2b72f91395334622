#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "session/entry.h"
#include "storage/record_file.h"

namespace seawall::storage {

/// A reading of the wall clock. History uses it for display and retention only.
using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

using TimeoutTicks = std::array<int32_t, kTimeoutClassCount>;

struct SiteEvent {
  WallTime time;
  std::string kind;  ///< A name rather than a number, so that it means the same to every build.
  std::string description;
};

/// What one tracker saw in a fraction of a second.
struct HistoryBlock {
  WallTime time;
  ExpiryClock clock;        ///< With `time`, it lets a query convert ticks to wall times.
  TimeoutTicks timeouts{};  ///< Of the rule set that was active.
  Bytes started_entries;    ///< As encode_entries writes them.
  Bytes ended_entries;      ///< Expired, some time ago, and now reclaimed.
  std::vector<SiteEvent> events;
};

struct HistoryLimits {
  uint64_t size_max = 0;
  std::chrono::milliseconds retention{};
};

/// Appends history blocks to a series of segment files, and deletes the oldest ones to stay within its limits.
class HistoryWriter {
 public:
  /// `get_file_size` measures the segments of earlier runs.
  HistoryWriter(FileSystem& file_system, uint64_t cluster_id, HistoryLimits limits,
                const std::function<uint64_t(const std::string& name)>& get_file_size);

  /// Throws an Error if the disk fails. The next call then starts a new segment, so a torn record hides nothing.
  void append_block(const HistoryBlock& block);
  void sync_segment();
  /// Returns whether a block of `time` would be the first of a segment.
  [[nodiscard]] bool needs_new_segment(WallTime time) const;

 private:
  struct Segment {
    std::string name;
    uint64_t number = 0;
    WallTime start;
    uint64_t size = 0;
  };

  void remove_old_segments(WallTime now, uint64_t needed_size);

  FileSystem& file_system_;
  uint64_t cluster_id_;
  HistoryLimits limits_;
  std::deque<Segment> segments_;
  /// Of the last segment. It does not count toward the segment's limit, because it may list every timed block.
  uint64_t first_block_size_ = 0;
  std::optional<RecordEncoder> encoder_;  ///< Of the last segment, while it may be appended to.
};

/// Calls `visit` for each intact block, oldest first, with the fraction of the segments already read. It may run beside
/// a writer. Returns a message for each segment that is damaged, or of another cluster or format version.
std::vector<std::string> read_history(const FileSystem& file_system, uint64_t cluster_id,
                                      const std::function<void(const HistoryBlock&, double fraction)>& visit);

}  // namespace seawall::storage
