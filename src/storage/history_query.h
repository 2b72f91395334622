#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "session/selector.h"
#include "storage/history_store.h"

namespace seawall::storage {

/// One session's life. A time is absent if this tracker did not record it.
struct SessionRecord {
  SessionEntry entry;
  std::optional<WallTime> start;
  Tick first_active_until;  ///< Valid with `start`.
  std::optional<WallTime> end;
  /// The last packet lies between these: sessions are refreshed in steps of up to half their timeout.
  std::optional<WallTime> last_activity_min;
  std::optional<WallTime> last_activity_max;
  bool is_live = false;
  /// The tracker has missed changes since `start`, which may therefore be that of an earlier session on the tuple.
  bool has_gap = false;
};

/// A period in which a tracker recorded no start or end, because it was not running or was loading its table.
struct HistoryGap {
  WallTime start;
  WallTime end;
};

/// Joins the start and end entries of the selected sessions, and converts their ticks to wall times.
class HistoryQuery {
 public:
  static constexpr size_t kRecordCountMax = 250'000;
  /// Sessions outside the period are remembered from their start to their end, so that the two can be joined.
  static constexpr size_t kOpenSessionCountMax = 1'750'000;
  static constexpr size_t kGapCountMax = 1000;

  /// Selects the sessions that overlap [since, until].
  HistoryQuery(SessionSelector selector, WallTime since, WallTime until)
      : selector_(selector), since_(since), until_(until) {}

  /// Blocks come oldest first. Throws an Error when more than kRecordCountMax sessions match.
  void add_block(const HistoryBlock& block);
  /// Adds a session of the table, after the last block.
  void add_live_session(const SessionEntry& entry);

  /// Returns the sessions, the most recently ended last. Call it once.
  std::vector<SessionRecord> take_records();
  const std::vector<SiteEvent>& get_events() const { return events_; }
  /// Oldest first. Gaps beyond kGapCountMax are joined with the oldest one.
  const std::deque<HistoryGap>& get_gaps() const { return gaps_; }
  std::optional<WallTime> get_oldest_time() const { return oldest_time_; }

 private:
  struct ClockSample {
    WallTime time;
    ExpiryClock clock;
  };

  struct SessionStart {
    WallTime time;
    SessionValue value;
    uint32_t gap_count = 0;
  };

  void update_gaps(const HistoryBlock& block);
  SessionRecord make_record(const SessionKey& key, const SessionStart& start) const;
  SessionRecord take_open_record(const SessionEntry& entry);
  void check_record_count() const;
  void add_record(const SessionRecord& record);
  /// Returns the first sample that satisfies `is_reached`, which must be monotonic, or the end.
  template <typename Predicate>
  std::vector<ClockSample>::const_iterator find_sample(Predicate is_reached) const;

  SessionSelector selector_;
  WallTime since_;
  WallTime until_;
  std::optional<WallTime> oldest_time_;
  std::vector<ClockSample> samples_;
  /// The timeouts that were replaced, each with a tick at which it no longer applied.
  std::vector<std::pair<TimeoutTicks, Tick>> earlier_timeouts_;
  TimeoutTicks timeouts_{};  ///< Of the last block.
  uint32_t gap_count_ = 0;
  std::deque<HistoryGap> gaps_;
  /// The last time at which the tracker is known to have recorded starts and ends.
  std::optional<WallTime> recording_time_;
  bool is_reloading_ = false;
  absl::flat_hash_map<SessionKey, SessionStart> open_records_;
  std::vector<SessionRecord> records_;
  std::vector<SiteEvent> events_;
  std::vector<SessionEntry> entries_;
};

}  // namespace seawall::storage
