#pragma once

#include <filesystem>
#include <string>

#include "lab/scenario/scenario.h"
#include "rules/model/spec.h"

namespace seawall::lab {

/// Writes rule files as an operator would: TOML with a prefix list beside it. They meet
/// lab/traffic/model/address_plan.h and differ only in their version, their marker port and their mode.
class RuleGenerator {
 public:
  /// Writes the prefix list into `directory`.
  /// With RuleTemplate::kInit, it runs `seawall init` there instead.
  RuleGenerator(const Scenario& scenario, const std::filesystem::path& directory);

  /// The defect of an invalid set is in its last line, so that a partial application would reveal the marker.
  std::string format_rules(uint64_t version, uint16_t marker, rules::Mode mode, bool is_valid = true) const;

 private:
  std::string common_text_;
  bool has_prefixes_ = false;  ///< `common_text_` lists the protected prefixes.
  bool has_mixture_rules_ = false;
};

}  // namespace seawall::lab
