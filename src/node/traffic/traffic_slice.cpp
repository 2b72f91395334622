#include "node/traffic/traffic_slice.h"

#include <algorithm>

namespace seawall::traffic {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kShardCount = 256;
constexpr size_t kChecksumSize = sizeof(uint64_t);

/// It is followed by its checksum, and then by the shards. A shard that has rows ends with their checksum.
struct Header {
  uint32_t format_version = kFormatVersion;
  uint32_t reserved = 0;
  int64_t time = 0;
  Coverage coverage;
  std::array<uint8_t, kNodeCountMax / 8> filters{};
  std::array<uint32_t, kShardCount> shard_ends{};  ///< From the start of the encoding.
};
constexpr size_t kHeaderSize = sizeof(Header) + kChecksumSize;

/// FNV-1a, folded.
constexpr ReasonCode hash_reason_name(std::string_view name) {
  uint32_t hash = 2166136261;
  for (const char letter : name) hash = (hash ^ static_cast<uint8_t>(letter)) * 16777619;
  return static_cast<ReasonCode>(hash ^ hash >> 16);
}

constexpr auto kReasonCodes = [] {
  std::array<ReasonCode, filter::kReasons.size()> codes{};
  std::ranges::transform(filter::kReasons, codes.begin(), hash_reason_name, &filter::ReasonText::name);
  return codes;
}();
static_assert(std::ranges::all_of(kReasonCodes,
                                  [](ReasonCode code) { return std::ranges::count(kReasonCodes, code) == 1; }),
              "two reasons have the same code; rename the new one");

size_t get_shard_index(SeriesKey key) { return key % kShardCount; }

/// As LEB128.
void write_number(uint64_t number, Bytes& output) {
  for (; number >= 0x80; number >>= 7) output.push_back(number | 0x80);
  output.push_back(number);
}

uint64_t read_number(ByteReader& reader) {
  uint64_t number = 0;
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const auto byte = reader.read<uint8_t>();
    number |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return number;
  }
  throw DecodeError("a number of the traffic slice exceeds 64 bits");
}

void append_checksum(Bytes& part) { ByteWriter(part).write<uint64_t>(XXH3_64bits(part.data(), part.size())); }

/// Returns a reader of `part` without its checksum.
ByteReader verify_checksum(ByteView part) {
  ByteReader reader(part);
  const ByteView content = reader.read_raw(part.size() - std::min(part.size(), kChecksumSize));
  if (reader.read<uint64_t>() != XXH3_64bits(content.data(), content.size())) {
    throw DecodeError("the traffic slice has a wrong checksum");
  }
  return ByteReader(content);
}

Header decode_header(ByteView input, TrafficSlice& slice) {
  const auto header = verify_checksum(input.first(std::min(input.size(), kHeaderSize))).read<Header>();
  if (header.format_version != kFormatVersion) {
    throw Error("the traffic slice has format version {}, and this build reads {}", header.format_version,
                kFormatVersion);
  }
  if (header.time < 0 || header.shard_ends.front() < kHeaderSize || !std::ranges::is_sorted(header.shard_ends)) {
    throw DecodeError("the traffic slice has an invalid header");
  }
  slice.time = header.time;
  slice.coverage = header.coverage;
  for (size_t id = 0; id < kNodeCountMax; ++id) slice.filters[id] = (header.filters[id / 8] >> id % 8 & 1) != 0;
  return header;
}

/// Returns the offset and the size.
std::pair<size_t, size_t> locate_shard(const Header& header, size_t index) {
  const size_t offset = index == 0 ? kHeaderSize : header.shard_ends[index - 1];
  return {offset, header.shard_ends[index] - offset};
}

void decode_shard(ByteView shard, const auto& consume_row) {
  if (shard.empty()) return;
  for (ByteReader reader = verify_checksum(shard); reader.get_remaining_size() > 0;) {
    const auto key = reader.read<SeriesKey>();
    TrafficRow row{{read_number(reader), read_number(reader), 0, read_number(reader)}};
    for (uint64_t reason_count = read_number(reader); reason_count > 0; --reason_count) {
      const auto code = reader.read<ReasonCode>();
      row.volume.dropped_packets += row.dropped_by_reason.emplace_back(code, read_number(reader)).second;
    }
    consume_row(key, row);
  }
}

}  // namespace

SeriesKey make_series_key(const KeyedHash& hash, std::string_view tenant, std::string_view server_name) {
  return std::max<SeriesKey>(hash(hash.hash_bytes(to_byte_view(tenant)), hash.hash_bytes(to_byte_view(server_name))),
                             kSiteKey + 1);
}

ReasonCode get_reason_code(filter::Reason reason) { return kReasonCodes[static_cast<size_t>(reason)]; }

const filter::ReasonText* find_reason_text(ReasonCode code) {
  const size_t index = std::ranges::find(kReasonCodes, code) - kReasonCodes.begin();
  return index == kReasonCodes.size() ? nullptr : &filter::kReasons[index];
}

void TrafficRow::add_drops(ReasonCode code, uint64_t packet_count) {
  for (auto& [known_code, known_count] : dropped_by_reason) {
    if (known_code != code) continue;
    known_count += packet_count;
    return;
  }
  dropped_by_reason.emplace_back(code, packet_count);
}

TrafficRow& TrafficRow::operator+=(const TrafficRow& other) {
  volume += other.volume;
  for (const auto& [code, packet_count] : other.dropped_by_reason) add_drops(code, packet_count);
  return *this;
}

Coverage& Coverage::operator+=(const Coverage& other) {
  measured_seconds += other.measured_seconds;
  report_count += other.report_count;
  return *this;
}

void TrafficSlice::add_rows(const TrafficSlice& other) {
  rows.reserve(other.rows.size());
  for (const auto& [key, row] : other.rows) rows[key] += row;
}

Bytes encode_slice(const TrafficSlice& slice) {
  std::vector<Bytes> shards(kShardCount);
  for (const auto& [key, row] : slice.rows) {
    Bytes& shard = shards[get_shard_index(key)];
    ByteWriter(shard).write(key);
    for (const uint64_t number : {row.volume.forwarded_packets, row.volume.forwarded_bytes, row.volume.dropped_bytes,
                                  row.dropped_by_reason.size()}) {
      write_number(number, shard);
    }
    for (const auto& [code, packet_count] : row.dropped_by_reason) {
      ByteWriter(shard).write(code);
      write_number(packet_count, shard);
    }
  }
  Header header{.time = slice.time, .coverage = slice.coverage};
  for (size_t id = 0; id < kNodeCountMax; ++id) header.filters[id / 8] |= (slice.filters[id] ? 1 : 0) << id % 8;
  size_t size = kHeaderSize;
  for (size_t index = 0; index < kShardCount; ++index) {
    if (!shards[index].empty()) append_checksum(shards[index]);
    header.shard_ends[index] = size += shards[index].size();
  }
  Bytes output;
  output.reserve(size);
  ByteWriter writer(output);
  writer.write(header);
  append_checksum(output);
  for (const Bytes& shard : shards) writer.write_raw(shard);
  return output;
}

TrafficSlice decode_slice(ByteView input) {
  constexpr size_t kUsualRowSize = 16;
  TrafficSlice slice;
  const Header header = decode_header(input, slice);
  slice.rows.reserve(input.size() / kUsualRowSize);
  ByteReader reader(input.subspan(kHeaderSize));
  for (size_t index = 0; index < kShardCount; ++index) {
    decode_shard(reader.read_raw(locate_shard(header, index).second),
                 [&](SeriesKey key, TrafficRow& row) { slice.rows[key] = std::move(row); });
  }
  reader.require_end();
  return slice;
}

TrafficSlice decode_slice_row(const std::function<Bytes(size_t offset, size_t size)>& read_range, SeriesKey key) {
  TrafficSlice slice;
  const auto [offset, size] = locate_shard(decode_header(read_range(0, kHeaderSize), slice), get_shard_index(key));
  decode_shard(ByteReader(read_range(offset, size)).read_raw(size), [&](SeriesKey row_key, TrafficRow& row) {
    if (row_key == key) slice.rows[key] = std::move(row);
  });
  return slice;
}

}  // namespace seawall::traffic
