// A delta is a sequence of steps. Each has literal bytes, and then the offset and the size of a part of the base.
#include "replication/rules/content_delta.h"

#include <algorithm>
#include <cstring>

namespace seawall::replication {
namespace {

/// Long enough to contain something unique, such as a server's name, even where many servers have the same rules.
constexpr size_t kAnchorSize = 256;
constexpr size_t kSearchRadiusMin = 2048;
constexpr size_t kSearchedBytesMax = size_t{4} << 20;
constexpr uint64_t kReservedSizeMax = uint64_t{256} << 20;

struct Position {
  size_t base_offset = 0;
  size_t target_offset = 0;
};

size_t count_common_bytes(ByteView left, ByteView right) {
  constexpr size_t kBlockSize = 1024;  // std::mismatch compares byte by byte.
  const size_t size = std::min(left.size(), right.size());
  size_t offset = 0;
  while (offset + kBlockSize <= size && std::memcmp(&left[offset], &right[offset], kBlockSize) == 0)
    offset += kBlockSize;
  return std::ranges::mismatch(left.subspan(offset), right.subspan(offset)).in1 - left.begin();
}

/// Returns where the inputs are equal again after they differ at `start`, or else their ends. Adds to `searched_size`.
Position find_common_part(ByteView base, ByteView target, Position start, size_t& searched_size) {
  for (size_t skip = 32; start.target_offset + skip + kAnchorSize <= target.size(); skip *= 4) {
    const size_t radius = kSearchRadiusMin + 2 * skip;
    const size_t first = start.base_offset - std::min(start.base_offset, kSearchRadiusMin);
    const ByteView window = base.first(std::min(base.size(), start.base_offset + radius)).subspan(first);
    searched_size += window.size() + kAnchorSize;
    if (searched_size > kSearchedBytesMax || window.empty()) break;
    const void* match = memmem(window.data(), window.size(), &target[start.target_offset + skip], kAnchorSize);
    if (match == nullptr) continue;
    Position position{static_cast<size_t>(static_cast<const uint8_t*>(match) - base.data()),
                      start.target_offset + skip};
    while (position.target_offset > start.target_offset && position.base_offset > 0 &&
           base[position.base_offset - 1] == target[position.target_offset - 1]) {
      position = {position.base_offset - 1, position.target_offset - 1};
    }
    return position;
  }
  return {base.size(), target.size()};
}

}  // namespace

std::optional<Bytes> compute_delta(ByteView base, ByteView target, size_t size_max) {
  Bytes delta;
  ByteWriter writer(delta);
  size_t searched_size = 0;
  for (Position position; position.target_offset < target.size();) {
    const auto [base_offset, target_offset] = find_common_part(base, target, position, searched_size);
    const ByteView literal = target.first(target_offset).subspan(position.target_offset);
    if (delta.size() + literal.size() + sizeof(uint32_t) + 2 * sizeof(uint64_t) > size_max) return std::nullopt;
    const size_t size = count_common_bytes(base.subspan(base_offset), target.subspan(target_offset));
    writer.write_bytes(literal);
    writer.write(uint64_t{base_offset});
    writer.write(uint64_t{size});
    position = {base_offset + size, target_offset + size};
  }
  return delta;
}

Bytes apply_delta(ByteView base, ByteView delta, uint64_t target_size) {
  Bytes target;
  target.reserve(std::min(target_size, kReservedSizeMax));
  for (ByteReader reader(delta); reader.get_remaining_size() != 0;) {
    const ByteView literal = reader.read_bytes();
    const auto offset = reader.read<uint64_t>();
    const auto size = reader.read<uint64_t>();
    if (offset > base.size() || size > base.size() - offset || literal.size() + size > target_size - target.size())
      throw DecodeError("a delta copies {} bytes at offset {}, beyond its base or its target", size, offset);
    for (const ByteView part : {literal, base.subspan(offset, size)})
      target.insert(target.end(), part.begin(), part.end());
  }
  if (target.size() != target_size) throw DecodeError("a delta makes {} bytes, not {}", target.size(), target_size);
  return target;
}

}  // namespace seawall::replication
