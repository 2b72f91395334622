#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace seawall::rules {

/// Returns a distinct index from `first_index` to below `index_limit` for each item: its previous one if it has any, or
/// else the lowest free one. State that filters keep by index, such as a budget, then survives a push.
inline std::vector<uint32_t> assign_stable_indexes(std::span<const std::optional<uint32_t>> previous_indexes,
                                                   uint32_t first_index, size_t index_limit) {
  std::vector<bool> is_used(index_limit);
  for (const std::optional<uint32_t>& index : previous_indexes) {
    if (index) is_used[*index] = true;
  }
  std::vector<uint32_t> indexes;
  indexes.reserve(previous_indexes.size());
  uint32_t next_index = first_index;
  for (const std::optional<uint32_t>& index : previous_indexes) {
    while (!index && is_used[next_index]) ++next_index;
    indexes.push_back(index ? *index : next_index++);
  }
  return indexes;
}

/// Consecutive indexes.
struct IndexBlock {
  uint32_t size = 1;                    ///< A power of two.
  std::optional<uint32_t> first_index;  ///< A multiple of `size`.
};

/// Sets the missing first indexes, so that no blocks overlap. Their sizes add up to at most `index_limit`, a power of
/// two. A block moves only if a larger one finds no gap; that one then takes the range with the fewest indexes in use.
void assign_stable_blocks(std::span<IndexBlock> blocks, uint32_t index_limit);

}  // namespace seawall::rules
