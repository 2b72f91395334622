#include "storage/history_query.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "replication/model/timing.h"
#include "session/entry_codec.h"

namespace seawall::storage {
namespace {

/// A running tracker samples the clock every 1 to 1.1 s, and five ticks last longer.
constexpr int32_t kSampleTickStepMax = 5;
/// A member reports a hit by the next tick, and a tick can end within the block of an event.
constexpr int32_t kAbsenceMarginTicks = 2;
/// A change of class sets `active_until` at most a whole timeout plus this many ticks ahead.
constexpr int32_t kClassChangeMarginTicks = 16;
/// Without a hold, a horizon lags by one tick more than the timeout, which a block records rounded down.
constexpr int32_t kHorizonMarginTicks = 2;
/// A hold that has ended early still delays expiry by this much.
constexpr int32_t kEndedHoldDelayTicks = 6;

/// Returns the first tick in which a packet can have caused a refresh to `active_until`.
Tick compute_earliest_packet_tick(Tick active_until, int32_t timeout_ticks) {
  return active_until - replication::kFilterMarginTicks - replication::compute_extension_ticks(timeout_ticks) - 1;
}

/// A table is verified after each start and each snapshot, and the changes before that are not recorded.
bool is_end_of_gap(const SiteEvent& event) { return event.kind == "verified"; }

}  // namespace

template <typename Predicate>
std::vector<HistoryQuery::ClockSample>::const_iterator HistoryQuery::find_sample(Predicate is_reached) const {
  return std::ranges::partition_point(samples_, [&](const ClockSample& sample) { return !is_reached(sample.clock); });
}

void HistoryQuery::update_absences(const HistoryBlock& block) {
  for (const SiteEvent& event : block.events) {
    if (!event.kind.starts_with("member_")) continue;
    const std::string name = event.description.substr(0, event.description.find(' '));
    if (event.kind != "member_joined") {
      absence_starts_[name] = block.clock.tick;
    } else if (const auto start = absence_starts_.extract(name)) {
      absences_.push_back({start.mapped(), block.clock.tick});
    }
  }
}

Tick HistoryQuery::include_absences(Tick earliest, Tick latest) const {
  Tick first = earliest;
  const auto begin = std::ranges::partition_point(
      absences_, [&](const MemberAbsence& absence) { return absence.end + kAbsenceMarginTicks < earliest; });
  for (auto absence = begin; absence != absences_.end() && absence->end <= latest; ++absence) {
    first = std::min(first, absence->start - kAbsenceMarginTicks);
  }
  return first;
}

void HistoryQuery::add_event(const SiteEvent& event, Tick tick) {
  if (event.kind != kTimeoutClassesChanged) return events_.push_back(event);
  const std::vector<std::string> services = absl::StrSplit(event.description, ' ', absl::SkipEmpty());
  if (services.empty()) class_changes_[""] = {event.time, tick};
  for (const std::string& service : services) class_changes_[service] = {event.time, tick};
}

bool HistoryQuery::may_have_changed_class(const SessionEntry& entry, std::optional<WallTime> start) const {
  if (class_changes_.empty()) return false;
  const Tick earliest = entry.value.active_until - longest_timeout_ticks_ - kClassChangeMarginTicks;
  const auto has_change = [&](const std::string& service) {
    const auto change = class_changes_.find(service);
    return change != class_changes_.end() && change->second.time >= start && change->second.tick >= earliest;
  };
  return has_change("") || has_change(to_string(Endpoint{entry.key.server, entry.key.server_port}));
}

void HistoryQuery::update_gaps(const HistoryBlock& block) {
  for (const SiteEvent& event : block.events) {
    is_reloading_ |= event.kind == "snapshot_started";
    if (!is_end_of_gap(event)) continue;
    is_reloading_ = false;
    // Without an earlier record, the gap covers what precedes the history.
    const WallTime start = std::exchange(recording_time_, event.time).value_or(WallTime{});
    if (start < event.time) gaps_.push_back({start, event.time});
    if (gaps_.size() <= kGapCountMax) continue;
    gaps_[1].start = gaps_[0].start;
    gaps_.pop_front();
  }
  // A starting process records events before it has a table, but neither sessions nor samples of the clock.
  const bool has_entries = !block.started_entries.empty() || !block.ended_entries.empty();
  const bool has_ended_gap = std::ranges::any_of(block.events, is_end_of_gap);
  if (!is_reloading_ && !has_ended_gap && (has_entries || block.events.empty())) recording_time_ = block.time;
}

void HistoryQuery::add_block(const HistoryBlock& block) {
  if (!oldest_time_) oldest_time_ = block.time;
  update_gaps(block);
  const bool has_skipped_ticks =
      !samples_.empty() && block.clock.tick - samples_.back().clock.tick > kSampleTickStepMax;
  if (has_skipped_ticks || std::ranges::any_of(block.events, is_end_of_gap)) ++gap_count_;
  if (!samples_.empty() && block.clock.tick < samples_.back().clock.tick) {
    // The site started afresh.
    samples_.clear();
    earlier_timeouts_.clear();
    absence_starts_.clear();
    absences_.clear();
    class_changes_.clear();
  }
  update_absences(block);
  if (!samples_.empty() && block.timeouts != timeouts_) earlier_timeouts_.emplace_back(timeouts_, block.clock.tick);
  if (samples_.empty() || samples_.back().clock != block.clock) samples_.push_back({block.time, block.clock});
  timeouts_ = block.timeouts;
  longest_timeout_ticks_ = std::max(longest_timeout_ticks_, std::ranges::max(timeouts_));
  for (const SiteEvent& event : block.events) add_event(event, block.clock.tick);

  // Ends come first: a block may have both the end of a session and the start of the next on its tuple.
  entries_.clear();
  decode_entries(block.ended_entries, block.clock.tick, entries_);
  for (const SessionEntry& entry : entries_) {
    if (!is_selected(entry.key)) continue;
    SessionRecord record = take_open_record(entry);
    const auto expiry = find_sample([&](const ExpiryClock& clock) { return clock.is_expired(entry.value); });
    record.end = expiry == samples_.end() ? block.time : expiry->time;
    if (!record.last_activity_max) record.last_activity_max = record.end;
    add_record(record);
  }
  entries_.clear();
  decode_entries(block.started_entries, block.clock.tick, entries_);
  for (const SessionEntry& entry : entries_) {
    if (!is_selected(entry.key)) continue;
    if (const auto earlier = open_records_.extract(entry.key)) add_record(make_record(entry.key, earlier.mapped()));
    // A later start is remembered only so that its end is not taken for that of a session with an unknown start.
    open_records_[entry.key] = {block.time, entry.value, gap_count_};
  }
  check_record_count();
}

void HistoryQuery::check_record_count() const {
  if (open_records_.size() > kOpenSessionCountMax) {
    throw Error("more than {} of the selected sessions were live at once; narrow the search with a client or server",
                kOpenSessionCountMax);
  }
  if (records_.size() > kRecordCountMax) {
    throw Error("more than {} sessions match; narrow the search with a client address or prefix", kRecordCountMax);
  }
}

SessionRecord HistoryQuery::make_record(const SessionKey& key, const SessionStart& start) const {
  return {.entry = {key, start.value},
          .start = start.time,
          .first_active_until = start.value.active_until,
          .has_gap = start.gap_count != gap_count_};
}

SessionRecord HistoryQuery::take_open_record(const SessionEntry& entry) {
  SessionRecord record;
  if (const auto open = open_records_.extract(entry.key)) record = make_record(entry.key, open.mapped());
  const bool has_changed_class = (record.start && record.entry.value.timeout_class != entry.value.timeout_class) ||
                                 may_have_changed_class(entry, record.start);
  record.entry = entry;
  if (samples_.empty()) return record;

  // After a decrease of the timeout, the horizon still shows the old one.
  const ExpiryClock& now = samples_.back().clock;
  const uint8_t timeout_class = entry.value.timeout_class;
  const int32_t timeout = std::max(timeouts_[timeout_class], now.tick - now.horizons[timeout_class]);
  const Tick latest = entry.value.active_until;
  Tick earliest = compute_earliest_packet_tick(latest, timeout);
  for (const auto& [timeouts, end_tick] : earlier_timeouts_) {
    const Tick tick = compute_earliest_packet_tick(latest, timeouts[timeout_class]);
    if (tick <= end_tick) earliest = std::min(earliest, tick);
  }
  earliest = include_absences(earliest, latest);
  // A change of class raises active_until without a packet, so only the start bounds the last packet from below.
  if (const auto after = find_sample([&](const ExpiryClock& clock) { return clock.tick >= earliest; });
      after != samples_.begin() && !has_changed_class) {
    record.last_activity_min = std::prev(after)->time;
  }
  record.last_activity_min = std::max(record.last_activity_min, record.start);
  record.last_activity_max = find_last_activity_max(entry.value);
  return record;
}

std::optional<WallTime> HistoryQuery::find_last_activity_max(const SessionValue& value) const {
  Tick latest = value.active_until;
  int32_t timeout = timeouts_[value.timeout_class];
  // A shorter timeout applies only after the old one has elapsed.
  for (const auto& [timeouts, end_tick] : earlier_timeouts_) {
    const int32_t old_timeout = timeouts[value.timeout_class];
    if (end_tick + old_timeout >= latest) timeout = std::max(timeout, old_timeout);
  }
  // A lost node may have had an unreported packet. The hold then delays the expiry until a timeout after that packet.
  const auto expiry = find_sample([&](const ExpiryClock& clock) { return clock.is_expired(value); });
  if (timeout > 0 && expiry != samples_.begin()) {
    const ExpiryClock& clock = std::prev(expiry)->clock;
    const Tick horizon = clock.horizons[value.timeout_class];
    // Around a change of the timeout, only a horizon that stands still shows a hold.
    const auto halt =
        find_sample([&](const ExpiryClock& other) { return other.horizons[value.timeout_class] >= horizon; });
    const int32_t delay_ticks =
        std::max(clock.tick - horizon - timeout - kHorizonMarginTicks, clock.tick - halt->clock.tick);
    if (delay_ticks > kEndedHoldDelayTicks && expiry == samples_.end()) return std::nullopt;
    // A packet after a decrease is held only for the new timeout.
    if (delay_ticks > 0) latest = std::max(latest, clock.tick - timeouts_[value.timeout_class]);
  }
  const auto sample = find_sample([&](const ExpiryClock& clock) { return clock.tick >= latest; });
  return sample == samples_.end() ? std::nullopt : std::optional(sample->time);
}

void HistoryQuery::add_live_session(const SessionEntry& entry) {
  if (!is_selected(entry.key)) return;
  SessionRecord record = take_open_record(entry);
  record.is_live = true;
  add_record(record);
  check_record_count();
}

void HistoryQuery::add_record(const SessionRecord& record) {
  if (record.start.value_or(until_) <= until_ && record.end.value_or(since_) >= since_) records_.push_back(record);
}

std::vector<SessionRecord> HistoryQuery::take_records() {
  for (const auto& [key, start] : open_records_) {
    add_record(make_record(key, start));
    check_record_count();
  }
  std::ranges::stable_sort(records_, {}, [](const SessionRecord& record) {
    return std::pair(record.is_live ? WallTime::max() : record.end.value_or(record.start.value_or(WallTime{})),
                     record.start);
  });
  return std::move(records_);
}

}  // namespace seawall::storage
