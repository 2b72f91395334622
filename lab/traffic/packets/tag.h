#pragma once

#include <cstdint>
#include <optional>

#include "lab/traffic/model/hashing.h"

namespace seawall::lab {

/// Identifies a packet when it comes back from a filter.
struct Tag {
  bool is_attack = false;
  uint8_t source = 0;   ///< The attack phase, or the lab thread that keeps the packet's record.
  uint8_t stage = 0;    ///< The index of an attack packet in its flow.
  uint64_t number = 0;  ///< 40 bits: the attack flow, or the sequence number of the record.
};

/// Scrambles tags with the run's seed, so that those of players and of attacks look alike.
class TagCodec {
 public:
  explicit TagCodec(uint64_t seed) : permutation_(mix_bits(~seed)) {}

  uint64_t encode(const Tag& tag) const {
    return permutation_.apply(uint64_t{tag.is_attack} << 56 | uint64_t{tag.source} << 48 | uint64_t{tag.stage} << 40 |
                              tag.number);
  }
  std::optional<Tag> decode(uint64_t encoded) const {
    const uint64_t value = permutation_.invert(encoded);
    if (value >> 57 != 0) return std::nullopt;
    return Tag{value >> 56 != 0, static_cast<uint8_t>(value >> 48), static_cast<uint8_t>(value >> 40),
               value & 0xff'ffff'ffff};
  }

 private:
  Permutation<64> permutation_;
};

}  // namespace seawall::lab
