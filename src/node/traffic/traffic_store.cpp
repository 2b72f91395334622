#include "node/traffic/traffic_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <map>

#include "base/file.h"

namespace seawall::traffic {
namespace {

namespace fs = std::filesystem;

int64_t round_to_step(size_t tier_index, int64_t time) {
  return time / kTiers[tier_index].step_seconds * kTiers[tier_index].step_seconds;
}

TrafficSlice read_row(const fs::path& path, SeriesKey key) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) throw_system_error("cannot open {}", path.string());
  const auto read_range = [&](size_t offset, size_t size) {
    Bytes bytes(std::min(size, kInputFileSizeMax));
    const ssize_t read_size = pread(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (read_size < 0) throw_system_error("cannot read {}", path.string());
    bytes.resize(read_size);
    return bytes;
  };
  return decode_slice_row(read_range, key);
}

}  // namespace

TrafficStore::TrafficStore(fs::path directory) : directory_(std::move(directory)) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_, ignored)) {
    if (entry.path().extension().string().starts_with(".tmp-")) fs::remove(entry.path(), ignored);
    const std::string name = entry.path().filename();
    int64_t time = 0;
    std::from_chars(name.data() + (name.find('-') + 1), name.data() + name.size(), time);
    for (size_t index = 0; index < kTiers.size(); ++index) {
      if (entry.path() == get_path(index, time)) times_[index].insert(time);
    }
  }
}

fs::path TrafficStore::get_path(size_t tier_index, int64_t time) const {
  return directory_ / fmt::format("{}s-{}", kTiers[tier_index].step_seconds, time);
}

std::vector<int64_t> TrafficStore::list_times(size_t tier_index, int64_t since, int64_t until) const {
  const std::scoped_lock lock(mutex_);
  return {times_[tier_index].lower_bound(since), times_[tier_index].lower_bound(std::max(since, until))};
}

int64_t TrafficStore::get_newest_time() const {
  const std::scoped_lock lock(mutex_);
  return times_[0].empty() ? 0 : *times_[0].rbegin();
}

std::optional<TrafficSlice> TrafficStore::read_slice(size_t tier_index, int64_t time, std::optional<SeriesKey> key) {
  const fs::path path = get_path(tier_index, time);
  try {
    TrafficSlice slice = key ? read_row(path, *key) : decode_slice(to_byte_view(read_file(path)));
    if (slice.time != time) throw DecodeError("it has the time {}", slice.time);
    return slice;
  } catch (const DecodeError& error) {
    ++error_count_;
    spdlog::warn("{} is removed: {}", path.string(), error.what());
    remove_slice(tier_index, time);
  } catch (const Error& error) {
    spdlog::debug("{} is ignored: {}", path.string(), error.what());
  }
  return std::nullopt;
}

void TrafficStore::write_slice(size_t tier_index, const TrafficSlice& slice) {
  try {
    fs::create_directory(directory_);
    replace_file(get_path(tier_index, slice.time), to_string_view(encode_slice(slice)), kOwnerOnlyPermissions);
  } catch (const std::runtime_error& error) {
    ++error_count_;
    throw Error("cannot store the traffic in {}: {}", directory_.string(), error.what());
  }
  const std::scoped_lock lock(mutex_);
  times_[tier_index].insert(slice.time);
}

void TrafficStore::remove_slice(size_t tier_index, int64_t time) {
  std::error_code ignored;
  fs::remove(get_path(tier_index, time), ignored);
  const std::scoped_lock lock(mutex_);
  times_[tier_index].erase(time);
}

void TrafficStore::add_reports(int64_t time, const std::vector<std::pair<size_t, TrafficSlice>>& reports) {
  TrafficSlice sum = read_slice(0, time).value_or(TrafficSlice{.time = time});
  const replication::NodeSet stored_filters = sum.filters;
  for (const auto& [filter_id, report] : reports) {
    if (!sum.filters[filter_id]) sum.add_rows(report);
    sum.filters.set(filter_id);
  }
  sum.coverage = {TrafficSlice::kSeconds, sum.filters.count()};
  if (sum.filters != stored_filters) write_slice(0, sum);
}

void TrafficStore::compact_slices(int64_t final_time) {
  for (size_t index = 1; index < kTiers.size(); ++index) {
    const int64_t step = kTiers[index].step_seconds;
    std::set<int64_t> missing_times;
    for (const int64_t time : list_times(index - 1, 0, round_to_step(index, final_time))) {
      missing_times.insert(round_to_step(index, time));
    }
    for (const int64_t time : list_times(index, 0, final_time)) missing_times.erase(time);
    for (const int64_t time : missing_times) {
      TrafficSlice sum{.time = time};
      for (const int64_t part_time : list_times(index - 1, time, time + step)) {
        const TrafficSlice part = read_slice(index - 1, part_time).value_or(TrafficSlice{});
        sum.add_rows(part);
        sum.coverage += part.coverage;
      }
      write_slice(index, sum);
    }
  }
  for (size_t index = 0; index < kTiers.size(); ++index) {
    const std::vector<int64_t> times = list_times(index, 0, INT64_MAX);
    const size_t count_max = kTiers[index].retention_seconds / kTiers[index].step_seconds;
    for (size_t position = count_max; position < times.size(); ++position) {
      remove_slice(index, times[position - count_max]);
    }
  }
}

std::vector<StoredPoint> TrafficStore::read_series(SeriesKey key, size_t tier_index, int64_t since, int64_t until) {
  const int64_t step = kTiers[tier_index].step_seconds;
  since = round_to_step(tier_index, since);
  until = round_to_step(tier_index, until + step - 1);
  std::map<int64_t, StoredPoint> points;
  // The newest steps are not added up yet, so they come from the finer tiers.
  std::array<std::set<int64_t>, kTiers.size()> read_times;
  for (size_t index = tier_index + 1; index-- > 0;) {
    for (const int64_t time : list_times(index, since, until)) {
      bool is_counted = false;
      for (size_t coarser = index + 1; coarser <= tier_index; ++coarser) {
        is_counted |= read_times[coarser].contains(round_to_step(coarser, time));
      }
      std::optional<TrafficSlice> slice = is_counted ? std::nullopt : read_slice(index, time, key);
      if (!slice) continue;
      read_times[index].insert(time);
      StoredPoint& point = points[round_to_step(tier_index, time)];
      point.coverage += slice->coverage;
      point.row += slice->rows[key];
    }
  }
  std::vector<StoredPoint> series;
  for (auto& [time, point] : points) series.emplace_back(std::move(point)).time = time;
  return series;
}

}  // namespace seawall::traffic
