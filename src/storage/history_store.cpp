#include "storage/history_store.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace seawall::storage {
namespace {

/// A limit is met to within one segment, so segments are this fraction of it.
constexpr int kSegmentsPerLimit = 32;

struct SegmentName {
  uint64_t number = 0;
  int64_t start_milliseconds = 0;
  std::string text;
};

/// Segments are named sessions-NUMBER-START. The number orders them, whatever the wall clock did.
std::vector<SegmentName> list_segments(const FileSystem& file_system) {
  std::vector<SegmentName> segments;
  for (const std::string& name : file_system.list_files()) {
    const std::vector<std::string> parts = absl::StrSplit(name, absl::MaxSplits('-', 2));
    SegmentName segment{.text = name};
    if (parts.size() == 3 && parts[0] == "sessions" && absl::SimpleAtoi(parts[1], &segment.number) &&
        absl::SimpleAtoi(parts[2], &segment.start_milliseconds)) {
      segments.push_back(segment);
    }
  }
  std::ranges::sort(segments, {}, &SegmentName::number);
  return segments;
}

WallTime read_wall_time(ByteReader& reader) { return WallTime(WallTime::duration(reader.read<int64_t>())); }

Bytes encode_block(const HistoryBlock& block) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write(block.time.time_since_epoch().count());
  writer.write(block.clock);
  writer.write(block.timeouts);
  writer.write_bytes(block.started_entries);
  writer.write_bytes(block.ended_entries);
  writer.write_count(block.events.size());
  for (const SiteEvent& event : block.events) {
    writer.write(event.time.time_since_epoch().count());
    writer.write_string(event.kind);
    writer.write_string(event.description);
  }
  return bytes;
}

void decode_block(ByteView record, HistoryBlock& block) {
  ByteReader reader(record);
  block.time = read_wall_time(reader);
  block.clock = reader.read<ExpiryClock>();
  block.timeouts = reader.read<TimeoutTicks>();
  for (Bytes* entries : {&block.started_entries, &block.ended_entries}) {
    const ByteView bytes = reader.read_bytes();
    entries->assign(bytes.begin(), bytes.end());
  }
  block.events.clear();
  for (size_t count = reader.read_count(); count > 0; --count) {
    block.events.push_back(
        {read_wall_time(reader), std::string(reader.read_string()), std::string(reader.read_string())});
  }
  reader.require_end();
}

}  // namespace

HistoryWriter::HistoryWriter(FileSystem& file_system, uint64_t cluster_id, HistoryLimits limits,
                             const std::function<uint64_t(const std::string&)>& get_file_size)
    : file_system_(file_system), cluster_id_(cluster_id), limits_(limits) {
  for (const SegmentName& name : list_segments(file_system)) {
    segments_.push_back(
        {name.text, name.number, WallTime(WallTime::duration(name.start_milliseconds)), get_file_size(name.text)});
  }
}

bool HistoryWriter::needs_new_segment(WallTime time) const {
  return !encoder_ || segments_.back().size - first_block_size_ >= limits_.size_max / kSegmentsPerLimit ||
         std::chrono::abs(time - segments_.back().start) >= limits_.retention / kSegmentsPerLimit;
}

void HistoryWriter::append_block(const HistoryBlock& block) {
  const bool is_first_block = needs_new_segment(block.time);
  // Unless the append succeeds, encoder_ stays empty.
  std::optional<RecordEncoder> encoder = std::exchange(encoder_, std::nullopt);
  Bytes bytes;
  if (is_first_block) {
    const uint64_t number = segments_.empty() ? 1 : segments_.back().number + 1;
    if (!segments_.empty() && segments_.back().size == 0) {  // A disk that stays full must not collect empty files.
      file_system_.remove_file(segments_.back().name);
      segments_.pop_back();
    }
    segments_.push_back(
        {fmt::format("sessions-{:010}-{}", number, block.time.time_since_epoch().count()), number, block.time});
    encoder.emplace(FileKind::kHistory, cluster_id_, bytes);
  }
  encoder->encode_record(encode_block(block), bytes);
  remove_old_segments(block.time, bytes.size());
  file_system_.append_to_file(segments_.back().name, segments_.back().size, bytes);
  segments_.back().size += bytes.size();
  if (is_first_block) first_block_size_ = bytes.size();
  encoder_ = encoder;
}

void HistoryWriter::sync_segment() {
  if (encoder_) file_system_.sync_file(segments_.back().name);
}

void HistoryWriter::remove_old_segments(WallTime now, uint64_t needed_size) {
  // A segment spans at most its share of the retention. A longer distance to the next one is downtime or a step of the
  // wall clock, and does not count as age: otherwise one wrong reading of the clock would erase the whole history.
  const auto span_max = limits_.retention / kSegmentsPerLimit;
  std::chrono::milliseconds age{};
  uint64_t total_size = needed_size;
  size_t kept_count = 0;
  WallTime end = now;
  for (auto segment = segments_.rbegin(); segment != segments_.rend(); ++segment, ++kept_count) {
    age += std::min(std::chrono::abs(std::exchange(end, segment->start) - segment->start), span_max);
    total_size += segment->size;
    if (kept_count > 0 && (total_size > limits_.size_max || age > limits_.retention + span_max)) break;
  }
  while (segments_.size() > kept_count) {
    file_system_.remove_file(segments_.front().name);
    segments_.pop_front();
  }
}

std::vector<std::string> read_history(const FileSystem& file_system, uint64_t cluster_id,
                                      const std::function<void(const HistoryBlock&, double)>& visit) {
  const std::vector<SegmentName> segments = list_segments(file_system);
  std::vector<std::string> problems;
  HistoryBlock block;
  for (size_t index = 0; index < segments.size(); ++index) {
    std::optional<RecordReader> reader;
    const auto read_block = [&] {
      try {
        if (!reader) reader.emplace(file_system, segments[index].text, FileKind::kHistory, cluster_id);
        const std::optional<ByteView> record = reader->read_record();
        if (record) decode_block(*record, block);
        return record.has_value();
      } catch (const Error& error) {
        // The writer may be in the middle of the last segment, or may have deleted the first.
        const bool is_last = index + 1 == segments.size();
        if (!is_last && std::ranges::count(file_system.list_files(), segments[index].text) != 0) {
          problems.push_back(
              fmt::format("{} is incomplete: {}", file_system.get_path(segments[index].text), error.what()));
        }
        return false;
      }
    };
    while (read_block()) visit(block, static_cast<double>(index) / static_cast<double>(segments.size()));
  }
  return problems;
}

}  // namespace seawall::storage
