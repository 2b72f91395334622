#pragma once

#include "rules/lookup/matcher.h"

namespace seawall::rules {

/// Compiles the block rules of `spec`, or else the others. Throws an Error if they overlap in too many ways.
inline Matcher compile_matcher(const Spec& spec, bool is_for_blocks) {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < spec.rules.size(); ++index) {
    if ((spec.rules[index].action == Action::kBlock) == is_for_blocks) indexes.push_back(index);
  }
  return {spec, std::move(indexes)};
}

}  // namespace seawall::rules
