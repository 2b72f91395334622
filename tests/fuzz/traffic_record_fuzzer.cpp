// The traffic slices and packet samples that nodes send and store. Each input is tried as samples, and as one shard of
// a slice with valid checksums, so that mutations reach the decoder of the rows.
#include <xxhash.h>

#include "filter/sampling/sample.h"
#include "node/traffic/traffic_slice.h"
#include "tests/fuzz/fuzz_target.h"

namespace seawall::fuzz {
namespace {

constexpr size_t kChecksumSize = sizeof(uint64_t);
constexpr traffic::SeriesKey kKeyOfLastShard = 255;

void append_checksum(Bytes& output, size_t start_offset) {
  ByteWriter(output).write<uint64_t>(XXH3_64bits(output.data() + start_offset, output.size() - start_offset));
}

/// The header ends with the end offset of the last shard and a checksum.
Bytes frame_last_shard(ByteView rows) {
  Bytes encoded = traffic::encode_slice({});
  const size_t header_size = encoded.size();
  encoded.resize(header_size - kChecksumSize - sizeof(uint32_t));
  ByteWriter(encoded).write_count(header_size + rows.size() + kChecksumSize);
  append_checksum(encoded, 0);
  ByteWriter(encoded).write_raw(rows);
  append_checksum(encoded, header_size);
  return encoded;
}

bool test_slice(ByteView encoded) {
  traffic::TrafficSlice slice;
  try {
    slice = traffic::decode_slice(encoded);
  } catch (const Error&) {
    return false;
  }
  SEAWALL_ASSERT(traffic::decode_slice(traffic::encode_slice(slice)).rows.size() == slice.rows.size());
  return true;
}

bool test_samples(ByteView encoded) {
  try {
    for (const filter::Sample& sample : filter::decode_samples(encoded)) {
      SEAWALL_ASSERT(sample.frame.size() < encoded.size());
    }
  } catch (const DecodeError&) {
    return false;
  }
  return true;
}

}  // namespace

std::vector<Bytes> make_seed_inputs() {
  traffic::TrafficSlice slice;
  slice.rows[kKeyOfLastShard].add_drops(7, 300);
  const Bytes encoded = traffic::encode_slice(slice);
  const auto header_size = static_cast<ptrdiff_t>(traffic::encode_slice({}).size());
  Bytes samples;
  filter::encode_sample({.frame_length = 90, .verdict = {.reason = "blocked", .rule = "a"}, .frame = Bytes(20)},
                        samples);
  return {Bytes(encoded.begin() + header_size, encoded.end() - kChecksumSize), samples};
}

bool test_input(ByteView input) {
  const bool has_samples = test_samples(input);
  return test_slice(frame_last_shard(input)) || has_samples;
}

}  // namespace seawall::fuzz
