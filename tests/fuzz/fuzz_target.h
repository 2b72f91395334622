#pragma once

#include <initializer_list>
#include <string_view>
#include <vector>

#include "base/bytes.h"

// Each fuzz target defines these two functions. The working directory is the repository's root.
namespace seawall::fuzz {

/// Returns valid inputs from which mutation starts.
std::vector<Bytes> make_seed_inputs();

/// Returns whether the parser accepted `input`. A crash, a sanitizer report or an exception is a finding.
bool test_input(ByteView input);

inline std::vector<Bytes> make_text_inputs(std::initializer_list<std::string_view> texts) {
  std::vector<Bytes> inputs;
  for (const std::string_view text : texts) inputs.emplace_back(text.begin(), text.end());
  return inputs;
}

}  // namespace seawall::fuzz
