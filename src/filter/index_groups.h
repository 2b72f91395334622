#pragma once

#include <smmintrin.h>

#include <array>
#include <bit>
#include <cstdint>

// Turns a bit mask over a group of packets into their indexes, without a branch.
namespace seawall::filter {

inline constexpr size_t kIndexGroupSize = 8;

/// For each byte, the positions of its set bits.
inline constexpr auto kBitPositions = [] {
  std::array<std::array<uint8_t, kIndexGroupSize>, 256> positions{};
  for (unsigned bits = 0; bits < positions.size(); ++bits) {
    auto* position = positions[bits].begin();
    for (unsigned rest = bits; rest != 0; rest &= rest - 1) *position++ = std::countr_zero(rest);
  }
  return positions;
}();

/// Writes `first_index`, which is a multiple of kIndexGroupSize, plus the position of each of `bits`, followed by any
/// values up to kIndexGroupSize.
inline void store_indexes(size_t first_index, unsigned bits, uint16_t* output) {
  const __m128i positions = _mm_cvtepu8_epi16(_mm_loadl_epi64(reinterpret_cast<const __m128i*>(&kBitPositions[bits])));
  _mm_storeu_si128(reinterpret_cast<__m128i*>(output),
                   _mm_or_si128(positions, _mm_set1_epi16(static_cast<int16_t>(first_index))));
}
inline void store_indexes(size_t first_index, unsigned bits, uint32_t* output) {
  for (const size_t offset : {0, 4}) {
    const __m128i positions = _mm_cvtepu8_epi32(_mm_loadu_si32(&kBitPositions[bits][offset]));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(output + offset),
                     _mm_or_si128(positions, _mm_set1_epi32(static_cast<int32_t>(first_index))));
  }
}

}  // namespace seawall::filter
