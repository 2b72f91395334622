#pragma once

#include <cstdint>
#include <type_traits>

namespace seawall::lab {

/// A keyed, invertible mixing of `Bits`-bit numbers. It lets the lab derive a tuple or a tag from a counter and recover
/// the counter, so that it stores neither. It is not cryptographic.
template <unsigned Bits>
class Permutation {
 public:
  constexpr explicit Permutation(uint64_t key) : key_(key & kMask) {}

  constexpr uint64_t apply(uint64_t value) const {
    const Word mixed = fold((static_cast<Word>(value) ^ key_) * static_cast<Word>(kFirstMultiplier));
    return fold(mixed * static_cast<Word>(kSecondMultiplier));
  }

  constexpr uint64_t invert(uint64_t value) const {
    const Word mixed = fold(fold(static_cast<Word>(value)) * static_cast<Word>(kSecondInverse));
    return ((mixed * kFirstInverse) ^ key_) & kMask;
  }

 private:
  /// AVX2 multiplies only 32-bit lanes in one instruction.
  using Word = std::conditional_t<Bits <= 32, uint32_t, uint64_t>;

  /// Is its own inverse, because the shift is at least half of the width.
  static constexpr Word fold(Word value) { return (value & kMask) ^ ((value & kMask) >> ((Bits + 1) / 2)); }
  /// Newton's iteration modulo 2^64: each step doubles the number of correct bits.
  static constexpr uint64_t invert_multiplier(uint64_t multiplier) {
    uint64_t inverse = multiplier;
    for (int step = 0; step < 5; ++step) inverse *= 2 - multiplier * inverse;
    return inverse;
  }

  static constexpr Word kMask = ~uint64_t{0} >> (64 - Bits);
  static constexpr uint64_t kFirstMultiplier = 0xbf58'476d'1ce4'e5b9;
  static constexpr uint64_t kSecondMultiplier = 0x94d0'49bb'1331'11eb;
  static constexpr uint64_t kFirstInverse = invert_multiplier(kFirstMultiplier);
  static constexpr uint64_t kSecondInverse = invert_multiplier(kSecondMultiplier);

  Word key_;
};

constexpr uint64_t mix_bits(uint64_t value) { return Permutation<64>(0x9e37'79b9'7f4a'7c15).apply(value); }

/// Maps the low 32 bits of `hash` to [0, limit).
constexpr uint32_t scale_hash(uint64_t hash, uint64_t limit) {
  return static_cast<uint32_t>((hash & 0xffff'ffff) * limit >> 32);
}

/// Maps the low 32 bits of `hash` to [0, 1).
constexpr double to_fraction(uint64_t hash) { return static_cast<uint32_t>(hash) * 0x1p-32; }

/// A counter-based generator that is cheap enough to call per packet.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix_bits(seed)) {}

  uint64_t draw() { return mix_bits(++state_); }
  uint32_t draw_below(uint64_t limit) { return scale_hash(draw(), limit); }
  bool draw_chance(double probability) { return probability > 0 && to_fraction(draw()) < probability; }

 private:
  uint64_t state_;
};

}  // namespace seawall::lab
