#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "rules/model/spec.h"

namespace seawall::rules {

enum class ChangeType : uint8_t { kAdded, kRemoved, kChanged };

inline constexpr std::array<EnumName<ChangeType>, 3> kChangeTypeNames{
    {{"added", ChangeType::kAdded}, {"removed", ChangeType::kRemoved}, {"changed", ChangeType::kChanged}}};

/// The difference in one Section, as lines of its TOML form.
struct Change {
  ChangeType type = ChangeType::kChanged;
  std::string kind;
  std::string name;
  std::vector<std::string> removed_lines;
  std::vector<std::string> added_lines;
};

/// Such as "added rule dns-replies".
std::string describe_change(const Change& change);

/// Compares meaning, not text: comments, layout, the order of servers and the version make no difference.
std::vector<Change> diff_specs(const Spec& old_spec, const Spec& new_spec);

}  // namespace seawall::rules
