#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "session/selector.h"
#include "storage/history_store.h"

namespace seawall::storage {

/// The kind of an event whose description lists the server endpoints at which sessions have changed their timeout
/// class, separated by spaces. An empty list stands for all.
inline constexpr const char* kTimeoutClassesChanged = "timeout_classes_changed";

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
      : selector_(std::move(selector)), since_(since), until_(until) {}

  /// Narrows the selection to `keys`. Call it before the first block.
  void select_keys(absl::flat_hash_set<SessionKey> keys) { selected_keys_ = std::move(keys); }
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

  struct ClassChange {
    WallTime time;
    Tick tick;
  };

  /// The ticks during which a node was no member, so that the ticks did not wait for its reports.
  struct MemberAbsence {
    Tick start;
    Tick end;
  };

  bool is_selected(const SessionKey& key) const {
    return selector_.matches(key) && (!selected_keys_ || selected_keys_->contains(key));
  }
  void update_absences(const HistoryBlock& block);
  /// Returns the first tick of a packet that was reported between `earliest` and `latest`.
  Tick include_absences(Tick earliest, Tick latest) const;
  void add_event(const SiteEvent& event, Tick tick);
  /// Returns whether a recorded change of class may have set the `active_until` of `entry`.
  bool may_have_changed_class(const SessionEntry& entry, std::optional<WallTime> start) const;
  void update_gaps(const HistoryBlock& block);
  SessionRecord make_record(const SessionKey& key, const SessionStart& start) const;
  SessionRecord take_open_record(const SessionEntry& entry);
  /// Returns the latest time of the last packet of a session with `value`, or nothing if that is the present.
  std::optional<WallTime> find_last_activity_max(const SessionValue& value) const;
  void check_record_count() const;
  void add_record(const SessionRecord& record);
  /// Returns the first sample that satisfies `is_reached`, which must be monotonic, or the end.
  template <typename Predicate>
  std::vector<ClockSample>::const_iterator find_sample(Predicate is_reached) const;

  SessionSelector selector_;
  std::optional<absl::flat_hash_set<SessionKey>> selected_keys_;
  WallTime since_;
  WallTime until_;
  std::optional<WallTime> oldest_time_;
  std::vector<ClockSample> samples_;
  /// The timeouts that were replaced, each with a tick at which it no longer applied.
  std::vector<std::pair<TimeoutTicks, Tick>> earlier_timeouts_;
  TimeoutTicks timeouts_{};            ///< Of the last block.
  int32_t longest_timeout_ticks_ = 0;  ///< Of all blocks and classes.
  /// The last one by the text of a server's endpoint, or by "" for all.
  absl::flat_hash_map<std::string, ClassChange> class_changes_;
  /// By the name of each node that is still absent.
  absl::flat_hash_map<std::string, Tick> absence_starts_;
  std::vector<MemberAbsence> absences_;  ///< In ascending order of `end`.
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
