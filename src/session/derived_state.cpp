#include "session/derived_state.h"

#include <nmmintrin.h>

#include <cstring>

#include "session/value_codec.h"

namespace seawall {
namespace {

using Implementation = SessionTable::Implementation;

/// Covers the encoding, and the meaning of everything in it.
constexpr uint64_t kFormatVersion = 2;
constexpr size_t kTaskCount = 16;

/// Memory bounds this. Four prefetched streams read it 1.6 times as fast as XXH3 does.
uint64_t compute_range_checksum(ByteView range) {
  constexpr size_t kLineSize = 64;
  constexpr size_t kPrefetchDistance = 2048;
  std::array<uint64_t, 4> crcs{};
  const size_t stream_size = range.size() / crcs.size() / kLineSize * kLineSize;
  for (size_t offset = 0; offset < stream_size; offset += kLineSize) {
#pragma GCC unroll 4
    for (size_t stream = 0; stream < crcs.size(); ++stream) {
      const uint8_t* start = range.data() + stream * stream_size;
      prefetch_memory(start + std::min(offset + kPrefetchDistance, stream_size));
#pragma GCC unroll 8
      for (size_t position = 0; position < kLineSize; position += sizeof(uint64_t)) {
        uint64_t word = 0;
        std::memcpy(&word, start + offset + position, sizeof(word));
        crcs[stream] = _mm_crc32_u64(crcs[stream], word);
      }
    }
  }
  const ByteView rest = range.subspan(crcs.size() * stream_size);
  return XXH3_64bits_withSeed(rest.data(), rest.size(), XXH3_64bits(crcs.data(), sizeof(crcs)));
}

uint64_t compute_memory_checksum(const Implementation& table, size_t ipv6_count, const ParallelRunner& run_parallel) {
  std::array<uint64_t, kTaskCount> checksums{};
  run_parallel(kTaskCount, [&](size_t index) {
    for (const ByteView range : table.slots.list_memory_ranges(ipv6_count)) {
      const size_t begin = index * range.size() / kTaskCount;
      const size_t size = (index + 1) * range.size() / kTaskCount - begin;
      checksums[index] = table.hash(checksums[index], compute_range_checksum(range.subspan(begin, size)));
    }
  });
  return table.hash(checksums);
}

/// Names everything but the memory on which a DerivedState depends.
uint64_t compute_format_id(const Implementation& table, const ExpiryClock& clock) {
  return table.hash(std::array<uint64_t, 5>{kFormatVersion, table.hash(clock), table.checksums.size(),
                                            table.options.count_servers ? 1U : 0U,
                                            table.key_filter.get_bytes().size()});
}

std::vector<SlotIndex> list_special_slots(const SlotArray& slots, const ParallelRunner& run_parallel) {
  constexpr size_t kReadAheadBucketCount = 64;
  std::array<std::vector<SlotIndex>, kTaskCount> lists;
  run_parallel(kTaskCount, [&](size_t task_index) {
    const size_t end = (task_index + 1) * slots.get_bucket_count() / kTaskCount;
    for (size_t index = task_index * slots.get_bucket_count() / kTaskCount; index < end; ++index) {
      slots.prefetch_bucket(std::min(index + kReadAheadBucketCount, end - 1));
#pragma GCC unroll 4
      for (const Slot& slot : slots.get_slots(index)) {
        if (DerivedState::is_special(slot.load_state())) [[unlikely]]
          lists[task_index].push_back(slots.get_slot_index(slot));
      }
    }
  });
  std::vector<SlotIndex> slot_indexes;
  for (const auto& list : lists) slot_indexes.insert(slot_indexes.end(), list.begin(), list.end());
  return slot_indexes;
}

}  // namespace

Bytes SessionTable::encode_derived_state(const ParallelRunner& run_parallel) {
  Implementation& table = *implementation_;
  const SlotArray::Ipv6Allocation allocation = table.slots.get_ipv6_allocation();
  Bytes encoded;
  ByteWriter writer(encoded);
  writer.write(compute_format_id(table, table.clock));
  writer.write(allocation.used_count);
  writer.write(compute_memory_checksum(table, allocation.used_count, run_parallel));
  write_values(writer, table.checksums);
  table.digest.encode(writer);
  table.server_counter.encode(writer);
  write_values(writer, allocation.free_indexes);
  write_values(writer, list_special_slots(table.slots, run_parallel));
  writer.write(uint64_t{table.scan_partition_index});
  encoded.reserve(encoded.size() + table.key_filter.get_bytes().size() + sizeof(uint64_t));
  writer.write_raw(table.key_filter.get_bytes());
  writer.write(table.hash.hash_bytes(encoded));
  return encoded;
}

void SessionTable::offer_derived_state(Bytes encoded) { implementation_->offered_derived_state = std::move(encoded); }

std::optional<DerivedState> decode_derived_state(const Implementation& table, const ExpiryClock& clock,
                                                 ByteView encoded, const ParallelRunner& run_parallel) {
  if (encoded.size() < 2 * sizeof(uint64_t)) return std::nullopt;
  const ByteView content = encoded.first(encoded.size() - sizeof(uint64_t));
  ByteReader reader(content);
  if (ByteReader(encoded.last(sizeof(uint64_t))).read<uint64_t>() != table.hash.hash_bytes(content) ||
      reader.read<uint64_t>() != compute_format_id(table, clock)) {
    return std::nullopt;
  }
  const auto ipv6_count = reader.read<uint32_t>();
  if (reader.read<uint64_t>() != compute_memory_checksum(table, ipv6_count, run_parallel)) return std::nullopt;
  // A braced list is evaluated from left to right.
  return DerivedState{read_values<uint64_t>(reader),
                      LiveDigest::decode(reader),
                      ServerCounter::decode(reader),
                      {ipv6_count, read_values<uint32_t>(reader)},
                      read_values<SlotIndex>(reader),
                      reader.read<uint64_t>(),
                      reader.read_raw(table.key_filter.get_bytes().size())};
}

}  // namespace seawall
