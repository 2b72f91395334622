#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <optional>
#include <set>

#include "node/traffic/traffic_slice.h"

namespace seawall::traffic {

/// A step of the series, and for how long it is kept. Each step is a multiple of the previous one.
struct Tier {
  int64_t step_seconds;
  int64_t retention_seconds;
};
inline constexpr std::array<Tier, 3> kTiers{{{TrafficSlice::kSeconds, 3900}, {60, 25 * 3600}, {3600, 32 * 86400}}};

/// One series in one step.
struct StoredPoint {
  int64_t time = 0;  ///< Its start, in seconds since 1970.
  Coverage coverage;
  TrafficRow row;
};

/// One voter's slices, each in a file of its own. Retention counts files, so neither downtime nor a step of the wall
/// clock erases any. A damaged file is logged and removed, because other voters have copies.
class TrafficStore {
 public:
  /// Lists the stored slices.
  explicit TrafficStore(std::filesystem::path directory);

  // One thread calls these. They throw if the disk fails, and can then be called again.

  /// Adds the slices of one time, by filter id, unless the store already has that filter's.
  void add_reports(int64_t time, const std::vector<std::pair<size_t, TrafficSlice>>& reports);
  /// Adds up the periods that end by `final_time`, which must get no further report, and removes the oldest slices.
  void compact_slices(int64_t final_time);

  // Any thread may call these.

  /// Returns the measured steps of that tier that overlap the period from `since` to before `until`.
  std::vector<StoredPoint> read_series(SeriesKey key, size_t tier_index, int64_t since, int64_t until);
  /// Returns the time of the newest slice of the first tier, or 0.
  int64_t get_newest_time() const;
  uint64_t get_error_count() const { return error_count_; }

 private:
  std::filesystem::path get_path(size_t tier_index, int64_t time) const;
  std::vector<int64_t> list_times(size_t tier_index, int64_t since, int64_t until) const;
  /// With `key`, reads only that row. Returns no value if the file is missing or unusable.
  std::optional<TrafficSlice> read_slice(size_t tier_index, int64_t time, std::optional<SeriesKey> key = std::nullopt);
  void write_slice(size_t tier_index, const TrafficSlice& slice);
  void remove_slice(size_t tier_index, int64_t time);

  const std::filesystem::path directory_;
  mutable std::mutex mutex_;  ///< Guards the next member.
  std::array<std::set<int64_t>, kTiers.size()> times_;
  std::atomic<uint64_t> error_count_ = 0;
};

}  // namespace seawall::traffic
