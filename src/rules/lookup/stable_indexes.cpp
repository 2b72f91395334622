#include "rules/lookup/stable_indexes.h"

#include <algorithm>
#include <numeric>

namespace seawall::rules {

void assign_stable_blocks(std::span<IndexBlock> blocks, uint32_t index_limit) {
  for (uint32_t size = index_limit; size != 0; size /= 2) {
    const auto is_new = [size](const IndexBlock& block) { return block.size == size && !block.first_index; };
    if (std::ranges::none_of(blocks, is_new)) continue;
    std::vector<uint32_t> used_counts(index_limit / size);  // By range of `size` indexes.
    for (const IndexBlock& block : blocks) {
      for (uint32_t offset = 0; block.first_index && offset < block.size; offset += size) {
        used_counts[(*block.first_index + offset) / size] += block.size;
      }
    }
    std::vector<uint32_t> ranges(used_counts.size());
    std::iota(ranges.begin(), ranges.end(), 0);
    std::ranges::stable_sort(ranges, {}, [&](uint32_t range) { return used_counts[range]; });
    std::vector<bool> is_taken(ranges.size());
    auto next_range = ranges.begin();
    for (IndexBlock& block : blocks) {
      if (!is_new(block)) continue;
      is_taken[*next_range] = true;
      block.first_index = *next_range++ * size;
    }
    for (IndexBlock& block : blocks) {
      if (block.size < size && block.first_index && is_taken[*block.first_index / size]) block.first_index.reset();
    }
  }
}

}  // namespace seawall::rules
