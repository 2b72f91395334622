#pragma once

#include <cstdint>
#include <vector>

#include "lab/traffic/model/hashing.h"

namespace seawall::lab {

/// Maps a hash to a rank with Zipf popularity in constant time, by the alias method.
///
/// Ranks within 1/16 of each other form a group and are equally likely. The table then stays in the L1 cache; with one
/// column per server, its cache misses took a quarter of the lab's time.
class ZipfSampler {
 public:
  ZipfSampler(uint32_t rank_count, double exponent);

  uint32_t get_rank(uint64_t hash) const {
    const uint32_t index = scale_hash(hash, groups_.size());
    const Group& group = groups_[hash >> 32 < groups_[index].threshold ? index : groups_[index].alias];
    return group.first_rank + scale_hash(mix_bits(hash), group.rank_count);
  }

 private:
  struct Group {
    uint32_t first_rank = 0;
    uint32_t rank_count = 0;
    uint32_t threshold = 0;
    uint32_t alias = 0;
  };

  void build_aliases(std::vector<double> weights);

  std::vector<Group> groups_;
};

}  // namespace seawall::lab
